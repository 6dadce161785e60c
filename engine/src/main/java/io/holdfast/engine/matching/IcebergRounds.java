package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Orders;
import java.util.Arrays;

/**
 * Joins one taker's fills of a price level's icebergs, so that each gets the same quantity and position as from single slices. A round
 * is one slice of each. Once the first refilled iceberg leads the level again, the level holds only the refilled ones, and each gets all
 * of the taker's whole rounds in one trade. Like the taker, it is not replicated.
 */
final class IcebergRounds {
    private final Orders orders;

    /** The quantity of a round is the sum of the elements up to its index, which counts from 0. */
    private final long[] quantityDeltas = new long[TermsValidator.MAX_SLICE_COUNT + 2];

    // Of the icebergs that have been refilled since the last count of rounds.
    private int firstOrder;
    private int orderCount;
    private int maxSliceCount;

    /** The next {@code pendingOrderCount} makers each trade {@code roundCount} slices. */
    private int roundCount;

    private int pendingOrderCount;

    IcebergRounds(Orders orders) {
        this.orders = orders;
    }

    /** Precedes each taker. */
    void clearOrders() {
        pendingOrderCount = 0;
        if (firstOrder != 0) {
            Arrays.fill(quantityDeltas, 0, maxSliceCount + 2, 0);
            firstOrder = 0;
            orderCount = 0;
            maxSliceCount = 0;
        }
    }

    /** After one call, every later iceberg that this taker refills must be added too. */
    void addRefilledOrder(int order) {
        int maxFloor = orders.getMaxFloor(order);
        int sliceCount = Math.ceilDiv(orders.getLeavesQuantity(order), maxFloor);
        long lastSliceQuantity = orders.getLeavesQuantity(order) - (sliceCount - 1L) * maxFloor;
        quantityDeltas[0] += maxFloor;
        quantityDeltas[sliceCount - 1] -= maxFloor - lastSliceQuantity;
        quantityDeltas[sliceCount] -= lastSliceQuantity;
        maxSliceCount = Math.max(maxSliceCount, sliceCount);
        firstOrder = firstOrder == 0 ? order : firstOrder;
        orderCount++;
    }

    /** Returns the quantity of the next trade, which must follow. {@code maker} is the first order of its book. */
    int allocateQuantity(int maker, int takerQuantity) {
        if (maker == firstOrder) {
            int refilledOrderCount = orderCount;
            roundCount = countWholeRounds(takerQuantity);
            clearOrders();
            pendingOrderCount = roundCount == 0 ? 0 : refilledOrderCount;
        }
        if (pendingOrderCount == 0) {
            return Math.min(takerQuantity, orders.getVisibleQuantity(maker));
        }
        pendingOrderCount--;
        return (int) Math.min(orders.getLeavesQuantity(maker), (long) roundCount * orders.getMaxFloor(maker));
    }

    private int countWholeRounds(long takerQuantity) {
        long roundQuantity = 0;
        long totalQuantity = 0;
        for (int round = 0; round < maxSliceCount; round++) {
            roundQuantity += quantityDeltas[round];
            totalQuantity += roundQuantity;
            if (totalQuantity > takerQuantity) {
                return round;
            }
        }
        return maxSliceCount;
    }
}
