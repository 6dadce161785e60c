package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuarantineSimulationTest {
    private static final int SEED_COUNT = 40;
    private static final int THREAD_COUNT = 4;

    @Test
    void keepsEveryPromiseThroughFailedRequests() {
        SeedBatch batch = new SeedBatch(false);
        batch.runSeeds(QuarantineSchedule.FIRST_SEED, QuarantineSchedule.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get(QuarantineSchedule.QUARANTINE_COUNT_NAME))
                .isGreaterThan(SEED_COUNT / 2);
    }
}
