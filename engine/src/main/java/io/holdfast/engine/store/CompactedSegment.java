package io.holdfast.engine.store;

import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads the file that replaces a closed day's segment and holds only its retained records. It has the segment's header,
 * an int64 record count, one index entry per record in rising order, and the records. Every method blocks.
 */
final class CompactedSegment {
    static final int INDEX_OFFSET = SegmentFormat.HEADER_SIZE + Long.BYTES;

    /** An int64 locator and the record's int64 offset in the file. */
    static final int ENTRY_SIZE = 2 * Long.BYTES;

    static final long NOT_FOUND = -1;

    private final DiskFile file;
    private final ByteBuffer field = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final long recordCount;
    private long nextEntryIndex;

    CompactedSegment(DiskFile file) {
        this.file = file;
        this.recordCount = Math.clamp(readField(SegmentFormat.HEADER_SIZE), 0, file.getSize() / ENTRY_SIZE);
    }

    static long getEntryOffset(long entryIndex) {
        return INDEX_OFFSET + entryIndex * ENTRY_SIZE;
    }

    /** Returns the record's offset, or NOT_FOUND. The search starts after the previous result, as reads mostly do. */
    long findOffset(long locator) {
        long low = 0;
        long high = recordCount - 1;
        for (long entryIndex = Math.min(nextEntryIndex, high); low <= high; entryIndex = (low + high) >> 1) {
            long candidate = readField(getEntryOffset(entryIndex));
            if (candidate == locator) {
                nextEntryIndex = entryIndex + 1;
                return readField(getEntryOffset(entryIndex) + Long.BYTES);
            } else if (candidate < locator) {
                low = entryIndex + 1;
            } else {
                high = entryIndex - 1;
            }
        }
        return NOT_FOUND;
    }

    /** Maps a negative or missing field, which only corruption causes, to NOT_FOUND. */
    private long readField(long position) {
        return file.read(field.clear(), position) == Long.BYTES ? Math.max(NOT_FOUND, field.getLong(0)) : NOT_FOUND;
    }
}
