package io.holdfast.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TickTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A subscriber's view of a fixture's books. Each execution and reduction must name an order that it has. */
final class RecordedFeed implements BookListener {
    record VisibleOrder(int sessionId, boolean isBuy, int quantity) {}

    final Map<Long, VisibleOrder> ordersById = new HashMap<>();
    final List<String> trades = new ArrayList<>();
    long indicatedPrice;
    long indicatedVolume;

    private final MatchingFixture fixture;
    private long messageCount;
    private long allocatedMessageCount;
    private long unexplainedMessageCount;

    /** Starts a feed session. */
    RecordedFeed(MatchingFixture fixture) {
        this.fixture = fixture;
        fixture.engine.getFeedSessions().requestNewSession(TimeUnit.SECONDS.toNanos(1));
        fixture.engine.getFeedSessions().finishEntry();
        listBooks();
    }

    /** Must follow a restore. */
    void listBooks() {
        fixture.engine.getFeedSessions().setListener(this);
        assertThat(fixture.engine.getFeedSessions().continueListing(Integer.MAX_VALUE))
                .isTrue();
        unexplainedMessageCount = allocatedMessageCount - messageCount - ordersById.size();
    }

    /** The engine counts every message so far, and the last one of each visible order. */
    void verifyMessageCount() {
        fixture.engine.getFeedSessions().finishEntry();
        assertThat(allocatedMessageCount).isEqualTo(unexplainedMessageCount + messageCount + ordersById.size());
    }

    @Override
    public void onBooksDiscarded() {
        ordersById.clear();
    }

    @Override
    public void onPhaseChanged(int instrumentId, byte marketStatus) {
        messageCount++;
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
        assertThat(quantity).isPositive();
        assertThat(ordersById.put(orderId, new VisibleOrder(sessionId, isBuy, quantity)))
                .isNull();
        messageCount++;
    }

    @Override
    public void onOrderReduced(long orderId, int remainingQuantity) {
        assertThat(remainingQuantity).isPositive();
        lowerQuantity(orderId, remainingQuantity);
    }

    @Override
    public void onOrderExecuted(long orderId, long tradeId, long price, int quantity) {
        lowerQuantity(orderId, ordersById.get(orderId).quantity - quantity);
        trades.add("order " + orderId + ": " + quantity);
    }

    @Override
    public void onHiddenTrade(int instrumentId, long tradeId, long price, int quantity) {
        trades.add("hidden: " + quantity);
        messageCount++;
    }

    @Override
    public void onAuctionIndicated(int instrumentId, long price, long volume) {
        indicatedPrice = price;
        indicatedVolume = volume;
        messageCount++;
    }

    @Override
    public void onOrderRemoved(long orderId) {
        messageCount += ordersById.remove(orderId) == null ? 0 : 1;
    }

    @Override
    public void onOrdersCancelled(int sessionId, int instrumentId, boolean isBuy, boolean includesGoodTillCancel) {
        Map.copyOf(ordersById).forEach((orderId, order) -> {
            if (order.sessionId == sessionId && order.isBuy == isBuy) {
                onOrderRemoved(orderId);
            }
        });
    }

    @Override
    public void onBatchEnded(long newAllocatedMessageCount) {
        allocatedMessageCount = newAllocatedMessageCount;
    }

    @Override
    public boolean isBackPressured() {
        return false;
    }

    @Override
    public void onListingStarted(long feedSessionId, boolean isNewSession, int day) {}

    @Override
    public void onEntryStarted(long timestampNs) {}

    @Override
    public void onInstrumentDefined(
            int instrumentId,
            String symbol,
            long tickSize,
            long lotSize,
            InstrumentIdentifiers identifiers,
            TickTable tickTable) {}

    @Override
    public void onExpireDateSet(long orderId, int expireEpochDay) {}

    @Override
    public void onTradeCancelled(int instrumentId, long tradeId, long price, int quantity) {}

    @Override
    public void onDayClosed(int lastExpiredEpochDay) {}

    private void lowerQuantity(long orderId, int quantity) {
        VisibleOrder order = ordersById.remove(orderId);
        assertThat(quantity).isBetween(0, order.quantity - 1);
        if (quantity != 0) {
            ordersById.put(orderId, new VisibleOrder(order.sessionId, order.isBuy, quantity));
        }
        messageCount++;
    }
}
