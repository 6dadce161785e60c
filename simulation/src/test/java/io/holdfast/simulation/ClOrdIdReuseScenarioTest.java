package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The day order A has OrderID 3, and 10 of 200 filled. In an outage, a request uses the ClOrdID A again. */
class ClOrdIdReuseScenarioTest extends RestingOrderScenario {
    private static final String FINISHED_STATE = "37=3|14=10|151=0";

    enum Reuse {
        NEW_ORDER("D", "11=A" + TERMS, "37=6"),
        POSSIBLE_RESEND("D", "97=Y|11=A" + TERMS, "37=6"),
        REPLACE("G", "11=A|41=X" + TERMS, "37=1"),
        MISMATCHED_CANCEL("F", "11=A|41=X|55=SYM0|54=2", "37=1");

        private final String msgType;
        private final String fields;
        /** The order to which A leads if a close has freed that ClOrdID. */
        private final String orderIdField;

        Reuse(String msgType, String fields, String orderIdField) {
            this.msgType = msgType;
            this.fields = fields;
            this.orderIdField = orderIdField;
        }
    }

    @BeforeEach
    void enterDayOrder() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=A" + BUY + "|38=200|40=2|44=6", "150=0|37=3");
        assertResponse("D", "11=SELL2|55=SYM0|54=2|38=10|40=2|44=6", "150=F|39=2");
    }

    @ParameterizedTest
    @EnumSource
    void keepsAFinishedOrdersClOrdIdDespiteAPendingDuplicate(Reuse reuse) {
        cancelDayOrder();
        blockMatcherOutput();
        sendPendingRequest(reuse);

        refuseReplace("Y", "A");
        assertNoticesIfPossResend(reuse, FINISHED_STATE, "A", "Y");
        endOutage();

        assertResponse("G", "11=Z|41=Y" + TERMS, "35=9|37=3|39=4");
        assertLastMessage("11=CANCEL-A", "35=9|37=3");
        assertLastMessage("11=CANCEL-Y", "35=9|37=3");
        assertResponse("H", "11=X" + BUY, "150=I|39=1|" + OPEN_STATE);
        startOutage();
        assertResponse("F", "11=LAST|41=A" + BUY, "150=6|" + FINISHED_STATE);
    }

    @ParameterizedTest
    @CsvSource({
        "NEW_ORDER, false", "NEW_ORDER, true", "POSSIBLE_RESEND, false", "POSSIBLE_RESEND, true",
        "REPLACE, false", "REPLACE, true", "MISMATCHED_CANCEL, false", "MISMATCHED_CANCEL, true"
    })
    void leadsRefusedReplacesToTheOrderThatTookTheClOrdIdAfterAnUnseenClose(Reuse reuse, boolean isFinished) {
        if (isFinished) {
            cancelDayOrder();
        }
        reuseAfterUnseenClose(reuse);
        refuseReplace("Y1", "A");
        refuseReplace("Y2", "Y1");
        endOutage();

        assertResponse("G", "11=Z|41=Y1" + TERMS, "150=5|" + reuse.orderIdField);
        startOutage();
        assertNotices(reuse.orderIdField, "Y2", "A");
    }

    @ParameterizedTest
    @EnumSource
    void cancelsTheOrderThatTookTheClOrdIdAfterAnUnseenClose(Reuse reuse) {
        reuseAfterUnseenClose(reuse);
        assertNoticesIfPossResend(reuse, "37=3|151=190", "A");
        endOutage();
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=CANCEL-A", "150=4|" + reuse.orderIdField);
    }

    @Test
    void keepsTheClOrdIdOfAnOrderThatFinishedAfterLogTimeSteppedBack() {
        cluster.matchers.forEach(matcher -> matcher.setClockOffset(-55 * SECOND_NS));
        simulator.runFor(3 * SECOND_NS);
        cancelDayOrder();
        startOutage();
        assertResponse("F", "11=A|41=SELL2" + BUY, "150=6");

        assertNotices(FINISHED_STATE, "A");
    }

    @Test
    void leadsARefusedReplaceToAPossibleResendAfterAKnownClose() {
        closeDay();
        blockMatcherOutput();
        sendPendingRequest(Reuse.POSSIBLE_RESEND);
        refuseReplace("Y", "A");
        endOutage();

        assertResponse("G", "11=Z|41=Y" + TERMS, "150=5|37=6");
    }

    @Test
    void leadsALateRefusalToNoOrderThroughAPendingDuplicate() {
        cancelDayOrder();
        cluster.gateways.getLast().node.kill();
        startOutage();
        sendPendingRequest(Reuse.MISMATCHED_CANCEL);
        refuseReplace("Y", "A");
        moveWithoutCopies();
        closeDay();
        endOutage();

        assertResponse("G", "11=Z|41=Y" + TERMS, "35=9|37=NONE|102=1");
    }

    @Test
    void cancelsNoOtherOrderThroughADuplicateThatIsAppliedAfterAClose() {
        startOutage();
        sendPendingRequest(Reuse.MISMATCHED_CANCEL);
        assertNoNotices("A");
        cluster.gateways.forEach(gateway -> gateway.node.pause());
        cluster.matchers.forEach(matcher -> matcher.node.start());
        cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
        simulator.runFor(SECOND_NS);
        closeDay();
        endOutage();

        assertResponse("H", "11=X" + BUY, "150=I|39=1|" + OPEN_STATE);
        assertLastMessage("11=CANCEL-A", "35=9|102=1");
    }

    @Test
    void answersTheCancelsOfAClosedConnectionAsTheirNoticesSaid() {
        assertResponse("D", "11=DAY" + BUY + "|38=200|40=2|44=4", "150=0");
        cancelDayOrder();
        cluster.matchers.forEach(matcher -> matcher.node.kill());
        broker.sendMessage("F", "11=A|41=DAY" + BUY);
        broker.sendMessage("F", "11=LAST|41=A" + BUY);
        simulator.runFor(MILLISECOND_NS);
        broker.disconnect();
        simulator.runFor(2 * SECOND_NS);
        endOutage();
        logOn(false, false);
        broker.sendMessage("2", "7=1|16=0");
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("11=LAST")).hasSize(2).allMatch(message -> message.contains("|37=3|"));
    }

    @Test
    void leadsAResentCancelToNoOrderThroughALaterRefusedReplace() {
        closeDay();
        startOutage();
        // Like a cancel whose copies are lost, this heartbeat leaves MsgSeqNum 6 undecided.
        broker.sendMessage("0", "112=T");
        refuseReplace("A", "X");
        moveToBackup(false);

        broker.resendMessage(6, "F", "11=EARLY|41=A" + BUY);
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=EARLY", "35=9|37=NONE");
    }

    private void assertNoticesIfPossResend(Reuse reuse, String expectedFields, String... origClOrdIds) {
        if (reuse == Reuse.POSSIBLE_RESEND) {
            assertNotices(expectedFields, origClOrdIds);
        } else {
            assertNoNotices(origClOrdIds);
        }
    }

    private void cancelDayOrder() {
        assertResponse("F", "11=C|41=A" + BUY, "150=4");
    }

    private void reuseAfterUnseenClose(Reuse reuse) {
        blockMatcherOutput();
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(5 * MILLISECOND_NS);
        sendPendingRequest(reuse);
    }

    /** The gateway transmits requests until it notices the silence, and the matchers apply them. */
    private void blockMatcherOutput() {
        cluster.matchers.forEach(matcher -> simulator.getNetwork().blockDirection(matcher.node, primary));
    }

    private void sendPendingRequest(Reuse reuse) {
        broker.sendMessage(reuse.msgType, reuse.fields);
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("11=A").getLast()).containsPattern("\\|150=[A6E]\\|");
    }

    private void moveWithoutCopies() {
        broker.disconnect();
        primary.powerOff();
        cluster.gateways.getLast().node.start();
        moveToBackup(true);
    }
}
