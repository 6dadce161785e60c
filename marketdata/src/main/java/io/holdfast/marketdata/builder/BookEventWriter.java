package io.holdfast.marketdata.builder;

import io.holdfast.platform.ring.MessageRing;
import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TickTable;
import org.agrona.concurrent.UnsafeBuffer;

/** The engine loop's end of the ring to the {@link FeedBuilder}. */
public final class BookEventWriter implements BookListener {
    private static final int MESSAGE_TYPE = 1;

    private final MessageRing ring;
    private final BookEvent event = new BookEvent();
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BookEvent.MAX_LENGTH]);

    public BookEventWriter(MessageRing ring) {
        this.ring = ring;
    }

    /** States that the earlier events cover all that was committed at the monotonic time {@code timeNs}. */
    public void writeCurrentAsOf(long timeNs) {
        event.value = timeNs;
        writeEvent(BookEvent.CURRENT_AS_OF);
    }

    @Override
    public boolean isBackPressured() {
        return ring.isFull();
    }

    @Override
    public void onBooksDiscarded() {
        writeEvent(BookEvent.BOOKS_DISCARDED);
    }

    @Override
    public void onListingStarted(long feedSessionId, boolean isNewSession, int day) {
        event.id = feedSessionId;
        event.value = day;
        writeEvent(isNewSession ? BookEvent.SESSION_STARTED : BookEvent.SESSION_RESTORED);
    }

    @Override
    public void onEntryStarted(long timestampNs) {
        event.value = timestampNs;
        writeEvent(BookEvent.ENTRY_STARTED);
    }

    @Override
    public void onInstrumentDefined(
            int instrumentId,
            String symbol,
            long tickSize,
            long lotSize,
            InstrumentIdentifiers identifiers,
            TickTable tickTable) {
        event.tickTable = tickTable;
        event.identifiers = identifiers;
        event.instrumentId = instrumentId;
        event.symbol = symbol;
        event.price = tickSize;
        event.value = lotSize;
        writeEvent(BookEvent.INSTRUMENT_DEFINED);
    }

    @Override
    public void onPhaseChanged(int instrumentId, byte marketStatus) {
        event.instrumentId = instrumentId;
        event.value = marketStatus;
        writeEvent(BookEvent.PHASE_CHANGED);
    }

    @Override
    public void onOrderAdded(
            long orderId,
            int sessionId,
            int instrumentId,
            boolean isBuy,
            boolean isGoodTillCancel,
            long price,
            int quantity) {
        event.id = orderId;
        event.price = price;
        event.quantity = quantity;
        setScope(sessionId, instrumentId, isBuy, isGoodTillCancel);
        writeEvent(BookEvent.ORDER_ADDED);
    }

    @Override
    public void onOrderReduced(long orderId, int remainingQuantity) {
        event.id = orderId;
        event.quantity = remainingQuantity;
        writeEvent(BookEvent.ORDER_REDUCED);
    }

    @Override
    public void onOrderExecuted(long orderId, long tradeId, long price, int quantity) {
        event.id = orderId;
        event.value = tradeId;
        event.price = price;
        event.quantity = quantity;
        writeEvent(BookEvent.ORDER_EXECUTED);
    }

    @Override
    public void onTradeCancelled(int instrumentId, long tradeId, long price, int quantity) {
        event.instrumentId = instrumentId;
        event.value = tradeId;
        event.price = price;
        event.quantity = quantity;
        writeEvent(BookEvent.TRADE_CANCELLED);
    }

    @Override
    public void onHiddenTrade(int instrumentId, long tradeId, long price, int quantity) {
        event.instrumentId = instrumentId;
        event.value = tradeId;
        event.price = price;
        event.quantity = quantity;
        writeEvent(BookEvent.HIDDEN_TRADE);
    }

    @Override
    public void onAuctionIndicated(int instrumentId, long price, long volume) {
        event.instrumentId = instrumentId;
        event.price = price;
        event.value = volume;
        writeEvent(BookEvent.AUCTION_INDICATED);
    }

    @Override
    public void onOrderRemoved(long orderId) {
        event.id = orderId;
        writeEvent(BookEvent.ORDER_REMOVED);
    }

    @Override
    public void onOrdersCancelled(int sessionId, int instrumentId, boolean isBuy, boolean includesGoodTillCancel) {
        setScope(sessionId, instrumentId, isBuy, includesGoodTillCancel);
        writeEvent(BookEvent.ORDERS_CANCELLED);
    }

    @Override
    public void onExpireDateSet(long orderId, int expireEpochDay) {
        event.id = orderId;
        event.value = expireEpochDay;
        writeEvent(BookEvent.EXPIRE_DATE_SET);
    }

    @Override
    public void onDayClosed(int lastExpiredEpochDay) {
        event.value = lastExpiredEpochDay;
        writeEvent(BookEvent.DAY_ORDERS_EXPIRED);
        writeEvent(BookEvent.DAY_CLOSED);
    }

    @Override
    public void onBatchEnded(long allocatedMessageCount) {
        event.value = allocatedMessageCount;
        writeEvent(BookEvent.BATCH_ENDED);
    }

    private void setScope(int sessionId, int instrumentId, boolean isBuy, boolean isGoodTillCancel) {
        event.sessionId = sessionId;
        event.instrumentId = instrumentId;
        event.isBuy = isBuy;
        event.isGoodTillCancel = isGoodTillCancel;
    }

    private void writeEvent(byte type) {
        event.type = type;
        ring.writeMessage(MESSAGE_TYPE, MessageRing.NO_BYTES, buffer, 0, event.encodeEvent(buffer));
    }
}
