package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The scenarios without a fault. */
final class LoadScenarios {
    private static final int LARGE_DAY_FACTOR = 10;
    private static final int SOAK_DAYS_PER_CLUSTER = 2;
    private static final int CL_ORD_IDS_PER_RESTING_ORDER = 5;
    private static final double CONTENDED_CPU_SHARE = 0.2;
    private static final int COLD_SECOND_COUNT = 8;

    private LoadScenarios() {}

    static void runSteady(Bench bench, Figures figures) {
        measureSteadyLoad(bench, figures, bench.planLoad(bench.options.duration));
    }

    static void runBusyHost(Bench bench, Figures figures) {
        LoadOptions.Builder plan = bench.planLoad(bench.options.duration);
        Measurement measurement = bench.measureLoad(figures, plan, steps -> {
            try (CpuContention _ = new CpuContention(CONTENDED_CPU_SHARE)) {
                steps.waitUntilLoadEnds();
            }
        });
        LatencySummary latency = measurement.result().latency();
        figures.addFigure("p50_ms", latency.p50Us() / 1e3);
        figures.addFigure("p99_ms", latency.p99Us() / 1e3, Target.atMost(15));
        figures.addFalseElections(measurement, 0);
        figures.addFigure(
                "false_elections_per_minute",
                60.0
                        * measurement.failovers().elections().size()
                        / measurement.result().timedSeconds(),
                Target.atMost(1));
    }

    /** A first cluster warms the brokers' own code up. The second gets the full rate as soon as its sessions are logged on. */
    static void runColdStart(Bench bench, Figures figures) {
        bench.runLoad(
                figures.createGroup("before"),
                bench.planLoad(Duration.ZERO).setRestingOrderCount(0),
                Steps::waitUntilLoadEnds);
        bench.removeCluster();
        LoadOptions.Builder plan = bench.planLoad(Duration.ofSeconds(COLD_SECOND_COUNT))
                .setRestingOrderCount(0)
                .setWarmUp(Duration.ZERO);
        figures.addDiagnostic("ready_s", bench.getStartUpTime().toMillis() / 1e3);
        bench.measureLoad(figures, plan, steps -> {
            steps.waitUntilLoadEnds();
            steps.addAnalysis((recording, check) -> {
                figures.addFigure("rejects", (double) check.getCount(Counter.BUSINESS_REJECTS), Target.atMost(0));
                for (int second = 0; second < COLD_SECOND_COUNT; second++) {
                    long startNs = recording.times().timedStartNs() + second * 1_000_000_000L;
                    LatencySummary latency =
                            new LatencyWindow(startNs, startNs + 1_000_000_000L).summarizeLatency(recording.sessions());
                    figures.addFigure("second_" + (second + 1) + ".p99_ms", latency.p99Us() / 1e3, Target.atMost(10));
                }
            });
        });
    }

    /** Ten minutes at peak are ten days of the venue. A new cluster for every two keeps the state at a real size. */
    static void runSoak(Bench bench, Figures figures) {
        Duration maxTime = bench.options.getLoadTime(SOAK_DAYS_PER_CLUSTER * bench.options.dayReportCount);
        long clusterCount = Math.ceilDiv(bench.options.soakTime.toNanos(), Math.max(1, maxTime.toNanos()));
        List<Measurement> measurements = new ArrayList<>();
        for (long number = 1; number <= clusterCount; number++) {
            bench.removeCluster();
            LoadOptions.Builder plan = bench.planLoad(bench.options.soakTime.dividedBy(clusterCount));
            Figures group = figures.createGroup("cluster_" + number);
            measurements.add(measureSteadyLoad(bench, group, plan));
            if (!group.isValid()) {
                figures.markInvalid("the run on cluster " + number + " is invalid");
            }
        }
        List<LatencySummary> latencies =
                measurements.stream().map(run -> run.result().latency()).toList();
        figures.addMaximum(
                "p99_ms", latencies.stream().mapToDouble(latency -> latency.p99Us() / 1e3), Target.atMost(3));
        figures.addMaximum(
                "max_ms", latencies.stream().mapToDouble(latency -> latency.maxUs() / 1e3), Target.atMost(20));
        figures.addFigure(
                "false_elections",
                measurements.stream()
                        .mapToInt(run -> run.failovers().elections().size())
                        .sum(),
                Target.atMost(1));
    }

    /** Nearly every request brings a ClOrdID, so the load lasts for those that the resting orders don't bring. */
    static void runMemory(Bench bench, Figures figures) {
        long requestCount = (CL_ORD_IDS_PER_RESTING_ORDER - 1L) * bench.options.testbed.getRestingOrderCount();
        LoadOptions.Builder plan = bench.planLoad(bench.options.getLoadTime(requestCount));
        bench.measureLoad(figures, plan.setWarmUp(Duration.ZERO), Steps::waitUntilLoadEnds);
        ResourceUsage usage = new ResourceUsage(bench.getCluster());
        usage.addStateFigures(figures);
        usage.addMemoryFigures(figures, 1);
    }

