package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Orders;

/** Divides the quantity of a resting order with a MaxFloor into its visible and its hidden part. See journal/decisions/order-terms.md. */
final class Icebergs {
    private final MatchingState state;
    private final Orders orders;

    Icebergs(MatchingState state) {
        this.state = state;
        this.orders = state.orders;
    }

    /** Precedes the order's addition to its book. */
    void hideQuantity(int order) {
        int maxFloor = orders.getMaxFloor(order);
        if (maxFloor != 0) {
            orders.setHiddenQuantity(order, Math.max(0, orders.getLeavesQuantity(order) - maxFloor));
        }
    }

    /** Follows a fill of a resting order. If that has used up the visible part, the next one goes behind the price level. */
    void refillOrder(int sessionId, int order) {
        if (orders.hasExtendedTerms(order) && orders.isOpen(order) && orders.getVisibleQuantity(order) <= 0) {
            state.books.removeOrder(order);
            hideQuantity(order);
            state.bookEvents.onOrderAdded(sessionId, order);
            state.books.addOrder(sessionId, order);
        }
    }

    /** Precedes the fills of an auction's trade. They take the hidden part first, so an uncross causes no refill. */
    void publishAuctionTrade(int buyOrder, int sellOrder, long tradeId, long price, int quantity) {
        if (orders.getHiddenQuantity(buyOrder) == 0 && orders.getHiddenQuantity(sellOrder) == 0) {
            state.bookEvents.onAuctionTrade(buyOrder, sellOrder, tradeId, price, quantity);
        } else {
            state.bookEvents.onHiddenTrade(orders.getInstrumentIndex(buyOrder), tradeId, price, quantity);
            reduceByFill(buyOrder, quantity);
            reduceByFill(sellOrder, quantity);
        }
    }

    /** Precedes a replace that keeps the order's priority. It takes from the hidden part first, which no feed shows. */
    void reduceOrder(int order, int leavesQuantity) {
        int visibleQuantity = orders.getVisibleQuantity(order);
        if (orders.getHiddenQuantity(order) != 0) {
            orders.setHiddenQuantity(order, Math.max(0, leavesQuantity - visibleQuantity));
        }
        if (leavesQuantity < visibleQuantity) {
            state.bookEvents.onOrderReduced(order, leavesQuantity);
        }
    }

    /** A complete fill removes the order by itself. */
    private void reduceByFill(int order, int quantity) {
        if (state.bookEvents.isVisible(order) && quantity < orders.getLeavesQuantity(order)) {
            reduceOrder(order, orders.getLeavesQuantity(order) - quantity);
        }
    }
}
