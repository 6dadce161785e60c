package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplacementSimulationTest {
    private static final int SEED_COUNT = 40;
    private static final int THREAD_COUNT = 2;

    @Test
    void keepsEveryPromiseWhenReplacedMatchersReturn() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(ReplacementSchedule.FIRST_SEED, ReplacementSchedule.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get(StopCause.FENCED.countName))
                .isPositive()
                .isEqualTo(batch.getCounts().get("operation replace"));
    }
}
