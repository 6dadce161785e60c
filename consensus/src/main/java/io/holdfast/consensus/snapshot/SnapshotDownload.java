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
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One transfer of a snapshot's extents into the staging area, with a window of chunks in flight and a rate limit. */
final class SnapshotDownload {
    private final long transferId;
    private final Snapshot snapshot;
    private final StagingArea stagingArea;
    private final Worker worker;
    private final int chunkBytes;
    private final ArrayDeque<WriteTask> freeTasks = new ArrayDeque<>();
    private final ArrayDeque<WriteTask> requestedTasks = new ArrayDeque<>();
    private final Set<FileExtent> heldFiles;
    private int nextExtentIndex;
    private long nextPosition;
    private boolean hasFailed;

    // Used on the worker only.
    private final Checksum checksum = new Checksum();
    private @Nullable DiskFile openFile;

    SnapshotDownload(
            long transferId,
            Snapshot snapshot,
            Set<FileExtent> heldFiles,
            StagingArea stagingArea,
            Worker worker,
            List<ByteBuffer> buffers) {
        this.heldFiles = heldFiles;
        this.transferId = transferId;
        this.snapshot = snapshot;
        this.stagingArea = stagingArea;
        this.worker = worker;
        chunkBytes = buffers.getFirst().capacity();
        for (ByteBuffer bytes : buffers) {
            freeTasks.add(new WriteTask(bytes));
        }
        skipHeldFiles();
    }

    /** Returns where each extent lies once the download is complete. */
    List<String> listPaths() {
        return IntStream.range(0, snapshot.extents().size())
                .mapToObj(index ->
                        isHeld(index) ? snapshot.extents().get(index).path() : StagingArea.getPath(transferId, index))
                .toList();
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
        return nextExtentIndex == snapshot.extents().size() && freeTasks.size() == SnapshotServer.WINDOW_CHUNKS;
    }

    boolean canRequestChunk() {
        return nextExtentIndex < snapshot.extents().size() && !freeTasks.isEmpty();
    }

    /** Requests the next chunk and returns its length. An empty extent has one empty chunk. */
    int requestChunk(Outbox outbox, int source) {
        long extentLength = snapshot.extents().get(nextExtentIndex).length();
        WriteTask task = freeTasks.remove();
        task.extentIndex = nextExtentIndex;
        task.position = nextPosition;
        task.length = (int) Math.min(chunkBytes, extentLength - nextPosition);
        requestedTasks.add(task);
        outbox.sendChunkRequest(source, transferId, task.extentIndex, task.position, task.length);
        nextPosition += task.length;
        if (nextPosition == extentLength) {
            nextExtentIndex++;
            nextPosition = 0;
            skipHeldFiles();
        }
        return task.length;
    }

    void onChunk(ChunkDecoder chunk, DirectBuffer buffer, int offset, int length) {
        WriteTask task = requestedTasks.poll();
        if (task == null
                || task.extentIndex != chunk.extentIndex()
                || task.position != chunk.position()
                || task.length != length) {
            hasFailed = true;
            return;
        }
        task.expectedChecksum = chunk.checksum();
        task.buffer.putBytes(0, buffer, offset, length);
        worker.submit(task);
    }

    /** Runs on the worker. */
    void closeFile() {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    private void skipHeldFiles() {
        while (nextExtentIndex < snapshot.extents().size() && isHeld(nextExtentIndex)) {
            nextExtentIndex++;
        }
    }

    private boolean isHeld(int extentIndex) {
        return heldFiles.contains(snapshot.extents().get(extentIndex));
    }

    private final class WriteTask implements Worker.Task {
        private final ByteBuffer bytes;
        private final UnsafeBuffer buffer;
        private int extentIndex;
        private long position;
        private int length;
        private int expectedChecksum;
        private boolean isIntact;

        WriteTask(ByteBuffer bytes) {
            this.bytes = bytes;
            buffer = new UnsafeBuffer(bytes);
        }

        /** Direct writes reach the disk one by one, where buffered ones would reach it in a burst at the sync. */
        @Override
        public void run() {
            isIntact = checksum.computeChecksum(bytes, 0, length) == expectedChecksum;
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
        }
    }
}
