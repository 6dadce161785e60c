package io.holdfast.marketdata.builder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CancelledOrderIdsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 17, 8192, 8193, 100_000})
    void sortsInBoundedStepsAndReturnsEveryOrderIdInAscendingOrder(int orderCount) {
        long[] orderIds = new SplittableRandom(orderCount)
                .longs(orderCount, 1, orderCount + 1L)
                .toArray();
        CancelledOrderIds cancelled = new CancelledOrderIds();
        Arrays.stream(orderIds).forEach(cancelled::addOrderId);

        assertThat(IntStream.generate(cancelled::sortNextRun).takeWhile(length -> length > 0))
                .allMatch(length -> length <= 8192);

        assertThat(LongStream.generate(cancelled::removeLowest)
                        .limit(orderCount)
                        .toArray())
                .isEqualTo(Arrays.stream(orderIds).sorted().toArray());
        assertThat(cancelled.isEmpty()).isTrue();
    }
}
