package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.MalformedMessageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a snapshot when the leader's log no longer reaches back to this replica's, or for a repair. The old log and
 * state stay intact until the download is durable and verified.
 */
public final class SnapshotInstaller {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final long SUSPECTED_SOURCE_TIMEOUT_NS = 150_000_000;
    private static final Pattern STATE_PATH =
            Pattern.compile(StateMachine.STATE_DIRECTORY + "(/(?!\\.\\.?(/|$))[^/\\x00]+)+");
    private static final long REPAIR_INTERVAL_NS = 20_000_000;

    private enum Phase {
        IDLE,
        AWAITING_OFFER,
        PREPARING,
        DOWNLOADING,
        SYNCING,
        VERIFYING,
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
    private final IoPacer pacer;
    private final SourceRates sourceRates;
    private final DownloadProgress progress = new DownloadProgress();
    private Phase phase = Phase.IDLE;
    private @Nullable SnapshotDownload download;
    private int source;
    private int replacementSource = ReplicatedLog.NO_NODE;
    private int lastLeaderIndex;
    private int attemptCount;
    private boolean hasAskedPreferredSource;
    private long transferId;
    private long requestNs;
    private long lastWorkNs;
    private long lastProgressNs;
    private boolean isRepair;
    private boolean isThrottled = true;
    private boolean isResumable;

    /** A cancelled transfer's preparation may still run, and the next transfer waits for it. */
    private boolean isPreparing;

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
        pacer = new IoPacer(environment, bytesPerSecond);
        sourceRates = new SourceRates(memberCount, bytesPerSecond, outbox::isConnected);
        lastProgressNs = environment.getClock().getNanoTime();
        stagingArea = new StagingArea(environment.getDisk());
        for (int i = 0; i < SnapshotDownload.BUFFER_COUNT; i++) {
            buffers.add(limits.allocateBuffer(SnapshotServer.CHUNKS_PER_DISK_ACCESS * limits.getChunkBytes()));
        }
    }

    /**
     * Starts to fetch a snapshot at or after {@code minIndex}. The first attempt asks {@code preferredSource}, unless that is
     * NO_NODE. Further ones ask the followers in turn, and the leader last. The replacement of a slow source precedes them.
     */
    public void requestInstall(int leaderIndex, int preferredSource, long minIndex, long nowNs) {
        if (phase != Phase.IDLE || manager.isLoading()) {
            return;
        }
        lastLeaderIndex = leaderIndex;
        if (replacementSource != ReplicatedLog.NO_NODE) {
            requestSnapshot(replacementSource, minIndex, false, nowNs);
        } else if (!hasAskedPreferredSource && preferredSource != ReplicatedLog.NO_NODE) {
            hasAskedPreferredSource = true;
            requestSnapshot(preferredSource, minIndex, false, nowNs);
        } else {
            // The rotation continues after a completed download, because its source may hold a damaged copy.
            requestSnapshot((leaderIndex + 1 + attemptCount) % memberCount, minIndex, false, nowNs);
            attemptCount = (attemptCount + 1) % memberCount;
        }
    }

    /** The rate limit protects the commits of the others, so it is off while those wait for a catch-up. */
    public void setThrottled(boolean isThrottled) {
        this.isThrottled = isThrottled;
    }

    /**
     * Keeps the complete files of a cancelled transfer for the next one. A replica for which no source retains its snapshot needs
     * that. A voter would only spend disk space that its budget does not count.
     */
    public void enableResumption() {
        isResumable = true;
    }

    public boolean canRequestRepair(long nowNs) {
        return phase == Phase.IDLE && nowNs - lastProgressNs >= REPAIR_INTERVAL_NS;
    }

    /** Starts to fetch a snapshot at or after {@code minIndex} that replaces the state even if the log reaches past it. */
    public void requestRepair(int member, long minIndex, long nowNs) {
        requestSnapshot(replacementSource == ReplicatedLog.NO_NODE ? member : replacementSource, minIndex, true, nowNs);
    }

    /** Abandons a transfer that {@link #requestInstall} has started. */
    public void cancelDownload(String reason) {
        if (!isRepair) {
            resetSourceSelection();
            abandonTransfer(reason);
        }
    }

