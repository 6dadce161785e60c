package io.holdfast.engine.matching;

import io.holdfast.engine.matching.AuctionLimits.ExcludedOrder;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the price at which one book would uncross, in steps. It reads only the orders that can matter, and changes no state. The book
 * must not change meanwhile.
 */
final class AuctionPricer {
    private final MatchingState state;
    private final Orders orders;
    private final SideWalk bids = new SideWalk(/* isBuy= */ true);
    private final SideWalk asks = new SideWalk(/* isBuy= */ false);

    private final PriceSelector selector = new PriceSelector();

    private AuctionLimits limits;

    private boolean hasFirstPrice;

    /** The first price has excluded an order, after which any level may matter. */
    private boolean readsAllLevels;

    private @Nullable LimitedPriceSearch limitedSearch;

    private int instrumentIndex;
    private int remainingVisitCount;
    private long maxUnlimitedPrice;
    private long volume;
    private long price;

    AuctionPricer(MatchingState state) {
        this.state = state;
        this.orders = state.orders;
        limits = new AuctionLimits(state);
    }

    void startSearch(Instrument instrument) {
        instrumentIndex = instrument.index();
        maxUnlimitedPrice = Long.MAX_VALUE;
        hasFirstPrice = false;
        readsAllLevels = false;
        limitedSearch = null;
        startWalks(instrument);
    }

    /** Returns true once the getters have the result. */
    boolean runStep(int maxVisitCount) {
        if (limitedSearch != null) {
            boolean isFinished = limitedSearch.runStep(maxVisitCount);
            price = limitedSearch.getPrice();
            volume = limitedSearch.getVolume();
            return isFinished;
        }
        remainingVisitCount = maxVisitCount;
        if (!(bids.addMarketOrders() && asks.addMarketOrders() && bids.addLevels(asks) && asks.addLevels(bids))) {
            return false;
        }
        if (readsAllLevels) {
            limitedSearch = new LimitedPriceSearch(
                    bids.toSide(), asks.toSide(), limits, state.bands.getReferencePrice(instrumentIndex));
            return false;
        }
        if (!hasFirstPrice) {
            selectPrice();
            hasFirstPrice = true;
        }
        while (limits.hasUncountedOrderAt(price)) {
            if (remainingVisitCount-- <= 0) {
                return false;
            }
            limits.countNextOrder();
        }
        readsAllLevels = limits.excludesOrderAt(price);
        if (readsAllLevels) {
            startWalks(state.instruments.getInstrument(instrumentIndex));
        }
        return !readsAllLevels;
    }

    /** Returns the orders that the price and the volume omit for a notional limit: the market buys, and then the sells, in priority. */
    List<ExcludedOrder> listExcludedOrders() {
        return limits.listExcludedOrders();
    }

    /** Returns 0 if nothing would trade. */
    long getPrice() {
        return price;
    }

    long getVolume() {
        return volume;
    }

    /** Before cluster version 6, returns whether an order that the search has read would exceed its session's notional limit at the price. */
    boolean mayExceedNotionalLimit() {
        return price > maxUnlimitedPrice;
    }

    private void startWalks(Instrument instrument) {
        limits = new AuctionLimits(state);
        bids.startWalk(instrument);
        asks.startWalk(instrument);
    }

    private void selectPrice() {
        selector.clearCandidates();
        long demand = bids.totalQuantity;
        long supply = asks.marketQuantity;
        for (int bidIndex = bids.prices.size() - 1, askIndex = 0; bidIndex >= 0 || askIndex < asks.prices.size(); ) {
            boolean hasBid = bidIndex >= 0;
            boolean hasAsk = askIndex < asks.prices.size();
            long candidate = Math.min(
                    hasBid ? bids.prices.getLong(bidIndex) : Long.MAX_VALUE,
                    hasAsk ? asks.prices.getLong(askIndex) : Long.MAX_VALUE);
            if (hasAsk && asks.prices.getLong(askIndex) == candidate) {
                supply += asks.quantities.getLong(askIndex++);
            }
            selector.addCandidate(candidate, demand, supply);
            if (hasBid && bids.prices.getLong(bidIndex) == candidate) {
                demand -= bids.quantities.getLong(bidIndex--);
            }
        }
        volume = selector.getVolume();
        price = selector.selectPrice(state.bands.getReferencePrice(instrumentIndex));
    }

