package io.holdfast.engine.matching;

import io.holdfast.engine.matching.AuctionLimits.LimitedOrder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The orders of one firm that an auction may fill above their own price, in priority, and what its daily limit leaves for them. The sums
 * are a Fenwick tree, so a search or a removal takes logarithmic time.
 */
final class FirmAuctionOrders {
    /** The {@code notional} is at the orders' own prices. */
    private record Total(long quantity, BigInteger notional) {
        static final Total ZERO = new Total(0, BigInteger.ZERO);

        static Total createTotal(long price, long quantity) {
            return new Total(quantity, BigInteger.valueOf(price).multiply(BigInteger.valueOf(quantity)));
        }

        Total addTotal(Total other) {
            return new Total(quantity + other.quantity, notional.add(other.notional));
        }
    }

    private static final BigInteger MAX_PRICE = BigInteger.valueOf(Long.MAX_VALUE);

    private final int firmId;
    private final List<LimitedOrder> orders = new ArrayList<>();

    /** Node n, at index n - 1, has the total of the {@code Integer.lowestOneBit(n)} orders that end with the nth. */
    private final List<Total> nodes = new ArrayList<>();

    private Total total = Total.ZERO;
    private BigInteger freeNotional;
    private long maxPrice = Long.MAX_VALUE;

    /** {@code freeNotional} is what remains beside the open notional, which counts each order at its own price. */
    FirmAuctionOrders(int firmId, BigInteger freeNotional) {
        this.firmId = firmId;
        this.freeNotional = freeNotional;
    }

    static Comparator<FirmAuctionOrders> compareByMaxPrice() {
        return Comparator.comparingLong(FirmAuctionOrders::getMaxPrice).thenComparingInt(firm -> firm.firmId);
    }

    /** Returns the highest price at which all orders fit together. */
    long getMaxPrice() {
        return maxPrice;
    }

    void addOrder(LimitedOrder order) {
        orders.add(order);
        Total node = Total.createTotal(order.price(), order.quantity());
        addToTotal(node);
        for (int distance = 1; distance < Integer.lowestOneBit(orders.size()); distance *= 2) {
            node = node.addTotal(nodes.get(nodes.size() - distance));
        }
        nodes.add(node);
    }

    /** The order's cancel frees its open notional. */
    void removeOrder(LimitedOrder order) {
        Total delta = Total.createTotal(order.price(), -order.quantity());
        freeNotional = freeNotional.subtract(delta.notional);
        addToTotal(delta);
        int index = Collections.binarySearch(orders, order, Comparator.comparingInt(LimitedOrder::index));
        for (int node = index + 1; node <= nodes.size(); node += Integer.lowestOneBit(node)) {
            nodes.set(node - 1, nodes.get(node - 1).addTotal(delta));
        }
    }

    /** Returns the first order that does not fit beside those before it. {@code price} is above {@link #getMaxPrice}, and below no order's. */
    LimitedOrder findFirstExcessiveOrder(long price) {
        Total fittingTotal = Total.ZERO;
        int fittingCount = 0;
        for (int length = Integer.highestOneBit(nodes.size()); length > 0; length /= 2) {
            if (fittingCount + length <= nodes.size()) {
                Total candidate = fittingTotal.addTotal(nodes.get(fittingCount + length - 1));
                if (computeMaxPrice(candidate) >= price) {
                    fittingTotal = candidate;
                    fittingCount += length;
                }
            }
        }
        return orders.get(fittingCount);
    }

    private void addToTotal(Total delta) {
        total = total.addTotal(delta);
        maxPrice = computeMaxPrice(total);
    }

    private long computeMaxPrice(Total ordersTotal) {
        return ordersTotal.quantity == 0
                ? Long.MAX_VALUE
                : freeNotional
                        .add(ordersTotal.notional)
                        .divide(BigInteger.valueOf(ordersTotal.quantity))
                        .min(MAX_PRICE)
                        .longValueExact();
    }
}