    /** The warm-up produces the day, so the latency is that of its end. */
    static void runLargeDay(Bench bench, Figures figures) {
        BenchOptions options = bench.options;
        LoadOptions.Builder plan = bench.planLoad(options.duration)
                .setRestingOrderCount(Math.multiplyExact(LARGE_DAY_FACTOR, options.testbed.getRestingOrderCount()))
                .setWarmUp(options.getLoadTime(LARGE_DAY_FACTOR * options.dayReportCount));
        addLatencyFigures(bench.measureLoad(figures, plan, Steps::waitUntilLoadEnds), figures);
        ResourceUsage usage = new ResourceUsage(bench.getCluster());
        usage.addStateFigures(figures);
        usage.addMemoryFigures(figures, LARGE_DAY_FACTOR);
    }

    /** Every session is logged on, and sends only heartbeats. */
    static void runIdle(Bench bench, Figures figures) {
        Duration duration = bench.options.duration;
        ResourceUsage usage = new ResourceUsage(bench.getCluster());
        ResourceUsage.Meter cpuNs = usage.createCpuMeter();
        bench.measureLoad(
                figures,
                bench.planLoad(duration.multipliedBy(2)).setRate(0),
                _ -> cpuNs.measureDuring(() -> Polling.sleepFor(duration)));
        double onePercentNs = duration.toNanos() / 100.0;
        figures.addMaximum(
                "matcher_cpu_percent", cpuNs.getMatcherDeltas().map(ns -> ns / onePercentNs), Target.atMost(10));
        figures.addMaximum(
                "gateway_cpu_percent", cpuNs.getGatewayDeltas().map(ns -> ns / onePercentNs), Target.atMost(10));
    }

    /** Each matcher handles every request, and the gateways share them. One byte is less than any object. */
    static void runAllocation(Bench bench, Figures figures) {
        Duration duration = bench.options.duration;
        ResourceUsage usage = new ResourceUsage(bench.getCluster());
        ResourceUsage.Meter allocatedBytes = usage.createAllocationMeter();
        Measurement measurement = bench.measureLoad(
                figures,
                bench.planLoad(duration.multipliedBy(2)),
                _ -> allocatedBytes.measureDuring(() -> Polling.sleepFor(duration)));
        double requestCount = Math.max(1, measurement.result().sentRate() * duration.toMillis() / 1e3);
        figures.addMaximum(
                "matcher_bytes_per_order",
                allocatedBytes.getMatcherDeltas().map(bytes -> bytes / requestCount),
                Target.atMost(1));
        figures.addFigure(
                "gateway_bytes_per_order", allocatedBytes.getGatewayDeltas().sum() / requestCount, Target.atMost(1));
    }

    static void addLatencyFigures(Measurement measurement, Figures figures) {
        LatencySummary latency = measurement.result().latency();
        figures.addFigure("p50_ms", latency.p50Us() / 1e3, Target.atMost(1.2));
        figures.addFigure("p99_ms", latency.p99Us() / 1e3, Target.atMost(2.5));
        figures.addFigure("p999_ms", latency.p999Us() / 1e3, Target.atMost(5));
        figures.addFigure("max_ms", latency.maxUs() / 1e3);
        figures.addFalseElections(measurement, 0);
    }

    private static Measurement measureSteadyLoad(Bench bench, Figures figures, LoadOptions.Builder plan) {
        bench.getCluster().waitForMatcherWarmUps();
        HopTimes hopTimes = new HopTimes(
                bench.getCluster(), bench.getCluster().getNodes().getConfig().listNodes());
        // The first reading loads the classes of a node's HTTP server, which must not happen in the timed phase.
        hopTimes.measureDuring(() -> {});
        ResourceUsage.Meter cpuNs = new ResourceUsage(bench.getCluster()).createCpuMeter();
        Measurement measurement = bench.measureLoad(
                figures, plan, steps -> hopTimes.measureDuring(() -> cpuNs.measureDuring(steps::waitUntilLoadEnds)));
        addLatencyFigures(measurement, figures);
        double requestCount = Math.max(
                1, measurement.result().sentRate() * measurement.result().timedSeconds());
        figures.addFigure("gateway_cpu_us", cpuNs.getGatewayDeltas().sum() / 1e3 / requestCount);
        figures.addFigure("matchers_cpu_us", cpuNs.getMatcherDeltas().sum() / 1e3 / requestCount);
        hopTimes.addFigures(figures);
        new ResourceUsage(bench.getCluster()).addMemoryFigures(figures, 1);
        return measurement;
    }
}
