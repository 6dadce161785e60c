package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.OutageImpact;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedCpu;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.platform.simulation.Simulator.Delay;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The outage of {@code holdfast bench}, scaled down. All times are simulated. */
class OutageRecoveryScenarioTest {
    private static final int SESSION_COUNT = 50;
    /** The share of the peak flow that a busy gateway carries. */
    private static final int RATE = 20_000;

    private static final long OUTAGE_MS = 4_000;
    private static final long MAX_RECOVERY_MS = 2_000;
    private static final long ONE_WAY_DELAY_NS = 2_500_000;
    private static final Delay DISK_DELAY = new Delay(2_000_000, 6_000_000);
    private static final Delay ITERATION_DELAY = new Delay(200_000, 400_000);

    @Test
    void endsRefusalsSoonAfterAnOutageOnSeparateMachinesWithSlowDisks() {
        Simulation simulation = createSimulation();
        simulation.simulator.getNetwork().setAllLinkConditions(LinkConditions.IDEAL.withDelayNs(ONE_WAY_DELAY_NS));

        simulation.runWithFaults(() -> {
            simulation.simulator.runFor(SECOND_NS / 5);
            simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
            simulation.simulator.runFor(OUTAGE_MS * Durations.MILLISECOND_NS);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        List<OutageImpact> outages = LoadResult.analyzeRecordings(
                        List.of(simulation.getRecording()), simulation.load.check())
                .outages();
        assertThat(outages).hasSize(1);
        OutageImpact outage = outages.getFirst();
        assertThat(outage.endMs() - outage.startMs()).isBetween(OUTAGE_MS - 100, OUTAGE_MS + 300);
        assertThat(outage.rejectsEndMs() - outage.endMs()).isLessThan(MAX_RECOVERY_MS);
        assertThat(outage.noticesEndMs() - outage.endMs()).isLessThan(MAX_RECOVERY_MS);
        assertThat(outage.rejectCount()).isEqualTo(simulation.report.getCount("brokers BUSINESS_REJECTS"));
        assertThat(outage.noticeCount()).isEqualTo(simulation.report.getCount("brokers PENDING_NOTICES"));
    }

    @Test
    void endsRefusalsSoonAfterAnOutageWithBusyMatchers() {
        Simulation simulation = createSimulation();
        simulation.cluster.matchers.forEach(
                matcher -> matcher.node.getCpu().setCost(new SimulatedCpu.Cost(0, 0, /* readByteNs= */ 150)));

        simulation.runWithFaults(() -> {
            simulation.simulator.runFor(SECOND_NS / 5);
            simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
            simulation.simulator.runFor(OUTAGE_MS * Durations.MILLISECOND_NS);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        OutageImpact outage = LoadResult.analyzeRecordings(List.of(simulation.getRecording()), simulation.load.check())
                .outages()
                .getFirst();

        assertThat(outage.rejectsEndMs() - outage.endMs())
                .as("the recovery time")
                .isLessThan(MAX_RECOVERY_MS);
    }

    private static Simulation createSimulation() {
        ClusterConfig config = ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, SESSION_COUNT)
                                .mapToObj(ClusterPlan::createSession)
                                .toList(),
                        ClusterPlan.createInstruments(20));
        ClusterPlan base = Scenarios.createPlan(config);
        Simulator.Options machines = new Simulator.Options(
                base.machines().networkDelay(),
                DISK_DELAY,
                ITERATION_DELAY,
                base.machines().socketBufferBytes(),
                0);
        ClusterPlan plan = new ClusterPlan(config, machines, base.matcherOptions(), base.maxInFlightCount());
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setRate(RATE)
                .setRestingOrderCount(2 * RATE)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofMillis(OUTAGE_MS + MAX_RECOVERY_MS + 700))
                .setTraffic(TrafficShape.DEFAULT.withMix(new RequestMix(0.25, 0.125)))
                .build();
        return new Simulation(1, plan, load, false);
    }
}
