package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** When one machine was faulty, cut off or lost its disk, in the simulator's time. */
final class FaultHistory {
    /** After a fault has ended, a node must have its links and its files back within this time. */
    private static final long RECOVERY_NS = SECOND_NS;

    /** What a fault of a disk can destroy. */
    enum StoredData {
        /** The log of a matcher, or the MsgSeqNums and refusals of a gateway. */
        RECORDS,
        /** The requests that a gateway holds for its own sessions. */
        HELD_REQUESTS,
        /** The copies of other nodes' held requests. */
        COPIES
    }

    /** A drain, or a move of one session. */
    record Drain(Interval interval, long reconnectTimeoutNs, Predicate<String> sessionFilter) {}

    private final Simulator simulator;
    private final List<Interval> nodeFaults = new ArrayList<>();
    private final List<Interval> slowdowns = new ArrayList<>();
    private final List<Long> stopTimesNs = new ArrayList<>();
    private final List<Drain> drains = new ArrayList<>();
    private final Map<StoredData, List<Long>> lossTimesNs = new EnumMap<>(StoredData.class);
    private final NavigableMap<Long, Long> clockErrorsByTimeNs = new TreeMap<>();
    private final Map<FaultHistory, List<Interval>> linkFaultsByPeer = new HashMap<>();

    FaultHistory(Simulator simulator) {
        this.simulator = simulator;
    }

    void recordDiskLoss() {
        recordDataLoss(List.of(StoredData.values()));
    }

    void recordDataLoss(Iterable<StoredData> lostData) {
        lostData.forEach(data ->
                lossTimesNs.computeIfAbsent(data, _ -> new ArrayList<>()).add(simulator.getNowNs()));
    }

    List<Long> listLossTimesNs(StoredData data) {
        return lossTimesNs.getOrDefault(data, List.of());
    }

    void recordClockOffset(long offsetNs) {
        clockErrorsByTimeNs.merge(simulator.getNowNs(), Math.abs(offsetNs), Math::max);
    }

    long getMaxClockErrorNs(long endNs) {
        return clockErrorsByTimeNs.headMap(endNs).values().stream().reduce(0L, Math::max);
    }

    /** Records a pause, a shutdown or a device fault that begins now. */
    void recordNodeFault(long durationNs) {
        nodeFaults.add(createInterval(durationNs));
    }

    /** Records a slow link or CPU that begins now. */
    void recordSlowdown(long durationNs) {
        slowdowns.add(createInterval(durationNs));
    }

    boolean hasSlowdown(Interval interval) {
        return slowdowns.stream().anyMatch(interval::overlaps);
    }

    /** Records a drain or a move that begins now. */
    void recordDrain(long durationNs, int reconnectTimeoutS, Predicate<String> sessionFilter) {
        drains.add(new Drain(createInterval(durationNs), reconnectTimeoutS * SECOND_NS, sessionFilter));
    }

    List<Drain> listDrains(String sessionName, Interval interval) {
        return drains.stream()
                .filter(drain -> drain.sessionFilter().test(sessionName)
                        && drain.interval().overlaps(interval))
                .toList();
    }

    List<Long> listStopTimesNs() {
        return stopTimesNs;
    }

    void recordRestart(long stopTimeNs) {
        stopTimesNs.add(stopTimeNs);
        nodeFaults.add(new Interval(stopTimeNs, simulator.getNowNs() + RECOVERY_NS));
    }

    void recordLinkFault(FaultHistory peer, long durationNs) {
        linkFaultsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(createInterval(durationNs));
        peer.linkFaultsByPeer.computeIfAbsent(this, _ -> new ArrayList<>()).add(createInterval(durationNs));
    }

    boolean hasLostData(StoredData data, Interval interval) {
        return listLossTimesNs(data).stream().anyMatch(timeNs -> interval.overlaps(new Interval(timeNs, timeNs)));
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
