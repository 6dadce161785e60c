package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Finds the damage and the intact records in segment files. It blocks, and an instance belongs to one worker. */
public final class SegmentScanner {
    private final Disk disk;
    private final int segmentSize;
    private final int sliceSize;
    private final RecordFormat format = new RecordFormat();
    private final SegmentWindow records;
    private final FileWindow index;
    private long listFailureCount;
    private boolean hasCorruptBlock;
    private OptionalLong paddingOffset = OptionalLong.empty();

    public SegmentScanner(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.segmentSize = config.segmentSize();
        this.sliceSize = config.writeSize();
        this.records = new SegmentWindow(disk, config);
        this.index = new FileWindow(disk, sliceSize);
    }

    /**
     * Checks the slice of {@code extent} at {@code offset}, a multiple of the write size, in the file at {@code path}.
     * In a compacted file, a slice stands for the same share of the records. See {@link SegmentFormat#getContentLength}.
     */
    public boolean isSliceIntact(FileExtent extent, String path, long offset) {
        index.selectFile(path);
        records.selectFile(path, SegmentFormat.isCompressed(extent.path()));
        return isSelectedSliceIntact(extent, offset);
    }

    /**
     * Like {@link #isSliceIntact}, for a caller that checks a file's slices in order from offset 0. One read of a compressed file
     * covers several slices, so its bytes are reused. Only a new read can show damage.
     */
    public boolean isNextSliceIntact(FileExtent extent, String path, long offset) {
        return (offset > 0 && SegmentFormat.isCompressed(extent.path()) && isSelectedSliceIntact(extent, offset))
                || isSliceIntact(extent, path, offset);
    }

    private boolean isSelectedSliceIntact(FileExtent extent, long offset) {
        long segmentIndex = SegmentFormat.parseSegmentIndex(extent.path());
        boolean isCompressed = SegmentFormat.isCompressed(extent.path());
        long endOffset = Math.min(offset + sliceSize, isCompressed ? segmentSize : extent.length());
        paddingOffset = OptionalLong.empty();
        hasCorruptBlock = isCompressed
                && (!records.areBlocksIntact(segmentIndex, offset, endOffset)
                        || records.getFileSize() < extent.length());
        if (hasCorruptBlock || (offset == 0 && !hasHeader(segmentIndex))) {
            return false;
        }
        if (SegmentFormat.isCompacted(extent.path())) {
            return isCompressed
                    || (areEntriesIntact(offset, endOffset, extent.length()) && index.getFileSize() >= extent.length());
        }
        long segmentStart = segmentIndex * segmentSize;
        long gapPosition =
                scanRecords(new PositionRange(segmentStart + offset, segmentStart + endOffset), (_, _, _) -> {});
        long gapOffset = gapPosition - segmentStart;
        if (gapOffset < endOffset && isPadding(gapOffset)) {
            paddingOffset = OptionalLong.of(gapOffset);
        }
        return (gapOffset >= endOffset || paddingOffset.isPresent())
                && (isCompressed || records.getFileSize() >= endOffset);
    }

    /** Tells whether the last {@link #isSliceIntact} failed for a compressed file's own bytes, and not only for a missing record. */
    public boolean hasCorruptBlock() {
        return hasCorruptBlock;
    }

    /** Copies the slice at {@code offset} of an uncompressed segment into {@code target}, or returns false if it is damaged. */
    boolean readSlice(FileExtent extent, long offset, byte[] target) {
        boolean isIntact = isSliceIntact(extent, extent.path(), offset);
        if (isIntact) {
            // The window still holds the verified bytes.
            records.readPlainBytes(target, offset);
        }
        return isIntact;
    }

    /** Checks a part of a compressed file without decompressing it. */
    boolean areBlocksIntact(String path, long segmentIndex, long offset, long endOffset) {
        records.selectFile(path, /* isFileCompressed= */ true);
        return records.areBlocksIntact(segmentIndex, offset, endOffset);
    }

    /** Returns the start of the zeros that the last {@link #isSliceIntact} took for padding. See {@link ReportStore#checkPadding}. */
    public OptionalLong getPaddingOffset() {
        return paddingOffset;
    }

    /** Returns a count that rises with each I/O error other than a bad block. What such an error hides is not known to be damaged. */
    long getReadFailureCount() {
        return listFailureCount + records.getReadFailureCount() + index.getReadFailureCount();
    }

    /** Passes on the intact records that overlap {@code range}, from every local file of its segment. */
    void readLocalRecords(PositionRange range, RecordHandler handler) {
        readLocalRecords(range, _ -> true, handler);
    }

    /** Reads only the files whose paths {@code isUsable} accepts. */
    void readLocalRecords(PositionRange range, Predicate<String> isUsable, RecordHandler handler) {
        for (String name : listFileNames()) {
            String path = SegmentFormat.DIRECTORY + "/" + name;
            if (SegmentFormat.parseSegmentIndex(path) == range.start() / segmentSize && isUsable.test(path)) {
                readRecords(path, range, handler);
            }
        }
    }

    /** Passes on the intact records of one file that overlap {@code range}. */
    void readRecords(String path, PositionRange range, RecordHandler handler) {
        readRecords(path, path, range, handler);
    }

