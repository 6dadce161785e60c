package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.SharedCounter;
import io.holdfast.engine.pipeline.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Owns the hash index of the ClOrdIDs, and the keys of the evicted ones. It looks a group's hashes up before matching, and applies
 * matching's changes after it. A key joins the evicted ones no later than it leaves the index, so a lookup misses none.
 */
final class IndexStage extends Stage {
    /** A power of two. */
    static final int MAX_PENDING_CHANGES = 8192;

    /** Marks the handle of a change that removes its entry. */
    static final int REMOVAL_FLAG = Integer.MIN_VALUE;

    private static final int CHANGES_PER_PREFETCH = 128;

    /** A ring of {@link HashIndex#toEntry} values that the match stage writes. */
    final long[] changes = new long[MAX_PENDING_CHANGES];

    final SharedCounter queuedChangeCount = new SharedCounter();
    final EvictedKeyQueue keyQueue = new EvictedKeyQueue();
    final HashIndex index;

    /** Null while there are none, or while they are being loaded. */
    @Nullable
    EvictedKeys evictedKeys;

    private final PrefetchQueue queue = new PrefetchQueue(4 * Math.max(RequestGroup.MAX_SIZE, CHANGES_PER_PREFETCH));
    private final RequestGroupRing ring;
    private long changeCount;
    private long invalidationCount;

    IndexStage(StateMemory memory, RequestGroupRing ring) {
        this.index = new HashIndex(memory, "matching.clOrdIds");
        this.ring = ring;
        // No helper runs this stage until a snapshot has captured the index.
        index.prioritizeCapture();
    }

    static int toChangeSlot(long sequence) {
        return (int) sequence & (MAX_PENDING_CHANGES - 1);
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
        applyChanges();
        prefetchLookups(group);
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
        EvictedKeys keys = evictedKeys;
        for (int request = 0; request < group.size; request++) {
            group.mayBeEvicted[request] = keys != null && keys.mayContain(group.getClOrdIdLongHash(request));
        }
        group.targetCount = targetCount;
        group.evictedKeyCount = keyQueue.getDrainedCount();
        group.changeCount = changeCount;
        group.invalidationCount = invalidationCount;
    }

    /** The match stage publishes its keys before its changes, and this reads them in the opposite order. */
    void applyChanges() {
        long endSequence = queuedChangeCount.getValue();
        if (evictedKeys != null) {
            keyQueue.drainKeys(evictedKeys);
        }
        for (long sequence = changeCount; sequence < endSequence; ) {
            int count = (int) Math.min(CHANGES_PER_PREFETCH, endSequence - sequence);
            prefetchChanges(sequence, count);
            for (long batchEnd = sequence + count; sequence < batchEnd; sequence++) {
                long change = changes[toChangeSlot(sequence)];
                if ((int) change > 0) {
                    index.addEntry(change);
                } else {
                    index.removeHandle(HashIndex.getHash(change), (int) change ^ REMOVAL_FLAG);
                }
            }
        }
        changeCount = endSequence;
    }

    /** Returns the count of invalidations so far. */
    long countInvalidation() {
        return ++invalidationCount;
    }

    private void prefetchChanges(long firstSequence, int count) {
        for (int offset = 0; offset < count; offset++) {
            index.prefetchHomeBucket(HashIndex.getHash(changes[toChangeSlot(firstSequence + offset)]), queue);
        }
        index.prefetchSplits(count, queue);
        queue.readLines();
        for (int offset = 0; offset < count; offset++) {
            index.prefetchOverflowBucket(HashIndex.getHash(changes[toChangeSlot(firstSequence + offset)]), queue);
        }
        index.prefetchSplitOverflows(count, queue);
        queue.readLines();
    }

    private void prefetchLookups(RequestGroup group) {
        for (int request = 0; request < group.size; request++) {
            index.prefetchHomeBucket(group.getClOrdIdHash(request), queue);
            index.prefetchHomeBucket(group.getOrigClOrdIdHash(request), queue);
        }
        EvictedKeys keys = evictedKeys;
        for (int request = 0; keys != null && request < group.size; request++) {
            keys.prefetchLookup(group.getClOrdIdLongHash(request), queue);
        }
        queue.readLines();
        for (int request = 0; request < group.size; request++) {
            index.prefetchOverflowBucket(group.getClOrdIdHash(request), queue);
            index.prefetchOverflowBucket(group.getOrigClOrdIdHash(request), queue);
        }
        queue.readLines();
    }
}
