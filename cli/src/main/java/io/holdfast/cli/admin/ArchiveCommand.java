package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.Membership;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.records.ClusterArchive;
import io.holdfast.records.MoveTarget;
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

        @Option(
                names = "--accept-data-loss",
                description = "Give up the days and blocks of which no matcher has a copy.")
        private boolean acceptsDataLoss;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            Membership membership = file.config().getMembership();
            ClusterArchive archive = new ClusterArchive(client);
            List<ArchiveFile> files = archive.waitForFiles(days -> selectDays(days).stream()
                    .filter(day -> !(acceptsDataLoss && day.isLost(membership)))
                    .toList());
            List<ClusterArchive.Day> movedDays =
                    selectDays(archive.getLastListing().days());
            new MoveTarget(directory)
                    .storeDays(
                            (day, consumer) -> archive.readSurvivingBlocks(
                                    day, membership, /* isClusterLost= */ false, consumer, this::acceptLoss),
                            files,
                            archive.fetchCatalog());
            if (!movedDays.isEmpty()) {
                DirectBuffer command = Requests.encodeRemoveArchivedDays(
                        movedDays.getLast().file().day().dayNumber() + 1);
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

        private void acceptLoss(String block) {
            if (!acceptsDataLoss) {
                throw new CommandException(CommandException.UNAVAILABLE, "no matcher has " + block);
            }
            System.err.println("holdfast: giving up " + block);
        }

        private List<ClusterArchive.Day> selectDays(List<ClusterArchive.Day> days) {
            return days.stream()
                    .filter(day -> !day.isRemoved())
                    .takeWhile(day -> !day.file().date().isAfter(lastDate))
                    .toList();
        }
    }
}
