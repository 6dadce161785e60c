package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskOperation;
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

    @Test
    void marksAReportAsARepeatIfItWasSentAfterTheImageWithoutAnyCommit() {
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(venue.primary, matcher.node));
        venue.runForMs(1600);
        SimulatedDisk.Image image = venue.primary.getDisk().captureImage();
        venue.fillOrder(1);
        venue.waitForMessage("150=F");
        venue.primary.powerOff();
        venue.primary.getDisk().restoreImage(image);
        venue.endFaults();

        venue.broker.tryLogOn(PRIMARY, 3, "789=4");

        String repeat = venue.waitForMessage("150=F");
        KnownIssue.expectFailure("|97=Y|", () -> assertThat(repeat).contains("|97=Y|"));
    }

    @Test
    void appliesALateCopyWhoseNoticeTheImageLacks() {
        cutOffFromMatchers();
        SimulatedDisk.Image image = venue.primary.getDisk().captureImage();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        venue.primary.powerOff();
        venue.primary.getDisk().restoreImage(image);

        String ordStatus = requestOrdStatusAfterLateCopy();

        KnownIssue.expectFailure(
                "the OrdStatus", () -> assertThat(ordStatus).as("the OrdStatus").isEqualTo("4"));
    }

    @Test
    void dropsALateCopyIfTheJournalLacksBothItsNoticeAndTheOutage() {
        venue.primary.getDisk().getFaults().hangOperations("", DiskOperation.WRITE);
        cutOffFromMatchers();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(2000);
        assertThat(venue.broker.listMessages("11=C")).isEmpty();
        venue.primary.powerOff();
        venue.primary.getDisk().getFaults().releaseOperations();

        assertThat(requestOrdStatusAfterLateCopy()).isEqualTo("0");
    }

    private void cutOffFromMatchers() {
        for (MatcherMember matcher : venue.cluster.matchers) {
            venue.simulator.getNetwork().partition(venue.primary, matcher.node);
            venue.simulator.getNetwork().partition(venue.backup, matcher.node);
        }
        venue.runForMs(1000);
    }

    /** The backup has the only copy, and returns after the broker has gap-filled the cancel. */
    private String requestOrdStatusAfterLateCopy() {
        assertThat(venue.backup.getDisk().hasFile("held/gateway-0.v1")).isTrue();
        venue.backup.kill();
        venue.simulator.getNetwork().healAll();
        venue.primary.start();
        venue.runForMs(2000);
        venue.logOn(PRIMARY);
        venue.broker.resendMessage(3, "4", "123=Y|36=" + venue.broker.getNextSeqNum());
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        venue.endFaults();
        venue.runForMs(2000);
        return venue.requestOrdStatus();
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
