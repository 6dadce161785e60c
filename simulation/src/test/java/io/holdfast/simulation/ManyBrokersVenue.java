package io.holdfast.simulation;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.engine.EngineConfig;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Three matchers, one gateway, and many scripted brokers, each a firm of its own. */
final class ManyBrokersVenue {
    /** Smaller than in production, like the rate of the simulated engines. */
    private static final int WINDOW_BYTES = 128 * 1024;

    final Simulator simulator;
    final SimulatedCluster cluster;
    final List<ScriptedBroker> brokers;

    ManyBrokersVenue(int sessionCount, UnaryOperator<EngineConfig> engineModifier) {
        ClusterPlan base =
                Scenarios.createPlan(ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                        .withDefinitions(
                                IntStream.range(0, sessionCount)
                                        .mapToObj(ClusterPlan::createSession)
                                        .toList(),
                                ClusterPlan.createInstruments(1)));
        MatcherOptions options = base.matcherOptions();
        DeliveryLimits defaults = DeliveryLimits.DEFAULT;
        DeliveryLimits limits = new DeliveryLimits(
                defaults.maxWindowBytes(),
                WINDOW_BYTES,
                defaults.reportQueueBytes(),
                defaults.bulkStepBytes(),
                defaults.bulkBytesPerSecond());
        ClusterPlan plan = new ClusterPlan(
                base.config(),
                base.machines(),
                new MatcherOptions(
                        engineModifier.apply(options.engineConfig()),
                        options.logSizes(),
                        options.linkOptions(),
                        limits,
                        options.threading()),
                base.maxInFlightCount());
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        brokers = IntStream.range(0, sessionCount)
                .mapToObj(index -> new ScriptedBroker(simulator, plan.createBroker(index)))
                .toList();
        cluster.repairAll();
        cluster.waitUntilLive();
    }

    /** Sends every broker's Logon at once, and returns how many have been accepted when all have an outcome. */
    long logOnAll() {
        brokers.forEach(broker -> broker.tryLogOn(/* isAtBackup= */ false, 1, "141=Y"));
        for (int step = 0;
                step < 100 && !brokers.stream().allMatch(broker -> broker.isClosed() || isLoggedOn(broker));
                step++) {
            simulator.runFor(100 * Durations.MILLISECOND_NS);
        }
        return brokers.stream().filter(ManyBrokersVenue::isLoggedOn).count();
    }

    private static boolean isLoggedOn(ScriptedBroker broker) {
        return !broker.listMessages("35=A").isEmpty();
    }
}
