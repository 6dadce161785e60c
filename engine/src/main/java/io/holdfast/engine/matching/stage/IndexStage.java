package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.SharedCounter;
import io.holdfast.engine.pipeline.Stage;

/** Owns the hash index of the ClOrdIDs: looks a group's hashes up before matching, and inserts new ClOrdIDs after it. */
final class IndexStage extends Stage {
    /** A power of two. */
    static final int MAX_PENDING_INSERTIONS = 4096;

    /** A ring of {@link HashIndex#toEntry} values that the match stage writes. */
    final long[] insertions = new long[MAX_PENDING_INSERTIONS];

    final SharedCounter queuedInsertionCount = new SharedCounter();
    final HashIndex index;

    private final PrefetchQueue queue = new PrefetchQueue(4 * RequestGroup.MAX_SIZE);
    private final RequestGroupRing ring;
    private long insertionCount;
    private long removalCount;

    IndexStage(StateMemory memory, RequestGroupRing ring) {
        this.index = new HashIndex(memory, "matching.clOrdIds");
        this.ring = ring;
    }

    static int toInsertionSlot(long sequence) {
        return (int) sequence & (MAX_PENDING_INSERTIONS - 1);
    }

    @Override
    protected boolean hasWork() {
        return ring.resolvedCount.getValue() < ring.decodedCount.getValue();
    }

    @Override
    protected void runStep() {
        long sequence = ring.resolvedCount.getValue();
        resolveGroup(ring.getGroup(sequence));
        ring.resolvedCount.setValue(sequence + 1);
    }

    /** Requires the lock, as the following methods do. */
    void resolveGroup(RequestGroup group) {
        long queuedCount = queuedInsertionCount.getValue();
        prefetchBuckets(group, (int) (queuedCount - insertionCount));
        insertEntries(queuedCount);
        int targetCount = 0;
        for (int request = 0; request < group.size; request++) {
            int hash = group.getClOrdIdHash(request);
            int origHash = group.getOrigClOrdIdHash(request);
            long candidates = index.findCandidates(hash);
            long origCandidates = origHash == hash ? candidates : index.findCandidates(origHash);
            group.candidates[2 * request] = candidates;
            group.candidates[2 * request + 1] = origCandidates;
            int target = (int) origCandidates & Integer.MAX_VALUE;
            group.targetClOrdIds[targetCount] = target;
            targetCount += Integer.signum(target);
        }
        group.targetCount = targetCount;
        group.insertionCount = insertionCount;
        group.removalCount = removalCount;
    }

    void insertEntries(long endSequence) {
        for (long sequence = insertionCount; sequence < endSequence; sequence++) {
            index.addEntry(insertions[toInsertionSlot(sequence)]);
        }
        insertionCount = endSequence;
    }

    /** Returns the count of removals so far. */
    long removeHandle(int hash, int handle) {
        index.removeHandle(hash, handle);
        return countRemoval();
    }

    long countRemoval() {
        return ++removalCount;
    }

    private void prefetchBuckets(RequestGroup group, int pendingCount) {
        for (int request = 0; request < group.size; request++) {
            index.prefetchHomeBucket(group.getClOrdIdHash(request), queue);
            index.prefetchHomeBucket(group.getOrigClOrdIdHash(request), queue);
        }
        for (int pending = 0; pending < pendingCount; pending++) {
            index.prefetchHomeBucket(HashIndex.getHash(insertions[toInsertionSlot(insertionCount + pending)]), queue);
        }
        index.prefetchSplits(pendingCount, queue);
        queue.readLines();
        for (int request = 0; request < group.size; request++) {
            index.prefetchOverflowBucket(group.getClOrdIdHash(request), queue);
            index.prefetchOverflowBucket(group.getOrigClOrdIdHash(request), queue);
        }
        index.prefetchSplitOverflows(pendingCount, queue);
        queue.readLines();
    }
}
