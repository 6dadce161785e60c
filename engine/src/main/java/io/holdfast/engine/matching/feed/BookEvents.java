package io.holdfast.engine.matching.feed;

import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.BookListener;
import org.jspecify.annotations.Nullable;

/**
 * Counts the market data messages that each change of a book causes, and tells a learner's listener of the change. An order's
 * last message is counted when the order is added. So a removal counts nothing, and the count does not depend on how far a bulk
 * cancel has been swept. See journal/decisions/market-data.md.
 */
public final class BookEvents {
    private static final int SESSION_ID = 0;
    private static final int ALLOCATED_MESSAGE_COUNT = 1;
    private static final int COLUMN_COUNT = 2;

    /** OrderAdded, and the OrderRemoved or OrderExecuted that ends it. */
    private static final int MESSAGES_PER_ORDER = 2;

    /** InstrumentDefined and PhaseChanged. */
    private static final int MESSAGES_PER_INSTRUMENT = 2;

    /** DayEnded and DayStarted. */
    private static final int MESSAGES_PER_CLOSE = 2;

    private final LongTable table;
    private final Orders orders;
    private final Instruments instruments;
    private @Nullable BookListener listener;
    private boolean hasSession;
    private boolean isVenueOpen;

    public BookEvents(StateMemory memory, Orders orders, Instruments instruments, boolean isVenueOpen) {
        this.table = new LongTable(memory, "feed.session", COLUMN_COUNT);
        this.orders = orders;
        this.instruments = instruments;
        this.isVenueOpen = isVenueOpen;
        hasSession = getSessionId() != 0;
    }

    /** The order must be {@link #isVisible}. */
    public void onOrderAdded(int sessionId, int order) {
        countMessages(MESSAGES_PER_ORDER);
        publishOrder(sessionId, order);
    }

    public void onOrderReduced(int order, int visibleQuantity) {
        if (!orders.isInLevel(order)) {
            // It is parked.
            return;
        }
        countMessages(1);
        if (listener != null) {
            listener.onOrderReduced(orders.getOrderId(order), visibleQuantity);
        }
    }

    /** Precedes the fill of the resting {@code order}. */
    public void onOrderExecuted(int order, long tradeId, long price, int quantity) {
        countMessages(quantity < orders.getVisibleQuantity(order) ? 1 : 0);
        if (listener != null) {
            listener.onOrderExecuted(orders.getOrderId(order), tradeId, price, quantity);
        }
    }

    public void onTradeCancelled(int instrumentIndex, long tradeId, long price, int quantity) {
        countMessages(1);
        if (listener != null) {
            listener.onTradeCancelled(instrumentIndex, tradeId, price, quantity);
        }
    }

    /** Precedes the fills of two resting orders. The feed shows the trade once, so it only reduces or removes the second. */
    public void onAuctionTrade(int buyOrder, int sellOrder, long tradeId, long price, int quantity) {
        if (!isVisible(buyOrder) && !isVisible(sellOrder)) {
            onHiddenTrade(orders.getInstrumentIndex(buyOrder), tradeId, price, quantity);
            return;
        }
        onOrderExecuted(isVisible(sellOrder) ? sellOrder : buyOrder, tradeId, price, quantity);
        if (isVisible(sellOrder) && isVisible(buyOrder) && quantity < orders.getLeavesQuantity(buyOrder)) {
            onOrderReduced(buyOrder, orders.getLeavesQuantity(buyOrder) - quantity);
        }
    }

    public void onHiddenTrade(int instrumentIndex, long tradeId, long price, int quantity) {
        countMessages(1);
        if (listener != null) {
            listener.onHiddenTrade(instrumentIndex, tradeId, price, quantity);
        }
    }

    /** Only a replica with a listener needs the values. */
    public void onAuctionIndicated(int instrumentIndex, long price, long volume) {
        countMessages(1);
        if (listener != null) {
            listener.onAuctionIndicated(instrumentIndex, price, volume);
        }
    }

    public boolean hasListener() {
        return listener != null;
    }

    /** Tells whether the feed shows an order of a book. It omits market orders, and an iceberg that waits for its refill in an uncross. */
    public boolean isVisible(int order) {
        return orders.getPrice(order) != 0 && orders.getVisibleQuantity(order) != 0;
    }

