package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.BatchHeaderDecoder;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads and verifies batches through a read-ahead window. Every load blocks. */
final class BatchScanner {
    private final SegmentFiles files;
    private final long logId;
    private final int readAheadBytes;
    private final ByteBuffer bytes;
    private final UnsafeBuffer window;
    private final BatchHeaderDecoder header = new BatchHeaderDecoder();
    private final Checksum checksum = new Checksum();
    private long windowPosition;
    private int windowLength;

    BatchScanner(SegmentFiles files, StorageLimits limits, long logId, int readAheadBytes) {
        this.files = files;
        this.logId = logId;
        this.readAheadBytes = readAheadBytes;
        bytes = limits.allocateBuffer(Math.max(readAheadBytes, limits.getMaxBatchBytes()));
        window = new UnsafeBuffer(bytes);
    }

    /** Returns whether an intact batch starts at {@code position}. Reads nothing from {@code limit} on. */
    boolean loadBatch(long position, long limit) {
        if (!loadWindow(position, DiskFile.BLOCK_SIZE, limit)
                || header.logId() != logId
                || header.position() != position
                || header.entriesLength() < 0
                || header.entriesLength() > window.capacity() - BatchWriter.HEADER_LENGTH
                || !loadWindow(position, getPaddedLength(), limit)) {
            return false;
        }
        int start = header.offset() + BatchWriter.CHECKSUM_LENGTH;
        return header.checksum() == checksum.computeChecksum(bytes, start, getEntriesOffset() + header.entriesLength());
    }

    BatchHeaderDecoder getHeader() {
        return header;
    }

    DirectBuffer getBuffer() {
        return window;
    }

    int getEntriesOffset() {
        return header.offset() + BatchWriter.HEADER_LENGTH;
    }

    int getPaddedLength() {
        return StorageLimits.alignToBlock(BatchWriter.HEADER_LENGTH + header.entriesLength());
    }

    private boolean loadWindow(long position, int length, long limit) {
        if (position + length > limit) {
            return false;
        }
        if (position < windowPosition || position + length > windowPosition + windowLength) {
            windowPosition = position;
            windowLength = (int) Math.min(Math.max(length, readAheadBytes), limit - position);
            files.read(bytes, windowLength, position);
        }
        header.wrap(window, (int) (position - windowPosition));
        return true;
    }
}
