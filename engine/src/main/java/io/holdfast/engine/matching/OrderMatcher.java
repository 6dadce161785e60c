package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.function.IntConsumer;

/**
 * Matches one {@link Taker} in steps of one maker. Its fields are not replicated, so no snapshot may start while a
 * taker is active.
 */
final class OrderMatcher {
    /** Removing this many cancelled levels takes about as long as visiting one maker. */
    private static final int LEVELS_PER_VISIT = 8;

    private enum Phase {
        /** The taker cancels the makers that it crosses beyond the price band, which only a change of the band leaves there. */
        CLEARING,
        /** An order with a minimum quantity counts its first makers one by one. */
        COUNTING,
        /** They did not decide it, so the {@link FillOrKillCheck} does. */
        CHECKING,
        MATCHING,
        /** The taker rests in a deep book, and adds some of that to the index. */
        INDEXING
    }

    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final Taker taker;
    private final CancelledLevelRemover levelRemover;
    private final DepthExtender extender;
    private final FillOrKillCheck fillOrKillCheck;
    private final Icebergs icebergs;
    private final IcebergRounds rounds;
    private final OrderCloser closer;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;
    private final int maxCountedMakers;
    private final IntConsumer startVolatilityAuction;

    private Phase phase = Phase.MATCHING;
    private int remainingVisitCount;

    // The progress of COUNTING.
    private long unconfirmedQuantity;
    /** Hidden quantity at {@link #deferredPrice}. It counts once that level has ended without an order that stops the taker. */
    private long deferredQuantity;

    private long deferredPrice;
    private int nextMakerToCount;
    private int countedMakers;

    /** The count omits makers beyond the band, which CLEARING cancels if it succeeds. */
    private boolean hasSkippedMakers;

    /** A fill-or-kill order counts up to {@code maxCountedMakers} live makers before it uses the index. */
    OrderMatcher(
            MatchingState state,
            OrderCloser closer,
            SweepScheduler sweeps,
            ReportWriter reports,
            int maxCountedMakers,
            IntConsumer startVolatilityAuction) {
        this.startVolatilityAuction = startVolatilityAuction;
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.taker = new Taker(orders, state.policies, state.bands, state.staticBands);
        this.levelRemover = new CancelledLevelRemover(state, taker);
        this.extender = new DepthExtender(state, taker);
        this.fillOrKillCheck = new FillOrKillCheck(state, taker, extender);
        this.icebergs = new Icebergs(state);
        this.rounds = new IcebergRounds(orders);
        this.closer = closer;
        this.sweeps = sweeps;
        this.reports = reports;
        this.maxCountedMakers = maxCountedMakers;
    }

    boolean hasTaker() {
        return taker.order != 0;
    }

    /** {@code order} is open and in no book. */
    void setTaker(int sessionId, int order, Instrument instrument) {
        AuctionKind onlyAuction = orders.getOnlyAuction(order);
        if (onlyAuction != AuctionKind.NONE) {
            state.auctionOnlyOrders.addOrder(order);
            if (onlyAuction != state.auctionTable.getKind(instrument.index())) {
                state.sessionOrders.addOrder(sessionId, order);
                return;
            }
        }
        if (instrument.isInAuction()) {
            restInAuction(sessionId, order);
            return;
        }
        taker.setOrder(sessionId, order, instrument);
        rounds.clearOrders();
        taker.checksNotionalAtFills = taker.isMarketOrder || state.rules.isVersion4Active();
        taker.maxFirmPrice = state.firms.computeMaxPrice(sessionId, order);
        if (!taker.hasBand) {
            startMatching();
        } else if (taker.minQuantity != 0 && state.rules.isVersion4Active() && findMakerBeyondBand() != 0) {
            startCountingWithinBand(instrument);
        } else {
            phase = Phase.CLEARING;
        }
    }

    /** The book may be crossed, and has no depth index meanwhile. */
    void restInAuction(int sessionId, int order) {
        state.sessionOrders.addOrder(sessionId, order);
        icebergs.hideQuantity(order);
        if (state.bookEvents.isVisible(order)) {
            state.bookEvents.onOrderAdded(sessionId, order);
        }
        books.addOrder(sessionId, order);
        if (orders.getPrice(order) == 0 && orders.isBuy(order) && state.rules.separatesMarketOrdersFromHighestBid()) {
            books.moveBeforeLimitOrders(order);
        }
    }