    /** The order need not be in a book. */
    public void onOrderRemoved(int order) {
        if (listener != null) {
            listener.onOrderRemoved(orders.getOrderId(order));
        }
    }

    public void onRunRemoved(int firstOrder) {
        for (int order = firstOrder;
                listener != null && order > 0;
                order = orders.getLink(order, Orders.NEXT_IN_LEVEL)) {
            onOrderRemoved(order);
        }
    }

    /** A barrier has cancelled all present orders of its scope. {@code instrumentIndex} is 0 for all instruments. */
    public void onOrdersCancelled(int sessionId, int instrumentIndex, byte side, boolean includesGoodTillCancel) {
        if (listener != null && FixCodes.selectsSide(side, true)) {
            listener.onOrdersCancelled(sessionId, instrumentIndex, /* isBuy= */ true, includesGoodTillCancel);
        }
        if (listener != null && FixCodes.selectsSide(side, false)) {
            listener.onOrdersCancelled(sessionId, instrumentIndex, /* isBuy= */ false, includesGoodTillCancel);
        }
    }

    public void onDayClosed(int lastExpiredEpochDay) {
        countMessages(MESSAGES_PER_CLOSE);
        if (listener != null) {
            listener.onDayClosed(lastExpiredEpochDay);
        }
    }

    /** {@code previous} is null for a new instrument. */
    public void onInstrumentDefined(@Nullable Instrument previous, Instrument current) {
        if (previous == null || !previous.isListedLike(current)) {
            countMessages(1);
            publishDefinition(current);
        }
        if (previous == null || previous.getMarketStatus(isVenueOpen) != current.getMarketStatus(isVenueOpen)) {
            countMessages(1);
            publishPhase(current);
        }
    }

    public void setVenueOpen(boolean isOpen) {
        if (isOpen == isVenueOpen) {
            return;
        }
        isVenueOpen = isOpen;
        for (int index = 1; index <= instruments.getCount(); index++) {
            Instrument instrument = instruments.getInstrument(index);
            if (!instrument.halted() && !instrument.isInAuction() && !instruments.isSuperseded(index)) {
                countMessages(1);
                publishPhase(instrument);
            }
        }
    }

    /** Returns 0 before the first session. */
    long getSessionId() {
        return table.getValue(0, SESSION_ID);
    }

    long getAllocatedMessageCount() {
        return table.getValue(0, ALLOCATED_MESSAGE_COUNT);
    }

    /** Counts the messages with which the session starts: DayStarted, the instruments and the orders. */
    void startSession(long sessionId, long visibleOrderCount) {
        hasSession = true;
        table.setValue(0, SESSION_ID, sessionId);
        table.setValue(
                0,
                ALLOCATED_MESSAGE_COUNT,
                1
                        + (long) MESSAGES_PER_INSTRUMENT * instruments.countSymbols()
                        + MESSAGES_PER_ORDER * visibleOrderCount);
    }

    void setListener(@Nullable BookListener newListener) {
        listener = newListener;
    }

    /** An image of a cluster version without a feed lacks the count. */
    private void countMessages(int messageCount) {
        if (hasSession) {
            table.addValue(0, ALLOCATED_MESSAGE_COUNT, messageCount);
        }
    }

    void publishOrder(int sessionId, int order) {
        if (listener != null) {
            listener.onOrderAdded(
                    orders.getOrderId(order),
                    sessionId,
                    orders.getInstrumentIndex(order),
                    orders.isBuy(order),
                    orders.isGoodTillCancel(order),
                    orders.getPrice(order),
                    orders.getVisibleQuantity(order));
            int expireEpochDay = orders.getExtendedTerms(order).expireEpochDay();
            if (expireEpochDay != 0) {
                listener.onExpireDateSet(orders.getOrderId(order), expireEpochDay);
            }
        }
    }

    void publishDefinition(Instrument instrument) {
        if (listener != null) {
            listener.onInstrumentDefined(
                    instrument.index(),
                    instrument.symbol().toString(),
                    instrument.tickSize(),
                    instrument.lotSize(),
                    instrument.identifiers(),
                    instrument.tickTable());
        }
    }

    void publishPhase(Instrument instrument) {
        if (listener != null) {
            listener.onPhaseChanged(instrument.index(), instrument.getMarketStatus(isVenueOpen));
        }
    }
}
