package io.holdfast.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class GatewayWarmUpTest {
    /** A gateway only logs a failed warm-up, so nothing else would notice one. */
    @Test
    void runsOrdersNoticesAndResends() {
        GatewayWarmUp.Result result = GatewayWarmUp.runWarmUp(() -> false);

        assertThat(result.requestCount()).isGreaterThan(30_000);
        assertThat(result.pendingNoticeCount()).isGreaterThan(500);
        assertThat(result.resentMessageCount()).isGreaterThan(3_000);
    }

    @Test
    void stopsWhenCancelled() {
        AtomicInteger checkCount = new AtomicInteger();

        assertThatExceptionOfType(CancellationException.class)
                .isThrownBy(() -> GatewayWarmUp.runWarmUp(() -> checkCount.incrementAndGet() == 1000));
        assertThat(checkCount).hasValue(1000);
    }
}
