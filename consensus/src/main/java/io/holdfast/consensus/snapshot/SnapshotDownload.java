package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.storage.Checksum;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One transfer of a snapshot's extents into the staging area, with a window of chunks in flight and a rate limit.
 * Of a held file, or one that an earlier transfer has staged, it fetches only the end, and compares it: a forced recovery leaves valid files of another history behind.
 */
final class SnapshotDownload {
    static final int BUFFER_COUNT = SnapshotServer.WINDOW_CHUNKS / SnapshotServer.CHUNKS_PER_DISK_ACCESS;

    private final long transferId;
    private final Snapshot snapshot;
    private final StagingArea stagingArea;
    private final Worker worker;
    private final int chunkBytes;
    private final ArrayDeque<WriteTask> freeTasks = new ArrayDeque<>();
    private final ArrayDeque<WriteTask> requestedTasks = new ArrayDeque<>();
    private final DownloadProgress progress;

    /** The paths of the extents that this transfer need not fetch. */
    private final Map<FileExtent, String> localPaths = new HashMap<>();

    private final ArrayDeque<Integer> pendingExtentIndexes = new ArrayDeque<>();
    private long nextPosition;
    private boolean hasFailed;
    private boolean hasCompletedFile;
    private boolean isCancelled;

    // Used on the worker only.
    private final Checksum checksum = new Checksum();
    private @Nullable DiskFile openFile;

    SnapshotDownload(
            long transferId,
            Snapshot snapshot,
            List<FileExtent> heldFiles,
            DownloadProgress progress,
            StagingArea stagingArea,
            Worker worker,
            List<ByteBuffer> buffers) {
        this.progress = progress;
        this.transferId = transferId;
        this.snapshot = snapshot;
        this.stagingArea = stagingArea;
        this.worker = worker;
        chunkBytes = buffers.getFirst().capacity() / SnapshotServer.CHUNKS_PER_DISK_ACCESS;
        for (ByteBuffer bytes : buffers) {
            freeTasks.add(new WriteTask(bytes));
        }
        heldFiles.forEach(extent -> localPaths.put(extent, extent.path()));
        for (int index : progress.orderExtents(snapshot)) {
            FileExtent extent = snapshot.extents().get(index);
            String stagedPath = progress.findStagedPath(extent);
            if (stagedPath != null) {
                localPaths.put(extent, stagedPath);
            }
            if (!isLocal(index) || !progress.isConfirmed(extent)) {
                pendingExtentIndexes.add(index);
            }
        }
    }

    /** Returns where each extent lies after {@link #adoptStagedFiles}. */
    List<String> listPaths() {
        return IntStream.range(0, snapshot.extents().size())
                .mapToObj(index -> {
                    FileExtent extent = snapshot.extents().get(index);
                    return extent.path().equals(localPaths.get(extent))
                            ? extent.path()
                            : StagingArea.getPath(transferId, index);
                })
                .toList();
    }

    /** Gives the files of earlier transfers the names of this complete one. Runs on the worker. */
    void adoptStagedFiles() {
        List<String> paths = listPaths();
        for (int index = 0; index < paths.size(); index++) {
            String localPath = localPaths.get(snapshot.extents().get(index));
            if (localPath != null && !localPath.equals(paths.get(index))) {
                stagingArea.renameIfPresent(localPath, paths.get(index));
            }
        }
    }

    int getLocalFileCount() {
        return localPaths.size();
    }

    long countMissingBytes() {
        return snapshot.getByteCount()
                - localPaths.keySet().stream().mapToLong(FileExtent::length).sum();
    }

    boolean hasCompletedFile() {
        return hasCompletedFile;
    }

