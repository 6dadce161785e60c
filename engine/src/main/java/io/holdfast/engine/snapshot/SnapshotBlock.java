package io.holdfast.engine.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One checksummed block of a snapshot file: a header, then entries that each hold a region's name or one page. */
final class SnapshotBlock {
    /** The address of an entry that holds the region's name. */
    static final long NAME_ADDRESS = -1;

    private static final int MAGIC = 0x4E53_4648;
    private static final int VERSION = 1;
    private static final int CHECKSUM_OFFSET = 0;
    private static final int MAGIC_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int USED_SIZE_OFFSET = 12;
    private static final int BLOCK_NUMBER_OFFSET = 16;
    private static final int IS_LAST_OFFSET = 20;
    private static final int LOG_INDEX_OFFSET = 24;
    private static final int HEADER_SIZE = 32;

    private static final int ENTRY_ADDRESS_OFFSET = 0;
    private static final int ENTRY_REGION_OFFSET = 8;
    private static final int ENTRY_LENGTH_OFFSET = 12;
    private static final int ENTRY_HEADER_SIZE = 16;

    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private int usedSize = HEADER_SIZE;

    SnapshotBlock(ByteBuffer bytes) {
        this.bytes = bytes;
        this.buffer = new UnsafeBuffer(bytes);
    }

    /** Receives the entries of a verified block. */
    interface EntryHandler {
        void onEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length);
    }

    void clear() {
        usedSize = HEADER_SIZE;
    }

    boolean hasSpaceFor(int length) {
        return usedSize + ENTRY_HEADER_SIZE + length <= buffer.capacity();
    }

    void addEntry(int regionIndex, long address, DirectBuffer source, int offset, int length) {
        buffer.putLong(usedSize + ENTRY_ADDRESS_OFFSET, address);
        buffer.putInt(usedSize + ENTRY_REGION_OFFSET, regionIndex);
        buffer.putInt(usedSize + ENTRY_LENGTH_OFFSET, length);
        buffer.putBytes(usedSize + ENTRY_HEADER_SIZE, source, offset, length);
        usedSize += ENTRY_HEADER_SIZE + length;
    }

    /** Writes the header and returns the whole block. */
    ByteBuffer sealBlock(long logIndex, int blockNumber, boolean isLast) {
        buffer.putInt(MAGIC_OFFSET, MAGIC);
        buffer.putInt(VERSION_OFFSET, VERSION);
        buffer.putInt(USED_SIZE_OFFSET, usedSize);
        buffer.putInt(BLOCK_NUMBER_OFFSET, blockNumber);
        buffer.putInt(IS_LAST_OFFSET, isLast ? 1 : 0);
        buffer.putLong(LOG_INDEX_OFFSET, logIndex);
        buffer.putInt(CHECKSUM_OFFSET, computeChecksum());
        return bytes.clear();
    }

    /** Checks the block against the values that it was sealed with, and passes on its entries. */
    void readEntries(long logIndex, int blockNumber, boolean isLast, EntryHandler handler) throws IOException {
        if (buffer.getInt(CHECKSUM_OFFSET) != computeChecksum() || buffer.getInt(MAGIC_OFFSET) != MAGIC) {
            throw new IOException("checksum mismatch in snapshot block " + blockNumber);
        }
        if (buffer.getInt(VERSION_OFFSET) != VERSION) {
            throw new IOException("snapshot format version is " + buffer.getInt(VERSION_OFFSET) + ", not " + VERSION);
        }
        if (buffer.getLong(LOG_INDEX_OFFSET) != logIndex
                || buffer.getInt(BLOCK_NUMBER_OFFSET) != blockNumber
                || (buffer.getInt(IS_LAST_OFFSET) != 0) != isLast) {
            throw new IOException("snapshot block " + blockNumber + " belongs to another file or position");
        }
        for (int offset = HEADER_SIZE; offset < buffer.getInt(USED_SIZE_OFFSET); ) {
            int length = buffer.getInt(offset + ENTRY_LENGTH_OFFSET);
            handler.onEntry(
                    buffer.getInt(offset + ENTRY_REGION_OFFSET),
                    buffer.getLong(offset + ENTRY_ADDRESS_OFFSET),
                    buffer,
                    offset + ENTRY_HEADER_SIZE,
                    length);
            offset += ENTRY_HEADER_SIZE + length;
        }
    }

    private int computeChecksum() {
        CRC32C crc = new CRC32C();
        crc.update(bytes.clear().position(MAGIC_OFFSET));
        return (int) crc.getValue();
    }
}
