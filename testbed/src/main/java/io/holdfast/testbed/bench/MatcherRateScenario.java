package io.holdfast.testbed.bench;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.driver.MatcherLoad;
import io.holdfast.testbed.driver.PhaseResult;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Runs a {@link RateSearch} on the matchers, without gateways and FIX. See journal/measurements/matcher-rate.md. */
final class MatcherRateScenario {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

    private final TemporaryCluster cluster;
    private final MatcherLoad load;
    private final Figures figures;
    private final ResourceUsage usage;
    private long highestTrialRate;

    private MatcherRateScenario(TemporaryCluster cluster, MatcherLoad load, Figures figures) {
        this.cluster = cluster;
        this.load = load;
        this.figures = figures;
        usage = new ResourceUsage(cluster);
    }

    static void runSearch(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.startMatchersAlone();
        try (MatcherLoad load = startLoad(cluster, bench.options)) {
            new MatcherRateScenario(cluster, load, figures).measureRates(bench.options);
        }
    }

    static MatcherLoad startLoad(TemporaryCluster cluster, BenchOptions options) {
        LocalCluster nodes = cluster.getNodes();
        ClusterConfig config = nodes.getClusterFile().readDefinitions();
        cluster.waitForMatcherWarmUps();
        return new MatcherLoad(
                config,
                nodes::getDataDirectory,
                options.usesUuids,
                options.testbed.usesControls(),
                options.testbed.getSeed());
    }

    private void measureRates(BenchOptions options) {
        load.placeRestingOrders(options.testbed.getRestingOrderCount(), TemporaryCluster.RECOVERY_TIMEOUT);
        cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        // The first reading loads the classes of a node's HTTP server, which must not happen in a trial.
        cluster.listMatchers().forEach(usage::readMetrics);
        load.runPhase(options.testbed.getRate(), options.warmUp);

        long rate = RateSearch.searchRate(options, this::runTrial);
        measureSaturation(options.duration);
        checkFinalState(cluster, load);
        usage.addStateFigures(figures);
        figures.addFigure("orders_per_s", (double) rate, Target.atLeast(800_000));
    }

    /** Offers twice the rate that ended the search. A phase ends as soon as it is overloaded, so short ones follow each other. */
    private void measureSaturation(Duration duration) {
        long startNs = System.nanoTime();
        long answerCount = 0;
        while (System.nanoTime() - startNs < duration.toNanos()) {
            answerCount += load.runPhase(2.0 * highestTrialRate, duration)
                    .latenciesUs()
                    .getTotalCount();
        }
        figures.addFigure(
                "saturated_answers_per_s", Math.rint(answerCount * 1e9 / (double) (System.nanoTime() - startNs)));
    }

    private RateSearch.Verdict runTrial(String name, long rate, Duration duration) {
        highestTrialRate = Math.max(highestTrialRate, rate);
        long startTerm = cluster.getNodes().getClient().queryMatchers().getTerm();
        HopTimes hopTimes = new HopTimes(cluster, cluster.listMatchers());
        hopTimes.startMeasuring();
        PhaseResult result = load.runPhase((double) rate, duration);
        hopTimes.stopMeasuring();

        Figures trial = figures.createGroup(name);
        trial.addDiagnostic("answers_per_s", result.getAnswersPerSecond());
        trial.addTrialFigure("p50_ms", result.getLatencyMs(50), !result.isOverloaded());
        trial.addTrialFigure("p99_ms", result.getLatencyMs(99), !result.isOverloaded());
        hopTimes.addMatcherFigures(trial);
        trial.addDiagnostic("new_terms", (double)
                (cluster.getNodes().getClient().queryMatchers().getTerm() - startTerm));
        return result.isOverloaded()
                ? RateSearch.Verdict.OVERLOADED
                : RateSearch.judgeLatency(result.getLatencyMs(50), result.getLatencyMs(99));
    }

    /** The last fills can still be on their way when the last answer arrives. */
    static void checkFinalState(TemporaryCluster cluster, MatcherLoad load) {
        ResourceUsage usage = new ResourceUsage(cluster);
        if (!Polling.waitUntil(load::areTradesBalanced, REPORT_TIMEOUT)) {
            throw new CommandException("the buyers' fills differ from the sellers'");
        }
        for (NodeId matcher : cluster.listMatchers()) {
            LongSupplier restingCount = () -> (long) usage.readMetric(matcher, "holdfast_resting_orders");
            if (!Polling.waitUntil(() -> restingCount.getAsLong() == load.countOpenOrders(), REPORT_TIMEOUT)) {
                throw new CommandException(matcher + " has " + restingCount.getAsLong()
                        + " resting orders, but the reports leave " + load.countOpenOrders() + " open");
            }
        }
    }
}
