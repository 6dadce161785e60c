package io.holdfast.testbed.driver;

import org.HdrHistogram.Histogram;

/**
 * One phase of a load, after its last answer.
 *
 * @param latenciesUs for each request, the time from its intended send time to its answer
 * @param isOverloaded whether the phase ended early, because requests waited too long for a gateway's window
 */
public record PhaseResult(Histogram latenciesUs, long durationNs, boolean isOverloaded) {
    public double getLatencyMs(double percentile) {
        return latenciesUs.getValueAtPercentile(percentile) / 1e3;
    }

    public double getAnswersPerSecond() {
        return Math.rint(latenciesUs.getTotalCount() * 1e9 / durationNs);
    }

    PhaseResult mergeWith(PhaseResult other) {
        Histogram sum = latenciesUs.copy();
        sum.add(other.latenciesUs);
        return new PhaseResult(sum, Math.max(durationNs, other.durationNs), isOverloaded || other.isOverloaded);
    }
}
