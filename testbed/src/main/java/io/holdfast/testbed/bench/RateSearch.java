package io.holdfast.testbed.bench;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Searches the highest rate with a p99 under 10 ms. All trials share one cluster, so the faster ones run on more state. */
final class RateSearch {
    private static final double MAX_P99_MS = 10;
    private static final double STEP_FACTOR = 1.25;
    private static final int MAX_STEP_COUNT = 16;
    private static final int BISECTION_COUNT = 2;
    private static final Duration MAX_TRIAL_DURATION = Duration.ofSeconds(2);

    /** A median above this shows a backlog that lasted for most of a trial, unlike a single stall. */
    private static final double OVERLOAD_P50_MS = 100;

    enum Verdict {
        PASSED,
        FAILED,
        OVERLOADED
    }

    /** Offers one rate for a while. */
    interface Trial {
        Verdict runTrial(String name, long rate, Duration duration);
    }

    private RateSearch() {}

    static Verdict judgeLatency(double p50Ms, double p99Ms) {
        return p50Ms > OVERLOAD_P50_MS ? Verdict.OVERLOADED : p99Ms < MAX_P99_MS ? Verdict.PASSED : Verdict.FAILED;
    }

    /** Raises the rate until an overload, bisects the step above the best rate, and repeats the result for longer. */
    static long searchRate(BenchOptions options, Trial trial) {
        Duration duration = Collections.min(List.of(options.duration, MAX_TRIAL_DURATION));
        long passedRate = 0;
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            long rate = Math.round(options.testbed.getRate() * Math.pow(STEP_FACTOR, step));
            Verdict verdict = trial.runTrial("at_" + rate, rate, duration);
            if (verdict == Verdict.PASSED) {
                passedRate = rate;
            } else if (verdict == Verdict.OVERLOADED) {
                break;
            }
        }
        double factor = STEP_FACTOR;
        for (int count = 0; count < BISECTION_COUNT && passedRate > 0; count++) {
            factor = Math.sqrt(factor);
            long rate = Math.round(passedRate * factor);
            if (trial.runTrial("at_" + rate, rate, duration) == Verdict.PASSED) {
                passedRate = rate;
            }
        }
        if (passedRate > 0) {
            trial.runTrial("repeat", passedRate, options.duration);
        }
        return passedRate;
    }
}
