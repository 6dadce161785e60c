package io.holdfast.gateway.journal;

import static io.holdfast.gateway.journal.JournalFile.FIRST_CHUNK_OFFSET;

import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds every intact chunk of a journal at start-up. It changes no content. */
final class JournalRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(JournalRecovery.class);

    private final DiskFile file;
    private final ByteBuffer chunk = JournalFile.allocateChunk();
    private final Map<Long, Long> chunkOffsetsAfterDamage = new HashMap<>();
    private long offset = FIRST_CHUNK_OFFSET;
    private long startPosition;
    private long endPosition;
    private long damagePosition = JournalContent.INTACT;

    private JournalRecovery(DiskFile file) {
        this.file = file;
    }

    static JournalContent recoverContent(Disk disk) {
        if (!disk.hasFile(JournalFile.PATH)) {
            return JournalContent.MISSING;
        }
        try (DiskFile file = disk.openFile(JournalFile.PATH)) {
            return file.getSize() == 0 ? JournalContent.MISSING : new JournalRecovery(file).scanFile(disk);
        }
    }

    private JournalContent scanFile(Disk disk) {
        JournalFile.Header header = readHeader();
        if (header == null) {
            recordDamage("in its header");
        }
        long endOffset = header == null ? file.getSize() : header.endOffset();
        while (offset < endOffset) {
            long chunkOffset = findChunk(Math.min(endOffset, file.getSize()));
            if (chunkOffset < 0) {
                recordDamage("from offset " + offset + " to its end at " + endOffset);
                break;
            }
            addChunk(chunkOffset);
        }
        long mark =
                header != null && damagePosition == JournalContent.INTACT && !detectCopy(header, disk) && syncFile(disk)
                        ? header.mark()
                        : 0;
        return new JournalContent(mark, offset, startPosition, endPosition, damagePosition, chunkOffsetsAfterDamage);
    }

    /** The original may have got further entries in an outage, when no later mark could be committed. */
    private static boolean detectCopy(JournalFile.Header header, Disk disk) {
        boolean isCopy =
                header.creationTimeNs() != 0 && header.creationTimeNs() != disk.getCreationTimeNs(JournalFile.PATH);
        if (isCopy) {
            LOG.warn("The file {} is a copy, so the sessions that were logged on will skip a lease", JournalFile.PATH);
        }
        return isCopy;
    }

    /** A killed process may have left an unsynced mark, which the registration must not report as durable. */
    private boolean syncFile(Disk disk) {
        try {
            file.sync();
            disk.syncDirectory("");
            return true;
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot sync the journal, so its sessions will skip a lease: {}", e.getMessage());
            return false;
        }
    }

    private JournalFile.@Nullable Header readHeader() {
        try {
            return JournalFile.readHeader(file);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read the journal's header: {}", e.getMessage());
            return null;
        }
    }

    /** Reads the next intact chunk and returns its offset, or -1. */
    private long findChunk(long endOffset) {
        for (long start = offset; start < endOffset; start = (start / DiskFile.BLOCK_SIZE + 1) * DiskFile.BLOCK_SIZE) {
            try {
                long chunkOffset = ChunkFile.findChunk(file, chunk, start, endOffset);
                return chunkOffset == endOffset ? -1 : chunkOffset;
            } catch (UncheckedIOException e) {
                LOG.debug("Cannot read the journal after offset {}: {}", start, e.getMessage());
            }
        }
        return -1;
    }

    /** After damage, the stream's positions count only the intact chunks. */
    private void addChunk(long chunkOffset) {
        if (chunkOffset != offset) {
            recordDamage("from offset " + offset + " to " + chunkOffset);
            chunkOffsetsAfterDamage.put(offset, chunkOffset);
        } else if (damagePosition == JournalContent.INTACT && offset == FIRST_CHUNK_OFFSET) {
            startPosition = JournalFile.getChunkPosition(chunk);
            endPosition = startPosition;
        } else if (damagePosition == JournalContent.INTACT && JournalFile.getChunkPosition(chunk) != endPosition) {
            recordDamage("by a stale chunk at offset " + offset);
        }
        endPosition += chunk.limit() - JournalFile.CHUNK_HEADER_LENGTH;
        offset = chunkOffset + chunk.limit();
    }

    private void recordDamage(String location) {
        damagePosition = Math.min(damagePosition, endPosition);
        LOG.warn("The file {} is damaged {}; its sessions will skip a lease", JournalFile.PATH, location);
    }
}
