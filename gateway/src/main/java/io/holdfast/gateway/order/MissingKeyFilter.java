package io.holdfast.gateway.order;

import java.util.Arrays;

/**
 * A Bloom filter of the keys of one trading day that an {@link OrderTable} lacks. Each shard is allocated for its first key, so
 * a gateway whose day fits in its table allocates none.
 */
final class MissingKeyFilter {
    private static final int SHARD_BITS = 10;
    private static final int HASH_COUNT = 8;
    private static final int MIN_SHARD_WORDS = 16;
    private static final int MAX_SHARD_WORDS = 1 << 20;
    private static final long MULTIPLIER = 0xD134_2543_DE82_EF95L;
    private static final long[] EMPTY_SHARD = {};

    private final long[][] shards = new long[1 << SHARD_BITS][];
    private final int shardWordCount;
    private long keysDayStartNs = Long.MIN_VALUE;

    MissingKeyFilter(long maxBytes) {
        shardWordCount = Math.clamp(maxBytes / shards.length / Long.BYTES, MIN_SHARD_WORDS, MAX_SHARD_WORDS);
        Arrays.fill(shards, EMPTY_SHARD);
    }

    /** Removes the keys of the days before {@code dayStartNs} first. */
    void addKey(long key, long dayStartNs) {
        if (dayStartNs > keysDayStartNs) {
            keysDayStartNs = dayStartNs;
            Arrays.fill(shards, EMPTY_SHARD);
        }
        int shardIndex = getShardIndex(key);
        if (shards[shardIndex].length == 0) {
            shards[shardIndex] = new long[shardWordCount];
        }
        long hash = key;
        for (int count = 0; count < HASH_COUNT; count++) {
            hash *= MULTIPLIER;
            int bitIndex = toBitIndex(hash);
            shards[shardIndex][bitIndex / Long.SIZE] |= 1L << bitIndex;
        }
    }

    boolean mayContainKey(long key, long dayStartNs) {
        long[] shard = shards[getShardIndex(key)];
        boolean mayContain = shard.length > 0 && dayStartNs <= keysDayStartNs;
        long hash = key;
        for (int count = 0; mayContain && count < HASH_COUNT; count++) {
            hash *= MULTIPLIER;
            int bitIndex = toBitIndex(hash);
            mayContain = (shard[bitIndex / Long.SIZE] & (1L << bitIndex)) != 0;
        }
        return mayContain;
    }

    private int toBitIndex(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, (long) shardWordCount * Long.SIZE);
    }

    private static int getShardIndex(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }
}
