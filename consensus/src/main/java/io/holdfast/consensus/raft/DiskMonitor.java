package io.holdfast.consensus.raft;

import io.holdfast.consensus.storage.LogReader;
import io.holdfast.consensus.storage.LogStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures for how long replication has waited for this replica's disk. For writes it watches the result and not one
 * operation, so a blocked segment allocation, checkpoint or repair counts like a blocked fsync.
 */
final class DiskMonitor {
    private record WatchedReader(LogReader reader, WaitTimer timer) {}

    private final LogStore log;
    private final long stallTimeoutNs;
    private final WaitTimer writeTimer = new WaitTimer();
    private final List<WatchedReader> readers = new ArrayList<>();
    private long stateReadStallNs;
    private boolean isStalled;

    DiskMonitor(LogStore log, long stallTimeoutNs) {
        this.log = log;
        this.stallTimeoutNs = stallTimeoutNs;
    }

    void watchReader(LogReader reader) {
        readers.add(new WatchedReader(reader, new WaitTimer()));
    }

    void setStateReadStallNs(long stallNs) {
        stateReadStallNs = stallNs;
    }

    void onWriteCompleted() {
        writeTimer.isWaiting = false;
    }

    void doWork(long nowNs) {
        writeTimer.setWaiting(
                log.getDurableIndex() < log.getLastIndex() || !log.isVoteDurable() || log.isSuspended(), nowNs);
        isStalled = Math.max(writeTimer.getAgeNs(nowNs), stateReadStallNs) > stallTimeoutNs;
        for (int readerIndex = 0; readerIndex < readers.size(); readerIndex++) {
            WatchedReader watched = readers.get(readerIndex);
            watched.timer().setWaiting(watched.reader().isLoading(), nowNs);
            isStalled |= watched.timer().getAgeNs(nowNs) > stallTimeoutNs;
        }
    }

    long getWriteAgeNs(long nowNs) {
        return writeTimer.getAgeNs(nowNs);
    }

    boolean isStalled() {
        return isStalled;
    }

    private static final class WaitTimer {
        private boolean isWaiting;
        private long startNs;

        void setWaiting(boolean isWaitingNow, long nowNs) {
            startNs = isWaiting ? startNs : nowNs;
            isWaiting = isWaitingNow;
        }

        long getAgeNs(long nowNs) {
            return isWaiting ? nowNs - startNs : 0;
        }
    }
}
