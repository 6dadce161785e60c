package io.holdfast.engine.matching;

import io.holdfast.engine.matching.AuctionLimits.LimitedOrder;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Finds a price, excludes the orders whose limit forbids it, and repeats that until none is left. A round that excludes an order has a
 * higher price than the round before, so one cursor over the levels serves all rounds. It changes no state.
 */
final class LimitedPriceSearch {
    /** The quantities of one side. Its levels are best first, and {@code totalQuantity} includes the market orders. */
    record Side(LongArrayList prices, LongArrayList quantities, long marketQuantity, long totalQuantity) {}

    private final Side bids;
    private final Side asks;
    private final AuctionLimits limits;
    private final long referencePrice;
    private final PriceSelector selector = new PriceSelector();

    // The levels of both sides in ascending order, from index 1. Those with a quantity are linked, and 0 ends the list.
    private final long[] prices;
    private final long[] bidQuantities;
    private final long[] askQuantities;
    private final int[] previousLevels;
    private final int[] nextLevels;
    private int levelCount;

    // The progress of reading the input.
    private int bidIndex;
    private int askIndex;

    // A level, or 0 for a price below all, and the quantities that could trade at it.
    private int cursor;
    private long demand;
    private long supply;

    /** Of the current round. */
    private long price;

    private boolean isPriceCurrent;

    LimitedPriceSearch(Side bids, Side asks, AuctionLimits limits, long referencePrice) {
        this.bids = bids;
        this.asks = asks;
        this.limits = limits;
        this.referencePrice = referencePrice;
        int capacity = bids.prices.size() + asks.prices.size() + 1;
        prices = new long[capacity];
        bidQuantities = new long[capacity];
        askQuantities = new long[capacity];
        previousLevels = new int[capacity];
        nextLevels = new int[capacity];
        bidIndex = bids.prices.size() - 1;
        demand = bids.totalQuantity;
        supply = asks.marketQuantity;
    }

    /** Returns true once the getters have the result. */
    boolean runStep(int maxVisitCount) {
        for (int visitCount = 0; visitCount < maxVisitCount; visitCount++) {
            if (bidIndex >= 0 || askIndex < asks.prices.size()) {
                addNextLevel();
            } else if (limits.hasUncountedOrderAt(price)) {
                limits.countNextOrder();
            } else if (limits.excludesOrderAt(price)) {
                excludeNextOrder();
            } else if (isPriceCurrent) {
                return true;
            } else {
                moveCursorOrSelectPrice();
            }
        }
        return false;
    }

    long getPrice() {
        return price;
    }

    long getVolume() {
        return selector.getVolume();
    }

    private void addNextLevel() {
        boolean hasBid = bidIndex >= 0;
        boolean hasAsk = askIndex < asks.prices.size();
        int level = ++levelCount;
        prices[level] = Math.min(
                hasBid ? bids.prices.getLong(bidIndex) : Long.MAX_VALUE,
                hasAsk ? asks.prices.getLong(askIndex) : Long.MAX_VALUE);
        if (hasBid && bids.prices.getLong(bidIndex) == prices[level]) {
            bidQuantities[level] = bids.quantities.getLong(bidIndex--);
        }
        if (hasAsk && asks.prices.getLong(askIndex) == prices[level]) {
            askQuantities[level] = asks.quantities.getLong(askIndex++);
        }
        previousLevels[level] = level - 1;
        nextLevels[level - 1] = level;
    }

    private void excludeNextOrder() {
        LimitedOrder order = limits.excludeNextOrder(price);
        if (order == null) {
            return;
        }
        isPriceCurrent = false;
        if (order.isBuy()) {
            demand -= order.quantity();
            return;
        }
        int level = order.price() == 0 ? 0 : Arrays.binarySearch(prices, 1, levelCount + 1, order.price());
        supply -= level <= cursor ? order.quantity() : 0;
        if (level != 0) {
            askQuantities[level] -= order.quantity();
            if (askQuantities[level] == 0 && bidQuantities[level] == 0) {
                unlinkLevel(level);
            }
        }
    }

    private void unlinkLevel(int level) {
        if (level == cursor) {
            moveCursorDown();
        }
        nextLevels[previousLevels[level]] = nextLevels[level];
        previousLevels[nextLevels[level]] = previousLevels[level];
    }

    /** The cursor stops at the last level without a surplus of sells. */
    private void moveCursorOrSelectPrice() {
        int nextLevel = nextLevels[cursor];
        if (cursor != 0 && demand < supply) {
            moveCursorDown();
        } else if (nextLevel != 0 && demand - bidQuantities[cursor] >= supply + askQuantities[nextLevel]) {
            demand -= bidQuantities[cursor];
            supply += askQuantities[nextLevel];
            cursor = nextLevel;
        } else {
            selectPrice();
        }
    }

    private void moveCursorDown() {
        supply -= askQuantities[cursor];
        cursor = previousLevels[cursor];
        demand += bidQuantities[cursor];
    }

    /** At most two levels have the same surplus, so the best are among the two on each side of its change of sign. */
    private void selectPrice() {
        selector.clearCandidates();
        if (cursor != 0) {
            int previousLevel = previousLevels[cursor];
            if (previousLevel != 0) {
                selector.addCandidate(
                        prices[previousLevel], demand + bidQuantities[previousLevel], supply - askQuantities[cursor]);
            }
            selector.addCandidate(prices[cursor], demand, supply);
        }
        long levelDemand = demand;
        long levelSupply = supply;
        for (int level = cursor, count = 0; count < 2 && nextLevels[level] != 0; count++) {
            levelDemand -= bidQuantities[level];
            level = nextLevels[level];
            levelSupply += askQuantities[level];
            selector.addCandidate(prices[level], levelDemand, levelSupply);
        }
        price = selector.selectPrice(referencePrice);
        isPriceCurrent = true;
    }
}
