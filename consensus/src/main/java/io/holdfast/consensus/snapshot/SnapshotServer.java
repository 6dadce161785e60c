package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.sbe.ChunkRequestDecoder;
import io.holdfast.consensus.sbe.SnapshotRequestDecoder;
import io.holdfast.consensus.storage.Checksum;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.MalformedMessageException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the current snapshot to members that download it, one requested chunk at a time. */
public final class SnapshotServer {
    /** How many chunks a member may request before the first of them has arrived. */
    static final int WINDOW_CHUNKS = 16;

    /** With one chunk per access, the disk's latency would limit a transfer. */
    static final int CHUNKS_PER_DISK_ACCESS = 4;

    /** Either side abandons a transfer that is idle for this long. */
    static final long IDLE_TIMEOUT_NS = 2_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotServer.class);

    private final LogStore log;
    private final SnapshotManager manager;
    private final Outbox outbox;

    private final Worker worker;
    private final StorageLimits limits;
    private final long[] transferIds;
    private final long[] offeredIndexes;
    private final ArrayDeque<ReadTask> freeTasks = new ArrayDeque<>();
    private final Checksum checksum = new Checksum();
    private final ReadAhead[] readAheads;
    private int taskCount;
    private long lastRequestNs;
    private boolean isServing;

    public SnapshotServer(
            LogStore log,
            SnapshotManager manager,
            Outbox outbox,
            Disk disk,
            Worker worker,
            StorageLimits limits,
            int memberCount) {
        this.log = log;
        this.manager = manager;
        this.outbox = outbox;

        this.worker = worker;
        this.limits = limits;
        transferIds = new long[memberCount];
        offeredIndexes = new long[memberCount];
        readAheads = new ReadAhead[memberCount];
        Arrays.setAll(readAheads, _ -> new ReadAhead(disk, limits));
    }

    public boolean isServing(long nowNs) {
        return isServing && nowNs - lastRequestNs < IDLE_TIMEOUT_NS;
    }

    /** Returns the current snapshot, which then counts as being served, unless it is older than {@code minIndex}. */
    public Optional<Snapshot> leaseSnapshot(long minIndex, long nowNs) {
        if (!manager.isStateLoaded() || log.getSnapshot().index() < minIndex) {
            // The only snapshot that is new enough may be damaged, so this member provides another.
            manager.requestSnapshotFrom(minIndex);
            return Optional.empty();
        }
        isServing = true;
        lastRequestNs = nowNs;
        return Optional.of(log.getSnapshot());
    }

    public void onSnapshotRequest(int member, SnapshotRequestDecoder request, long nowNs) {
        // Transfers that follow one another would keep a damaged snapshot current for ever.
        Snapshot snapshot = manager.hasUnpublishedSnapshot()
                ? null
                : leaseSnapshot(request.minIndex(), nowNs).orElse(null);
        if (snapshot == null) {
            outbox.sendSnapshotRefusal(member, request.transferId());
            return;
        }
        transferIds[member] = request.transferId();
        offeredIndexes[member] = snapshot.index();
        outbox.sendSnapshotOffer(member, log.getHardState().term(), request.transferId(), snapshot);
    }

    public void onChunkRequest(int member, ChunkRequestDecoder request, long nowNs) {
        boolean hasTask = !freeTasks.isEmpty() || taskCount < WINDOW_CHUNKS * transferIds.length;
        if (!hasTask || !isCurrent(member, request.transferId())) {
            outbox.sendSnapshotRefusal(member, request.transferId());
            return;
        }
        List<FileExtent> extents = log.getSnapshot().extents();
        if (request.extentIndex() < 0
                || request.extentIndex() >= extents.size()
                || request.length() < 0
                || request.length() > limits.getChunkBytes()
                || request.position() < 0
                || request.position() % DiskFile.BLOCK_SIZE != 0
                || request.position() > extents.get(request.extentIndex()).length() - request.length()) {
            throw new MalformedMessageException("ChunkRequest is unaligned or lies outside the snapshot");
        }
        lastRequestNs = nowNs;
        if (freeTasks.isEmpty()) {
            freeTasks.add(new ReadTask());
            taskCount++;
        }
        freeTasks
                .remove()
                .submit(member, request, extents.get(request.extentIndex()).path());
    }

    private boolean isCurrent(int member, long transferId) {
        return manager.isStateLoaded()
                && transferIds[member] == transferId
                && offeredIndexes[member] == log.getSnapshot().index();
    }

    private final class ReadTask implements Worker.Task {
        private final ByteBuffer bytes = limits.allocateBuffer(limits.getChunkBytes());
        private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        private int member;
        private long transferId;
        private int extentIndex;
        private String path = "";
        private long position;
        private int length;
        private boolean isComplete;
        private int chunkChecksum;

        void submit(int requester, ChunkRequestDecoder request, String extentPath) {
            member = requester;
            transferId = request.transferId();
            extentIndex = request.extentIndex();
            path = extentPath;
            position = request.position();
            length = request.length();
            worker.submit(this);
        }

        @Override
        public void run() {
            isComplete = false;
            try {
                isComplete = readAheads[member].copyChunk(
                        transferId, path, position, bytes.clear().limit(length));
            } catch (UncheckedIOException e) {
                LOG.warn("A read of the snapshot failed: {}", e.getMessage());
            }
            chunkChecksum = checksum.computeChecksum(bytes, 0, length);
        }

        @Override
        public void onComplete() {
            freeTasks.add(this);
            if (!isCurrent(member, transferId)) {
                outbox.sendSnapshotRefusal(member, transferId);
            } else if (isComplete) {
                outbox.startChunk()
                        .transferId(transferId)
                        .position(position)
                        .extentIndex(extentIndex)
                        .checksum(chunkChecksum);
                outbox.sendChunk(member, buffer, length);
            } else {
                LOG.warn("Snapshot file {} is missing or unreadable before position {}", path, position + length);
                outbox.sendSnapshotRefusal(member, transferId);
                manager.requestSnapshot();
            }
        }
    }
}
