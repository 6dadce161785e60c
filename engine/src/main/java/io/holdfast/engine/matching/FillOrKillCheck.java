package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.BookDepth;
import io.holdfast.engine.matching.book.DepthIndex;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.book.QuantityTries;
import io.holdfast.engine.matching.bulk.SweepQueue;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides a FOK order or a MinQty from the {@link DepthIndex}, after adding to the index what it lacks. It changes no replicated
 * state, and relies on none changing between its steps.
 */
final class FillOrKillCheck {
    /** A level whose split by position visits more orders than this stays split. */
    private static final int MAX_REPEATED_SPLIT_COST = 256;

    /** What a pass over orders adds to the index. */
    private enum Scan {
        /** The barriers of one session. */
        PURGE,
        /** The barriers of all sessions, by counting what they have left. */
        RECOUNT,
        /** The taker's firm, at the covered keys. */
        FIRM,
        /** The positions within the level of the firm's first order. */
        POSITIONS
    }

    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final DepthIndex index;
    private final QuantityTries tries;
    private final Taker taker;
    private final DepthExtender extender;
    private final IntArrayList listsToRecount = new IntArrayList();

    private Scan scan = Scan.PURGE;
    /** The next order of the scan, or 0 between scans. */
    private int scanOrder;

    private long scanMaxKey;
    private int scanVisitCount;
    private int purgeSessionId = SweepQueue.NO_SESSION;
    // The nested tries that POSITIONS fills. The first is 0 if it exists already.
    private int totalPositions;
    private int firmPositions;

    private boolean isDecidedAtOwnLevel;

    FillOrKillCheck(MatchingState state, Taker taker, DepthExtender extender) {
        this.extender = extender;
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.index = state.depthIndex;
        this.tries = index.tries;
        this.taker = taker;
    }

    /** Visits at most one order. Returns NONE if the taker fills, the reason to kill it, or null if it is undecided. */
    @Nullable
    Reason runStep() {
        if (extender.isRunning()) {
            extender.runStep();
            return null;
        }
        BookDepth depth = index.findOrCreateDepth(orders.getInstrumentIndex(taker.order), taker.isMakerBuy);
        if (scanOrder != 0) {
            scanOrder = visitOrder(depth, scanOrder);
            return null;
        }
        if (!listsToRecount.isEmpty()) {
            scanOrder = listsToRecount.popInt();
            return null;
        }
        if (depth.barrierCount != state.barriers.getAddedCount()) {
            depth.barrierCount = state.barriers.getAddedCount();
            purgeSessionId = state.sweepQueue.getFirstSession();
        }
        if (purgeSessionId != SweepQueue.NO_SESSION) {
            startPurge(depth);
            return null;
        }
        if (state.sweepQueue.isEmpty()) {
            depth.cancelledOrderCount = 0;
        }
        depth.updatesSinceQuery = 0;
        depth.bulkRemovalsSinceQuery = 0;
        return decideOrStartScan(depth);
    }

    /** Tells whether logically cancelled orders may lie among the makers of the taker that was just decided. */
    boolean mayCrossCancelledOrders() {
        BookDepth depth = findDepth();
        if (depth != null && state.sweepQueue.isEmpty()) {
            depth.cleanKey = Long.MAX_VALUE;
        }
        return depth == null || depth.cleanKey < taker.maxMakerKey;
    }

    /** Tells whether the last result counted quantity in the level of the firm's first order. Before cluster version 6, that includes hidden quantity, which refills behind that order. */
    boolean isDecidedAtOwnLevel() {
        return isDecidedAtOwnLevel;
    }

    /** Called after the taker has removed every logically cancelled order within its limit. */
    void onCancelledOrdersRemoved() {
        BookDepth depth = findDepth();
        if (depth != null) {
            depth.cleanKey = Math.max(depth.cleanKey, taker.maxMakerKey);
        }
    }

    private @Nullable BookDepth findDepth() {
        return index.findDepth(orders.getInstrumentIndex(taker.order), taker.isMakerBuy);
    }

    /** Only a session with a pending sweep has logically cancelled orders. */
    private void startPurge(BookDepth depth) {
        boolean isGoodTillCancel = !index.hasNewBarrier(depth, purgeSessionId, false);
        int listKey = DepthIndex.toPairKey(purgeSessionId, isGoodTillCancel);
        if (!index.hasNewBarrier(depth, purgeSessionId, isGoodTillCancel)) {
            purgeSessionId = state.sweepQueue.getNextSession(purgeSessionId);
        } else if (depth.listLengths.get(listKey) > depth.orderCount / 2) {
            scan = Scan.RECOUNT;
            index.takeAllLists(depth, listsToRecount);
            purgeSessionId = SweepQueue.NO_SESSION;
        } else {
            scan = Scan.PURGE;
            scanOrder = index.takeList(depth, listKey);
        }
    }

