package io.holdfast.consensus.storage;

import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ScrubCounters;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the log at start-up: it decides what damage means, and prepares the files for writing. It blocks. */
final class LogRecovery {
    /** An operator creates this file to make the next start give up the entries from the first damaged one on. */
    static final String ACCEPT_LOSS_PATH = CheckpointFile.DIRECTORY + "/accept-data-loss";

    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    /**
     * What the disk holds.
     *
     * @param loss describes damage of unknown extent, which makes this replica a replacement
     */
    record Result(
            Checkpoint checkpoint,
            LogIndex index,
            Fragments fragments,
            LogGaps gaps,
            HardState hardState,
            long commitIndex,
            long writePosition,
            @Nullable String loss) {}

    private final Environment environment;
    private final Disk disk;
    private final StorageLimits limits;
    private final ScrubCounters counters;
    private final CheckpointFile checkpointFile;
    private final SegmentFiles files;
    private final boolean isLossAccepted;
    private final boolean hasPeers;
    private @Nullable String loss;

    LogRecovery(Environment environment, StorageLimits limits, ScrubCounters counters, boolean hasPeers) {
        this.environment = environment;
        this.limits = limits;
        this.counters = counters;
        this.hasPeers = hasPeers;
        disk = environment.getDisk();
        checkpointFile = new CheckpointFile(disk);
        files = new SegmentFiles(disk, limits);
        isLossAccepted = disk.hasFile(ACCEPT_LOSS_PATH);
    }

    /**
     * Opens the log.
     *
     * @throws io.holdfast.platform.UnsupportedVersionException before any change, for an unknown format
     * @throws DataDirectoryException before any change, for damage to the only replica
     */
    Result recoverLog(boolean isFormatted) {
        // The last process may have died between a rename and its directory sync.
        disk.syncDirectory(CheckpointFile.DIRECTORY);
        try (files) {
            CheckpointFile.Content content = checkpointFile.read();
            if (content == null) {
                content = replaceLostCheckpoint(isFormatted);
            } else if (content.checkpoint().isUnused()) {
                content = createLog(content.checkpoint());
            }
            return openLog(content);
        }
    }

    private CheckpointFile.Content replaceLostCheckpoint(boolean isFormatted) {
        if (isFormatted || findSegmentsEnd() > 0) {
            recordLoss(CheckpointFile.PATH + " and its copy are damaged or missing");
        }
        if (disk.hasFile(CheckpointFile.PATH)) {
            disk.renameFile(CheckpointFile.PATH, CheckpointFile.PATH + ".damaged");
        }
        Checkpoint unused = Checkpoint.ofUnusedLog(true);
        checkpointFile.write(unused);
        return createLog(unused);
    }

    /** The first segment precedes the checkpoint that refers to it, so that its absence always means loss. */
    private CheckpointFile.Content createLog(Checkpoint unused) {
        long logId = environment.getRandom().nextLong();
        long position = findSegmentsEnd();
        files.fillAndSync(BlankPattern.ofLog(logId).createChunk(limits), position, position + limits.segmentBytes());
        Checkpoint checkpoint = new Checkpoint(
                logId,
                limits.segmentBytes(),
                position,
                unused.baseIndex(),
                unused.baseTerm(),
                unused.hardState(),
                unused.snapshot(),
                0);
        checkpointFile.write(checkpoint);
        return new CheckpointFile.Content(CheckpointFile.FORMAT_VERSION, checkpoint);
    }

    private Result openLog(CheckpointFile.Content content) {
        Checkpoint checkpoint = content.checkpoint();
        if (checkpoint.segmentBytes() != limits.segmentBytes()) {
            throw new DataDirectoryException(CheckpointFile.PATH + " has segmentBytes " + checkpoint.segmentBytes()
                    + ", expected " + limits.segmentBytes());
        }
        SegmentScan.Result scan =
                new SegmentScan(files, limits, checkpoint, findSegmentsEnd()).scanSegments(content.formatVersion());
        Result result = assembleLog(checkpoint, scan);
        prepareFiles(content, scan);
        return result;
    }

    private Result assembleLog(Checkpoint checkpoint, SegmentScan.Result scan) {
        Snapshot snapshot = checkpoint.snapshot();
        LogEnd end = scan.end();
        LogIndex index = new LogIndex(limits, 0, 0, 0);
        index.reset(end.lastIndex(), end.lastTerm(), snapshot.timestampNs(), scan.writePosition());
        Fragments fragments = new Fragments(scan.fragments());
        fragments.extendLog(index, checkpoint.baseIndex());
        boolean hasGap = index.getBaseIndex() > snapshot.index();
        boolean isCutBack = hasGap ? isLossAccepted : !index.hasEntry(snapshot.index(), snapshot.term());
        if (isCutBack || !scan.isEndKnown()) {
            long position = scan.damagePositions().isEmpty()
                    ? scan.lastBatchEnd()
                    : scan.damagePositions().last();
            recordLoss(files.describePosition(position) + " is damaged or missing, so the end of the log is lost");
        }
        if (isCutBack) {
            fragments.assemblePrefix(index, checkpoint, scan.writePosition());
        }
        LogGaps gaps = new LogGaps(index, fragments, scan.damagePositions(), files::describePosition, counters);
        gaps.updateBaseGap(checkpoint.baseIndex());
        LogGap gap = gaps.getGap();
        if (gap != null && index.getBaseIndex() > snapshot.index()) {
            requireOtherReplica(gap.describeDamage());
        }
        HardState hardState = end.hardState();
        if (loss != null) {
            hardState = (checkpoint.hardState().term() > hardState.term() ? checkpoint.hardState() : hardState)
                    .withReplacement(true);
        }
        long commitIndex = Math.max(snapshot.index(), isCutBack ? 0 : Math.min(end.commitIndex(), end.lastIndex()));
        return new Result(checkpoint, index, fragments, gaps, hardState, commitIndex, scan.writePosition(), loss);
    }

    private void prepareFiles(CheckpointFile.Content content, SegmentScan.Result scan) {
        // After a failed fsync the last batch may be readable, yet neither durable nor dirty in the page cache.
        int length = (int) (scan.lastBatchEnd() - scan.lastBatchPosition());
        files.rewriteAndSync(limits.allocateBuffer(limits.getMaxBatchBytes()), length, scan.lastBatchPosition());
        ByteBuffer blankChunk = BlankPattern.ofLog(content.checkpoint().logId()).createChunk(limits);
        files.fillAndSync(blankChunk, scan.writePosition(), scan.dirtyEnd());
        if (content.formatVersion() < CheckpointFile.FORMAT_VERSION) {
            checkpointFile.write(content.checkpoint());
        }
        counters.onRepairedAtOnce(checkpointFile.repairCopies(content.checkpoint()));
        disk.deleteFile(ACCEPT_LOSS_PATH);
        disk.syncDirectory(CheckpointFile.DIRECTORY);
        disk.syncDirectory("");
    }

    private void recordLoss(String description) {
        requireOtherReplica(description);
        LOG.warn("{}. This replica does not vote until it has caught up", description);
        counters.onDamaged();
        loss = description;
    }

    private void requireOtherReplica(String damage) {
        if (!hasPeers && !isLossAccepted) {
            throw new DataDirectoryException(
                    damage + ", and there is no other replica. Restore the file, or see docs/log-storage.md");
        }
    }

    private long findSegmentsEnd() {
        List<Long> numbers = SegmentFiles.listNumbers(disk);
        return numbers.isEmpty() ? 0 : (numbers.getLast() + 1) * limits.segmentBytes();
    }
}
