package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogonSimulationTest {
    private static final int SEED_COUNT = 100;
    private static final int THREAD_COUNT = 4;

    @Test
    void keepsEveryPromiseWithRefusedLogonsAndScheduledResets() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(SeedPlanner.FIRST_LOGON_SEED, SeedPlanner.FIRST_LOGON_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("brokers REFUSED_LOGONS")).isPositive();
    }
}
