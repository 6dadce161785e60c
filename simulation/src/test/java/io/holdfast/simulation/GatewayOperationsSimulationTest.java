package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayOperationsSimulationTest {
    private static final int SEED_COUNT = 100;
    private static final int THREAD_COUNT = 2;

    @Test
    void keepsEveryPromiseWhileGatewaysAreDrainedAddedAndRetired() {
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(GatewayOperations.FIRST_SEED, GatewayOperations.FIRST_SEED + SEED_COUNT - 1, THREAD_COUNT);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts().get("metric gateway_preloaded_logons")).isPositive();
        assertThat(List.of("drain", "move", "add", "retire"))
                .allSatisfy(name ->
                        assertThat(batch.getCounts().get("operation " + name)).isPositive());
    }
}
