package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The broker logs on at its backup with 141=Y, so no resend brings the requests that it has sent to its primary. Those without a notice are refused. */
class FencedRequestScenarioTest {
    private final SessionVenue venue = new SessionVenue(Policy.NONE);

    @ParameterizedTest
    @CsvSource({"0, 1, false", "5000, 600, true"})
    void answersTheRequestsInTheSocketOfAPausedGateway(long pauseMs, int orderCount, boolean closesConnection) {
        venue.primary.pause();
        sendRequests(orderCount);
        if (closesConnection) {
            venue.broker.closeConnection();
        }
        ScriptedBroker successor = logOnAtBackup();
        for (long timeMs = 0; timeMs < pauseMs; timeMs += 1000) {
            successor.sendMessage("0", "112=none");
            venue.runForMs(1000);
        }

        venue.endFaults();
        venue.runForMs(3000);

        assertOutcomes(successor, orderCount, "35=9");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "3000, true", "3000, false"})
    void answersTheRequestsOfAGatewayThatWasCutOff(long durationMs, boolean closesConnection) {
        cutOffPrimary();
        sendRequests(1);
        if (closesConnection) {
            venue.broker.closeConnection();
        }
        ScriptedBroker successor = logOnAtBackup();
        venue.runForMs(durationMs);

        venue.endFaults();
        venue.runForMs(3000);

        assertOutcomes(successor, 1, venue.broker.listMessages("150=6").isEmpty() ? "35=9" : "150=4");
    }

    /** The broker closes its connection after the gateway has read the requests, which no matcher can have seen. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersTheUntransmittedRequestsOfAClosedConnection(boolean restartsGateway) {
        cutOffPrimary();
        venue.runForMs(1000);
        venue.broker.queueMessage("G", "11=R|41=X|55=SYM0|54=1|38=5|40=2|44=5");
        sendRequests(2);
        venue.broker.closeConnection();
        ScriptedBroker successor = logOnAtBackup();
        venue.runForMs(3000);
        if (restartsGateway) {
            venue.primary.powerOff();
        }

        venue.endFaults();
        venue.runForMs(3000);

        assertOutcomes(successor, 2, "35=9");
        assertThat(successor.listMessages("11=R")).singleElement().asString().contains("|35=9|", "|37=1|");
    }

    @Test
    void givesOnlyTheRejectToAnOrderOfAClosedConnectionIfItsGatewayRestartsInTheOutage() {
        venue.pauseMatchers();
        venue.runForMs(1000);
        sendRequests(1);
        venue.broker.closeConnection();
        venue.runForMs(3000);
        venue.primary.kill();
        venue.primary.start();
        venue.runForMs(2000);
        venue.endFaults();

        venue.logOnWithReset(BACKUP);
        venue.runForMs(1000);

        assertThat(venue.broker.listMessages("379=NEW0")).hasSize(1);
        assertThat(venue.broker.listMessages("11=NEW0")).isEmpty();
    }

    /** The broker leaves its connection open, and never reads the reject that the gateway writes to it. */
    @Test
    void answersOnTheNewConnectionAnOrderThatACutOffGatewayRefuses() {
        cutOffPrimary();
        venue.runForMs(1000);
        sendRequests(1);
        venue.broker.setReadEnabled(false);
        ScriptedBroker successor = logOnAtBackup();
        venue.runForMs(3000);

        venue.endFaults();
        venue.runForMs(3000);

        assertThat(venue.broker.listMessages("35=j")).isEmpty();
        KnownIssue.expectFailure(
                "the order's outcome",
                () -> assertThat(successor.listMessages("11=NEW0").size()
                                + successor.listMessages("379=NEW0").size())
                        .as("the order's outcome")
                        .isEqualTo(1));
    }

    @Test
    void answersTheRequestsInTheSocketOfACrashedGateway() {
        venue.primary.pause();
        sendRequests(1);
        venue.primary.kill();
        ScriptedBroker successor = logOnAtBackup();

        venue.endFaults();
        venue.runForMs(3000);

        KnownIssue.expectFailure("the cancel's outcome", () -> assertOutcomes(successor, 1, "35=9"));
    }

    private void cutOffPrimary() {
        venue.cluster.members.stream()
                .filter(member -> member.node != venue.primary)
                .forEach(member -> venue.simulator.getNetwork().partition(venue.primary, member.node));
    }

    private void sendRequests(int orderCount) {
        venue.broker.allowClose();
        for (int index = 0; index < orderCount; index++) {
            venue.broker.queueMessage("D", "11=NEW" + index + "|55=SYM0|54=1|38=1|40=2|44=1");
        }
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(10);
    }

    private ScriptedBroker logOnAtBackup() {
        ScriptedBroker successor = venue.createStandby();
        successor.tryLogOn(BACKUP, 1, "141=Y");
        venue.cluster.waitUntil(
                "the Logon reply", () -> !successor.listMessages("35=A").isEmpty());
        return successor;
    }

    private void assertOutcomes(ScriptedBroker successor, int orderCount, String cancelOutcome) {
        assertThat(successor.listMessages("11=C"))
                .as("the cancel's outcome")
                .singleElement()
                .asString()
                .contains("|" + cancelOutcome + "|");
        assertThat(successor.listMessages("150=8").size()
                        + venue.broker.listMessages("35=j").size())
                .as("the number of refused orders")
                .isEqualTo(orderCount);
    }
}
