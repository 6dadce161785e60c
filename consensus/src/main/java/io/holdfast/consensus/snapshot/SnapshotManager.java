package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes snapshots, compacts the log after them, and replaces the state machine's state. It does one at a time. */
public final class SnapshotManager {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotManager.class);

    /** A lagging or installing member holds back compaction until the log is this many thresholds long. */
    private static final int MAX_RETAINED_CYCLES = 4;

    private enum Phase {
        UNLOADED,
        IDLE,
        WRITING_SNAPSHOT,
        SNAPSHOT_WRITTEN,
        COMPACTING,
        REPLACING
    }

    private final LogStore log;
    private final Applier applier;
    private final StateMachine stateMachine;
    private final Worker worker;
    private final StagingArea stagingArea;
    private final long minThresholdBytes;
    private Phase phase = Phase.UNLOADED;
    private long thresholdBytes;
    private boolean isSnapshotRequested;
    private Snapshot written = Snapshot.EMPTY;
    private @Nullable Snapshot replacement;
    private long replacementTransferId;

    public SnapshotManager(
            LogStore log,
            Applier applier,
            StateMachine stateMachine,
            Disk disk,
            Worker worker,
            long minThresholdBytes) {
        this.log = log;
        this.applier = applier;
        this.stateMachine = stateMachine;
        this.worker = worker;
        this.minThresholdBytes = minThresholdBytes;
        stagingArea = new StagingArea(disk);
        updateThreshold(log.getSnapshot());
    }

    public void requestSnapshot() {
        isSnapshotRequested = true;
    }

    /** Requests a snapshot at or after {@code minIndex}, if this replica has applied that far and is not writing one. */
    void requestSnapshotFrom(long minIndex) {
        isSnapshotRequested |= phase == Phase.IDLE && applier.getAppliedIndex() >= minIndex;
    }

    /** Replaces the log and the state with the staged files of {@code transferId}, or with nothing for the empty snapshot. */
    public void replaceState(Snapshot snapshot, long transferId) {
        replacement = snapshot;
        replacementTransferId = transferId;
        log.suspendWrites();
        applier.stop();
    }

    /** Tells whether the files of the log's snapshot are verified and at their paths. */
    boolean isStateLoaded() {
        return phase != Phase.UNLOADED && phase != Phase.REPLACING && replacement == null;
    }

    /**
     * Starts the next phase if it is due.
     *
     * @param neededIndex the first entry that another member still needs
     * @param isServing whether another member is downloading the current snapshot
     * @param hasTurn whether a snapshot may start
     */
    public void doWork(long neededIndex, boolean isServing, boolean hasTurn) {
        if (phase == Phase.UNLOADED) {
            phase = Phase.REPLACING;
            loadState();
        } else if (replacement != null) {
            startReplacement(replacement);
        } else if (hasTurn && isSnapshotDue() && applier.isBetweenEntries()) {
            startSnapshot();
        } else if (phase == Phase.SNAPSHOT_WRITTEN && log.getDurableIndex() >= written.index()) {
            if (log.getBytesBetween(log.getBaseIndex(), log.getLastIndex()) > MAX_RETAINED_CYCLES * thresholdBytes) {
                compactLog(Long.MAX_VALUE);
            } else if (!isServing) {
                compactLog(neededIndex);
            }
        }
    }

    public boolean isWritingSnapshot() {
        return phase == Phase.WRITING_SNAPSHOT;
    }

    public boolean isSnapshotDue() {
        long snapshotIndex = log.getSnapshot().index();
        // Without any snapshot, every member would replay the whole log after a restart.
        long dueBytes = snapshotIndex == 0 ? thresholdBytes / 2 : thresholdBytes;
        return phase == Phase.IDLE
                && applier.getAppliedIndex() > snapshotIndex
                && (isSnapshotRequested || log.getBytesBetween(snapshotIndex, applier.getAppliedIndex()) >= dueBytes);
    }

    private void startSnapshot() {
        phase = Phase.WRITING_SNAPSHOT;
        isSnapshotRequested = false;
        Snapshot position = applier.describePosition();
        stateMachine.startSnapshot(position.index(), extents -> {
            written = new Snapshot(position.index(), position.term(), position.timestampNs(), extents);
            phase = Phase.SNAPSHOT_WRITTEN;
        });
    }

    private void compactLog(long neededIndex) {
        phase = Phase.COMPACTING;
        updateThreshold(written);
        log.compact(written, neededIndex, thresholdBytes, () -> {
            phase = Phase.IDLE;
            stateMachine.retainSnapshot(written.extents());
            LOG.info(
                    "Snapshot at entry {} has {} bytes; the log starts after entry {}",
                    written.index(),
                    written.getByteCount(),
                    log.getBaseIndex());
        });
    }

    private void startReplacement(Snapshot snapshot) {
        log.suspendWrites();
        if (log.isWriting() || (phase != Phase.IDLE && phase != Phase.SNAPSHOT_WRITTEN)) {
            return;
        }
        phase = Phase.REPLACING;
        replacement = null;
        updateThreshold(snapshot);
        log.replaceLog(snapshot, replacementTransferId, thresholdBytes, () -> {
            if (replacement != null) {
                log.suspendWrites();
            }
            stateMachine.discardState(this::loadState);
        });
    }

    private void loadState() {
        Snapshot snapshot = log.getSnapshot();
        long transferId = log.getTransferId();
        worker.submit(new CallbackTask(() -> stagingArea.moveIntoState(transferId, snapshot), () -> {
            if (transferId == 0) {
                stateMachine.restoreSnapshot(snapshot.extents(), isIntact -> onRestored(snapshot, isIntact));
            } else {
                stateMachine.installSnapshot(snapshot.extents(), isIntact -> onRestored(snapshot, isIntact));
            }
        }));
    }

    private void onRestored(Snapshot snapshot, boolean isIntact) {
        phase = Phase.IDLE;
        if (!isIntact) {
            log.reportCorruption("the snapshot at entry " + snapshot.index() + " is damaged");
        } else if (replacement == null) {
            applier.start(snapshot);
        }
    }

    private void updateThreshold(Snapshot snapshot) {
        // The largest file stands for the cost of a snapshot, since the others are appended to and not written again.
        long imageBytes =
                snapshot.extents().stream().mapToLong(FileExtent::length).max().orElse(0);
        thresholdBytes = Math.max(minThresholdBytes, imageBytes);
    }
}
