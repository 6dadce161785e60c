package io.holdfast.protocol;

/**
 * Receives the changes of the visible books, in batches: first a listing of the whole state, and then one batch for each log
 * entry. The calls of an entry are the same on every replica. Instrument IDs start at 1.
 */
public interface BookListener {
    int ALL_INSTRUMENTS = 0;

    /** While this holds, the engine yields instead of applying or listing more. */
    boolean isBackPressured();

    /** Voids all earlier calls. A listing follows once the state has a feed session. */
    void onBooksDiscarded();

    /** The listing starts the session if {@code isNewSession}, and otherwise describes a restored state. */
    void onListingStarted(long feedSessionId, boolean isNewSession, int day);

    void onEntryStarted(long timestampNs);

    void onInstrumentDefined(
            int instrumentId,
            String symbol,
            long tickSize,
            long lotSize,
            InstrumentIdentifiers identifiers,
            TickTable tickTable);

    /** {@code marketStatus} is one of the states of {@link MarketStatus}. */
    void onPhaseChanged(int instrumentId, byte marketStatus);

    void onOrderAdded(
            long orderId,
            int sessionId,
            int instrumentId,
            boolean isBuy,
            boolean isGoodTillCancel,
            long price,
            int quantity);

    void onOrderReduced(long orderId, int remainingQuantity);

    /** Follows each {@link #onOrderAdded} of a good-till-date order, which is good-till-cancel there. */
    void onExpireDateSet(long orderId, int expireEpochDay);

    void onOrderExecuted(long orderId, long tradeId, long price, int quantity);

    /** Changes no book. */
    void onTradeCancelled(int instrumentId, long tradeId, long price, int quantity);

    /** A trade that changes no visible order. */
    void onHiddenTrade(int instrumentId, long tradeId, long price, int quantity);

    /** The result if the auction ended now. Both values are 0 if nothing would trade. */
    void onAuctionIndicated(int instrumentId, long price, long volume);

    /** Also called for orders that are not visible: those that never rested, and those that an earlier call has removed. */
    void onOrderRemoved(long orderId);

    /** Cancels a session's orders on one side of an instrument, or of {@link #ALL_INSTRUMENTS}. */
    void onOrdersCancelled(int sessionId, int instrumentId, boolean isBuy, boolean includesGoodTillCancel);

    /** Expires all orders that are not good till cancel. */
    void onDayClosed(int lastExpiredEpochDay);

    /** {@code allocatedMessageCount} counts the feed session's messages so far, and the last one of each visible order. */
    void onBatchEnded(long allocatedMessageCount);
}
