package io.holdfast.testbed.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.report.TimelineBucket;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyChartTest {
    @Test
    void scalesBarsToLongestWaitAndMarksFault() {
        List<TimelineBucket> timeline = List.of(
                new TimelineBucket(0, 1, 0, 1000),
                new TimelineBucket(500, 1, 0, 25_000),
                new TimelineBucket(990, 1, 0, 900));
        assertThat(LatencyChart.formatChart(timeline, 505).lines())
                .containsExactly(
                        "  0.0 s      1.0 ms ##", "  0.5 s     25.0 ms " + "#".repeat(50) + "  <- leader killed");
    }
}
