package io.holdfast.matcher.budget;

import io.holdfast.config.FairShare;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.EngineCounters;
import io.holdfast.protocol.Messages;

/** An amount of one matcher's memory and disk space: what it has, or what the replicated state needs. */
record StorageSize(long memoryBytes, long diskBytes) {
    static final StorageSize UNLIMITED = new StorageSize(Long.MAX_VALUE, Long.MAX_VALUE);

    // What the cancel of one resting order adds: a ClOrdID with its index entries, and a report. A cancel may
    // neither be refused nor lose its routing and regulatory fields, so the report has room for the longest ones.
    private static final long CANCEL_MEMORY_BYTES = 64;
    static final long CANCEL_REPORT_BYTES = 176 + Messages.MAX_ATTRIBUTES_LENGTH;

    /** A byte of a gateway's records takes up to this many of disk, with its outcome and the log, and the inverse of memory. */
    private static final int BACKLOG_FACTOR = 3;

    /** A gateway of a healthy cluster has fewer uncommitted bytes. */
    private static final long MIN_BACKLOG_BYTES = 4 << 20;

    /** Less than an exhausted budget has left. */
    private static final double CANCEL_FIELDS_FRACTION = 0.04;
    /** The spare segments, and the unused parts of the first and the last one. */
    private static final long EXTRA_LOG_SEGMENT_COUNT = 5;

    /** Returns what a matcher needs at the peak of a snapshot, once every resting order has been cancelled. */
    static StorageSize estimateUsage(
            EngineCounters counters, long usedStateBytes, long currentImageBytes, RaftConfig.Sizes logSizes) {
        long cancelMemoryBytes = counters.restingOrderCount() * CANCEL_MEMORY_BYTES;
        long imageBytes = currentImageBytes + cancelMemoryBytes;
        long reportBytes = counters.storeBytes() + counters.restingOrderCount() * CANCEL_REPORT_BYTES;
        // The log is smaller than its results, and a quarter of it outlasts each snapshot.
        long logBytes =
                Math.min(Math.max(logSizes.snapshotThresholdBytes(), imageBytes), reportBytes + imageBytes) * 5 / 4
                        + EXTRA_LOG_SEGMENT_COUNT * logSizes.segmentBytes();
        return new StorageSize(usedStateBytes + cancelMemoryBytes, reportBytes + 2 * imageBytes + logBytes);
    }

    StorageSize addDiskBytes(long byteCount) {
        return new StorageSize(memoryBytes, diskBytes + byteCount);
    }

    /** Returns the higher of the two fractions that this takes of {@code budget}. */
    double computeFractionOf(StorageSize budget) {
        return Math.max(computeMemoryFractionOf(budget), computeDiskFractionOf(budget));
    }

    /** Returns the uncommitted bytes that each of {@code gatewayCount} gateways may have before {@code budget} becomes critical. */
    long computeMaxBacklogBytes(StorageSize budget, int gatewayCount) {
        double freeMemoryBytes = budget.memoryBytes * FairShare.CRITICAL_FRACTION - memoryBytes;
        double freeDiskBytes = budget.diskBytes * FairShare.CRITICAL_FRACTION - diskBytes;
        double backlogBytes = Math.min(freeMemoryBytes * BACKLOG_FACTOR, freeDiskBytes / BACKLOG_FACTOR);
        return Math.max(MIN_BACKLOG_BYTES, (long) (backlogBytes / Math.max(1, gatewayCount)));
    }

    /** Returns how much of the room for the fields of cancels lies above this budget's exhausted level, and so is no usage. */
    long computeUncountedFieldBytes(long restingOrderCount) {
        return Math.min(
                restingOrderCount * Messages.MAX_ATTRIBUTES_LENGTH, (long) (diskBytes * CANCEL_FIELDS_FRACTION));
    }

    double computeMemoryFractionOf(StorageSize budget) {
        return (double) memoryBytes / Math.max(1, budget.memoryBytes);
    }

    double computeDiskFractionOf(StorageSize budget) {
        return (double) diskBytes / Math.max(1, budget.diskBytes);
    }
}
