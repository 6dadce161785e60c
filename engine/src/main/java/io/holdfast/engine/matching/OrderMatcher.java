package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;

/**
 * Matches one incoming order, the taker, against the resting orders of the other side, the makers. It works in steps of
 * one maker. Its fields are not replicated, so no snapshot may start while a taker is active.
 */
final class OrderMatcher {
    /** Removing this many cancelled levels takes about as long as visiting one maker. */
    private static final int LEVELS_PER_VISIT = 8;

    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final CancelledLevelRemover levelRemover;
    private final SessionPolicies policies;
    private final OrderCloser closer;
    private final ReportWriter reports;

    private int taker;
    private int takerSessionId;
    private boolean isMarketOrder;
    private SelfTradePolicy selfTradePolicy = SelfTradePolicy.ALLOW;
    private int makerBook;
    private long maxMakerKey;

    /** For a fill-or-kill order, the quantity that the read-only pass over the makers has yet to find. */
    private int unconfirmedQuantity;

    private int nextMakerToCount;
    private int remainingVisitCount;

    OrderMatcher(MatchingState state, OrderCloser closer, ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.levelRemover = new CancelledLevelRemover(state.levels, state.barriers);
        this.policies = state.policies;
        this.closer = closer;
        this.reports = reports;
    }

    boolean hasTaker() {
        return taker != 0;
    }

    /** {@code order} is open and in no book. */
    void setTaker(int sessionId, int order, Instrument instrument) {
        boolean isMakerBuy = !orders.isBuy(order);
        taker = order;
        takerSessionId = sessionId;
        isMarketOrder = orders.getOrderType(order) == OrderType.MARKET;
        selfTradePolicy = policies.getSelfTradePolicy(sessionId);
        makerBook = instrument.getBook(isMakerBuy);
        maxMakerKey = isMarketOrder ? Long.MAX_VALUE : instrument.toLevelKey(isMakerBuy, orders.getPrice(order));
        unconfirmedQuantity = 0;
        if (orders.getTimeInForce(order) == TimeInForce.FILL_OR_KILL) {
            unconfirmedQuantity = orders.getQuantity(order);
            nextMakerToCount = books.getFirstOrder(makerBook, maxMakerKey);
        }
    }

    /** Visits at most {@code maxMakerCount} makers. */
    void matchTaker(int maxMakerCount) {
        for (remainingVisitCount = maxMakerCount; taker != 0 && remainingVisitCount > 0; remainingVisitCount--) {
            if (unconfirmedQuantity > 0) {
                countNextMaker();
            } else {
                matchNextMaker();
            }
        }
    }

    /** Makes the decisions of {@link #matchNextMaker} without any effect that a broker sees, except killing the taker. */
    private void countNextMaker() {
        int maker = nextMakerToCount;
        if (maker == 0) {
            cancelTaker(Reason.UNFILLED_REMAINDER);
            return;
        }
        int makerSessionId = orders.getSessionId(maker);
        if (isCancelled(makerSessionId, maker)) {
            nextMakerToCount = removeCancelledMakers(maker);
            return;
        }
        nextMakerToCount = books.getNextOrder(makerBook, maxMakerKey, maker);
        if (isSelfTrade(makerSessionId)) {
            if (selfTradePolicy != SelfTradePolicy.CANCEL_RESTING) {
                cancelTaker(Reason.SELF_TRADE);
            }
        } else if (exceedsNotionalLimit(maker)) {
            cancelTaker(Reason.NOTIONAL_LIMIT);
        } else {
            unconfirmedQuantity -= orders.getLeavesQuantity(maker);
        }
    }

    private void matchNextMaker() {
        int maker = books.getFirstOrder(makerBook, maxMakerKey);
        if (maker == 0) {
            restOrCancelTaker();
            return;
        }
        int makerSessionId = orders.getSessionId(maker);
        if (isCancelled(makerSessionId, maker)) {
            removeCancelledMakers(maker);
            return;
        }
        if (isSelfTrade(makerSessionId)) {
            preventSelfTrade(makerSessionId, maker);
        } else if (exceedsNotionalLimit(maker)) {
            cancelTaker(Reason.NOTIONAL_LIMIT);
        } else {
            executeTrade(makerSessionId, maker);
        }
    }

    /** Removes a cancelled maker, with the runs or levels that are cancelled with it. Returns the next maker, or 0. */
    private int removeCancelledMakers(int maker) {
        long key = books.getLevelKey(maker);
        int levelCount = levelRemover.removeLevels(makerBook, key, maxMakerKey, maker);
        if (levelCount == 0) {
            return books.removeCancelledOrders(makerBook, maxMakerKey, maker);
        }
        remainingVisitCount -= levelCount / LEVELS_PER_VISIT;
        return books.getFirstOrderAbove(makerBook, key, maxMakerKey);
    }

    private boolean isCancelled(int makerSessionId, int maker) {
        return state.barriers.getCancelReason(makerSessionId, maker) != Reason.NONE;
    }

    private void executeTrade(int makerSessionId, int maker) {
        int quantity = Math.min(orders.getLeavesQuantity(taker), orders.getLeavesQuantity(maker));
        long price = orders.getPrice(maker);
        long tradeId = state.counters.allocateTradeId();
        fillOrder(takerSessionId, taker, tradeId, quantity, price);
        fillOrder(makerSessionId, maker, tradeId, quantity, price);
        if (!orders.isOpen(taker)) {
            taker = 0;
        }
    }

    private void fillOrder(int sessionId, int order, long tradeId, int quantity, long price) {
        orders.addFill(order, quantity, price);
        if (orders.getLeavesQuantity(order) == 0) {
            closer.closeOrder(sessionId, order, FixCodes.STATUS_FILLED, Reason.NONE);
        }
        reports.reportFill(order, tradeId, quantity, price);
    }

    private void preventSelfTrade(int makerSessionId, int maker) {
        if (selfTradePolicy != SelfTradePolicy.CANCEL_INCOMING) {
            closer.cancelOrder(makerSessionId, maker, Reason.SELF_TRADE);
        }
        if (selfTradePolicy != SelfTradePolicy.CANCEL_RESTING) {
            cancelTaker(Reason.SELF_TRADE);
        }
    }

    private void restOrCancelTaker() {
        if (Orders.canRest(orders.getOrderType(taker), orders.getTimeInForce(taker))) {
            books.addOrder(takerSessionId, taker);
            state.sessionOrders.addOrder(takerSessionId, taker);
            taker = 0;
        } else {
            cancelTaker(Reason.UNFILLED_REMAINDER);
        }
    }

    private void cancelTaker(Reason reason) {
        closer.cancelOrder(takerSessionId, taker, reason);
        taker = 0;
    }

    private boolean isSelfTrade(int makerSessionId) {
        return selfTradePolicy != SelfTradePolicy.ALLOW
                && policies.getFirmId(makerSessionId) == policies.getFirmId(takerSessionId);
    }

    /** A market order has no price to validate on entry, so it is checked at each price that it reaches. */
    private boolean exceedsNotionalLimit(int maker) {
        return isMarketOrder
                && policies.exceedsNotionalLimit(takerSessionId, orders.getPrice(maker), orders.getQuantity(taker));
    }
}
