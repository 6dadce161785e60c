package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.Requests;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.DoubleStream;

/** The scenarios that time an operation beside the load, together with the worst wait of the other brokers. */
final class PathScenarios {
    private static final String PREPARE = "prepare";
    private static final int REPEAT_COUNT = 100;
    private static final int SMALL_RESEND_COUNT = 100;
    private static final int RESERVED_FAULT_TIMES = 12;
    private static final double BUSY_SHARE = 0.5;
    private static final int SESSIONS_PER_SLOW_READER = 400;
    private static final int SESSIONS_PER_ESTABLISHED_SESSION = 10;
    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Target OTHER_WAIT_MS = Target.atMost(20);

    private PathScenarios() {}

    static void runPaths(Bench bench, Figures figures) {
        measureRequests(bench, figures.createGroup("requests"));
        figures.addFigure("start_up_s", bench.getStartUpTime().toMillis() / 1e3);
        measureLogonStorm(bench, figures.createGroup("logon_storm"));
        double burstFactor = TrafficShape.DEFAULT.burstFactor();
        measureTraffic(bench, figures.createGroup("busy_symbol"), new TrafficShape(burstFactor, 0, BUSY_SHARE));
        measureSlowReaders(bench, figures.createGroup("slow_readers"));
    }

    /** The last gateway serves only the probe, so that its loss costs the load no session. */
    static void runMassOperations(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        bench.requireTwoGateways();
        NodeId gateway = cluster.listGateways().getLast();
        VenueDescription venue = cluster.readVenue();
        int orderCount = bench.options.massOrderCount;
        LoadOptions.Builder plan = bench.planLoadForFaults(RESERVED_FAULT_TIMES)
                .setVenue(venue.selectBrokers(
                        index -> !venue.brokers().get(index).gateway().equals(gateway.toString())))
                .setRestingOrderCount(0)
                .setCheck(new CheckOptions(CheckOptions.DEFAULT.responseTimeout(), false, true));
        try (ProbeSession probe = new ProbeSession(cluster, gateway)) {
            Measurement measurement = bench.measureLoad(figures, plan, steps -> {
                probe.logOn();
                steps.runStep(PREPARE, () -> probe.placeOrders(orderCount));
                steps.runStep("mass_cancel", () -> probe.cancelAllOrders(orderCount));
                steps.runStep(PREPARE, () -> probe.placeOrders(orderCount));
                steps.runStep("close_day", () -> {
                    cluster.getNodes().getClient().commitCommand(Requests.encodeCloseDay(), "the close of the day");
                    probe.expectReports(ProbeSession.EXPIRED, orderCount);
                });
                steps.runStep(PREPARE, () -> probe.placeOrders(orderCount));
                steps.runStep("lost_gateway", () -> {
                    cluster.getNodes().killNode(gateway);
                    waitForBacklog(probe, orderCount);
                });
            });
            addLongSteps(measurement, figures, "mass_cancel", "close_day", "lost_gateway");
            figures.addFalseElections(measurement, 0);
        }
        cluster.startAll();
    }

    private static void measureRequests(Bench bench, Figures figures) {
        int orderCount = Math.max(REPEAT_COUNT, bench.options.massOrderCount);
        List<Repeats> repeats = new ArrayList<>();
        try (ProbeSession probe = new ProbeSession(bench.getCluster(), NodeId.ofGateway(0))) {
            Measurement measurement =
                    bench.measureLoad(figures, bench.planLoadForFaults(RESERVED_FAULT_TIMES), steps -> {
                        probe.logOn();
                        repeats.add(Repeats.runStep(steps, "logon", probe::logOut, _ -> probe.logOn()));
                        long firstId = probe.placeOrders(1);
                        steps.runStep("deep_level", () -> probe.placeOrders(orderCount - 1));
                        long stride = orderCount / REPEAT_COUNT;
                        Runnable nothing = () -> {};
                        repeats.add(Repeats.runStep(
                                steps, "status", nothing, index -> probe.requestStatus(firstId + index * stride)));
                        repeats.add(Repeats.runStep(
                                steps, "deep_cancel", nothing, index -> probe.cancelOrder(firstId + index * stride)));
                        repeats.add(Repeats.runStep(
                                steps, "small_resend", nothing, _ -> probe.requestResend(SMALL_RESEND_COUNT)));
                        steps.runStep("full_resend", () -> probe.requestResend(Integer.MAX_VALUE));
                        steps.runStep(PREPARE, () -> probe.cancelAllOrders(orderCount - REPEAT_COUNT));
                    });
            repeats.forEach(step -> step.addFigures(measurement, figures));
            addLongSteps(measurement, figures, "deep_level", "full_resend");
        }
    }

