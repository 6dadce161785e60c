package io.holdfast.loadgen.feed;

import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * The count and the sum of hashes of one symbol's trades that a subscriber got without a break. They must be all of the symbol's
 * trades with IDs from {@link #getFirstTradeId} to {@link #getLastTradeId}.
 */
public final class TradeDigest {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final String symbol;
    private final LongArrayList cancelHashes = new LongArrayList();
    private long firstTradeId;
    private long lastTradeId = -1;
    private long tradeCount;
    private long hashSum;

    TradeDigest(String symbol, boolean precedesAllTrades) {
        this.symbol = symbol;
        firstTradeId = precedesAllTrades ? 0 : Long.MAX_VALUE;
    }

    public static long hashTrade(long tradeId, long price, long quantity) {
        return mixHash(mixHash(mixHash(0, tradeId), price), quantity);
    }

    public String getSymbol() {
        return symbol;
    }

    public long getFirstTradeId() {
        return firstTradeId;
    }

    public long getLastTradeId() {
        return lastTradeId;
    }

    public long getTradeCount() {
        return tradeCount;
    }

    public long getHashSum() {
        return hashSum;
    }

    void addTrade(long tradeId, long price, long quantity) {
        firstTradeId = Math.min(firstTradeId, tradeId);
        lastTradeId = tradeId;
        tradeCount++;
        hashSum += hashTrade(tradeId, price, quantity);
    }

    /** Returns the {@link #hashTrade} of each trade whose cancel has arrived. */
    public List<Long> getCancelHashes() {
        return cancelHashes;
    }

    void addCancel(long tradeId, long price, long quantity) {
        cancelHashes.addLong(hashTrade(tradeId, price, quantity));
    }

    /** States that the subscription lasted beyond the last trade of the run. */
    void extendToEnd() {
        lastTradeId = Long.MAX_VALUE;
    }

    private static long mixHash(long hash, long word) {
        return Long.rotateLeft((hash ^ word) * MULTIPLIER, Integer.SIZE);
    }
}