    /** Abandons a transfer that {@link #requestRepair} has started. */
    public void cancelRepair() {
        if (isRepair) {
            resetSourceSelection();
            abandonTransfer("the damage is repaired");
        }
    }

    private void resetSourceSelection() {
        sourceRates.resetRates();
        replacementSource = ReplicatedLog.NO_NODE;
    }

    private void requestSnapshot(int member, long minIndex, boolean isForRepair, long nowNs) {
        replacementSource = ReplicatedLog.NO_NODE;
        if (outbox.isConnected(member) && !isPreparing) {
            phase = Phase.AWAITING_OFFER;
            source = member;
            isRepair = isForRepair;
            transferId = environment.getRandom().nextLong() | 1;
            requestNs = nowNs;
            lastProgressNs = nowNs;
            outbox.sendSnapshotRequest(source, transferId, minIndex);
        }
    }

    /** Cancels the transfer, and deletes what earlier ones have kept. */
    private void abandonTransfer(String reason) {
        if (phase != Phase.VERIFYING && download == null && progress.hasStagedFiles()) {
            worker.submit(new CallbackTask(() -> stagingArea.retainFiles(Set.of()), () -> {}));
        }
        progress.clearFiles();
        cancelTransfer(reason);
    }

    private void cancelTransfer(String reason) {
        if (phase == Phase.VERIFYING) {
            // The staged files are in use. Whether they are still needed is decided afterwards.
            isRepair = false;
            return;
        }
        manager.endDownload();
        SnapshotDownload cancelled = download;
        download = null;
        if (cancelled != null) {
            LOG.info("Snapshot download from matcher-{} is cancelled: {}", source, reason);
            cancelled.cancelWrites();
            // A complete transfer has renamed the files.
            if (!isResumable || phase != Phase.DOWNLOADING) {
                progress.clearFiles();
            }
            Set<String> keptPaths = progress.listStagedPaths();
            phase = Phase.CLEANING;
            worker.submit(new CallbackTask(
                    () -> {
                        cancelled.closeFile();
                        stagingArea.retainFiles(keptPaths);
                    },
                    () -> phase = Phase.IDLE));
        } else if (phase == Phase.AWAITING_OFFER || phase == Phase.PREPARING) {
            phase = Phase.IDLE;
        }
    }

    public void onLinkClosed(int member) {
        if (member == source && phase != Phase.VERIFYING) {
            cancelTransfer("the link closed");
        }
    }

    /** Tries another source before the full timeout, once the wait exceeds the time whose progress that would discard. One that only cannot write may still serve. */
    public void onMemberSuspected(int member, long nowNs) {
        if (member == source
                && phase != Phase.IDLE
                && nowNs - lastProgressNs > Math.max(SUSPECTED_SOURCE_TIMEOUT_NS, lastProgressNs - requestNs)) {
            cancelTransfer("the source is silent, or its disk has stalled");
        }
    }

    public void onRefusal(int member, long refusedTransferId) {
        if (isCurrent(member, refusedTransferId)) {
            if (phase == Phase.AWAITING_OFFER) {
                sourceRates.recordRefusal(member);
            } else if (isResumable && download != null && download.hasCompletedFile()) {
                // This source has just replaced its snapshot, so it will keep the new one for longest.
                replacementSource = member;
            }
            cancelTransfer("the source no longer has the snapshot");
        }
    }

    public void onOffer(int member, long offeredTransferId, DirectBuffer buffer, int manifestOffset, long nowNs) {
        if (phase != Phase.AWAITING_OFFER || !isCurrent(member, offeredTransferId)) {
            return;
        }
        Snapshot snapshot = decodeManifest(buffer, manifestOffset);
        phase = Phase.PREPARING;
        lastProgressNs = nowNs;
        isPreparing = true;
        manager.startDownload(snapshot, heldFiles -> onPrepared(snapshot, heldFiles));
    }

