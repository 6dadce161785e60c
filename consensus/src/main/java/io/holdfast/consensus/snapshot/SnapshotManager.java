package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.Worker;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes snapshots, compacts the log after them, and replaces the state machine's state. It does one at a time. */
public final class SnapshotManager {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotManager.class);

    /** A lagging or installing member holds back compaction until the log is as long as the snapshot, within these multiples of the threshold. */
    private static final int MIN_RETAINED_CYCLES = 4;

    private static final int MAX_RETAINED_CYCLES = 10;

    /** A download takes time in proportion to the whole snapshot, so a low threshold would cancel every one. */
    private static final int RETAINED_BYTES_PER_SNAPSHOT_BYTE = 8;

    private static final long MAX_DOWNLOAD_RETENTION_BYTES = 64 << 20;

    /** During a recovery, a snapshot is due only once the log has grown by this many thresholds. */
    private static final int RECOVERY_CYCLES = 2;

    /** A member that is restarted again and again keeps the progress of a replay that is less than half done after this time. */
    private static final long MAX_UNSAVED_REPLAY_NS = 9_000_000_000L;

    /** The log's spare segments, and those that fill between two measurements of the free space. */
    private static final int RESERVED_SEGMENT_COUNT = 5;

    /** The wait after a snapshot that failed its read-back. */
    private static final long RETRY_DELAY_NS = 1_000_000_000;

    private enum Phase {
        UNLOADED,
        /** The snapshot's files are damaged, and wait for their replacement. */
        DAMAGED,
        IDLE,
        WRITING_SNAPSHOT,
        SNAPSHOT_WRITTEN,
        COMPACTING,
        REPLACING
    }

    private final LogStore log;
    private final Applier applier;
    private final StateMachine stateMachine;
    private final Environment environment;
    private final Worker worker;
    private final StagingArea stagingArea;
    private final FreeSpaceProbe freeSpace;
    private final long minThresholdBytes;
    private final long segmentBytes;
    private Phase phase = Phase.UNLOADED;
    private long thresholdBytes;
    private long imageBytes;
    private long loadedIndex;
    private long trimmedIndex;
    private long retryNs;
    private long loadStartNs;
    private long writeDurationNs;
    private boolean isSnapshotRequested;
    private boolean isRecovering;
    private boolean isSpaceLow;
    private boolean isDownloading;
    private boolean isVerifying;
    private Snapshot written = Snapshot.EMPTY;
    private @Nullable Snapshot replacement;
    private long replacementTransferId;
    private @Nullable String damage;

    public SnapshotManager(
            LogStore log,
            Applier applier,
            StateMachine stateMachine,
            Environment environment,
            Worker worker,
            long minThresholdBytes,
            long segmentBytes) {
        this.log = log;
        this.applier = applier;
        this.stateMachine = stateMachine;
        this.environment = environment;
        this.worker = worker;
        this.minThresholdBytes = minThresholdBytes;
        this.segmentBytes = segmentBytes;
        freeSpace = new FreeSpaceProbe(environment, worker);
        stagingArea = new StagingArea(environment.getDisk());
        retryNs = environment.getClock().getNanoTime();
        updateThreshold(log.getSnapshot());
    }

    /** Makes a snapshot due, also at the index of the current one, whose files the state machine may have found damaged. */
    public void requestSnapshot() {
        isSnapshotRequested = true;
    }

    /** Requests a snapshot at or after {@code minIndex}, if this replica has applied that far and is not writing one. */
    public void requestSnapshotFrom(long minIndex) {
        isSnapshotRequested |= phase == Phase.IDLE && hasApplied(minIndex);
    }

    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    public boolean hasApplied(long index) {
        return isStateLoaded() && applier.getAppliedIndex() >= index;
    }

    /** Describes the damage that keeps the snapshot from being loaded, or returns null. */
    public @Nullable String getDamage() {
        return damage;
    }

    /** Tells whether the state is being loaded or replaced, as opposed to being in use or waiting for a repair. */
    public boolean isLoading() {
        return phase == Phase.REPLACING || replacement != null || (phase == Phase.UNLOADED && !log.isAwaitingRepair());
    }

    /** Tells whether the files of the log's snapshot are verified and at their paths. */
    boolean isStateLoaded() {
        return phase != Phase.UNLOADED && phase != Phase.DAMAGED && !isLoading();
    }

    /** Tells whether a new snapshot waits to become the current one. */
    boolean hasUnpublishedSnapshot() {
        return phase == Phase.SNAPSHOT_WRITTEN;
    }

    /** Finds the extents that need no download. No snapshot starts until {@link #endDownload}: it would be a third image. */
    void startDownload(Snapshot snapshot, Consumer<List<FileExtent>> onPrepared) {
        isDownloading = true;
        stateMachine.prepareDownload(snapshot.extents(), onPrepared);
    }

    void endDownload() {
        isDownloading = false;
    }

    /** Checks the staged files at {@code paths}. No load starts meanwhile, since it would delete them. */
    void verifyDownload(Snapshot snapshot, List<String> paths, Consumer<SnapshotCheck> onVerified) {
        isVerifying = true;
        stateMachine.verifySnapshot(snapshot.extents(), paths, check -> {
            isVerifying = false;
            onVerified.accept(check);
        });
    }

    /**
     * Replaces the state with the verified files of {@code transferId}. A log that holds the snapshot's last entry may
     * hold acknowledged entries after it, and stays. Any other log is replaced too.
     */
    void replaceState(Snapshot snapshot, long transferId) {
        replacement = snapshot;
        replacementTransferId = transferId;
        applier.stop();
        if (log.hasEntry(snapshot.index(), snapshot.term())) {
            log.advanceCommitIndex(snapshot.index());
        } else {
            log.suspendWrites();
        }
    }

    /**
     * Starts the next phase if it is due.
     *
     * @param neededIndex the first entry that another member still needs
     * @param isServing whether another member is downloading the current snapshot
     * @param hasTurn whether a snapshot may start
     */
    public void doWork(long neededIndex, boolean isServing, boolean hasTurn) {
        isSpaceLow = isStateLoaded() && exceedsLogBudget() && freeSpace.pollUsableBytes() < getReservedBytes();
        if (isSpaceLow) {
            dropRetainedLog();
        }
        if (replacement != null) {
            startReplacement(replacement);
        } else if (phase == Phase.UNLOADED && !log.isAwaitingRepair() && !isVerifying) {
            phase = Phase.REPLACING;
            loadState();
        } else if (phase == Phase.DAMAGED && log.getBaseIndex() == 0 && log.getGap() == null && !isVerifying) {
            LOG.info("The log holds every entry, so a replay replaces the damaged snapshot");
            replaceState(Snapshot.EMPTY, 0);
        } else if ((hasTurn || isSpaceLow) && isSnapshotDue() && applier.isBetweenEntries()) {
            startSnapshot();
        } else if (phase == Phase.SNAPSHOT_WRITTEN && log.getDurableIndex() >= written.index()) {
            if (isSpaceLow || getLogBytes() > getMaxRetainedBytes()) {
                compactLog(Long.MAX_VALUE);
            } else if (!isServing) {
                compactLog(neededIndex);
            }
        }
    }

    private long getLogBytes() {
        return log.getBytesBetween(log.getBaseIndex(), log.getLastIndex());
    }

    /** The storage budget counts one cycle of log and the quarter that outlasts a snapshot. More needs free space. */
    private boolean exceedsLogBudget() {
        return getLogBytes() > thresholdBytes + thresholdBytes / 4;
    }

    /** Returns the space for the next image, and for what the log and the state grow by while that is written. */
    private long getReservedBytes() {
        return imageBytes + thresholdBytes / 2 + RESERVED_SEGMENT_COUNT * segmentBytes;
    }

    /** Drops the entries before the current snapshot that were kept for another member. */
    private void dropRetainedLog() {
        Snapshot current = log.getSnapshot();
        if (trimmedIndex != current.index()) {
            trimmedIndex = current.index();
            log.compact(current, log.getTransferId(), Long.MAX_VALUE, getReusedLogBytes(), () -> {});
        }
    }

    /** Returns how much dropped log stays allocated for the next cycle. */
    private long getReusedLogBytes() {
        return isSpaceLow ? thresholdBytes / 4 : thresholdBytes;
    }

    private long getMaxRetainedBytes() {
        long downloadBytes =
                RETAINED_BYTES_PER_SNAPSHOT_BYTE * log.getSnapshot().getByteCount();
        long cycleBytes = Math.clamp(
                log.getSnapshot().getByteCount(),
                MIN_RETAINED_CYCLES * thresholdBytes,
                MAX_RETAINED_CYCLES * thresholdBytes);
        return Math.max(cycleBytes, Math.min(downloadBytes, MAX_DOWNLOAD_RETENTION_BYTES));
    }

    /** A snapshot would slow the replay or the download of a member that the cluster is waiting for. */
    public void setRecovering(boolean isRecovering) {
        this.isRecovering = isRecovering;
    }

    public boolean isWritingSnapshot() {
        return phase == Phase.WRITING_SNAPSHOT;
    }

    public boolean isSnapshotDue() {
        long snapshotIndex = log.getSnapshot().index();
        return phase == Phase.IDLE
                && !isDownloading
                && applier.getAppliedIndex() > 0
                && (isSnapshotRequested
                        || log.getBytesBetween(snapshotIndex, applier.getAppliedIndex()) >= getDueBytes(snapshotIndex))
                && environment.getClock().getNanoTime() - retryNs >= 0;
    }

    private long getDueBytes(long snapshotIndex) {
        boolean isFirstAfterLoad = snapshotIndex == loadedIndex;
        if (isRecovering && !isSpaceLow && !(isFirstAfterLoad && isReplayLong())) {
            return RECOVERY_CYCLES * thresholdBytes;
        }
        // Otherwise the next restart would repeat this one's replay, and add to it.
        return isFirstAfterLoad ? thresholdBytes / 2 : thresholdBytes;
    }

    private boolean isReplayLong() {
        long appliedIndex = applier.getAppliedIndex();
        return environment.getClock().getNanoTime() - loadStartNs >= MAX_UNSAVED_REPLAY_NS
                && log.getBytesBetween(appliedIndex, log.getLastIndex())
                        > log.getBytesBetween(loadedIndex, appliedIndex);
    }

    private void startSnapshot() {
        phase = Phase.WRITING_SNAPSHOT;
        isSnapshotRequested = false;
        Snapshot position = applier.describePosition();
        long startNs = environment.getClock().getNanoTime();
        stateMachine.startSnapshot(position.index(), extents -> {
            if (extents.isEmpty()) {
                phase = Phase.IDLE;
                isSnapshotRequested = true;
                retryNs = environment.getClock().getNanoTime() + RETRY_DELAY_NS;
                return;
            }
            written = new Snapshot(position.index(), position.term(), position.timestampNs(), extents);
            writeDurationNs = environment.getClock().getNanoTime() - startNs;
            phase = Phase.SNAPSHOT_WRITTEN;
        });
    }

    private void compactLog(long neededIndex) {
        phase = Phase.COMPACTING;
        updateThreshold(written);
        log.compact(written, 0, neededIndex, getReusedLogBytes(), () -> {
            phase = Phase.IDLE;
            stateMachine.retainSnapshot(written.extents());
            LOG.info(
                    "Snapshot at entry {} has {} bytes and took {} ms; the log starts after entry {}",
                    written.index(),
                    written.getByteCount(),
                    TimeUnit.NANOSECONDS.toMillis(writeDurationNs),
                    log.getBaseIndex());
        });
    }

    private void startReplacement(Snapshot snapshot) {
        boolean keepsLog = log.hasEntry(snapshot.index(), snapshot.term());
        boolean isLogReady = keepsLog ? log.getDurableIndex() >= snapshot.index() : !log.isWriting();
        if (!isLogReady || phase == Phase.WRITING_SNAPSHOT || phase == Phase.COMPACTING) {
            return;
        }
        phase = Phase.REPLACING;
        replacement = null;
        updateThreshold(snapshot);
        Runnable onDurable = () -> stateMachine.discardState(this::loadState);
        if (keepsLog) {
            log.compact(snapshot, replacementTransferId, Long.MAX_VALUE, thresholdBytes, onDurable);
        } else {
            log.replaceLog(snapshot, replacementTransferId, thresholdBytes, onDurable);
        }
    }

    private void loadState() {
        loadStartNs = environment.getClock().getNanoTime();
        Snapshot snapshot = log.getSnapshot();
        long transferId = log.getTransferId();
        worker.submit(new CallbackTask(
                () -> stagingArea.moveIntoState(transferId, snapshot),
                () -> stateMachine.loadSnapshot(snapshot.extents(), check -> onLoaded(snapshot, check))));
    }

    private void onLoaded(Snapshot snapshot, SnapshotCheck check) {
        if (damage != null) {
            damage = null;
            log.getCounters().onRepaired();
        }
        switch (check) {
            case SnapshotCheck.Intact _ -> {
                phase = Phase.IDLE;
                loadedIndex = snapshot.index();
                applier.start(snapshot);
                if (snapshot.index() > 0) {
                    LOG.info(
                            "Loaded the snapshot at entry {} in {} ms; the log ends at entry {}",
                            snapshot.index(),
                            TimeUnit.NANOSECONDS.toMillis(environment.getClock().getNanoTime() - loadStartNs),
                            log.getLastIndex());
                }
            }
            case SnapshotCheck.Damaged(String description) -> {
                phase = Phase.DAMAGED;
                damage = "the snapshot at entry " + snapshot.index() + " is damaged (" + description + ")";
                log.getCounters().onDamaged();
                LOG.warn("The log stays in use, but {}", damage);
            }
            case SnapshotCheck.UnknownVersion(String description) -> environment.stopNode(description);
        }
    }

    private void updateThreshold(Snapshot snapshot) {
        // The largest file stands for the cost of a snapshot, since the others are appended to and not written again.
        imageBytes =
                snapshot.extents().stream().mapToLong(FileExtent::length).max().orElse(0);
        thresholdBytes = Math.max(minThresholdBytes, imageBytes);
    }
}
