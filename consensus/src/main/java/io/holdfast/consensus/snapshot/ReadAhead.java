package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads several chunks of one member's download at a time. It blocks, and belongs to one worker. */
final class ReadAhead {
    private final Disk disk;
    private final StorageLimits limits;
    private @Nullable ByteBuffer bytes;
    private long loadedTransferId;
    private String loadedPath = "";
    private long startPosition;
    private long endPosition;

    ReadAhead(Disk disk, StorageLimits limits) {
        this.disk = disk;
        this.limits = limits;
    }

    /** Fills {@code target}, or returns false if the file ends too early. A missing file throws. */
    boolean copyChunk(long transferId, String path, long position, ByteBuffer target) {
        if (bytes == null) {
            bytes = limits.allocateBuffer(SnapshotServer.CHUNKS_PER_DISK_ACCESS * limits.getChunkBytes());
        }
        long chunkEnd = position + target.remaining();
        if (transferId != loadedTransferId
                || !path.equals(loadedPath)
                || position < startPosition
                || chunkEnd > endPosition) {
            loadedPath = "";
            // The kernel's read-ahead for a buffered read would delay the log's fsync by milliseconds.
            try (DiskFile file = disk.openExistingDirectFile(path)) {
                endPosition = position + file.read(bytes.clear(), position);
            }
            startPosition = position;
            loadedTransferId = transferId;
            loadedPath = path;
        }
        if (chunkEnd <= endPosition) {
            target.put(bytes.clear().slice((int) (position - startPosition), target.remaining()));
        }
        return chunkEnd <= endPosition;
    }
}
