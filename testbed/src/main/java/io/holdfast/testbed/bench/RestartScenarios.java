package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scenarios that time how matchers return after a full day's orders, and what that costs the brokers. */
final class RestartScenarios {
    private static final String KILL = "kill";
    private static final String RESTART = "restart";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration STEADY_DURATION = Duration.ofSeconds(4);
    private static final long SECOND_NS = 1_000_000_000;
    private static final int FAULT_TIME_COUNT = 12;
    private static final int MAX_KILL_COUNT = 3;
    private static final double LONG_DAY_FACTOR = 10.0 / 3;
    private static final double LAGGING_BUDGET_FRACTION = 0.85;
    private static final Target P99_RATIO = Target.atMost(1.5);

    /** The seconds from a matcher's start until its log, and until its engine, had caught up. */
    record Recovery(double majorityS, double leadS, LatencyWindow window) {}

    private RestartScenarios() {}

    /** At the peak rate, in turn: followers restart, one starts empty, and all matchers take a snapshot. */
    static void runRestarts(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        bench.measureLoad(figures, planFullDay(bench), steps -> {
            List<Recovery> restarts = new ArrayList<>();
            while (restarts.size() < Math.min(MAX_KILL_COUNT, bench.options.faultCount)) {
                restarts.add(recoverMatcher(cluster, steps, MatcherScenarios.killFollower(cluster, steps)));
            }
            NodeId emptyMatcher = MatcherScenarios.killFollower(cluster, steps);
            steps.runStep("wipe", () -> cluster.getNodes().wipeNode(emptyMatcher));
            Recovery replacement = recoverMatcher(cluster, steps, emptyMatcher);
            LatencyWindow snapshots =
                    steps.timeWindow(() -> MatcherScenarios.takeSnapshots(cluster, cluster.listMatchers()));
            LatencyWindow steady = steps.timeWindow(() -> Polling.sleepFor(STEADY_DURATION));
            steps.addAnalysis((recording, _) -> {
                double steadyMs = steady.summarizeLatency(recording.sessions()).p99Us() / 1e3;
                figures.addFigure("steady_p99_ms", steadyMs);
                addRecoveryTimes(figures.createGroup("killed"), restarts, Target.atMost(2), Target.atMost(8));
                addRecoveryTimes(figures.createGroup("empty"), List.of(replacement), null, Target.atMost(12));
                addLatency(
                        figures.createGroup("killed"),
                        recording,
                        restarts.stream().map(Recovery::window),
                        steadyMs);
                addLatency(figures.createGroup("empty"), recording, Stream.of(replacement.window), steadyMs);
                addLatency(figures.createGroup("snapshots"), recording, Stream.of(snapshots), steadyMs);
                figures.addFigure("snapshots.duration_s", (snapshots.endNs() - snapshots.startNs()) / 1e9);
            });
        });
        ResourceUsage usage = new ResourceUsage(cluster);
        usage.addStateFigures(figures);
        usage.addMemoryFigures(figures, null, null);
    }

    /** More than three days of orders without a close, and a leader kill after each quarter. Any refusal invalidates it. */
    static void runLongDay(Bench bench, Figures figures) {
        Duration duration = bench.options.getLoadTime((long) (LONG_DAY_FACTOR * bench.options.dayReportCount));
        LoadOptions.Builder plan = bench.planLoad(duration.plus(TemporaryCluster.RECOVERY_TIMEOUT));
        Measurement measurement = bench.measureLoad(figures, plan, steps -> {
            long startNs = System.nanoTime();
            for (int part = 1; part <= MAX_KILL_COUNT + 1; part++) {
                long endNs = startNs + duration.toNanos() / (MAX_KILL_COUNT + 1) * part;
                Polling.sleepFor(Duration.ofNanos(Math.max(0, endNs - System.nanoTime())));
                if (part <= MAX_KILL_COUNT) {
                    LocalCluster nodes = bench.getCluster().getNodes();
                    NodeId leader = nodes.getClient().findLeader();
                    steps.runStep(KILL, () -> nodes.killNode(leader));
                    steps.recoverMatcher(RESTART, leader);
                }
            }
        });
        long refusalCount = measurement.result().check().getCount(Counter.ORDER_REJECTS);
        if (refusalCount > 0) {
            figures.markInvalid(refusalCount + " refused orders");
        }
        figures.addMaximum("lead_s", measurement.getDurationsS(RESTART), null);
        new ResourceUsage(bench.getCluster()).addStateFigures(figures);
        for (String name : List.of("budget", "budget_used")) {
            figures.addDiagnostic("disk_" + name + "_mb", Math.rint(readDiskMetric(bench.getCluster(), name) / 1e6));
        }
    }