    /** A killed order cancels no maker, so CLEARING follows only if the makers within the band suffice. */
    private void startCountingWithinBand(Instrument instrument) {
        startMatching();
        hasSkippedMakers = true;
        long firstKey = instrument.toLevelKey(taker.isMakerBuy, state.bands.getLimit(instrument, taker.isMakerBuy));
        taker.minMakerKey = firstKey;
        nextMakerToCount = books.getFirstOrderAbove(taker.makerBook, firstKey - 1, taker.maxMakerKey);
    }

    private void startMatching() {
        phase = Phase.MATCHING;
        if (taker.minQuantity != 0) {
            phase = Phase.COUNTING;
            taker.confineToStaticBand(state.instruments.getInstrument(orders.getInstrumentIndex(taker.order)));
            unconfirmedQuantity = taker.minQuantity;
            deferredQuantity = 0;
            nextMakerToCount = books.getFirstOrder(taker.makerBook, taker.maxMakerKey);
            countedMakers = 0;
            hasSkippedMakers = false;
            taker.minMakerKey = 0;
        }
    }

    /** Visits at most {@code maxMakerCount} makers. */
    void matchTaker(int maxMakerCount) {
        for (remainingVisitCount = maxMakerCount; hasTaker() && remainingVisitCount > 0; remainingVisitCount--) {
            if (phase == Phase.MATCHING) {
                matchNextMaker();
            } else if (phase == Phase.COUNTING) {
                countNextMaker();
            } else if (phase == Phase.CHECKING) {
                runCheckStep();
            } else if (phase == Phase.CLEARING) {
                clearNextMaker();
            } else if (extender.isRunning()) {
                extender.runStep();
            } else {
                taker.order = 0;
            }
        }
    }

    /** Returns the taker's first maker if it is beyond the band, or 0. */
    private int findMakerBeyondBand() {
        int maker = books.getFirstOrder(taker.makerBook, taker.maxMakerKey);
        return maker != 0 && isBeyondBand(maker) ? maker : 0;
    }

    private void clearNextMaker() {
        int maker = findMakerBeyondBand();
        if (maker == 0) {
            startMatching();
        } else if (state.barriers.isCancelled(orders.getSessionId(maker), maker)) {
            removeCancelledMakers(maker);
        } else {
            closer.cancelOrder(orders.getSessionId(maker), maker, Reason.OUTSIDE_PRICE_BAND);
        }
    }

    /**
     * Makes the decisions of {@link #matchNextMaker} without any effect that a broker sees, except killing the taker.
     */
    private void countNextMaker() {
        int maker = nextMakerToCount;
        if (deferredQuantity != 0 && (maker == 0 || orders.getPrice(maker) != deferredPrice)) {
            unconfirmedQuantity -= deferredQuantity;
            deferredQuantity = 0;
            if (unconfirmedQuantity <= 0) {
                finishCounting();
                return;
            }
        }
        if (maker == 0) {
            fillOrKillCheck.onCancelledOrdersRemoved();
            cancelTaker(Reason.UNFILLED_REMAINDER);
            return;
        }
        int makerSessionId = orders.getSessionId(maker);
        if (state.barriers.isCancelled(makerSessionId, maker)) {
            nextMakerToCount = removeCancelledMakers(maker);
            return;
        }
        nextMakerToCount = books.getNextOrder(taker.makerBook, taker.maxMakerKey, maker);
        if (taker.isSelfTrade(makerSessionId)) {
            if (taker.stopsAtOwnOrder()) {
                cancelTaker(Reason.SELF_TRADE);
            }
        } else if (exceedsNotionalLimit(maker)) {
            cancelTaker(Reason.NOTIONAL_LIMIT);
        } else if (taker.isOutsideStaticBand(orders.getPrice(maker)) && state.rules.countsWithinStaticBand()) {
            cancelTaker(Reason.UNFILLED_REMAINDER);
        } else {
            int hiddenQuantity = taker.stopsAtOwnOrder() ? orders.getHiddenQuantity(maker) : 0;
            unconfirmedQuantity -= orders.getLeavesQuantity(maker) - hiddenQuantity;
            deferredQuantity += hiddenQuantity;
            deferredPrice = orders.getPrice(maker);
        }
        if (unconfirmedQuantity <= 0) {
            finishCounting();
        } else if (++countedMakers == maxCountedMakers && (!hasSkippedMakers || state.rules.indexesEveryFillOrKill())) {
            phase = Phase.CHECKING;
        }
    }

    private void finishCounting() {
        phase = hasSkippedMakers ? Phase.CLEARING : Phase.MATCHING;
        if (state.rules.countsWithinStaticBand()) {
            // A FOK order ends within the band, and the rest of one with a MinQty is like any IOC order.
            taker.endConfinement();
        }
    }

