package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.flood.Answer;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.flood.FloodFirm;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The scenarios in which one firm costs much. Each compares the other brokers' latency with their usual one. */
final class FloodScenarios {
    private static final double BUSY_SHARE = 0.5;
    private static final Target P99_RATIO = Target.atMost(2);
    private static final List<Counter> REJECTS = List.of(
            Counter.BUSINESS_REJECTS, Counter.ORDER_REJECTS, Counter.OTHER_CANCEL_REJECTS, Counter.SESSION_REJECTS);

    private FloodScenarios() {}

    /** The flood's resting orders are placed first. One load then covers the usual phase and the flood. */
    static void runFlood(Bench bench, Figures figures, Flood flood) {
        BenchOptions options = bench.options;
        Duration loadTime = getUsualDuration(options).plus(options.floodTime).plus(options.faultTime);
        try (ActiveFlood active = new ActiveFlood(bench.getCluster(), flood, options, options.floodSessionCount)) {
            active.waitUntilPrepared();
            Measurement measurement = bench.measureLoad(figures, bench.planLoad(loadTime), steps -> {
                LatencyWindow usual = steps.timeWindow(() -> Polling.sleepFor(getUsualDuration(options)));
                LatencyWindow flooded = steps.timeWindow(() -> driveFlood(bench, figures, flood, active));
                addFloodCounts(active.firm, figures.createGroup("flooder"));
                steps.addAnalysis((recording, check) -> addComparison(
                        figures,
                        check,
                        usual.summarizeLatency(recording.sessions()),
                        flooded.summarizeLatency(recording.sessions()),
                        flood.isSingleSweep()));
            });
            restartMatchers(bench);
            addClusterFigures(bench, measurement, figures);
        }
    }

    /** The busy session is one of the load, so the checker covers it, and the total stays at the peak rate. */
    static void runBusySession(Bench bench, Figures figures) {
        LatencySummary usual = bench.measureLoad(
                        figures.createGroup("usual"),
                        bench.planLoad(getUsualDuration(bench.options)),
                        Steps::waitUntilLoadEnds)
                .result()
                .latency();
        LoadOptions.Builder plan = bench.planLoad(bench.options.floodTime)
                .setTraffic(new TrafficShape(TrafficShape.DEFAULT.burstFactor(), BUSY_SHARE, 0));
        Measurement measurement = bench.measureLoad(figures, plan, steps -> {
            bench.killLeaderMidway(bench.options.floodTime);
            steps.waitUntilLoadEnds();
            steps.addAnalysis((recording, check) -> {
                LatencyWindow window = LatencyWindow.ofTimedPhase(recording);
                List<SessionHistory> sessions = recording.listSessionsByActivity();
                addComparison(
                        figures, check, usual, window.summarizeLatency(sessions.subList(1, sessions.size())), false);
                LatencySummary own = window.summarizeLatency(sessions.subList(0, 1));
                figures.addFigure("own_p99_ms", own.p99Us() / 1e3);
                figures.addFigure("own_worst_wait_ms", own.maxUs() / 1e3);
            });
        });
        restartMatchers(bench);
        addClusterFigures(bench, measurement, figures);
    }

    private static void restartMatchers(Bench bench) {
        if (bench.options.killsLeader) {
            TemporaryCluster cluster = bench.getCluster();
            cluster.startAll();
            cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        }
    }

    private static Duration getUsualDuration(BenchOptions options) {
        return options.floodTime.dividedBy(2);
    }

    /** An operator disables the sender of the mass status requests halfway. */
    private static void driveFlood(Bench bench, Figures figures, Flood flood, ActiveFlood active) {
        Duration halfDuration = bench.options.floodTime.dividedBy(2);
        active.firm.startFlood();
        bench.killLeaderMidway(bench.options.floodTime);
        if (flood == Flood.MASS_STATUS) {
            long startNs = System.nanoTime();
            active.identities.forEach(identity ->
                    identity.disableSession(bench.getCluster().getNodes().getClient()));
            figures.addDiagnostic("disable_ms", (System.nanoTime() - startNs) / 1e6);
        }
        Polling.sleepFor(halfDuration);
        active.firm.stopFlood();
        if (flood != Flood.MASS_STATUS && !active.firm.getLogoutText().isEmpty()) {
            figures.markInvalid("the flooding firm got a Logout: " + active.firm.getLogoutText());
        }
    }

    private static void addFloodCounts(FloodFirm firm, Figures figures) {
        figures.addDiagnostic("request_count", (double) firm.getRequestCount());
        for (Answer answer : Answer.values()) {
            if (firm.getAnswerCount(answer) > 0) {
                figures.addDiagnostic(
                        answer.name().toLowerCase(Locale.ROOT) + "_count", (double) firm.getAnswerCount(answer));
            }
        }
    }

    private static void addComparison(
            Figures figures, CheckResult check, LatencySummary usual, LatencySummary others, boolean isSingleSweep) {
        long logoutCount = check.getCount(Counter.LOGOUTS) + check.getCount(Counter.DISCONNECTS);
        figures.addFigure(
                "rejects", (double) REJECTS.stream().mapToLong(check::getCount).sum(), Target.atMost(0));
        figures.addFigure("logouts", (double) logoutCount, Target.atMost(0));
        figures.addFigure("usual_p99_ms", usual.p99Us() / 1e3);
        figures.addFigure("p99_ms", others.p99Us() / 1e3);
        figures.addFigure(
                "p99_ratio", (double) others.p99Us() / Math.max(1, usual.p99Us()), isSingleSweep ? null : P99_RATIO);
        figures.addFigure("usual_worst_wait_ms", usual.maxUs() / 1e3);
        figures.addFigure("worst_wait_ms", others.maxUs() / 1e3);
    }

    private static void addClusterFigures(Bench bench, Measurement measurement, Figures figures) {
        figures.addFalseElections(measurement, bench.options.killsLeader ? 1 : 0);
        ResourceUsage usage = new ResourceUsage(bench.getCluster());
        figures.addDiagnostic(
                "history_reads",
                usage.readMetric(
                        bench.getCluster().getNodes().getClient().findLeader(), "holdfast_history_reads_total"));
        usage.addStateFigures(figures);
        usage.addMemoryFigures(figures, null, null);
    }
}
