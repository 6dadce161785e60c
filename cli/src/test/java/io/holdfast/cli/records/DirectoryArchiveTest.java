package io.holdfast.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.cli.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the names of the archive files matter here, so they are empty. */
class DirectoryArchiveTest {
    private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
    private static final ArchiveFile PREVIOUS_DAY = createDay(0, DATE.minusDays(1));
    private static final ArchiveFile FIRST_DAY = createDay(1, DATE);
    private static final ArchiveFile SECOND_DAY = createDay(2, DATE);

    @TempDir
    private Path directory;

    @Test
    void provesEndedDateWithoutCluster() throws IOException {
        createFiles(FIRST_DAY);
        storeCatalog(DATE.plusDays(1), PREVIOUS_DAY, FIRST_DAY);

        assertThat(readDate(DirectoryArchiveTest::failToConnect)).containsExactly(FIRST_DAY);
    }

    @Test
    void provesDateBetweenTwoOthersWithoutCatalog() throws IOException {
        createFiles(FIRST_DAY, createDay(2, DATE.plusDays(1)));
        assertThatThrownBy(() -> readDate(DirectoryArchiveTest::failToConnect))
                .hasMessageContaining("may be incomplete");

        createFiles(PREVIOUS_DAY);
        assertThat(readDate(DirectoryArchiveTest::failToConnect)).containsExactly(FIRST_DAY);
    }

    @Test
    void refusesDateWhoseFirstDayWasMovedElsewhere() throws IOException {
        createFiles(SECOND_DAY);
        storeCatalog(DATE.plusDays(1), PREVIOUS_DAY, FIRST_DAY, SECOND_DAY);

        assertThatThrownBy(() -> readDate(DirectoryArchiveTest::failToConnect)).hasMessageContaining("lacks day 1");
    }

    @Test
    void asksClusterAboutDateThatWasOpenAtTheMove() throws IOException {
        createFiles(FIRST_DAY);
        storeCatalog(DATE, PREVIOUS_DAY, FIRST_DAY);

        assertThat(readDate(() -> new DayCatalog(List.of(PREVIOUS_DAY, FIRST_DAY), LocalDate.MAX)))
                .containsExactly(FIRST_DAY);
        assertThatThrownBy(() ->
                        readDate(() -> new DayCatalog(List.of(PREVIOUS_DAY, FIRST_DAY, SECOND_DAY), LocalDate.MAX)))
                .hasMessageContaining("lacks day 2");
        assertThatThrownBy(() -> readDate(() -> new DayCatalog(List.of(PREVIOUS_DAY), LocalDate.MAX)))
                .hasMessageContaining("another history");
        assertThatThrownBy(() -> readDate(DirectoryArchiveTest::failToConnect))
                .hasMessageContaining("may be incomplete");
    }

    @Test
    void refusesMoveIntoArchiveOfMatcher() throws IOException {
        Files.createFile(directory.resolve(ArchiveFile.OWNER_MARKER_NAME));

        assertThatThrownBy(() -> storeCatalog(DATE, PREVIOUS_DAY)).hasMessageContaining("data directory");
    }

    @Test
    void refusesMoveBesideDayOfAbandonedHistory() throws IOException {
        createFiles(new ArchiveFile(new DayId(1, 7), DATE, 0));

        assertThatThrownBy(() -> storeCatalog(DATE, PREVIOUS_DAY, FIRST_DAY)).hasMessageContaining("before a restore");
    }

    private List<ArchiveFile> readDate(Supplier<DayCatalog> clusterCatalog) {
        Archive archive = new DirectoryArchive(directory, clusterCatalog);
        List<ArchiveFile> files = archive.findDays(DATE);
        archive.requireWholeDate(DATE);
        return files;
    }

    private void createFiles(ArchiveFile... files) throws IOException {
        for (ArchiveFile file : files) {
            Files.createFile(directory.resolve(file.getName()));
        }
    }

    private void storeCatalog(LocalDate openDate, ArchiveFile... days) {
        new MoveTarget(directory).storeDays((_, _) -> {}, List.of(), new DayCatalog(List.of(days), openDate));
    }

    private static DayCatalog failToConnect() {
        throw new CommandException(CommandException.UNAVAILABLE, "no matcher answers");
    }

    private static ArchiveFile createDay(int dayNumber, LocalDate date) {
        return new ArchiveFile(new DayId(dayNumber, 100L + dayNumber), date, 0);
    }
}
