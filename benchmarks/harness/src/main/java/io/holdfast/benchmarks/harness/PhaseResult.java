package io.holdfast.benchmarks.harness;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The latencies of every request of one phase at a constant {@code rate} per second. */
record PhaseResult(int rate, Histogram latenciesNs, int leaderChangeCount) {
    double getPercentileMs(double percentile) {
        return latenciesNs.getValueAtPercentile(percentile) / 1e6;
    }

    String formatSummary() {
        return String.format(
                Locale.ROOT,
                "rate=%d requests=%d p50_ms=%.2f p99_ms=%.2f p99.9_ms=%.2f max_ms=%.1f leader_changes=%d",
                rate,
                latenciesNs.getTotalCount(),
                getPercentileMs(50),
                getPercentileMs(99),
                getPercentileMs(99.9),
                getPercentileMs(100),
                leaderChangeCount);
    }
}
