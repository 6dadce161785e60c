package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers under load lose each gateway in turn, while it still holds their sessions and reaches the matchers. */
class LiveMoveScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void skipsNoLease(long seed) {
        Simulation simulation =
                Scenarios.createSimulation(seed, new Scenarios.Scale(3, 2, 4, 200, Duration.ofSeconds(9)));

        simulation.runWithFaults(() -> {
            for (GatewayMember gateway : simulation.cluster.gateways) {
                simulation.markGatewayFault(gateway.id.toString(), 4 * SECOND_NS);
                simulation.simulator.getNetwork().blockDirection(gateway.node, simulation.brokerNode);
                // The gateway hears the brokers until just before they give up, and never hears the close.
                simulation.simulator.runFor(1500 * MILLISECOND_NS);
                simulation.simulator.getNetwork().silenceConnections(gateway.node, simulation.brokerNode);
                simulation.simulator.runFor(2500 * MILLISECOND_NS);
                simulation.simulator.getNetwork().healAll();
            }
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        for (SessionHistory history : simulation.getRecording().sessions()) {
            assertThat(Scenarios.listEvents(history, event -> event.getType() == EventType.LOGON))
                    .hasSizeGreaterThan(1)
                    .allMatch(logon -> logon.getSeqNum() < simulation.plan.getSequenceLease());
        }
    }
}
