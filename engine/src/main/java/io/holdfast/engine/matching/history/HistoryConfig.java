package io.holdfast.engine.matching.history;

/**
 * When finished orders leave the state. The first three values decide the store's bytes, so they are part of the cluster
 * version's rules.
 *
 * @param minDayRequestCount no order is evicted until the day has had this many requests
 * @param requestsPerEviction a session's finished orders are evicted after each this many of its requests
 * @param blocksPerFlush the index entries of this many blocks are stored together, so that a restart reads them sequentially
 * @param shardCount of the {@link KeyIndex}; a power of two up to 65,536
 * @param fingerprintBits of each key in the {@link KeyIndex}, up to 32; fewer cause more false positives
 */
public record HistoryConfig(
        int minDayRequestCount, int requestsPerEviction, int blocksPerFlush, int shardCount, int fingerprintBits) {
    public static final HistoryConfig PRODUCTION = new HistoryConfig(500_000, 128, 512, 16_384, 32);

    /** Takes the same branches as production, after few requests and in little memory. */
    public static final HistoryConfig WARM_UP = new HistoryConfig(2_000, 128, 16, 64, 32);

    /** Evicts almost at once, and has many false positives. */
    public static final HistoryConfig SMALL = new HistoryConfig(8, 4, 3, 2, 11);
}
