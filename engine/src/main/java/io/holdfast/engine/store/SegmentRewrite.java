package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Copies the retained records of one segment into a {@link CompactedSegment}. It blocks, so it runs on a worker. */
final class SegmentRewrite {
    private static final int MESSAGES_PER_READ = 128;

    private final Disk disk;
    private final int segmentSize;
    private final @Nullable FileExtent source;
    private final long[] locators;
    private final ByteBuffer output;
    private long outputPosition;

    /** {@code source} is the segment's compacted file, if it has one. {@code locators} are distinct and sorted. */
    SegmentRewrite(Disk disk, StoreConfig config, @Nullable FileExtent source, long[] locators) {
        this.disk = disk;
        this.segmentSize = config.segmentSize();
        this.source = source;
        this.locators = locators;
        this.output = ByteBuffer.allocate(config.writeSize()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the durable file, or the source if that holds no other record. Throws if a record is corrupt. */
    FileExtent writeFile(long logIndex) throws IOException {
        // The retained records of a closed day only become fewer, so an equal length means equal records.
        if (source != null && source.length() == computeFileLength()) {
            return source;
        }
        long segmentIndex = Locator.getPosition(locators[0]) / segmentSize;
        String path = SegmentFormat.getCompactedPath(logIndex, segmentIndex);
        try (DiskFile file = disk.openFile(path)) {
            output.put(SegmentFormat.encodeHeader(segmentIndex, segmentSize)).putLong(locators.length);
            writeIndex(file);
            writeRecords(file);
            flushOutput(file);
        }
        disk.syncDirectory(SegmentFormat.DIRECTORY);
        return new FileExtent(path, outputPosition);
    }

    private long computeFileLength() {
        long length = CompactedSegment.INDEX_OFFSET;
        for (long locator : locators) {
            length += CompactedSegment.ENTRY_SIZE + RecordFormat.getSize(locator);
        }
        return length;
    }

    private void writeIndex(DiskFile file) {
        long offset = CompactedSegment.INDEX_OFFSET + (long) locators.length * CompactedSegment.ENTRY_SIZE;
        for (long locator : locators) {
            reserveOutput(file, CompactedSegment.ENTRY_SIZE).putLong(locator).putLong(offset);
            offset += RecordFormat.getSize(locator);
        }
    }

    private void writeRecords(DiskFile file) throws IOException {
        MessageBatch batch = new MessageBatch(disk, segmentSize, MESSAGES_PER_READ);
        RecordFormat format = new RecordFormat();
        UnsafeBuffer record = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);
        for (int start = 0; start < locators.length; start += MESSAGES_PER_READ) {
            int count = Math.min(MESSAGES_PER_READ, locators.length - start);
            batch.clear();
            for (int i = 0; i < count; i++) {
                batch.addStoredMessage(locators[start + i], source);
            }
            batch.readFromDisk();
            if (batch.getCorruption() != null) {
                throw new IOException(batch.getCorruption());
            }
            for (int i = 0; i < count; i++) {
                int size = RecordFormat.getSize(locators[start + i]);
                format.encodeRecord(record, locators[start + i], batch.getBuffer(), batch.getOffset(i));
                reserveOutput(file, size).put(record.byteArray(), 0, size);
            }
        }
    }

    private ByteBuffer reserveOutput(DiskFile file, int size) {
        if (output.remaining() < size) {
            flushOutput(file);
        }
        return output;
    }

    /** Syncs each piece, because one large sync would delay the log's. */
    private void flushOutput(DiskFile file) {
        int length = output.position();
        file.write(output.flip(), outputPosition);
        file.sync();
        outputPosition += length;
        output.clear();
    }
}
