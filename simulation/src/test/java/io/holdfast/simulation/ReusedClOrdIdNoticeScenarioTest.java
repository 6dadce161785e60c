package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A notice and its outcome have the same order, also if a ClOrdID is used again. */
class ReusedClOrdIdNoticeScenarioTest extends RestingOrderScenario {
    @BeforeEach
    void startVenue() {
        startVenue(ClusterVersion.LATEST);
    }

    @Test
    void keepsARefusedClOrdIdAfterARejectedDuplicate() {
        startOutage();
        refuseReplace("K", "X");
        endOutage();
        assertResponse("D", "11=K" + TERMS.replace("SYM0", "UNKNOWN"), "150=8|103=6");
        startOutage();

        assertCancelReachesOrder("K");
    }

    @Test
    void keepsARefusedClOrdIdAfterARefusedDuplicate() {
        startOutage();
        refuseReplace("K", "X");
        broker.sendMessage("D", "11=K" + TERMS);

        assertCancelReachesOrder("K");
    }

    @Test
    void keepsARefusedClOrdIdAcrossACloseWhileItsOrderLives() {
        startOutage();
        refuseReplace("K", "X");
        endOutage();
        closeDay();

        assertResponse("D", "11=K" + TERMS, "150=8|103=6");
        assertResponse("F", "11=C|41=K" + BUY, "150=4|37=1");
    }

    @Test
    void leavesTheClOrdIdOfARefusedOrderFree() {
        startOutage();
        broker.sendMessage("D", "11=K" + TERMS);
        simulator.runFor(2 * SECOND_NS);
        assertLastMessage("35=j", "380=4|379=K");
        endOutage();

        assertResponse("D", "11=K" + TERMS, "150=0");
    }

    @Test
    void usesUpNoClOrdIdOfTheNextDayForAReplaceOfAnExpiredOrder() {
        assertResponse("D", "11=DAY" + TERMS.replace("59=1", "59=0"), "150=0");
        cutOffPrimary();
        refuseReplace("K", "DAY");
        closeDay();
        endOutage();

        assertResponse("D", "11=K" + TERMS, "150=0");
    }

    @Test
    void describesNoOrderOfThePreviousDay() {
        closeDay();
        startOutage();
        broker.sendMessage("D", "11=SELL" + TERMS);

        assertCancelFindsNoOrder("SELL");
    }

    @Test
    void describesNoOrderWhoseLastReportHasArrivedAfterTheClose() {
        cluster.matchers.forEach(matcher -> simulator.getNetwork().blockDirection(matcher.node, primary));
        assertResponse("D", "11=K" + TERMS.replace("59=1", "59=3"), "150=A");
        closeDay();
        endOutage();
        assertResponse("H", "11=K" + BUY, "150=I|37=NONE");
        startOutage();

        assertCancelFindsNoOrder("K");
    }

    @Test
    void describesTheFirstOrderInTheNoticeOfAPossibleResend() {
        startOutage();

        broker.sendMessage("D", "97=Y|11=X" + TERMS);
        simulator.runFor(2 * SECOND_NS);

        assertLastMessage("11=X", "150=A|39=1|" + OPEN_STATE);
    }

    @Test
    void leadsAReplaceThatIsRefusedAfterAMissedCloseToItsOrder() {
        cutOffPrimary();
        closeDay();
        refuseReplace("SELL", "X");
        endOutage();
        assertResponse("H", "11=SELL" + BUY, "150=I|" + OPEN_STATE);
        startOutage();

        assertNotices(OPEN_STATE, "SELL");
    }

    @Test
    void sendsNoticesWhileARefusedDuplicateAwaitsItsCommit() {
        cutOffPrimary();
        refuseReplace("SELL", "X");
        simulator.getNetwork().healAll();
        GatewayMember gateway = cluster.gateways.getFirst();
        assertThat(simulator.runUntil(() -> gateway.hasState(NodeState.READY), SECOND_NS))
                .isTrue();
        cluster.matchers.forEach(matcher -> simulator.getNetwork().blockDirection(primary, matcher.node));

        assertCancelFindsNoOrder("UNUSED");
    }

    @Test
    void ignoresARefusedDuplicateThatIsCommittedAfterAClose() {
        cutOffPrimary();
        refuseReplace("SELL", "X");
        closeDay();
        endOutage();

        assertResponse("F", "11=C|41=SELL" + BUY, "35=9|37=NONE");
    }

