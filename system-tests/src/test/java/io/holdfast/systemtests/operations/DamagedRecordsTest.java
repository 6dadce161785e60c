package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that copy records, on a cluster that has lost some of them. */
class DamagedRecordsTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);

    @AutoClose
    private final TestCluster cluster =
            TestCluster.startCluster(1, 1, "[storage]\nreport_retention_hours = 0\nstop_on_lost_report = false\n");

    @TempDir
    private Path outputDirectory;

    @BeforeEach
    void storeReports() {
        String symbol = cluster.allocateSymbol();
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponses(
                    2000, index -> Orders.formatBuy("A" + index, symbol, 1, "1") + Orders.GOOD_TILL_CANCEL, "150=0");
            broker.logOut();
        }
    }

    @Test
    void backsUpSegmentWithLostReport() throws IOException {
        // Its snapshot keeps a replay from writing the report again.
        runBackup("intact").assertExitCode(0);
        cluster.getNodes().stopNode(MATCHER);
        try (FileChannel segment = FileChannel.open(
                cluster.getNodes().getDataDirectory(MATCHER).resolve("state/reports-000000000000.dat"),
                StandardOpenOption.WRITE)) {
            segment.write(ByteBuffer.wrap("damage".getBytes(UTF_8)), 1000);
        }
        cluster.startAllNodes();

        assertThat(runBackup("damaged").assertExitCode(0)).contains("lacks part of state/reports-");
    }

    @Test
    void givesUpLostDayOnlyOnRequest() throws IOException {
        ClusterArchive archive = new ClusterArchive(cluster.getNodes().getClient());
        for (int closeCount = 0; closeCount < 3; closeCount++) {
            runCommand(cluster, "close-day").assertExitCode(0);
            archive.waitForFiles(days -> days);
        }
        ArchiveFile lostFile = archive.listDays().getFirst().file();
        cluster.getNodes().stopNode(MATCHER);
        Files.delete(cluster.getNodes().getDataDirectory(MATCHER).resolve(lostFile.getPath()));
        cluster.startAllNodes();

        runCommand(cluster, "export", "orders", "--date=" + lostFile.date())
                .assertExitCode(CommandException.UNAVAILABLE);
        assertThat(runBackup("backup").assertExitCode(0)).contains("lacks " + lostFile.getPath());
        String target = "--to=" + outputDirectory.resolve("moved");
        runCommand(cluster, "archive", "move", "--through=2999-01-01", target)
                .assertExitCode(CommandException.UNAVAILABLE);
        assertThat(runCommand(cluster, "archive", "move", "--through=2999-01-01", target, "--accept-data-loss")
                        .assertExitCode(0))
                .contains("Moved 2 days");
    }

    @Test
    void doesNotTakeADayThatIsMovedDuringItsCopyForLost() {
        ArchiveFile file = reclaimFirstDay();
        ClusterArchive archive = new ClusterArchive(cluster.getNodes().getClient());
        archive.listDays();

        runCommand(cluster, "archive", "move", "--through=2999-01-01", "--to=" + outputDirectory.resolve("moved"))
                .assertExitCode(0);

        TestCluster.waitUntil(
                "the file's deletion",
                () -> Files.notExists(
                        cluster.getNodes().getDataDirectory(MATCHER).resolve(file.getPath())));
        assertThatThrownBy(() -> archive.readSurvivingBlocks(
                        file,
                        cluster.getNodes().getConfig().getMembership(),
                        /* isClusterLost= */ false,
                        _ -> {},
                        _ -> {}))
                .hasMessageContaining("'archive move' has removed");
    }

    @Test
    void refusesMoveThroughLinkToArchiveOfMatcher() throws IOException {
        runCommand(cluster, "close-day").assertExitCode(0);
        Path link = Files.createSymbolicLink(
                outputDirectory.resolve("link"),
                cluster.getNodes()
                        .getDataDirectory(MATCHER)
                        .resolve(ArchiveFile.DIRECTORY)
                        .toAbsolutePath());

        runCommand(cluster, "archive", "move", "--through=2999-01-01", "--to=" + link)
                .assertExitCode(CommandException.INVALID_INPUT);
    }

    @Test
    void keepsEarlierCopyOfLostBlock() throws IOException {
        ArchiveFile file = reclaimFirstDay();
        byte[] intactBytes =
                Files.readAllBytes(cluster.getNodes().getDataDirectory(MATCHER).resolve(file.getPath()));
        Path target = Files.createDirectory(outputDirectory.resolve("moved"));
        Files.write(target.resolve(file.getName()), intactBytes);
        eraseFirstBlocks(file);

        runCommand(cluster, "archive", "move", "--through=2999-01-01", "--to=" + target, "--accept-data-loss")
                .assertExitCode(0);

        assertThat(target.resolve(file.getName())).hasBinaryContent(intactBytes);
    }

    @Test
    void copiesOtherBlocksOfDayWithLostBlock() throws IOException {
        ArchiveFile file = reclaimFirstDay();
        eraseFirstBlocks(file);

        assertThat(runBackup("backup").assertExitCode(0))
                .contains("lacks block 1 of " + file.getPath())
                .doesNotContain("block 0", "block 2");
        Path target = outputDirectory.resolve("moved");
        runCommand(cluster, "archive", "move", "--through=2999-01-01", "--to=" + target)
                .assertExitCode(CommandException.UNAVAILABLE);
        runCommand(cluster, "archive", "move", "--through=2999-01-01", "--to=" + target, "--accept-data-loss")
                .assertExitCode(0);
        assertThat(Files.size(target.resolve(file.getName())))
                .isStrictlyBetween((long) DiskFile.BLOCK_SIZE, file.size());
    }

    private ArchiveFile reclaimFirstDay() {
        ClusterArchive archive = new ClusterArchive(cluster.getNodes().getClient());
        for (int closeCount = 0; closeCount < 3; closeCount++) {
            runCommand(cluster, "close-day").assertExitCode(0);
            archive.waitForFiles(days -> days);
        }
        return archive.listDays().getFirst().file();
    }

    private void eraseFirstBlocks(ArchiveFile file) throws IOException {
        try (FileChannel channel = FileChannel.open(
                cluster.getNodes().getDataDirectory(MATCHER).resolve(file.getPath()), StandardOpenOption.WRITE)) {
            // The first block has the sessions, which the state still holds.
            channel.write(ByteBuffer.allocate(2 * DiskFile.BLOCK_SIZE), 0);
            channel.force(true);
        }
    }

    private CommandRun runBackup(String name) {
        return runCommand(cluster, "backup", "--to=" + outputDirectory.resolve(name));
    }
}
