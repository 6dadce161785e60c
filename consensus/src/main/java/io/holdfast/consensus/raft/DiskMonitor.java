package io.holdfast.consensus.raft;

import io.holdfast.consensus.storage.LogReader;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.DelayEstimator;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures for how long replication waits for this replica's disk. For writes it watches the result and not one
 * operation, so a blocked segment allocation, checkpoint or repair counts like a blocked fsync.
 */
final class DiskMonitor {

    private final LogStore log;
    private final long stallTimeoutNs;
    private final DelayEstimator writeDelay = new DelayEstimator();
    private final List<LogReader> readers = new ArrayList<>();
    private long stateReadStallNs;
    private long delayNs;
    private boolean isStalled;

    DiskMonitor(LogStore log, long stallTimeoutNs) {
        this.log = log;
        this.stallTimeoutNs = stallTimeoutNs;
    }

    void watchReader(LogReader reader) {
        readers.add(reader);
    }

    void setStateReadStallNs(long stallNs) {
        stateReadStallNs = stallNs;
    }

    void onWriteCompleted(long nowNs) {
        writeDelay.onCompleted(nowNs);
    }

    void doWork(long nowNs) {
        boolean isWriting = log.getDurableIndex() < log.getLastIndex() || !log.isVoteDurable() || log.isSuspended();
        if (isWriting) {
            writeDelay.onStarted(nowNs);
        } else {
            writeDelay.onCompleted(nowNs);
        }
        long ageNs = Math.max(stateReadStallNs, writeDelay.getAgeNs(nowNs));
        for (int readerIndex = 0; readerIndex < readers.size(); readerIndex++) {
            ageNs = Math.max(ageNs, readers.get(readerIndex).measureLoadAgeNs(nowNs));
        }
        isStalled = ageNs > stallTimeoutNs;
        // Only a leader reads, and no order waits for that, so a read counts only once it has stalled.
        delayNs = Math.max(writeDelay.getDelayNs(nowNs), isStalled ? ageNs : 0);
    }

    long getWriteAgeNs(long nowNs) {
        return writeDelay.getAgeNs(nowNs);
    }

    long getDelayNs() {
        return delayNs;
    }

    boolean isStalled() {
        return isStalled;
    }
}
