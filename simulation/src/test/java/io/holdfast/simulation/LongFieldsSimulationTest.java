package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongFieldsSimulationTest {
    private static final int SEED_COUNT = 120;
    private static final int THREAD_COUNT = 4;

    @Test
    void keepsEveryPromiseWithNamesAndFieldsAtTheirLimits() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(
                SeedPlanner.FIRST_LONG_FIELDS_SEED, SeedPlanner.FIRST_LONG_FIELDS_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("brokers FILLS")).isPositive();
    }
}
