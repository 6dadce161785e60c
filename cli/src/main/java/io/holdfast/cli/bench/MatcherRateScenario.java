package io.holdfast.cli.bench;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Polling;
import io.holdfast.cli.driver.MatcherLoad;
import io.holdfast.cli.driver.PhaseResult;
import io.holdfast.cli.local.LocalCluster;
import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Searches the highest rate that the matchers answer with a p99 under 10 ms, without gateways and FIX. All trials share
 * one cluster, so the faster ones run on more state. See journal/matcher-rate.md.
 */
final class MatcherRateScenario {
    private static final double MAX_P99_MS = 10;
    private static final double STEP_FACTOR = 1.25;
    private static final int MAX_STEP_COUNT = 16;
    private static final int BISECTION_COUNT = 2;
    private static final Duration MAX_TRIAL_DURATION = Duration.ofSeconds(2);
    private static final Duration MAX_REPEAT_DURATION = Duration.ofSeconds(8);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

    /** A median above this shows a backlog that lasted for most of a trial, unlike a single stall. */
    private static final double OVERLOAD_P50_MS = 100;

    private final TemporaryCluster cluster;
    private final MatcherLoad load;
    private final Figures figures;
    private final ResourceUsage usage;

    private MatcherRateScenario(TemporaryCluster cluster, MatcherLoad load, Figures figures) {
        this.cluster = cluster;
        this.load = load;
        this.figures = figures;
        usage = new ResourceUsage(cluster);
    }

    static void runSearch(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.startMatchersAlone();
        LocalCluster nodes = cluster.getNodes();
        try (MatcherLoad load = new MatcherLoad(
                nodes.getClusterFile().readDefinitions(), nodes::getDataDirectory, bench.options.testbed.getSeed())) {
            new MatcherRateScenario(cluster, load, figures).measureRates(bench.options);
        }
    }

    private void measureRates(BenchOptions options) {
        load.placeRestingOrders(options.testbed.getRestingOrderCount(), TemporaryCluster.RECOVERY_TIMEOUT);
        cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        // The first reading loads the classes of a node's HTTP server, which must not happen in a trial.
        cluster.listMatchers().forEach(usage::readMetrics);
        load.runPhase(options.testbed.getRate(), options.warmUp);

        long rate =
                searchRate(options.testbed.getRate(), Collections.min(List.of(options.duration, MAX_TRIAL_DURATION)));
        if (rate > 0) {
            runTrial("repeat", rate, Collections.min(List.of(options.duration, MAX_REPEAT_DURATION)));
        }
        checkFinalState();
        usage.addStateFigures(figures);
        figures.addFigure("orders_per_s", (double) rate, Target.atLeast(1_200_000));
    }

    /** Raises the rate until the matchers are overloaded, and then bisects the step above the best one. */
    private long searchRate(long firstRate, Duration duration) {
        long passedRate = 0;
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            long rate = Math.round(firstRate * Math.pow(STEP_FACTOR, step));
            PhaseResult result = runTrial("at_" + rate, rate, duration);
            if (meetsLimit(result)) {
                passedRate = rate;
            } else if (result.isOverloaded() || result.getLatencyMs(50) > OVERLOAD_P50_MS) {
                break;
            }
        }
        double factor = STEP_FACTOR;
        for (int count = 0; count < BISECTION_COUNT && passedRate > 0; count++) {
            factor = Math.sqrt(factor);
            long rate = Math.round(passedRate * factor);
            if (meetsLimit(runTrial("at_" + rate, rate, duration))) {
                passedRate = rate;
            }
        }
        return passedRate;
    }

    private static boolean meetsLimit(PhaseResult result) {
        return !result.isOverloaded() && result.getLatencyMs(99) < MAX_P99_MS;
    }

    private PhaseResult runTrial(String name, long rate, Duration duration) {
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
        return result;
    }

    /** The last fills can still be on their way when the last answer arrives. */
    private void checkFinalState() {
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
