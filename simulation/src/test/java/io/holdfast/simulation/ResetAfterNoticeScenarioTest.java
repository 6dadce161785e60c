package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** In an outage, a cancel of X gets its notice while a matching order is in doubt. */
class ResetAfterNoticeScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void keepsThePendingStatusWithoutAReset() {
        holdCancelBehindFill();
        venue.endFaults();

        assertThat(venue.waitForMessage("14=2")).contains("|150=F|", "|39=6|");
    }

    @Test
    void keepsThePendingStatusAcrossAResetOnTheConnection() {
        holdCancelBehindFill();
        resetAndEndOutage();

        assertThat(venue.waitForMessage("150=4")).contains("|11=C|", "|14=2|");
        assertThat(venue.waitForMessage("14=2")).contains("|150=F|", "|39=6|");
    }

    @Test
    void keepsThePendingStatusOfAnUnacknowledgedOrderAcrossAResetOnTheConnection() {
        venue.fillOrder(1);
        venue.getSeller().sendMessage("D", "11=ASK|55=SYM0|54=2|38=7|40=2|44=6");
        venue.runForMs(100);
        pauseFollowers();
        venue.broker.sendMessage("D", "11=Y|55=SYM0|54=1|38=10|40=2|44=6");
        venue.broker.sendMessage("F", "11=C|41=Y|55=SYM0|54=1");
        venue.waitForMessage("150=6");

        resetAndEndOutage();

        assertThat(venue.waitForMessage("14=7")).contains("|150=F|", "|39=6|");
    }

    @Test
    void keepsThePendingStatusOnTheNextConnection() {
        holdCancelBehindFill();
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.endFaults();

        venue.logOnWithReset(SessionVenue.PRIMARY);

        String fill = venue.waitForMessage("14=2");
        KnownIssue.expectFailure("|39=6|", () -> assertThat(fill).contains("|39=6|"));
    }

    private void resetAndEndOutage() {
        venue.broker.setNextSeqNum(1);
        venue.broker.sendLogon("141=Y");
        venue.runForMs(200);
        venue.endFaults();
    }

    private void pauseFollowers() {
        var leader = venue.cluster.findLeader().orElseThrow();
        venue.cluster.matchers.stream()
                .filter(matcher -> !matcher.equals(leader))
                .forEach(matcher -> matcher.node.pause());
    }

    private void holdCancelBehindFill() {
        venue.fillOrder(1);
        pauseFollowers();
        venue.getSeller().sendMessage("D", "11=LATE|55=SYM0|54=2|38=1|40=2|44=5");
        venue.runForMs(300);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
    }
}