    private void runCheckStep() {
        Reason reason = fillOrKillCheck.runStep();
        if (reason == null) {
            return;
        }
        if (reason == Reason.NONE && state.rules.indexesEveryFillOrKill()) {
            finishCounting();
        } else if (reason == Reason.NONE) {
            boolean mayCountHiddenQuantity = fillOrKillCheck.isDecidedAtOwnLevel() && state.rules.appliesOrderTerms();
            phase = mayCountHiddenQuantity ? Phase.COUNTING : Phase.MATCHING;
        } else if (!state.rules.isVersion2Active() && fillOrKillCheck.mayCrossCancelledOrders()) {
            // Version 1 removes all of those from the book, and a later change of the tick size depends on that.
            phase = Phase.COUNTING;
        } else {
            cancelTaker(reason);
        }
    }

    private void matchNextMaker() {
        int maker = books.getFirstOrder(taker.makerBook, taker.maxMakerKey);
        if (maker == 0) {
            restOrCancelTaker();
            return;
        }
        int makerSessionId = orders.getSessionId(maker);
        if (state.barriers.isCancelled(makerSessionId, maker)) {
            removeCancelledMakers(maker);
        } else if (taker.isSelfTrade(makerSessionId)) {
            preventSelfTrade(makerSessionId, maker);
        } else if (exceedsNotionalLimit(maker)) {
            cancelTaker(Reason.NOTIONAL_LIMIT);
        } else if (taker.isOutsideStaticBand(orders.getPrice(maker))) {
            interruptTrading();
        } else {
            executeTrade(makerSessionId, maker);
        }
    }

    /** Before cluster version 6, a confined taker gets here, but only before its first fill, if the best maker is beyond the band's other end. */
    private void interruptTrading() {
        if (taker.isConfinedToStaticBand) {
            cancelTaker(Reason.UNFILLED_REMAINDER);
            return;
        }
        startVolatilityAuction.accept(orders.getInstrumentIndex(taker.order));
        if (orders.canRest(taker.order)) {
            restInAuction(taker.sessionId, taker.order);
            taker.order = 0;
        } else {
            cancelTaker(Reason.VOLATILITY_AUCTION);
        }
    }

    /** Removes a cancelled maker, with the runs or levels that are cancelled with it. Returns the next maker, or 0. */
    private int removeCancelledMakers(int maker) {
        long key = books.getLevelKey(maker);
        int levelCount = levelRemover.removeCancelledLevels(key, maker);
        if (levelCount == 0) {
            return books.removeCancelledOrders(taker.makerBook, taker.maxMakerKey, maker);
        }
        remainingVisitCount -= levelCount / LEVELS_PER_VISIT;
        return books.getFirstOrderAbove(taker.makerBook, key, taker.maxMakerKey);
    }

    private void executeTrade(int makerSessionId, int maker) {
        int quantity = rounds.allocateQuantity(maker, orders.getLeavesQuantity(taker.order));
        long price = orders.getPrice(maker);
        long tradeId = state.counters.allocateTradeId();
        if (state.rules.storesEveryTradePrice()) {
            recordLastTrade(orders.getInstrumentIndex(maker), tradeId, price);
        } else if (taker.hasBand) {
            state.bands.setReferencePrice(orders.getInstrumentIndex(maker), price);
        }
        state.depthIndex.onQuantityLowered(maker, orders.getLeavesQuantity(maker) - quantity);
        if (quantity > orders.getVisibleQuantity(maker)) {
            icebergs.publishHiddenFill(maker, tradeId, price, quantity);
        } else {
            state.bookEvents.onOrderExecuted(maker, tradeId, price, quantity);
        }
        fillOrder(taker.sessionId, taker.order, tradeId, quantity, price, TradeFields.REMOVED_LIQUIDITY);
        fillOrder(makerSessionId, maker, tradeId, quantity, price, TradeFields.ADDED_LIQUIDITY);
        icebergs.refillOrder(makerSessionId, maker);
        if (!orders.isOpen(taker.order)) {
            taker.order = 0;
        } else if (orders.isOpen(maker) && !state.refillCredits.chargeRefill(taker.firmId, reports.getTimestamp())) {
            rounds.addRefilledOrder(maker);
        }
    }

    /** Must precede the trade's fills. */
    void recordLastTrade(int instrumentIndex, long tradeId, long price) {
        reports.setPreviousTrade(
                state.bands.getLastTradeId(instrumentIndex), state.bands.getReferencePrice(instrumentIndex));
        state.bands.setLastTrade(instrumentIndex, tradeId, price);
    }

