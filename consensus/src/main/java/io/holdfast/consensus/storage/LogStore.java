package io.holdfast.consensus.storage;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.Worker;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log and hard state. Changes take effect in memory at once, and {@link #flush} makes them durable in the
 * background, one batch at a time. The log holds the entries after {@link #getBaseIndex} up to {@link #getLastIndex}.
 */
public final class LogStore {
    /** Encoded entries from a peer, and the term of the entry before them. */
    private record Repair(long previousTerm, DirectBuffer entries) {}

    private final Environment environment;
    private final StorageLimits limits;
    private final ScrubCounters counters = new ScrubCounters();
    private final LogIndex index;
    private final Fragments fragments;
    private final LogGaps gaps;
    private final EntryCache cache;
    private final BatchWriter writer;
    private final SegmentAllocator allocator;
    private final Worker readWorker;
    private final Worker checkpointWorker;
    private final CheckpointFile checkpointFile;
    private final LogScrub scrub;
    private final EntryRange range = new EntryRange();

    private Checkpoint checkpoint;
    private HardState hardState;
    private long commitIndex;
    private long submittedIndex;
    private long durableIndex;
    private long minWritePosition;
    private boolean isHardStateDirty;
    private boolean isHardStateInFlight;
    private boolean isSuspended;
    private long writeStartNs;
    private long writeIntervalNs;
    private LongConsumer writeListener = _ -> {};
    private @Nullable String loss;
    private @Nullable Repair pendingRepair;
    private @Nullable LogIndex repairInFlight;

    /**
     * Recovers the log from disk, which blocks.
     *
     * @param isFormatted whether the data directory was formatted, so that it must hold a log
     * @param hasPeers false makes it throw for damage that only a peer could repair
     */
    public LogStore(Environment environment, StorageLimits limits, boolean isFormatted, boolean hasPeers) {
        this.environment = environment;
        this.limits = limits;
        LogRecovery.Result recovered = new LogRecovery(environment, limits, counters, hasPeers).recoverLog(isFormatted);
        checkpoint = recovered.checkpoint();
        index = recovered.index();
        fragments = recovered.fragments();
        gaps = recovered.gaps();
        hardState = recovered.hardState();
        commitIndex = recovered.commitIndex();
        loss = recovered.loss();
        cache = new EntryCache(limits);
        resetLogEnd();
        allocator = new SegmentAllocator(environment, limits, checkpoint, recovered.writePosition());
        readWorker = environment.createWorker("raft-reader");
        checkpointWorker = environment.createWorker("raft-checkpoint");
        checkpointFile = new CheckpointFile(environment.getDisk());
        writer = new BatchWriter(
                environment, limits, checkpoint.logId(), recovered.writePosition(), this::onBatchDurable);
        FileCheck fileCheck =
                new FileCheck(environment.getDisk(), limits, checkpointWorker, counters, this::onSegmentLost);
        scrub = new LogScrub(
                environment,
                index,
                this::getDurableIndex,
                createCursor(1),
                counters,
                () -> fileCheck.startCheck(checkpoint, writer.getPosition(), allocator.getAllocatedPosition()));
    }

    /** The reader loads {@code chunkCount} chunks from disk at a time. */
    public LogReader createReader(int chunkCount) {
        return new LogReader(index, cache, createCursor(chunkCount), environment.getClock());
    }

    public RepairReader createRepairReader() {
        return new RepairReader(index, fragments, cache, createCursor(1), limits);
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
        hardState = hardState.withReplacement(isReplacement);
        if (!isReplacement && loss != null) {
            loss = null;
            counters.onRepaired();
        }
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
        return index.getLastTerm();
    }

    public long getLastTimestampNs() {
        return index.getLastTimestampNs();
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    /** Returns the last entry that is known to be committed and does not lie in a gap before the base. */
    public long getCommitIndex() {
        return commitIndex < getBaseIndex() ? getSnapshot().index() : commitIndex;
    }

    public void advanceCommitIndex(long entryIndex) {
        if (entryIndex > getLastIndex()) {
            throw new IllegalStateException("commit of entry " + entryIndex + " with lastIndex " + getLastIndex());
        }
        commitIndex = Math.max(commitIndex, entryIndex);
    }

    public long getEntryTerm(long entryIndex) {
        return entryIndex == getSnapshot().index() ? getSnapshot().term() : index.getTerm(entryIndex);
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
        return index.getStartPosition(toIndex) - index.getStartPosition(fromIndex);
    }

    /** Returns false if the cache is full of entries that are not yet durable. */
    public boolean append(long term, long timestampNs, DirectBuffer payload, int offset, int length) {
        if (!cache.append(durableIndex, term, timestampNs, payload, offset, length)) {
            return false;
        }
        index.append(term, timestampNs);
        return true;
    }

    /** Removes the entries from {@code entryIndex} on. The removal becomes durable with the next batch. */
    public void truncate(long entryIndex) {
        if (entryIndex <= commitIndex) {
            throw new IllegalStateException("truncation at " + entryIndex + " with commitIndex " + commitIndex);
        }
        index.truncate(entryIndex);
        cache.truncate(entryIndex);
        gaps.onEntriesRemoved();
        submittedIndex = Math.min(submittedIndex, entryIndex - 1);
        durableIndex = Math.min(durableIndex, entryIndex - 1);
    }

    public void doWork(long nowNs) {
        flush();
        allocator.doWork(nowNs, writer.getPosition() + limits.getMaxBatchBytes());
        scrub.doWork(nowNs);
    }

    /** Starts to write what has changed, unless a write is running. */
    public void flush() {
        boolean hasChanged = submittedIndex < getLastIndex() || isHardStateDirty;
        if (writer.isBusy() || isSuspended || (pendingRepair == null && (!hasChanged || isAwaitingRepair()))) {
            return;
        }
        if (isWriteDeferred()) {
            environment.requestWakeUp(writeStartNs + writeIntervalNs);
            return;
        }
        writer.skipTo(minWritePosition);
        // A blank block always follows the last batch, as the proof that no later one was lost.
        if (writer.getPosition() + limits.getMaxBatchBytes() >= allocator.getAllocatedPosition()) {
            return;
        }
        long previousTerm = pendingRepair == null ? addNewEntries() : addRepairedEntries(pendingRepair);
        isHardStateInFlight = isHardStateDirty;
        isHardStateDirty = false;
        writeStartNs = environment.getClock().getNanoTime();
        writer.submit(
                previousTerm,
                hardState,
                Math.min(commitIndex, submittedIndex),
                submittedIndex,
                index.getTerm(submittedIndex));
    }

    /** Makes new entries wait until {@code intervalNs} after the previous write, or until they fill half a batch. */
    public void setWriteIntervalNs(long intervalNs) {
        writeIntervalNs = intervalNs;
        writeStartNs = environment.getClock().getNanoTime();
    }

    private boolean isWriteDeferred() {
        return writeIntervalNs > 0
                && pendingRepair == null
                && !isHardStateDirty
                && cache.countBytesFrom(submittedIndex + 1) < limits.maxEntryLength()
                && environment.getClock().getNanoTime() - writeStartNs < writeIntervalNs;
    }

    /** Fills the next batch, and returns the term of the entry before its first. */
    private long addNewEntries() {
        long previousTerm = index.getTerm(submittedIndex);
        if (submittedIndex < getLastIndex()) {
            index.addBatch(submittedIndex + 1, writer.getPosition());
        }
        while (submittedIndex < getLastIndex()) {
            cache.read(submittedIndex + 1, writer.getRemainingBytes(), range);
            if (range.getLength() > writer.getRemainingBytes()) {
                break;
            }
            writer.addEntries(range.getBuffer(), range.getOffset(), range.getLength());
            submittedIndex = range.getLastIndex();
        }
        return previousTerm;
    }

    private long addRepairedEntries(Repair repair) {
        DirectBuffer entries = repair.entries();
        repairInFlight =
                new LogIndex(limits, Entries.getIndex(entries, 0) - 1, repair.previousTerm(), writer.getPosition());
        repairInFlight.appendEntries(entries, 0, entries.capacity());
        writer.addEntries(entries, 0, entries.capacity());
        pendingRepair = null;
        return repair.previousTerm();
    }

    /** {@code listener} takes the duration of each write, from its submission until the event loop sees it durable. */
    public void setWriteListener(LongConsumer listener) {
        writeListener = listener;
    }

    private void onBatchDurable() {
        writeListener.accept(environment.getClock().getNanoTime() - writeStartNs);
        durableIndex = submittedIndex;
        isHardStateInFlight = false;
        if (repairInFlight != null) {
            gaps.onFragmentStored(repairInFlight, checkpoint.baseIndex());
            repairInFlight = null;
        }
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
     * retainedIndex}, except for a quarter of {@code cycleBytes}, the expected growth until the next snapshot. It also
     * drops the damaged entries that the snapshot covers.
     */
    public void compact(Snapshot snapshot, long transferId, long retainedIndex, long cycleBytes, Runnable onDurable) {
        if (snapshot.index() > durableIndex || !hasEntry(snapshot.index(), snapshot.term())) {
            throw new IllegalStateException("snapshot at entry " + snapshot.index() + " of term " + snapshot.term()
                    + " lies outside the log from baseIndex " + getBaseIndex() + " to durableIndex " + durableIndex);
        }
        index.advanceBase(index.findBaseIndex(Math.min(retainedIndex, snapshot.index()), cycleBytes / 4));
        long gapEnd = gaps.findGapEnd(snapshot.index());
        index.advanceBase(gapEnd);
        // The gap may include the last batch, so a new one records the hard state and the log's end.
        isHardStateDirty |= gapEnd > 0;
        writeCheckpoint(snapshot, transferId, cycleBytes, onDurable);
    }

    /** Starts no more writes until a {@link #replaceLog} is durable. */
    public void suspendWrites() {
        isSuspended = true;
    }

    /** Tells whether the caller must not append, vote or acknowledge. */
    public boolean isSuspended() {
        return isSuspended || isAwaitingRepair();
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
        if (!isSuspended || writer.isBusy() || snapshot.index() < commitIndex) {
            throw new IllegalStateException(
                    "replacement by the snapshot at entry " + snapshot.index() + " with commitIndex " + commitIndex
                            + ", isSuspended " + isSuspended + " and isWriting " + writer.isBusy());
        }
        index.reset(snapshot.index(), snapshot.term(), snapshot.timestampNs(), writer.getPosition());
        commitIndex = snapshot.index();
        resetLogEnd();
        writeCheckpoint(snapshot, transferId, cycleBytes, () -> {
            isSuspended = false;
            onDurable.run();
        });
    }

    /** Returns the entries that a peer should supply next, or null. It stays the same object until it changes. */
    public @Nullable LogGap getGap() {
        return gaps.getGap();
    }

    /** Describes the damage that has made this replica a replacement, or returns null. */
    public @Nullable String getLoss() {
        return loss;
    }

    public ScrubCounters getCounters() {
        return counters;
    }

    /** Appends a peer's copy of the last entries of {@link #getGap} to the segments. The damaged blocks stay as they are. */
    public void storeRepair(long previousTerm, DirectBuffer buffer, int offset, int length) {
        byte[] entries = new byte[length];
        buffer.getBytes(offset, entries);
        pendingRepair = new Repair(previousTerm, new UnsafeBuffer(entries));
        flush();
    }

    public boolean isStoringRepair() {
        return pendingRepair != null || repairInFlight != null;
    }

    /** Gives up the entries from the first missing one on, and becomes a replacement. The log must await a repair. */
    public void truncateAtGap() {
        fragments.assemblePrefix(index, checkpoint, writer.getPosition());
        commitIndex = checkpoint.snapshot().index();
        resetLogEnd();
        gaps.onEntriesRemoved();
        gaps.updateBaseGap(checkpoint.baseIndex());
        setReplacement(true);
    }

    long getEndPosition() {
        return writer.getPosition();
    }

    private DiskCursor createCursor(int chunkCount) {
        int loadBytes = chunkCount * limits.getChunkBytes();
        SegmentFiles files = new SegmentFiles(environment.getDisk(), limits);
        BatchScanner scanner = new BatchScanner(files, limits, checkpoint.logId(), loadBytes);
        return new DiskCursor(this, gaps, readWorker, scanner, limits, loadBytes);
    }

    private void resetLogEnd() {
        submittedIndex = index.getLastIndex();
        durableIndex = submittedIndex;
        cache.reset(durableIndex + 1);
    }

    /** The lost segment may have held the last batch, so a new one records the hard state and the log's end. */
    private void onSegmentLost(long usablePosition) {
        minWritePosition = usablePosition;
        isHardStateDirty = true;
    }

    private void writeCheckpoint(Snapshot snapshot, long transferId, long cycleBytes, Runnable onDurable) {
        long baseIndex = index.getBaseIndex();
        long startPosition = index.getStartPosition(baseIndex);
        if (startPosition < checkpoint.startPosition() || startPosition > writer.getPosition()) {
            throw new IllegalStateException("startPosition " + startPosition + " lies outside the log from "
                    + checkpoint.startPosition() + " to " + writer.getPosition());
        }
        Checkpoint written = new Checkpoint(
                checkpoint.logId(),
                limits.segmentBytes(),
                startPosition,
                baseIndex,
                index.getTerm(baseIndex),
                hardState,
                snapshot,
                transferId);
        checkpoint = written;
        fragments.clear();
        gaps.onEntriesRemoved();
        gaps.updateBaseGap(baseIndex);
        checkpointWorker.submit(new CallbackTask(() -> checkpointFile.write(written), () -> {
            allocator.release(startPosition, cycleBytes);
            onDurable.run();
        }));
    }
}
