package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a snapshot when the leader's log no longer reaches back to this replica's. It asks the followers in turn and
 * the leader last. The old log and state stay intact until the download is durable.
 */
public final class SnapshotInstaller {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final Pattern STATE_PATH =
            Pattern.compile(StateMachine.STATE_DIRECTORY + "(/(?!\\.\\.?(/|$))[^/\\x00]+)+");
    private static final long MAX_BURST_NS = 2_000_000;

    private enum Phase {
        IDLE,
        AWAITING_OFFER,
        DOWNLOADING,
        SYNCING,
        CLEANING
    }

    private final Environment environment;
    private final LogStore log;
    private final SnapshotManager manager;
    private final Outbox outbox;
    private final Worker worker;
    private final StagingArea stagingArea;
    private final List<ByteBuffer> buffers = new ArrayList<>();
    private final int memberCount;
    private final long bytesPerSecond;
    private Phase phase = Phase.IDLE;
    private @Nullable SnapshotDownload download;
    private int source;
    private int attemptCount;
    private long transferId;
    private long lastProgressNs;
    private long nextRequestNs;

    public SnapshotInstaller(
            Environment environment,
            LogStore log,
            SnapshotManager manager,
            Outbox outbox,
            Worker worker,
            StorageLimits limits,
            int memberCount,
            long bytesPerSecond) {
        this.environment = environment;
        this.log = log;
        this.manager = manager;
        this.outbox = outbox;
        this.worker = worker;
        this.memberCount = memberCount;
        this.bytesPerSecond = bytesPerSecond;
        stagingArea = new StagingArea(environment.getDisk());
        for (int i = 0; i < SnapshotServer.WINDOW_CHUNKS; i++) {
            buffers.add(limits.allocateBuffer(limits.getChunkBytes()));
        }
    }

    /** Starts to fetch a snapshot at or after {@code minIndex}, unless one is under way. */
    public void requestInstall(int leaderIndex, long minIndex, long nowNs) {
        if (phase != Phase.IDLE || !manager.isStateLoaded()) {
            return;
        }
        // The rotation continues after a completed download, because its source may hold a damaged copy.
        source = (leaderIndex + 1 + attemptCount) % memberCount;
        attemptCount = (attemptCount + 1) % memberCount;
        if (outbox.isConnected(source)) {
            phase = Phase.AWAITING_OFFER;
            transferId = environment.getRandom().nextLong() | 1;
            lastProgressNs = nowNs;
            outbox.sendSnapshotRequest(source, transferId, minIndex);
        }
    }

    /** Abandons the transfer, if there is one. */
    public void cancelDownload(String reason) {
        SnapshotDownload cancelled = download;
        download = null;
        if (cancelled != null) {
            LOG.info("Snapshot download from matcher-{} is cancelled: {}", source, reason);
            phase = Phase.CLEANING;
            worker.submit(new CallbackTask(
                    () -> {
                        cancelled.closeFile();
                        stagingArea.clear();
                    },
                    () -> phase = Phase.IDLE));
        } else if (phase == Phase.AWAITING_OFFER) {
            phase = Phase.IDLE;
        }
    }

    public void onLinkClosed(int member) {
        if (member == source) {
            cancelDownload("the link closed");
        }
    }

    public void onRefusal(int member, long refusedTransferId) {
        if (isCurrent(member, refusedTransferId)) {
            cancelDownload("the source no longer has the snapshot");
        }
    }

    public void onOffer(int member, long offeredTransferId, DirectBuffer buffer, int manifestOffset, long nowNs) {
        if (phase != Phase.AWAITING_OFFER || !isCurrent(member, offeredTransferId)) {
            return;
        }
        Snapshot snapshot = decodeManifest(buffer, manifestOffset);
        LOG.info(
                "Downloading the snapshot at entry {}, {} bytes, from matcher-{}",
                snapshot.index(),
                snapshot.getByteCount(),
                source);
        download = new SnapshotDownload(transferId, snapshot, stagingArea, worker, buffers);
        phase = Phase.DOWNLOADING;
        lastProgressNs = nowNs;
        nextRequestNs = nowNs;
    }

    public void onChunk(int member, ChunkDecoder chunk, DirectBuffer buffer, int offset, int length, long nowNs) {
        if (download != null && isCurrent(member, chunk.transferId())) {
            lastProgressNs = nowNs;
            download.onChunk(chunk, buffer, offset, length);
        }
    }

    public void doWork(long nowNs) {
        SnapshotDownload current = download;
        if (current != null && !current.isWaitingForSource()) {
            lastProgressNs = nowNs;
        }
        if (phase != Phase.IDLE && nowNs - lastProgressNs > SnapshotServer.IDLE_TIMEOUT_NS) {
            cancelDownload("the source does not answer");
        } else if (current != null && phase == Phase.DOWNLOADING) {
            continueDownload(current, nowNs);
        }
    }

    private void continueDownload(SnapshotDownload current, long nowNs) {
        if (current.hasFailed()) {
            cancelDownload("a chunk is damaged or out of order");
        } else if (current.isComplete()) {
            phase = Phase.SYNCING;
            worker.submit(new CallbackTask(stagingArea::sync, () -> onStaged(current.getSnapshot())));
        } else {
            nextRequestNs = Math.max(nextRequestNs, nowNs - MAX_BURST_NS);
            while (current.canRequestChunk() && nextRequestNs <= nowNs) {
                nextRequestNs += current.requestChunk(outbox, source) * 1_000_000_000L / bytesPerSecond;
            }
            if (current.canRequestChunk()) {
                environment.requestWakeUp(nextRequestNs);
            }
        }
    }

    private void onStaged(Snapshot snapshot) {
        if (phase != Phase.SYNCING) {
            return;
        }
        // A log that holds the snapshot's last entry may hold acknowledged entries after it.
        if (snapshot.index() <= log.getCommitIndex() || log.hasEntry(snapshot.index(), snapshot.term())) {
            cancelDownload("the log has caught up");
            return;
        }
        download = null;
        phase = Phase.IDLE;
        manager.replaceState(snapshot, transferId);
    }

    private boolean isCurrent(int member, long messageTransferId) {
        return member == source && messageTransferId == transferId;
    }

    private static Snapshot decodeManifest(DirectBuffer buffer, int offset) {
        Snapshot snapshot;
        try {
            snapshot = Snapshot.decode(buffer, offset);
        } catch (IndexOutOfBoundsException | IllegalStateException e) {
            throw new MalformedMessageException("SnapshotOffer has a malformed manifest", e);
        }
        for (FileExtent extent : snapshot.extents()) {
            if (extent.length() < 0 || !STATE_PATH.matcher(extent.path()).matches()) {
                throw new MalformedMessageException(
                        "SnapshotOffer has a negative length or a path outside the state directory");
            }
        }
        return snapshot;
    }
}
