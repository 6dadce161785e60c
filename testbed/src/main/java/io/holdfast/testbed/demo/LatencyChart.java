package io.holdfast.testbed.demo;

import io.holdfast.loadgen.report.TimelineBucket;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Draws the longest wait of each interval as a horizontal bar. */
final class LatencyChart {
    private static final int INTERVAL_MS = 500;
    private static final int MAX_BAR_WIDTH = 50;

    private LatencyChart() {}

    static String formatChart(List<TimelineBucket> timeline, long faultOffsetMs) {
        Map<Long, Long> maxUsByInterval = new TreeMap<>();
        timeline.stream()
                .filter(bucket -> bucket.count() > 0)
                .forEach(bucket -> maxUsByInterval.merge(bucket.offsetMs() / INTERVAL_MS, bucket.maxUs(), Math::max));
        long scaleUs = maxUsByInterval.values().stream().reduce(1L, Math::max);
        StringBuilder chart = new StringBuilder();
        maxUsByInterval.forEach((interval, maxUs) -> chart.append(String.format(
                Locale.ROOT,
                "%5.1f s %8.1f ms %s%s%n",
                interval * INTERVAL_MS / 1e3,
                maxUs / 1e3,
                "#".repeat((int) Math.ceilDiv(maxUs * MAX_BAR_WIDTH, scaleUs)),
                interval == faultOffsetMs / INTERVAL_MS ? "  <- leader killed" : "")));
        return chart.toString();
    }
}
