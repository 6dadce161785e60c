package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway crashes in its drain, before the broker answers the Logout. */
class DrainCrashScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOrdersUntilTheLogon(boolean restartsGateway) {
        venue.drainPrimary(90);
        venue.primary.kill();
        venue.cluster.gateways.getFirst().isInService = restartsGateway;
        venue.endFaults();
        venue.runForMs(5000);

        venue.logOn(SessionVenue.BACKUP);
        venue.runForMs(1500);

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(getLeaderGauge("absent_sessions")).isZero();
    }

    @Test
    void cancelsOrdersAtTheReconnectTimeout() {
        venue.drainPrimary(10);
        venue.primary.kill();

        venue.runForMs(9500);
        assertThat(getLeaderGauge("resting_orders")).isOne();
        venue.runForMs(1000);
        assertThat(getLeaderGauge("resting_orders")).isZero();
    }

    @Test
    void keepsOrdersUntilTheLogonIfTheDrainStartedWithoutAMajority() {
        venue.cluster.matchers.forEach(matcher -> matcher.node.kill());
        SimulatedOperator.setDraining(venue.simulator, venue.cluster.gateways.getFirst(), true, 90);
        venue.runForMs(3000);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
        venue.cluster.repairAll();
        venue.waitForMessage("35=5");
        venue.primary.kill();
        venue.endFaults();

        venue.logOn(SessionVenue.BACKUP);

        String ordStatus = venue.requestOrdStatus();
        assertThat(ordStatus).isEqualTo("0");
    }

    @Test
    void sendsNoLogoutOfADrainAtAShutdownUnlessItsTimeoutIsCommitted() {
        GatewayMember gateway = venue.cluster.gateways.getFirst();
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(venue.primary, matcher.node));
        SimulatedOperator.setDraining(venue.simulator, gateway, true, 90);
        venue.runForMs(1000);

        venue.primary.execute(() -> gateway.requestShutdown(() -> {}));

        assertThat(venue.waitForMessage("35=5")).contains("|58=The gateway is stopping");
    }

    @Test
    void cancelsOrdersWithoutTheReconnectTimeoutIfTheCrashPrecedesTheLogout() {
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(matcher.node, venue.primary));
        SimulatedOperator.setDraining(venue.simulator, venue.cluster.gateways.getFirst(), true, 30);
        venue.runForMs(50);
        venue.broker.disconnect();
        venue.primary.kill();
        assertThat(venue.broker.listMessages("35=5")).isEmpty();

        venue.runForMs(29_000);
        long restingOrderCount = getLeaderGauge("resting_orders");
        venue.runForMs(2000);

        assertThat(getLeaderGauge("resting_orders")).isZero();
        KnownIssue.expectFailure(
                "orders before the reconnect timeout",
                () -> assertThat(restingOrderCount)
                        .as("orders before the reconnect timeout")
                        .isZero());
    }

    private long getLeaderGauge(String name) {
        return venue.cluster.findLeader().orElseThrow().getGauge(name);
    }
}
