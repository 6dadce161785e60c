package io.holdfast.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.RecordingFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 1 is from {@code holdfast load --record} on a cluster of commit e4be452, version 2 from a simulation of fbf729a. */
class ReleasedRecordingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void checksRecordingOfReleasedFormat(int version, @TempDir Path directory) throws IOException {
        Path path = directory.resolve("released.rec");
        try (InputStream input =
                new GZIPInputStream(getClass().getResourceAsStream("/version-" + version + ".rec.gz"))) {
            Files.copy(input, path);
        }

        CheckResult result = HistoryChecker.checkRecordings(
                List.of(RecordingFile.readRecording(path, ChunkPool.createOnHeap())), CheckOptions.DEFAULT);

        assertThat(result.examples()).isEmpty();
        assertThat(result.getCount(version == 1 ? Counter.TOO_LATE_CANCEL_REJECTS : Counter.FILLS))
                .isPositive();
    }
}
