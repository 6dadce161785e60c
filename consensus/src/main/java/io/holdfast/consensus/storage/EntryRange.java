package io.holdfast.consensus.storage;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of encoded entries with consecutive indexes. It is valid until the next append or read. */
public final class EntryRange {
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;
    private long lastIndex;

    /** Makes this range the one entry at {@code entryOffset}. */
    void wrap(DirectBuffer source, int entryOffset) {
        buffer = source;
        offset = entryOffset;
        length = Entries.getEncodedLength(source, entryOffset);
        lastIndex = Entries.getIndex(source, entryOffset);
    }

    /** Adds the entry at {@link #getEndOffset}, unless the range would then exceed {@code maxBytes}. */
    boolean tryExtend(int maxBytes) {
        int extendedLength = length + Entries.getEncodedLength(buffer, getEndOffset());
        if (extendedLength > maxBytes) {
            return false;
        }
        length = extendedLength;
        lastIndex++;
        return true;
    }

    int getEndOffset() {
        return offset + length;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    public long getLastIndex() {
        return lastIndex;
    }
}
