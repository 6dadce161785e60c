package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests name the order X by a superseded or a refused ClOrdID. */
class ClOrdIdChainScenarioTest extends RestingOrderScenario {
    /** What happens between the use of a ClOrdID and the request that names it. */
    enum Event {
        NONE,
        LONG_DELAY,
        MANY_ORDERS,
        RECONNECT,
        RESET,
        GATEWAY_RESTART,
        MOVE,
        CLOSE_AND_RECONNECT
    }

    @ParameterizedTest
    @EnumSource
    void reachesTheOrderThroughReplacesThatGotBusinessRejects(Event event) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y1", "X");
        refuseReplace("Y2", "Y1");
        endOutage();

        applyEvent(event);

        assertResponse("H", "11=Y2" + BUY, "150=I|39=1|" + OPEN_STATE);
        assertResponse("G", "11=Z|41=Y1" + TERMS, "150=5|41=X|" + OPEN_STATE);
        assertResponse("F", "11=C|41=Y2" + BUY, "150=4|37=1|41=Z");
        assertResponse("F", "11=D|41=Y1" + BUY, "35=9|37=1|39=4|41=C");
    }

    @ParameterizedTest
    @EnumSource
    void showsTheOrderInThePendingNoticeForEachOfItsClOrdIds(Event event) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y", "X");
        endOutage();
        extendChain(600);
        applyEvent(event);

        startOutage();

        assertNotices(OPEN_STATE, "X", "Y", "ACCEPTED0", "ACCEPTED300", "ACCEPTED599", "REJECTED0", "REJECTED599");
        assertNotices(OPEN_STATE, "CANCEL-X");
    }

    @ParameterizedTest
    @EnumSource(names = {"LONG_DELAY", "RECONNECT", "GATEWAY_RESTART", "MOVE"})
    void showsAFinishedOrderInThePendingNotice(Event event) {
        startVenue(ClusterVersion.LATEST);
        assertResponse("G", "11=Y|41=X" + TERMS, "150=5");
        assertResponse("F", "11=C|41=Y" + BUY, "150=4");
        applyEvent(event);

        startOutage();

        assertNotices("37=1|14=30|151=0", "X", "Y", "C");
        assertNotices("37=2|14=30|151=0", "SELL");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAResentCancelAfterTheRefusalIsReplayedFromTheJournal(boolean movesToBackup) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y", "X");
        primary.pause();
        broker.sendMessage("F", "11=C|41=Y" + BUY);
        simulator.runFor(SECOND_NS);
        broker.disconnect();
        primary.powerOff();
        endOutage();

        logOn(movesToBackup, false);
        broker.resendMessage(5, "F", "11=C|41=Y" + BUY);
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=C", "150=4|37=1|41=X");
    }

    @Test
    void appliesAResentCancelToTheFirstUseOfARefusedClOrdId() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS, "150=0|37=3");
        startOutage();
        refuseReplace("K", "OTHER");
        refuseReplace("K", "X");
        primary.pause();
        broker.sendMessage("F", "11=C|41=K" + BUY);
        simulator.runFor(SECOND_NS);
        moveToBackup(false);

        broker.resendMessage(5, "G", "11=K|41=OTHER" + TERMS);
        broker.resendMessage(6, "G", "11=K|41=X" + TERMS);
        broker.resendMessage(7, "F", "11=C|41=K" + BUY);
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("35=9"))
                .map(message -> SessionVenue.getField(message, 102))
                .containsExactly("99", "6");
        assertLastMessage("11=C", "150=4|37=3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsARefusedClOrdIdThatAResendHasDuplicated(boolean isAfterReset) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("K", "X");
        endOutage();
        logOn(false, isAfterReset);
        int reuseSeqNum = broker.getNextSeqNum();
        broker.setNextSeqNum(reuseSeqNum + 1);
        logOn(true, false);

        broker.resendMessage(reuseSeqNum, "G", "11=K|41=UNKNOWN" + TERMS);
        broker.resendMessage(reuseSeqNum + 1, "4", "123=Y|36=" + broker.getNextSeqNum());

        assertResponse("H", "11=K" + BUY, "150=I|" + OPEN_STATE);
        assertLastMessage("35=9", "11=K|102=6");
        startOutage();
        assertNotices(OPEN_STATE, "K");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void keepsARefusedClOrdIdWithoutAnOrderAfterAResend(int resentSeqNum) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("K", "UNKNOWN");
        refuseReplace("K", "X");
        moveToBackup(false);

        for (int seqNum = 4; seqNum < broker.getNextSeqNum(); seqNum++) {
            if (seqNum == resentSeqNum) {
                broker.resendMessage(seqNum, "G", "11=K|41=UNKNOWN" + TERMS);
            } else {
                broker.resendMessage(seqNum, "4", "123=Y|36=" + (seqNum + 1));
            }
        }

        assertResponse("F", "11=C|41=K" + BUY, "35=9|37=NONE");
    }

    @Test
    void usesUpTheClOrdIdOfARefusedReplace() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS, "150=0|37=3");
        startOutage();
        refuseReplace("Y1", "X");
        refuseReplace("Y2", "X");
        refuseReplace("Y2", "OTHER");
        refuseReplace("Y3", "X");
        endOutage();

        assertResponse("D", "11=Y1" + TERMS, "150=8|103=6|39=1");
        assertResponse("H", "11=Y2" + BUY, "150=I|37=1");
        applyEvent(Event.MOVE);
        startOutage();
        refuseReplace("Y3", "OTHER");

        assertNotices(OPEN_STATE, "Y1", "Y2", "Y3");
    }

    @Test
    void keepsAClOrdIdWithItsOrderWhenADuplicateIsRefused() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS, "150=0");
        startOutage();

        refuseReplace("X", "OTHER");

        assertNotices(OPEN_STATE, "X");
        endOutage();
        assertResponse("H", "11=X" + BUY, "150=I|37=1|39=4");
    }

    @Test
    void leadsNoClOrdIdOfAnEarlierDayToALaterOrder() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("G", "11=Y|41=X" + TERMS, "150=5");
        assertResponse("F", "11=C|41=Y" + BUY, "150=4");
        closeDay();
        assertResponse("D", "11=Y" + TERMS, "150=0|37=4");
        startOutage();
        refuseReplace("C", "Y");

        assertNotices("37=NONE", "X");
        assertNotices("37=4|151=200", "C");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesALateRefusalOnlyToTheOrderThatItNamed(boolean reusesClOrdId) {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y", "X");
        moveToBackup(true);
        if (reusesClOrdId) {
            assertResponse("F", "11=C|41=X" + BUY, "150=4");
            closeDay();
            assertResponse("D", "11=X" + TERMS, "150=0");
        }

        endOutage();

        assertResponse("H", "11=Y" + BUY, reusesClOrdId ? "150=I|37=NONE|103=5" : "150=I|" + OPEN_STATE);
    }

    @Test
    void ignoresALateRefusalOfADuplicateThatACloseHasFreed() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=DAY" + TERMS.replace("59=1", "59=0"), "150=0");
        startOutage();
        refuseReplace("DAY", "X");
        broker.disconnect();
        primary.powerOff();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(20 * SECOND_NS);
        closeDay();

        endOutage();
        logOn(false, false);

        assertResponse("H", "11=DAY" + BUY, "150=I|37=NONE|103=5");
    }

    @Test
    void appliesALateRefusalToAFinishedOrderThatItsGatewayDidNotKnow() {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        assertNotices(OPEN_STATE, "X");
        endOutage();
        addFinishedOrders(2000);
        logOn(false, false);
        startOutage();
        refuseReplace("Y", "CANCEL-X");
        moveToBackup(true);

        endOutage();

        assertResponse("H", "11=Y" + BUY, "150=I|37=1|39=4");
    }

    @Test
    void keepsARefusedReplaceWithItsOrderWhenAnotherTakesTheClOrdIdOfAFinishedOrder() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS, "150=0|37=3");
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        startOutage();

        refuseReplace("BEFORE", "X");
        refuseReplace("X", "OTHER");
        refuseReplace("AFTER", "X");

        assertNotices("37=1|151=0", "BEFORE");
        endOutage();
        assertResponse("H", "11=BEFORE" + BUY, "150=I|37=1");
        assertResponse("H", "11=AFTER" + BUY, "150=I|37=1");
    }

    @Test
    void leadsAResentReplaceToNoOrderThroughTheClOrdIdOfALaterCancel() {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y", "CANCEL-X");
        assertNotices(OPEN_STATE, "X");
        refuseReplace("Z", "CANCEL-X");
        moveToBackup(false);

        broker.resendMessage(4, "G", "11=Y|41=CANCEL-X" + TERMS);
        broker.resendMessage(5, "4", "123=Y|36=6");
        broker.resendMessage(6, "G", "11=Z|41=CANCEL-X" + TERMS);
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=Y", "35=9|37=NONE");
        assertLastMessage("11=Z", "35=9|37=1|39=4");
    }

    @Test
    void appliesTheCopiesOfRefusalsBeforeTheNextLogon() {
        startVenue(ClusterVersion.LATEST);
        startOutage();
        refuseReplace("Y1", "X");
        refuseReplace("Y2", "Y1");

        moveToBackup(true);

        assertResponse("F", "11=C|41=Y2" + BUY, "150=4|37=1|41=X");
    }

    @Test
    void keepsTheClOrdIdsOfAFinishedOrderWhenAnOutageReusesThem() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("D", "11=OTHER" + TERMS.replace("59=1", "59=0"), "150=0|37=3");
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        startOutage();

        refuseReplace("X", "OTHER");
        assertResponse("F", "11=C|41=OTHER" + BUY, "150=6|37=3");

        assertNotices("37=1|14=30|151=0", "X", "C");
        endOutage();
        assertResponse("H", "11=OTHER" + BUY, "150=I|37=3|39=0");
    }

    @ParameterizedTest
    @EnumSource(names = {"MANY_ORDERS", "MOVE"})
    void showsTheFirstFinishedOrderOfTheDayInThePendingNotice(Event event) {
        startVenue(ClusterVersion.LATEST);
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        addFinishedOrders(2000);
        applyEvent(event);
        simulator.runFor(2 * SECOND_NS);

        startOutage();

        assertNotices("37=1|14=30|151=0", "X", "C");
    }

    @Test
    void showsTheFirstFinishedOrderOfTheDayRightAfterTheLogonReply() {
        startVenue(ClusterVersion.LATEST);
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        addFinishedOrders(2000);
        logOn(true, false);
        startOutage();

        assertNotices("37=1|14=30|151=0", "X", "C");
    }

    @Test
    void sendsNoNoticeForAFinishedOrderThatExceededTheGatewaysBudget() {
        primary.setMaxHeapBytes(1 << 20);
        startVenue(ClusterVersion.LATEST);
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        addFinishedOrders(20_000);
        startOutage();

        broker.sendMessage("F", "11=LATE|41=X" + BUY);
        broker.sendMessage("D", "11=REFUSED" + TERMS);
        assertNotices("37=NONE|39=6", "REFUSED");
        endOutage();

        assertResponse("H", "11=X" + BUY, "150=I|37=1");
        assertThat(broker.listMessages("11=LATE")).singleElement().asString().contains("|35=9|", "|37=1|");
    }

    @Test
    void keepsTheClOrdIdsFromBeforeAnUpgrade() {
        startVenue(ClusterVersion.V4);
        extendChain(600);
        startOutage();
        refuseReplace("Y", "X");
        endOutage();
        applyEvent(Event.LONG_DELAY);
        assertResponse("G", "11=Z|41=Y" + TERMS, "150=5|" + OPEN_STATE);

        broker.disconnect();
        for (ClusterMember member : cluster.members) {
            member.node.kill();
            member.setMaxClusterVersion(ClusterVersion.LATEST);
        }
        endOutage();
        simulator.runFor(20 * SECOND_NS);
        logOn(false, false);
        startOutage();

        assertNotices(OPEN_STATE, "X", "ACCEPTED0", "REJECTED0", "Z");
    }

    @Test
    void loadsTheDaysEarlierOrdersOnceAnUpgradeIsActive() {
        startVenue(ClusterVersion.V4);
        assertResponse("G", "11=Y|41=X" + TERMS, "150=5");
        broker.disconnect();
        cluster.gateways.forEach(this::upgradeNode);
        logOn(false, false);
        cluster.matchers.forEach(this::upgradeNode);

        assertResponse("F", "11=C|37=2|55=SYM0|54=2", "35=9|37=2|39=2");
        startOutage();
        assertNotices("37=2|14=30|151=0", "SELL");
        assertNotices(OPEN_STATE, "X");
    }

    private void upgradeNode(ClusterMember member) {
        member.node.kill();
        member.setMaxClusterVersion(ClusterVersion.V5);
        endOutage();
        simulator.runFor(SECOND_NS);
    }

    private void applyEvent(Event event) {
        switch (event) {
            case NONE -> {}
            case LONG_DELAY -> {
                for (int count = 0; count < 10; count++) {
                    broker.sendMessage("1", "112=T");
                    simulator.runFor(20 * SECOND_NS);
                }
            }
            case MANY_ORDERS -> {
                simulator.runFor(3 * SECOND_NS);
                for (int index = 0; index < 20_000; index++) {
                    broker.sendMessage("D", "11=RESTING" + index + TERMS);
                    simulator.runFor(SECOND_NS / 10_000);
                }
                simulator.runFor(SECOND_NS);
            }
            case RECONNECT -> logOn(false, false);
            case RESET -> logOn(false, true);
            case GATEWAY_RESTART -> {
                broker.disconnect();
                primary.powerOff();
                endOutage();
                logOn(false, false);
            }
            case MOVE -> logOn(true, false);
            case CLOSE_AND_RECONNECT -> {
                closeDay();
                logOn(false, false);
            }
        }
    }

    private void extendChain(int replaceCount) {
        for (int index = 0; index < replaceCount; index++) {
            broker.sendMessage("G", "11=ACCEPTED" + index + "|41=X" + TERMS);
            broker.sendMessage("G", "11=REJECTED" + index + "|41=X" + TERMS.replace("54=1", "54=2"));
        }
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("150=5")).hasSize(replaceCount);
        assertThat(broker.listMessages("35=9")).hasSize(replaceCount);
    }
}
