package io.holdfast.consensus.raft;

import io.holdfast.consensus.Role;
import java.util.stream.IntStream;

/** Gateways that see every commit at once, and report it to every member while they run. None runs at first. */
final class SimulatedGateways {
    static final int COUNT = 2;

    private static final long REPORT_INTERVAL_NS = 5 * SimulatedCluster.MS;

    private final SimulatedCluster cluster;
    private int runningCount;
    private int registeredCount;
    private boolean canFence = true;
    private long fenceTerm;

    SimulatedGateways(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void startAll() {
        setCounts(COUNT, COUNT);
    }

    /** Lets the first {@code newRunningCount} gateways report, of which the first {@code newRegisteredCount} count. */
    void setCounts(int newRunningCount, int newRegisteredCount) {
        if (runningCount == 0) {
            cluster.simulator.schedule(0, this::sendReports);
        }
        runningCount = newRunningCount;
        registeredCount = newRegisteredCount;
    }

    void setFencing(boolean isEnabled) {
        canFence = isEnabled;
    }

    private void sendReports() {
        if (runningCount > 0) {
            IntStream.range(0, cluster.size).filter(cluster::isActive).forEach(this::exchangeStatus);
            cluster.simulator.schedule(REPORT_INTERVAL_NS, this::sendReports);
        }
    }

    private void exchangeStatus(int member) {
        RaftLog log = cluster.getLog(member);
        if (canFence && log.getRole() == Role.RECOVERING && !hasLeaderBelow(log.getTerm())) {
            fenceTerm = Math.max(fenceTerm, log.getTerm());
        }
        CommitHistory history = cluster.history;
        cluster.getNode(member).execute(() -> {
            for (int gateway = 0; gateway < runningCount; gateway++) {
                log.onClientWitness(
                        gateway, history.getLastTerm(), history.getLastIndex(), fenceTerm, gateway < registeredCount);
            }
        });
    }

    /** A real gateway ignores such a leader's commits. {@link CommitHistory} does not, so the fence waits instead. */
    private boolean hasLeaderBelow(long term) {
        return IntStream.range(0, cluster.size)
                .filter(member -> cluster.getNode(member).isRunning())
                .anyMatch(member -> cluster.getLog(member).getLeaderIndex() == member
                        && cluster.getLog(member).getTerm() < term);
    }
}
