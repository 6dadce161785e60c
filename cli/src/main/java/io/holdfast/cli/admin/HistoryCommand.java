package io.holdfast.cli.admin;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.HistoryReader;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast history}. */
@Command(
        name = "history",
        description =
                "Print who ran which command, or the outages, failovers or overloads, as the nodes recorded them.")
public final class HistoryCommand extends AdminCommand {
    @Parameters(
            paramLabel = "TOPIC",
            description = "commands, outages, failovers or overloads.",
            showDefaultValue = Visibility.NEVER)
    private History.Topic topic = History.Topic.COMMANDS;

    @Option(names = "--limit", paramLabel = "N", description = "Print only the last N.")
    private int limit = 100;

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        if (limit < 1) {
            throw new IllegalArgumentException("--limit is " + limit + "; expected at least 1");
        }
        List<HistoryEvent> events = createReader(client).readEvents(topic, HistoryCommand::printFailure);
        output.printRows(HistoryRows.mergeEvents(topic, events, limit));
    }

    /** Names each unreachable node on standard error, and fails if all are. */
    static HistoryReader createReader(OperatorClient client) {
        ClusterStatus status = client.getStatus(OperatorClient.STATUS_TIMEOUT);
        List<NodeStatus> absentNodes =
                status.nodes().stream().filter(node -> node.state() == null).toList();
        if (absentNodes.size() == status.nodes().size()) {
            throw new CommandException(CommandException.UNAVAILABLE, "no node answers: " + status.describeProblems());
        }
        absentNodes.forEach(node -> printOmission(node.node() + " is unreachable"));
        return new HistoryReader(client, status);
    }

    static void printFailure(CommandException failure) {
        printOmission(String.valueOf(failure.getMessage()));
    }

    private static void printOmission(String cause) {
        System.err.println("holdfast: the history may be incomplete: " + Output.escapeControls(cause));
    }
}
