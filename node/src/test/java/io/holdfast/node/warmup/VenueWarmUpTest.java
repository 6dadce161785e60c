package io.holdfast.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class VenueWarmUpTest {
    /** A node only logs a failed warm-up, so nothing else would notice one. */
    @Test
    void runsOrdersNoticesAndResends() {
        VenueWarmUp.Result result = VenueWarmUp.runWarmUp(WarmUpThread.GATEWAY_LEADER_CHANGE_COUNT, () -> false);

        assertThat(result.requestCount()).isGreaterThan(30_000);
        assertThat(result.pendingNoticeCount()).isGreaterThan(500);
        assertThat(result.shedCount()).isGreaterThan(1_000);
        assertThat(result.resentMessageCount()).isGreaterThan(3_000);
    }

    @Test
    void tradesThroughEveryLeaderChange() {
        VenueWarmUp.Result result = VenueWarmUp.runWarmUp(WarmUpThread.MATCHER_LEADER_CHANGE_COUNT, () -> false);

        assertThat(result.failoverCount()).isGreaterThanOrEqualTo(30);
        assertThat(result.requestCount()).isGreaterThan(15_000);
    }

    @Test
    void publishesMarketData() {
        assertThat(VenueWarmUp.runWithMarketData().feedMessageCount()).isGreaterThan(15_000);
    }

    @Test
    void echoesMessagesOverRealSockets() {
        assertThat(SocketWarmUp.runWarmUp(() -> false)).isGreaterThanOrEqualTo(SocketWarmUp.READ_COUNT);
    }

    @Test
    void stopsWhenCancelled() {
        AtomicInteger checkCount = new AtomicInteger();

        assertThatExceptionOfType(CancellationException.class)
                .isThrownBy(() -> VenueWarmUp.runWarmUp(1, () -> checkCount.incrementAndGet() == 1000));
        assertThat(checkCount).hasValue(1000);
    }
}
