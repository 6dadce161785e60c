package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OrderBudgetTest {
    private static final long MAX_BYTES = 12 << 20;
    private static final int FLOOD_COUNT = 1_000_000;

    private final OrderTable table = new OrderTable(1, MAX_BYTES);
    private final OrderCache heavyCache = new OrderCache(table);
    private final OrderCache lightCache = new OrderCache(table);
    private final OrderState state = new OrderState();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer(new byte[Long.BYTES]);

    @Test
    void allocatesNothingForTheOrdersAfterAReservation() {
        long key = putOrder(lightCache, 0, false);
        table.reserveCapacity(10);
        long reservedBytes = table.getSizeBytes();

        for (int index = 0; index < 10_000; index++) {
            putOrder(heavyCache, index, false);
        }

        assertThat(table.getSizeBytes()).isEqualTo(reservedBytes);
        assertThat(lightCache.containsOrder(key)).isTrue();
    }

    @Test
    void dropsOnlyTheOrdersOfASessionThatBringsTooManyFromAnotherGateway() {
        for (int index = 0; index < FLOOD_COUNT; index++) {
            putOrder(heavyCache, index, false);
        }
        long key = putOrder(lightCache, 0, false);

        assertThat(table.getSizeBytes()).isLessThanOrEqualTo(MAX_BYTES);
        assertThat(heavyCache.hasDroppedOrders()).isTrue();
        assertThat(lightCache.containsOrder(key)).isTrue();

        heavyCache.releaseOrders();
        assertThat(table.getOpenOrderCount()).isEqualTo(1);
    }

    @Test
    void dropsFinishedOrdersEarlyInsteadOfGrowing() {
        long key = putOrder(lightCache, 0, false);
        for (int index = 0; index < FLOOD_COUNT; index++) {
            putOrder(heavyCache, index, true);
        }

        assertThat(table.getSizeBytes()).isLessThanOrEqualTo(MAX_BYTES);
        assertThat(lightCache.containsOrder(key)).isTrue();
    }

    private long putOrder(OrderCache cache, long index, boolean isFinished) {
        clOrdId.putLong(0, index);
        long key = cache.computeKey(clOrdId, 0, Long.BYTES);
        cache.putOrder(key, state, isFinished, 0);
        return key;
    }
}
