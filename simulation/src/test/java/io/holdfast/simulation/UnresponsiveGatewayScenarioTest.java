package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A gateway goes on sending statuses, but receives nothing from the matchers, so it cannot commit a disconnect. */
class UnresponsiveGatewayScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);

    @Test
    void cancelsOrdersIfDeletionOfWitnessFileHangs() {
        venue.primary.getDisk().getFaults().hangOperations("");
        venue.pauseMatchers();
        venue.runForMs(1300);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());

        assertCancelsAtGatewayLostTimeout();
    }

    @Test
    void cancelsOrdersInOneWayPartition() {
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(matcher.node, venue.primary));

        assertCancelsAtGatewayLostTimeout();
    }

    @Test
    void keepsOrdersWhileNoGatewayCommits() {
        venue.cluster.gateways.forEach(
                gateway -> gateway.node.getDisk().getFaults().hangOperations(""));
        venue.pauseMatchers();
        venue.runForMs(1300);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());

        venue.runForMs(5000);

        assertThat(countRestingOrders()).isOne();
    }

    private void assertCancelsAtGatewayLostTimeout() {
        venue.runForMs(2500);
        venue.broker.disconnect();
        assertThat(countRestingOrders()).isOne();
        venue.runForMs(1500);
        assertThat(countRestingOrders()).isZero();
    }

    private long countRestingOrders() {
        return venue.cluster.findLeader().orElseThrow().getGauge("resting_orders");
    }
}