    private void onPrepared(Snapshot snapshot, List<FileExtent> heldFiles) {
        isPreparing = false;
        if (phase != Phase.PREPARING) {
            return;
        }
        progress.startAttempt(snapshot, source);
        download = new SnapshotDownload(transferId, snapshot, heldFiles, progress, stagingArea, worker, buffers);
        long byteCount = download.countMissingBytes();
        sourceRates.startDownload(byteCount);
        LOG.info(
                "Downloading the snapshot at entry {}, {} bytes, from matcher-{}; {} of its files are already here",
                snapshot.index(),
                byteCount,
                source,
                download.getLocalFileCount());
        phase = Phase.DOWNLOADING;
    }

    public void onChunk(int member, ChunkDecoder chunk, DirectBuffer buffer, int offset, int length, long nowNs) {
        if (download != null && isCurrent(member, chunk.transferId())) {
            lastProgressNs = nowNs;
            sourceRates.addReceivedBytes(length);
            download.onChunk(chunk, buffer, offset, length);
        }
    }

    public void doWork(long nowNs) {
        SnapshotDownload current = download;
        if (phase == Phase.PREPARING || (current != null && !current.isWaitingForSource())) {
            lastProgressNs = nowNs;
        } else if (current != null) {
            sourceRates.addWaitTime(nowNs - lastWorkNs, nowNs - lastProgressNs);
        }
        lastWorkNs = nowNs;
        if (phase != Phase.IDLE && nowNs - lastProgressNs > SnapshotServer.IDLE_TIMEOUT_NS) {
            cancelTransfer("the source does not answer");
        } else if (current != null && phase == Phase.DOWNLOADING) {
            continueDownload(current, nowNs);
        }
    }

    private void continueDownload(SnapshotDownload current, long nowNs) {
        if (current.hasFailed()) {
            cancelTransfer("a chunk is damaged or out of order");
        } else if (current.isComplete()) {
            phase = Phase.SYNCING;
            worker.submit(new CallbackTask(
                    () -> {
                        current.adoptStagedFiles();
                        stagingArea.sync();
                    },
                    () -> onStaged(current.getSnapshot(), current.listPaths())));
        } else if (!replaceSlowSource()) {
            while (current.canRequestChunks() && (!isThrottled || pacer.isDue(nowNs))) {
                long byteCount = current.requestChunks(outbox, source);
                pacer.onTransferred(isThrottled ? byteCount : 0, nowNs);
            }
        }
    }

    private boolean replaceSlowSource() {
        replacementSource = sourceRates.selectReplacement(source, lastLeaderIndex);
        if (replacementSource == ReplicatedLog.NO_NODE) {
            return false;
        }
        cancelTransfer("the source is slow");
        return true;
    }

    private void onStaged(Snapshot snapshot, List<String> paths) {
        if (phase == Phase.SYNCING && manager.isLoading()) {
            cancelTransfer("the local state is being loaded");
        } else if (phase == Phase.SYNCING) {
            phase = Phase.VERIFYING;
            manager.verifyDownload(snapshot, paths, check -> onVerified(snapshot, check));
        }
    }

    private void onVerified(Snapshot snapshot, SnapshotCheck check) {
        phase = Phase.IDLE;
        switch (check) {
            case SnapshotCheck.Intact _
            when isNeeded(snapshot) -> {
                download = null;
                if (isResumable) {
                    progress.onInstalled();
                } else {
                    progress.clearFiles();
                }
                hasAskedPreferredSource = false;
                resetSourceSelection();
                manager.endDownload();
                manager.replaceState(snapshot, transferId);
            }
            case SnapshotCheck.Intact _ -> abandonTransfer("the log has caught up");
            case SnapshotCheck.Damaged(String description) -> {
                LOG.warn("The snapshot from matcher-{} is damaged: {}", source, description);
                abandonTransfer("it is damaged");
            }
            case SnapshotCheck.UnknownVersion(String description) -> environment.stopNode(description);
        }
    }

    private boolean isNeeded(Snapshot snapshot) {
        return log.hasEntry(snapshot.index(), snapshot.term())
                ? isRepair && !manager.hasApplied(snapshot.index())
                : snapshot.index() > log.getCommitIndex() && snapshot.index() >= log.getBaseIndex();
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
