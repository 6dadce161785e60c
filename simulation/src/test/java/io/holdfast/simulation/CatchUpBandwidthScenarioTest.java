package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A killed leader returns under load, on a network that has little more bandwidth than the uncompressed flow needs. */
class CatchUpBandwidthScenarioTest {
    private static final int RATE = 20_000;

    /** As 1 Gbit/s is to 150,000 requests/s. */
    private static final long BITS_PER_SECOND = 133_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheNewLeaderWhileTheOldOneCatchesUp(boolean isCompressed) {
        ClusterConfig config = ClusterPlan.createConfig(5, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withLinkCompression(isCompressed)
                .withDefinitions(
                        IntStream.range(0, 40)
                                .mapToObj(ClusterPlan::createSession)
                                .toList(),
                        ClusterPlan.createInstruments(20));
        ClusterPlan plan = Scenarios.createPlan(config);
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setRate(RATE)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofSeconds(3))
                .build();
        Simulation simulation = new Simulation(1, plan, load, false);
        SimulatedCluster cluster = simulation.cluster;

        simulation.runWithFaults(() -> {
            SimulatedNetwork network = simulation.simulator.getNetwork();
            LinkConditions conditions = LinkConditions.IDEAL.withBitsPerSecond(BITS_PER_SECOND);
            cluster.matchers.forEach(matcher -> network.setEgressConditions(matcher.node, conditions));
            MatcherMember oldLeader = cluster.findLeader().orElseThrow();
            oldLeader.node.powerOff();
            simulation.simulator.runFor(400 * MILLISECOND_NS);
            MatcherMember newLeader = cluster.findLeader().orElseThrow();
            long term = newLeader.getLog().getTerm();

            oldLeader.node.start();
            simulation.simulator.runFor(2300 * MILLISECOND_NS);
            long commitIndex = newLeader.getLog().getCommitIndex();
            simulation.simulator.runFor(10 * MILLISECOND_NS);

            assertThat(newLeader.getLog().getTerm()).isEqualTo(term);
            assertThat(oldLeader.getLog().getAppliedIndex()).isGreaterThanOrEqualTo(commitIndex);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }
}
