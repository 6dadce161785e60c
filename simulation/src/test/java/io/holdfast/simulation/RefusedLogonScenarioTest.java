package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.PasswordHash;
import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Logon is checked against the committed definition and the exact numbers before it has any effect. */
class RefusedLogonScenarioTest {
    private final SessionVenue venue = new SessionVenue(Policy.CANCEL_ON_DISCONNECT);
    private final ScriptedBroker standby = venue.createStandby();

    @Test
    void refusesTheOldPasswordAtAGatewayThatMissedTheRekey() {
        venue.cluster.matchers.forEach(matcher -> venue.simulator.getNetwork().partition(venue.backup, matcher.node));
        venue.defineSession(
                venue.definition.withAccess(true, PasswordHash.hashPassword("new", new SplittableRandom(1))));
        standby.tryLogOn(BACKUP, 1, "141=Y");
        venue.runForMs(100);

        venue.endFaults();

        assertClosedWithoutEffect();
    }

    @ParameterizedTest
    @CsvSource({"3, 789=8", "3, 141=N"})
    void keepsTheLiveConnectionIfTheLogonContradictsItsNumbers(int seqNum, String fields) {
        if (!fields.startsWith("789")) {
            // No record has this number until the next watermark.
            venue.broker.sendMessage("0", "112=none");
            venue.runForMs(1);
        }

        standby.tryLogOn(BACKUP, seqNum, fields);

        assertClosedWithoutEffect();
    }

    @ParameterizedTest
    @CsvSource({"1, 141=N", "3, 789=0", "3, 789=8", "3, 789=99999999"})
    void takesNoNumberOfTheLiveConnection(int seqNum, String fields) {
        standby.tryLogOn(BACKUP, seqNum, fields);

        assertClosedWithoutEffect();
        assertThat(venue.listAllMessages()).map(SessionVenue::getSeqNum).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @CsvSource({"NONE, false", "NONE, true", "SCHEDULED_RESET, false", "SCHEDULED_RESET, true"})
    void namesBothNumbersDirectlyAfterACleanLogout(Policy policy, boolean isAtBackup) {
        SessionVenue otherVenue = new SessionVenue(policy);
        otherVenue.broker.sendMessage("5", "58=Bye");
        otherVenue.waitForMessage("35=5");

        otherVenue.broker.tryLogOn(isAtBackup, 2, "141=N");

        assertThat(otherVenue.waitForMessage("35=5")).contains("|34=4|", "expecting 4 but received 2");
    }

    @Test
    void sendsTheLogoutIfTheLogonOvertakesTheClosingRecord() {
        int logoutSeqNum = getSeqNum(venue.drainPrimary(90));
        standby.tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(100);

        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(400);

        assertThat(standby.listMessages("35=5")).map(SessionVenue::getSeqNum).containsExactly(logoutSeqNum + 1);
        assertThat(getSeqNum(venue.logOn(BACKUP))).isEqualTo(logoutSeqNum + 2);
    }

    @Test
    void numbersTheLogoutAboveTheLeaseIfTheOwnerIsLost() {
        venue.primary.pause();
        venue.waitForGatewayLoss();
        standby.tryLogOn(BACKUP, 3, "789=0");
        venue.runForMs(500);
        assertThat(getSeqNum(standby.listMessages("35=5").getFirst())).isGreaterThan(5_000_000);

        venue.endFaults();
        venue.runForMs(3000);
        // The loss of the gateway has fired cancel-on-disconnect, and the connection is still served.
        assertThat(venue.requestOrdStatus()).isEqualTo("4");
    }

    @Test
    void skipsNoLeaseIfTheLiveConnectionEndsDuringTheRefusal() {
        for (long delayNs = 0; delayNs < 5 * MILLISECOND_NS; delayNs += MILLISECOND_NS / 20) {
            standby.tryLogOn(BACKUP, 1, "141=N");
            venue.simulator.runFor(delayNs);
            venue.broker.closeConnection();
            venue.runForMs(400);

            int logoutSeqNum = getSeqNum(standby.listMessages("35=5").getFirst());
            assertThat(getSeqNum(venue.logOn(PRIMARY))).isBetween(logoutSeqNum + 1, 1000);
            venue.runForMs(100);
        }
    }

    @Test
    void keepsTheLiveConnectionIfALogonCommitsAfterItsTimeout() {
        venue.runForMs(10);
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(matcher.node, venue.backup));
        standby.tryLogOn(BACKUP, 3, "141=N");
        venue.runForMs(2500);

        venue.endFaults();

        assertClosedWithoutEffect();
    }

    @Test
    void keepsTheLiveConnectionIfAValidLogonFailsDuringTheHandover() {
        standby.tryLogOn(BACKUP, 3, "141=N");
        venue.simulator.runUntil(venue.broker::isClosed, SECOND_NS);

        venue.backup.powerOff();
        venue.runForMs(1000);

        assertThat(standby.listMessages("56=S0")).isEmpty();
        KnownIssue.expectFailure(
                "the live connection is closed",
                () -> assertThat(venue.broker.isClosed())
                        .as("the live connection is closed")
                        .isFalse());
    }

    @Test
    void refusesADelayedResetWithTheSendingTimeOfTheAcceptedLogon() {
        venue.runForMs(10);
        venue.backup.pause();
        // The broker takes this long to close its connection.
        standby.setClockOffsetNs(MILLISECOND_NS);
        standby.tryLogOn(BACKUP, 1, "141=Y");
        venue.logOnWithReset(PRIMARY);
        venue.runForMs(2000);

        venue.endFaults();
        venue.runForMs(3000);

        assertThat(standby.listMessages("56=S0")).isEmpty();
        assertThat(venue.broker.isClosed()).isFalse();
    }

    @Test
    void refusesOlderResetsThatArriveTogether() {
        ScriptedBroker secondStandby = venue.createStandby();
        standby.setClockOffsetNs(-10 * SECOND_NS);
        secondStandby.setClockOffsetNs(-5 * SECOND_NS);

        standby.tryLogOn(BACKUP, 1, "141=Y");
        secondStandby.tryLogOn(BACKUP, 1, "141=Y");

        assertClosedWithoutEffect();
    }

    @Test
    void acceptsTheSecondResetOfABrokerWhoseClockHasSteppedBack() {
        venue.broker.setClockOffsetNs(-60 * SECOND_NS);
        venue.broker.tryLogOn(PRIMARY, 1, "141=Y");
        venue.runForMs(1000);

        venue.broker.tryLogOn(PRIMARY, 1, "141=Y");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isOne();
    }

    private void assertClosedWithoutEffect() {
        venue.runForMs(3000);
        assertThat(standby.listMessages("56=S0")).isEmpty();
        assertThat(standby.isClosed()).isTrue();
        assertThat(venue.broker.isClosed()).isFalse();
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }
}
