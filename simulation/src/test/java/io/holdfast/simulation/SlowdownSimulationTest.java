package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowdownSimulationTest {
    private static final int SEED_COUNT = 200;
    private static final int THREAD_COUNT = 2;

    @Test
    void keepsEveryPromiseWithSlowNetworksAndCpus() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(FaultType.FIRST_SLOWDOWN_SEED, FaultType.FIRST_SLOWDOWN_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(FaultType.SLOWDOWNS)
                .allSatisfy(type ->
                        assertThat(batch.getCounts().get(type.getCountName())).isPositive());
    }
}
