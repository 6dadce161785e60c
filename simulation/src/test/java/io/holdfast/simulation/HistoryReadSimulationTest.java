package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryReadSimulationTest {
    private static final int SEED_COUNT = 16;

    @Test
    void replicasAgreeWhicheverHistoryReadsTheyWaitFor() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(HistoryReadSchedule.FIRST_SEED, HistoryReadSchedule.FIRST_SEED + SEED_COUNT - 1, 1);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get(HistoryReadSchedule.COUNT_NAME)).isGreaterThan(SEED_COUNT);
    }
}
