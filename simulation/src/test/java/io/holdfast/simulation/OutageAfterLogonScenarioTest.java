package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway loses every matcher right after it has answered the Logon of a session with open orders. */
class OutageAfterLogonScenarioTest {
    /** The busiest session of the venue has about 90,000 open orders. */
    @ParameterizedTest
    @ValueSource(ints = {15_000, 100_000})
    void repeatsQuantitiesOfOrdersFromEarlierConnection(int restingOrderCount) {
        RunReport report = runOutageAfterLogon(restingOrderCount);

        assertThat(report.getFailures()).isEmpty();
        assertThat(report.getCount("brokers PENDING_NOTICES")).isGreaterThan(100);
    }

    private static RunReport runOutageAfterLogon(int restingOrderCount) {
        Simulation simulation = Scenarios.createSimulation(
                5,
                new Scenarios.Scale(3, 1, 1, 500, Duration.ofSeconds(5)),
                MatcherSettings.DEFAULT,
                ClusterPlan::createSession,
                restingOrderCount);
        SimulatedCluster cluster = simulation.cluster;
        GatewayMember gateway = cluster.gateways.getFirst();

        simulation.runWithFaults(() -> {
            simulation.markGatewayFault(gateway.id.toString(), 0);
            simulation.simulator.getNetwork().resetConnections(gateway.node, simulation.brokerNode);
            cluster.waitUntil("the broker is disconnected", () -> simulation.getLoggedOnCount() == 0);
            cluster.waitUntil("the broker is logged on", () -> simulation.getLoggedOnCount() == 1);
            cluster.matchers.forEach(
                    matcher -> simulation.simulator.getNetwork().partition(gateway.node, matcher.node));
            simulation.simulator.runFor(4 * SECOND_NS);
        });
        return simulation.report;
    }
}
