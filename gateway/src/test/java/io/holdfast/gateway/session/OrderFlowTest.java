package io.holdfast.gateway.session;

import static io.holdfast.protocol.Deadlines.RESPONSE_DEADLINE_NS;
import static io.holdfast.protocol.Deadlines.RESPONSE_RUN_INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderFlowTest {
    private static final long STEP_NS = 1_000_000;

    @Test
    void lowersMaxWaitToZeroEightTimesSlowerThanTimePasses() {
        assertThat(OrderFlow.computeMaxWaitNs(0, 0)).isBetween(1_000_000_000L, 1_500_000_000L);
        for (long leaderlessNs = 0; leaderlessNs < 12_000_000_000L; leaderlessNs += STEP_NS) {
            assertThat(OrderFlow.computeMaxWaitNs(leaderlessNs, 0)
                            - OrderFlow.computeMaxWaitNs(leaderlessNs + STEP_NS, 0))
                    .isBetween(0L, STEP_NS / 8);
        }
        assertThat(OrderFlow.computeMaxWaitNs(12_000_000_000L, 0)).isZero();
    }

    @Test
    void lowersMaxWaitOfABusyGatewayToTheRunIntervalWithinFourSeconds() {
        assertThat(OrderFlow.computeMaxWaitNs(RESPONSE_DEADLINE_NS, RESPONSE_RUN_INTERVAL_NS))
                .isEqualTo(RESPONSE_DEADLINE_NS);
        assertThat(OrderFlow.computeMaxWaitNs(4_000_000_000L, RESPONSE_RUN_INTERVAL_NS))
                .isEqualTo(RESPONSE_RUN_INTERVAL_NS);
    }
}
