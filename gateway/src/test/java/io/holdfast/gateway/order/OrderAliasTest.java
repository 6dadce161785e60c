package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderAliasTest {
    private static final long SECOND_NS = 1_000_000_000L;
    private static final int OPEN_ORDER_COUNT = 170_000;

    /** One gateway's share of the venue's 9 million. */
    private static final int DAILY_REPORT_COUNT = 750_000;
    /** Ten minutes of one gateway's 12,500 requests a second, of which an eighth are replaces. */
    private static final int REPLACE_COUNT = 937_500;

    private final OrderTable table = new OrderTable(3, 400 << 20);
    private final OrderCache cache = new OrderCache(table);
    private final OrderState state = new OrderState();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer(new byte[Long.BYTES]);

    @Test
    void keepsSupersededClOrdIdsOnlyAsLongAsTheirOrder() {
        int replaceCount = 50_000;
        putOrder(cache, 0, 7, false, 0);
        for (int index = 1; index <= replaceCount; index++) {
            putOrder(cache, index, 7, false, index * SECOND_NS);
            cache.supersedeKey(computeKey(index - 1), computeKey(index), index * SECOND_NS);
        }

        assertThat(IntStream.range(0, replaceCount)).allMatch(index -> getHandle(index) == getHandle(replaceCount));
        assertThat(table.getOpenOrderCount()).isOne();

        putOrder(cache, replaceCount, 7, true, 0);
        putOrder(cache, replaceCount, 8, false, 0);

        assertThat(IntStream.range(0, replaceCount)).noneMatch(index -> cache.containsOrder(computeKey(index)));
    }

    @Test
    void keepsTheRefusedReplacesOfTenMinutesAtPeakFlow() {
        IntStream.range(0, OPEN_ORDER_COUNT).forEach(index -> putOrder(cache, index, index + 1, false, 0));

        for (int index = 0; index < REPLACE_COUNT; index++) {
            long targetKey = computeKey(index % OPEN_ORDER_COUNT);
            long nowNs = index * (600 * SECOND_NS / REPLACE_COUNT);
            cache.addAlias(computeKey(OPEN_ORDER_COUNT + index), AliasType.REUSABLE, targetKey, nowNs);
            cache.addAlias(computeKey(-1 - index), AliasType.PENDING_CANCEL, targetKey, nowNs);
        }

        assertThat(cache.hasDroppedOrders()).isFalse();
        assertThat(IntStream.range(0, OPEN_ORDER_COUNT + REPLACE_COUNT)
                        .filter(index -> getHandle(index) != getHandle(index % OPEN_ORDER_COUNT)))
                .isEmpty();
        assertThat(table.getSizeBytes()).isLessThan(110_000_000);
    }

    /** An order's first report adds one ClOrdID, and so does each of its other {@code clOrdIdCount - 1} requests. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 50})
    void keepsEveryClOrdIdOfTheDayAfterATakeover(int clOrdIdCount) {
        int orderCount = 2 * DAILY_REPORT_COUNT / Math.max(2, clOrdIdCount);
        int openOrderCount = 2 * OPEN_ORDER_COUNT;
        IntStream.range(0, 666).forEach(_ -> new OrderCache(table));
        state.finishTimeNs = SECOND_NS;
        IntStream.range(0, 2_000_000).forEach(index -> putOrder(cache, 10_000_000 + index, 1, true, 0));
        IntStream.rangeClosed(1, openOrderCount).forEach(index -> putOrder(cache, -index, 1, false, 0));
        state.finishTimeNs = 2 * SECOND_NS;
        for (int index = 0; index < orderCount * clOrdIdCount; index++) {
            if (index % clOrdIdCount == 0) {
                putOrder(cache, index, 1 + index / clOrdIdCount, true, 0);
            } else {
                cache.supersedeKey(computeKey(index - 1), computeKey(index), 0);
            }
        }

        assertThat(cache.hasEvictedOrdersSince(SECOND_NS)).isTrue();
        assertThat(cache.hasEvictedOrdersSince(2 * SECOND_NS)).isFalse();
        assertThat(IntStream.range(0, orderCount * clOrdIdCount)
                        .filter(index ->
                                !cache.findOrder(computeKey(index), state) || state.orderId != 1 + index / clOrdIdCount)
                        .count())
                .isZero();
        assertThat(table.getOpenOrderCount()).isEqualTo(openOrderCount);
        assertThat(table.getSizeBytes()).isLessThan(104_000_000);
    }

    @Test
    void mergesTheRecordsThatAReportAndALogonsLoadHaveAddedForOneOrder() {
        putOrder(cache, 1, 7, false, 0);
        putOrder(cache, 2, 7, false, 0);
        cache.addAlias(computeKey(0), AliasType.COMMITTED, computeKey(2), 0);

        cache.supersedeKey(computeKey(1), computeKey(2), 0);

        assertThat(getHandle(0)).isEqualTo(getHandle(1)).isEqualTo(getHandle(2));
        assertThat(cache.getOpenOrderCount()).isOne();
    }

    @Test
    void evictsOnlyTheOldestAliasesOfTheSessionThatHasTheMost() {
        long maxBytes = 12 << 20;
        int aliasCount = 500_000;
        OrderTable smallTable = new OrderTable(3, maxBytes);
        OrderCache lightCache = new OrderCache(smallTable);
        OrderCache heavyCache = new OrderCache(smallTable);

        addOrderWithAliases(lightCache, 10_000);
        addOrderWithAliases(heavyCache, aliasCount);

        assertThat(smallTable.getSizeBytes()).isLessThanOrEqualTo(maxBytes);
        assertThat(lightCache.hasDroppedOrders()).isFalse();
        assertThat(heavyCache.hasDroppedOrders()).isTrue();
        assertThat(heavyCache.containsOrder(computeKey(0))).isTrue();
        assertThat(heavyCache.containsOrder(computeKey(1))).isFalse();
        assertThat(heavyCache.containsOrder(computeKey(aliasCount - 50_000))).isTrue();
    }

    private void addOrderWithAliases(OrderCache owner, int aliasCount) {
        putOrder(owner, 0, 1, false, 0);
        for (int index = 1; index <= aliasCount; index++) {
            owner.addAlias(computeKey(index), AliasType.COMMITTED, computeKey(0), index * SECOND_NS / 1000);
        }
    }

    private void putOrder(OrderCache owner, int index, long orderId, boolean isFinished, long nowNs) {
        state.orderId = orderId;
        owner.putOrder(computeKey(index), state, isFinished, nowNs);
    }

    private int getHandle(int index) {
        int handle = cache.getOrderHandle(computeKey(index));
        assertThat(handle).isPositive();
        return handle;
    }

    private long computeKey(int index) {
        clOrdId.putLong(0, index);
        return cache.computeKey(clOrdId, 0, Long.BYTES);
    }
}
