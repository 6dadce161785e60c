package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The backup loads the orders of a silent gateway's sessions before their brokers move. */
class TakeoverPreloadScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final GatewayMember backup = venue.cluster.gateways.getLast();

    @Test
    void writesNoticeFromPreloadThatHasOutlastedItsLeader() {
        venue.primary.pause();
        venue.runForMs(1000);
        venue.cluster.findLeader().orElseThrow().node.pause();
        venue.runForMs(10_000);
        venue.fillOrder(7);

        venue.logOn(SessionVenue.BACKUP);

        assertThat(backup.getCounter("gateway_preloaded_logons")).isEqualTo(1);
        assertThat(requestNotice("X")).contains("|151=993|", "|14=7|");
    }

    @Test
    void discardsPreloadThatLacksRefusedReplace() {
        venue.cluster.matchers.forEach(matcher -> venue.simulator.getNetwork().partition(venue.primary, matcher.node));
        venue.runForMs(1500);
        venue.broker.sendMessage("G", "11=Y|41=X|55=SYM0|54=1|38=20|40=2|44=5|59=1");
        venue.waitForMessage("380=4");
        venue.primary.pause();
        venue.runForMs(3000);

        venue.logOnWithReset(SessionVenue.BACKUP);

        assertThat(requestNotice("Y")).contains("|151=1000|").doesNotContain("|37=NONE|");
        assertThat(backup.getCounter("gateway_preloaded_logons")).isZero();
    }

    @Test
    void releasesPreloadAfterTheGatewayHasReturned() {
        venue.primary.pause();
        venue.runForMs(1000);
        assertThat(backup.getGauge("gateway_open_orders")).isEqualTo(1);

        venue.endFaults();
        venue.runForMs(6000);

        assertThat(backup.getGauge("gateway_open_orders")).isZero();
    }

    private String requestNotice(String origClOrdId) {
        venue.pauseMatchers();
        venue.broker.sendMessage("F", "11=C|41=" + origClOrdId + "|55=SYM0|54=1");
        return venue.waitForMessage("150=6");
    }
}
