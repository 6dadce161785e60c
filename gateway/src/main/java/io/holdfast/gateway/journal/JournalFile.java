package io.holdfast.gateway.journal;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The journal's disk format: a one-sector header, then checksummed chunks of the record stream. The header is written
 * after the chunks that it covers, so a torn tail lies outside it and any bad byte inside it is corruption. All calls
 * block.
 */
final class JournalFile {
    static final long FIRST_CHUNK_OFFSET = DiskFile.BLOCK_SIZE;
    static final int CHUNK_HEADER_LENGTH = 16;
    static final int MAX_CHUNK_LENGTH = 128 * 1024;

    static final String PATH = "journal";
    static final String DAMAGED_PATH = "journal.damaged";

    private static final int MAGIC = 0x4A474648;

    /** Version 1 has the same layout, and no HeldRequests. */
    private static final int MIN_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 2;
    private static final int MAGIC_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int MARK_OFFSET = 12;
    private static final int END_OFFSET_OFFSET = 20;
    private static final int HEADER_LENGTH = 28;

    /** Follows the checksummed bytes, where earlier releases write 0. A damaged value makes the file count as a copy. */
    private static final int CREATION_TIME_OFFSET = HEADER_LENGTH;

    private final Disk disk;
    private final ByteBuffer header = ChunkFile.allocateBuffer(DiskFile.BLOCK_SIZE);

    /** Opened by its first use, because a gateway must start on a full disk. */
    private final AtomicReference<@Nullable DiskFile> file = new AtomicReference<>();

    record Header(long mark, long endOffset, long creationTimeNs) {}

    JournalFile(Disk disk) {
        this.disk = disk;
    }

    static ByteBuffer allocateChunk() {
        return ChunkFile.allocateBuffer(MAX_CHUNK_LENGTH);
    }

    /** Returns the stream position of the first entry of {@code chunk}. */
    static long getChunkPosition(ByteBuffer chunk) {
        return chunk.getLong(ChunkFile.HEADER_LENGTH);
    }

    /** Returns null if the header is damaged. Every version must keep its checksum, magic and length. */
    static @Nullable Header readHeader(DiskFile file) {
        ByteBuffer header = ChunkFile.allocateBuffer(HEADER_LENGTH);
        if (file.read(header, 0) < HEADER_LENGTH
                || header.getInt(MAGIC_OFFSET) != MAGIC
                || !ChunkFile.hasValidChecksum(header)) {
            return null;
        }
        int version = header.getInt(VERSION_OFFSET);
        if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new UnsupportedVersionException("the file " + PATH, version, MIN_FORMAT_VERSION, FORMAT_VERSION);
        }
        ByteBuffer creationTime = ChunkFile.allocateBuffer(Long.BYTES);
        file.read(creationTime, CREATION_TIME_OFFSET);
        return new Header(header.getLong(MARK_OFFSET), header.getLong(END_OFFSET_OFFSET), creationTime.getLong(0));
    }

    /** Reads the chunk at {@code offset} into {@code chunk}, up to its limit. */
    void readChunk(ByteBuffer chunk, long offset) {
        if (!ChunkFile.readChunk(openFile(), chunk, offset)) {
            throw new IllegalStateException(
                    "the file " + PATH + " is damaged at offset " + offset + "; a restart recovers the rest");
        }
    }

    /**
     * Writes the first {@code length} bytes of {@code entries} from {@code offset} on, in chunks of whole entries, and
     * fsyncs them. Returns the offset at which they end. {@code chunk} is scratch space.
     */
    long writeChunks(ByteBuffer chunk, long offset, long streamPosition, DirectBuffer entries, int length) {
        // The journal takes at most half of the space that would be free without it.
        if (offset + length > disk.getUsableBytes() - length) {
            throw new UncheckedIOException(new IOException("the journal has reached its share of the disk"));
        }
        long endOffset = offset;
        for (int start = 0; start < length; ) {
            int entriesLength = findChunkEnd(entries, start, length) - start;
            int chunkLength = CHUNK_HEADER_LENGTH + entriesLength;
            entries.getBytes(start, chunk.clear().limit(chunkLength), CHUNK_HEADER_LENGTH, entriesLength);
            ChunkFile.writeChunk(openFile(), chunk.putLong(ChunkFile.HEADER_LENGTH, streamPosition + start), endOffset);
            endOffset += chunkLength;
            start += entriesLength;
        }
        openFile().sync();
        return endOffset;
    }

    void writeHeader(long mark, long endOffset) {
        DiskFile opened = openFile();
        writeHeader(opened, PATH, mark, endOffset);
        opened.sync();
    }

    /** Writes the whole block, because a partial write must first read it, and so could never replace a bad one. */
    private void writeHeader(DiskFile target, String path, long mark, long endOffset) {
        header.clear()
                .limit(HEADER_LENGTH)
                .putInt(MAGIC_OFFSET, MAGIC)
                .putInt(VERSION_OFFSET, FORMAT_VERSION)
                .putLong(MARK_OFFSET, mark)
                .putLong(END_OFFSET_OFFSET, endOffset);
        if (header.clear().getLong(CREATION_TIME_OFFSET) == 0) {
            header.putLong(CREATION_TIME_OFFSET, disk.getCreationTimeNs(path));
        }
        ChunkFile.putChecksum(header.limit(HEADER_LENGTH));
        target.write(header.clear(), 0);
    }

    /** Makes the chunk at {@code startOffset} the first one. No read may run. The next use of the file syncs its directory. */
    void dropChunksBefore(long startOffset, long endOffset, long mark) {
        long nextEndOffset = FIRST_CHUNK_OFFSET + endOffset - startOffset;
        closeFile();
        try {
            FileCompaction.compactFile(
                    disk,
                    PATH,
                    startOffset,
                    endOffset,
                    FIRST_CHUNK_OFFSET,
                    (target, path) -> writeHeader(target, path, mark, nextEndOffset));
        } finally {
            closeFile();
        }
    }

    void deleteChunks() {
        openFile().truncate(FIRST_CHUNK_OFFSET);
    }

    /** Keeps a damaged journal for the operator. The next write starts a new file. */
    void setFileAside() {
        closeFile();
        disk.renameFile(PATH, DAMAGED_PATH);
    }

    /** Also forgets the file's creation time. */
    private void closeFile() {
        DiskFile current = file.getAndSet(null);
        if (current != null) {
            current.close();
        }
        header.clear().putLong(CREATION_TIME_OFFSET, 0);
    }

    /** A read may run beside a write. No lock is held, because a disk call may hang. */
    private DiskFile openFile() {
        DiskFile current = file.get();
        if (current != null) {
            return current;
        }
        DiskFile opened = disk.openFile(PATH);
        try {
            disk.syncDirectory("");
        } catch (UncheckedIOException e) {
            opened.close();
            throw e;
        }
        current = file.compareAndExchange(null, opened);
        if (current == null) {
            return opened;
        }
        opened.close();
        return current;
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
}
