package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewayConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When cancel-on-disconnect fires for a gateway that stops around an outage. */
class GatewayLossScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
    private final SimulatedCluster cluster = venue.cluster;
    private final GatewayMember gateway = cluster.gateways.getFirst();

    @Test
    void finishesADrainOnlyOnceItsReconnectTimeoutsAreCommitted() {
        venue.pauseMatchers();
        SimulatedOperator.setDraining(venue.simulator, gateway, /* isDraining= */ true, 90);
        venue.waitForMessage("35=5");
        venue.broker.closeConnection();
        venue.runForMs(3000);
        assertThat(SimulatedOperator.querySessionCount(venue.simulator, gateway))
                .isEqualTo(1);

        venue.endFaults();
        venue.runForMs(100);
        assertThat(SimulatedOperator.querySessionCount(venue.simulator, gateway))
                .isZero();
        venue.primary.kill();
        venue.endFaults();

        venue.logOn(SessionVenue.BACKUP);
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void firesForAGatewayThatOnlyTheConfigurationRetires() {
        List<GatewayConfig> gateways = gateway.getConfig().gateways();
        venue.primary.kill();
        for (MatcherMember matcher : cluster.matchers) {
            matcher.node.kill();
            matcher.setListedGateways(List.of(gateways.getFirst().toRetired(), gateways.getLast()));
            matcher.node.start();
        }

        venue.runForMs(5000);

        assertThat(cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .isZero();
    }
}
