package io.holdfast.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import io.holdfast.records.ClusterArchive;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Day n is sealed at the time n + 1. */
class BackupDownloadTest {
    @Test
    void selectsDaysThatWereSealedAndNotRemovedAtTheSnapshot() {
        assertThat(BackupDownload.selectDays(listDays(2, 1), listDays(4, 1), 3))
                .isEqualTo(listDays(4, 1).subList(1, 3));
    }

    @Test
    void failsIfDayWasMovedDuringTheBackup() {
        assertThatThrownBy(() -> BackupDownload.selectDays(listDays(2, 0), listDays(2, 1), 3))
                .hasMessageContaining("repeat the backup");
    }

    private static List<ClusterArchive.Day> listDays(int dayCount, int removedCount) {
        return IntStream.range(0, dayCount)
                .mapToObj(dayNumber -> new ClusterArchive.Day(
                        new ArchiveFile(new DayId(dayNumber, dayNumber + 1L), LocalDate.EPOCH, 1),
                        dayNumber < removedCount,
                        List.of(),
                        0,
                        0,
                        0))
                .toList();
    }
}
