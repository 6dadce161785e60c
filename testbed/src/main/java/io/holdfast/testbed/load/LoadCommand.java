package io.holdfast.testbed.load;

import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.broker.Progress;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code holdfast load}. */
@Command(
        name = "load",
        sortOptions = false,
        description = "Runs simulated brokers against a venue, and checks all that they saw.")
public final class LoadCommand implements Callable<Integer> {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private VenueOptions venueOptions = new VenueOptions();

    @Option(names = "--rate", paramLabel = "N", description = "New orders, cancels and replaces per second.")
    private double rate = 10_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Length of the timed phase.")
    private Duration duration = Duration.ofSeconds(10);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load that is checked but not timed.")
    private Duration warmUp = Duration.ofSeconds(5);

    @Option(
            names = "--resting",
            paramLabel = "N",
            description = "Orders to place before the load, and to hold in the book.")
    private int restingOrderCount;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload.")
    private long seed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops; 0 chooses by the rate and the cores.")
    private int threadCount;

    @Option(names = "--record", paramLabel = "FILE", description = "Save the record after the run, for holdfast check.")
    private @Nullable Path recordFile;

    @Option(names = "--quiet", description = "Print no progress to standard error.")
    private boolean isQuiet;

    @Mixin
    private ResultOptions resultOptions = new ResultOptions();

    @Mixin
    private BrokerOptions brokerOptions = new BrokerOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (LoadRun run = startRun()) {
            while (!isQuiet && !run.waitUntilPhase(Phase.DONE, PROGRESS_INTERVAL)) {
                printProgress(run.getProgress(), spec.commandLine().getErr());
            }
            LoadResult result = run.finish();
            int exitCode = resultOptions.printResult(result, spec.commandLine().getOut());
            if (recordFile != null) {
                run.saveRecording(recordFile);
            }
            return exitCode;
        }
    }

    private LoadRun startRun() {
        return LoadRun.start(brokerOptions
                .applyTo(LoadOptions.builder(venueOptions.readVenue()))
                .setRate(rate)
                .setDuration(duration)
                .setWarmUp(warmUp)
                .setRestingOrderCount(restingOrderCount)
                .setSeed(seed)
                .setThreadCount(threadCount)
                .setCheck(resultOptions.toCheckOptions())
                .build());
    }

    private static void printProgress(Progress progress, PrintWriter output) {
        output.printf(
                Locale.ROOT,
                "%-8s sessions %,d (%,d lost)  sent %,d  waiting %,d  resting %,d  p50 %.2f  p99 %.2f  max %.2f ms%n",
                progress.phase().name().toLowerCase(Locale.ROOT).replace('_', '-'),
                progress.loggedOnCount(),
                progress.sessionLossCount(),
                progress.sentCount(),
                progress.unsettledCount(),
                progress.restingOrderCount(),
                progress.latencyP50Us() / 1e3,
                progress.latencyP99Us() / 1e3,
                progress.latencyMaxUs() / 1e3);
        output.flush();
    }
}
