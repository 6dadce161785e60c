package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SiteSimulationTest {
    private static final int SEED_COUNT = 20;
    private static final int THREAD_COUNT = 2;

    @Test
    void keepsEveryPromiseWhenASiteIsLost() {
        SeedBatch batch = new SeedBatch(false);
        batch.runSeeds(SiteSchedule.FIRST_SEED, SiteSchedule.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("operation retire site")).isPositive();
    }
}
