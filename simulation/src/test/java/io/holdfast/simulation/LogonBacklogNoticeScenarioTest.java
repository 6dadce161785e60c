package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** An outage starts at the reply to a Logon with 141=Y. Expiry reports are undelivered, and then a fill of 1 on order X. */
class LogonBacklogNoticeScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final ScriptedBroker broker = venue.broker;

    @Test
    void reportsTheFillBeforeTheNoticeIfTheBacklogIsBelow8MiB() {
        logOnAndStartOutage(20_000);

        assertThat(requestNoticeCumQty()).isEqualTo(countFillsBeforeNotice()).isOne();
    }

    @Test
    void includesNoUnreportedFillInTheNoticeIfTheBacklogExceeds8MiB() {
        logOnAndStartOutage(50_000);

        broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(2000);
        assertThat(broker.listMessages("14=1")).isEmpty();
        KnownIssue.expectFailure(
                "the notice",
                () -> assertThat(broker.listMessages("150=6"))
                        .as("the notice")
                        .singleElement()
                        .asString()
                        .contains("|11=C|", "|37=1|", "|14=0|"));

        venue.endFaults();
        venue.runForMs(3000);
        assertThat(broker.listMessages("14=1"))
                .map(message -> SessionVenue.getField(message, 150))
                .containsExactly("F", "4");
    }

    private void logOnAndStartOutage(int expiredOrderCount) {
        for (int index = 0; index < expiredOrderCount; index++) {
            broker.sendMessage("D", "11=DAY" + index + "|55=SYM0|54=1|38=1|40=2|44=4|59=0");
            if (index % 100 == 0) {
                venue.runForMs(10);
            }
        }
        venue.runForMs(2000);
        assertThat(broker.listMessages("150=0")).hasSize(expiredOrderCount + 1);
        venue.logOutWithConfirmation();
        venue.runForMs(1000);
        venue.closeDay();
        venue.runForMs(2000);
        venue.fillOrder(1);

        broker.tryLogOn(SessionVenue.PRIMARY, 1, "141=Y");
        venue.waitForMessage("35=A");
        venue.cluster.matchers.forEach(matcher -> matcher.node.kill());
        venue.runForMs(2000);
    }

    private long requestNoticeCumQty() {
        broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(2000);
        return Long.parseLong(SessionVenue.getField(broker.listMessages("150=6").getFirst(), 14));
    }

    private long countFillsBeforeNotice() {
        return broker.listMessages("37=1").stream()
                .takeWhile(message -> !message.contains("|150=6|"))
                .filter(message -> message.contains("|150=F|"))
                .count();
    }
}
