package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.table.HashIndex;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The match stage's view of the index that the {@link IndexStage} owns. A lookup combines the candidates that the stage
 * found with the insertions since. Without valid candidates it takes the stage's lock, and keeps it until {@link #unlock}.
 * Either way the result and the index's bytes are those of a single thread.
 */
public final class ClOrdIdIndex {
    private static final int RECENT_BUCKET_COUNT = 8192;

    private final IndexStage stage;
    private final long[] changes;
    private final EvictedKeyQueue.Writer keyWriter;

    // Chains of the recent insertions by hash, as the low bits of their sequences. A chain is never cleared: it ends
    // where the age stops rising or is out of range.
    private final char[] latestInBucket = new char[RECENT_BUCKET_COUNT];
    private final char[] previousInBucket = new char[IndexStage.MAX_PENDING_CHANGES];

    private long changeCount;
    private long invalidationCount;

    /** The stage has applied at least this many changes. */
    private long appliedChangeCount;

    private boolean isLocked;

    /** Keeps the compiler from removing the reads of {@link #startGroup}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    // What the stage found for the current request, and the counts at that time.
    private int clOrdIdHash;
    private long clOrdIdLongHash;
    private int origClOrdIdHash;
    private long clOrdIdCandidates = HashIndex.TOO_MANY_CANDIDATES;
    private long origClOrdIdCandidates = HashIndex.TOO_MANY_CANDIDATES;
    private boolean mayBeEvicted;
    private long resolvedChangeCount;
    private long resolvedKeyCount;
    private long resolvedInvalidationCount;

    ClOrdIdIndex(IndexStage stage) {
        this.stage = stage;
        this.changes = stage.changes;
        this.keyWriter = stage.keyQueue.new Writer();
    }

    /** Looks the group up again if its candidates are no longer valid. */
    public void startGroup(RequestGroup group) {
        if (!areCandidatesValid(group.changeCount, group.invalidationCount)) {
            lockIndex();
            stage.resolveGroup(group);
            unlock();
        }
        appliedChangeCount = Math.max(appliedChangeCount, group.changeCount);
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
        clOrdIdLongHash = group.getClOrdIdLongHash(index);
        mayBeEvicted = group.mayBeEvicted[index];
        resolvedKeyCount = group.evictedKeyCount;
        resolvedChangeCount = group.changeCount;
        resolvedInvalidationCount = group.invalidationCount;
    }

    /** Returns false only if {@link #findHandle} would return 0, and does so for nearly every new ClOrdID of a request. */
    public boolean mayContain(int hash) {
        return hash != clOrdIdHash
                || clOrdIdCandidates != 0
                || !areCandidatesValid(resolvedChangeCount, resolvedInvalidationCount)
                || getAge(latestInBucket[hash & (RECENT_BUCKET_COUNT - 1)]) < changeCount - resolvedChangeCount;
    }

    /**
     * Returns false only if no evicted key has {@code longHash}, and does so for nearly every new ClOrdID of a request. One that was
     * evicted since the stage's lookup was a candidate then, or is a recent insertion.
     */
    public boolean mayHaveEvicted(long longHash) {
        return longHash != clOrdIdLongHash
                || mayBeEvicted
                || !areCandidatesValid(resolvedChangeCount, resolvedInvalidationCount)
                || ((clOrdIdCandidates != 0 || hasRecentInsertion((int) longHash))
                        && keyWriter.mayHaveAdded(resolvedKeyCount, longHash));
    }

    /** Like {@link #mayHaveEvicted}, for any key. It waits for a helper's step, but leaves the queued changes to the helper. */
    public boolean lookUpEvictedKey(long longHash) {
        if (!isLocked) {
            stage.lock();
        }
        boolean isFound = Objects.requireNonNull(stage.evictedKeys).mayContain(longHash)
                || keyWriter.mayHaveAdded(stage.keyQueue.getDrainedCount(), longHash);
        if (!isLocked) {
            stage.unlock();
        }
        return isFound;
    }

    /** Returns the only handle that was added with {@code hash} and satisfies {@code hasKey}, or 0. */
    public int findHandle(int hash, IntPredicate hasKey) {
        long candidates = getCandidates(hash);
        if (candidates == HashIndex.TOO_MANY_CANDIDATES
                || !areCandidatesValid(resolvedChangeCount, resolvedInvalidationCount)) {
            return lockIndex().findHandle(hash, hasKey);
        }
        for (; candidates != 0; candidates >>>= Integer.SIZE) {
            int handle = (int) candidates ^ (hash & Integer.MIN_VALUE);
            if (handle > 0 && hasKey.test(handle)) {
                return handle;
            }
        }
        int age = getAge(latestInBucket[hash & (RECENT_BUCKET_COUNT - 1)]);
        return age < changeCount - resolvedChangeCount ? findRecentHandle(hash, age, hasKey) : 0;
    }

