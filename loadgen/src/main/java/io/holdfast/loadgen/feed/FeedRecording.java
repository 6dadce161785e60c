package io.holdfast.loadgen.feed;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.wire.FeedPosition;
import java.util.List;
import java.util.Map;

/**
 * What the subscribers of a run saw.
 *
 * @param orders the books of the first order-by-order subscriber at the end
 * @param lateRemovals the orders that left those books after the load, whose reports the brokers may not have waited for
 * @param checksums for each order-by-order subscriber, the checksum of every block of messages that it got whole
 * @param levels the books of the FIX subscribers at the end
 * @param fixDepth 0 for all levels
 */
public record FeedRecording(
        List<InstrumentDefinition> instruments,
        List<SubscriberRecord> subscribers,
        List<RestingOrder> orders,
        List<RestingOrder> lateRemovals,
        List<Map<FeedPosition, Long>> checksums,
        List<Levels> levels,
        int fixDepth) {
    /** One side of one book of a FIX subscriber. */
    public record Levels(String subscriber, String symbol, Side side, Map<Long, Long> quantitiesByPrice) {}
}
