package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the orders of one auction that have a notional limit, and excludes those that do not fit at a price: first by their
 * sessions' limits, and then, in priority, by what remains of their firms' daily limits. It changes no state.
 */
final class AuctionLimits {
    /**
     * An order whose session's limit forbids a trade above {@code maxPrice}. {@code price} is 0 for a market order, {@code index} counts
     * from 0, and {@code firm} is null without a daily limit.
     */
    record LimitedOrder(
            int index,
            int order,
            boolean isBuy,
            long price,
            int quantity,
            long maxPrice,
            @Nullable FirmAuctionOrders firm) {}

    record ExcludedOrder(int order, Reason reason) {}

    private final MatchingState state;
    private final List<LimitedOrder> limitedOrders = new ArrayList<>();
    private final Int2ObjectHashMap<FirmAuctionOrders> firmsById = new Int2ObjectHashMap<>();

    // Of the first countedOrderCount orders, which some price has reached.
    private final PriorityQueue<LimitedOrder> ordersByMaxPrice =
            new PriorityQueue<>(Comparator.comparingLong(LimitedOrder::maxPrice));
    private final NavigableSet<FirmAuctionOrders> firmsByMaxPrice =
            new TreeSet<>(FirmAuctionOrders.compareByMaxPrice());
    private int countedOrderCount;

    private final BitSet excludedIndexes = new BitSet();
    private final BitSet firmExcludedIndexes = new BitSet();

    AuctionLimits(MatchingState state) {
        this.state = state;
    }

    /** Takes the live market buys, and then the live sells, each in priority. A limit buy was checked on entry, and is ignored. */
    void addOrder(int sessionId, int order, boolean isBuy, int quantity) {
        long price = state.orders.getPrice(order);
        if (isBuy && price != 0) {
            return;
        }
        long maxPrice = state.policies.computeMaxPrice(sessionId, state.orders.getQuantity(order));
        FirmAuctionOrders firm =
                state.firms.hasExecutedLimit(sessionId) ? findOrCreateFirm(state.policies.getFirmId(sessionId)) : null;
        if (maxPrice != Long.MAX_VALUE || firm != null) {
            limitedOrders.add(new LimitedOrder(limitedOrders.size(), order, isBuy, price, quantity, maxPrice, firm));
        }
    }

    /** Tells whether {@link #countNextOrder} must precede {@link #excludesOrderAt}. A {@code price} of 0 means no trade. */
    boolean hasUncountedOrderAt(long price) {
        return countedOrderCount < limitedOrders.size()
                && price != 0
                && limitedOrders.get(countedOrderCount).price() <= price;
    }

    void countNextOrder() {
        LimitedOrder order = limitedOrders.get(countedOrderCount++);
        if (order.maxPrice() != Long.MAX_VALUE) {
            ordersByMaxPrice.add(order);
        }
        updateFirm(order.firm(), firm -> firm.addOrder(order));
    }

    boolean excludesOrderAt(long price) {
        return exceedsSessionLimit(price)
                || (!firmsByMaxPrice.isEmpty() && firmsByMaxPrice.first().getMaxPrice() < price);
    }

    /** Requires {@link #excludesOrderAt}. Returns null if the next order is excluded already. */
    @Nullable
    LimitedOrder excludeNextOrder(long price) {
        boolean isSessionLimit = exceedsSessionLimit(price);
        LimitedOrder order = isSessionLimit
                ? ordersByMaxPrice.remove()
                : firmsByMaxPrice.first().findFirstExcessiveOrder(price);
        if (excludedIndexes.get(order.index())) {
            return null;
        }
        excludedIndexes.set(order.index());
        firmExcludedIndexes.set(order.index(), !isSessionLimit);
        updateFirm(order.firm(), firm -> firm.removeOrder(order));
        return order;
    }

    /** Returns the excluded orders in the order of the input. */
    List<ExcludedOrder> listExcludedOrders() {
        return excludedIndexes.stream()
                .mapToObj(index -> new ExcludedOrder(
                        limitedOrders.get(index).order(),
                        firmExcludedIndexes.get(index) ? Reason.FIRM_EXECUTED_LIMIT : Reason.NOTIONAL_LIMIT))
                .toList();
    }

    private boolean exceedsSessionLimit(long price) {
        return !ordersByMaxPrice.isEmpty() && ordersByMaxPrice.element().maxPrice() < price;
    }

    private FirmAuctionOrders findOrCreateFirm(int firmId) {
        return firmsById.computeIfAbsent(
                firmId, _ -> new FirmAuctionOrders(firmId, state.firms.computeFreeNotional(firmId)));
    }

    /** {@code change} may alter the firm's sort key. */
    private void updateFirm(@Nullable FirmAuctionOrders firm, Consumer<FirmAuctionOrders> change) {
        if (firm != null) {
            firmsByMaxPrice.remove(firm);
            change.accept(firm);
            firmsByMaxPrice.add(firm);
        }
    }
}
