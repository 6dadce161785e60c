package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks every record of a segment file whose length and header are known to be right. It blocks. */
public final class SegmentVerifier {
    private final Disk disk;
    private final int segmentSize;
    private final RecordFormat format = new RecordFormat();
    private final ByteBuffer windowBytes;
    private final UnsafeBuffer window;
    private long windowStart;
    private long windowEnd;

    public SegmentVerifier(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.segmentSize = config.segmentSize();
        this.windowBytes = ByteBuffer.allocate(config.writeSize() + DiskFile.BLOCK_SIZE);
        this.window = new UnsafeBuffer(windowBytes);
    }

    /** Throws if a record is corrupt. */
    public void verifySegment(FileExtent extent) throws IOException {
        windowEnd = 0;
        boolean isCompacted = SegmentFormat.isCompacted(extent.path());
        // Read-ahead would delay the log's fsync by milliseconds. Only a compacted file's index needs unaligned reads.
        try (DiskFile file = isCompacted ? disk.openFile(extent.path()) : disk.openDirectFile(extent.path())) {
            long endOffset = isCompacted ? scanCompactedFile(file) : scanFile(file, extent);
            if (endOffset != extent.length()) {
                throw new IOException("corrupt record in " + extent.path() + " at offset " + endOffset);
            }
        }
    }

    /** Returns the offset at which the intact content ends. */
    private long scanFile(DiskFile file, FileExtent extent) {
        long startPosition = SegmentFormat.parseSegmentIndex(extent.path()) * segmentSize;
        long offset = SegmentFormat.HEADER_SIZE;
        while (offset + RecordFormat.HEADER_SIZE <= extent.length()) {
            int length = RecordFormat.getMessageLength(window, loadWindow(file, offset));
            long locator =
                    Locator.packLocator(startPosition + offset, Math.clamp(length, 0, Messages.MAX_REQUEST_LENGTH));
            if (!isIntact(file, offset, locator)) {
                break;
            }
            offset += RecordFormat.getSize(locator);
        }
        // A full segment ends with fewer zeros than the next record needed.
        if (extent.length() == segmentSize && segmentSize - offset < RecordFormat.MAX_SIZE) {
            while (offset < segmentSize && window.getByte(loadWindow(file, offset)) == 0) {
                offset++;
            }
        }
        return offset;
    }

    private long scanCompactedFile(DiskFile file) {
        CompactedSegment segment = new CompactedSegment(file);
        long offset = CompactedSegment.INDEX_OFFSET + segment.getRecordCount() * CompactedSegment.ENTRY_SIZE;
        for (long entryIndex = 0; entryIndex < segment.getRecordCount(); entryIndex++) {
            long locator = segment.readLocator(entryIndex);
            if (segment.readOffset(entryIndex) != offset || !isIntact(file, offset, locator)) {
                break;
            }
            offset += RecordFormat.getSize(locator);
        }
        return offset;
    }

    private boolean isIntact(DiskFile file, long offset, long locator) {
        int windowOffset = loadWindow(file, offset);
        return offset + RecordFormat.getSize(locator) <= windowEnd && format.isIntact(window, windowOffset, locator);
    }

    /** Makes the window hold a record at {@code offset}, as far as the file does, and returns where. */
    private int loadWindow(DiskFile file, long offset) {
        if (offset + RecordFormat.MAX_SIZE > windowEnd) {
            windowStart = offset - offset % DiskFile.BLOCK_SIZE;
            windowEnd = windowStart + file.read(windowBytes.clear(), windowStart);
        }
        return (int) (offset - windowStart);
    }
}
