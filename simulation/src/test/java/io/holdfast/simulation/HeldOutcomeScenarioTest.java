package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The GTC orders 1, P and Q rest with the OrderIDs 1, 2 and 3, and the broker's next MsgSeqNum is 5. Only the session's
 * gateway runs, so it has the only copy of each request that it holds.
 */
class HeldOutcomeScenarioTest {
    private static final String INSTRUMENT = "|55=SYM0|54=1";
    private static final String TERMS = INSTRUMENT + "|40=2|44=5|59=1";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final SimulatedNode origin = cluster.gateways.getFirst().node;
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    @BeforeEach
    void openOrdersAndStopAllOtherNodes() {
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        List.of("1", "P", "Q").forEach(clOrdId -> broker.sendMessage("D", "11=" + clOrdId + "|38=100" + TERMS));
        stopOtherNodes();
    }

    @Test
    void cancelsNothingAfterTheResendOfADuplicateCancelWasRejected() {
        holdRequest("F", "11=P|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(false);
        broker.resendMessage(5, "F", "11=P|41=1" + INSTRUMENT);

        restartOrigin();

        assertThat(broker.listMessages("35=9")).singleElement().asString().contains("|102=6|");
        assertThat(broker.listMessages("150=4")).isEmpty();
    }

    @Test
    void answersGapFilledDuplicates() {
        holdRequest("F", "11=P|41=1" + INSTRUMENT, "150=6");
        holdRequest("D", "97=Y|11=Q|38=100" + TERMS, "150=A");
        failOver();
        logOnAtBackup(false);
        broker.resendMessage(5, "4", "123=Y|36=8");

        restartOrigin();

        assertThat(broker.listMessages("35=9")).singleElement().asString().contains("|11=P|", "|102=6|");
        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|11=Q|", "|39=0|");
        assertThat(broker.listMessages("150=4")).isEmpty();
    }

    @Test
    void answersACancelThatIsGapFilledBehindAResentOneAfterAClose() {
        holdRequest("F", "11=C1|41=1" + INSTRUMENT, "150=6");
        holdRequest("F", "11=C2|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(false);
        broker.resendMessage(5, "F", "11=C1|41=1" + INSTRUMENT);
        broker.resendMessage(6, "4", "123=Y|36=8");
        closeDay();

        restartOrigin();

        assertThat(broker.listMessages("11=C1")).singleElement().asString().contains("|150=4|");
        assertThat(broker.listMessages("11=C2")).singleElement().asString().contains("|35=9|");
    }

    @Test
    void sparesAnotherOrderThatTookTheOrigClOrdIdAfterAClose() {
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(true);
        broker.sendMessage("F", "11=D|41=1" + INSTRUMENT);
        closeDay();
        broker.sendMessage("G", "11=1|41=P|38=200" + TERMS);

        restartOrigin();

        assertThat(broker.listMessages("150=5")).hasSize(1);
        assertThat(broker.listMessages("150=4")).singleElement().asString().contains("|11=D|");
        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|35=9|", "|37=NONE|");
    }

    @Test
    void rejectsACancelThatAReplaceHasOvertaken() {
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(true);
        broker.sendMessage("G", "11=R|41=1|38=300" + TERMS);

        restartOrigin();

        assertThat(broker.listMessages("150=4")).isEmpty();
        assertThat(broker.listMessages("11=C"))
                .singleElement()
                .asString()
                .contains("|35=9|", "|37=1|", "|39=0|", "|41=R|", "|102=99|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsItsOrderAlthoughTheNextDayHasReusedItsClOrdId(boolean isCloseBeforeLogon) {
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();
        if (isCloseBeforeLogon) {
            closeDay();
            logOnAtBackup(true);
        } else {
            logOnAtBackup(true);
            closeDay();
        }
        broker.sendMessage("G", "11=C|41=P|38=200" + TERMS);

        restartOrigin();

        assertThat(broker.listMessages("150=4")).singleElement().asString().contains("|37=1|", "|11=C|", "|41=1|");
        assertThat(broker.listMessages("35=9")).isEmpty();
    }

    @Test
    void cancelsTheOrderOfItsNoticeAlthoughTheCloseHasFreedItsOrigClOrdId() {
        holdRequest("G", "97=Y|11=R|41=P|38=200" + TERMS, "150=E");
        holdRequest("F", "11=C|41=R" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(true);
        closeDay();

        restartOrigin();

        assertThat(broker.listMessages("11=R")).singleElement().asString().contains("|35=9|");
        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=4|", "|37=2|");
    }

    @Test
    void rejectsADuplicateOfASupersededClOrdIdAfterAClose() {
        listOtherNodes().forEach(SimulatedNode::start);
        cluster.waitUntilLive();
        broker.sendMessage("G", "11=R|41=P|38=200" + TERMS);
        stopOtherNodes();
        holdRequest("F", "11=P|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(true);
        closeDay();

        restartOrigin();

        assertThat(broker.listMessages("35=9")).singleElement().asString().contains("|37=1|", "|102=6|");
        assertThat(broker.listMessages("150=4")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsWithTheStateOfAFinishedOrderAlthoughTheRecordOfARefusedReplaceIsLost(boolean isOrderOfEarlierDay) {
        if (isOrderOfEarlierDay) {
            listOtherNodes().forEach(SimulatedNode::start);
            cluster.waitUntilLive();
            closeDay();
            stopOtherNodes();
        }
        listOtherNodes().getLast().start();
        holdRequest("G", "11=R|41=1|38=200" + TERMS, "380=4");
        holdRequest("F", "11=C1|41=1" + INSTRUMENT, "150=6");
        holdRequest("F", "11=C2|41=R" + INSTRUMENT, "150=6");
        failOver();

        logOnAtBackup(true);
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("11=C2")).singleElement().asString().contains("|35=9|", "|37=1|", "|39=4|");
    }

    @Test
    void sendsNoNoticeForAResendWhoseCopyWasAnswered() {
        listOtherNodes().getLast().start();
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(false);
        simulator.runFor(SECOND_NS);
        cluster.matchers.forEach(matcher -> matcher.node.kill());

        broker.resendMessage(5, "F", "11=C|41=1" + INSTRUMENT);
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=4|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoNoticeForAResendWhoseOvertakenCopyWasAnswered(boolean isResentOnLaterConnection) {
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        origin.pause();
        broker.sendMessage("F", "11=D|41=P" + INSTRUMENT);
        simulator.runFor(SECOND_NS);
        failOver();
        logOnAtBackup(false);
        restartOrigin();
        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=4|");
        if (isResentOnLaterConnection) {
            broker.disconnect();
            simulator.runFor(SECOND_NS);
            logOnAtBackup(false);
        }
        cluster.matchers.forEach(matcher -> matcher.node.kill());

        broker.resendMessage(5, "F", "11=C|41=1" + INSTRUMENT);
        broker.resendMessage(6, "F", "11=D|41=P" + INSTRUMENT);
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("150=6")).singleElement().asString().contains("|11=D|");
    }

    @Test
    void dropsALateCopyWhoseNoticeTheIntactJournalLacks() {
        SimulatedNode holder = listOtherNodes().getLast();
        holder.start();
        simulator.runFor(SECOND_NS);
        origin.getDisk().getFaults().hangOperations("", DiskOperation.WRITE);
        broker.sendMessage("F", "11=C|41=1" + INSTRUMENT);
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("11=C")).isEmpty();
        broker.disconnect();
        holder.kill();
        origin.powerOff();
        origin.getDisk().getFaults().releaseOperations();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        restartOrigin();
        broker.logOn(false);
        simulator.runFor(SECOND_NS);
        broker.resendMessage(5, "4", "123=Y|36=7");

        holder.start();
        simulator.runFor(2 * SECOND_NS);
        broker.sendMessage("H", "11=1" + INSTRUMENT);
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|39=0|");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void appliesTheCopiesOfAReachableNodeBeforeTheLogonReply(int holderIndex) {
        listOtherNodes().get(holderIndex).start();
        simulator.runFor(SECOND_NS);
        for (int index = 0; index < 10_000; index++) {
            broker.sendMessage("F", "11=Q" + index + "|41=Q" + INSTRUMENT);
        }
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "11=C");
        failOver();

        logOnAtBackup(true);
        broker.sendMessage("G", "11=R|41=1|38=300" + TERMS);
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("11=R")).singleElement().asString().contains("|35=9|", "|39=4|");
        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=4|");
    }

    @Test
    void answersAResentStatusRequestWithoutTheClOrdIdOfALaterCancel() {
        listOtherNodes().getLast().start();
        holdRequest("H", "11=C" + INSTRUMENT, "380=4");
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();
        logOnAtBackup(false);

        broker.resendMessage(5, "H", "11=C" + INSTRUMENT);
        broker.resendMessage(6, "4", "123=Y|36=8");
        broker.sendMessage("H", "11=C" + INSTRUMENT);
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("150=I"))
                .satisfiesExactly(
                        earlier -> assertThat(earlier).contains("|37=NONE|"),
                        later -> assertThat(later).contains("|37=1|", "|39=4|"));
    }

    @Test
    void keepsACopyOnAGatewayThatStartsOnAnEmptyDiskDuringTheOutage() {
        SimulatedNode holder = listOtherNodes().getLast();
        holder.getDisk().wipe();
        holder.start();
        holdRequest("F", "11=C|41=1" + INSTRUMENT, "150=6");
        failOver();

        logOnAtBackup(true);
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=4|");
    }

    private void stopOtherNodes() {
        simulator.runFor(SECOND_NS);
        listOtherNodes().forEach(SimulatedNode::kill);
        simulator.runFor(SECOND_NS);
    }

    private void holdRequest(String msgType, String fields, String noticeField) {
        int noticeCount = broker.listMessages(noticeField).size();
        broker.sendMessage(msgType, fields);
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages(noticeField)).hasSize(noticeCount + 1);
    }

    private void failOver() {
        origin.kill();
        broker.disconnect();
        listOtherNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
        cluster.waitUntil("a leader exists", () -> cluster.findLeader().isPresent());
    }

    private void logOnAtBackup(boolean isReset) {
        broker.logOnAtBackup(isReset);
        cluster.waitUntil(
                "the Logon is answered", () -> !broker.listMessages("35=A").isEmpty());
    }

    private void closeDay() {
        simulator.runFor(SECOND_NS);
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);
    }

    private void restartOrigin() {
        simulator.runFor(SECOND_NS);
        origin.start();
        simulator.runFor(2 * SECOND_NS);
    }

    private List<SimulatedNode> listOtherNodes() {
        return cluster.members.stream()
                .map(member -> member.node)
                .filter(node -> !node.equals(origin))
                .toList();
    }
}
