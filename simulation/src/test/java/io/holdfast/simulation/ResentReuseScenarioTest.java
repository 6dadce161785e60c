package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replace K of the order OTHER gets 380=4. The broker reuses K, loses its gateway, and resends that first replace. */
class ResentReuseScenarioTest extends RestingOrderScenario {
    private static final int FIRST_USE_SEQ_NUM = 5;
    private static final String FIRST_USE = "11=K|41=OTHER" + TERMS;

    @BeforeEach
    void startVenue() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS, "150=0|37=3");
    }

    @ParameterizedTest
    @CsvSource({"G, true", "G, false", "D, true", "D, false"})
    void followsTheFirstUseIfTheMatchersHaveBothRefusals(String msgType, boolean resendsReuse) {
        startOutage();
        refuseReplace("K", "OTHER");
        refuseReuse(msgType);
        moveToBackup(false);

        broker.resendMessage(FIRST_USE_SEQ_NUM, "G", FIRST_USE);
        if (resendsReuse) {
            broker.resendMessage(FIRST_USE_SEQ_NUM + 1, msgType, formatReuse(msgType));
        }
        fillGap(FIRST_USE_SEQ_NUM + (resendsReuse ? 2 : 1));

        assertHeldCancelReaches("37=3");
    }

    @ParameterizedTest
    @CsvSource({
        "G, true, false, 102=6",
        "G, true, true, 102=6",
        "G, false, false, 102=6",
        "D, true, false, 103=6",
        "D, false, true, 103=6"
    })
    void refusesTheReuseAsADuplicateIfItsRefusalIsUnreachable(
            String msgType, boolean resendsReuse, boolean reconnects, String expectedCode) {
        cutOffPrimary();
        refuseReplace("K", "OTHER");
        refuseReuse(msgType);
        moveFromIsolatedPrimary();

        broker.resendMessage(FIRST_USE_SEQ_NUM, "G", FIRST_USE);
        if (resendsReuse) {
            broker.resendMessage(FIRST_USE_SEQ_NUM + 1, msgType, formatReuse(msgType));
            fillGap(FIRST_USE_SEQ_NUM + 2);
            assertLastMessage("11=K", expectedCode);
        } else {
            fillGap(FIRST_USE_SEQ_NUM + 1);
            assertResponse(msgType, formatReuse(msgType), expectedCode);
        }

        assertResponse("H", "11=K" + BUY, "150=I|37=3|39=0");
        assertResponse("D", "11=K" + TERMS, "150=8|103=6");
        if (reconnects) {
            logOn(true, false);
        }
        cluster.matchers.forEach(matcher -> matcher.node.pause());
        assertNotices("37=3", "K");
        endOutage();
        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
        assertLastMessage("11=CANCEL-K", "150=4|37=3");
    }

    @Test
    void followsTheFirstUseOnceBothRefusalsAreReachableAgain() {
        cutOffPrimary();
        refuseReplace("K", "OTHER");
        refuseReuse("G");
        moveFromIsolatedPrimary();
        resendReplaces(FIRST_USE, formatReuse("G"));
        endOutage();
        simulator.runFor(5 * SECOND_NS);

        assertResponse("F", "11=C|41=K" + BUY, "150=4|37=3");
    }

    @ParameterizedTest
    @CsvSource({"'', 150=8|103=6|39=0", "97=Y|, 150=I|37=3"})
    void keepsTheOrderOfAResentReplaceAfterADuplicate(String possResendField, String expectedFields) {
        startOutage();
        refuseReplace("K", "OTHER");
        moveToBackup(false);
        resendReplaces(FIRST_USE);

        broker.sendMessage("D", possResendField + "11=K" + TERMS);
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=K", expectedFields);
        assertHeldCancelReaches("37=3");
    }

    @Test
    void ignoresALateRefusalOfAClOrdIdThatAResendHasUsedUp() {
        cutOffPrimary();
        refuseReplace("K", "OTHER");
        refuseReuse("G");
        refuseReuse("D");
        moveFromIsolatedPrimary();

        broker.resendMessage(FIRST_USE_SEQ_NUM, "4", "123=Y|36=" + (FIRST_USE_SEQ_NUM + 1));
        broker.resendMessage(FIRST_USE_SEQ_NUM + 1, "G", formatReuse("G"));
        broker.resendMessage(FIRST_USE_SEQ_NUM + 2, "D", formatReuse("D"));
        fillGap(FIRST_USE_SEQ_NUM + 3);
        endOutage();
        simulator.runFor(5 * SECOND_NS);

        assertHeldCancelReaches("37=1");
    }

    @Test
    void keepsAClOrdIdWhoseReuseNamedTheSameOrderThroughAnotherReusedClOrdId() {
        startOutage();
        refuseReplace("K", "OTHER");
        refuseReplace("L", "OTHER");
        refuseReplace("K", "L");
        refuseReplace("L", "X");
        moveToBackup(false);

        resendReplaces(FIRST_USE, "11=L|41=OTHER" + TERMS, "11=K|41=L" + TERMS, "11=L|41=X" + TERMS);

        assertHeldCancelReaches("37=3");
        assertLastMessage("11=K", "102=6|37=3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAClOrdIdThatWasReusedForTheSameOrder(boolean isPrimaryIsolated) {
        if (isPrimaryIsolated) {
            cutOffPrimary();
        }
        startOutage();
        refuseReplace("K", "OTHER");
        refuseReplace("K", "OTHER");
        moveToBackup(false);

        resendReplaces(FIRST_USE, FIRST_USE);

        assertHeldCancelReaches("37=3");
    }

    @Test
    void keepsTheOrderOfAReplaceThatNamedTheFirstUse() {
        startOutage();
        refuseReplace("K", "OTHER");
        refuseReplace("Z", "K");
        refuseReuse("G");
        moveToBackup(false);

        broker.resendMessage(FIRST_USE_SEQ_NUM, "G", FIRST_USE);
        broker.resendMessage(FIRST_USE_SEQ_NUM + 1, "G", "11=Z|41=K" + TERMS);
        broker.resendMessage(FIRST_USE_SEQ_NUM + 2, "G", formatReuse("G"));
        fillGap(FIRST_USE_SEQ_NUM + 3);

        assertLastMessage("11=Z", "35=9|37=3|41=OTHER");
        assertResponse("H", "11=Z" + BUY, "150=I|37=3");
        assertHeldCancelReaches("37=3");
    }

    @Test
    void refusesAResentCancelOnceIfOnlyAnUnreachableGatewayHasTheRefusal() {
        cutOffPrimary();
        refuseReplace("K", "OTHER");
        assertNotices("37=3", "K");
        moveFromIsolatedPrimary();

        broker.resendMessage(FIRST_USE_SEQ_NUM, "4", "123=Y|36=" + (FIRST_USE_SEQ_NUM + 1));
        broker.resendMessage(FIRST_USE_SEQ_NUM + 1, "F", "11=CANCEL-K|41=K" + BUY);
        fillGap(FIRST_USE_SEQ_NUM + 2);
        endOutage();

        assertResponse("H", "11=K" + BUY, "150=I|37=3|39=0");
        assertThat(broker.listMessages("11=CANCEL-K"))
                .singleElement()
                .asString()
                .contains("|35=9|", "|102=1|");
        KnownIssue.expectFailure(
                "the order of the notice",
                () -> assertThat(broker.listMessages("11=CANCEL-K").getFirst())
                        .as("the order of the notice")
                        .contains("|37=3|"));
    }

    @Test
    void resolvesAGapFilledChainOnceItsRefusalsAreReachableAgain() {
        refuseChainAndRestartPrimary(/* resendsLastReplace= */ false);

        assertHeldCancelReaches("37=1");
    }

    @Test
    void resolvesAResentReplaceOnceItsPredecessorsRefusalIsReachableAgain() {
        refuseChainAndRestartPrimary(/* resendsLastReplace= */ true);

        assertHeldCancelReaches("37=1");
    }

    @Test
    void cancelsNoOrderIfTheResentFirstUseNamedNoOrder() {
        cutOffPrimary();
        refuseReplace("K", "UNKNOWN");
        refuseReuse("G");
        moveFromIsolatedPrimary();
        resendReplaces("11=K|41=UNKNOWN" + TERMS);
        endOutage();
        simulator.runFor(5 * SECOND_NS);

        assertHeldCancelReaches("37=NONE");
    }

    /** The reuse is an accepted order, or one whose price is off the tick. */
    @ParameterizedTest
    @CsvSource({"4, 150=0", "4.001, 150=8"})
    void cancelsTheOrderOfItsNoticeAfterAReuseHasOvertakenTheRefusal(String price, String expectedFields) {
        cutOffPrimary();
        refuseReplace("K", "OTHER");
        assertNotices("37=3", "K");
        moveFromIsolatedPrimary();
        fillGap(FIRST_USE_SEQ_NUM);
        assertResponse("D", "11=K" + BUY + "|38=1|40=2|44=" + price, expectedFields);

        endOutage();
        simulator.runFor(5 * SECOND_NS);

        assertLastMessage("11=CANCEL-K", "150=4|37=3");
    }

    private static String formatReuse(String msgType) {
        return (msgType.equals("G") ? "11=K|41=X" : "11=K") + TERMS;
    }

    private void refuseReuse(String msgType) {
        int seqNum = broker.getNextSeqNum();
        broker.sendMessage(msgType, formatReuse(msgType));
        simulator.runFor(2 * SECOND_NS);
        assertLastMessage("35=j", "380=4|45=" + seqNum);
    }

    private void refuseChainAndRestartPrimary(boolean resendsLastReplace) {
        cutOffPrimary();
        refuseReplace("L", "X");
        refuseReplace("K", "L");
        moveFromIsolatedPrimary();
        broker.resendMessage(FIRST_USE_SEQ_NUM, "4", "123=Y|36=" + (FIRST_USE_SEQ_NUM + 1));
        if (resendsLastReplace) {
            broker.resendMessage(FIRST_USE_SEQ_NUM + 1, "G", "11=K|41=L" + TERMS);
        }
        fillGap(FIRST_USE_SEQ_NUM + (resendsLastReplace ? 2 : 1));
        endOutage();
        simulator.runFor(5 * SECOND_NS);
    }

    private void moveFromIsolatedPrimary() {
        broker.disconnect();
        primary.powerOff();
        simulator.runFor(20 * SECOND_NS);
        logOn(true, false);
    }

    private void resendReplaces(String... replaces) {
        for (int index = 0; index < replaces.length; index++) {
            broker.resendMessage(FIRST_USE_SEQ_NUM + index, "G", replaces[index]);
        }
        fillGap(FIRST_USE_SEQ_NUM + replaces.length);
    }

    private void fillGap(int seqNum) {
        broker.resendMessage(seqNum, "4", "123=Y|36=" + broker.getNextSeqNum());
        simulator.runFor(SECOND_NS);
    }

    private void assertHeldCancelReaches(String expectedOrder) {
        startOutage();
        assertNotices(expectedOrder, "K");
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=CANCEL-K", expectedOrder + (expectedOrder.equals("37=NONE") ? "|35=9" : "|150=4"));
    }
}
