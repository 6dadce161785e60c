package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderFlowTest {
    private static final long STEP_NS = 1_000_000;

    @Test
    void lowersMaxWaitToZeroEightTimesSlowerThanTimePasses() {
        assertThat(OrderFlow.computeMaxWaitNs(0)).isBetween(1_000_000_000L, 1_500_000_000L);
        for (long leaderlessNs = 0; leaderlessNs < 12_000_000_000L; leaderlessNs += STEP_NS) {
            assertThat(OrderFlow.computeMaxWaitNs(leaderlessNs) - OrderFlow.computeMaxWaitNs(leaderlessNs + STEP_NS))
                    .isBetween(0L, STEP_NS / 8);
        }
        assertThat(OrderFlow.computeMaxWaitNs(12_000_000_000L)).isZero();
    }
}
