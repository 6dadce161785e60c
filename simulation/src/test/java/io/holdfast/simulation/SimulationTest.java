package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int MAX_THREAD_COUNT = 6;
    private static final int SEEDS_PER_THREAD = 200;
    private static final int CONTROL_SEEDS_PER_THREAD = 40;

    @Test
    void keepsEveryPromiseUnderSeededFaults() {
        int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
        SeedBatch batch = new SeedBatch(false);

        batch.runSeeds(1, (long) SEEDS_PER_THREAD * threadCount, threadCount);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        List<String> reachedPaths = batch.getCounts().entrySet().stream()
                .filter(count -> count.getValue() > 0)
                .map(Map.Entry::getKey)
                .toList();
        assertThat(reachedPaths)
                .containsAll(FaultType.listBaseTypes().stream()
                        .map(FaultType::getCountName)
                        .toList())
                .contains(
                        "brokers FILLS",
                        "brokers PENDING_NOTICES",
                        "brokers BUSINESS_REJECTS",
                        "brokers REPEATED_REPORTS",
                        "brokers ACCEPTED_REUSES",
                        "brokers OVERTAKEN_CANCELS",
                        "metric gateway_in_doubt_orders",
                        "metric gateway_throttled_requests",
                        "reconnects checked for exact numbering",
                        "audits with a faulty minority",
                        "metric storage_damaged {data=log}",
                        "metric storage_damaged {data=reports}",
                        StopCause.FULL_DISK.countName,
                        StopCause.IO_ERROR.countName,
                        StopCause.OLD_RELEASE.countName)
                .anyMatch(path -> path.startsWith("log SnapshotInstaller"))
                .anyMatch(path -> path.startsWith("log DayCloser"));
    }

    @Test
    void keepsEveryControlUnderSeededFaults() {
        int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
        SeedBatch batch = new SeedBatch(false);
        batch.runSeeds(
                ControlsSchedule.FIRST_SEED,
                ControlsSchedule.FIRST_SEED + (long) CONTROL_SEEDS_PER_THREAD * threadCount,
                threadCount);

        assertThat(batch.getFailuresBySeed()).isEmpty();
        assertThat(batch.getCounts()).containsKey("confirmed kill switches");
    }

    @Test
    void replaysSeedExactly() {
        List<Long> traceHashes = new ArrayList<>();
        for (long seed = 1; seed <= 20; seed++) {
            Simulation first = Simulation.runSeed(seed, false);
            Simulation second = Simulation.runSeed(seed, false);

            assertThat(second.simulator.getTraceHash()).isEqualTo(first.simulator.getTraceHash());
            assertThat(second.report.getCounts()).isEqualTo(first.report.getCounts());
            traceHashes.add(first.simulator.getTraceHash());
        }
        assertThat(traceHashes).doesNotHaveDuplicates();
    }
}
