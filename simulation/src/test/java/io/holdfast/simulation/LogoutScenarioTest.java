package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What precedes the venue's Logout, and how long the venue waits for the answer. */
class LogoutScenarioTest {
    private static final int ORDER_COUNT = 2000;

    private final SessionVenue venue = new SessionVenue(Policy.CANCEL_ON_DISCONNECT);

    @BeforeEach
    void enterOrders() {
        for (int index = 1; index < ORDER_COUNT; index++) {
            venue.broker.sendMessage("D", "11=" + index + "|55=SYM0|54=1|38=1|40=2|44=1");
        }
        venue.runForMs(1000);
    }

    @ParameterizedTest
    @CsvSource({"AF, 584=M|585=7, 150=I", "q, 11=Q|530=7, 150=4"})
    void sendsAllReportsOfAMassRequestBeforeTheLogout(String msgType, String fields, String expectedField) {
        venue.broker.sendMessage(msgType, fields);
        venue.broker.sendMessage("5", "58=Bye");

        venue.runForMs(1000);

        assertThat(venue.broker.listMessages(expectedField).size()).isEqualTo(ORDER_COUNT);
        // The Logout may wait 1 s for the answer to a TestRequest.
        venue.runForMs(1000);
        assertThat(venue.listAllMessages().getLast()).contains("|35=5|");
    }

    @Test
    void countsTheReconnectTimeoutFromTheLogout() {
        venue.drainPrimary(/* reconnectTimeoutS= */ 10);
        MatcherMember leader = venue.cluster.findLeader().orElseThrow();

        venue.runForMs(9900);
        assertThat(leader.getGauge("resting_orders")).isEqualTo(ORDER_COUNT);
        venue.runForMs(2000);
        assertThat(leader.getGauge("resting_orders")).isZero();
    }
}
