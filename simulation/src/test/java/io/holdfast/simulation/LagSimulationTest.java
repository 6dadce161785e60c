package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagSimulationTest {
    private static final int SEED_COUNT = 60;

    @Test
    void keepsEveryPromiseWithLaggingFollowersAndSyncJitter() {
        SeedBatch batch = new SeedBatch(false);

        for (long index = 0; index < SEED_COUNT; index++) {
            long seed = LagSchedule.FIRST_SEED + index * LagSchedule.SEED_PERIOD;
            batch.runSeeds(seed, seed, 1);
        }

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get(LagSchedule.FAILOVER_COUNT_NAME)).isGreaterThan(SEED_COUNT);
        assertThat(batch.getCounts().get(LagSchedule.JITTER_COUNT_NAME)).isPositive();
    }
}