    /** Reads a file at {@code path} that will get the name {@code finalPath}. */
    void readRecords(String finalPath, String path, PositionRange range, RecordHandler handler) {
        selectFile(finalPath, path);
        continueReading(path, range, handler);
    }

    /** Like {@link #readRecords} for the file that was read last, whose bytes may come from that read. */
    void continueReading(String path, PositionRange range, RecordHandler handler) {
        if (SegmentFormat.isCompacted(path) && !records.isCompressed() && !isUncompacted(path)) {
            scanEntries(range, handler);
        } else {
            scanRecords(range, handler);
        }
    }

    /** Tells whether a record follows the header, as in a compacted file that was restored from an earlier backup. */
    boolean isUncompacted(String path) {
        selectFile(path, path);
        long position = SegmentFormat.parseSegmentIndex(path) * segmentSize + SegmentFormat.HEADER_SIZE;
        return format.findRecord(records.getBuffer(), records.loadBytes(SegmentFormat.HEADER_SIZE), position)
                != RecordFormat.NO_RECORD;
    }

    private List<String> listFileNames() {
        try {
            return disk.listFiles(SegmentFormat.DIRECTORY);
        } catch (UncheckedIOException e) {
            listFailureCount++;
            return List.of();
        }
    }

    /** An operator may have restored a compressed or compacted file from a backup that has the segment in another format. */
    private void selectFile(String finalPath, String path) {
        records.selectFile(path, !finalPath.startsWith(SegmentFormat.PATH_PREFIX));
        records.detectFormat(finalPath);
        index.selectFile(path);
    }

    private boolean hasHeader(long segmentIndex) {
        return ByteBuffer.wrap(records.getBuffer().byteArray(), records.loadBytes(0), SegmentFormat.HEADER_SIZE)
                .equals(SegmentFormat.encodeHeader(segmentIndex, segmentSize));
    }

    /**
     * Returns the first position in or after {@code range} that no intact record covers. A checksum includes its record's
     * position, so trying each byte finds the next record after damage.
     */
    private long scanRecords(PositionRange range, RecordHandler handler) {
        long segmentStart = range.start() - range.start() % segmentSize;
        long firstPosition = segmentStart + SegmentFormat.HEADER_SIZE;
        long gapPosition = Math.max(firstPosition, range.start());
        for (long position = Math.max(firstPosition, range.getFirstRecordPosition()); position < range.end(); ) {
            int offset = records.loadBytes(position - segmentStart);
            long locator = format.findRecord(records.getBuffer(), offset, position);
            if (locator == RecordFormat.NO_RECORD) {
                position++;
                continue;
            }
            if (range.overlapsRecord(locator)) {
                handler.onRecord(locator, records.getBuffer(), offset);
                gapPosition = position <= gapPosition ? RecordFormat.getEndPosition(locator) : gapPosition;
            }
            position = RecordFormat.getEndPosition(locator);
        }
        return gapPosition;
    }

    /** A full segment ends with fewer zeros than the next record needed. */
    private boolean isPadding(long offset) {
        boolean isPadding = segmentSize - offset < RecordFormat.MAX_SIZE;
        for (long next = offset; isPadding && next < segmentSize; next++) {
            isPadding = records.getBuffer().getByte(records.loadBytes(next)) == 0;
        }
        return isPadding;
    }

    /** Trusts only the entries whose record is intact, and not the record count: the index ends where the records start. */
    private void scanEntries(PositionRange range, RecordHandler handler) {
        index.loadBytes(0);
        long fileSize = index.getFileSize();
        long indexEnd = fileSize;
        for (long entryOffset = CompactedSegment.INDEX_OFFSET;
                entryOffset < indexEnd;
                entryOffset += CompactedSegment.ENTRY_SIZE) {
            long locator = readIndexField(entryOffset);
            if ((indexEnd == fileSize || RecordFormat.getEndPosition(locator) > range.start())
                    && isEntryIntact(entryOffset)) {
                if (Locator.getPosition(locator) >= range.end()) {
                    return;
                }
                long recordOffset = readIndexField(entryOffset + Long.BYTES);
                indexEnd = Math.min(indexEnd, recordOffset);
                if (range.overlapsRecord(locator)) {
                    handler.onRecord(locator, records.getBuffer(), records.loadBytes(recordOffset));
                }
            }
        }
    }

    private boolean areEntriesIntact(long offset, long endOffset, long fileLength) {
        long count = readIndexField(SegmentFormat.HEADER_SIZE);
        long firstRecordOffset = readIndexField(CompactedSegment.INDEX_OFFSET + Long.BYTES);
        boolean isIntact = count >= 0
                && count < fileLength
                && firstRecordOffset == (count == 0 ? 0 : CompactedSegment.getEntryOffset(count));
        for (long entry = count * offset / fileLength; isIntact && entry < count * endOffset / fileLength; entry++) {
            isIntact = isEntryIntact(CompactedSegment.getEntryOffset(entry));
        }
        return isIntact;
    }

    private boolean isEntryIntact(long entryOffset) {
        long recordOffset = readIndexField(entryOffset + Long.BYTES);
        return recordOffset > entryOffset
                && recordOffset < index.getFileSize()
                && format.isIntact(records.getBuffer(), records.loadBytes(recordOffset), readIndexField(entryOffset));
    }

    private long readIndexField(long offset) {
        return index.getBuffer().getLong(index.loadBytes(offset));
    }
}
