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

    /** Precedes the fills of an auction's trade. Before cluster version 6 they take the hidden part first. */
    void publishAuctionTrade(int buyOrder, int sellOrder, long tradeId, long price, int quantity) {
        if (state.rules.uncrossesVisibleQuantityFirst()) {
            publishVisibleFills(buyOrder, sellOrder, tradeId, price, quantity);
        } else if (orders.getHiddenQuantity(buyOrder) == 0 && orders.getHiddenQuantity(sellOrder) == 0) {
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

    /** Precedes the fills of a trade that takes more than the visible part of {@code maker}. */
    void publishHiddenFill(int maker, long tradeId, long price, int quantity) {
        state.bookEvents.onHiddenTrade(orders.getInstrumentIndex(maker), tradeId, price, quantity);
        state.bookEvents.onOrderRemoved(maker);
    }

    /** The feed shows the trade once, at an order that displays all of its quantity if there is one. */
    private void publishVisibleFills(int buyOrder, int sellOrder, long tradeId, long price, int quantity) {
        int buyQuantity = getPublishedQuantity(buyOrder);
        int sellQuantity = getPublishedQuantity(sellOrder);
        if (sellQuantity >= quantity) {
            state.bookEvents.onOrderExecuted(sellOrder, tradeId, price, quantity);
            sellQuantity = 0;
        } else if (buyQuantity >= quantity) {
            state.bookEvents.onOrderExecuted(buyOrder, tradeId, price, quantity);
            buyQuantity = 0;
        } else {
            state.bookEvents.onHiddenTrade(orders.getInstrumentIndex(buyOrder), tradeId, price, quantity);
        }
        takeVisiblePartFirst(buyOrder, buyQuantity, quantity);
        takeVisiblePartFirst(sellOrder, sellQuantity, quantity);
    }

    /** A barrier has removed an allocated order from the feed, although it still trades. */
    private int getPublishedQuantity(int order) {
        boolean isRemoved =
                state.allocation.isActive() && state.barriers.isCancelled(orders.getSessionId(order), order);
        return isRemoved || !state.bookEvents.isVisible(order) ? 0 : orders.getVisibleQuantity(order);
    }

    /** {@code publishedQuantity} is what the feed has yet to lower by {@code quantity}. The refill follows the uncross. */
    private void takeVisiblePartFirst(int order, int publishedQuantity, int quantity) {
        int leavesQuantity = orders.getLeavesQuantity(order) - quantity;
        if (quantity < publishedQuantity) {
            state.bookEvents.onOrderReduced(order, publishedQuantity - quantity);
        } else if (publishedQuantity != 0 && leavesQuantity != 0) {
            state.bookEvents.onOrderRemoved(order);
        }
        if (orders.getHiddenQuantity(order) > leavesQuantity) {
            orders.setHiddenQuantity(order, leavesQuantity);
        }
    }

    /** A complete fill removes the order by itself. */
    private void reduceByFill(int order, int quantity) {
        if (state.bookEvents.isVisible(order) && quantity < orders.getLeavesQuantity(order)) {
            reduceOrder(order, orders.getLeavesQuantity(order) - quantity);
        }
    }
}
