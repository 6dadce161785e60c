package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One trading day of {@code --day-requests} under a disk budget of 16 GB: what each request adds to the memory and the disk, a snapshot and a
 * matcher's restart early and late in the day, and then the day's archive.
 */
final class FullDayScenario {
    private static final long DEFAULT_REQUEST_COUNT = 100_000_000;

    /** By then the state has its working size. */
    private static final double EARLY_FRACTION = 0.2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(30);

    /** The leader's sizes at one time. */
    private record Sample(double requestCount, double memoryBytes, double storeBytes) {}

    private final Bench bench;
    private final Figures figures;
    private final TemporaryCluster cluster;
    private final OperatorClient client;
    private final ResourceUsage usage;
    private final long dayRequestCount;
    private double unrestrictedRequestCount;
    private boolean hasRestricted;

    private FullDayScenario(Bench bench, Figures figures) {
        this.bench = bench;
        this.figures = figures;
        dayRequestCount = bench.options.getDayRequestCount(DEFAULT_REQUEST_COUNT);
        cluster = StorageLimitScenario.startCluster(bench);
        client = cluster.getNodes().getClient();
        usage = new ResourceUsage(cluster);
    }

    static void runFullDay(Bench bench, Figures figures) {
        new FullDayScenario(bench, figures).measureDay();
    }

    private void measureDay() {
        Duration loadTime = bench.options.getLoadTime(dayRequestCount).plus(bench.options.faultTime.multipliedBy(3));
        bench.measureLoad(figures, bench.planLoad(loadTime), this::runSteps);
        archiveDay();
    }

    private void runSteps(Steps steps) {
        Sample early = waitForRequests(steps, EARLY_FRACTION * dayRequestCount);
        double earlySnapshotS = measureRecovery(steps, figures.createGroup("early"));
        Sample late = waitForRequests(steps, (double) dayRequestCount);
        double requestCount = late.requestCount - early.requestCount;
        figures.addFigure("unrestricted_requests", unrestrictedRequestCount, Target.atLeast((double) dayRequestCount));
        figures.addFigure(
                "memory_bytes_per_request", (late.memoryBytes - early.memoryBytes) / requestCount, Target.atMost(10));
        figures.addFigure(
                "disk_bytes_per_request", (late.storeBytes - early.storeBytes) / requestCount, Target.atMost(100));
        StorageLimitScenario.addStorageFigures(figures.createGroup("late"), cluster);
        double lateSnapshotS = measureRecovery(steps, figures.createGroup("late"));
        figures.addFigure("late_to_early_snapshot_ratio", lateSnapshotS / earlySnapshotS, Target.atMost(1.25));
    }

    private Sample waitForRequests(Steps steps, double requestCount) {
        while (true) {
            NodeId leader = client.findLeader();
            Map<String, Double> metrics = usage.readMetrics(leader);
            double appliedCount = metrics.getOrDefault("holdfast_order_requests_total", 0.0);
            hasRestricted |= metrics.getOrDefault("holdfast_restricted_sessions", 0.0) > 0;
            unrestrictedRequestCount = hasRestricted ? unrestrictedRequestCount : appliedCount;
            if (appliedCount >= requestCount) {
                return new Sample(
                        appliedCount,
                        StorageLimitScenario.getBytes(metrics, "budget_used", "memory"),
                        measureStoreBytes(leader));
            }
            if (!steps.getLoad().isTimed()) {
                throw new CommandException("the load ended before --day-requests; raise --fault-time");
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    /** Kills a follower, and then has it take a snapshot, whose seconds it returns. */
    private double measureRecovery(Steps steps, Figures group) {
        NodeId follower = MatcherScenarios.killFollower(cluster, steps);
        RestartScenarios.Recovery recovery = RestartScenarios.recoverMatcher(cluster, steps, follower);
        group.addFigure("majority_s", recovery.majorityS(), Target.atMost(3));
        group.addFigure("lead_s", recovery.leadS(), Target.atMost(8));
        MatcherScenarios.takeSnapshots(cluster, List.of(follower));
        double snapshotS =
                MatcherScenarios.readSnapshotDuration(cluster, follower).toMillis() / 1e3;
        group.addFigure("snapshot_s", snapshotS);
        return snapshotS;
    }

    /** Covers the segments, which hold the reports and all that has left the state. */
    private double measureStoreBytes(NodeId matcher) {
        return cluster.listDataFiles(matcher).stream()
                .filter(file ->
                        SegmentFormat.parseSegmentIndex(SegmentFormat.DIRECTORY + "/" + file.getFileName()) >= 0)
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** The time runs from the close, and so includes its expiries. */
    private void archiveDay() {
        ClusterArchive archive = new ClusterArchive(client);
        long startNs = System.nanoTime();
        client.commitCommand(Requests.encodeCloseDay(), "the close of the day");
        RecordScenarios.waitForLastDay(
                archive, day -> day.holders().size() == cluster.listMatchers().size(), ARCHIVE_TIMEOUT);
        figures.addFigure("archive_s", (System.nanoTime() - startNs) / 1e9, Target.atMost(300));
        figures.addDiagnostic(
                "archive_mb", Math.rint(archive.listDays().getLast().file().size() / 1e6));
    }
}