    /** The quantities of one side, best first. Each method that adds some returns false if the step ends before it has finished. */
    private final class SideWalk {
        final LongArrayList prices = new LongArrayList();
        final LongArrayList quantities = new LongArrayList();
        long marketQuantity;
        long totalQuantity;

        private final boolean isBuy;
        private int book;
        private int order;

        /** The best limit price, perhaps of a cancelled order, or 0. */
        private long firstPrice;

        SideWalk(boolean isBuy) {
            this.isBuy = isBuy;
        }

        void startWalk(Instrument instrument) {
            prices.clear();
            quantities.clear();
            marketQuantity = 0;
            totalQuantity = 0;
            firstPrice = 0;
            book = instrument.getBook(isBuy);
            order = state.books.getFirstOrder(book, Long.MAX_VALUE);
        }

        LimitedPriceSearch.Side toSide() {
            return new LimitedPriceSearch.Side(prices, quantities, marketQuantity, totalQuantity);
        }

        boolean addMarketOrders() {
            while (order != 0 && orders.getPrice(order) == 0) {
                if (remainingVisitCount-- <= 0) {
                    return false;
                }
                marketQuantity += takeOrder();
            }
            firstPrice = firstPrice == 0 && order != 0 ? orders.getPrice(order) : firstPrice;
            return true;
        }

        boolean addLevels(SideWalk opposite) {
            while (order != 0 && mayMatter(orders.getPrice(order), opposite)) {
                if (remainingVisitCount-- <= 0) {
                    return false;
                }
                long orderPrice = orders.getPrice(order);
                int quantity = takeOrder();
                if (orderPrice == getLastPrice()) {
                    quantities.setLong(quantities.size() - 1, quantities.getLong(quantities.size() - 1) + quantity);
                } else if (quantity != 0) {
                    prices.addLong(orderPrice);
                    quantities.addLong(quantity);
                }
            }
            return true;
        }

        /** A level that crosses no limit order can only trade with market orders. Once one fills those, the next has more surplus. */
        private boolean mayMatter(long orderPrice, SideWalk opposite) {
            return readsAllLevels
                    || orderPrice == getLastPrice()
                    || crosses(orderPrice, opposite)
                    || (opposite.marketQuantity != 0
                            && (totalQuantity < opposite.marketQuantity
                                    || prices.isEmpty()
                                    || crosses(getLastPrice(), opposite)));
        }

        private boolean crosses(long orderPrice, SideWalk opposite) {
            return opposite.firstPrice != 0
                    && (isBuy ? orderPrice >= opposite.firstPrice : orderPrice <= opposite.firstPrice);
        }

        private long getLastPrice() {
            return prices.isEmpty() ? 0 : prices.getLong(prices.size() - 1);
        }

        /** Moves on, and returns the order's open quantity, which is 0 if it is logically cancelled. */
        private int takeOrder() {
            int sessionId = orders.getSessionId(order);
            int quantity = state.barriers.isCancelled(sessionId, order) ? 0 : orders.getLeavesQuantity(order);
            if (!state.rules.appliesLimitsInPricing()) {
                maxUnlimitedPrice = Math.min(
                        maxUnlimitedPrice, state.policies.computeMaxPrice(sessionId, orders.getQuantity(order)));
            } else if (quantity != 0) {
                limits.addOrder(sessionId, order, isBuy, quantity);
            }
            totalQuantity += quantity;
            order = state.books.getNextOrder(book, Long.MAX_VALUE, order);
            return quantity;
        }
    }
}
