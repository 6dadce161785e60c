package io.holdfast.loadgen.report;

import org.HdrHistogram.Histogram;

/** From the intended send time to the definitive answer, for the order requests of the timed phase. */
public record LatencySummary(long count, long p50Us, long p90Us, long p99Us, long p999Us, long maxUs) {
    static LatencySummary of(Histogram latenciesUs) {
        return new LatencySummary(
                latenciesUs.getTotalCount(),
                latenciesUs.getValueAtPercentile(50),
                latenciesUs.getValueAtPercentile(90),
                latenciesUs.getValueAtPercentile(99),
                latenciesUs.getValueAtPercentile(99.9),
                latenciesUs.getMaxValue());
    }
}
