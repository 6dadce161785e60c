package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.table.HashIndex;
import java.util.function.IntPredicate;

/**
 * The match stage's view of the index that the {@link IndexStage} owns. A lookup combines the candidates that the stage
 * found with the insertions since. Without valid candidates it takes the stage's lock, and keeps it until {@link #unlock}.
 * Either way the result and the index's bytes are those of a single thread.
 */
public final class ClOrdIdIndex {
    private static final int RECENT_BUCKET_COUNT = 8192;

    private final IndexStage stage;
    private final long[] insertions;

    // Chains of the recent insertions by hash, as the low bits of their sequences. A chain is never cleared: it ends
    // where
    // the age stops rising or is out of range.
    private final char[] latestInBucket = new char[RECENT_BUCKET_COUNT];
    private final char[] previousInBucket = new char[IndexStage.MAX_PENDING_INSERTIONS];

    private long insertionCount;
    private long removalCount;

    /** The stage has applied at least this many insertions. */
    private long appliedInsertionCount;

    private boolean isLocked;

    /** Keeps the compiler from removing the reads of {@link #startGroup}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    // What the stage found for the current request, and the counts at that time.
    private int clOrdIdHash;
    private int origClOrdIdHash;
    private long clOrdIdCandidates = HashIndex.TOO_MANY_CANDIDATES;
    private long origClOrdIdCandidates = HashIndex.TOO_MANY_CANDIDATES;
    private long resolvedInsertionCount;
    private long resolvedRemovalCount;

    ClOrdIdIndex(IndexStage stage) {
        this.stage = stage;
        this.insertions = stage.insertions;
    }

    /** Looks the group up again if its candidates are no longer valid. */
    public void startGroup(RequestGroup group) {
        if (!areCandidatesValid(group.insertionCount, group.removalCount)) {
            lockIndex();
            stage.resolveGroup(group);
            unlock();
        }
        appliedInsertionCount = Math.max(appliedInsertionCount, group.insertionCount);
        int sum = 0;
        for (int index = 0; index < group.size; index++) {
            sum += latestInBucket[group.getClOrdIdHash(index) & (RECENT_BUCKET_COUNT - 1)];
        }
        prefetchChecksum += sum;
    }

    void startRequest(RequestGroup group, int index) {
        clOrdIdHash = group.getClOrdIdHash(index);
        origClOrdIdHash = group.getOrigClOrdIdHash(index);
        clOrdIdCandidates = group.candidates[2 * index];
        origClOrdIdCandidates = group.candidates[2 * index + 1];
        resolvedInsertionCount = group.insertionCount;
        resolvedRemovalCount = group.removalCount;
    }

    /** Returns false only if {@link #findHandle} would return 0, and does so for nearly every new ClOrdID of a request. */
    public boolean mayContain(int hash) {
        return hash != clOrdIdHash
                || clOrdIdCandidates != 0
                || !areCandidatesValid(resolvedInsertionCount, resolvedRemovalCount)
                || getAge(latestInBucket[hash & (RECENT_BUCKET_COUNT - 1)]) < insertionCount - resolvedInsertionCount;
    }

    /** Returns the only handle that was added with {@code hash} and satisfies {@code hasKey}, or 0. */
    public int findHandle(int hash, IntPredicate hasKey) {
        long candidates = getCandidates(hash);
        if (candidates == HashIndex.TOO_MANY_CANDIDATES
                || !areCandidatesValid(resolvedInsertionCount, resolvedRemovalCount)) {
            return lockIndex().findHandle(hash, hasKey);
        }
        for (; candidates != 0; candidates >>>= Integer.SIZE) {
            int handle = (int) candidates ^ (hash & Integer.MIN_VALUE);
            if (handle > 0 && hasKey.test(handle)) {
                return handle;
            }
        }
        int age = getAge(latestInBucket[hash & (RECENT_BUCKET_COUNT - 1)]);
        return age < insertionCount - resolvedInsertionCount ? findRecentHandle(hash, age, hasKey) : 0;
    }

    public void addHandle(int hash, int handle) {
        if (insertionCount - appliedInsertionCount == IndexStage.MAX_PENDING_INSERTIONS) {
            lockIndex();
        }
        int slot = IndexStage.toInsertionSlot(insertionCount);
        int bucket = hash & (RECENT_BUCKET_COUNT - 1);
        insertions[slot] = HashIndex.toEntry(hash, handle);
        previousInBucket[slot] = latestInBucket[bucket];
        latestInBucket[bucket] = (char) insertionCount++;
    }

    /** Does nothing if the entry is absent. */
    public void removeHandle(int hash, int handle) {
        lockIndex();
        removalCount = stage.removeHandle(hash, handle);
    }

    /** Makes the groups in flight look their hashes up again. */
    public void invalidateCandidates() {
        lockIndex();
        removalCount = stage.countRemoval();
    }

    /** Returns the index, with every insertion applied. */
    public HashIndex lockIndex() {
        if (!isLocked) {
            stage.lock();
            isLocked = true;
        }
        stage.queuedInsertionCount.setValue(insertionCount);
        stage.insertEntries(insertionCount);
        appliedInsertionCount = insertionCount;
        return stage.index;
    }

    /** Passes the index and the queued insertions to the stage. */
    void unlock() {
        stage.queuedInsertionCount.setValue(insertionCount);
        if (isLocked) {
            isLocked = false;
            stage.unlock();
        }
    }

    /** A removed handle may be in use for another text by now. */
    private boolean areCandidatesValid(long insertionCountAtLookup, long removalCountAtLookup) {
        return removalCountAtLookup == removalCount
                && insertionCount - insertionCountAtLookup <= IndexStage.MAX_PENDING_INSERTIONS;
    }

    private long getCandidates(int hash) {
        if (HashIndex.shareCandidates(hash, clOrdIdHash)) {
            return clOrdIdCandidates;
        }
        return HashIndex.shareCandidates(hash, origClOrdIdHash) ? origClOrdIdCandidates : HashIndex.TOO_MANY_CANDIDATES;
    }

    private int findRecentHandle(int hash, int firstAge, IntPredicate hasKey) {
        for (int age = firstAge, previousAge = -1;
                age > previousAge && age < insertionCount - resolvedInsertionCount; ) {
            int slot = IndexStage.toInsertionSlot(insertionCount - 1 - age);
            long entry = insertions[slot];
            if (HashIndex.getHash(entry) == hash && hasKey.test((int) entry)) {
                return (int) entry;
            }
            previousAge = age;
            age = getAge(previousInBucket[slot]);
        }
        return 0;
    }

    /** Returns how many insertions have followed the one whose sequence ends in {@code lowBits}. */
    private int getAge(char lowBits) {
        return (char) (insertionCount - 1 - lowBits);
    }
}
