package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.getField;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that reaches its backup but no matcher receives a cancel, and the session then logs on at the backup. */
class OvertakenCancelScenarioTest {
    private final SessionVenue venue = new SessionVenue(Policy.NONE);
    private final ScriptedBroker standby = venue.createStandby();

    @Test
    void appliesACancelWithANoticeBeforeTheLogon() {
        assertThat(requestOrdStatusAtBackup(1500)).isEqualTo("4");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 850, 1080, 1110, 1140})
    void appliesACancelWithoutANoticeBeforeTheLogon(int logonDelayMs) {
        assertThat(requestOrdStatusAtBackup(logonDelayMs)).isEqualTo("4");
    }

    @Test
    void answersTheLogonWhileTheFirstConnectionKeepsSending() {
        cutOffPrimaryFromMatchers();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        standby.tryLogOn(BACKUP, 1, "141=Y");
        for (int index = 0; index < 12; index++) {
            venue.runForMs(100);
            venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
        }
        waitForMessage("35=A");
        standby.sendMessage("H", "11=X|55=SYM0|54=1|790=S");
        assertThat(waitForMessage("790=S")).contains("|39=4|");
    }

    private void cutOffPrimaryFromMatchers() {
        venue.cluster.matchers.forEach(matcher -> venue.simulator.getNetwork().partition(venue.primary, matcher.node));
        venue.runForMs(2500);
    }

    /** Logs on {@code logonDelayMs} after the cancel, gap-fills it, and returns the first OrdStatus(39) of X. */
    private String requestOrdStatusAtBackup(long logonDelayMs) {
        cutOffPrimaryFromMatchers();
        int cancelSeqNum = venue.broker.getNextSeqNum();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(logonDelayMs);

        standby.tryLogOn(BACKUP, cancelSeqNum + 1, "141=N");
        waitForMessage("35=A");
        standby.resendMessage(cancelSeqNum, "4", "123=Y|36=" + standby.getNextSeqNum());
        standby.sendMessage("H", "11=X|55=SYM0|54=1|790=S");
        String ordStatus = getField(waitForMessage("790=S"), 39);

        venue.runForMs(3000);
        standby.sendMessage("H", "11=X|55=SYM0|54=1|790=FINAL");
        assertThat(waitForMessage("790=FINAL")).contains("|39=4|");
        return ordStatus;
    }

    private String waitForMessage(String field) {
        venue.cluster.waitUntil(
                "a message with " + field, () -> !standby.listMessages(field).isEmpty());
        return standby.listMessages(field).getFirst();
    }
}
