package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes sure that a segment from a peer can replace the local one without the loss of an intact record. It blocks. */
public final class StagedSegmentVerifier {
    private final StoreConfig config;
    private final Set<Long> localIndexes;
    private final SegmentScanner scanner;
    private final SegmentPatcher patcher;

    public StagedSegmentVerifier(Disk disk, StoreConfig config) {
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
        for (long offset = 0; offset < extent.length(); offset += config.writeSize()) {
            if (scanner.isSliceIntact(extent, stagedPath, offset)) {
                continue;
            }
            if (SegmentFormat.isCompacted(extent.path())) {
                throw new IOException(extent.path() + " is damaged");
            }
            long endOffset = Math.min(offset + config.writeSize(), extent.length());
            PositionRange range = new PositionRange(segmentStart + offset, segmentStart + endOffset);
            RecordSet records = new RecordSet();
            long failureCount = scanner.getReadFailureCount();
            scanner.readRecords(stagedPath, range, records);
            boolean isReadable = scanner.getReadFailureCount() == failureCount;
            scanner.readLocalRecords(range, records);
            if (!isReadable
                    || !patcher.writeBlocks(stagedPath, offset, records.encodeBlocks(range, config.segmentSize()))) {
                throw new IOException(stagedPath + " is unreadable at offset " + offset);
            }
        }
    }
}
