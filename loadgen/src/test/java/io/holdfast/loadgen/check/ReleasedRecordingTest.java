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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fixture is what {@code holdfast load --record} of commit e4be452 wrote against a cluster of that commit. */
class ReleasedRecordingTest {
    @Test
    void checksRecordingOfFormatVersion1(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("version-1.rec");
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("/version-1.rec.gz"))) {
            Files.copy(input, path);
        }

        CheckResult result = HistoryChecker.checkRecordings(
                List.of(RecordingFile.readRecording(path, ChunkPool.createOnHeap())), CheckOptions.DEFAULT);

        assertThat(result.examples()).isEmpty();
        assertThat(result.getCount(Counter.TOO_LATE_CANCEL_REJECTS)).isPositive();
    }
}
