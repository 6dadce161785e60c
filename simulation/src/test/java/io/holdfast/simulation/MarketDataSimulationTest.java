package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarketDataSimulationTest {
    private static final int SEED_COUNT = 60;
    private static final int THREAD_COUNT = 4;

    @Test
    void feedsAgreeWithTheReportsThroughFaultsOfEveryNode() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(SimulatedLearners.FIRST_SEED, SimulatedLearners.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("metric feed_messages")).isPositive();
        assertThat(batch.getCounts().get("learner faults")).isPositive();
    }
}
