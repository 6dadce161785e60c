package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.FlightReader;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.SlowRequest;
import io.holdfast.control.operator.SlowRequest.Delay;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code holdfast explain}. */
@Command(name = "explain", description = "Print where a slow order's time went, from the nodes' flight recorders.")
public final class ExplainCommand extends AdminCommand {
    private static final Duration DEFAULT_PERIOD = Duration.ofMinutes(10);

    /** A broker's clock and network add to the time that it names. */
    private static final Duration TIME_MARGIN = Duration.ofMillis(100);

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description =
                    "When the order was sent, like 2026-03-02T09:00:01.250Z. Default: the slowest of ten minutes.")
    private @Nullable Instant time;

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        Instant endTime = time == null ? Instant.now().truncatedTo(ChronoUnit.MILLIS) : time.plus(TIME_MARGIN);
        Instant startTime = time == null ? endTime.minus(DEFAULT_PERIOD) : time.minus(TIME_MARGIN);
        Optional<SlowRequest> request = new FlightReader(
                        HistoryCommand.createReader(client), HistoryCommand::printFailure)
                .findSlowestRequest(startTime, endTime);
        if (request.isPresent()) {
            printRequest(request.get());
        } else {
            output.printResult(
                    "No gateway has saved a slow request from " + startTime + " to " + endTime + ".",
                    new Row().addValue("gateway", null).addRows("stages", List.of()));
        }
    }

    private void printRequest(SlowRequest request) {
        Delay response = request.response();
        List<Row> rows =
                request.delays().stream().map(ExplainCommand::createRow).toList();
        String cause = request.findCause().map(Delay::toString).orElse("no stage took over 1 ms");
        output.printResult(
                "A request spent " + response.getDurationMs() + " ms in " + response.node() + ", until "
                        + formatTime(response) + ".\nLikely cause: " + cause + ".\n\n" + Output.formatTable(rows),
                new Row()
                        .addValue("gateway", response.node().toString())
                        .addValue("time", formatTime(response))
                        .addValue("duration_ms", response.getDurationMs())
                        .addValue("cause", cause)
                        .addRows("stages", rows));
    }

    private static Row createRow(Delay delay) {
        return new Row()
                .addValue("node", delay.node().toString())
                .addValue("state", delay.state())
                .addValue("stage", delay.stage())
                .addValue("duration_ms", delay.getDurationMs())
                .addValue("ended_by", formatTime(delay));
    }

    private static String formatTime(Delay delay) {
        return Output.formatTime(ChronoUnit.NANOS.between(Instant.EPOCH, delay.endTime()));
    }
}
