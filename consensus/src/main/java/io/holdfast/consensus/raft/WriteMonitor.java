package io.holdfast.consensus.raft;

import io.holdfast.consensus.storage.LogStore;

/**
 * Measures for how long the log has waited for its disk. It watches the result and not one operation, so a blocked
 * segment allocation, checkpoint or repair counts like a blocked fsync.
 */
final class WriteMonitor {
    private final LogStore log;
    private final long stallTimeoutNs;
    private boolean isWaiting;
    private long waitStartNs;

    WriteMonitor(LogStore log, long stallTimeoutNs) {
        this.log = log;
        this.stallTimeoutNs = stallTimeoutNs;
    }

    void onWriteCompleted() {
        isWaiting = false;
    }

    void doWork(long nowNs) {
        if (!isWaiting) {
            waitStartNs = nowNs;
        }
        isWaiting = log.getDurableIndex() < log.getLastIndex() || !log.isVoteDurable() || log.isSuspended();
    }

    long getWriteAgeNs(long nowNs) {
        return isWaiting ? nowNs - waitStartNs : 0;
    }

    boolean isStalled(long nowNs) {
        return getWriteAgeNs(nowNs) > stallTimeoutNs;
    }
}
