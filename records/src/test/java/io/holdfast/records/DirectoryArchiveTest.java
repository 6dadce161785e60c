package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive files are empty where only their names matter. */
class DirectoryArchiveTest {
    private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
    private static final ArchiveFile PREVIOUS_DAY = createDay(0, DATE.minusDays(1));
    private static final ArchiveFile FIRST_DAY = createDay(1, DATE);
    private static final ArchiveFile SECOND_DAY = createDay(2, DATE);

    @TempDir
    private Path directory;

    /** {@link ClusterArchive#readSurvivingBlocks} counts BLOCK_SIZE for a lost block, and stops at the size of the file. */
    @Test
    void leavesGapForEachLostBlock() throws IOException {
        new MoveTarget(directory)
                .storeDays(
                        (_, consumer) -> List.of(0, 4, 5).forEach(index -> consumer.accept(createBlock(index))),
                        List.of(FIRST_DAY),
                        new DayCatalog(List.of(FIRST_DAY), DATE, CloseTimes.UNKNOWN));

        assertThat(Files.size(directory.resolve(FIRST_DAY.getName()))).isEqualTo(6L * DiskFile.BLOCK_SIZE);
    }

    @Test
    void refusesTargetAtAnyDepthOfADataDirectory() throws IOException {
        Files.createFile(directory.resolve(DataDirectory.IDENTITY_FILE));

        assertThatThrownBy(() -> new MoveTarget(directory.resolve("archive/old"))
                        .storeDays((_, _) -> {}, List.of(), new DayCatalog(List.of(), DATE, CloseTimes.UNKNOWN)))
                .hasMessageContaining("lies in a node's data directory");
    }

    @Test
    void keepsBlocksOfEarlierCopyThatTheClusterHasLost() {
        for (List<Integer> indexes : List.of(List.of(0, 1, 2, 4), List.of(0, 3))) {
            new MoveTarget(directory)
                    .storeDays(
                            (_, consumer) -> indexes.forEach(index -> consumer.accept(createBlock(index))),
                            List.of(FIRST_DAY),
                            new DayCatalog(List.of(FIRST_DAY), DATE, CloseTimes.UNKNOWN));
        }

        Archive archive = new DirectoryArchive(directory, DirectoryArchiveTest::failToConnect);
        for (int index = 0; index < 5; index++) {
            assertThat(archive.readBlock(FIRST_DAY, new BlockAddress(FIRST_DAY.day(), index, 0))
                            .getIndex())
                    .isEqualTo(index);
        }
    }

    @Test
    void findsEveryIntactBlockBesideLargeGaps() throws IOException {
        List<Integer> intactIndexes = List.of(0, 1, 400, 401, 1500, 1999);
        ByteBuffer content = ByteBuffer.allocate(2000 * DiskFile.BLOCK_SIZE);
        intactIndexes.forEach(index ->
                content.put(index * DiskFile.BLOCK_SIZE, createBlock(index).getBytes()));
        Path path = Files.write(directory.resolve(FIRST_DAY.getName()), content.array());

        BlockFinder finder = new BlockFinder();
        assertThat(IntStream.range(0, 2000)
                        .filter(index -> DirectoryArchive.findBlock(
                                        finder, path, new BlockAddress(FIRST_DAY.day(), index, 0))
                                .isPresent()))
                .isEqualTo(intactIndexes);
    }

    /** Returns a block of FIRST_DAY with one byte of content, in the format of docs/records.md. */
    private static ArchiveBlock createBlock(int index) {
        ByteBuffer bytes = ByteBuffer.allocate(33).order(ByteOrder.LITTLE_ENDIAN);
        bytes.putInt(0).putInt(bytes.capacity()).put("HFAR".getBytes(StandardCharsets.US_ASCII));
        bytes.putShort((short) 1).putShort((short) 0);
        bytes.putLong(FIRST_DAY.day().sealTimeNs())
                .putInt(FIRST_DAY.day().dayNumber())
                .putInt(index);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.position(Integer.BYTES));
        bytes.putInt(0, (int) checksum.getValue());
        return ArchiveBlock.decodeBlock(new UnsafeBuffer(bytes), FIRST_DAY.day())
                .orElseThrow();
    }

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

        assertThat(readDate(() -> new DayCatalog(List.of(PREVIOUS_DAY, FIRST_DAY), LocalDate.MAX, CloseTimes.UNKNOWN)))
                .containsExactly(FIRST_DAY);
        assertThatThrownBy(() -> readDate(() -> new DayCatalog(
                        List.of(PREVIOUS_DAY, FIRST_DAY, SECOND_DAY), LocalDate.MAX, CloseTimes.UNKNOWN)))
                .hasMessageContaining("lacks day 2");
        assertThatThrownBy(
                        () -> readDate(() -> new DayCatalog(List.of(PREVIOUS_DAY), LocalDate.MAX, CloseTimes.UNKNOWN)))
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

    @Test
    void keepsKnownCloseTimesInTheCatalog() {
        CloseTimes closeTimes = new CloseTimes(Map.of(FIRST_DAY.day(), 1_799_000_000_123_456_789L));
        new MoveTarget(directory)
                .storeDays((_, _) -> {}, List.of(), new DayCatalog(List.of(PREVIOUS_DAY, FIRST_DAY), DATE, closeTimes));

        assertThat(new DirectoryArchive(directory, DirectoryArchiveTest::failToConnect)
                        .getCatalog()
                        .closeTimes())
                .isEqualTo(closeTimes);
    }

    @Test
    void takesLossOfTheOpenDayFromTheCatalogThatCoversTheDate() throws IOException {
        List<DataLosses.Loss> losses = List.of(new DataLosses.Loss(2, 5, 6, (int) DATE.toEpochDay()));
        DayCatalog current =
                new DayCatalog(List.of(PREVIOUS_DAY, FIRST_DAY), DATE.plusDays(1), CloseTimes.UNKNOWN, losses);
        createFiles(FIRST_DAY);

        storeCatalog(DATE, PREVIOUS_DAY, FIRST_DAY);
        assertThat(new DirectoryArchive(directory, () -> current).listLaterLosses(DATE))
                .isEqualTo(losses);

        new MoveTarget(directory).storeDays((_, _) -> {}, List.of(), current);
        assertThat(new DirectoryArchive(directory, DirectoryArchiveTest::failToConnect).listLaterLosses(DATE))
                .isEqualTo(losses);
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
        new MoveTarget(directory)
                .storeDays((_, _) -> {}, List.of(), new DayCatalog(List.of(days), openDate, CloseTimes.UNKNOWN));
    }

    private static DayCatalog failToConnect() {
        throw new CommandException(CommandException.UNAVAILABLE, "no matcher answers");
    }

    private static ArchiveFile createDay(int dayNumber, LocalDate date) {
        return new ArchiveFile(new DayId(dayNumber, 100L + dayNumber), date, 0);
    }
}
