package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Writes a {@link CompactedSegment}: the index, and then each of its records in order. It blocks. */
final class CompactedSegmentWriter implements RecordHandler, AutoCloseable {
    private final DiskFile file;
    private final int segmentSize;
    private final ByteBuffer output;
    private long outputPosition;

    CompactedSegmentWriter(Disk disk, StoreConfig config, String path) {
        this.file = disk.openFile(path);
        this.segmentSize = config.segmentSize();
        this.output = ByteBuffer.allocate(config.writeSize()).order(ByteOrder.LITTLE_ENDIAN);
    }

    static long computeFileLength(long[] locators) {
        long length = CompactedSegment.getEntryOffset(locators.length);
        for (long locator : locators) {
            length += RecordFormat.getSize(locator);
        }
        return length;
    }

    /** {@code locators} are distinct and sorted. */
    void writeIndex(long segmentIndex, long[] locators) {
        file.truncate(0);
        output.put(SegmentFormat.encodeHeader(segmentIndex, segmentSize)).putLong(locators.length);
        long offset = CompactedSegment.getEntryOffset(locators.length);
        for (long locator : locators) {
            reserveOutput(CompactedSegment.ENTRY_SIZE).putLong(locator).putLong(offset);
            offset += RecordFormat.getSize(locator);
        }
    }

    @Override
    public void onRecord(long locator, DirectBuffer buffer, int offset) {
        int size = RecordFormat.getSize(locator);
        buffer.getBytes(offset, reserveOutput(size), size);
    }

    /** Fills the file with zeros up to {@code fileLength}, and syncs it. */
    void finishFile(long fileLength) {
        while (outputPosition + output.position() < fileLength) {
            reserveOutput(1).put((byte) 0);
        }
        flushOutput();
        if (outputPosition != fileLength) {
            throw new IllegalStateException(
                    "compacted segment has " + outputPosition + " bytes, expected " + fileLength);
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private ByteBuffer reserveOutput(int size) {
        if (output.remaining() < size) {
            flushOutput();
        }
        return output;
    }

    /** Syncs each piece, because one large sync would delay the log's. */
    private void flushOutput() {
        int length = output.position();
        file.write(output.flip(), outputPosition);
        file.sync();
        outputPosition += length;
        output.clear();
    }
}