    private @Nullable Reason decideOrStartScan(BookDepth depth) {
        if (taker.selfTradePolicy != SelfTradePolicy.ALLOW && getFirmTrie(depth) == 0) {
            depth.triesByFirm.put(taker.firmId, tries.createTrie());
            startScan(Scan.FIRM, -1, depth.coveredKey);
            return null;
        }
        long availableQuantity = sumForeignQuantity(depth, taker.maxMakerKey);
        if (availableQuantity < taker.minQuantity && depth.coveredKey < taker.maxMakerKey) {
            extender.startForTaker(depth, taker.minQuantity - availableQuantity);
            return null;
        }
        if (startsOutsideStaticBand(depth)) {
            return taker.checksNotionalAtFills && exceedsNotionalLimit(depth, 1)
                    ? Reason.NOTIONAL_LIMIT
                    : Reason.UNFILLED_REMAINDER;
        }
        long ownKey = taker.stopsAtOwnOrder()
                ? tries.findFirstKey(getFirmTrie(depth), taker.minMakerKey, taker.maxMakerKey)
                : -1;
        isDecidedAtOwnLevel = ownKey >= 0 && sumForeignQuantity(depth, ownKey - 1) < taker.minQuantity;
        if (!isDecidedAtOwnLevel) {
            return decide(depth, availableQuantity, Reason.UNFILLED_REMAINDER);
        }
        return decideAtOwnLevel(depth, ownKey);
    }

    /** Tells whether the first foreign maker is beyond the end of the static band that does not confine the taker. */
    private boolean startsOutsideStaticBand(BookDepth depth) {
        if (!taker.isConfinedToStaticBand || !state.rules.countsWithinStaticBand()) {
            return false;
        }
        long firstKey =
                depth.instrument.toLevelKey(depth.isBuy, depth.isBuy ? taker.maxStaticPrice : taker.minStaticPrice);
        return sumForeignQuantity(depth, Math.min(firstKey - 1, taker.maxMakerKey)) > 0;
    }

    private @Nullable Reason decideAtOwnLevel(BookDepth depth, long ownKey) {
        totalPositions = tries.getNestedTrie(depth.totalTrie, ownKey);
        firmPositions = tries.getNestedTrie(getFirmTrie(depth), ownKey);
        if (firmPositions == 0) {
            totalPositions = totalPositions == 0 ? tries.createNestedTrie(depth.totalTrie, ownKey) : 0;
            firmPositions = tries.createNestedTrie(getFirmTrie(depth), ownKey);
            startScan(Scan.POSITIONS, ownKey - 1, ownKey);
            return null;
        }
        long ownPosition = tries.findFirstKey(firmPositions, 0, Long.MAX_VALUE);
        long precedingQuantity =
                sumForeignQuantity(depth, ownKey - 1) + tries.sumQuantities(totalPositions, ownPosition - 1);
        return decide(depth, precedingQuantity, Reason.SELF_TRADE);
    }

    /** {@code availableQuantity} lies before the point at which {@code stopReason} would kill the taker. */
    private Reason decide(BookDepth depth, long availableQuantity, Reason stopReason) {
        long tradedQuantity = Math.min(availableQuantity, taker.minQuantity);
        if (taker.checksNotionalAtFills && tradedQuantity > 0 && exceedsNotionalLimit(depth, tradedQuantity)) {
            return Reason.NOTIONAL_LIMIT;
        }
        return tradedQuantity == taker.minQuantity ? Reason.NONE : stopReason;
    }

    /** The highest price is the first that a sell order reaches, and the last that a buy order reaches. */
    private boolean exceedsNotionalLimit(BookDepth depth, long tradedQuantity) {
        long maxPrice =
                Math.min(taker.maxFirmPrice, state.policies.computeMaxPrice(taker.sessionId, taker.getQuantity()));
        long key = depth.instrument.toLevelKey(depth.isBuy, maxPrice);
        return depth.isBuy ? sumForeignQuantity(depth, key - 1) > 0 : sumForeignQuantity(depth, key) < tradedQuantity;
    }

    /** Returns the quantity up to {@code maxKey} with which the taker may trade. */
    private long sumForeignQuantity(BookDepth depth, long maxKey) {
        return maxKey < taker.minMakerKey
                ? 0
                : sumForeignPrefix(depth, maxKey) - sumForeignPrefix(depth, taker.minMakerKey - 1);
    }

    private long sumForeignPrefix(BookDepth depth, long maxKey) {
        int firmTrie = getFirmTrie(depth);
        return tries.sumQuantities(depth.totalTrie, maxKey)
                - (firmTrie == 0 ? 0 : tries.sumQuantities(firmTrie, maxKey));
    }

    private int getFirmTrie(BookDepth depth) {
        return taker.selfTradePolicy == SelfTradePolicy.ALLOW ? 0 : depth.triesByFirm.get(taker.firmId);
    }

    private void startScan(Scan kind, long precedingKey, long maxKey) {
        scan = kind;
        scanMaxKey = maxKey;
        scanVisitCount = 0;
        scanOrder = books.getFirstOrderAbove(taker.makerBook, precedingKey, maxKey);
    }

    /** Returns the next order of the scan, or 0. */
    private int visitOrder(BookDepth depth, int order) {
        if (scan == Scan.PURGE) {
            return index.purgeOrder(depth, purgeSessionId, order);
        }
        if (scan == Scan.RECOUNT) {
            return index.recountOrder(depth, order);
        }
        if (scan == Scan.POSITIONS && ++scanVisitCount == MAX_REPEATED_SPLIT_COST) {
            depth.splitKeys.add(scanMaxKey);
        }
        int nextOrder = books.getNextOrder(taker.makerBook, scanMaxKey, books.skipCancelledRun(order));
        boolean isOwnOrder = taker.isSelfTrade(orders.getSessionId(order));
        if (scan == Scan.POSITIONS && totalPositions != 0) {
            index.copyByPosition(depth, order, totalPositions);
        }
        if (scan == Scan.POSITIONS && isOwnOrder) {
            index.copyByPosition(depth, order, firmPositions);
        } else if (isOwnOrder) {
            index.copyByKey(depth, order, books.getLevelKey(order), getFirmTrie(depth));
        }
        return nextOrder;
    }
}
