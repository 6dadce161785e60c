package io.holdfast.consensus.storage;

import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log and hard state. Changes take effect in memory at once, and {@link #flush} makes them durable in the
 * background, one batch at a time. The log holds the entries after {@link #getBaseIndex} up to {@link #getLastIndex}.
 */
public final class LogStore {
    private final Environment environment;
    private final StorageLimits limits;
    private final LogIndex index;
    private final EntryCache cache;
    private final BatchWriter writer;
    private final SegmentAllocator allocator;
    private final Worker readWorker;
    private final Worker checkpointWorker;
    private final CheckpointFile checkpointFile;
    private final EntryRange range = new EntryRange();

    private Checkpoint checkpoint;
    private HardState hardState;
    private long commitIndex;
    private long submittedIndex;
    private long durableIndex;
    private boolean isHardStateDirty;
    private boolean isHardStateInFlight;
    private boolean isSuspended;
    private long writeStartNs;
    private LongConsumer writeListener = _ -> {};
    private @Nullable String corruption;

    /** Recovers the log from disk, which blocks. */
    public LogStore(Environment environment, StorageLimits limits, boolean isNewCluster, boolean hasPeers) {
        this.environment = environment;
        this.limits = limits;
        index = new LogIndex(limits);
        LogRecovery.Result recovered = new LogRecovery(environment, limits, index).recoverLog(isNewCluster, hasPeers);
        checkpoint = recovered.checkpoint();
        hardState = recovered.hardState();
        commitIndex = recovered.commitIndex();
        submittedIndex = index.getLastIndex();
        durableIndex = submittedIndex;
        cache = new EntryCache(limits);
        cache.reset(durableIndex + 1);
        allocator = new SegmentAllocator(environment, limits, checkpoint.startPosition(), recovered.endPosition());
        readWorker = environment.createWorker("raft-reader");
        checkpointWorker = environment.createWorker("raft-checkpoint");
        checkpointFile = new CheckpointFile(environment.getDisk());
        writer =
                new BatchWriter(environment, limits, checkpoint.logId(), recovered.endPosition(), this::onBatchDurable);
    }

    /** The reader loads {@code chunkCount} chunks from disk at a time. */
    public LogReader createReader(int chunkCount) {
        int loadBytes = chunkCount * limits.getChunkBytes();
        SegmentFiles files = new SegmentFiles(environment.getDisk(), limits);
        BatchScanner scanner = new BatchScanner(files, limits, checkpoint.logId(), loadBytes);
        return new LogReader(this, index, cache, readWorker, scanner, limits, loadBytes);
    }

    public HardState getHardState() {
        return hardState;
    }

    /** Raises the term without a write of its own: it promises nothing until a vote or an entry is stored with it. */
    public void advanceTerm(long term) {
        hardState = new HardState(term, HardState.NO_VOTE, hardState.isReplacement());
    }

    public void setVote(int votedFor) {
        hardState = new HardState(hardState.term(), votedFor, hardState.isReplacement());
        isHardStateDirty = true;
    }

    public void setReplacement(boolean isReplacement) {
        isHardStateDirty |= isReplacement != hardState.isReplacement();
        hardState = new HardState(hardState.term(), hardState.votedFor(), isReplacement);
    }

    public boolean isVoteDurable() {
        return !isHardStateDirty && !isHardStateInFlight;
    }

    public long getBaseIndex() {
        return index.getBaseIndex();
    }

    public long getLastIndex() {
        return index.getLastIndex();
    }

    public long getLastTerm() {
        return index.getTerm(index.getLastIndex());
    }

    public long getLastTimestampNs() {
        return index.getLastTimestampNs();
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public void advanceCommitIndex(long entryIndex) {
        commitIndex = Math.max(commitIndex, entryIndex);
    }

    public long getEntryTerm(long entryIndex) {
        return index.getTerm(entryIndex);
    }

    /** Returns the first index that has the same term as {@code entryIndex}. */
    public long getTermStartIndex(long entryIndex) {
        return index.getTermStartIndex(entryIndex);
    }

    public boolean hasEntry(long entryIndex, long term) {
        return index.hasEntry(entryIndex, term);
    }

    /** Tells whether the entries after {@code entryIndex} are so few that the next append cannot evict them. */
    public boolean isNearEnd(long entryIndex) {
        return cache.isNearEnd(entryIndex + 1);
    }

    /** Returns about how many bytes of disk lie between two entries. */
    public long getBytesBetween(long fromIndex, long toIndex) {
        return index.getPosition(toIndex) - index.getPosition(fromIndex);
    }

    /** Returns for how long the current write has been running, or 0 if there is none. */
    public long getWriteAgeNs(long nowNs) {
        return writer.isBusy() ? nowNs - writeStartNs : 0;
    }

    /** Returns false if the cache is full of entries that are not yet durable. */
    public boolean append(long term, long timestampNs, DirectBuffer payload, int offset, int length) {
        if (!cache.append(durableIndex, term, timestampNs, payload, offset, length)) {
            return false;
        }
        index.append(term, timestampNs);
        return true;
    }

    /** Removes the entries from {@code entryIndex} on. The removal becomes durable with the next appended entry. */
    public void truncate(long entryIndex) {
        if (entryIndex <= commitIndex) {
            throw new IllegalStateException("truncation at " + entryIndex + " with commitIndex " + commitIndex);
        }
        index.truncate(entryIndex);
        cache.truncate(entryIndex);
        submittedIndex = Math.min(submittedIndex, entryIndex - 1);
        durableIndex = Math.min(durableIndex, entryIndex - 1);
    }

    public void doWork(long nowNs) {
        flush();
        allocator.doWork(nowNs, writer.getPosition() + limits.getMaxBatchBytes());
    }

    /** Starts to write what has changed, unless a write is running. */
    public void flush() {
        if (writer.isBusy()
                || isSuspended
                || (submittedIndex == getLastIndex() && !isHardStateDirty)
                || writer.getPosition() + limits.getMaxBatchBytes() > allocator.getAllocatedPosition()) {
            return;
        }
        if (submittedIndex < getLastIndex()) {
            index.addBatch(submittedIndex + 1, writer.getPosition());
        }
        while (submittedIndex < getLastIndex()) {
            cache.read(submittedIndex + 1, writer.getRemainingBytes(), range);
            if (range.getLength() > writer.getRemainingBytes()) {
                break;
            }
            writer.addEntries(range);
            submittedIndex = range.getLastIndex();
        }
        isHardStateInFlight = isHardStateDirty;
        isHardStateDirty = false;
        writeStartNs = environment.getClock().getNanoTime();
        writer.submit(hardState, Math.min(commitIndex, submittedIndex));
    }

    /** {@code listener} takes the duration of each write, from its submission until the event loop sees it durable. */
    public void setWriteListener(LongConsumer listener) {
        writeListener = listener;
    }

    private void onBatchDurable() {
        writeListener.accept(environment.getClock().getNanoTime() - writeStartNs);
        durableIndex = submittedIndex;
        isHardStateInFlight = false;
        flush();
    }

    public Snapshot getSnapshot() {
        return checkpoint.snapshot();
    }

    /** Returns the transfer that downloaded the snapshot, or 0 if it was taken here. */
    public long getTransferId() {
        return checkpoint.transferId();
    }

    /**
     * Makes {@code snapshot}, whose entries must be durable, the current one. Drops the log before {@code
     * retainedIndex}, except for a quarter of {@code cycleBytes}, the expected growth until the next snapshot.
     */
    public void compact(Snapshot snapshot, long retainedIndex, long cycleBytes, Runnable onDurable) {
        index.compact(Math.min(retainedIndex, snapshot.index()), cycleBytes / 4);
        long baseIndex = index.getBaseIndex();
        checkpoint = new Checkpoint(
                checkpoint.logId(),
                limits.segmentBytes(),
                index.getStartPosition(),
                baseIndex,
                index.getTerm(baseIndex),
                hardState,
                snapshot,
                0);
        checkpointWorker.submit(new CheckpointTask(checkpoint, cycleBytes, onDurable));
    }

    /** Starts no more writes until a {@link #replaceLog} is durable. Meanwhile the caller must not append, vote or acknowledge. */
    public void suspendWrites() {
        isSuspended = true;
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    /** Tells whether entries between the snapshot and the log's base are missing. */
    public boolean isAwaitingRepair() {
        return index.getBaseIndex() > checkpoint.snapshot().index();
    }

    public boolean isWriting() {
        return writer.isBusy();
    }

    /** Replaces the whole log with {@code snapshot}. The log must be suspended and not writing. */
    public void replaceLog(Snapshot snapshot, long transferId, long cycleBytes, Runnable onDurable) {
        checkpoint = new Checkpoint(
                checkpoint.logId(),
                limits.segmentBytes(),
                writer.getPosition(),
                snapshot.index(),
                snapshot.term(),
                hardState,
                snapshot,
                transferId);
        index.reset(checkpoint);
        cache.reset(snapshot.index() + 1);
        commitIndex = snapshot.index();
        submittedIndex = commitIndex;
        durableIndex = commitIndex;
        checkpointWorker.submit(new CheckpointTask(checkpoint, cycleBytes, () -> {
            isSuspended = false;
            onDurable.run();
        }));
    }

    /** Records that confirmed data is damaged, for {@link #pollCorruption}. */
    public void reportCorruption(String description) {
        corruption = description;
    }

    public @Nullable String pollCorruption() {
        String description = corruption;
        corruption = null;
        return description;
    }

    long getEndPosition() {
        return writer.getPosition();
    }

    private final class CheckpointTask implements Worker.Task {
        private final Checkpoint content;
        private final long cycleBytes;
        private final Runnable onDurable;

        CheckpointTask(Checkpoint content, long cycleBytes, Runnable onDurable) {
            this.content = content;
            this.cycleBytes = cycleBytes;
            this.onDurable = onDurable;
        }

        @Override
        public void run() {
            checkpointFile.write(content);
        }

        @Override
        public void onComplete() {
            allocator.release(content.startPosition(), 2 * cycleBytes);
            onDurable.run();
        }
    }
}
