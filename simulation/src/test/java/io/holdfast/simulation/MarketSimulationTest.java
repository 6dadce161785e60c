package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarketSimulationTest {
    private static final int SEED_COUNT = 120;
    private static final int THREAD_COUNT = 4;

    @Test
    void keepsEveryPromiseWithMarketFeatures() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(MarketSchedule.FIRST_SEED, MarketSchedule.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("brokers FILLS")).isPositive();
        assertThat(batch.getCounts().get("brokers CANCELLED_FILLS")).isPositive();
        assertThat(batch.getCounts().get("brokers EXACT_UNCROSSES")).isPositive();
        assertThat(batch.getCounts().get("brokers FILLS_WITH_ORDER_TERMS")).isPositive();
        assertThat(batch.getCounts().get("brokers AUCTION_ONLY_FILLS")).isPositive();
        assertThat(batch.getCounts().get("calendar changes")).isPositive();
    }
}
