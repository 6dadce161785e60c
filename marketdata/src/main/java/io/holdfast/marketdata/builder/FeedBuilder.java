package io.holdfast.marketdata.builder;

import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.SoupPackets;
import io.holdfast.platform.ring.MessageQueue;
import io.holdfast.platform.ring.MessageRing;
import io.holdfast.protocol.MarketStatus;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Turns book events into the feed's messages. Their numbers and bytes depend only on the log, wherever the engine's state was
 * restored. See journal/decisions/market-data.md.
 */
public final class FeedBuilder {
    /** Bounds the events and removals of one step. */
    private static final int MAX_STEP_COUNT = 1024;

    /** Receives the builder's output. */
    public interface Listener {
        /** Voids all earlier calls. */
        void onBooksDiscarded();

        /** A message without a number, which describes restored state. Such messages precede {@link #onSessionOpened}. */
        void onRestoredMessage(DirectBuffer message, int length);

        /** {@code position} is that of the next sequenced message. */
        void onSessionOpened(FeedPosition position);

        void onSequencedMessage(DirectBuffer message, int length);
    }

    private enum State {
        WITHOUT_SESSION,
        RESTORING,
        PUBLISHING
    }

    private final Listener listener;
    private final MessageRing.Reader reader;
    private final MessageQueue events = new MessageQueue();
    private final BookEvent event = new BookEvent();
    private final OrderPrefetcher prefetcher = new OrderPrefetcher();
    private final FeedEncoder encoder = new FeedEncoder(this::publishMessage);
    private final Map<Integer, ListedInstrument> instruments = new LinkedHashMap<>();

    /** The orders of consecutive bulk cancels. They are removed together in OrderID order, which does not group them by owner. */
    private final CancelledOrderIds cancelledOrderIds = new CancelledOrderIds();

    private VisibleOrders orders = new VisibleOrders();
    private State state = State.WITHOUT_SESSION;
    private String session = "";
    private long messageCount;
    private int day;
    private int prefetchedCount;
    private long currentAsOfNs = Long.MIN_VALUE;

    /** {@code ring} is that of a {@link BookEventWriter}. */
    public FeedBuilder(MessageRing ring, Listener listener) {
        this.listener = listener;
        reader = ring.createReader((_, buffer, offset, length) -> events.appendMessage(buffer, offset, length));
    }

    /** Returns the latest monotonic time up to which all committed changes are published, or Long.MIN_VALUE. */
    public long getCurrentAsOfNs() {
        return currentAsOfNs;
    }

    /** Returns null without a session, and in the middle of a batch. */
    public @Nullable BookSnapshot tryCaptureSnapshot(long epochNs) {
        return state != State.PUBLISHING || encoder.isInBatch()
                ? null
                : new BookSnapshot(getPosition(), epochNs, day, instruments.values(), orders);
    }

    /** Does a bounded amount of work, and returns its count. */
    public int processEvents() {
        if (events.isEmpty()) {
            reader.readMessages();
        }
        int stepCount = 0;
        for (; stepCount < MAX_STEP_COUNT && !events.isEmpty(); stepCount++) {
            if (prefetchedCount == 0) {
                prefetchedCount = prefetcher.prefetchEvents(events, orders);
            }
            event.decodeEvent(events.getBuffer(), events.getFirstOffset());
            if (cancelledOrderIds.isEmpty()
                    || event.type == BookEvent.ORDERS_CANCELLED
                    || event.type == BookEvent.CURRENT_AS_OF) {
                events.removeFirst();
                prefetchedCount--;
                applyEvent();
            } else {
                int sortedCount = cancelledOrderIds.sortNextRun();
                if (sortedCount == 0) {
                    removeOrder(cancelledOrderIds.removeLowest());
                }
                stepCount += sortedCount;
            }
        }
        return stepCount;
    }

    private void applyEvent() {
        switch (event.type) {
            case BookEvent.ENTRY_STARTED -> encoder.setTimestampNs(event.value);
            case BookEvent.ORDER_ADDED -> addOrder();
            case BookEvent.ORDER_REDUCED -> reduceOrder();
            case BookEvent.ORDER_EXECUTED -> executeOrder();
            case BookEvent.TRADE_CANCELLED ->
                encoder.encodeTradeCancelled(event.instrumentId, event.value, event.price, event.quantity);
            case BookEvent.HIDDEN_TRADE ->
                encoder.encodeHiddenTrade(event.instrumentId, event.value, event.price, event.quantity);
            case BookEvent.AUCTION_INDICATED -> encoder.encodeIndication(event.instrumentId, event.price, event.value);
            case BookEvent.ORDER_REMOVED -> removeOrder(event.id);
            case BookEvent.ORDERS_CANCELLED ->
                orders.collectSessionOrders(
                        event.sessionId, event.instrumentId, event.isBuy, event.isGoodTillCancel, cancelledOrderIds);
            case BookEvent.EXPIRE_DATE_SET -> orders.setExpireEpochDay(event.id, event.value);
            case BookEvent.DAY_ORDERS_EXPIRED -> orders.collectExpiredOrders(event.value, cancelledOrderIds);
            case BookEvent.DAY_CLOSED -> {
                encoder.encodeDayEnded(day);
                encoder.encodeDayStarted(++day);
            }
            case BookEvent.INSTRUMENT_DEFINED -> defineInstrument();
            case BookEvent.PHASE_CHANGED -> changePhase();
            case BookEvent.BATCH_ENDED -> endBatch(event.value);
            case BookEvent.CURRENT_AS_OF -> currentAsOfNs = state == State.PUBLISHING ? event.value : Long.MIN_VALUE;
            case BookEvent.BOOKS_DISCARDED -> discardBooks();
            case BookEvent.SESSION_RESTORED -> startListing();
            case BookEvent.SESSION_STARTED -> {
                startListing();
                openSession(0);
                encoder.encodeDayStarted(day);
            }
            default -> throw new IllegalStateException("unknown book event type " + event.type);
        }
    }

