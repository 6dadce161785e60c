package io.holdfast.gateway.journal;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The journal's disk format: a one-sector header, then checksummed chunks of the record stream. The header is written
 * after the chunks that it covers, so a torn tail lies outside it and any bad byte inside it is corruption. All calls
 * block.
 */
final class JournalFile {
    static final long FIRST_CHUNK_OFFSET = DiskFile.BLOCK_SIZE;
    static final int CHUNK_HEADER_LENGTH = 16;
    static final int MAX_CHUNK_LENGTH = 128 * 1024;

    private static final Logger LOG = LoggerFactory.getLogger(JournalFile.class);
    private static final String PATH = "journal";
    private static final int MAGIC = 0x4A474648;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_LENGTH = 28;

    private final DiskFile file;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH).order(ByteOrder.LITTLE_ENDIAN);

    /** What a journal held at start-up. {@code mark} is 0 if it was missing or corrupt. */
    record Content(long mark, long endOffset, long startPosition, long endPosition) {}

    JournalFile(Disk disk) {
        file = disk.openFile(PATH);
        // A killed process may have left an unsynced mark, which the registration must not report as durable.
        file.sync();
        disk.syncDirectory("");
    }

    static ByteBuffer allocateChunk() {
        return ByteBuffer.allocate(MAX_CHUNK_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the stream position of the first entry of {@code chunk}. */
    static long getChunkPosition(ByteBuffer chunk) {
        return chunk.getLong(8);
    }

    /** Reads the header and verifies every chunk. After corruption the valid prefix is kept. */
    Content recoverContent(ByteBuffer chunk) {
        int headerLength = file.read(header.clear(), 0);
        if (headerLength < HEADER_LENGTH || header.getInt(4) != MAGIC || !hasValidChecksum(header.flip())) {
            return new Content(0, FIRST_CHUNK_OFFSET, 0, 0);
        }
        if (header.getInt(8) != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the journal has format version " + header.getInt(8) + "; this release reads " + FORMAT_VERSION);
        }
        long mark = header.getLong(12);
        long endOffset = header.getLong(20);
        long offset = FIRST_CHUNK_OFFSET;
        long startPosition = 0;
        long endPosition = 0;
        while (offset < endOffset && readChunk(chunk, offset)) {
            if (offset == FIRST_CHUNK_OFFSET) {
                startPosition = getChunkPosition(chunk);
            }
            endPosition = getChunkPosition(chunk) + chunk.limit() - CHUNK_HEADER_LENGTH;
            offset += chunk.limit();
        }
        if (offset != endOffset) {
            LOG.warn("The journal is corrupt at offset {} of {}; its sessions will be taken over", offset, endOffset);
            mark = 0;
        }
        return new Content(mark, offset, startPosition, endPosition);
    }

    /** Reads the chunk at {@code offset} into {@code chunk}, up to its limit. Returns false if it is corrupt. */
    boolean readChunk(ByteBuffer chunk, long offset) {
        if (file.read(chunk.clear().limit(CHUNK_HEADER_LENGTH), offset) < CHUNK_HEADER_LENGTH) {
            return false;
        }
        int length = chunk.getInt(4);
        return length > CHUNK_HEADER_LENGTH
                && length <= MAX_CHUNK_LENGTH
                && file.read(chunk.clear().limit(length), offset) == length
                && hasValidChecksum(chunk);
    }

    /**
     * Writes the first {@code length} bytes of {@code entries} from {@code offset} on, in chunks of whole entries, and
     * fsyncs them. Returns the offset at which they end. {@code chunk} is scratch space.
     */
    long writeChunks(ByteBuffer chunk, long offset, long streamPosition, DirectBuffer entries, int length) {
        long endOffset = offset;
        for (int start = 0; start < length; ) {
            int entriesLength = findChunkEnd(entries, start, length) - start;
            int chunkLength = CHUNK_HEADER_LENGTH + entriesLength;
            entries.getBytes(start, chunk.clear().limit(chunkLength), CHUNK_HEADER_LENGTH, entriesLength);
            writeBlock(chunk.putInt(4, chunkLength).putLong(8, streamPosition + start), endOffset);
            endOffset += chunkLength;
            start += entriesLength;
        }
        file.sync();
        return endOffset;
    }

    void writeHeader(long mark, long endOffset) {
        header.clear()
                .putInt(4, MAGIC)
                .putInt(8, FORMAT_VERSION)
                .putLong(12, mark)
                .putLong(20, endOffset);
        writeBlock(header, 0);
        file.sync();
    }

    void deleteChunks() {
        file.truncate(FIRST_CHUNK_OFFSET);
    }

    private static int findChunkEnd(DirectBuffer entries, int start, int length) {
        int end = start;
        while (end < length) {
            int nextEnd = end + LENGTH_PREFIX_SIZE + entries.getInt(end);
            if (CHUNK_HEADER_LENGTH + nextEnd - start > MAX_CHUNK_LENGTH) {
                break;
            }
            end = nextEnd;
        }
        return end;
    }

    private void writeBlock(ByteBuffer block, long offset) {
        block.putInt(0, computeChecksum(block));
        file.write(block.position(0), offset);
    }

    private boolean hasValidChecksum(ByteBuffer block) {
        return block.getInt(0) == computeChecksum(block);
    }

    private int computeChecksum(ByteBuffer block) {
        checksum.reset();
        checksum.update(block.position(Integer.BYTES));
        return (int) checksum.getValue();
    }
}