    @Test
    void keepsTheDaysClOrdIdsWhenTheScheduleChanges() {
        DefineVenueEncoder command = new DefineVenueEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(1024), 0, new MessageHeaderEncoder())
                .sequenceLease(1)
                .scheduleFingerprint(1);
        SimulatedOperator.commitCommand(
                simulator, cluster.findLeader().orElseThrow(), new UnsafeBuffer(command.buffer(), 0, command.limit()));
        simulator.runFor(SECOND_NS);
        assertResponse("D", "11=DAY" + TERMS.replace("59=1", "59=0"), "150=0");
        startOutage();
        refuseReplace("SELL", "DAY");

        assertNotices("37=2|14=30|151=0", "SELL");
    }

    @Test
    void reloadsNoOrderWhoseReportsAreStillToCome() {
        broker.setReadEnabled(false);
        addFinishedOrders(3000);
        cutOffPrimary();
        broker.sendMessage("D", "11=X" + TERMS);
        simulator.runFor(1200 * Durations.MILLISECOND_NS);
        broker.sendMessage("D", "11=K|55=SYM0|54=2|38=30|40=2|44=5");
        endOutage();
        simulator.runFor(1500 * Durations.MILLISECOND_NS);
        cutOffPrimary();
        broker.setReadEnabled(true);

        assertNotices("37=NONE|14=0", "K");
    }

    @Test
    void sendsTheNoticeOfAnUnknownOrderDuringAReload() {
        addFinishedOrders(5000);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(
                        matcher.node, primary, LinkConditions.IDEAL.withDelayNs(50 * Durations.MILLISECOND_NS)));
        cutOffPrimary();
        refuseReplace("SELL", "X");
        endOutage();
        simulator.runFor(300 * Durations.MILLISECOND_NS);
        cutOffPrimary();

        assertCancelFindsNoOrder("UNUSED");
    }

    @Test
    void describesTheOrderOfItsOutcomeAfterAMissedClose() {
        cutOffPrimary();
        closeDay();
        refuseReplace("SELL", "X");
        assertNoNotices("SELL");
        endOutage();
        simulator.runFor(SECOND_NS);

        assertLastMessage("11=CANCEL-SELL", "150=4|37=1");
        startOutage();
        assertResponse("F", "11=LAST|41=SELL" + BUY, "150=6|37=1");
    }

    @Test
    void respondsToTheCancelOfADuplicateThatAMissedCloseWouldHaveAllowed() {
        cutOffPrimary();
        refuseReplace("SELL", "X");

        broker.sendMessage("F", "11=C|41=SELL" + BUY);
        simulator.runFor(2 * SECOND_NS);

        KnownIssue.expectFailure("the notice", () -> assertNotice("C", "37=2"));
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=C", "35=9|37=2");
    }

    @Test
    void sendsNoLogoutBeforeTheResponseToACancelWithoutANotice() {
        logOutAfterACancelWithoutANotice();

        endOutage();
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("56=S0").reversed().subList(0, 2))
                .satisfiesExactly(
                        logout -> assertThat(logout).contains("|35=5|"),
                        outcome -> assertThat(outcome).contains("|35=9|", "|11=C|"));
    }

    @Test
    void closesWithoutALogoutIfACancelWithoutANoticeStaysUnanswered() {
        logOutAfterACancelWithoutANotice();

        simulator.runFor(4 * SECOND_NS);

        assertThat(broker.isClosed()).isTrue();
        assertThat(broker.listMessages("35=5")).isEmpty();
    }

    private void logOutAfterACancelWithoutANotice() {
        cutOffPrimary();
        refuseReplace("SELL", "X");
        broker.allowClose();

        broker.sendMessage("F", "11=C|41=SELL" + BUY);
        broker.sendMessage("5", "58=Bye");
        simulator.runFor(3 * SECOND_NS);

        assertThat(broker.listMessages("11=C")).isEmpty();
        assertThat(broker.listMessages("35=5")).as("the Logout").isEmpty();
    }

    @Test
    void respondsToTheCancelOfAnOrderThatIsNotLoadedYet() {
        logOnAndStopLoading();

        broker.sendMessage("F", "11=C|41=SELL|55=SYM0|54=2");
        simulator.runFor(2 * SECOND_NS);

        KnownIssue.expectFailure(
                "the responses",
                () -> assertThat(broker.listMessages("11=C"))
                        .as("the responses")
                        .isNotEmpty());
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=C", "35=9|37=2");
    }

    @Test
    void respondsToTheCancelOfAnEvictedOrder() {
        evictFinishedOrders();
        cutOffPrimary();
        assertNotices(OPEN_STATE, "X");

        broker.sendMessage("F", "11=C|41=SELL|55=SYM0|54=2");
        simulator.runFor(2 * SECOND_NS);

        KnownIssue.expectFailure(
                "the responses",
                () -> assertThat(broker.listMessages("11=C"))
                        .as("the responses")
                        .isNotEmpty());
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=C", "35=9|37=2");
    }

    @Test
    void describesTheOrderOfARefusalThatWasCommittedAfterAMove() {
        cluster.gateways.getLast().node.kill();
        startOutage();
        refuseReplace("K", "X");
        primary.pause();
        cluster.gateways.getLast().node.start();
        moveToBackup(true);
        endOutage();
        simulator.runFor(SECOND_NS);

        startOutage();

        assertNotices(OPEN_STATE, "K");
    }

    @Test
    void fetchesAnEvictedOrderFromAMinority() {
        evictFinishedOrders();
        cluster.matchers.subList(0, 2).forEach(matcher -> matcher.node.kill());

        assertNotices("37=2|14=30|151=0", "SELL");
        refuseReplace("K", "IOC0");
        assertNotices(
                "37=" + SessionVenue.getField(broker.listMessages("11=IOC0").getFirst(), 37), "K");
    }

    @Test
    void cancelsNoOrderThroughTheDuplicateOfAClOrdIdThatIsNotLoadedYet() {
        assertResponse("F", "11=K|41=UNKNOWN" + BUY, "35=9");
        logOnAndStopLoading();
        broker.sendMessage("F", "11=K|41=X" + BUY);
        broker.sendMessage("F", "11=C|41=K" + BUY);
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("11=C")).noneMatch(message -> message.contains("|37=1|"));
        KnownIssue.expectFailure("the notice", () -> assertNotice("C", "41=K"));

        endOutage();

        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
        assertLastMessage("11=C", "35=9|37=NONE");
    }

    @Test
    void respondsToTheCancelOfARefusedReplaceDuringTheLoad() {
        logOnAndStopLoading();
        refuseReplace("K", "X");

        broker.sendMessage("F", "11=C|41=K" + BUY);
        simulator.runFor(2 * SECOND_NS);

        KnownIssue.expectFailure("the notice", () -> assertNotice("C", "37=1"));
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=C", "150=4|37=1");
    }

    @Test
    void withholdsOnlyTheNoticesThatFollowARequestFromALoadWithADuplicate() {
        assertResponse("F", "11=K|41=UNKNOWN" + BUY, "35=9");
        logOnAndStopLoading();
        refuseReplace("K", "X");
        endOutage();
        simulator.runFor(10 * SECOND_NS);
        startOutage();
        refuseReplace("AFTER-K", "K");
        refuseReplace("Y", "X");

        broker.sendMessage("F", "11=C|41=AFTER-K" + BUY);

        assertNotices(OPEN_STATE, "Y");
        assertThat(broker.listMessages("11=C")).noneMatch(message -> message.contains("|37=1|"));
    }

    private void assertNotice(String clOrdId, String expectedField) {
        assertThat(broker.listMessages("11=" + clOrdId))
                .as("the notice")
                .singleElement()
                .asString()
                .contains("|150=6|", "|" + expectedField + "|");
    }

    @Test
    void describesTheFirstUseOfAnEvictedClOrdIdAfterItsDuplicate() {
        evictFinishedOrders();
        cluster.matchers.subList(0, 2).forEach(matcher -> matcher.node.kill());
        simulator.runFor(SECOND_NS);
        refuseReplace("SELL", "X");

        assertNotices("37=2|14=30|151=0", "SELL");
    }

    @Test
    void describesNoOrderThroughTheDuplicateOfAnEvictedClOrdId() {
        evictFinishedOrders();
        cutOffPrimary();
        refuseReplace("UNUSED", "X");
        assertNotices(OPEN_STATE, "UNUSED");

        assertDuplicateLeadsToFirstOrder();
    }

    @Test
    void describesNoOrderThroughTheDuplicateOfAClOrdIdThatIsNotLoadedYet() {
        logOnAndStopLoading();

        assertDuplicateLeadsToFirstOrder();
    }

    @Test
    void describesNoOrderThroughTheDuplicateOfAClOrdIdThatTheLoadHadNoRoomFor() {
        evictFinishedOrders();
        logOn(false, false);
        simulator.runFor(2 * SECOND_NS);
        cutOffPrimary();
        refuseReplace("UNUSED", "X");
        assertNotices(OPEN_STATE, "UNUSED");

        assertDuplicateLeadsToFirstOrder();
    }

    @Test
    void cancelsNoEarlierOrderWithTheClOrdIdOfOneThatARecoveryHasLost() {
        MatcherMember survivor = cluster.matchers.getFirst();
        survivor.node.kill();
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        closeDay();
        assertResponse("D", "11=X" + TERMS, "150=0");
        loseDisks(cluster.matchers.subList(1, 3));
        survivor.node.start();
        simulator.runFor(SECOND_NS);
        assertNotices("151=200", "X");
        broker.disconnect();
        loseDisks(cluster.gateways);

        cluster.forgetAppliedEntries();
        cluster.allowForcedRecovery(_ -> {});
        endOutage();
        logOn(false, true);

        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
        assertLastMessage("11=CANCEL-X", "35=9|37=NONE");
    }

    @Test
    void cancelsNoEarlierOrderIfTheCopyForALostOrderArrivesBeforeTheNextClose() {
        loseOrderWhileItsCopyHolderIsDown();

        startCopyHolder();

        assertLastMessage("11=CANCEL-X", "35=9|37=NONE");
        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
    }

    @Test
    void cancelsNoEarlierOrderIfTheCopyForALostOrderArrivesAfterTheNextClose() {
        loseOrderWhileItsCopyHolderIsDown();
        closeDay();
        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);

        startCopyHolder();

        assertLastMessage("11=CANCEL-X", "35=9|37=NONE");
        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
    }

    /** Every response to the cancels of a duplicate, and of a replace that names it, must have the first order's OrderID. */
    private void assertDuplicateLeadsToFirstOrder() {
        refuseReplace("SELL", "X");
        refuseReplace("K", "SELL");
        broker.sendMessage("F", "11=C1|41=SELL|55=SYM0|54=2");
        broker.sendMessage("F", "11=C2|41=K|55=SYM0|54=2");
        simulator.runFor(2 * SECOND_NS);
        endOutage();
        simulator.runFor(SECOND_NS);

        for (String clOrdIdField : List.of("11=C1", "11=C2")) {
            assertThat(broker.listMessages(clOrdIdField))
                    .map(message -> SessionVenue.getField(message, 37))
                    .containsOnly("2");
            assertLastMessage(clOrdIdField, "35=9");
        }
    }

    /** A forced recovery loses a second order X and reopens the first. Only the stopped backup has the second one's cancel. */
    private void loseOrderWhileItsCopyHolderIsDown() {
        cluster.matchers.getFirst().node.kill();
        assertResponse("F", "11=C|41=X" + BUY, "150=4");
        closeDay();
        assertResponse("D", "11=X" + TERMS, "150=0");
        loseDisks(cluster.matchers.subList(1, 3));
        simulator.runFor(SECOND_NS);
        assertNotices("151=200", "X");
        broker.disconnect();
        loseDisks(cluster.gateways.subList(0, 1));
        cluster.gateways.getLast().node.kill();
        cluster.gateways.getLast().isInService = false;

        cluster.forgetAppliedEntries();
        cluster.allowForcedRecovery(_ -> {});
        endOutage();
        logOn(false, true);
    }

    private void startCopyHolder() {
        assertThat(broker.listMessages("11=CANCEL-X")).isEmpty();
        cluster.gateways.getLast().isInService = true;
        endOutage();
        cluster.waitUntil(
                "the outcome", () -> !broker.listMessages("11=CANCEL-X").isEmpty());
    }

    private static void loseDisks(List<? extends ClusterMember> members) {
        for (ClusterMember member : members) {
            member.node.powerOff();
            member.node.getDisk().wipe();
        }
    }

    private void logOnAndStopLoading() {
        addFinishedOrders(30_000);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(
                        matcher.node, primary, LinkConditions.IDEAL.withDelayNs(10 * Durations.MILLISECOND_NS)));
        logOn(false, false);
        cutOffPrimary();
    }

    private void evictFinishedOrders() {
        broker.disconnect();
        primary.kill();
        primary.setMaxHeapBytes(1 << 20);
        endOutage();
        logOn(false, true);
        for (int index = 0; index < 30_000; index++) {
            broker.sendMessage("D", "11=IOC" + index + TERMS.replace("59=1", "59=3"));
            if (index % 100 == 0) {
                simulator.runFor(10 * Durations.MILLISECOND_NS);
            }
        }
        simulator.runFor(2 * SECOND_NS);
    }

    private void assertCancelReachesOrder(String origClOrdId) {
        assertNotices(OPEN_STATE, origClOrdId);
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=CANCEL-" + origClOrdId, "150=4|37=1");
    }

    private void assertCancelFindsNoOrder(String origClOrdId) {
        assertNotices("37=NONE|14=0|151=0", origClOrdId);
        endOutage();
        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
        assertLastMessage("11=CANCEL-" + origClOrdId, "35=9|37=NONE");
    }
}
