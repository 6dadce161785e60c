package io.holdfast.engine.matching;

import io.holdfast.engine.matching.AuctionLimits.ExcludedOrder;
import io.holdfast.engine.matching.book.AuctionOnlyOrders;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.Reason;
import java.util.Collections;
import java.util.Iterator;
import org.agrona.collections.IntArrayList;

/**
 * Uncrosses one book in steps. Of its progress, only the price in the {@link AuctionTable} is replicated, so an entry may end only where
 * {@link #canPause} holds.
 */
final class Uncrosser {
    static final int VISITS_PER_STEP = 64;

    private enum Phase {
        /** It follows TRADING too: before cluster version 6, cancels between two entries may have left the book crossed. */
        PRICING,
        /** Before cluster version 6, cancels the orders whose session's notional limit forbids the price, which is then searched again. */
        LIMITING,
        /** Cancels the orders that the price omits for a notional limit. */
        EXCLUDING,
        /** Before the first pause, finds the last order of each side that will trade. */
        ALLOCATING,
        TRADING,
        /** Cancels what is left of the market orders, and then of the orders at the opening or at the close. */
        CLEARING,
        FINISHED
    }

    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final OrderCloser closer;
    private final OrderMatcher matcher;
    private final AuctionPricer pricer;
    private final Icebergs icebergs;

    private Phase phase = Phase.FINISHED;
    private int instrumentIndex;
    private long price;

    // The progress of LIMITING.
    private boolean isLimitingBids;
    private int nextLimitedOrder;
    private boolean hasCancelledOrder;

    private Iterator<ExcludedOrder> excludedOrders = Collections.emptyIterator();

    private final AllocationCursor buyCursor = new AllocationCursor(/* isBuy= */ true);
    private final AllocationCursor sellCursor = new AllocationCursor(/* isBuy= */ false);

    // The progress of CLEARING.
    private final IntArrayList auctionOnlyOrders = new IntArrayList();
    private int clearedCount;

    Uncrosser(MatchingState state, OrderCloser closer, OrderMatcher matcher) {
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.closer = closer;
        this.matcher = matcher;
        pricer = new AuctionPricer(state);
        icebergs = new Icebergs(state);
    }

    void startUncross(int newInstrumentIndex) {
        instrumentIndex = newInstrumentIndex;
        price = state.auctionTable.getPrice(instrumentIndex);
        if (price == 0) {
            startPricing();
        } else {
            phase = Phase.TRADING;
        }
    }

    boolean isFinished() {
        return phase == Phase.FINISHED;
    }

    boolean canPause() {
        return phase == Phase.TRADING && (state.allocation.isActive() || !state.rules.allocatesUncrossTrades());
    }

    /** Starts the steps after which {@link #canPause} holds, if it needs any. */
    void preparePause() {
        if (phase == Phase.TRADING && !canPause()) {
            phase = Phase.ALLOCATING;
            buyCursor.startWalk();
            sellCursor.startWalk();
        }
    }

    /** Follows the last trade of the uncross. */
    void endTrading() {
        state.allocation.clearAllocation();
        refillFirstOrder(getInstrument().bidBook());
        refillFirstOrder(getInstrument().askBook());
    }

    /** Returns about how many orders it has visited, at most {@link #VISITS_PER_STEP}. Reading one counts an eighth. */
    int runStep() {
        if (phase == Phase.PRICING) {
            if (pricer.runStep(VISITS_PER_STEP)) {
                finishPricing();
            }
            return VISITS_PER_STEP / 8;
        }
        int visitCount = 0;
        for (; visitCount < VISITS_PER_STEP && phase != Phase.PRICING && phase != Phase.FINISHED; visitCount++) {
            switch (phase) {
                case TRADING -> executeNextTrade();
                case LIMITING -> limitNextOrder();
                case EXCLUDING -> excludeNextOrder();
                case ALLOCATING -> allocateNextTrade();
                default -> clearNextOrder();
            }
        }
        return visitCount;
    }

    private void startPricing() {
        phase = Phase.PRICING;
        pricer.startSearch(getInstrument());
    }

    private void finishPricing() {
        price = pricer.getPrice();
        excludedOrders = pricer.listExcludedOrders().iterator();
        if (excludedOrders.hasNext()) {
            phase = Phase.EXCLUDING;
        } else {
            applyPrice();
        }
    }

