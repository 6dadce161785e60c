package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.gateway.GatewayNode;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** A machine that runs a {@link GatewayNode}. */
final class GatewayMember extends ClusterMember {
    /** With a leader and a working disk, a gateway must have its journal back after this time. */
    private static final long JOURNAL_RECOVERY_NS = 2 * SECOND_NS;

    /** After this time without a leader, a gateway must have journaled the start of the outage. */
    private static final long OUTAGE_RECORD_TIMEOUT_NS = SECOND_NS;

    private static final int RESERVE_BYTES = 64 * 1024;

    /** What the process may have only in memory, because its disk was full or failed. */
    private final Set<StoredData> unwrittenData = EnumSet.noneOf(StoredData.class);

    /** The end of each time without a leader that counts as an outage, by its start. */
    private final NavigableMap<Long, Long> outageEndsNs = new TreeMap<>();

    private GatewayNode gateway;
    private long lastImpairedNs;
    private long lastLeaderNs;

    GatewayMember(int index, ClusterPlan plan, Simulator simulator, RunReport report) {
        super(NodeId.ofGateway(index), plan, simulator, report);
    }

    GatewayNode getGateway() {
        return gateway;
    }

    /** A gateway goes on without its journal while the disk fails, so a crash then loses {@code data}. */
    void onDeviceFault(List<StoredData> data) {
        unwrittenData.addAll(data);
        lastImpairedNs = simulator.getNowNs();
    }

    @Override
    void onIteration() {
        if (!hasState(NodeState.NO_LEADER)) {
            lastLeaderNs = simulator.getNowNs();
        } else if (simulator.getNowNs() - lastLeaderNs >= Deadlines.SLOW_ELECTION_NS) {
            outageEndsNs.put(lastLeaderNs, simulator.getNowNs());
        }
        if (!hasRunWithoutDisk()) {
            return;
        }
        long nowNs = simulator.getNowNs();
        SimulatedDisk disk = node.getDisk();
        boolean wasPaused = nowNs - lastIterationNs > 20 * MILLISECOND_NS;
        if (wasPaused || !hasState(NodeState.READY) || disk.getFaults().isAnyActive() || disk.getUsableBytes() == 0) {
            lastImpairedNs = nowNs;
        }
        if (nowNs - lastImpairedNs >= JOURNAL_RECOVERY_NS) {
            unwrittenData.clear();
        }
    }

    /** Returns the start of the current outage, if the journal must show it by now. */
    OptionalLong findJournaledOutageStartNs() {
        long nowNs = simulator.getNowNs();
        boolean isJournaled = isActive()
                && nowNs - lastLeaderNs > OUTAGE_RECORD_TIMEOUT_NS
                && !faults.hasNodeFault(new Interval(lastLeaderNs, nowNs));
        return isJournaled ? OptionalLong.of(lastLeaderNs) : OptionalLong.empty();
    }

    boolean hadOutage(Interval interval) {
        return outageEndsNs.headMap(interval.endNs()).values().stream().anyMatch(endNs -> endNs >= interval.startNs());
    }

    /** Tells whether it had been without a leader for its isolation timeout at some time of {@code interval}. */
    boolean hasReachedIsolationTimeout(Interval interval) {
        long timeoutNs = plan.config().gatewaySettings().isolationTimeout().toNanos();
        return timeoutNs > 0
                && outageEndsNs.headMap(interval.endNs() - timeoutNs, true).entrySet().stream()
                        .anyMatch(outage ->
                                outage.getValue() >= Math.max(interval.startNs(), outage.getKey() + timeoutNs));
    }

    boolean hasRunWithoutDisk() {
        return !unwrittenData.isEmpty();
    }

    @Override
    Agent createAgent(Environment environment) {
        faults.recordDataLoss(unwrittenData);
        if (!node.getDisk().getFaults().isAnyActive()) {
            unwrittenData.clear();
        }
        int maxBatchLength = Math.min(
                Messages.MAX_BATCH_LENGTH,
                plan.matcherOptions().logSizes().maxEntryLength() - Messages.LENGTH_PREFIX_SIZE);
        gateway = new GatewayNode(
                getConfig(), id.index(), environment, plan.maxInFlightCount(), maxBatchLength, RESERVE_BYTES);
        addMetrics(gateway.getMetrics().registry);
        return gateway;
    }

    @Override
    void requestShutdown(Runnable onDone) {
        gateway.requestShutdown(onDone);
    }
}
