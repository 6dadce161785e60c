package io.holdfast.engine.snapshot;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One checksummed block of a snapshot file: a header, then entries that each hold one page or a region's name. A name's
 * address is the region's layout version, negated. Every version keeps the block size, checksum, magic and version fields.
 */
final class SnapshotBlock {
    static final int FIRST_VERSION = 1;
    static final int PARITY_VERSION = 2;

    /** From this version on, a block on disk holds a part of the {@link FrameWriter}'s stream instead of entries. */
    static final int COMPRESSED_VERSION = 3;

    private static final int MAGIC = 0x4E53_4648;

    private static final int CHECKSUM_OFFSET = 0;
    private static final int MAGIC_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int USED_SIZE_OFFSET = 12;
    private static final int BLOCK_NUMBER_OFFSET = 16;

    /** The lowest bit is the last-block flag. The others are the write ID, which is 0 in version 1. */
    private static final int WRITE_ID_OFFSET = 20;

    private static final int LOG_INDEX_OFFSET = 24;
    static final int HEADER_SIZE = 32;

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

    /** Returns a block that is aligned for direct I/O. */
    static SnapshotBlock allocateBlock(int size) {
        return new SnapshotBlock(BufferUtil.allocateDirectAligned(size, DiskFile.BLOCK_SIZE));
    }

    ByteBuffer getBytes() {
        return bytes.clear();
    }

    void fillWithZeros() {
        buffer.setMemory(0, buffer.capacity(), (byte) 0);
    }

    void xorBlock(SnapshotBlock other) {
        for (int offset = 0; offset < buffer.capacity(); offset += Long.BYTES) {
            buffer.putLong(offset, buffer.getLong(offset) ^ other.buffer.getLong(offset));
        }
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

    /** Appends as much of {@code source} as fits. */
    void addBytes(ByteBuffer source) {
        int length = Math.min(source.remaining(), getFreeSize());
        buffer.putBytes(usedSize, source, length);
        usedSize += length;
    }

    int getFreeSize() {
        return buffer.capacity() - usedSize;
    }

    /** Returns what has been added since {@link #clear}. */
    ByteBuffer getAddedPayload() {
        return bytes.clear().position(HEADER_SIZE).limit(usedSize);
    }

    /** Returns the payload of a block that was read. It must be intact. */
    ByteBuffer getStoredPayload() {
        return bytes.clear().position(HEADER_SIZE).limit(buffer.getInt(USED_SIZE_OFFSET));
    }

    /** Writes the header and returns the whole block. */
    ByteBuffer sealBlock(int version, long logIndex, int writeId, int blockNumber, boolean isLast) {
        buffer.putInt(MAGIC_OFFSET, MAGIC);
        buffer.putInt(VERSION_OFFSET, version);
        buffer.putInt(USED_SIZE_OFFSET, usedSize);
        buffer.putInt(BLOCK_NUMBER_OFFSET, blockNumber);
        setWriteId(writeId, isLast);
        buffer.putLong(LOG_INDEX_OFFSET, logIndex);
        writeChecksum();
        return getBytes();
    }

    /** Two writes of one image differ in the order of their pages, so blocks with different IDs must never be combined. */
    int getWriteId() {
        return buffer.getInt(WRITE_ID_OFFSET) >>> 1;
    }

    /** {@code writeId} is not negative. */
    void setWriteId(int writeId, boolean isLast) {
        buffer.putInt(WRITE_ID_OFFSET, (writeId << 1) | (isLast ? 1 : 0));
    }

    void writeChecksum() {
        buffer.putInt(CHECKSUM_OFFSET, computeChecksum());
    }

    boolean hasValidChecksum() {
        return buffer.getInt(CHECKSUM_OFFSET) == computeChecksum();
    }

    boolean hasMagic() {
        return buffer.getInt(MAGIC_OFFSET) == MAGIC;
    }

    /** Compares the header with the values that the block must have been sealed with. */
    boolean hasHeader(long logIndex, int blockNumber, boolean isLast) {
        return hasMagic()
                && buffer.getLong(LOG_INDEX_OFFSET) == logIndex
                && buffer.getInt(BLOCK_NUMBER_OFFSET) == blockNumber
                && ((buffer.getInt(WRITE_ID_OFFSET) & 1) != 0) == isLast;
    }

    /** Throws if this release cannot read the version. */
    int getSupportedVersion(String path) {
        int version = buffer.getInt(VERSION_OFFSET);
        if (version < FIRST_VERSION || version > COMPRESSED_VERSION) {
            throw new UnsupportedVersionException("the file " + path, version, FIRST_VERSION, COMPRESSED_VERSION);
        }
        return version;
    }

    static void readEntries(ByteBuffer payload, EntryHandler handler) {
        DirectBuffer buffer = new UnsafeBuffer(payload);
        for (int offset = payload.position(); offset < payload.limit(); ) {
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
