package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadSimulationTest {
    private static final int SEED_COUNT = 6;
    private static final int THREAD_COUNT = 4;

    @Test
    void keepsEveryPromiseThroughOverloadAndFaults() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(OverloadSchedule.FIRST_SEED, OverloadSchedule.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get(OverloadSchedule.SHED_COUNT_NAME)).isPositive();
    }
}