    /** A tenth of the sessions carry the whole load while all others log on at once. */
    private static void measureLogonStorm(Bench bench, Figures figures) {
        VenueDescription venue = bench.getCluster().readVenue();
        int establishedCount = Math.ceilDiv(venue.brokers().size(), SESSIONS_PER_ESTABLISHED_SESSION);
        LoadOptions storm = bench.planLoadForFaults(1)
                .setVenue(venue.selectBrokers(index -> index >= establishedCount))
                .setRestingOrderCount(0)
                .setRate(0)
                .build();
        LoadOptions.Builder plan =
                bench.planLoadForFaults(2).setVenue(venue.selectBrokers(index -> index < establishedCount));
        List<ActiveLoad> stormLoads = new ArrayList<>();
        try {
            Measurement measurement = bench.measureLoad(
                    figures,
                    plan,
                    steps -> steps.runStep("all", () -> {
                        stormLoads.add(new ActiveLoad(storm));
                        stormLoads.getFirst().waitUntilSynchronized();
                    }));
            figures.addVerdict(
                    "storm_violations", stormLoads.getFirst().finish().check());
            addLongSteps(measurement, figures, "all");
        } finally {
            stormLoads.forEach(ActiveLoad::close);
        }
    }

    private static void measureTraffic(Bench bench, Figures figures, TrafficShape traffic) {
        LoadOptions.Builder plan = bench.planLoad(bench.options.duration).setTraffic(traffic);
        LoadScenarios.addLatencyFigures(bench.measureLoad(figures, plan, Steps::waitUntilLoadEnds), figures);
    }

    /** The busiest sessions read slowly or not at all, and get disconnected. The figures are those of the others. */
    private static void measureSlowReaders(Bench bench, Figures figures) {
        int count = Math.ceilDiv(bench.getCluster().readVenue().brokers().size(), SESSIONS_PER_SLOW_READER);
        LoadOptions.Builder plan =
                bench.planLoad(bench.options.duration).setMisbehavior(new Misbehavior(count, count, 0, 0, 0, 0, 0));
        LoadScenarios.addLatencyFigures(bench.runLoad(figures, plan, Steps::waitUntilLoadEnds), figures);
    }

    private static void waitForBacklog(ProbeSession probe, int reportCount) {
        boolean hasBacklog = Polling.waitUntil(
                () -> {
                    Polling.sleepFor(BACKLOG_POLL_INTERVAL);
                    return probe.getBacklogCount() >= reportCount;
                },
                TemporaryCluster.RECOVERY_TIMEOUT);
        if (!hasBacklog) {
            throw new CommandException("cancel-on-disconnect has not cancelled " + reportCount + " orders");
        }
    }

    private static void addLongSteps(Measurement measurement, Figures figures, String... kinds) {
        for (String kind : kinds) {
            figures.addMaximum(kind + ".duration_s", measurement.getDurationsS(kind), null);
            addOtherWait(measurement, figures, kind);
        }
    }

    private static void addOtherWait(Measurement measurement, Figures figures, String kind) {
        figures.addMaximum(kind + ".other_wait_ms", measurement.getWorstWaitsMs(kind), OTHER_WAIT_MS);
    }

    /** A step that times one short operation many times. */
    private record Repeats(String kind, List<Double> durationsMs) {
        static Repeats runStep(Steps steps, String kind, Runnable preparation, IntConsumer operation) {
            List<Double> durationsMs = new ArrayList<>();
            steps.runStep(kind, () -> {
                for (int index = 0; index < REPEAT_COUNT; index++) {
                    preparation.run();
                    long startNs = System.nanoTime();
                    operation.accept(index);
                    durationsMs.add((System.nanoTime() - startNs) / 1e6);
                }
            });
            return new Repeats(kind, durationsMs);
        }

        void addFigures(Measurement measurement, Figures figures) {
            figures.addMedian(kind + ".median_ms", streamDurations(), null);
            figures.addMaximum(kind + ".max_ms", streamDurations(), null);
            addOtherWait(measurement, figures, kind);
        }

        private DoubleStream streamDurations() {
            return durationsMs.stream().mapToDouble(Double::doubleValue);
        }
    }
}
