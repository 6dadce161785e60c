package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** Replace R gets 380=4 and names cancel A of an unknown order, so its ClOrdID is used up and leads to no order. */
class RefusedReplaceNoticeScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void describesNoOrderInTheNoticeOfACancelThatNamesADuplicateOfTheReplace() {
        sendInOutage("F", "11=A|41=UNKNOWN", "G", "11=R|41=A|38=5|40=2|44=5");
        sendInOutage("F", "11=R|41=X", "F", "11=C|41=R");

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(venue.broker.listMessages("11=C").getLast()).contains("|102=1|");
        assertThat(venue.broker.listMessages("11=C")).noneMatch(message -> message.contains("|37=1|"));
        // After a close that the gateway has missed, the second R would lead to X.
        KnownIssue.expectFailure(
                "the notice",
                () -> assertThat(venue.broker.listMessages("11=C").getFirst())
                        .as("the notice")
                        .contains("|150=6|", "|151=0|"));
    }

    private void sendInOutage(String firstType, String firstFields, String secondType, String secondFields) {
        venue.pauseMatchers();
        venue.runForMs(1500);
        venue.broker.sendMessage(firstType, firstFields + "|55=SYM0|54=1");
        venue.broker.sendMessage(secondType, secondFields + "|55=SYM0|54=1");
        venue.runForMs(1500);
        venue.endFaults();
        venue.runForMs(2000);
    }
}
