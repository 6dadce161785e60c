package io.holdfast.cli.admin;

import io.holdfast.cli.Output.Row;
import io.holdfast.cli.Polling;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.cli.operator.Requests;
import io.holdfast.cli.records.ClusterArchive;
import io.holdfast.cli.records.DirectoryArchive;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FileStatus;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.agrona.DirectBuffer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code holdfast archive}. */
@Command(
        name = "archive",
        description = "List the closed days, or move old ones out of the cluster.",
        subcommands = {ArchiveCommand.ListDays.class, ArchiveCommand.MoveDays.class})
public final class ArchiveCommand {
    private ArchiveCommand() {}

    @Command(name = "list", description = "Print each closed day, and how many matchers have its file.")
    static final class ListDays extends AdminCommand {
        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            output.printRows(new ClusterArchive(client)
                    .listDays().stream()
                            .map(day -> new Row()
                                    .addValue("date", day.file().date().toString())
                                    .addValue("day_number", day.file().day().dayNumber())
                                    .addValue("bytes", day.file().size())
                                    .addValue("copies", day.holders().size())
                                    .addValue("moved", day.isRemoved()))
                            .toList());
        }
    }

    @Command(
            name = "move",
            description = "Copy the days up to a date to a directory, verify them, and delete them from the matchers.")
    static final class MoveDays extends AdminCommand {
        @Option(
                names = "--through",
                required = true,
                paramLabel = "YYYY-MM-DD",
                description = "The last date to move.",
                showDefaultValue = CommandLine.Help.Visibility.NEVER)
        private LocalDate lastDate = LocalDate.EPOCH;

        @Option(
                names = "--to",
                required = true,
                paramLabel = "DIR",
                description = "It then has the only copy.",
                showDefaultValue = CommandLine.Help.Visibility.NEVER)
        private Path directory = Path.of("");

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            ClusterArchive archive = new ClusterArchive(client);
            List<ArchiveFile> files = archive.waitForFiles(days -> days.stream()
                    .filter(day -> !day.isRemoved())
                    .takeWhile(day -> !day.file().date().isAfter(lastDate))
                    .toList());
            if (!files.isEmpty()) {
                if (FileStatus.isPresent(
                        directory.toAbsolutePath().normalize().resolveSibling(DataDirectory.IDENTITY_FILE))) {
                    throw new IllegalArgumentException("--to " + directory + " lies in a node's data directory");
                }
                try (FileDisk disk = new FileDisk(directory)) {
                    DirectoryArchive.copyDays(archive, files, disk, ArchiveFile::getName, _ -> {});
                    disk.syncDirectory("");
                }
                DirectBuffer command =
                        Requests.encodeRemoveArchivedDays(files.getLast().day().dayNumber() + 1);
                // A day that has just closed has one file a moment before a majority has it.
                CommandOutcome outcome = Polling.pollUntil(
                        () -> client.commitCommands(List.of(command)).getFirst(),
                        CommandOutcome.OK::equals,
                        Duration.ofSeconds(5));
                OperatorClient.checkOutcome(outcome, "the removal, which needs a majority to have archived every day,");
            }
            output.printResult(
                    "Moved " + files.size() + " days to " + directory + ".",
                    new Row().addValue("day_count", files.size()));
        }
    }
}
