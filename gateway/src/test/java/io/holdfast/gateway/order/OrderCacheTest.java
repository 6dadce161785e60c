package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OrderCacheTest {
    private static final int ORDER_COUNT = 50_000;
    private static final long SECOND_NS = 1_000_000_000L;

    private final OrderTable table = new OrderTable(7, 400 << 20);
    private OrderCache cache = new OrderCache(table);

    @Test
    void keepsOpenOrdersAndDropsFinishedOnesOnlyAfterAWholeDayOfOthers() {
        IntStream.range(0, ORDER_COUNT).forEach(index -> putOrder(index, index % 2 == 1, 0));
        IntStream.range(ORDER_COUNT, 750_000).forEach(index -> putOrder(index, true, 3 * SECOND_NS));
        assertThat(countKnown(1)).isEqualTo(ORDER_COUNT / 2);

        IntStream.range(750_000, 2_000_000).forEach(index -> putOrder(index, true, 6 * SECOND_NS));

        assertThat(countKnown(0)).isEqualTo(ORDER_COUNT / 2);
        assertThat(countKnown(1)).isZero();
    }

    @Test
    void returnsEveryFieldAtItsExtreme() {
        OrderState expected = new OrderState();
        expected.orderId = Long.MAX_VALUE;
        expected.averagePrice = Long.MAX_VALUE - 1;
        expected.orderQuantity = Integer.MAX_VALUE;
        expected.cumulativeQuantity = Integer.MAX_VALUE - 1;
        expected.leavesQuantity = Integer.MAX_VALUE - 2;
        expected.ordStatus = 'E';
        cache.putOrder(computeKey(1), expected, false, -1);

        OrderState actual = new OrderState();
        assertThat(cache.findOrder(computeKey(1), actual)).isTrue();
        assertThat(actual).usingRecursiveComparison().isEqualTo(expected);

        expected.leavesQuantity = 0;
        expected.finishTimeNs = Long.MAX_VALUE - 255;
        cache.putOrder(computeKey(1), expected, true, -1);

        assertThat(cache.findOrder(computeKey(1), actual)).isTrue();
        assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    }

    @Test
    void hidesAnOrderFromOtherCachesEvenUnderTheSameKey() {
        putOrder(1, false, 0);

        assertThat(new OrderCache(table).containsOrder(computeKey(1))).isFalse();
        assertThat(cache.containsOrder(computeKey(1))).isTrue();
    }

    @Test
    void reusesTheSpaceOfReleasedCaches() {
        IntStream.range(0, ORDER_COUNT).forEach(index -> putOrder(index, false, 0));
        long firstSizeBytes = table.getSizeBytes();

        for (int count = 0; count < 20; count++) {
            cache.releaseOrders();
            cache = new OrderCache(table);
            IntStream.range(0, ORDER_COUNT).forEach(index -> putOrder(index, false, 0));
        }

        assertThat(countKnown(0) + countKnown(1)).isEqualTo(ORDER_COUNT);
        assertThat(table.getSizeBytes()).isLessThan(2 * firstSizeBytes);
    }

    @Test
    void keepsItsSizeWhileOrdersComeAndGo() {
        IntStream.range(0, 300).forEach(_ -> new OrderCache(table));
        IntStream.range(0, ORDER_COUNT).forEach(index -> putOrder(index, false, 0));
        long sizeBytes = table.getSizeBytes();

        IntStream.range(ORDER_COUNT, 40 * ORDER_COUNT)
                .forEach(index -> putOrder(index, true, index * SECOND_NS / ORDER_COUNT));

        assertThat(table.getSizeBytes()).isEqualTo(sizeBytes);
    }

    private long countKnown(int parity) {
        OrderState state = new OrderState();
        return IntStream.range(0, ORDER_COUNT)
                .filter(index -> index % 2 == parity && cache.findOrder(computeKey(index), state))
                .filter(index -> state.orderId == index)
                .count();
    }

    private void putOrder(int index, boolean finished, long nowNs) {
        OrderState state = new OrderState();
        state.orderId = index;
        state.finishTimeNs = nowNs;
        cache.putOrder(computeKey(index), state, finished, nowNs);
    }

    private long computeKey(int index) {
        byte[] clOrdId = ("ORDER-" + index).getBytes(StandardCharsets.US_ASCII);
        return cache.computeKey(new UnsafeBuffer(clOrdId), 0, clOrdId.length);
    }
}
