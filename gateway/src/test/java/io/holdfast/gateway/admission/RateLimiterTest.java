package io.holdfast.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
    private static final long SECOND_NS = 1_000_000_000L;

    private final RateLimiter limiter = new RateLimiter();

    @Test
    void allowsOneSecondOfBurstAndThenTheRate() {
        assertThat(countAcquired(100, 0)).isEqualTo(100);
        assertThat(countAcquired(100, SECOND_NS / 4)).isEqualTo(25);
        assertThat(countAcquired(100, 60 * SECOND_NS)).isEqualTo(100);
    }

    @Test
    void treatsZeroAsNoLimit() {
        assertThat(countAcquired(0, 0)).isEqualTo(1000);
    }

    private long countAcquired(int ratePerSecond, long nowNs) {
        return IntStream.range(0, 1000)
                .filter(attempt -> limiter.tryAcquire(ratePerSecond, nowNs))
                .count();
    }
}
