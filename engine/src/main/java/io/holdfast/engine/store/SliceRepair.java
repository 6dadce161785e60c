package io.holdfast.engine.store;

import io.holdfast.platform.FileExtent;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One attempt to collect the records of a damaged slice: which ones the state needs, and which have been found. */
final class SliceRepair {
    final long slice;
    final PositionRange range;
    final @Nullable FileExtent compactedFile;
    final RecordSet records = new RecordSet();

    private final ReportStore store;
    private final long reclaimPass;
    private final long firstRecordPosition;
    /** Every byte of it belongs to a needed or a purged record. Around it lie reclaimed records and the segment's padding. */
    private final PositionRange denseRange;

    private final @Nullable RetainedRecords references;
    private final LongArrayList scannedLocators = new LongArrayList();
    private final long[] purgedLocators;
    private long[] missingLocators = {};
    private int foundLocatorCount;

    /** The records that are still missing before it are lost on every member. */
    private long searchPosition;

    private boolean hasFetchedRecord;

    SliceRepair(ReportStore store, StoreConfig config, long slice, RetainedRecords.Factory scanFactory) {
        SegmentTable segments = store.getSegments();
        long segmentStart = slice - slice % config.segmentSize();
        long segmentEnd = segmentStart + config.segmentSize();
        this.store = store;
        this.slice = slice;
        this.reclaimPass = segments.countFreeingPasses();
        this.compactedFile = store.findCompactedFile(slice / config.segmentSize());
        this.range = compactedFile == null
                ? new PositionRange(slice, Math.min(slice + config.writeSize(), segments.getEndPosition()))
                : new PositionRange(segmentStart, segmentEnd);
        this.firstRecordPosition = Math.max(range.start(), segmentStart + SegmentFormat.HEADER_SIZE);
        this.denseRange = new PositionRange(
                Math.max(firstRecordPosition, segments.getReclaimPosition()),
                Math.min(range.end(), segmentEnd - RecordFormat.MAX_SIZE));
        boolean isDense = range.start() >= segments.getReclaimPosition() && range.end() == denseRange.end();
        this.purgedLocators = store.getPurgedRecords().listLocators(range);
        this.references = isDense ? null : scanFactory.createScan(range);
    }

    /** Does a bounded step, and returns true once the referenced records are known. */
    boolean scanReferences() {
        return references == null || references.scanLocators(scannedLocators::addLong);
    }

    /** Runs on the scanner's worker. */
    void readLocalRecords(SegmentScanner scanner) {
        if (compactedFile == null) {
            scanner.readLocalRecords(range, records);
        } else if (scanner.isUncompacted(compactedFile.path())) {
            missingLocators = scannedLocators.longStream().sorted().toArray();
            scanner.readRecords(compactedFile.path(), range, this::addRecordIfNeeded);
        } else {
            scanner.readRecords(compactedFile.path(), range, records);
        }
        missingLocators = scannedLocators
                .longStream()
                .filter(locator -> !records.hasRecord(locator))
                .sorted()
                .toArray();
    }

    void addRecords(byte[] encodedRecords) {
        RecordSet.decodeRecords(encodedRecords, this::addRecordIfNeeded);
    }

    /** A compacted file has no room for the reclaimed records that a peer or a backup may still hold. */
    private void addRecordIfNeeded(long locator, DirectBuffer buffer, int offset) {
        if (compactedFile == null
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
        long gapPosition = Math.max(denseRange.start(), searchPosition);
        for (long previousPosition = -1; previousPosition < gapPosition; ) {
            previousPosition = gapPosition;
            gapPosition = PurgedRecords.skipRecords(purgedLocators, records.findGap(gapPosition));
        }
        return gapPosition < denseRange.end() ? describeRecord(gapPosition) : null;
    }

    /** Returns whether an uncompacted slice has bytes that are neither records nor padding. */
    boolean isSparse() {
        if (compactedFile != null) {
            return false;
        }
        long gapPosition = records.findGap(firstRecordPosition);
        return gapPosition < range.end() && (gapPosition <= denseRange.end() || records.hasRecordAfter(gapPosition));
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
