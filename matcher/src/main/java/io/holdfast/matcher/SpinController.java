package io.holdfast.matcher;

import io.holdfast.platform.Environment;
import io.holdfast.protocol.sbe.NodeState;

/**
 * Decides on the engine loop which of a matcher's loops may spin. None does while no orders flow, although the sessions'
 * heartbeats keep the log busy. No order waits for a follower's engine or I/O, so they block or share one thread with consensus.
 * The successor does not share, because it would then drain a failover's backlog on that one thread.
 */
final class SpinController {
    /** Longer than any election. */
    private static final long ORDER_FLOW_TIMEOUT_NS = 1_000_000_000;

    private final Environment engineLoop;
    private final Environment consensusLoop;
    private final Environment ioLoop;
    private final boolean sharesFollowerThread;
    private boolean isLeaderOrCandidate;
    private boolean isSuccessor;
    private boolean hasOrderFlow;
    private long lastReportCount;
    private long lastReportNs;

    SpinController(
            Environment engineLoop, Environment consensusLoop, Environment ioLoop, boolean sharesFollowerThread) {
        this.engineLoop = engineLoop;
        this.consensusLoop = consensusLoop;
        this.ioLoop = ioLoop;
        this.sharesFollowerThread = sharesFollowerThread;
    }

    void onStateChanged(NodeState state) {
        isLeaderOrCandidate = state == NodeState.LEADER || state == NodeState.CANDIDATE;
        configureLoops();
    }

    void setSuccessor(boolean isDesignated) {
        if (isSuccessor != isDesignated) {
            isSuccessor = isDesignated;
            configureLoops();
        }
    }

    void updateOrderFlow(long reportCount, long nowNs) {
        boolean hasNewReports = reportCount != lastReportCount;
        lastReportCount = reportCount;
        lastReportNs = hasNewReports ? nowNs : lastReportNs;
        if (hasOrderFlow ? nowNs - lastReportNs > ORDER_FLOW_TIMEOUT_NS : hasNewReports) {
            hasOrderFlow = !hasOrderFlow;
            configureLoops();
        }
    }

    private void configureLoops() {
        boolean needsOwnThreads =
                isLeaderOrCandidate || (isSuccessor && sharesFollowerThread) || engineLoop.equals(consensusLoop);
        boolean maySpin = hasOrderFlow;
        engineLoop.setThreadShared(sharesFollowerThread && !needsOwnThreads);
        engineLoop.setSpinEnabled(maySpin && (sharesFollowerThread || needsOwnThreads));
        consensusLoop.execute(() -> consensusLoop.setSpinEnabled(maySpin));
        ioLoop.execute(() -> ioLoop.setSpinEnabled(maySpin && needsOwnThreads));
    }
}
