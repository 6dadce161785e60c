package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.getField;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What follows the reply of a takeover, for which five fills wait. */
class RecoveryHoldScenarioTest {
    private static final int FILL_COUNT = 5;

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @BeforeEach
    void fillOrderOfLostGateway() {
        venue.runForMs(1000);
        venue.primary.powerOff();
        venue.fillOrder(FILL_COUNT);
    }

    @Test
    void sendsOneMessageAboveTheGapAndTheOthersAfterTheResend() {
        venue.logOn(BACKUP);
        venue.broker.sendMessage("1", "112=PROBE");
        venue.runForMs(200);
        assertThat(venue.listAllMessages()).hasSize(2);

        venue.broker.sendMessage("2", "7=3|16=0");
        venue.runForMs(50);

        assertThat(listMessageKinds()).containsExactly("A", "8", "4Y", "8Y", "8", "8", "8", "8", "0");
    }

    @Test
    void sendsNoReportBeforeTheBrokerHasFilledItsOwnGap() {
        int gapSeqNum = venue.broker.getNextSeqNum();
        venue.broker.setNextSeqNum(gapSeqNum + 1);
        venue.logOn(BACKUP);
        venue.broker.sendMessage("2", "7=3|16=0");
        venue.runForMs(200);
        assertThat(listMessageKinds()).containsExactly("A", "2", "4Y");

        venue.broker.resendMessage(gapSeqNum, "4", "123=Y|36=" + (gapSeqNum + 1));
        venue.runForMs(10);

        assertThat(venue.broker.listMessages("150=F")).hasSize(FILL_COUNT);
    }

    @Test
    void sendsTheReportsToABrokerThatNeverAsks() {
        venue.logOn(BACKUP);
        venue.runForMs(600);

        assertThat(venue.broker.listMessages("150=F")).hasSize(FILL_COUNT);
    }

    @Test
    void answersARequestWithoutWaitingForAResendRequest() {
        venue.logOn(BACKUP);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(50);

        assertThat(venue.broker.listMessages("150=4")).hasSize(1);
    }

    /** Returns each message's MsgType and PossDupFlag. */
    private List<String> listMessageKinds() {
        return venue.listAllMessages().stream()
                .map(message -> getField(message, 35) + getField(message, 43))
                .toList();
    }
}
