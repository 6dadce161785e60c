package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.OutageImpact;
import io.holdfast.loadgen.report.TimelineBucket;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** Pauses all matchers while the brokers keep sending, and times the recovery from the end of the pause. */
final class OutageScenario {
    static final RequestMix DEFAULT_MIX = new RequestMix(0.25, 0.125);

    private static final String PAUSE = "pause_all";
    private static final Duration MIN_RECOVERY_TARGET = Duration.ofMillis(500);
    private static final int RECOVERY_TARGET_DIVISOR = 10;
    private static final double BUSY_CAPACITY_SHARE = 0.8;
    private static final int BUSY_TARGET_FACTOR = 3;
    private static final long MAX_RECOVERED_P99_US = 250_000;

    private OutageScenario() {}

    static void runOutage(Bench bench, Figures figures) {
        measureOutage(bench, figures, bench.options.testbed.getRate(), /* targetFactor= */ 1);
    }

    /** Runs at a fixed part of the capacity of the overload scenario's cluster. */
    static void runBusyOutage(Bench bench, Figures figures) {
        OverloadScenario.findCapacity(bench, figures)
                .ifPresent(
                        capacity -> measureOutage(bench, figures, BUSY_CAPACITY_SHARE * capacity, BUSY_TARGET_FACTOR));
    }

    private static void measureOutage(Bench bench, Figures figures, double rate, int targetFactor) {
        Duration outageTime = bench.options.outageTime;
        long targetMs = targetFactor
                * Math.max(MIN_RECOVERY_TARGET.toMillis(), outageTime.toMillis() / RECOVERY_TARGET_DIVISOR);
        Duration recoveryTime = bench.options.faultTime.plusMillis(targetMs);
        LoadOptions.Builder plan = bench.planLoad(outageTime.plus(recoveryTime))
                .setRate(rate)
                .setTraffic(TrafficShape.DEFAULT.withMix(bench.options.outageMix.toMix()));
        Measurement measurement = bench.runLoad(figures, plan, steps -> {
            steps.runStep(PAUSE, () -> pauseMatchers(bench.getCluster(), outageTime));
            steps.waitUntilLoadEnds();
        });

        LoadResult result = measurement.result();
        Bench.checkUndisturbed(figures, result, List.of(Counter.LOGOUTS, Counter.DISCONNECTS));
        Steps.Impact pause = measurement.listImpacts(PAUSE).getFirst();
        double resumeS = pause.fault().offsetMs() / 1e3 + pause.durationS();
        Target target = Target.atMost(targetMs / 1e3);
        List<OutageImpact> outages = result.outages();
        figures.addFigure(
                "rejects_end_s", computeEndS(outages.stream().mapToLong(OutageImpact::rejectsEndMs), resumeS), target);
        figures.addFigure(
                "notices_end_s", computeEndS(outages.stream().mapToLong(OutageImpact::noticesEndMs), resumeS), target);
        LongStream slowOffsetsMs = result.timeline().stream()
                .filter(bucket -> bucket.p99Us() > MAX_RECOVERED_P99_US)
                .mapToLong(TimelineBucket::offsetMs);
        figures.addFigure("delays_end_s", computeEndS(slowOffsetsMs, resumeS));
        figures.addDiagnostic("load_end_s", result.timedSeconds() - resumeS);
        figures.addDiagnostic("rejects", (double) result.check().getCount(Counter.BUSINESS_REJECTS));
        figures.addDiagnostic("notices", (double) result.check().getCount(Counter.PENDING_NOTICES));
        figures.addDiagnostic("elections", measurement.failovers().elections().size());
    }

    private static void pauseMatchers(TemporaryCluster cluster, Duration duration) {
        try {
            cluster.listMatchers().forEach(cluster.getNodes()::pauseNode);
            Polling.sleepFor(duration);
        } finally {
            cluster.listMatchers().forEach(cluster.getNodes()::resumeNode);
        }
    }

    /** Returns the time from {@code resumeS} to the last of {@code offsetsMs}, or 0 if none is later. */
    private static double computeEndS(LongStream offsetsMs, double resumeS) {
        return Math.max(0, offsetsMs.max().orElse(0) / 1e3 - resumeS);
    }
}
