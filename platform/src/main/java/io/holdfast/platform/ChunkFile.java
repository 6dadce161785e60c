package io.holdfast.platform;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** A file of chunks, each of which starts with a CRC-32C of the rest and its whole length. All calls block. */
public final class ChunkFile {
    public static final int HEADER_LENGTH = 2 * Integer.BYTES;

    private static final int LENGTH_OFFSET = Integer.BYTES;

    private ChunkFile() {}

    /** The capacity of a buffer is also the length above which a chunk counts as damaged. */
    public static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Fills in the header of {@code chunk}, and writes it up to its limit. */
    public static void writeChunk(DiskFile file, ByteBuffer chunk, long offset) {
        chunk.putInt(LENGTH_OFFSET, chunk.limit());
        file.write(putChecksum(chunk), offset);
    }

    /** Writes one chunk for each of {@code payloads} durably, and returns their end offset. {@code chunk} is scratch space. */
    public static long writeAndSyncChunks(DiskFile file, ByteBuffer chunk, long offset, List<byte[]> payloads) {
        long endOffset = offset;
        for (byte[] payload : payloads) {
            writeChunk(
                    file, chunk.clear().limit(HEADER_LENGTH + payload.length).put(HEADER_LENGTH, payload), endOffset);
            endOffset += chunk.limit();
        }
        file.sync();
        return endOffset;
    }

    /** Reads the chunk at {@code offset} into {@code chunk}, up to its limit. Returns false if it is damaged. */
    public static boolean readChunk(DiskFile file, ByteBuffer chunk, long offset) {
        if (file.read(chunk.clear().limit(HEADER_LENGTH), offset) < HEADER_LENGTH) {
            return false;
        }
        int length = chunk.getInt(LENGTH_OFFSET);
        return isValidLength(length, chunk)
                && file.read(chunk.clear().limit(length), offset) == length
                && hasValidChecksum(chunk);
    }

    /** Reads the first intact chunk that starts from {@code offset} on, and returns its offset, or {@code endOffset}. */
    public static long findChunk(DiskFile file, ByteBuffer chunk, long offset, long endOffset) {
        if (offset < endOffset && readChunk(file, chunk, offset)) {
            return offset;
        }
        ByteBuffer window = allocateBuffer(DiskFile.BLOCK_SIZE + HEADER_LENGTH);
        for (long start = offset; start < endOffset; start += DiskFile.BLOCK_SIZE) {
            long candidateCount = Math.min(file.read(window.clear(), start) - HEADER_LENGTH, endOffset - start);
            for (int index = 0; index < candidateCount; index++) {
                if (isValidLength(window.getInt(index + LENGTH_OFFSET), chunk)
                        && readChunk(file, chunk, start + index)) {
                    return start + index;
                }
            }
        }
        return endOffset;
    }

    /** Sets the first four bytes of {@code block} to the checksum of the others, and rewinds it. */
    public static ByteBuffer putChecksum(ByteBuffer block) {
        return block.putInt(0, computeChecksum(block)).rewind();
    }

    public static boolean hasValidChecksum(ByteBuffer block) {
        return block.getInt(0) == computeChecksum(block);
    }

    private static boolean isValidLength(int length, ByteBuffer chunk) {
        return length > HEADER_LENGTH && length <= chunk.capacity();
    }

    private static int computeChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.position(Integer.BYTES));
        return (int) checksum.getValue();
    }
}
