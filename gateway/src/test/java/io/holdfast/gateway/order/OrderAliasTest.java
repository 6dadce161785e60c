package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OrderAliasTest {
    private static final long SECOND_NS = 1_000_000_000L;
    private static final int OPEN_ORDER_COUNT = 170_000;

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
            cache.supersedeKey(computeKey(index - 1), computeKey(index), 7, index * SECOND_NS);
        }

        assertThat(IntStream.range(0, replaceCount))
                .allMatch(index -> cache.resolveKey(computeKey(index)) == computeKey(replaceCount));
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
                        .filter(index -> cache.resolveKey(computeKey(index)) != computeKey(index % OPEN_ORDER_COUNT)))
                .isEmpty();
        assertThat(table.getSizeBytes()).isLessThan(110_000_000);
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

    private long computeKey(int index) {
        clOrdId.putLong(0, index);
        return cache.computeKey(clOrdId, 0, Long.BYTES);
    }
}
