package io.holdfast.simulation;

import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Stops and pauses nodes, and schedules the repair of every fault for the end of the faults at the latest. */
final class FaultTimeline {
    private static final long POLL_INTERVAL_NS = 50 * Durations.MILLISECOND_NS;

    private final Simulation simulation;
    private final Simulator simulator;
    private final long endNs;

    FaultTimeline(Simulation simulation, long endNs) {
        this.simulation = simulation;
        this.endNs = endNs;
        simulator = simulation.simulator;
    }

    boolean hasEnded() {
        return simulator.getNowNs() >= endNs;
    }

    void scheduleRepair(long durationNs, Runnable repair) {
        simulator.schedule(Math.clamp(endNs - simulator.getNowNs(), 0, durationNs), repair);
    }

    /** The checker excuses nothing for a fault of a matcher. */
    void markFault(ClusterMember member, long outageNs) {
        if (member instanceof GatewayMember) {
            simulation.markGatewayFault(member.id.toString(), outageNs);
        }
    }

    /** A gateway that can neither write nor commit must send nothing, because a restart would reuse the MsgSeqNums. */
    void markOutagesWithoutMajority(GatewayMember gateway, long durationNs, BooleanSupplier isDiskFaulty) {
        if (durationNs <= 0 || !isDiskFaulty.getAsBoolean()) {
            return;
        }
        boolean canCommit = gateway.hasState(NodeState.READY)
                && simulation
                        .cluster
                        .findLeader()
                        .filter(leader -> leader.getLog().findWaitReason() == null)
                        .isPresent();
        if (!canCommit) {
            markFault(gateway, POLL_INTERVAL_NS);
        }
        simulator.schedule(
                POLL_INTERVAL_NS,
                () -> markOutagesWithoutMajority(gateway, durationNs - POLL_INTERVAL_NS, isDiskFaulty));
    }

    void stopMember(ClusterMember member, Consumer<SimulatedNode> stopAction, long durationNs) {
        markFault(member, 0);
        stopAction.accept(member.node);
        scheduleRepair(durationNs, member::startIfStopped);
    }

    /** SIGTERM. A process that is still stopping when the faults end is restarted at once. */
    void shutDownMember(ClusterMember member, long durationNs) {
        markFault(member, 0);
        member.faults.recordNodeFault(durationNs);
        member.node.execute(() -> member.requestShutdown(() -> simulator.schedule(0, () -> {
            member.node.kill();
            scheduleRepair(durationNs, member::startIfStopped);
        })));
    }

    /** Pauses the whole process half of the time, and otherwise one of its event loops. */
    void pauseProcessOrLoop(MatcherMember matcher, long durationNs) {
        int loopCount = matcher.node.getLoopCount();
        if (loopCount <= 1 || simulator.getRandom().nextBoolean()) {
            pauseMember(matcher, durationNs);
            return;
        }
        matcher.faults.recordNodeFault(durationNs);
        matcher.node.pauseLoop(simulator.getRandom().nextInt(loopCount), durationNs);
        scheduleRepair(durationNs, matcher.node::resume);
    }

    void pauseMember(ClusterMember member, long durationNs) {
        markFault(member, durationNs);
        member.faults.recordNodeFault(durationNs);
        member.node.pause();
        scheduleRepair(durationNs, member.node::resume);
    }
}
