package io.holdfast.testbed.bench;

import io.holdfast.config.FairShare;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The main job with ISINs and leader pauses, until a storage budget has restricted firms for {@code --duration}. Nobody may be logged out,
 * and the busiest sessions then compare a resend from 1 with what they received.
 */
final class StorageLimitScenario {
    private static final long DEFAULT_DISK_BUDGET_MIB = 16_000_000_000L >> 20;
    private static final int UNRESTRICTED_PAUSE_COUNT = 6;
    private static final int RESTRICTED_PAUSE_COUNT = 3;

    // Lower bounds of what a request adds to the usage, which give the length of the load.
    private static final int MIN_REQUEST_DISK_BYTES = 90;
    private static final int MIN_REQUEST_MEMORY_BYTES = 80;

    /** The four busiest of 4,000 sessions ask for every message. */
    private static final AuditSettings AUDIT = new AuditSettings(
            /* statusSampleRatio= */ 0.01,
            AuditSettings.DEFAULT.resendMessageCount(),
            /* minFullResendShare= */ 0.025,
            AuditSettings.DEFAULT.progressTimeout());

    private final Bench bench;
    private final Figures figures;
    private final TemporaryCluster cluster;
    private final ResourceUsage usage;
    private final LeaderFaultScenarios faults;
    private final List<LeaderFaultFigures.Trial> trials = new ArrayList<>();

    private StorageLimitScenario(Bench bench, Figures figures) {
        this.bench = bench;
        this.figures = figures;
        cluster = startCluster(bench);
        usage = new ResourceUsage(cluster);
        faults = new LeaderFaultScenarios(bench);
    }

    static void runStorageLimit(Bench bench, Figures figures) {
        new StorageLimitScenario(bench, figures).measureLoad();
    }

    /** Starts a cluster with ISINs, and with a disk budget of 16 GB unless an option sets a budget. */
    static TemporaryCluster startCluster(Bench bench) {
        return bench.replaceCluster(
                /* learnerCount= */ 0,
                newCluster -> writeFiles(newCluster.getNodes().getClusterFile(), bench.options));
    }

    private void measureLoad() {
        Map<String, Double> metrics = readLeaderMetrics();
        double requestCount = Math.min(
                getBytes(metrics, "budget", "disk") / MIN_REQUEST_DISK_BYTES,
                getBytes(metrics, "budget", "memory") / MIN_REQUEST_MEMORY_BYTES);
        Duration loadTime = bench.options
                .getLoadTime((long) requestCount)
                .plus(bench.options.duration)
                .plus(bench.options.faultTime);
        Measurement measurement =
                bench.measureLoad(figures, bench.planLoad(loadTime).setAudit(AUDIT), this::runSteps);
        new LeaderFaultFigures(measurement, trials).addFigures(figures);
        CheckResult check = measurement.result().check();
        figures.addFigure(
                "logouts",
                (double) (check.getCount(Counter.LOGOUTS) + check.getCount(Counter.DISCONNECTS)),
                Target.atMost(0));
        figures.addDiagnostic("requests", (double) check.getCount(Counter.REQUESTS));
        figures.addDiagnostic("order_rejects", (double) check.getCount(Counter.ORDER_REJECTS));
        figures.addDiagnostic("resent_messages_compared", (double) check.getCount(Counter.RESENT_MESSAGES_COMPARED));
    }

    private void runSteps(Steps steps) {
        for (int index = 0; index < UNRESTRICTED_PAUSE_COUNT; index++) {
            double minFraction = FairShare.FIRST_RESTRICTION_FRACTION * index / UNRESTRICTED_PAUSE_COUNT;
            waitUntil(steps, () -> readUsedFraction() >= minFraction);
            trials.add(faults.runValidTrial(steps, LeaderFault.PAUSE));
        }
        waitUntil(steps, () -> readRestrictedSessionCount() > 0);
        Instant restrictionTime = Instant.now();
        addStorageFigures(figures.createGroup("first_restriction"), cluster);
        for (int index = 0; index < RESTRICTED_PAUSE_COUNT; index++) {
            trials.add(faults.runValidTrial(steps, LeaderFault.PAUSE));
            Polling.sleepUntil(restrictionTime.plus(
                    bench.options.duration.multipliedBy(index + 1L).dividedBy(RESTRICTED_PAUSE_COUNT)));
        }
        addStorageFigures(figures.createGroup("end"), cluster);
        if (!steps.getLoad().isTimed() || readRestrictedSessionCount() == 0) {
            figures.markInvalid("the load or the restriction ended before --duration");
        }
    }

    static void addStorageFigures(Figures group, TemporaryCluster cluster) {
        ResourceUsage usage = new ResourceUsage(cluster);
        NodeId leader = cluster.getNodes().getClient().findLeader();
        Map<String, Double> metrics = usage.readMetrics(leader);
        group.addDiagnostic("restricted_sessions", metrics.getOrDefault("holdfast_restricted_sessions", Double.NaN));
        group.addDiagnostic("memory_usage_mb", Math.rint(getBytes(metrics, "budget_used", "memory") / 1e6));
        group.addDiagnostic("applied_requests", metrics.getOrDefault("holdfast_order_requests_total", Double.NaN));
        group.addDiagnostic("disk_usage_mb", Math.rint(getBytes(metrics, "budget_used", "disk") / 1e6));
        group.addDiagnostic(
                "disk_required_mb", Math.rint(metrics.getOrDefault("holdfast_disk_required_bytes", Double.NaN) / 1e6));
        group.addDiagnostic("matcher_disk_mb", usage.measureDataMb(leader));
    }

    private double readUsedFraction() {
        Map<String, Double> metrics = readLeaderMetrics();
        return Math.max(
                getBytes(metrics, "budget_used", "disk") / getBytes(metrics, "budget", "disk"),
                getBytes(metrics, "budget_used", "memory") / getBytes(metrics, "budget", "memory"));
    }

    private double readRestrictedSessionCount() {
        return usage.readMetric(cluster.getNodes().getClient().findLeader(), "holdfast_restricted_sessions");
    }

    private Map<String, Double> readLeaderMetrics() {
        return usage.readMetrics(cluster.getNodes().getClient().findLeader());
    }

    static double getBytes(Map<String, Double> metrics, String name, String resource) {
        return metrics.getOrDefault("holdfast_%s_bytes{resource=\"%s\"}".formatted(name, resource), Double.NaN);
    }

    private static void waitUntil(Steps steps, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!steps.getLoad().isTimed()) {
                throw new CommandException(
                        "the load ended before a storage budget restricted a firm; raise --fault-time");
            }
            Polling.sleepFor(Duration.ofMillis(250));
        }
    }

    private static void writeFiles(ClusterFile file, BenchOptions options) {
        List<InstrumentDefinition> instruments = file.readDefinitions().instruments();
        // The symbols have the form of ISINs, and share their first eight characters. The venue verifies no check
        // digit.
        InstrumentsFile.writeInstruments(
                file.instrumentsPath(),
                IntStream.range(0, instruments.size())
                        .mapToObj(index -> instruments.get(index).withSymbol("DE%010d".formatted(index)))
                        .toList());
        if (options.diskBudgetMib == null && options.memoryBudgetMib == null) {
            try {
                Files.writeString(
                        file.path(),
                        "\n[storage]\ndisk_budget_mib = " + DEFAULT_DISK_BUDGET_MIB + "\n",
                        StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file.path() + ": " + e, e);
            }
        }
    }
}
