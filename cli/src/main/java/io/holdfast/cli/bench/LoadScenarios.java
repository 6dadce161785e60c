package io.holdfast.cli.bench;

import io.holdfast.loadgen.report.LatencySummary;

/** The scenarios without a fault. */
final class LoadScenarios {
    private LoadScenarios() {}

    static void runSteady(Bench bench, Figures figures) {
        Measurement measurement =
                bench.measureLoad(figures, bench.planLoad(bench.options.duration), Steps::waitUntilLoadEnds);
        addLatencyFigures(measurement, figures);
        ResourceUsage.addMemoryFigures(bench.cluster, figures);
    }

    static void addLatencyFigures(Measurement measurement, Figures figures) {
        LatencySummary latency = measurement.result().latency();
        figures.addFigure("p50_ms", latency.p50Us() / 1e3, Target.atMost(0.7));
        figures.addFigure("p99_ms", latency.p99Us() / 1e3, Target.atMost(1.8));
        figures.addFigure("p999_ms", latency.p999Us() / 1e3, Target.atMost(5));
        figures.addFigure("max_ms", latency.maxUs() / 1e3);
        figures.addFigure("false_elections", measurement.failovers().elections().size(), Target.atMost(0));
    }
}