    public void addHandle(int hash, int handle) {
        int bucket = hash & (RECENT_BUCKET_COUNT - 1);
        previousInBucket[queueChange(hash, handle)] = latestInBucket[bucket];
        latestInBucket[bucket] = (char) (changeCount - 1);
    }

    /** Removes an entry that exists, without the lock. The caller must free its text, so that a stale candidate matches no key. */
    public void queueRemoval(int hash, int handle) {
        queueChange(hash, handle | IndexStage.REMOVAL_FLAG);
    }

    /** Adds a key to those of {@link #setEvictedKeys}. It must follow the removal of its entry within one request. */
    public void queueEvictedKey(long hash, int record) {
        if (keyWriter.isFull()) {
            lockIndex();
        }
        keyWriter.addKey(hash, record);
    }

    /** From now on, any other use of {@code keys} must follow {@link #lockIndex}. */
    public void setEvictedKeys(@Nullable EvictedKeys keys) {
        invalidateCandidates();
        stage.evictedKeys = keys;
    }

    /** Does nothing if the entry is absent. */
    public void removeHandle(int hash, int handle) {
        invalidateCandidates();
        stage.index.removeHandle(hash, handle);
    }

    /** Makes the groups in flight look their hashes up again. */
    public void invalidateCandidates() {
        lockIndex();
        invalidationCount = stage.countInvalidation();
    }

    /** Returns the index, with every change applied. */
    public HashIndex lockIndex() {
        if (!isLocked) {
            stage.lock();
            isLocked = true;
        }
        publishChanges();
        stage.applyChanges();
        appliedChangeCount = changeCount;
        return stage.index;
    }

    /** Passes the index and the queued changes to the stage. */
    void unlock() {
        publishChanges();
        if (isLocked) {
            isLocked = false;
            stage.unlock();
        }
    }

    /** Returns the change's slot. */
    private int queueChange(int hash, int handle) {
        if (changeCount - appliedChangeCount == IndexStage.MAX_PENDING_CHANGES) {
            lockIndex();
        }
        int slot = IndexStage.toChangeSlot(changeCount++);
        changes[slot] = HashIndex.toEntry(hash, handle);
        return slot;
    }

    private void publishChanges() {
        keyWriter.publishKeys();
        stage.queuedChangeCount.setValue(changeCount);
    }

    /** Includes those of a reusable ClOrdID. */
    private boolean hasRecentInsertion(int hash) {
        int age = getAge(latestInBucket[hash & (RECENT_BUCKET_COUNT - 1)]);
        return age < changeCount - resolvedChangeCount
                && (findRecentHandle(hash, age, _ -> true) != 0
                        || findRecentHandle(hash ^ Integer.MIN_VALUE, age, _ -> true) != 0);
    }

    /** A removed handle may be in use for another text by now. */
    private boolean areCandidatesValid(long changeCountAtLookup, long invalidationCountAtLookup) {
        return invalidationCountAtLookup == invalidationCount
                && changeCount - changeCountAtLookup <= IndexStage.MAX_PENDING_CHANGES;
    }

    private long getCandidates(int hash) {
        if (HashIndex.shareCandidates(hash, clOrdIdHash)) {
            return clOrdIdCandidates;
        }
        return HashIndex.shareCandidates(hash, origClOrdIdHash) ? origClOrdIdCandidates : HashIndex.TOO_MANY_CANDIDATES;
    }

    private int findRecentHandle(int hash, int firstAge, IntPredicate hasKey) {
        for (int age = firstAge, previousAge = -1; age > previousAge && age < changeCount - resolvedChangeCount; ) {
            int slot = IndexStage.toChangeSlot(changeCount - 1 - age);
            long entry = changes[slot];
            if (HashIndex.getHash(entry) == hash && (int) entry > 0 && hasKey.test((int) entry)) {
                return (int) entry;
            }
            previousAge = age;
            age = getAge(previousInBucket[slot]);
        }
        return 0;
    }

    /** Returns how many changes have followed the insertion whose sequence ends in {@code lowBits}. */
    private int getAge(char lowBits) {
        return (char) (changeCount - 1 - lowBits);
    }
}