    /** A follower misses so much that it needs a peer's snapshot, and returns on a disk that the state has nearly outgrown. */
    static void runLaggingMatcher(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        bench.measureLoad(figures, planFullDay(bench), steps -> {
            NodeId laggingMatcher = MatcherScenarios.killFollower(cluster, steps);
            ClusterStatus status = cluster.getNodes().getClient().queryMatchers();
            long missedIndex = status.nodes().stream()
                    .mapToLong(NodeStatus::commitIndex)
                    .max()
                    .orElseThrow();
            List<NodeId> peers = new ArrayList<>(cluster.listMatchers());
            peers.remove(laggingMatcher);
            while (!peers.isEmpty()) {
                steps.runStep("snapshot", () -> MatcherScenarios.takeSnapshots(cluster, peers));
                peers.removeIf(peer -> MatcherScenarios.readBaseIndex(cluster, peer) > missedIndex);
            }
            long capacityBytes = (long) (readDiskMetric(cluster, "budget_used") / LAGGING_BUDGET_FRACTION);
            figures.addFigure("disk_capacity_mb", Math.rint(capacityBytes / 1e6));
            bench.getFaultFiles()
                    .replaceFaults(List.of(laggingMatcher), MachineFaults.NONE.withDiskCapacity(capacityBytes));
            figures.addFigure(
                    "lead_s", recoverMatcher(cluster, steps, laggingMatcher).leadS());
            bench.getFaultFiles().replaceFaults(List.of(laggingMatcher), MachineFaults.NONE);
        });
    }

    private static LoadOptions.Builder planFullDay(Bench bench) {
        return bench.planLoadForFaults(FAULT_TIME_COUNT)
                .setWarmUp(bench.options.getLoadTime(bench.options.dayReportCount));
    }

    private static double readDiskMetric(TemporaryCluster cluster, String name) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        return new ResourceUsage(cluster).readMetric(leader, "holdfast_" + name + "_bytes{resource=\"disk\"}");
    }

    static Recovery recoverMatcher(TemporaryCluster cluster, Steps steps, NodeId matcher) {
        LatencyWindow untilDurable = steps.timeWindow(() -> {
            cluster.startNode(matcher);
            waitUntilDurable(cluster, matcher);
        });
        LatencyWindow untilApplied = steps.timeWindow(() -> cluster.waitUntilCaughtUp(matcher));
        long startNs = untilDurable.startNs();
        return new Recovery(
                (untilDurable.endNs() - startNs) / 1e9,
                (untilApplied.endNs() - startNs) / 1e9,
                new LatencyWindow(startNs, untilApplied.endNs()));
    }

    /** Waits until the log of {@code matcher} holds what the leader had committed one poll earlier. */
    private static void waitUntilDurable(TemporaryCluster cluster, NodeId matcher) {
        long startNs = System.nanoTime();
        long targetIndex = Long.MAX_VALUE;
        while (System.nanoTime() - startNs < TemporaryCluster.RECOVERY_TIMEOUT.toNanos()) {
            ClusterStatus status = cluster.getNodes().getClient().queryMatchers();
            if (status.nodes().get(matcher.index()).durableIndex() >= targetIndex) {
                return;
            }
            targetIndex = status.findLeader().map(NodeStatus::commitIndex).orElse(Long.MAX_VALUE);
            Polling.sleepFor(POLL_INTERVAL);
        }
        throw new CommandException("the log of " + matcher + " has not caught up");
    }

    private static void addRecoveryTimes(
            Figures figures, List<Recovery> recoveries, @Nullable Target majorityTarget, Target leadTarget) {
        figures.addMaximum("majority_s", recoveries.stream().mapToDouble(Recovery::majorityS), majorityTarget);
        figures.addMaximum("lead_s", recoveries.stream().mapToDouble(Recovery::leadS), leadTarget);
    }

    /** Compares the p99 of each second of {@code windows} with {@code steadyMs}. */
    private static void addLatency(
            Figures figures, Recording recording, Stream<LatencyWindow> windows, double steadyMs) {
        double[] p99sMs = windows.flatMapToLong(window -> LongStream.iterate(
                        window.startNs(), startNs -> startNs < window.endNs(), startNs -> startNs + SECOND_NS))
                .mapToObj(startNs -> new LatencyWindow(startNs, startNs + SECOND_NS))
                .mapToDouble(
                        second -> second.summarizeLatency(recording.sessions()).p99Us() / 1e3)
                .toArray();
        figures.addMedian("median_p99_ms", Arrays.stream(p99sMs), null);
        figures.addMaximum("worst_p99_ms", Arrays.stream(p99sMs), null);
        figures.addMaximum("worst_p99_ratio", Arrays.stream(p99sMs).map(p99Ms -> p99Ms / steadyMs), P99_RATIO);
    }
}
