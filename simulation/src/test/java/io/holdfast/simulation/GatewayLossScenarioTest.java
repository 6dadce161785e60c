package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewayConfig;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When cancel-on-disconnect fires for a gateway that stops around an outage. */
class GatewayLossScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
    private final SimulatedCluster cluster = venue.cluster;
    private final GatewayMember gateway = cluster.gateways.getFirst();

    @Test
    void finishesADrainOnlyOnceItsReconnectTimeoutsAreCommitted() {
        venue.pauseMatchers();
        SimulatedOperator.setDraining(venue.simulator, gateway, /* isDraining= */ true, 90);
        venue.runForMs(3000);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
        assertThat(SimulatedOperator.querySessionCount(venue.simulator, gateway))
                .isEqualTo(1);

        venue.endFaults();
        venue.waitForMessage("35=5");
        venue.broker.closeConnection();
        venue.runForMs(100);
        assertThat(SimulatedOperator.querySessionCount(venue.simulator, gateway))
                .isZero();
        venue.primary.kill();
        venue.endFaults();

        venue.logOn(SessionVenue.BACKUP);
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firesSoonAfterAnOutageInWhichTheGatewayWasLost(boolean areMatchersPaused) {
        loseGatewayInOutage(areMatchersPaused);

        venue.runForMs(700);

        assertThat(countRestingOrders()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firesBeforeTradingResumesAfterAnOutageInWhichTheGatewayWasLost(boolean areMatchersPaused) {
        loseGatewayInOutage(areMatchersPaused);

        assertNoSellTrades();
    }

    @Test
    void firesAtOnceIfTheBrokerLeavesBeforeTheLogoutOfADrain() {
        venue.pauseMatchers();
        SimulatedOperator.setDraining(venue.simulator, gateway, /* isDraining= */ true, 90);
        venue.runForMs(1000);
        venue.broker.closeConnection();
        venue.runForMs(100);

        venue.endFaults();
        venue.runForMs(500);

        assertThat(countRestingOrders()).isZero();
    }

    @Test
    void ignoresTheReportedSilenceFromBeforeTheGatewayWasLastHeard() {
        SimulatedNetwork network = venue.simulator.getNetwork();
        network.isolate(venue.backup);
        venue.runForMs(6000);
        for (MatcherMember matcher : cluster.matchers) {
            network.heal(venue.backup, matcher.node);
            network.partition(venue.primary, matcher.node);
        }

        venue.runForMs(2500);
        assertThat(countRestingOrders()).isOne();
        venue.runForMs(1000);
        assertThat(countRestingOrders()).isZero();
    }

    /** The cluster's start counts as an outage, so the leader grants no window between the gateway's timeout and its ClientLost. */
    @Test
    void resumesAtOnceAfterAGatewayLossAlthoughASessionLeavesAnUntransmittedCancel() {
        GatewayMember survivor = cluster.gateways.getLast();
        ScriptedBroker seller = venue.getSeller();
        seller.logOn(true);
        venue.runForMs(100);
        venue.primary.kill();
        gateway.isInService = false;
        assertThat(venue.simulator.runUntil(() -> !survivor.hasState(NodeState.READY), 4 * Durations.SECOND_NS))
                .isTrue();
        seller.sendMessage("F", "11=C|41=Y|55=SYM0|54=2");
        seller.closeConnection();

        venue.runForMs(700);

        KnownIssue.expectFailure(
                "ready",
                () -> assertThat(survivor.hasState(NodeState.READY)).as("ready").isTrue());
        venue.runForMs(1500);
        assertThat(survivor.hasState(NodeState.READY)).isTrue();
    }

    @Test
    void firesAtTheTimeoutAcrossALeaderChange() {
        venue.primary.pause();
        venue.runForMs(2500);
        cluster.findLeader().orElseThrow().node.kill();

        venue.runForMs(400);
        assertThat(countRestingOrders()).isOne();
        venue.runForMs(200);
        assertThat(countRestingOrders()).isZero();
    }

    @Test
    void firesAtTheTimeoutAcrossALeaderChangeWithoutAnyGateway() {
        venue.primary.pause();
        venue.backup.pause();
        venue.runForMs(2500);
        cluster.findLeader().orElseThrow().node.kill();

        venue.runForMs(600);
        long restingOrderCount = countRestingOrders();
        venue.runForMs(3000);

        assertThat(countRestingOrders()).isZero();
        KnownIssue.expectFailure(
                "orders after the timeout",
                () -> assertThat(restingOrderCount)
                        .as("orders after the timeout")
                        .isZero());
    }

    @Test
    void doesNotFireInALeaderChangeIfOnlyTheOldLeaderHeardTheGateway() {
        MatcherMember leader = cluster.findLeader().orElseThrow();
        for (MatcherMember matcher : cluster.matchers) {
            if (!matcher.equals(leader)) {
                venue.simulator.getNetwork().partition(venue.primary, matcher.node);
            }
        }
        venue.runForMs(10_000);
        leader.node.kill();
        venue.runForMs(1500);

        venue.endFaults();

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void doesNotFireAfterEveryLinkWasDown() {
        SessionVenue unisolated = new SessionVenue(
                SessionVenue.Policy.CANCEL_ON_DISCONNECT, /* seed= */ 1, ClusterPlan.WITHOUT_ISOLATION);
        unisolated.cluster.members.forEach(first -> unisolated.cluster.members.forEach(
                second -> unisolated.simulator.getNetwork().partition(first.node, second.node)));
        unisolated.runForMs(10_000);

        unisolated.endFaults();
        unisolated.runForMs(4000);

        assertThat(unisolated.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void doesNotFireForAStallInALeaderChangeWhileTheGatewaysHaveNoLink() {
        venue.simulator.getNetwork().partition(venue.primary, venue.backup);
        venue.runForMs(10_000);
        venue.primary.pause();
        cluster.findLeader().orElseThrow().node.kill();
        venue.runForMs(2000);

        venue.endFaults();

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void doesNotFireForAStallOfBothGatewaysWhileTheyHaveNoLink() {
        venue.simulator.getNetwork().partition(venue.primary, venue.backup);
        venue.runForMs(10_000);
        venue.primary.pause();
        venue.backup.pause();
        venue.runForMs(450);
        venue.backup.resume();
        venue.runForMs(900);

        venue.endFaults();

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void firesSoonAfterAnOutageInWhichTheOtherGatewayHasRestarted() {
        cluster.members.forEach(member -> member.node.kill());
        gateway.isInService = false;
        venue.backup.start();
        venue.runForMs(10_000);
        venue.endFaults();

        venue.runForMs(700);

        assertThat(countRestingOrders()).isZero();
    }

    @Test
    void firesBeforeTradingResumesAfterAnOutageAtWhoseEndTheOtherGatewayStarts() {
        cluster.members.forEach(member -> member.node.kill());
        gateway.isInService = false;
        venue.runForMs(10_000);

        venue.endFaults();

        assertNoSellTrades();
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

        assertThat(countRestingOrders()).isZero();
    }

    /** Returns once the other gateway can trade again. */
    private void loseGatewayInOutage(boolean areMatchersPaused) {
        if (areMatchersPaused) {
            venue.pauseMatchers();
        } else {
            cluster.matchers.forEach(matcher -> matcher.node.kill());
        }
        venue.runForMs(500);
        venue.primary.kill();
        gateway.isInService = false;
        venue.runForMs(10_000);
        venue.endFaults();
    }

    private void assertNoSellTrades() {
        ScriptedBroker seller = venue.getSeller();
        seller.logOn(true);
        seller.sendMessage("D", "11=SELL|55=SYM0|54=2|38=1|40=2|44=5|59=3");
        venue.runForMs(300);

        assertThat(seller.listMessages("11=SELL").getLast()).contains("|150=4|", "|14=0|");
    }

    private long countRestingOrders() {
        return cluster.findLeader().orElseThrow().getGauge("resting_orders");
    }
}
