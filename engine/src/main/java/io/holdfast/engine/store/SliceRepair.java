package io.holdfast.engine.store;

import io.holdfast.platform.FileExtent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One attempt to collect the records of a damaged slice: which ones the state needs, and which have been found. */
final class SliceRepair {
    final long slice;
    final PositionRange range;
    /** The compressed or compacted file, which is repaired whole. */
    final @Nullable FileExtent replacement;

    final boolean isCompacted;
    final List<PositionRange> lostRanges = new ArrayList<>();
    final RecordSet records = new RecordSet();

    private final ReportStore store;
    private final long reclaimPass;
    private final long firstRecordPosition;
    /** Every byte of it belongs to a needed or a purged record. Around it lie reclaimed records and the segment's padding. */
    private final PositionRange denseRange;

    private final @Nullable RetainedRecords references;
    /** Each drop copy refers to a report once more. */
    private final LongHashSet scannedLocators = new LongHashSet();

    private final long[] purgedLocators;
    private final Predicate<String> isUsableFile;

    /** What the memory tail has of a compressed segment, by position. */
    private final Map<Long, byte[]> tailPieces = new TreeMap<>();

    private final int tailStepSize;
    private long tailPosition;
    private long[] missingLocators = {};
    private int foundLocatorCount;

    /** The records that are still missing before it are lost on every member. */
    private long searchPosition;

    /** The dense range has no gap from {@link #searchPosition} up to it. */
    private long gapPosition;

    private boolean hasFetchedRecord;

    SliceRepair(ReportStore store, StoreConfig config, long slice, RetainedRecords.Factory scanFactory) {
        SegmentTable segments = store.getSegments();
        long segmentStart = slice - slice % config.segmentSize();
        long segmentEnd = segmentStart + config.segmentSize();
        this.store = store;
        this.slice = slice;
        this.reclaimPass = segments.countFreeingPasses();
        this.replacement = store.files.findReplacement(slice / config.segmentSize());
        this.isCompacted = replacement != null && SegmentFormat.isCompacted(replacement.path());
        this.isUsableFile = store.selectUsableFiles(slice / config.segmentSize());
        this.tailStepSize = config.writeSize();
        this.tailPosition = (replacement == null || isCompacted) ? segmentEnd : segmentStart;
        this.range = replacement == null
                ? new PositionRange(slice, Math.min(slice + config.writeSize(), segments.getEndPosition()))
                : new PositionRange(segmentStart, segmentEnd);
        this.firstRecordPosition = Math.max(range.start(), segmentStart + SegmentFormat.HEADER_SIZE);
        // A record starts at the last position with room for the longest one, if the previous record ends there.
        this.denseRange = new PositionRange(
                Math.max(firstRecordPosition, segments.getReclaimPosition()),
                Math.min(range.end(), segmentEnd - RecordFormat.MAX_SIZE + 1));
        boolean isDense = segments.isDenseFrom(range.start())
                || (range.start() >= segments.getReclaimPosition() && range.end() == denseRange.end());
        this.purgedLocators = store.getPurgedRecords().listLocators(range);
        this.references = isDense ? null : scanFactory.createScan(range);
    }

    /** Does a bounded step, and returns true once the referenced records are known. */
    boolean scanReferences() {
        tailPosition = Math.max(tailPosition, store.getTailPosition());
        if (tailPosition < range.end()) {
            long endPosition = Math.min(range.end(), tailPosition + tailStepSize + RecordFormat.MAX_SIZE);
            tailPieces.put(tailPosition, store.copyTail(tailPosition, endPosition));
            tailPosition += tailStepSize;
            return false;
        }
        return references == null || references.scanLocators(scannedLocators::add);
    }

    /** Runs on the scanner's worker. */
    void readLocalRecords(SegmentScanner scanner) {
        if (replacement == null || !isCompacted) {
            scanner.readLocalRecords(range, isUsableFile, records);
            tailPieces.forEach((position, bytes) -> RecordSource.scanBytes(new UnsafeBuffer(bytes), position, records));
            tailPieces.clear();
        } else if (scanner.isUncompacted(replacement.path())) {
            missingLocators =
                    scannedLocators.stream().mapToLong(Long::longValue).sorted().toArray();
            scanner.readRecords(replacement.path(), range, this::addRecordIfNeeded);
        } else {
            scanner.readRecords(replacement.path(), range, records);
        }
        missingLocators = scannedLocators.stream()
                .mapToLong(Long::longValue)
                .filter(locator -> !records.hasRecord(locator))
                .sorted()
                .toArray();
        // The first search passes up to a whole segment of records, which would stall the event loop.
        advanceToGap();
    }

    void addRecords(byte[] encodedRecords) {
        RecordSet.decodeRecords(encodedRecords, this::addRecordIfNeeded);
    }

    /** A compacted file has no room for the reclaimed records that a peer or a backup may still hold. */
    private void addRecordIfNeeded(long locator, DirectBuffer buffer, int offset) {
        if (!isCompacted
                ? range.overlapsRecord(locator)
                : Arrays.binarySearch(missingLocators, locator) >= 0
                        || (Locator.getPosition(locator) >= denseRange.start()
                                && range.overlapsRecord(locator)
                                && Arrays.binarySearch(purgedLocators, locator) < 0)) {
            hasFetchedRecord |= !records.hasRecord(locator);
            records.onRecord(locator, buffer, offset);
        }
    }

    /** Continues after {@code lostRange}, of which every peer has supplied all that it has. */
    void skipRange(PositionRange lostRange) {
        searchPosition = lostRange.end();
        lostRanges.add(lostRange);
    }

    boolean mayBeReclaimed(long position) {
        return references != null && references.mayBeReclaimed(position);
    }

    boolean hasLostRecord() {
        return searchPosition > 0;
    }

    boolean hasFetchedRecord() {
        return hasFetchedRecord;
    }

    @Nullable
    MissingRecord findMissingRecord() {
        while (foundLocatorCount < missingLocators.length
                && (records.hasRecord(missingLocators[foundLocatorCount])
                        || Locator.getPosition(missingLocators[foundLocatorCount]) < searchPosition)) {
            foundLocatorCount++;
        }
        if (foundLocatorCount < missingLocators.length) {
            return describeRecord(Locator.getPosition(missingLocators[foundLocatorCount]));
        }
        advanceToGap();
        return gapPosition < denseRange.end() ? describeRecord(gapPosition) : null;
    }

    /** Returns whether an uncompacted slice has bytes that are neither records nor padding. */
    boolean isSparse() {
        if (isCompacted) {
            return false;
        }
        long firstGap = records.findGap(firstRecordPosition);
        return firstGap < range.end() && (firstGap < denseRange.end() || records.hasRecordAfter(firstGap));
    }

    private void advanceToGap() {
        gapPosition = Math.max(gapPosition, Math.max(denseRange.start(), searchPosition));
        for (long previousPosition = -1; previousPosition < gapPosition; ) {
            previousPosition = gapPosition;
            gapPosition = PurgedRecords.skipRecords(purgedLocators, records.findGap(gapPosition));
        }
    }

    private MissingRecord describeRecord(long position) {
        long endPosition = Math.min(range.end(), position + MissingRecord.MAX_RANGE_LENGTH);
        return new MissingRecord(
                new PositionRange(position, endPosition),
                reclaimPass,
                store.describePosition(position),
                records.hasReadFailure());
    }
}
