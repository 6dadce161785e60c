package io.holdfast.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.RecordingFile;
import io.holdfast.loadgen.report.LoadResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The result tells a step of the brokers' wall clock from one of only the venue's. Both fail the run. */
class ClockStepTest {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(12_260);

    private final SimulatedRun run = new SimulatedRun(1).startBrokers(SimulatedRun.createOptions());

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void reportsAStepOfEveryClock(int sign, @TempDir Path directory) throws IOException {
        run.simulator.getNodes().forEach(node -> node.shiftWallClock(sign * STEP_NS));
        Path file = directory.resolve("recording");
        RecordingFile.writeRecording(run.finishRecording(), file);

        LoadResult result = LoadResult.analyzeRecordings(
                List.of(RecordingFile.readRecording(file, ChunkPool.createOnHeap())), CheckOptions.DEFAULT);

        assertThat(result.check().violationCounts()).containsOnlyKeys(ViolationKind.WRONG_TRANSACT_TIME);
        assertThat(result.generator().clockStepNs()).isEqualTo(STEP_NS);
    }

    @Test
    void reportsAStepOfOnlyTheVenuesClock() {
        run.venueNode.shiftWallClock(STEP_NS);

        LoadResult result = run.finishRun();

        assertThat(result.check().violationCounts()).containsOnlyKeys(ViolationKind.WRONG_TRANSACT_TIME);
        assertThat(result.generator().clockStepNs()).isZero();
    }
}
