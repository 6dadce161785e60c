package io.holdfast.engine.store;

import io.holdfast.platform.FileExtent;
import java.util.OptionalDouble;

/** The sizes of one replica's store, for the disk budget. */
public final class StoreSizes {
    /** The open segment, one that is being compressed, and one that the last snapshot lists uncompressed. */
    private static final int UNCOMPRESSED_SEGMENT_COUNT = 3;

    private static final int MAX_RATIO_AGE_SEGMENTS = 64;

    /** An archive has neither the records' checksums nor the index records. journal/decisions/disk-budget.md has the measured ratios. */
    private static final double ARCHIVE_TO_COMPRESSED_RATIO = 2.0 / 3;

    private static final double ASSUMED_COMPRESSION_RATIO = 0.5;

    private final SegmentTable segments;
    private final ReplacementFiles files;
    private final int segmentSize;
    private Totals cachedTotals = new Totals(-1, 0, 0, 0, 0, 0);

    /** Of the first {@code segmentCount} segments. They change only with the other two counts, and the budget asks 20 times a second. */
    private record Totals(
            long segmentCount,
            long finishedPass,
            long changeCount,
            long liveBytes,
            long replacementBytes,
            long unreplacedBytes) {}

    StoreSizes(SegmentTable segments, ReplacementFiles files, int segmentSize) {
        this.segments = segments;
        this.files = files;
        this.segmentSize = segmentSize;
    }

    /** Returns the size of the live segments before compression. */
    public long getLiveBytes() {
        return getTotals().liveBytes + getOpenLength();
    }

    /** Returns the part of {@link #getLiveBytes} that purged records take until their segments are compacted. */
    public long getPurgedBytes() {
        return segments.streamLiveSegments()
                .map(index -> Math.clamp(
                        getUncompressedLength(index)
                                - segments.getSegmentLength(index)
                                + segments.getPurgedBytes(index),
                        0,
                        segments.getPurgedBytes(index)))
                .sum();
    }

    /** Returns the disk space of the files. */
    public long getFileBytes() {
        Totals totals = getTotals();
        return totals.replacementBytes
                + totals.unreplacedBytes
                + getOpenLength()
                + (long) files.getDuplicateCount() * segmentSize;
    }

    /**
     * Returns the expected size of the files once all are compressed, plus room for those that are uncompressed at times. That is at least
     * {@link #getFileBytes}, but grows evenly. A fall at each compression would end a restriction that the next segment starts again.
     */
    public long getRequiredBytes() {
        Totals totals = getTotals();
        long compressedBytes = totals.replacementBytes
                + (long) ((totals.unreplacedBytes + getOpenLength())
                        * findLatestRatio().orElse(1));
        long reservedBytes =
                Math.min(getLiveBytes() - compressedBytes, (long) UNCOMPRESSED_SEGMENT_COUNT * segmentSize);
        return Math.max(getFileBytes(), compressedBytes + reservedBytes);
    }

    /** Returns the size of the live segments that are neither compressed nor compacted, the open one included. */
    long getUnreplacedBytes() {
        return getTotals().unreplacedBytes + getOpenLength();
    }

    /** Returns the expected size of the next compressed file. */
    long estimateCompressedFileBytes() {
        return (long) (segmentSize * findLatestRatio().orElse(ASSUMED_COMPRESSION_RATIO));
    }

    /** Returns what a further byte of records like the latest ones adds to {@link #getRequiredBytes}. */
    public double estimateGrowthRatio() {
        return getRequiredBytes() >= getLiveBytes() ? 1 : findLatestRatio().orElse(1);
    }

    /** Returns the expected size of an archive of {@code range}. */
    public long estimateArchiveBytes(PositionRange range) {
        double latestRatio = findLatestRatio().orElse(ASSUMED_COMPRESSION_RATIO);
        double byteCount = 0;
        for (long index = range.start() / segmentSize; index * segmentSize < range.end(); index++) {
            long length =
                    Math.min(range.end(), (index + 1) * segmentSize) - Math.max(range.start(), index * segmentSize);
            byteCount += length * (files.isCompressed(index) ? getCompressionRatio(index) : latestRatio);
        }
        return (long) (byteCount * ARCHIVE_TO_COMPRESSED_RATIO);
    }

    private long getOpenLength() {
        return segments.getEndPosition() % segmentSize;
    }

    private Totals getTotals() {
        long segmentCount = segments.getEndPosition() / segmentSize;
        if (cachedTotals.segmentCount != segmentCount
                || cachedTotals.finishedPass != segments.getFinishedPass()
                || cachedTotals.changeCount != files.getChangeCount()) {
            cachedTotals = computeTotals(segmentCount);
        }
        return cachedTotals;
    }

    private Totals computeTotals(long segmentCount) {
        long liveBytes = 0;
        long replacementBytes = 0;
        long unreplacedBytes = 0;
        for (long index = 0; index < segmentCount; index++) {
            if (segments.isLive(index)) {
                FileExtent replacement = files.findReplacement(index);
                liveBytes += getUncompressedLength(index);
                replacementBytes += replacement == null ? 0 : replacement.length();
                unreplacedBytes += replacement == null ? segmentSize : 0;
            }
        }
        return new Totals(
                segmentCount,
                segments.getFinishedPass(),
                files.getChangeCount(),
                liveBytes,
                replacementBytes,
                unreplacedBytes);
    }

    /** There is none before the first compression, or while that is far behind. */
    private OptionalDouble findLatestRatio() {
        long lastIndex = segments.getEndPosition() / segmentSize;
        for (long index = lastIndex; index >= Math.max(0, lastIndex - MAX_RATIO_AGE_SEGMENTS); index--) {
            if (files.isCompressed(index) && segments.getPurgedBytes(index) == 0) {
                return OptionalDouble.of(getCompressionRatio(index));
            }
        }
        return OptionalDouble.empty();
    }

    private double getCompressionRatio(long segmentIndex) {
        FileExtent replacement = files.findReplacement(segmentIndex);
        return replacement == null ? 1 : (double) replacement.length() / segmentSize;
    }

    private long getUncompressedLength(long segmentIndex) {
        return Math.min(segments.getSegmentLength(segmentIndex), files.getUncompressedLength(segmentIndex));
    }
}
