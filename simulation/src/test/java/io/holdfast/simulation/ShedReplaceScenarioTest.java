package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway sheds a replace, and reaches no matcher with its record. */
class ShedReplaceScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final SimulatedNetwork network = venue.simulator.getNetwork();

    /** The other gateway forwards the copy of the cancel. */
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

    /** Each replace names the one before it. The link fails around the first reject, and the crash loses those in flight. */
    @ParameterizedTest
    @ValueSource(ints = {130, 150})
    void leadsARefusedReplaceOfAChainToItsOrderAfterACrash(int linkFailureStep) {
        slowMatchers();
        for (int step = 0;
                step < linkFailureStep + 35
                        || venue.broker.listMessages("372=G").isEmpty();
                step++) {
            if (step == linkFailureStep) {
                venue.cluster.matchers.forEach(matcher -> network.blockDirection(venue.primary, matcher.node));
            }
            for (int index = 20 * step; index < 20 * (step + 1); index++) {
                String origClOrdId = index == 0 ? "X" : "R" + (index - 1);
                venue.broker.sendMessage(
                        "G", "11=R" + index + "|41=" + origClOrdId + "|55=SYM0|54=1|38=900|40=2|44=5|59=1");
            }
            venue.runForMs(10);
        }
        String refusedId =
                SessionVenue.getField(venue.broker.listMessages("372=G").getFirst(), 379);
        venue.broker.allowClose();
        venue.primary.kill();
        for (MatcherMember matcher : venue.cluster.matchers) {
            network.resetConnections(venue.primary, matcher.node);
            matcher.setApplyCost(0);
        }
        venue.endFaults();
        venue.logOnWithReset(SessionVenue.PRIMARY);

        venue.broker.sendMessage("F", "11=C|41=" + refusedId + "|55=SYM0|54=1");

        assertThat(venue.waitForMessage("11=C")).contains("|150=4|");
    }

    private void slowMatchers() {
        for (MatcherMember matcher : venue.cluster.matchers) {
            network.setLinkConditions(venue.primary, matcher.node, LinkConditions.IDEAL.withDelayNs(20_000_000));
            matcher.setApplyCost(2_000_000);
        }
    }

    /** Overloads the gateway's links with replaces of an unknown order, and returns the ClOrdID of a shed one. */
    private String shedReplace() {
        slowMatchers();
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
