package io.holdfast.engine.archive;

import com.github.luben.zstd.Zstd;
import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.ZstdFrames;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** One intact block of an archive file. Its content is the same on every matcher. docs/records.md has the layout. */
public final class ArchiveBlock {
    static final int MAX_LENGTH = 256 * 1024;
    static final int HEADER_LENGTH = 32;

    private static final int VERSION = 1;
    private static final int MAGIC = 0x5241_4648;
    private static final int COMPRESSION_LEVEL = 1;

    private static final int LENGTH_OFFSET = 4;
    private static final int MAGIC_OFFSET = 8;
    private static final int VERSION_OFFSET = 12;
    private static final int IS_LAST_OFFSET = 14;
    private static final int SEAL_TIME_OFFSET = 16;
    private static final int DAY_NUMBER_OFFSET = 24;
    private static final int INDEX_OFFSET = 28;

    private final ByteBuffer bytes;

    private ArchiveBlock(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    /** {@code frame} is a buffer for the compressed content. */
    static ArchiveBlock compressContent(
            DayId day, int index, boolean isLast, byte[] content, int contentLength, ExpandableArrayBuffer frame) {
        frame.checkLimit((int) Zstd.compressBound(contentLength));
        int frameLength = ZstdFrames.compressFrame(frame.byteArray(), 0, content, 0, contentLength, COMPRESSION_LEVEL);
        ByteBuffer bytes = ChunkFile.allocateBuffer(HEADER_LENGTH + frameLength)
                .putInt(LENGTH_OFFSET, HEADER_LENGTH + frameLength)
                .putInt(MAGIC_OFFSET, MAGIC)
                .putChar(VERSION_OFFSET, (char) VERSION)
                .putChar(IS_LAST_OFFSET, (char) (isLast ? 1 : 0))
                .putLong(SEAL_TIME_OFFSET, day.sealTimeNs())
                .putInt(DAY_NUMBER_OFFSET, day.dayNumber())
                .putInt(INDEX_OFFSET, index)
                .put(HEADER_LENGTH, frame.byteArray(), 0, frameLength);
        return new ArchiveBlock(ChunkFile.putChecksum(bytes));
    }

    /**
     * Returns a copy of the block at the start of {@code source}, or nothing if it is damaged or not one of {@code day}.
     *
     * @throws UnsupportedVersionException if a later release wrote it
     */
    public static Optional<ArchiveBlock> decodeBlock(DirectBuffer source, DayId day) {
        int length = readLength(source);
        if (length == 0 || length > source.capacity()) {
            return Optional.empty();
        }
        ByteBuffer bytes = ChunkFile.allocateBuffer(length);
        source.getBytes(0, bytes, 0, length);
        if (!ChunkFile.hasValidChecksum(bytes)) {
            return Optional.empty();
        }
        int version = bytes.getChar(VERSION_OFFSET);
        if (version != VERSION) {
            throw new UnsupportedVersionException("the archive of day " + day.dayNumber(), version, VERSION, VERSION);
        }
        boolean isOfDay = day.equals(new DayId(bytes.getInt(DAY_NUMBER_OFFSET), bytes.getLong(SEAL_TIME_OFFSET)));
        return isOfDay ? Optional.of(new ArchiveBlock(bytes)) : Optional.empty();
    }

    /** Returns the unverified length in the header at the start of {@code source}, or 0 if there is no header. */
    static int readLength(DirectBuffer source) {
        boolean hasHeader = source.capacity() >= HEADER_LENGTH && source.getInt(MAGIC_OFFSET) == MAGIC;
        int length = hasHeader ? source.getInt(LENGTH_OFFSET) : 0;
        return length > HEADER_LENGTH && length <= MAX_LENGTH ? length : 0;
    }

    public int getIndex() {
        return bytes.getInt(INDEX_OFFSET);
    }

    public boolean isLast() {
        return bytes.getChar(IS_LAST_OFFSET) != 0;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated for the block alone.
    public byte[] getBytes() {
        return bytes.array();
    }

    /** Returns the length with the zeros that follow the block in a file. */
    public int getPaddedLength() {
        return BitUtil.align(bytes.capacity(), DiskFile.BLOCK_SIZE);
    }

    public byte[] decompressContent() {
        int frameLength = bytes.capacity() - HEADER_LENGTH;
        byte[] content =
                new byte[Math.clamp(Zstd.getFrameContentSize(getBytes(), HEADER_LENGTH, frameLength), 0, MAX_LENGTH)];
        ZstdFrames.decompressFrame(content, content.length, getBytes(), HEADER_LENGTH, frameLength);
        return content;
    }
}
