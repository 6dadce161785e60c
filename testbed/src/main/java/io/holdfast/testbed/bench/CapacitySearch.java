package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the <em>capacity</em>: the highest rate that a cluster holds for {@code --duration} without load shedding. */
final class CapacitySearch {
    private static final double RISE_FACTOR = 1.2;
    private static final double FALL_FACTOR = 0.93;
    private static final int MAX_RISE_COUNT = 20;

    /** The first failures of a rate may be those of code that is not compiled yet, or of a snapshot. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final int MAX_FALL_COUNT = 24;
    private static final Duration MAX_SHORT_TRIAL_DURATION = Duration.ofSeconds(3);

    private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);

    // In seconds of the trial's rate.
    private static final double MAX_BACKLOG_SECONDS = 0.5;
    private static final double DRAINED_BACKLOG_SECONDS = 0.03;

    /** The generator's threads are chosen for this multiple of the first rate. */
    private static final int PLANNED_RATE_FACTOR = 2;

    private static final int PLANNED_TRIAL_COUNT = 4;
    private static final Duration PLANNED_RISE_DURATION = Duration.ofMinutes(2);

    private final TemporaryCluster cluster;
    private final BenchOptions options;
    private final Figures figures;
    private long capacity;

    private CapacitySearch(Bench bench, Figures figures) {
        cluster = bench.getCluster();
        options = bench.options;
        this.figures = figures;
    }

    /** Rises from {@code --rate} in short trials, and falls again until a whole one passes. Returns 0 if none does. */
    static long findCapacity(Bench bench, Figures figures, LoadOptions.Builder plan) {
        CapacitySearch search = new CapacitySearch(bench, figures);
        bench.runLoad(
                figures,
                plan.setDuration(PLANNED_RISE_DURATION
                                .plus(bench.options.warmUp)
                                .plus(bench.options.duration.multipliedBy(PLANNED_TRIAL_COUNT)))
                        .setWarmUp(Duration.ZERO)
                        .setRate((double) PLANNED_RATE_FACTOR * bench.options.testbed.getRate()),
                search::runTrials);
        return search.capacity;
    }

    private void runTrials(Steps steps) {
        double rate = options.testbed.getRate();
        steps.getLoad().getRun().setRate(rate / 2);
        Polling.sleepFor(options.warmUp);
        Duration shortDuration = Collections.min(List.of(options.duration, MAX_SHORT_TRIAL_DURATION));
        for (int count = 0, failureCount = 0; count < MAX_RISE_COUNT && failureCount < MAX_ATTEMPT_COUNT; count++) {
            boolean isHeld = runTrial(steps, rate, shortDuration) != null;
            failureCount = isHeld ? 0 : failureCount + 1;
            rate *= isHeld ? RISE_FACTOR : 1;
        }
        for (int count = 0; count < MAX_FALL_COUNT && capacity == 0; count++) {
            rate *= FALL_FACTOR;
            LatencyWindow window = runTrial(steps, rate, options.duration);
            if (window != null) {
                capacity = Math.round(rate);
                steps.addAnalysis((recording, _) ->
                        figures.addDiagnostic("refusals", (double) window.countRefusals(recording.sessions())));
            }
        }
    }

    /** Returns null as soon as a backlog has formed, or load is shed. */
    private @Nullable LatencyWindow runTrial(Steps steps, double rate, Duration duration) {
        LoadRun run = steps.getLoad().getRun();
        Polling.waitUntil(
                () -> run.getUnsettledCount() <= DRAINED_BACKLOG_SECONDS * rate && !isShedding(),
                TemporaryCluster.RECOVERY_TIMEOUT);
        run.setRate(rate);
        long startNs = run.getNowNs();
        boolean isHeld = true;
        while (isHeld && run.getNowNs() - startNs < duration.toNanos()) {
            steps.timeWindow(() -> Polling.sleepFor(STATUS_INTERVAL));
            isHeld = run.getUnsettledCount() <= MAX_BACKLOG_SECONDS * rate && !isShedding();
        }
        run.setRate(rate / 4);
        return isHeld ? new LatencyWindow(startNs, run.getNowNs()) : null;
    }

    private boolean isShedding() {
        return cluster.getNodes().getStatus().isShedding();
    }
}