    private void addOrder() {
        int scope = Scopes.toScope(event.instrumentId, event.isBuy, event.isGoodTillCancel);
        encoder.encodeAdded(
                orders.records, orders.addOrder(event.id, event.sessionId, scope, event.price, event.quantity));
    }

    private void reduceOrder() {
        int slot = getSlot(event.id);
        int previousQuantity = orders.records.getInt(slot, OrderRecords.QUANTITY);
        orders.records.setInt(slot, OrderRecords.QUANTITY, event.quantity);
        encoder.encodeReduced(orders.records, slot, previousQuantity - event.quantity);
    }

    private void executeOrder() {
        int slot = getSlot(event.id);
        int remainingQuantity = orders.records.getInt(slot, OrderRecords.QUANTITY) - event.quantity;
        orders.records.setInt(slot, OrderRecords.QUANTITY, remainingQuantity);
        encoder.encodeExecuted(orders.records, slot, event.quantity, event.value, event.price);
        if (remainingQuantity == 0) {
            orders.removeOrder(slot);
        }
    }

    private void removeOrder(long orderId) {
        int slot = orders.findSlot(orderId);
        if (slot != VisibleOrders.NO_SLOT) {
            encoder.encodeRemoved(orders.records, slot);
            orders.removeOrder(slot);
        }
    }

    private int getSlot(long orderId) {
        int slot = orders.findSlot(orderId);
        if (slot == VisibleOrders.NO_SLOT) {
            throw new IllegalStateException(
                    "the engine has changed orderId " + orderId + ", which the feed does not show");
        }
        return slot;
    }

    private void defineInstrument() {
        ListedInstrument previous = instruments.get(event.instrumentId);
        ListedInstrument instrument = new ListedInstrument(
                event.instrumentId,
                event.symbol,
                event.price,
                event.value,
                event.identifiers,
                event.tickTable,
                previous == null ? TradingPhase.CLOSED : previous.phase());
        instruments.put(instrument.id(), instrument);
        encoder.encodeDefinition(instrument);
    }

    private void changePhase() {
        TradingPhase phase = switch ((byte) event.value) {
            case MarketStatus.OPEN -> TradingPhase.CONTINUOUS;
            case MarketStatus.DELISTED -> TradingPhase.DELISTED;
            case MarketStatus.HALTED -> TradingPhase.HALTED;
            case MarketStatus.AUCTION -> TradingPhase.AUCTION;
            case MarketStatus.CLOSED -> TradingPhase.CLOSED;
            default -> throw new IllegalStateException("unknown market status " + event.value);
        };
        ListedInstrument instrument =
                Objects.requireNonNull(instruments.get(event.instrumentId)).withPhase(phase);
        instruments.put(instrument.id(), instrument);
        encoder.encodePhase(instrument);
    }

    /** The engine counts messages without seeing them, so its count checks this class after every entry. */
    private void endBatch(long allocatedMessageCount) {
        encoder.endBatch();
        long expectedCount = allocatedMessageCount - orders.getOrderCount();
        if (state == State.RESTORING) {
            openSession(expectedCount);
        } else if (messageCount != expectedCount) {
            throw new IllegalStateException("feed session " + session + " has " + messageCount
                    + " messages, and the engine expects " + expectedCount);
        }
    }

    private void discardBooks() {
        state = State.WITHOUT_SESSION;
        currentAsOfNs = Long.MIN_VALUE;
        encoder.abortBatch();
        instruments.clear();
        orders = new VisibleOrders();
        listener.onBooksDiscarded();
    }

    private void startListing() {
        state = State.RESTORING;
        String digits = Long.toString(event.id, Character.MAX_RADIX).toUpperCase(Locale.ROOT);
        session = "0".repeat(SoupPackets.SESSION_LENGTH - digits.length()) + digits;
        day = (int) event.value;
    }

    private void openSession(long earlierMessageCount) {
        state = State.PUBLISHING;
        messageCount = earlierMessageCount;
        listener.onSessionOpened(getPosition());
    }

    private FeedPosition getPosition() {
        return new FeedPosition(session, messageCount + 1);
    }

    private void publishMessage(DirectBuffer message, int length) {
        if (state == State.PUBLISHING) {
            messageCount++;
            listener.onSequencedMessage(message, length);
        } else {
            listener.onRestoredMessage(message, length);
        }
    }
}
