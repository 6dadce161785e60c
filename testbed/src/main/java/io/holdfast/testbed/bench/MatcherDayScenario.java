package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.driver.MatcherLoad;
import io.holdfast.testbed.driver.PhaseResult;
import java.time.Duration;
import java.util.List;

/**
 * Sends a whole day's requests to the matchers alone, with a restart in its middle and a close at its end. Status requests and
 * duplicates name ClOrdIDs of the day's start.
 */
final class MatcherDayScenario {
    private static final long DEFAULT_REQUEST_COUNT = 300_000_000;
    private static final int PART_COUNT = 6;
    private static final double PROBE_SHARE = 0.001;
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration ARCHIVE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration FINAL_PROBE_TIME = Duration.ofSeconds(1);
    private static final int FINAL_PROBE_RATE = 2_000;

    /** The size of a matcher after {@code requestCount} requests. */
    private record Checkpoint(long requestCount, double memoryBytes, double diskBytes, double snapshotS) {}

    private final TemporaryCluster cluster;
    private final MatcherLoad load;
    private final BenchOptions options;
    private final Figures figures;
    private final ResourceUsage usage;
    private final NodeId matcher;
    private long requestCount;
    private long loadNs;

    private MatcherDayScenario(TemporaryCluster cluster, MatcherLoad load, BenchOptions options, Figures figures) {
        this.cluster = cluster;
        this.load = load;
        this.options = options;
        this.figures = figures;
        usage = new ResourceUsage(cluster);
        matcher = cluster.listMatchers().getLast();
    }

    static void runDay(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.startMatchersAlone();
        try (MatcherLoad load = MatcherRateScenario.startLoad(cluster, bench.options)) {
            new MatcherDayScenario(cluster, load, bench.options, figures).measureDay();
        }
    }

    private void measureDay() {
        load.placeRestingOrders(options.testbed.getRestingOrderCount(), TemporaryCluster.RECOVERY_TIMEOUT);
        load.setSampling(true);
        runFor(options.warmUp, /* probeShare= */ 0);
        load.setSampling(false);

        Checkpoint first = runPart(1);
        Checkpoint last = first;
        for (int part = 2; part <= PART_COUNT; part++) {
            last = runPart(part);
            if (part == PART_COUNT / 2) {
                restartMatcher();
            }
        }
        MatcherRateScenario.checkFinalState(cluster, load);
        double laterCount = (double) Math.max(1, last.requestCount - first.requestCount);
        figures.addFigure("requests", (double) requestCount);
        figures.addFigure("requests_per_s", Math.rint(requestCount * 1e9 / loadNs));
        figures.addFigure(
                "memory_bytes_per_request", (last.memoryBytes - first.memoryBytes) / laterCount, Target.atMost(10));
        figures.addFigure(
                "disk_bytes_per_request", (last.diskBytes - first.diskBytes) / laterCount, Target.atMost(100));
        figures.addFigure("late_snapshot_ratio", last.snapshotS / first.snapshotS, Target.atMost(1.25));

        closeDay();
        load.runPhase(FINAL_PROBE_RATE, FINAL_PROBE_TIME, /* probeShare= */ 1);
        figures.addFigure("probes", (double) load.countProbes());
        usage.addMatcherMemoryFigure(figures, null);
    }

    private Checkpoint runPart(int part) {
        long endCount = options.getDayRequestCount(DEFAULT_REQUEST_COUNT) * part / PART_COUNT;
        while (requestCount < endCount) {
            runPhase(options.getLoadTime(endCount - requestCount).plusMillis(1), PROBE_SHARE);
        }
        long startNs = System.nanoTime();
        MatcherScenarios.takeSnapshots(cluster, List.of(matcher));
        Checkpoint checkpoint = new Checkpoint(
                requestCount,
                usage.readMetric(matcher, "holdfast_budget_used_bytes{resource=\"memory\"}"),
                usage.measureDataMb(matcher) * 1e6,
                (System.nanoTime() - startNs) / 1e9);
        Figures group = figures.createGroup("part_" + part);
        group.addDiagnostic("requests", (double) requestCount);
        group.addDiagnostic("memory_mb", Math.rint(checkpoint.memoryBytes / 1e6));
        group.addDiagnostic("disk_mb", Math.rint(checkpoint.diskBytes / 1e6));
        group.addDiagnostic("snapshot_s", checkpoint.snapshotS);
        return checkpoint;
    }

    private void runFor(Duration duration, double probeShare) {
        long endNs = System.nanoTime() + duration.toNanos();
        for (long remainingNs = duration.toNanos(); remainingNs > 0; remainingNs = endNs - System.nanoTime()) {
            runPhase(Duration.ofNanos(remainingNs).plusMillis(1), probeShare);
        }
    }

    /** A phase ends early if the matchers fall behind the rate. */
    private void runPhase(Duration duration, double probeShare) {
        PhaseResult result = load.runPhase(options.testbed.getRate(), duration, probeShare);
        requestCount += result.latenciesUs().getTotalCount();
        loadNs += result.durationNs();
    }

    private void restartMatcher() {
        // The snapshot would leave no log to replay.
        runFor(options.warmUp, PROBE_SHARE);
        cluster.getNodes().killNode(matcher);
        long startNs = System.nanoTime();
        cluster.startNode(matcher);
        cluster.waitUntilCaughtUp(matcher);
        figures.addFigure("restart_s", (System.nanoTime() - startNs) / 1e9, Target.atMost(8));
    }

    private void closeDay() {
        OperatorClient client = cluster.getNodes().getClient();
        ClusterArchive archive = new ClusterArchive(client);
        long startNs = System.nanoTime();
        load.onDayClosed();
        client.commitCommand(Requests.encodeCloseDay(), "the close of the day");
        boolean isArchived = Polling.waitUntil(
                () -> {
                    Polling.sleepFor(ARCHIVE_POLL_INTERVAL);
                    return archive.listDays().stream()
                            .anyMatch(day -> day.holders().size()
                                    == cluster.listMatchers().size());
                },
                ARCHIVE_TIMEOUT);
        if (!isArchived) {
            throw new CommandException(
                    "the closed day has not been archived after " + ARCHIVE_TIMEOUT.toMinutes() + " minutes");
        }
        figures.addFigure("archive_s", (System.nanoTime() - startNs) / 1e9);
        figures.addDiagnostic(
                "archive_mb", Math.rint(archive.listDays().getLast().file().size() / 1e6));
        figures.addDiagnostic("archived_disk_mb", usage.measureDataMb(matcher));
        MatcherRateScenario.checkFinalState(cluster, load);
    }
}
