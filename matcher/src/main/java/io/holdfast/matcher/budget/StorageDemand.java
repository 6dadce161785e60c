package io.holdfast.matcher.budget;

import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.protocol.Messages;

/**
 * The sizes of the replicated state, and what a matcher needs for them. {@code reportBytes} includes the fields that the last reports of the
 * resting orders will repeat. {@code reportGrowthRatio} is what a byte like the latest ones adds to it, after compression.
 */
record StorageDemand(
        long stateBytes,
        long imageBytes,
        long reportBytes,
        double reportGrowthRatio,
        long closedArchiveBytes,
        long openArchiveBytes,
        long restingOrderCount,
        RaftConfig.Sizes logSizes) {
    /** Refusals may raise the {@linkplain #estimateRequiredSize required size} to this part of a budget. */
    static final double MAX_REQUIRED_FRACTION = 0.98;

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

    /** Each free byte exempts this many of the reserve. More would leave other firms less room once the first is restricted. */
    private static final int RESERVE_TO_FREE_RATIO = 2;

    /** The spare segments, and the unused parts of the first and the last one. */
    private static final long EXTRA_LOG_SEGMENT_COUNT = 5;

    private static final int REPORT_TO_ARCHIVE_RATIO = 3;

    /** A gateway's records take at most their own size in the report store, and this many times less memory. */
    private static final int BACKLOG_TO_MEMORY_RATIO = 4;

    private static final long MAX_BACKLOG_BYTES = 1L << 48;

    /** Returns what a matcher needs at the peak of a snapshot, once every resting order has had a cancel without optional fields. */
    StorageSize estimateRequiredSize() {
        return estimateSize(/* reserveBytes= */ 0);
    }

    /** Adds the reserve. The open day's archive shares it with the resting orders, because the archive can wait for space. */
    StorageSize estimateMaxSize() {
        StorageSize withOrderReserve = estimateSize(restingOrderCount * ORDER_RESERVE_BYTES);
        return new StorageSize(
                withOrderReserve.memoryBytes(),
                Math.max(withOrderReserve.diskBytes(), estimateExpectedSize().diskBytes()));
    }

    /** Returns the required size plus the open day's archive. */
    StorageSize estimateExpectedSize() {
        StorageSize required = estimateRequiredSize();
        return new StorageSize(required.memoryBytes(), required.diskBytes() + openArchiveBytes);
    }

    /**
     * Returns the required size plus the part of the reserve that the free space does not exempt. The sum reaches {@code budget}
     * exactly when the whole reserve no longer fits.
     */
    StorageSize estimateUsage(StorageSize budget) {
        StorageSize required = estimateRequiredSize();
        long maxBytes = estimateMaxSize().diskBytes();
        double exemptBytes = RESERVE_TO_FREE_RATIO * ((double) budget.diskBytes() - maxBytes);
        return new StorageSize(
                required.memoryBytes(), Math.clamp((long) (maxBytes - exemptBytes), required.diskBytes(), maxBytes));
    }

    /** Returns the demand after responses that take {@code memoryBytes} of the state and {@code storeBytes} of the report store's files. */
    StorageDemand addResponses(long memoryBytes, long storeBytes) {
        double imageRatio = Math.min(1, (double) imageBytes / Math.max(1, stateBytes));
        return new StorageDemand(
                stateBytes + memoryBytes,
                imageBytes + (long) (memoryBytes * imageRatio),
                reportBytes + storeBytes,
                reportGrowthRatio,
                closedArchiveBytes,
                openArchiveBytes + storeBytes / REPORT_TO_ARCHIVE_RATIO,
                restingOrderCount,
                logSizes);
    }

    boolean fitsWithin(StorageSize budget) {
        return estimateRequiredSize().computeFractionOf(budget) < MAX_REQUIRED_FRACTION;
    }

    /** Returns the uncommitted bytes of all gateways for which {@code budget} has room. */
    long computeMaxBacklogBytes(StorageSize budget) {
        long backlogBytes = 0;
        for (long stepBytes = MAX_BACKLOG_BYTES; stepBytes > 0; stepBytes /= 2) {
            long candidateBytes = backlogBytes + stepBytes;
            if (addResponses(candidateBytes / BACKLOG_TO_MEMORY_RATIO, candidateBytes)
                    .fitsWithin(budget)) {
                backlogBytes = candidateBytes;
            }
        }
        return backlogBytes;
    }

    private StorageSize estimateSize(long reserveBytes) {
        long cancelMemoryBytes = restingOrderCount * CANCEL_MEMORY_BYTES;
        long finalImageBytes = imageBytes + cancelMemoryBytes;
        long finalReportBytes = reportBytes + restingOrderCount * CANCEL_REPORT_BYTES + reserveBytes;
        // The log is smaller than its results, and a quarter of it outlasts each snapshot.
        long cycleBytes = Math.min(
                Math.max(logSizes.snapshotThresholdBytes(), finalImageBytes), finalReportBytes + finalImageBytes);
        long logBytes = cycleBytes * 5 / 4 + EXTRA_LOG_SEGMENT_COUNT * logSizes.segmentBytes();
        return new StorageSize(
                stateBytes + cancelMemoryBytes, finalReportBytes + 2 * finalImageBytes + logBytes + closedArchiveBytes);
    }
}
