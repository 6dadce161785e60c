package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.MarketStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A MarketDataRequest for a snapshot or a subscription. The dictionary has no body for this type, which gateways do not
 * support, so this class checks the fields that it uses.
 */
record MarketDataRequest(
        String id,
        boolean isSubscription,
        int depth,
        boolean hasBids,
        boolean hasOffers,
        boolean hasTrades,
        boolean hasIndications,
        List<String> symbols) {
    static final int ALL_LEVELS = Integer.MAX_VALUE;
    static final int TRADES_ONLY = 0;
    static final int INDICATIONS_ONLY = -1;
    static final int MAX_ID_LENGTH = 64;

    private static final int MAX_PARTIAL_DEPTH = 1000;
    private static final char SNAPSHOT = '0';
    private static final String BID = String.valueOf(EntryBuffer.BID);
    private static final String OFFER = String.valueOf(EntryBuffer.OFFER);
    private static final String TRADE = String.valueOf(EntryBuffer.TRADE);
    private static final String INDICATION = String.valueOf(EntryBuffer.INDICATION);

    static @Nullable RequestReject findReject(FixMessage message) {
        char requestType = message.getChar(Tags.SUBSCRIPTION_REQUEST_TYPE);
        long depth = message.getLong(Tags.MARKET_DEPTH);
        List<String> entryTypes = listValues(message, Tags.MD_ENTRY_TYPE);
        int symbolCount = listValues(message, Tags.SYMBOL).size();
        if (requestType != SNAPSHOT && requestType != MarketStatus.SUBSCRIBE) {
            return new RequestReject(
                    RequestReject.UNSUPPORTED_REQUEST_TYPE, "SubscriptionRequestType(263) must be 0, 1 or 2");
        }
        if (depth < 0 || depth > MAX_PARTIAL_DEPTH) {
            return new RequestReject(
                    RequestReject.UNSUPPORTED_DEPTH, "MarketDepth(264) must be from 0 to " + MAX_PARTIAL_DEPTH);
        }
        if (requestType != SNAPSHOT && message.getLong(Tags.MD_UPDATE_TYPE) != 1) {
            return new RequestReject(RequestReject.UNSUPPORTED_UPDATE_TYPE, "MDUpdateType(265) must be 1");
        }
        if (message.hasField(Tags.AGGREGATED_BOOK) && !message.getFlag(Tags.AGGREGATED_BOOK)) {
            return new RequestReject(RequestReject.UNSUPPORTED_AGGREGATION, "AggregatedBook(266) must be Y");
        }
        if (entryTypes.isEmpty() || !List.of(BID, OFFER, TRADE, INDICATION).containsAll(entryTypes)) {
            return new RequestReject(RequestReject.UNSUPPORTED_ENTRY_TYPE, "MDEntryType(269) must be 0, 1, 2 or 4");
        }
        if (entryTypes.size() != message.getLong(Tags.NO_MD_ENTRY_TYPES)) {
            return new RequestReject(
                    RequestReject.NO_REASON, "NoMDEntryTypes(267) must count the MDEntryType(269) fields");
        }
        if (symbolCount == 0 || symbolCount != message.getLong(Tags.NO_RELATED_SYM)) {
            return new RequestReject(
                    RequestReject.NO_REASON, "NoRelatedSym(146) must count one or more Symbol(55) fields");
        }
        return null;
    }

    /** {@code message} has passed {@link #findReject}. */
    static MarketDataRequest decodeRequest(FixMessage message) {
        int depth = (int) message.getLong(Tags.MARKET_DEPTH);
        List<String> entryTypes = listValues(message, Tags.MD_ENTRY_TYPE);
        return new MarketDataRequest(
                message.getString(Tags.MD_REQ_ID),
                message.getChar(Tags.SUBSCRIPTION_REQUEST_TYPE) == MarketStatus.SUBSCRIBE,
                depth == 0 ? ALL_LEVELS : depth,
                entryTypes.contains(BID),
                entryTypes.contains(OFFER),
                entryTypes.contains(TRADE),
                entryTypes.contains(INDICATION),
                listValues(message, Tags.SYMBOL).stream().distinct().toList());
    }

    /** Returns the depth, or {@link #TRADES_ONLY} or {@link #INDICATIONS_ONLY} for a request without levels. */
    int getViewDepth() {
        if (hasBids || hasOffers) {
            return depth;
        }
        return hasTrades ? TRADES_ONLY : INDICATIONS_ONLY;
    }

    private static List<String> listValues(FixMessage message, int tag) {
        return IntStream.range(FixMessage.FIRST_FIELD_INDEX, message.getFieldLimit())
                .filter(field -> message.getTagAt(field) == tag)
                .mapToObj(field -> message.getBuffer()
                        .getStringWithoutLengthAscii(message.getOffsetAt(field), message.getLengthAt(field)))
                .toList();
    }
}
