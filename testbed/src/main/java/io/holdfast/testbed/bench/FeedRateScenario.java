package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.driver.MatcherLoad;
import io.holdfast.testbed.driver.PhaseResult;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** Measures the feeds at a rate that one machine carries only without gateways and FIX. See journal/measurements/market-data.md. */
final class FeedRateScenario {
    private static final NodeId FIRST_LEARNER = NodeId.ofLearner(0);
    private static final Duration FAULT_PHASE_TIME = Duration.ofSeconds(2);
    private static final Duration SNAPSHOT_PHASE_TIME = Duration.ofSeconds(4);
    private static final Duration FAULT_DELAY = Duration.ofMillis(500);

    /** A burst has the requests that the load sends in this time. */
    private static final Duration BURST_LOAD_TIME = Duration.ofSeconds(7);

    private final BenchOptions options;
    private final TemporaryCluster cluster;
    private final LocalCluster nodes;
    private final MatcherLoad load;

    private FeedRateScenario(BenchOptions options, TemporaryCluster cluster, MatcherLoad load) {
        this.options = options;
        this.cluster = cluster;
        this.load = load;
        nodes = cluster.getNodes();
    }

    static void runFeedRate(Bench bench, Figures figures) {
        bench.removeCluster();
        BenchOptions options = bench.options;
        try (TemporaryCluster cluster =
                options.testbed.createCluster(options.formatSettings(), /* learnerCount= */ 2)) {
            cluster.startMatchers();
            try (MatcherLoad load = MatcherRateScenario.startLoad(cluster, options)) {
                new FeedRateScenario(options, cluster, load).measureFeeds(figures);
            } finally {
                options.testbed.saveLogs(cluster, figures.getPrefix() + "/");
            }
        }
    }

    private void measureFeeds(Figures figures) {
        load.placeRestingOrders(options.testbed.getRestingOrderCount(), TemporaryCluster.RECOVERY_TIMEOUT);
        cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        load.runPhase(options.testbed.getRate(), options.warmUp);
        Figures baseline = figures.createGroup("without_learners");
        double baselineP99Ms = measureOrders(baseline);
        double baselineRate = measureBurst(baseline);

        startLearner(FIRST_LEARNER);
        measureSteadyFeeds(figures.createGroup("steady"), baselineP99Ms);
        measureBurstWithFeeds(figures.createGroup("burst"), baselineRate);
        startLearner(NodeId.ofLearner(1));
        measureFaults(figures.createGroup("faults"));
    }

    private RunningSubscribers startSubscribers() {
        return new RunningSubscribers(cluster, MarketDataScenario.planSubscribers(nodes));
    }

    private void measureSteadyFeeds(Figures figures, double baselineP99Ms) {
        try (RunningSubscribers subscribers = startSubscribers()) {
            subscribers.waitUntilSubscribed();
            load.runPhase(options.testbed.getRate(), options.warmUp);
            subscribers.startTiming();
            MarketDataScenario.addLatencyCost(figures, measureOrders(figures), baselineP99Ms);
            subscribers.finishRun(figures, countOpenOrders());
            MarketDataScenario.addFeedFigures(figures, subscribers.getFleet().getStatistics());
        }
    }

    /** The learner may fall behind, and its subscribers may then need a snapshot. */
    private void measureBurstWithFeeds(Figures figures, double baselineRate) {
        try (RunningSubscribers subscribers = startSubscribers()) {
            subscribers.waitUntilSubscribed();
            figures.addFigure("rate_cost_percent", 100 * (1 - measureBurst(figures) / baselineRate), Target.atMost(5));
            subscribers.finishRun(figures, countOpenOrders());
        }
    }

    /** Returns the requests per second of a burst that is sent as fast as the matchers take it. */
    private double measureBurst(Figures figures) {
        long requestCount = options.testbed.getRate() * BURST_LOAD_TIME.toSeconds();
        long startNs = System.nanoTime();
        load.runBurst(requestCount, /* refusals= */ null, TemporaryCluster.RECOVERY_TIMEOUT);
        double rate = Math.rint(requestCount * 1e9 / (System.nanoTime() - startNs));
        figures.addFigure("highest_rate_per_s", rate);
        return rate;
    }

    /** Returns the p99 in milliseconds. */
    private double measureOrders(Figures figures) {
        PhaseResult result = load.runPhase(options.testbed.getRate(), options.duration);
        if (result.isOverloaded()) {
            figures.markInvalid("the matchers are overloaded");
        }
        figures.addFigure("order_p50_ms", result.getLatencyMs(50));
        figures.addFigure("order_p99_ms", result.getLatencyMs(99));
        return result.getLatencyMs(99);
    }

    private void measureFaults(Figures figures) {
        try (RunningSubscribers subscribers = startSubscribers()) {
            subscribers.waitUntilSubscribed();
            load.runPhase(options.testbed.getRate(), FAULT_PHASE_TIME);
            subscribers.startTiming();
            SubscriberFleet fleet = subscribers.getFleet();
            measureFault(figures.createGroup("no_fault"), fleet, FAULT_PHASE_TIME, () -> {});
            Figures snapshot = figures.createGroup("snapshot");
            measureFault(snapshot, fleet, SNAPSHOT_PHASE_TIME, () -> {
                long startNs = System.nanoTime();
                MarketDataScenario.fetchSnapshot(nodes);
                snapshot.addFigure("duration_s", (System.nanoTime() - startNs) / 1e9, Target.atMost(3));
            });
            NodeId leader = nodes.getClient().findLeader();
            measureFault(figures.createGroup("leader_kill"), fleet, FAULT_PHASE_TIME, () -> nodes.killNode(leader));
            measureLearnerKill(figures.createGroup("learner_kill"), fleet);
            subscribers.finishRun(figures, countOpenOrders());
            figures.addDiagnostic("snapshots", fleet.getStatistics().snapshotCount());
        }
    }

    /** Subscribers may have moved, so it takes the learner that has most of them. */
    private void measureLearnerKill(Figures figures, SubscriberFleet fleet) {
        ResourceUsage usage = new ResourceUsage(cluster);
        ToDoubleFunction<NodeId> countSubscribers =
                learner -> usage.readMetric(learner, "holdfast_feed_binary_connections");
        NodeId learner = nodes.getConfig().listNodes(NodeId.Kind.LEARNER).stream()
                .max(Comparator.comparingDouble(countSubscribers))
                .orElseThrow();
        figures.addFigure("subscribers", countSubscribers.applyAsDouble(learner));
        measureFault(figures, fleet, FAULT_PHASE_TIME, () -> nodes.killNode(learner));
    }

    private void measureFault(Figures figures, SubscriberFleet fleet, Duration duration, Runnable fault) {
        CompletableFuture<PhaseResult> phase =
                CompletableFuture.supplyAsync(() -> load.runPhase(options.testbed.getRate(), duration));
        Polling.sleepFor(FAULT_DELAY);
        fleet.pollMaxSilenceNs();
        fault.run();
        PhaseResult result = phase.join();
        if (result.isOverloaded()) {
            figures.markInvalid("the matchers are overloaded");
        }
        figures.addFigure("order_wait_ms", result.getLatencyMs(100));
        figures.addFigure("silence_ms", fleet.pollMaxSilenceNs() / 1e6);
    }

    private void startLearner(NodeId learner) {
        cluster.startNode(learner);
        MarketDataScenario.waitForWarmUp(cluster, learner);
    }

    /** The last fills can still be on their way when the last response arrives. */
    private long countOpenOrders() {
        Polling.sleepFor(FAULT_DELAY);
        return load.countOpenOrders();
    }
}
