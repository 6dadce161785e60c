package io.holdfast.engine.matching.stage;

import io.holdfast.engine.memory.PrefetchQueue;

/** The hashes of the keys that have left the state. Only the holder of the {@link IndexStage}'s lock may use them. */
public interface EvictedKeys {
    /** Only this many low bits of a hash count. */
    int HASH_BITS = 48;

    /** Queues what {@link #mayContain} reads. */
    void prefetchLookup(long hash, PrefetchQueue queue);

    /** Returns false only if no record has a key with {@code hash}. */
    boolean mayContain(long hash);

    /** Adds the first {@code count} pairs of a key's hash and its record number. */
    void addKeys(long[] hashes, int[] records, int count);
}
