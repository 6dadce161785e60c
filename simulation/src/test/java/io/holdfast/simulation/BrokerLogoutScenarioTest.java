package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import org.junit.jupiter.api.Test;

/** The answer to a broker's Logout follows the reports of its earlier requests. */
class BrokerLogoutScenarioTest {
    private final SessionVenue venue = new SessionVenue(Policy.NONE);

    @Test
    void sendsAllFillsOfAnOrderBeforeTheLogout() {
        int fillCount = 1000;
        ScriptedBroker seller = venue.getSeller();
        seller.logOn(/* isReset= */ true);
        for (int index = 0; index < fillCount; index++) {
            seller.sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=6");
        }
        venue.runForMs(1000);

        venue.broker.sendMessage("D", "11=IOC|55=SYM0|54=1|38=" + (fillCount + 1) + "|40=2|44=6|59=3");
        venue.broker.sendMessage("5", "58=Bye");

        assertLogoutIsLast();
        assertThat(venue.broker.listMessages("11=IOC").size()).isEqualTo(fillCount + 2);
    }

    @Test
    void acknowledgesTheOrdersOfASlowReaderBeforeTheLogout() {
        int orderCount = 3000;
        venue.broker.setReadEnabled(false);
        for (int index = 0; index < orderCount; index++) {
            venue.broker.sendMessage("D", "11=B" + index + "|55=SYM0|54=1|38=1|40=2|44=1");
        }
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(3000);

        venue.broker.setReadEnabled(true);

        assertLogoutIsLast();
        assertThat(venue.broker.listMessages("44=1").size()).isEqualTo(orderCount);
    }

    @Test
    void answersTheLogoutWithin2SecondsOfAnOutage() {
        venue.pauseMatchers();

        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(2000);

        assertThat(venue.broker.listMessages("35=5")).hasSize(1);
    }

    private void assertLogoutIsLast() {
        venue.cluster.waitUntil("the connection is closed", venue.broker::isClosed);
        assertThat(venue.listAllMessages().getLast()).contains("|35=5|");
    }
}
