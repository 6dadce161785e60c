package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.options.TrafficShape;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Outages follow each other within their recoveries, under a load with so few cancels that sessions are deferred. The checker
 * holds every response, resend and audit trail to the usual rules.
 */
class DeferredRecordsPropertyTest {
    private static final int SESSION_COUNT = 6;
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final int OUTAGE_COUNT = 3;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryPromiseWhileSessionsAreDeferred(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        Simulation simulation = createSimulation(seed, random);

        simulation.runWithFaults(() -> {
            for (int count = 0; count < OUTAGE_COUNT; count++) {
                simulation.simulator.runFor(random.nextLong(50, 900) * MILLISECOND_NS);
                simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
                simulation.simulator.runFor(random.nextLong(1500, 3000) * MILLISECOND_NS);
                for (MatcherMember matcher : simulation.cluster.matchers) {
                    matcher.node.getDisk().setExtraLatencyNs(random.nextLong(5, 40) * MILLISECOND_NS);
                    matcher.node.resume();
                }
            }
            simulation.simulator.runFor(2000 * MILLISECOND_NS);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(simulation.cluster.gateways.getFirst().getCounter("gateway_deferred_backlogs"))
                .isPositive();
    }

    private static Simulation createSimulation(long seed, RandomGenerator random) {
        ClusterConfig config = ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, SESSION_COUNT)
                                .mapToObj(ClusterPlan::createSession)
                                .toList(),
                        ClusterPlan.createInstruments(5));
        ClusterPlan base = Scenarios.createPlan(config);
        ClusterPlan plan = new ClusterPlan(config, base.machines(), base.matcherOptions(), MAX_IN_FLIGHT_COUNT);
        RequestMix mix = new RequestMix(random.nextDouble(0.0002, 0.002), random.nextDouble(0, 0.02));
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setSeed(seed)
                .setRate(2000)
                .setRestingOrderCount(200)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofSeconds(12))
                .setSessions(SessionSettings.DEFAULT.withHeartbeatSeconds(1))
                .setTraffic(TrafficShape.DEFAULT.withMix(mix))
                .setMisbehavior(
                        new Misbehavior(0, 0, 0, /* disconnectsPerSecond= */ 0.2, 0, /* duplicateRatio= */ 0.001, 0))
                .build();
        return new Simulation(seed, plan, load, false);
    }
}