    /** The writes that are still running no longer count as progress. */
    void cancelWrites() {
        isCancelled = true;
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    boolean isWaitingForSource() {
        return !requestedTasks.isEmpty();
    }

    boolean isComplete() {
        return pendingExtentIndexes.isEmpty() && freeTasks.size() == BUFFER_COUNT;
    }

    boolean canRequestChunks() {
        return !pendingExtentIndexes.isEmpty() && !freeTasks.isEmpty();
    }

    /** Requests the chunks of the next write and returns their length. An empty extent has one empty chunk. */
    int requestChunks(Outbox outbox, int source) {
        int extentIndex = pendingExtentIndexes.element();
        long extentLength = snapshot.extents().get(extentIndex).length();
        WriteTask task = freeTasks.remove();
        task.extentIndex = extentIndex;
        task.comparedPath = localPaths.get(snapshot.extents().get(extentIndex));
        if (task.comparedPath != null) {
            nextPosition = Math.max(0, extentLength / DiskFile.BLOCK_SIZE - 1) * DiskFile.BLOCK_SIZE;
        }
        task.position = nextPosition;
        task.length = (int) Math.min(task.bytes.capacity(), extentLength - nextPosition);
        task.receivedChunkCount = 0;
        requestedTasks.add(task);
        for (int index = 0; index < task.getChunkCount(); index++) {
            outbox.sendChunkRequest(
                    source, transferId, task.extentIndex, task.getChunkPosition(index), task.getChunkLength(index));
        }
        nextPosition += task.length;
        if (nextPosition == extentLength) {
            pendingExtentIndexes.remove();
            nextPosition = 0;
        }
        return task.length;
    }

    void onChunk(ChunkDecoder chunk, DirectBuffer buffer, int offset, int length) {
        WriteTask task = requestedTasks.peek();
        if (task == null
                || task.extentIndex != chunk.extentIndex()
                || task.getChunkPosition(task.receivedChunkCount) != chunk.position()
                || task.getChunkLength(task.receivedChunkCount) != length) {
            hasFailed = true;
            return;
        }
        task.expectedChecksums[task.receivedChunkCount] = chunk.checksum();
        task.buffer.putBytes(task.receivedChunkCount * chunkBytes, buffer, offset, length);
        if (++task.receivedChunkCount == task.getChunkCount()) {
            worker.submit(requestedTasks.remove());
        }
    }

    /** Runs on the worker. */
    void closeFile() {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    private boolean isLocal(int extentIndex) {
        return localPaths.containsKey(snapshot.extents().get(extentIndex));
    }

    private final class WriteTask implements Worker.Task {
        private final ByteBuffer bytes;
        private final UnsafeBuffer buffer;
        private int extentIndex;
        private long position;
        private int length;
        private final int[] expectedChecksums = new int[SnapshotServer.CHUNKS_PER_DISK_ACCESS];
        private int receivedChunkCount;
        private boolean isIntact;
        private @Nullable String comparedPath;
        private boolean isLocalFileEqual;

        WriteTask(ByteBuffer bytes) {
            this.bytes = bytes;
            buffer = new UnsafeBuffer(bytes);
        }

        int getChunkCount() {
            return Math.max(1, Math.ceilDiv(length, chunkBytes));
        }

        long getChunkPosition(int index) {
            return position + (long) index * chunkBytes;
        }

        int getChunkLength(int index) {
            return Math.min(chunkBytes, length - index * chunkBytes);
        }

        /** Direct writes reach the disk one by one, where buffered ones would reach it in a burst at the sync. */
        @Override
        public void run() {
            isIntact = true;
            for (int index = 0; index < getChunkCount(); index++) {
                int start = index * chunkBytes;
                isIntact &= checksum.computeChecksum(bytes, start, start + getChunkLength(index))
                        == expectedChecksums[index];
            }
            if (comparedPath != null) {
                isLocalFileEqual = stagingArea.hasContent(
                        comparedPath, position, bytes.clear().limit(length));
                return;
            }
            if (openFile == null) {
                openFile = stagingArea.openFile(transferId, extentIndex);
            }
            openFile.write(bytes.clear().limit(StorageLimits.alignToBlock(length)), position);
            if (position + length == snapshot.extents().get(extentIndex).length()) {
                openFile.truncate(position + length);
                openFile.sync();
                closeFile();
            }
        }

        @Override
        public void onComplete() {
            hasFailed |= !isIntact;
            freeTasks.add(this);
            FileExtent extent = snapshot.extents().get(extentIndex);
            if (hasFailed || isCancelled || position + length < extent.length()) {
                return;
            }
            if (comparedPath == null) {
                progress.onStaged(extent, StagingArea.getPath(transferId, extentIndex));
                hasCompletedFile = true;
            } else if (isLocalFileEqual) {
                progress.onConfirmed(extent);
                hasCompletedFile = true;
            } else {
                progress.onMismatch(extent);
                localPaths.remove(extent);
                pendingExtentIndexes.add(extentIndex);
            }
        }
    }
}
