package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Progress;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.bench.RateSearch.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs a {@link RateSearch} over FIX within one load. Live figures steer it, and the checked record gives its result. */
final class MaxRateScenario {
    private static final int FEW_SESSIONS_COUNT = 200;

    /** The generator's threads and its prefaulted record are sized for this multiple of the first rate. */
    private static final int PLANNED_RATE_FACTOR = 3;

    private static final Duration MAX_SEARCH_DURATION = Duration.ofMinutes(1);

    /** A trial starts once the backlog is below this part of a second's requests at the first rate. */
    private static final double MAX_BACKLOG_SECONDS = 0.02;

    /** A trial ends early once the backlog is this part of a second's requests. */
    private static final double OVERLOAD_BACKLOG_SECONDS = 0.15;

    private final Figures figures;
    private final long firstRate;
    private long bestRate;

    private MaxRateScenario(Figures figures, long firstRate) {
        this.figures = figures;
        this.firstRate = firstRate;
    }

    static void runSearch(Bench bench, Figures figures) {
        new MaxRateScenario(figures, bench.options.testbed.getRate()).measureRates(bench);
    }

    private void measureRates(Bench bench) {
        Duration loadDuration = MAX_SEARCH_DURATION.plus(bench.options.warmUp).plus(bench.options.duration);
        LoadResult result = bench.runLoad(
                        figures,
                        bench.planLoad(loadDuration).setWarmUp(Duration.ZERO).setRate((double)
                                (PLANNED_RATE_FACTOR * firstRate)),
                        steps -> {
                            steps.getLoad().getRun().setRate((double) firstRate);
                            Polling.sleepFor(bench.options.warmUp);
                            RateSearch.searchRate(
                                    bench.options, (name, rate, duration) -> runTrial(steps, name, rate, duration));
                        })
                .result();
        Bench.checkCounters(figures, result, List.of(Counter.LOGOUTS, Counter.DISCONNECTS));
        figures.addFigure(
                "orders_per_s",
                (double) bestRate,
                Target.atLeast(result.sessionCount() <= FEW_SESSIONS_COUNT ? 800_000 : 400_000));
    }

    private Verdict runTrial(Steps steps, String name, long rate, Duration duration) {
        LoadRun run = steps.getLoad().getRun();
        Polling.waitUntil(
                () -> run.getUnsettledCount() <= MAX_BACKLOG_SECONDS * (double) firstRate,
                TemporaryCluster.RECOVERY_TIMEOUT);
        run.setRate((double) rate);
        BooleanSupplier isOverloaded = () -> run.getUnsettledCount() > OVERLOAD_BACKLOG_SECONDS * (double) rate;
        LatencyWindow window = steps.timeWindow(() -> Polling.waitUntil(isOverloaded, duration));
        Progress progress = run.getProgress();
        run.setRate((double) firstRate);
        if (window.endNs() - window.startNs() < duration.toNanos()) {
            figures.createGroup(name).addDiagnostic("backlog", (double) progress.unsettledCount());
            return Verdict.OVERLOADED;
        }
        steps.addAnalysis(
                (recording, _) -> analyzeTrial(figures.createGroup(name), rate, window, recording.sessions()));
        return RateSearch.judgeLatency(progress.latencyP50Us() / 1e3, progress.latencyP99Us() / 1e3);
    }

    /** A wait counts from the intended send time, so a p99 under the limit also bounds the generator's lag. */
    private void analyzeTrial(Figures trial, long rate, LatencyWindow window, List<SessionHistory> sessions) {
        LatencySummary latency = window.summarizeLatency(sessions);
        double seconds = (window.endNs() - window.startNs()) / 1e9;
        boolean isValid = window.countRefusals(sessions) == 0
                && LoadResult.isCountReached((double) latency.count(), (double) rate * seconds);
        trial.addDiagnostic("answers_per_s", Math.rint((double) latency.count() / seconds));
        trial.addTrialFigure("p50_ms", latency.p50Us() / 1e3, isValid);
        trial.addTrialFigure("p99_ms", latency.p99Us() / 1e3, isValid);
        if (isValid && RateSearch.judgeLatency(latency.p50Us() / 1e3, latency.p99Us() / 1e3) == Verdict.PASSED) {
            bestRate = Math.max(bestRate, rate);
        }
    }
}
