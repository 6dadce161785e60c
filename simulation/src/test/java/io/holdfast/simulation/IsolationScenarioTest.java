package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.file.SitePlan;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationScenarioTest {
    private SiteVenue venue;

    @Test
    void siteThatIsCutOffSendsItsBrokersToTheOtherSite() {
        venue = new SiteVenue(4);
        cutOffSite();

        assertLogoutAfterTimeout("isolated from other sites");
        assertPrimaryRefusesConnections();
        venue.logOn(SessionVenue.BACKUP);
        assertThat(requestStatus("X")).as("cancel-on-disconnect").contains("|39=4|");
        assertThat(venue.cluster.gateways)
                .map(gateway -> gateway.getGauge("gateway_isolated"))
                .containsExactly(1L, 0L, 1L, 0L);

        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        assertThat(venue.broker.isClosed()).isFalse();
        venue.logOn(SessionVenue.PRIMARY);
    }

    @Test
    void gatewayWithoutSiteLearnsFromAnotherOneThatALeaderServesIt() {
        venue = new SiteVenue(2, SitePlan.NONE, GatewaySettings.DEFAULT);
        venue.partitionMembers(venue.cluster.gateways.subList(0, 1), venue.cluster.matchers);

        assertLogoutAfterTimeout("isolated from the leader");
    }

    @Test
    void onlySurvivingSiteLogsOutAndKeepsItsHeldCancel() {
        venue = new SiteVenue(4);
        venue.broker.sendMessage("D", "11=GTC|55=SYM0|54=1|38=10|40=2|44=5|59=1");
        venue.waitForMessage("11=GTC");
        venue.sites.listOtherMembers("a").forEach(member -> member.node.pause());
        venue.broker.sendMessage("F", "11=C|41=GTC|55=SYM0|54=1");

        assertLogoutAfterTimeout("isolated from other sites");
        assertThat(venue.broker.listMessages("150=6")).hasSize(1);
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        venue.logOn(SessionVenue.PRIMARY);
        assertThat(requestStatus("GTC")).contains("|39=4|");
    }

    /** The primary reaches the leader a second after the other gateways. */
    @Test
    void sharedOutageAndItsEndIsolateNoGateway() {
        venue = new SiteVenue(4);
        venue.cluster.matchers.forEach(matcher -> matcher.node.pause());
        venue.runForMs(12_000);
        venue.partitionMembers(venue.cluster.gateways.subList(0, 1), venue.cluster.matchers);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        venue.cluster.waitUntil(
                "a leader serves gateway-1",
                () -> !venue.cluster.gateways.get(1).hasState(NodeState.NO_LEADER));
        venue.runForMs(1000);

        assertSessionSurvives();
    }

    @Test
    void siteWithEveryGatewayIsNeverIsolated() {
        venue = new SiteVenue(
                2, new SitePlan(SitePlan.THREE_SITES.matcherSites(), List.of("a"), List.of()), GatewaySettings.DEFAULT);
        cutOffSite();
        venue.runForMs(12_000);

        assertSessionSurvives();
    }

    @Test
    void timeoutOfZeroTurnsIsolationOff() {
        venue = new SiteVenue(4, SitePlan.THREE_SITES, ClusterPlan.WITHOUT_ISOLATION);
        cutOffSite();
        venue.runForMs(12_000);

        assertSessionSurvives();
    }

    @Test
    void pauseOfTheGatewayIsNoIsolation() {
        venue = new SiteVenue(4);
        cutOffSite();
        venue.runForMs(3500);
        venue.cluster.gateways.getFirst().node.pause();
        venue.runForMs(8000);

        assertSessionSurvives();
    }

    @Test
    void drainOutlastsIsolation() {
        venue = new SiteVenue(4);
        GatewayMember primary = venue.cluster.gateways.getFirst();
        cutOffSite();
        venue.waitForMessage("35=5");
        SimulatedOperator.setDraining(venue.simulator, primary, true, 90);
        venue.runForMs(500);
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        assertPrimaryRefusesConnections();

        SimulatedOperator.setDraining(venue.simulator, primary, false, 0);
        venue.runForMs(500);
        venue.logOn(SessionVenue.PRIMARY);
    }

    private void cutOffSite() {
        venue.partitionMembers(venue.sites.listMembers("a"), venue.sites.listOtherMembers("a"));
    }

    private void assertLogoutAfterTimeout(String cause) {
        venue.runForMs(4990);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
        venue.runForMs(1000);
        assertThat(venue.broker.listMessages("35=5")).singleElement().asString().contains(cause);
    }

    /** A gateway that accepted the connection would close it only after 2 s without a leader, or the Logon timeout. */
    private void assertPrimaryRefusesConnections() {
        venue.broker.tryLogOn(SessionVenue.PRIMARY, 1, "141=Y");
        venue.runForMs(20);
        assertThat(venue.broker.isClosed()).isTrue();
    }

    private void assertSessionSurvives() {
        venue.cluster.repairAll();
        venue.cluster.waitUntilLive();
        venue.runForMs(3000);
        assertThat(requestStatus("X")).contains("|11=X|");
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
    }

    private String requestStatus(String clOrdId) {
        venue.broker.sendMessage("H", "11=" + clOrdId + "|55=SYM0|54=1");
        return venue.waitForMessage("150=I");
    }
}
