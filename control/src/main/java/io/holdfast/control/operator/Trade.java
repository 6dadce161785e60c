package io.holdfast.control.operator;

/** A trade of the day that follows {@code dayNumber} closes. The last two values are those of its instrument before it. */
public record Trade(
        int dayNumber,
        long tradeId,
        String symbol,
        long price,
        int quantity,
        Fill buy,
        Fill sell,
        long previousTradeId,
        long previousPrice) {
    /** One side's report. */
    public record Fill(int sessionId, long orderId, long execId) {}
}
