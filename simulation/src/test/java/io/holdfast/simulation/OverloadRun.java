package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.OverloadSummary;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.matcher.delivery.DeliveryLimits;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** By default thirty firms at three gateways, whose engines apply about {@link #CAPACITY} requests per second. */
final class OverloadRun {
    static final int CAPACITY = 10_000;

    static final double REQUEST_NS = 1e9 / CAPACITY;

    /** It leaves the lightest firms well below an equal share. */
    private static final double HOT_SESSION_SHARE = 0.3;

    private static final long SEED = 35;
    private static final int SESSION_COUNT = 60;

    /** These belong to firms with a session at every gateway. Each other session is a firm. */
    private static final int SPREAD_SESSION_COUNT = 45;

    private static final int GATEWAY_COUNT = 3;

    final Simulation simulation;

    OverloadRun(Duration duration) {
        this(
                duration,
                DeliveryLimits.DEFAULT,
                SESSION_COUNT,
                OverloadRun::getFirmIndex,
                HOT_SESSION_SHARE,
                /* restingOrderCount= */ 2000);
    }

    OverloadRun(
            Duration duration,
            DeliveryLimits limits,
            int sessionCount,
            IntUnaryOperator firmIndexes,
            double hotSessionShare,
            int restingOrderCount) {
        ClusterConfig config = ClusterPlan.createConfig(
                        3, GATEWAY_COUNT, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, sessionCount)
                                .mapToObj(index -> createSession(index, firmIndexes.applyAsInt(index)))
                                .toList(),
                        ClusterPlan.createInstruments(20));
        ClusterPlan base = Scenarios.createPlan(config);
        MatcherOptions options = base.matcherOptions();
        ClusterPlan plan = new ClusterPlan(
                config,
                base.machines(),
                new MatcherOptions(
                        options.engineConfig(), options.logSizes(), options.linkOptions(), limits, options.threading()),
                base.maxInFlightCount());
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setSeed(SEED)
                .setRate(CAPACITY / 2.0)
                .setWarmUp(Duration.ZERO)
                .setDuration(duration)
                .setTraffic(new TrafficShape(
                        2, hotSessionShare, 0, new RequestMix(0.25, 0.125, /* hasAcceptedTargets= */ true)))
                .setRestingOrderCount(restingOrderCount)
                .build();
        simulation = new Simulation(SEED, plan, load, false);
    }

    /** Fails if the checker finds a violation, such as a late first response or a lost connection. */
    void runSteps(Runnable steps) {
        simulation.runWithFaults(() -> {
            simulation.cluster.matchers.forEach(matcher -> matcher.setUniformApplyCost(REQUEST_NS));
            offerLoad(0.5, SECOND_NS / 2);
            steps.run();
            simulation.cluster.matchers.forEach(matcher -> matcher.setApplyCost(0));
            simulation.stopLoad();
        });
        assertThat(simulation.report.getFailures()).isEmpty();
    }

    LatencyWindow offerLoad(double capacityShare, long durationNs) {
        simulation.setRate(capacityShare * CAPACITY);
        long startNs = simulation.getBrokerTimeNs();
        simulation.simulator.runFor(durationNs);
        return new LatencyWindow(startNs, simulation.getBrokerTimeNs());
    }

    /** Returns the highest term of any matcher. */
    long getTerm() {
        return simulation.cluster.matchers.stream()
                .mapToLong(matcher -> matcher.getLog().getTerm())
                .max()
                .orElseThrow();
    }

    long countNotices() {
        return simulation.cluster.gateways.stream()
                .mapToLong(gateway -> gateway.getCounter("gateway_pending_notices"))
                .sum();
    }

    List<SessionHistory> listSessions() {
        return simulation.getRecording().sessions();
    }

    OverloadSummary summarizeAll(LatencyWindow window) {
        return OverloadSummary.of(window, listSessions());
    }

    OverloadSummary summarizeLightFirms(LatencyWindow window) {
        return OverloadSummary.of(window, OverloadSummary.selectLightFirms(listSessions(), /* firmCount= */ 3));
    }

    private static int getFirmIndex(int sessionIndex) {
        return sessionIndex < SPREAD_SESSION_COUNT ? sessionIndex / GATEWAY_COUNT : sessionIndex;
    }

    private static SessionDefinition createSession(int index, int firmIndex) {
        SessionDefinition session = ClusterPlan.createSession(index);
        return new SessionDefinition(
                session.senderCompId(), session.targetCompId(), "F" + firmIndex, session.passwordHash());
    }
}