    private void excludeNextOrder() {
        ExcludedOrder excluded = excludedOrders.next();
        closer.cancelOrder(orders.getSessionId(excluded.order()), excluded.order(), excluded.reason());
        if (!excludedOrders.hasNext()) {
            applyPrice();
        }
    }

    private void applyPrice() {
        if (price == 0) {
            phase = Phase.CLEARING;
            collectAuctionOnlyOrders();
        } else if (pricer.mayExceedNotionalLimit()) {
            phase = Phase.LIMITING;
            hasCancelledOrder = false;
            startLimiting(/* isBuy= */ true);
        } else {
            startTrading();
        }
    }

    private void startLimiting(boolean isBuy) {
        isLimitingBids = isBuy;
        nextLimitedOrder = getFirstOrder(isBuy);
    }

    private void limitNextOrder() {
        int order = nextLimitedOrder;
        if (order != 0) {
            int sessionId = orders.getSessionId(order);
            nextLimitedOrder =
                    books.getNextOrder(getInstrument().getBook(isLimitingBids), getMaxKey(isLimitingBids), order);
            // As in continuous trading, a buy order is checked only on entry unless it is a market order.
            if ((!isLimitingBids || orders.isMarketOrder(order))
                    && state.policies.exceedsNotionalLimit(sessionId, price, orders.getQuantity(order))
                    && closer.applyBarriers(sessionId, order)) {
                closer.cancelOrder(sessionId, order, Reason.NOTIONAL_LIMIT);
                hasCancelledOrder = true;
            }
        } else if (isLimitingBids) {
            startLimiting(/* isBuy= */ false);
        } else if (hasCancelledOrder) {
            startPricing();
        } else {
            startTrading();
        }
    }

    private void startTrading() {
        phase = Phase.TRADING;
        state.auctionTable.setPrice(instrumentIndex, price);
    }

    private void executeNextTrade() {
        int buyOrder = getFirstOrder(/* isBuy= */ true);
        int sellOrder = getFirstOrder(/* isBuy= */ false);
        if (buyOrder == 0 || sellOrder == 0) {
            endTrading();
            startPricing();
            return;
        }
        int buyerId = orders.getSessionId(buyOrder);
        int sellerId = orders.getSessionId(sellOrder);
        if (state.allocation.isActive()
                || (closer.applyBarriers(buyerId, buyOrder) && closer.applyBarriers(sellerId, sellOrder))) {
            int quantity = Math.min(orders.getLeavesQuantity(buyOrder), orders.getLeavesQuantity(sellOrder));
            if (state.allocation.isActive()) {
                reserveNotional(buyOrder, sellOrder, -quantity);
            }
            long tradeId = state.counters.allocateTradeId();
            matcher.recordLastTrade(instrumentIndex, tradeId, price);
            icebergs.publishAuctionTrade(buyOrder, sellOrder, tradeId, price, quantity);
            matcher.fillOrder(buyerId, buyOrder, tradeId, quantity, price, TradeFields.AUCTION);
            matcher.fillOrder(sellerId, sellOrder, tradeId, quantity, price, TradeFields.AUCTION);
            if (isFilledLastOrder(buyOrder) || isFilledLastOrder(sellOrder)) {
                state.allocation.clearAllocation();
            }
        }
    }

    private boolean isFilledLastOrder(int order) {
        return state.allocation.isLastOrder(order) && !orders.isOpen(order);
    }

    /** Makes the decisions of {@link #executeNextTrade} without a trade. */
    private void allocateNextTrade() {
        if (buyCursor.order == 0 || sellCursor.order == 0) {
            phase = Phase.TRADING;
            if (buyCursor.lastTradedOrder == 0) {
                endTrading();
                startPricing();
            } else {
                state.allocation.setAllocation(
                        instrumentIndex,
                        buyCursor.lastTradedOrder,
                        sellCursor.lastTradedOrder,
                        Math.max(buyCursor.getPartlyFilledOrder(), sellCursor.getPartlyFilledOrder()));
            }
        } else if (!buyCursor.tryRemoveCancelledOrders() && !sellCursor.tryRemoveCancelledOrders()) {
            int quantity = Math.min(buyCursor.leavesQuantity, sellCursor.leavesQuantity);
            reserveNotional(buyCursor.order, sellCursor.order, quantity);
            buyCursor.takeQuantity(quantity);
            sellCursor.takeQuantity(quantity);
        }
    }

