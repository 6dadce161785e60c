package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The old gateway closes the first Logon after a move, which leaves a gap in the broker's MsgSeqNums. */
class MoveGapScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void acceptsAnOrderAfterTheLogonReplyIfTheGapFillEndsBeforeIt() {
        assertThat(sendOrderAfterMove(/* gapFillsOrder= */ false)).contains("|150=0|");
    }

    @Test
    void acceptsAnOrderAfterTheLogonReplyIfTheGapFillCoversIt() {
        assertThat(sendOrderAfterMove(/* gapFillsOrder= */ true)).contains("|150=0|");
    }

    private String sendOrderAfterMove(boolean gapFillsOrder) {
        SimulatedOperator.moveSession(venue.simulator, venue.cluster.gateways.getFirst(), "S0", 90);
        venue.waitForMessage("35=5");
        venue.broker.sendMessage("5", "58=Confirmed");
        venue.runForMs(100);
        int gapSeqNum = venue.broker.getNextSeqNum();
        venue.broker.tryLogOn(SessionVenue.PRIMARY, gapSeqNum, "141=N");
        venue.cluster.waitUntil("the first Logon is closed", venue.broker::isClosed);
        venue.logOn(SessionVenue.BACKUP);

        int orderSeqNum = venue.broker.getNextSeqNum();
        venue.broker.sendMessage("D", "11=A|55=SYM0|54=1|38=1|40=2|44=1");
        venue.waitForMessage("35=2");
        venue.broker.resendMessage(gapSeqNum, "4", "123=Y|36=" + (gapFillsOrder ? orderSeqNum + 1 : orderSeqNum));
        return venue.waitForMessage("11=A");
    }
}
