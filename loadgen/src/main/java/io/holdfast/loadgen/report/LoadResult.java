package io.holdfast.loadgen.report;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.history.GeneratorStatistics;
import io.holdfast.loadgen.history.Recording;
import java.util.List;

/**
 * What the brokers saw in one run.
 *
 * @param sentRate order requests per second in the timed phase
 */
public record LoadResult(
        CheckResult check,
        int sessionCount,
        double timedSeconds,
        double sentRate,
        GeneratorStatistics generator,
        LatencySummary latency,
        List<FaultImpact> faults,
        List<OutageImpact> outages,
        List<TimelineBucket> timeline) {
    /** Latency includes the lag, but a generator that is further behind than this no longer offers its schedule. */
    private static final long MAX_LAG_P99_NS = 10_000_000;

    private static final double MAX_RATE_SHORTFALL = 0.01;
    private static final double POISSON_SIGMA_COUNT = 4;

    /** Checks and measures the shards of one run. */
    public static LoadResult analyzeRecordings(List<Recording> recordings, CheckOptions options) {
        return analyzeRecordings(recordings, HistoryChecker.checkRecordings(recordings, options));
    }

    /** Measures the shards of one run, which {@code check} has checked. */
    public static LoadResult analyzeRecordings(List<Recording> recordings, CheckResult check) {
        LatencyAnalyzer analyzer = new LatencyAnalyzer(recordings);
        return new LoadResult(
                check,
                recordings.stream()
                        .mapToInt(recording -> recording.sessions().size())
                        .sum(),
                recordings.stream()
                        .mapToDouble(recording -> (recording.times().timedEndNs()
                                        - recording.times().timedStartNs())
                                / 1e9)
                        .min()
                        .orElseThrow(),
                analyzer.getSentRate(),
                recordings.stream()
                        .map(Recording::generator)
                        .reduce(GeneratorStatistics::mergeWith)
                        .orElseThrow(),
                analyzer.getSummary(),
                analyzer.getFaultImpacts(),
                analyzer.listOutages(),
                analyzer.getTimeline());
    }

    public boolean hasViolations() {
        return check.hasViolations();
    }

    /** Returns true if the generator kept its schedule and sent the configured rate. */
    public boolean isLoadOffered() {
        return isLoadOfferedExcept(0);
    }

    /** Like {@link #isLoadOffered}, but counts {@code excusedCount} further requests as sent. */
    public boolean isLoadOfferedExcept(long excusedCount) {
        return generator.lagP99Ns() <= MAX_LAG_P99_NS
                && isCountReached(
                        sentRate * timedSeconds + (double) excusedCount, generator.targetRate() * timedSeconds);
    }

    /** Tells whether {@code requestCount} is plausible for Poisson arrivals with a mean of at least {@code expectedCount}. */
    public static boolean isCountReached(double requestCount, double expectedCount) {
        double tolerance = expectedCount * MAX_RATE_SHORTFALL + POISSON_SIGMA_COUNT * Math.sqrt(expectedCount);
        return requestCount >= expectedCount - tolerance;
    }

    /** Returns true if the latency figures may be quoted: no violation, lost session or unacknowledged request. */
    public boolean isValidMeasurement() {
        return !hasViolations()
                && isLoadOffered()
                && check.getCount(Counter.LOGOUTS) == 0
                && check.getCount(Counter.DISCONNECTS) == 0
                && check.getCount(Counter.BUSINESS_REJECTS) == 0;
    }
}
