package io.holdfast.loadgen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RecordingFile;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.report.LoadResult;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingFileTest {
    private final Recording recording =
            new SimulatedRun(1).startBrokers(SimulatedRun.createOptions()).finishRecording();

    @TempDir
    Path directory;

    @Test
    void savedRecordingGivesSameResult() throws IOException {
        assertThat(analyzeShards(reloadRecording(recording))).isEqualTo(analyzeShards(recording));
    }

    @Test
    void checksARecordAboveTheMemoryLimitInUnnamedFiles() throws IOException {
        Path file = directory.resolve("recording");
        RecordingFile.writeRecording(recording, file);
        try (Arena arena = Arena.ofShared()) {
            ChunkPool pool = ChunkPool.selectStorage(Files.size(file), /* maxMemoryBytes= */ 0, directory)
                    .apply(arena);

            assertThat(analyzeShards(RecordingFile.readRecording(file, pool))).isEqualTo(analyzeShards(recording));
            assertThat(directory.toFile().list()).containsExactly("recording");
        }
        assertThatThrownBy(() -> ChunkPool.selectStorage(1L << 60, /* maxMemoryBytes= */ 0, directory))
                .hasMessageContainingAll("the record needs", directory.toString());
    }

    @ParameterizedTest
    @ValueSource(ints = {Event.NO_SYMBOL, 0, 32_768, Event.MAX_SYMBOL_COUNT - 1})
    void recordsEachSymbolIndex(int symbol) {
        Event event = new SessionHistory(recording.sessions().getFirst().getProfile(), ChunkPool.createOnHeap(), 1)
                .getEvent(0, new Event());
        event.setSymbol(symbol);

        assertThat(event.getSymbol()).isEqualTo(symbol);
    }

    @Test
    void mergesShards() throws IOException {
        Recording first = reloadRecording(selectSessions(0, 2));
        Recording second = reloadRecording(selectSessions(2, 5));

        assertThat(analyzeShards(first).check().allSessionsRecorded()).isFalse();
        assertThat(analyzeShards(first).hasViolations()).isFalse();
        assertThat(analyzeShards(first, second).check())
                .isEqualTo(analyzeShards(recording).check());
        assertThatThrownBy(() -> analyzeShards(first, first)).hasMessageContaining("more than one recording");
    }

    @Test
    void refusesDamagedFile() throws IOException {
        Path file = directory.resolve("damaged");
        RecordingFile.writeRecording(recording, file);
        byte[] bytes = Files.readAllBytes(file);

        assertRefused(file, Arrays.copyOf(bytes, bytes.length / 2), "truncated");
        bytes[bytes.length - 10] ^= 1;
        assertRefused(file, bytes, "checksum mismatch");
        bytes[7] = 9;
        assertRefused(file, bytes, "format version 9");
        bytes[0] = 0;
        assertRefused(file, bytes, "not a load recording");
    }

    private static void assertRefused(Path file, byte[] content, String expectedCause) throws IOException {
        Files.write(file, content);
        assertThatThrownBy(() -> RecordingFile.readRecording(file, ChunkPool.createOnHeap()))
                .hasMessageContainingAll(file.toString(), expectedCause);
    }

    private Recording selectSessions(int fromIndex, int toIndex) {
        return new Recording(
                recording.venueSessionCount(),
                recording.times(),
                recording.generator(),
                List.of(),
                recording.sessions().subList(fromIndex, toIndex));
    }

    private Recording reloadRecording(Recording original) throws IOException {
        Path file = directory.resolve("recording");
        RecordingFile.writeRecording(original, file);
        return RecordingFile.readRecording(file, ChunkPool.createOnHeap());
    }

    private static LoadResult analyzeShards(Recording... shards) {
        return LoadResult.analyzeRecordings(List.of(shards), CheckOptions.DEFAULT);
    }
}
