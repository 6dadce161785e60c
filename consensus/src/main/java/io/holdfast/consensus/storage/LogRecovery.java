package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.BatchHeaderDecoder;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import java.util.List;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the log's index and the hard state from disk at start-up. It blocks. */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
    private static final int READ_AHEAD_CHUNKS = 32;

    /** What the disk holds. {@code endPosition} is where the next batch goes. */
    record Result(Checkpoint checkpoint, HardState hardState, long commitIndex, long endPosition) {}

    private final Environment environment;
    private final Disk disk;
    private final StorageLimits limits;
    private final LogIndex index;
    private final CheckpointFile checkpointFile;
    private final long allocatedPosition;

    LogRecovery(Environment environment, StorageLimits limits, LogIndex index) {
        this.environment = environment;
        this.limits = limits;
        this.index = index;
        disk = environment.getDisk();
        checkpointFile = new CheckpointFile(disk);
        List<Long> numbers = SegmentFiles.listNumbers(disk);
        allocatedPosition = numbers.isEmpty() ? 0 : (numbers.getLast() + 1) * limits.segmentBytes();
    }

    /** Starts an empty log in place of a corrupt one only if {@code hasPeers}, since otherwise it is the only copy. */
    Result recoverLog(boolean isNewCluster, boolean hasPeers) {
        if (allocatedPosition == 0 && !disk.hasFile(CheckpointFile.PATH)) {
            return createLog(!isNewCluster);
        }
        // The last process may have died between a rename and its directory sync.
        syncDirectories();
        try (SegmentFiles files = new SegmentFiles(disk, limits)) {
            Checkpoint checkpoint = checkpointFile.read();
            if (checkpoint.equals(Checkpoint.UNUSED)) {
                return createLog(false);
            }
            CheckpointFile.requireEqual("segmentBytes", checkpoint.segmentBytes(), limits.segmentBytes());
            return scanLog(checkpoint, files);
        } catch (CorruptLogException e) {
            if (!hasPeers) {
                throw new IllegalStateException("the log is corrupt and has no other replica: " + e.getMessage(), e);
            }
            LOG.error("The log is corrupt, so this replica recovers from its peers: {}", e.getMessage());
            return createLog(true);
        }
    }

    private Result createLog(boolean isReplacement) {
        HardState hardState = new HardState(0, HardState.NO_VOTE, isReplacement);
        Checkpoint checkpoint = new Checkpoint(
                environment.getRandom().nextLong(),
                limits.segmentBytes(),
                allocatedPosition,
                0,
                0,
                hardState,
                Snapshot.EMPTY,
                0);
        checkpointFile.write(checkpoint);
        syncDirectories();
        index.reset(checkpoint);
        return new Result(checkpoint, hardState, 0, allocatedPosition);
    }

    private void syncDirectories() {
        disk.syncDirectory(CheckpointFile.DIRECTORY);
        disk.syncDirectory("");
    }

    private Result scanLog(Checkpoint checkpoint, SegmentFiles files) throws CorruptLogException {
        index.reset(checkpoint);
        BatchScanner scanner =
                new BatchScanner(files, limits, checkpoint.logId(), READ_AHEAD_CHUNKS * limits.getChunkBytes());
        HardState hardState = checkpoint.hardState();
        long commitIndex = checkpoint.snapshot().index();
        long position = checkpoint.startPosition();
        while (scanner.loadBatch(position, allocatedPosition)) {
            BatchHeaderDecoder header = scanner.getHeader();
            hardState = new HardState(header.term(), header.votedFor(), header.isReplacement() != 0);
            commitIndex = Math.max(commitIndex, header.commitIndex());
            indexBatch(scanner, position);
            position += scanner.getPaddedLength();
        }
        requireNoLaterBatch(scanner, position);
        if (index.getLastIndex() < commitIndex || position > allocatedPosition) {
            throw new CorruptLogException("the log ends at entry " + index.getLastIndex() + " and position " + position
                    + ", but entry " + commitIndex + " is committed and the segments end at " + allocatedPosition);
        }
        // After a process crash the last batch can be readable without being durable.
        if (position > checkpoint.startPosition()) {
            files.sync(Math.max(checkpoint.startPosition(), position - limits.getMaxBatchBytes()), position);
        }
        return new Result(checkpoint, hardState, commitIndex, position);
    }

    /** A batch that starts at an existing index replaces the entries from there on. */
    private void indexBatch(BatchScanner scanner, long position) throws CorruptLogException {
        DirectBuffer buffer = scanner.getBuffer();
        int offset = scanner.getEntriesOffset();
        int end = offset + scanner.getHeader().entriesLength();
        if (offset == end) {
            return;
        }
        long firstIndex = Entries.getIndex(buffer, offset);
        if (firstIndex <= index.getBaseIndex() || firstIndex > index.getLastIndex() + 1) {
            throw new CorruptLogException("the batch at position " + position + " starts at entry " + firstIndex
                    + ", after entry " + index.getLastIndex());
        }
        index.truncate(firstIndex);
        index.addBatch(firstIndex, position);
        for (; offset < end; offset += Entries.getEncodedLength(buffer, offset)) {
            index.append(Entries.getTerm(buffer, offset), Entries.getTimestampNs(buffer, offset));
        }
    }

    /** A batch is written only after its predecessor is durable, so a later one proves that the damage is no torn write. */
    private void requireNoLaterBatch(BatchScanner scanner, long endPosition) throws CorruptLogException {
        for (long position = endPosition; position < allocatedPosition; position += DiskFile.BLOCK_SIZE) {
            if (scanner.loadBatch(position, allocatedPosition)) {
                throw new CorruptLogException("the batch at position " + endPosition + " in "
                        + SegmentFiles.getPath(endPosition / limits.segmentBytes()) + " is damaged");
            }
        }
    }
}
