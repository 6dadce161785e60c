package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway starts on a journal that ends in an outage, and that may be an image from which the rest of that outage is missing. */
class OutageImageScenarioTest {
    private static final String REPLY_DESCRIPTION = "the MsgSeqNum of the reply";

    private final SessionVenue venue = new SessionVenue(Policy.NONE);

    @ParameterizedTest
    @ValueSource(ints = {800, 2000, 20_000})
    void reusesNoNumberAndLosesNoHeldCancel(int imageDelayMs) {
        int lastSeqNum = restoreImage(imageDelayMs);

        venue.broker.tryLogOn(PRIMARY, venue.broker.getNextSeqNum(), "789=" + (lastSeqNum + 1));

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isGreaterThan(lastSeqNum);
        assertThat(venue.waitForMessage("150=4")).contains("|43=Y|").doesNotContain("|97=Y|");
        venue.broker.resendMessage(3, "F", "11=C|41=X|55=SYM0|54=1");
        venue.broker.resendMessage(4, "4", "123=Y|36=" + venue.broker.getNextSeqNum());
        assertThat(venue.requestOrdStatus()).isEqualTo("4");
        assertThat(venue.broker.listMessages("35=9")).isEmpty();
    }

    @Test
    void reusesNoNumberIfTheImagePrecedesTheRecordOfTheOutage() {
        int lastSeqNum = restoreImage(0);

        int replySeqNum = getSeqNum(venue.logOn(PRIMARY));

        KnownIssue.expectFailure(
                REPLY_DESCRIPTION,
                () -> assertThat(replySeqNum).as(REPLY_DESCRIPTION).isGreaterThan(lastSeqNum));
    }

    /** Returns the last MsgSeqNum that the broker got after the image. */
    private int restoreImage(int imageDelayMs) {
        venue.cluster.matchers.forEach(matcher -> matcher.node.kill());
        venue.runForMs(imageDelayMs);
        SimulatedDisk.Image image = venue.primary.getDisk().captureImage();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        venue.broker.sendMessage("1", "112=outage");
        int lastSeqNum = getSeqNum(venue.waitForMessage("112=outage"));
        venue.primary.powerOff();
        venue.primary.getDisk().restoreImage(image);
        venue.endFaults();
        return lastSeqNum;
    }
}