    /** A firm's open notional has an order at its own price. Its daily limit also counts the rest of an allocated trade. */
    private void reserveNotional(int buyOrder, int sellOrder, int quantity) {
        if (orders.getPrice(buyOrder) == 0) {
            state.firms.addReservedNotional(orders.getSessionId(buyOrder), quantity, price);
        }
        state.firms.addReservedNotional(orders.getSessionId(sellOrder), quantity, price - orders.getPrice(sellOrder));
    }

    /** An iceberg keeps its position while it trades, so only the first order can lack its visible part. */
    private void refillFirstOrder(int book) {
        int order = books.getFirstOrder(book, Long.MAX_VALUE);
        if (order != 0
                && orders.getVisibleQuantity(order) == 0
                && closer.applyBarriers(orders.getSessionId(order), order)) {
            icebergs.refillOrder(orders.getSessionId(order), order);
        }
    }

    /** Takes those of this auction, and those that an auction which it has replaced left in the book. */
    private void collectAuctionOnlyOrders() {
        auctionOnlyOrders.clear();
        clearedCount = 0;
        for (AuctionKind kind : AuctionOnlyOrders.KINDS) {
            if (state.auctionOnlyOrders.mayHaveOrders(instrumentIndex, kind)) {
                IntArrayList listedOrders = state.auctionOnlyOrders.listOrders(instrumentIndex, kind);
                if (kind == state.auctionTable.getKind(instrumentIndex)) {
                    state.auctionOnlyOrders.clearList(instrumentIndex, kind);
                } else {
                    listedOrders.removeIfInt(order -> !orders.isInLevel(order));
                }
                auctionOnlyOrders.addAll(listedOrders);
            }
        }
    }

    private void clearNextOrder() {
        int order = books.getFirstOrder(getInstrument().bidBook(), Instrument.MARKET_ORDER_KEY);
        if (order != 0 && orders.getPrice(order) != 0 && state.rules.separatesMarketOrdersFromHighestBid()) {
            order = 0;
        }
        order = order != 0 ? order : books.getFirstOrder(getInstrument().askBook(), Instrument.MARKET_ORDER_KEY);
        if (order == 0 && clearedCount < auctionOnlyOrders.size()) {
            order = auctionOnlyOrders.getInt(clearedCount++);
        }
        if (order == 0) {
            phase = Phase.FINISHED;
        } else if (closer.applyBarriers(orders.getSessionId(order), order)) {
            closer.cancelOrder(orders.getSessionId(order), order, Reason.UNFILLED_REMAINDER);
        }
    }

    /** Returns the first order that can trade at the price, or 0. */
    private int getFirstOrder(boolean isBuy) {
        return books.getFirstOrder(getInstrument().getBook(isBuy), getMaxKey(isBuy));
    }

    private long getMaxKey(boolean isBuy) {
        return getInstrument().toLevelKey(isBuy, price);
    }

    private Instrument getInstrument() {
        return state.instruments.getInstrument(instrumentIndex);
    }

    /** The position of ALLOCATING on one side. */
    private final class AllocationCursor {
        int order;
        int leavesQuantity;
        int lastTradedOrder;

        private final boolean isBuy;
        private int book;
        private long maxKey;

        AllocationCursor(boolean isBuy) {
            this.isBuy = isBuy;
        }

        void startWalk() {
            book = getInstrument().getBook(isBuy);
            maxKey = getMaxKey(isBuy);
            lastTradedOrder = 0;
            setOrder(books.getFirstOrder(book, maxKey));
        }

        /** Only their absence from the book tells the orders of an earlier barrier from those of a later one. */
        boolean tryRemoveCancelledOrders() {
            boolean isCancelled = state.barriers.isCancelled(orders.getSessionId(order), order);
            if (isCancelled) {
                setOrder(books.removeCancelledOrders(book, maxKey, order));
            }
            return isCancelled;
        }

        int getPartlyFilledOrder() {
            return order == lastTradedOrder ? order : 0;
        }

        void takeQuantity(int quantity) {
            lastTradedOrder = order;
            leavesQuantity -= quantity;
            if (leavesQuantity == 0) {
                setOrder(books.getNextOrder(book, maxKey, order));
            }
        }

        private void setOrder(int nextOrder) {
            order = nextOrder;
            leavesQuantity = order == 0 ? 0 : orders.getLeavesQuantity(order);
        }
    }
}