    void fillOrder(int sessionId, int order, long tradeId, int quantity, long price, byte liquidity) {
        orders.addFill(order, quantity, price);
        state.firms.addFill(sessionId, order, quantity, price);
        if (orders.getLeavesQuantity(order) == 0) {
            closer.closeOrder(sessionId, order, FixCodes.STATUS_FILLED, Reason.NONE);
        }
        reports.reportFill(order, tradeId, quantity, price, liquidity);
    }

    private void preventSelfTrade(int makerSessionId, int maker) {
        if (taker.stopsAtOwnOrder()) {
            if (taker.selfTradePolicy != SelfTradePolicy.CANCEL_INCOMING) {
                closer.cancelOrder(makerSessionId, maker, Reason.SELF_TRADE);
            }
            cancelTaker(Reason.SELF_TRADE);
        } else if (sweeps.tryChargeForegroundStep(taker.sessionId)) {
            closer.cancelOrder(makerSessionId, maker, Reason.SELF_TRADE);
        } else {
            cancelMakersInBackground(makerSessionId, maker);
        }
    }

    private void cancelMakersInBackground(int makerSessionId, int maker) {
        int levelCount = levelRemover.removeSelfTradeLevels(maker);
        remainingVisitCount -= levelCount / LEVELS_PER_VISIT;
        if (levelCount != 0) {
            return;
        }
        // An order that a barrier has cancelled already must keep that reason.
        int run = state.barriers.getUnsweptBarrier(makerSessionId) == 0
                ? books.detachRunOfOneSession(taker.makerBook, maker)
                : 0;
        if (run != 0) {
            state.selfTradeCancels.addRun(makerSessionId, run, maker);
        } else {
            cancelLeadingMakersOfRun(maker);
        }
    }

    private void cancelLeadingMakersOfRun(int firstMaker) {
        for (int maker = firstMaker; maker != 0 && remainingVisitCount > 0; remainingVisitCount--) {
            int sessionId = orders.getSessionId(maker);
            if (!taker.isSelfTrade(sessionId) || state.barriers.isCancelled(sessionId, maker)) {
                return;
            }
            int nextMaker = books.getNextInRun(maker);
            state.selfTradeCancels.addRun(sessionId, books.detachOrder(maker), maker);
            maker = nextMaker;
        }
    }

    private void restOrCancelTaker() {
        int order = taker.order;
        if (orders.canRest(order)) {
            if (taker.hasBand && isBeyondBand(order)) {
                // Its own fills at better prices have moved the band away from it.
                int index = orders.getInstrumentIndex(order);
                state.bands.setLastTrade(index, state.bands.getLastTradeId(index), orders.getPrice(order));
            }
            state.sessionOrders.addOrder(taker.sessionId, order);
            icebergs.hideQuantity(order);
            state.bookEvents.onOrderAdded(taker.sessionId, order);
            if (books.addOrder(taker.sessionId, order)) {
                extender.startForAddedOrder(order);
                phase = Phase.INDEXING;
            } else {
                taker.order = 0;
            }
        } else {
            cancelTaker(Reason.UNFILLED_REMAINDER);
        }
    }

    private boolean isBeyondBand(int order) {
        return state.bands.isBeyondBand(
                state.instruments.getInstrument(orders.getInstrumentIndex(order)),
                orders.isBuy(order),
                orders.getPrice(order));
    }

    private void cancelTaker(Reason cause) {
        boolean isFirmLimitLower = cause == Reason.NOTIONAL_LIMIT
                && taker.maxFirmPrice < state.policies.computeMaxPrice(taker.sessionId, taker.getQuantity());
        Reason reason = isFirmLimitLower ? Reason.FIRM_EXECUTED_LIMIT : cause;
        boolean isBoundedByBand = reason == Reason.UNFILLED_REMAINDER && taker.isMarketOrder && taker.hasBand;
        closer.cancelOrder(taker.sessionId, taker.order, isBoundedByBand ? Reason.UNFILLED_IN_PRICE_BAND : reason);
        taker.order = 0;
    }

    /** A market order has no price to validate on entry, and a sell order may trade above its own. */
    private boolean exceedsNotionalLimit(int maker) {
        long price = orders.getPrice(maker);
        return price > taker.maxFirmPrice
                || (taker.checksNotionalAtFills
                        && state.policies.exceedsNotionalLimit(taker.sessionId, price, taker.getQuantity()));
    }
}
