package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.FileExtent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The production configuration: huge-page memory, and direct I/O, whose alignment the simulated disk checks. */
class OffHeapEngineTest {
    @Test
    void restoresSnapshotTakenUnderLoad() {
        EngineFixture fixture = new EngineFixture(9, EngineConfig.forProduction());
        RandomWorkload workload = new RandomWorkload(fixture, 9);
        workload.runSteps(1000);
        CompletableFuture<List<FileExtent>> pending = fixture.startSnapshot();
        workload.runSteps(300);
        List<Object> expected = workload.observeState();

        assertThat(fixture.restoreSnapshot(fixture.waitFor(pending))).isTrue();
        fixture.replayLog();
        assertThat(workload.observeState()).isEqualTo(expected);
    }
}
