package io.holdfast.matcher.budget;

import io.holdfast.config.FairShare;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.EngineCounters;
import io.holdfast.protocol.Messages;

/** An amount of one matcher's memory and disk space: what it has, or what the replicated state needs. */
record StorageSize(long memoryBytes, long diskBytes) {
    static final StorageSize UNLIMITED = new StorageSize(Long.MAX_VALUE, Long.MAX_VALUE);

    // What the cancel of one resting order adds, without optional fields: a ClOrdID with its index entries, and a
    // report.
    private static final long CANCEL_MEMORY_BYTES = 64;
    static final long CANCEL_REPORT_BYTES = 176;

    /**
     * An order ends with a cancel, which may neither be refused nor lose its fields, or with a fill, which
     * adds the taker's report but no ClOrdID to the two images.
     */
    static final long ORDER_RESERVE_BYTES =
            Messages.MAX_ATTRIBUTES_LENGTH + CANCEL_REPORT_BYTES - 2 * CANCEL_MEMORY_BYTES;

    /** A byte of a gateway's records takes up to this many of disk, with its outcome and the log, and the inverse of memory. */
    private static final int BACKLOG_FACTOR = 3;

    /** A gateway of a healthy cluster has fewer uncommitted bytes. */
    private static final long MIN_BACKLOG_BYTES = 4 << 20;

    /** Each free byte exempts this many of the reserve. More would leave other firms less room once the first is restricted. */
    private static final int RESERVE_TO_FREE_RATIO = 2;

    /** The spare segments, and the unused parts of the first and the last one. */
    private static final long EXTRA_LOG_SEGMENT_COUNT = 5;

    /**
     * Returns what a matcher needs at the peak of a snapshot, once every resting order has been cancelled.
     * The reports then take {@code extraReportBytes} more than cancels without optional fields would add.
     */
    static StorageSize estimateUsage(
            EngineCounters counters,
            long usedStateBytes,
            long currentImageBytes,
            RaftConfig.Sizes logSizes,
            long extraReportBytes) {
        long cancelMemoryBytes = counters.restingOrderCount() * CANCEL_MEMORY_BYTES;
        long imageBytes = currentImageBytes + cancelMemoryBytes;
        long reportBytes =
                counters.storeBytes() + counters.restingOrderCount() * CANCEL_REPORT_BYTES + extraReportBytes;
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

    /**
     * Returns the uncommitted bytes that each of {@code gatewayCount} gateways may have before {@code budget} becomes critical.
     * This usage excludes the {@code reserveBytes} of {@link #addCountedReserve}.
     */
    long computeMaxBacklogBytes(StorageSize budget, long reserveBytes, int gatewayCount) {
        double freeMemoryBytes = budget.memoryBytes * FairShare.CRITICAL_FRACTION - memoryBytes;
        double freeBytesWithoutReserve = budget.diskBytes * FairShare.CRITICAL_FRACTION - diskBytes;
        // Once a part of the reserve counts, each stored byte makes more of it count.
        double freeDiskBytes = Math.min(
                freeBytesWithoutReserve,
                (freeBytesWithoutReserve - computeExcessReserveBytes(budget, reserveBytes))
                        / (1 + RESERVE_TO_FREE_RATIO));
        double backlogBytes = Math.min(freeMemoryBytes * BACKLOG_FACTOR, freeDiskBytes / BACKLOG_FACTOR);
        return Math.max(MIN_BACKLOG_BYTES, (long) (backlogBytes / Math.max(1, gatewayCount)));
    }

    /**
     * Adds the part of the disk's {@code reserveBytes} that the free space does not exempt. The sum reaches {@code budget}
     * exactly when the whole reserve no longer fits.
     */
    StorageSize addCountedReserve(StorageSize budget, long reserveBytes) {
        return addDiskBytes(Math.clamp((long) computeExcessReserveBytes(budget, reserveBytes), 0, reserveBytes));
    }

    private double computeExcessReserveBytes(StorageSize budget, long reserveBytes) {
        double freeBytes = (double) budget.diskBytes - diskBytes - reserveBytes;
        return reserveBytes - RESERVE_TO_FREE_RATIO * freeBytes;
    }

    double computeMemoryFractionOf(StorageSize budget) {
        return (double) memoryBytes / Math.max(1, budget.memoryBytes);
    }

    double computeDiskFractionOf(StorageSize budget) {
        return (double) diskBytes / Math.max(1, budget.diskBytes);
    }
}
