package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When one machine was faulty, cut off or lost its disk, in the simulator's time. */
final class FaultHistory {
    /** After a fault has ended, a node must have its links and its files back within this time. */
    private static final long RECOVERY_NS = SECOND_NS;

    final List<Long> diskLossTimesNs = new ArrayList<>();

    private final Simulator simulator;
    private final List<Interval> nodeFaults = new ArrayList<>();
    private final List<Interval> drains = new ArrayList<>();
    private final Map<FaultHistory, List<Interval>> linkFaultsByPeer = new HashMap<>();

    FaultHistory(Simulator simulator) {
        this.simulator = simulator;
    }

    void recordDiskLoss() {
        diskLossTimesNs.add(simulator.getNowNs());
    }

    /** Records a pause, a shutdown or a device fault that begins now. */
    void recordNodeFault(long durationNs) {
        nodeFaults.add(createInterval(durationNs));
    }

    /** Records a drain or a move that begins now. */
    void recordDrain(long durationNs) {
        drains.add(createInterval(durationNs));
    }

    boolean hasDrain(Interval interval) {
        return drains.stream().anyMatch(interval::overlaps);
    }

    void recordRestart(long stopTimeNs) {
        nodeFaults.add(new Interval(stopTimeNs, simulator.getNowNs() + RECOVERY_NS));
    }

    void recordLinkFault(FaultHistory peer, long durationNs) {
        linkFaultsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(createInterval(durationNs));
        peer.linkFaultsByPeer.computeIfAbsent(this, _ -> new ArrayList<>()).add(createInterval(durationNs));
    }

    boolean hasLostDisk(Interval interval) {
        return diskLossTimesNs.stream().anyMatch(timeNs -> interval.overlaps(new Interval(timeNs, timeNs)));
    }

    boolean hasNodeFault(Interval interval) {
        return nodeFaults.stream().anyMatch(interval::overlaps);
    }

    boolean hasLinkFault(FaultHistory peer, Interval interval) {
        return linkFaultsByPeer.getOrDefault(peer, List.of()).stream().anyMatch(interval::overlaps);
    }

    private Interval createInterval(long durationNs) {
        return new Interval(simulator.getNowNs(), simulator.getNowNs() + durationNs + RECOVERY_NS);
    }
}
