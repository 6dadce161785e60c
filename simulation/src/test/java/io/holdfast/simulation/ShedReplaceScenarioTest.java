package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** The gateway sheds a replace, and reaches no matcher with its record. The other gateway forwards the copy of a later cancel. */
class ShedReplaceScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final SimulatedNetwork network = venue.simulator.getNetwork();

    @Test
    void rejectsAHeldCancelThatReusesTheClOrdIdOfAShedReplace() {
        String clOrdId = shedReplace();
        for (MatcherMember matcher : venue.cluster.matchers) {
            network.resetConnections(venue.primary, matcher.node);
            network.partition(venue.primary, matcher.node);
            network.resetLinkConditions(venue.primary, matcher.node);
            matcher.setApplyCost(0);
        }

        venue.broker.sendMessage("F", "11=" + clOrdId + "|41=X|55=SYM0|54=1");
        venue.runForMs(3500);
        venue.endFaults();

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(venue.broker.listMessages("11=" + clOrdId).getLast()).contains("|102=6|");
    }

    /** Overloads the gateway's links with replaces of an unknown order, and returns the ClOrdID of a shed one. */
    private String shedReplace() {
        for (MatcherMember matcher : venue.cluster.matchers) {
            network.setLinkConditions(venue.primary, matcher.node, LinkConditions.IDEAL.withDelayNs(20_000_000));
            matcher.setApplyCost(2_000_000);
        }
        for (int step = 0; step < 500 && venue.broker.listMessages("372=G").isEmpty(); step++) {
            for (int index = 20 * step; index < 20 * (step + 1); index++) {
                venue.broker.sendMessage("G", "11=R" + index + "|41=Y" + index + "|55=SYM0|54=1|38=5|40=2|44=5");
            }
            venue.runForMs(10);
        }
        assertThat(venue.cluster.gateways.getFirst().getCounter("gateway_shed_requests"))
                .isPositive();
        return SessionVenue.getField(venue.broker.listMessages("372=G").getLast(), 379);
    }
}
