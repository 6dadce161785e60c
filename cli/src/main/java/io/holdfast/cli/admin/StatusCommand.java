package io.holdfast.cli.admin;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.HistoryReader;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.QuarantineClient;
import java.io.Console;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code holdfast status}. */
@Command(name = "status", description = "Print the state of every node, within 2 s.")
public final class StatusCommand extends AdminCommand {
    /** Of the promised 2 s, the rest goes to the launcher, the output and the JVM's exit. */
    private static final long REPLY_DEADLINE_UPTIME_MS = 1400;

    /** After a very slow start, a late answer is better than one that calls healthy nodes unreachable. */
    private static final long MIN_TIMEOUT_MS = 500;

    /** Only a node with a hung disk takes this long. */
    private static final Duration HISTORY_TIMEOUT = Duration.ofMillis(150);

    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(names = "--watch", description = "Repeat every second, with the order rate.")
    private boolean isWatching;

    /**
     * Recognizes {@code status --config FILE [--json]} without picocli, whose old class files cannot enter the
     * ahead-of-time cache and would take almost half of this command's CPU time. Any other form is left to picocli.
     */
    public static Optional<StatusCommand> parsePlainArguments(List<String> arguments) {
        List<String> words = new ArrayList<>(arguments);
        boolean isJson = words.remove("--json");
        if (words.size() != 3
                || !words.subList(0, 2).equals(List.of("status", "--config"))
                || words.getLast().startsWith("-")) {
            return Optional.empty();
        }
        StatusCommand command = new StatusCommand();
        command.clientOptions.getConfigOption().setPath(Path.of(words.getLast()));
        command.output.setJson(isJson);
        return Optional.of(command);
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        long remainingMs =
                REPLY_DEADLINE_UPTIME_MS - ManagementFactory.getRuntimeMXBean().getUptime();
        long timeoutMs = Math.clamp(remainingMs, MIN_TIMEOUT_MS, OperatorClient.STATUS_TIMEOUT.toMillis());
        StatusView view = new StatusView(file.config().createSites());
        printStatus(view, client, client.getStatus(Duration.ofMillis(timeoutMs)));
        while (isWatching) {
            Polling.sleepFor(WATCH_INTERVAL);
            printStatus(view, client, client.getStatus(OperatorClient.STATUS_TIMEOUT));
        }
    }

    private void printStatus(StatusView view, OperatorClient client, ClusterStatus status) {
        view.addSample(status, System.nanoTime());
        HistoryReader history = new HistoryReader(client, status);
        Supplier<List<HistoryEvent>> outages = history.requestRecentEvents(History.Topic.OUTAGES, HISTORY_TIMEOUT);
        Supplier<List<HistoryEvent>> failovers = history.requestRecentEvents(History.Topic.FAILOVERS, HISTORY_TIMEOUT);
        view.setFailedRequest(new QuarantineClient(client, HISTORY_TIMEOUT)
                .queryNodes(status.listStoppedNodes()).values().stream()
                        .flatMap(report -> report.findFailure().stream())
                        .findFirst());
        view.setIncidents(outages.get(), failovers.get());
        if (isWatching && !output.isJson()) {
            boolean isTerminal = Optional.ofNullable(System.console())
                    .filter(Console::isTerminal)
                    .isPresent();
            System.out.print(isTerminal ? CLEAR_SCREEN : "\n");
        }
        output.printResult(view.formatText(), view.toRow());
    }
}
