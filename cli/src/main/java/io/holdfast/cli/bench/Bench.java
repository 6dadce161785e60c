package io.holdfast.cli.bench;

import io.holdfast.cli.testbed.ActiveLoad;
import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.config.file.TextFiles;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One cluster under measurement, and the steps that all scenarios share. */
final class Bench {
    /** What must not happen to a broker in a run without a gateway fault or a loss of the majority. */
    private static final List<Counter> DISRUPTIONS = List.of(
            Counter.LOGOUTS,
            Counter.DISCONNECTS,
            Counter.BUSINESS_REJECTS,
            Counter.PENDING_NOTICES,
            Counter.VENUE_RESEND_REQUESTS);

    final TemporaryCluster cluster;
    final BenchOptions options;
    private boolean hasRestingOrders;

    Bench(TemporaryCluster cluster, BenchOptions options) {
        this.cluster = cluster;
        this.options = options;
    }

    void startCluster() {
        cluster.startAll();
    }

    /** Plans the standard load. Only the first load on a cluster places the resting orders. */
    LoadOptions.Builder planLoad(Duration duration) {
        return options.testbed
                .planLoad(cluster)
                .setRestingOrderCount(hasRestingOrders ? 0 : options.testbed.getRestingOrderCount())
                .setWarmUp(options.warmUp)
                .setDuration(duration);
    }

    LoadOptions.Builder planLoadForFaults(int faultCount) {
        return planLoad(options.faultTime.multipliedBy(faultCount + 1L));
    }

    /** Runs {@code steps} in the timed phase, and invalidates {@code figures} unless every session was undisturbed. */
    Measurement measureLoad(Figures figures, LoadOptions.Builder plan, Consumer<Steps> steps) {
        Measurement measurement = runLoad(figures, plan, steps);
        LoadResult result = measurement.result();
        for (Counter counter : DISRUPTIONS) {
            long count = result.check().getCount(counter);
            if (count > 0) {
                figures.invalidate(count + " " + counter.name().toLowerCase(Locale.ROOT));
            }
        }
        if (!result.isLoadOffered()) {
            figures.invalidate(String.format(
                    Locale.ROOT,
                    "the load was not offered: %.0f requests/s, generator lag p99 %.1f ms",
                    result.sentRate(),
                    result.generator().lagP99Ns() / 1e6));
        }
        return measurement;
    }

    /** Runs {@code steps} in the timed phase, and invalidates {@code figures} only for a violation. */
    Measurement runLoad(Figures figures, LoadOptions.Builder plan, Consumer<Steps> steps) {
        LoadOptions loadOptions = plan.build();
        try (ActiveLoad load = new ActiveLoad(loadOptions)) {
            load.waitUntilTimed();
            hasRestingOrders |= loadOptions.restingOrderCount() > 0;
            long startTerm = getTerm();
            Steps recorder = new Steps(cluster, load);
            steps.accept(recorder);
            long endTerm = getTerm();
            LoadResult result = load.finish();
            long violationCount = result.check().violationCounts().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            figures.addDiagnostic("violations", (double) violationCount);
            figures.addDiagnostic("sent_per_s", Math.rint(result.sentRate()));
            result.check().examples().forEach(violation -> figures.invalidate(violation.toString()));
            saveFile(figures, "timeline.csv", () -> ResultFormatter.formatTimelineCsv(result));
            saveFile(figures, "result.txt", () -> ResultFormatter.formatText(result));
            return new Measurement(
                    result, recorder.listImpacts(result), FailoverLogs.read(cluster, startTerm, endTerm));
        }
    }

    /** Writes {@code content} to the output directory, if there is one, under the prefix of {@code figures}. */
    void saveFile(Figures figures, String name, Supplier<String> content) {
        options.testbed.findOutputDirectory().ifPresent(directory -> {
            Path file = directory.resolve(figures.getPrefix() + "." + name);
            try {
                Files.createDirectories(directory);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot create " + directory + ": " + e, e);
            }
            TextFiles.writeText(file, content.get(), TextFiles.Access.EVERYONE);
        });
    }

    long getTerm() {
        return cluster.getNodes().getClient().queryMatchers().getTerm();
    }
}
