package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Makes sure that a segment from a peer can replace the local one without the loss of an intact record. It blocks. */
public final class StagedSegmentVerifier {
    private final Disk disk;
    private final StoreConfig config;
    private final Set<Long> localIndexes;
    private final SegmentScanner scanner;
    private final SegmentPatcher patcher;

    public StagedSegmentVerifier(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.config = config;
        this.localIndexes = disk.listFiles(SegmentFormat.DIRECTORY).stream()
                .map(name -> SegmentFormat.parseSegmentIndex(SegmentFormat.DIRECTORY + "/" + name))
                .collect(Collectors.toSet());
        this.scanner = new SegmentScanner(disk, config);
        this.patcher = new SegmentPatcher(disk, config);
    }

    /**
     * Copies local records over the damaged ones, and leaves those that neither side has to a repair after the install.
     * So a segment that replaces no local file is not read.
     * Throws for a damaged compacted file, of which only its source knows the records, and which that source repairs.
     */
    public void verifySegment(FileExtent extent, String stagedPath) throws IOException {
        long segmentStart = SegmentFormat.parseSegmentIndex(extent.path()) * config.segmentSize();
        if (segmentStart < 0) {
            throw new IOException("not the path of a report segment: " + extent.path());
        }
        if (!SegmentFormat.isCompacted(extent.path()) && !localIndexes.contains(segmentStart / config.segmentSize())) {
            return;
        }
        long[] damagedOffsets = streamSliceOffsets(extent)
                .filter(offset -> !scanner.isNextSliceIntact(extent, stagedPath, offset))
                .toArray();
        if (damagedOffsets.length > 0 && SegmentFormat.isCompacted(extent.path())) {
            throw new IOException(extent.path() + " is damaged");
        }
        if (damagedOffsets.length == 0 || hasOtherHistory(extent, stagedPath)) {
            return;
        }
        if (SegmentFormat.isCompressed(extent.path())) {
            mergeCompressedFile(extent, stagedPath);
            return;
        }
        for (long offset : damagedOffsets) {
            PositionRange range = getSliceRange(extent, offset);
            RecordSet records = new RecordSet();
            long failureCount = scanner.getReadFailureCount();
            scanner.readRecords(extent.path(), stagedPath, range, records);
            boolean isReadable = scanner.getReadFailureCount() == failureCount;
            scanner.readLocalRecords(range, records);
            if (!isReadable
                    || !patcher.writeBlocks(stagedPath, offset, records.encodeBlocks(range, config.segmentSize()))) {
                throw new IOException(stagedPath + " is unreadable at offset " + offset);
            }
        }
    }

    /** A failure leaves the local files as they are, and the download is repeated. */
    private void mergeCompressedFile(FileExtent extent, String stagedPath) throws IOException {
        long segmentIndex = SegmentFormat.parseSegmentIndex(extent.path());
        PositionRange range =
                new PositionRange(segmentIndex * config.segmentSize(), (segmentIndex + 1) * config.segmentSize());
        RecordSet records = new RecordSet();
        long failureCount = scanner.getReadFailureCount();
        scanner.readRecords(extent.path(), stagedPath, range, records);
        boolean isReadable = scanner.getReadFailureCount() == failureCount;
        scanner.readLocalRecords(range, records);
        if (isReadable) {
            new CompressedSegmentWriter(disk, config).writeRecords(stagedPath, segmentIndex, records, extent.length());
            disk.syncDirectory(stagedPath.substring(0, stagedPath.lastIndexOf('/')));
            isReadable = scanner.areBlocksIntact(stagedPath, segmentIndex, 0, config.segmentSize());
        }
        if (!isReadable) {
            throw new IOException(stagedPath + " is unreadable");
        }
    }

    /** Tells whether some local records are those of a history that a forced recovery has given up. */
    private boolean hasOtherHistory(FileExtent extent, String stagedPath) {
        return streamSliceOffsets(extent).anyMatch(offset -> {
            RecordSet stagedRecords = new RecordSet();
            RecordSet localRecords = new RecordSet();
            scanner.readRecords(extent.path(), stagedPath, getSliceRange(extent, offset), stagedRecords);
            scanner.readLocalRecords(getSliceRange(extent, offset), localRecords);
            return stagedRecords.conflictsWith(localRecords);
        });
    }

    private LongStream streamSliceOffsets(FileExtent extent) {
        return LongStream.iterate(
                0,
                offset -> offset < SegmentFormat.getContentLength(extent, config),
                offset -> offset + config.writeSize());
    }

    private PositionRange getSliceRange(FileExtent extent, long offset) {
        long segmentStart = SegmentFormat.parseSegmentIndex(extent.path()) * config.segmentSize();
        return new PositionRange(
                segmentStart + offset,
                segmentStart + Math.min(offset + config.writeSize(), SegmentFormat.getContentLength(extent, config)));
    }
}
