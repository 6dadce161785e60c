package io.holdfast.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlightLogTest {
    @Test
    void keepsTheLatestEventsInTwoBoundedFiles(@TempDir Path directory) throws IOException {
        List<HistoryEvent> events = IntStream.range(0, 7000)
                .mapToObj(index -> HistoryEvent.ofEpochNanos(index).addField("state", "x".repeat(1000)))
                .toList();
        try (FileDisk disk = new FileDisk(directory)) {
            for (int start = 0; start < events.size(); start += 100) {
                FlightLog.appendEvents(disk, events.subList(start, start + 100));
            }
        }

        List<HistoryEvent> kept = new ArrayList<>();
        for (String path : FlightLog.PATHS.reversed()) {
            assertThat(Files.size(directory.resolve(path))).isLessThanOrEqualTo(FlightLog.MAX_FILE_BYTES);
            kept.addAll(HistoryEvent.parseLines(Files.readString(directory.resolve(path))));
        }
        assertThat(kept).hasSizeGreaterThan(2000).isEqualTo(events.subList(events.size() - kept.size(), events.size()));
    }
}
