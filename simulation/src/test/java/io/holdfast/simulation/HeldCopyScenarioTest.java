package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The orders O0, O1 and O2 rest, the matchers are down, and the session's gateway holds cancels. */
class HeldCopyScenarioTest {
    private static final String COPY_FILE = "held/gateway-0.v1";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, ClusterPlan.WITHOUT_ISOLATION)
                    .withDefinitions(
                            List.of(ClusterPlan.createSession(0), ClusterPlan.createSession(1)),
                            ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final SimulatedNode origin = cluster.gateways.getFirst().node;
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    @BeforeEach
    void openOrdersAndStopAllOtherNodes() {
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        for (int index = 0; index < 3; index++) {
            broker.sendMessage("D", "11=O" + index + "|55=SYM0|54=1|38=10|40=2|44=5");
        }
        simulator.runFor(SECOND_NS);
        listOtherNodes().forEach(SimulatedNode::kill);
        simulator.runFor(SECOND_NS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anyOneNodeKeepsTheCancelThroughItsOwnPowerLoss(int nodeIndex) {
        SimulatedNode holder = startNode(nodeIndex);
        holdCancel(0);
        origin.powerOff();
        holder.powerOff();

        startOtherNodes();

        waitUntilRestingOrderCount(2);
        cluster.waitUntil("the copy is deleted", () -> !holder.getDisk().hasFile(COPY_FILE));
    }

    @Test
    void keepsTheOrderOfCancelsThatAMatcherHasOnlyInPart() {
        SimulatedNode holder = startNode(0);
        holdCancel(0);
        holdCancel(1);
        origin.pause();
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);

        startOtherNodes();
        cluster.waitUntil("a leader exists", () -> cluster.findLeader().isPresent());
        simulator.runFor(300 * MILLISECOND_NS);
        origin.resume();
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("150=4"))
                .satisfiesExactly(
                        first -> assertThat(first).contains("|11=C0|"),
                        second -> assertThat(second).contains("|11=C1|"));
    }

    @Test
    void keepsTheOrderOfCancelsThatTheJournalHasOnlyInPart() {
        startNode(3);
        IntStream.range(0, 3).forEach(this::holdCancel);
        broker.disconnect();
        origin.kill();
        String journal = ScriptedVenue.readFiles(cluster.gateways.getFirst()).getOrDefault("journal", "");
        origin.getDisk().corruptByte("journal", journal.indexOf("SYM0"));

        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(false);
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("150=4"))
                .map(message -> message.replaceAll(".*\\|11=(..).*", "$1"))
                .containsExactly("C0", "C1", "C2");
    }

    @Test
    void keepsTheOrderOfADamagedJournalWhileItsCopiesAreUnreachable() {
        SimulatedNode holder = startNode(3);
        IntStream.range(0, 3).forEach(this::holdCancel);
        broker.disconnect();
        origin.kill();
        holder.kill();
        String journal = ScriptedVenue.readFiles(cluster.gateways.getFirst()).getOrDefault("journal", "");
        origin.getDisk().corruptByte("journal", journal.indexOf("SYM0"));

        origin.start();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(15 * SECOND_NS);
        holder.start();
        waitUntilRestingOrderCount(0);
        broker.logOn(true);

        assertOutcomes("C0", "C1", "C2");
    }

    @Test
    void keepsTheOrderOfTheReserveFileAfterTheJournalIsLost() {
        restartWithReserveFileOnly(/* isDiskFull= */ false);

        assertOutcomes("C0", "C1", "C2");
    }

    @Test
    void keepsTheOrderOfTheReserveFileAfterTheJournalIsLostIfTheDiskStaysFull() {
        restartWithReserveFileOnly(/* isDiskFull= */ true);

        assertOutcomes("C0", "C1", "C2");
    }

    @Test
    void keepsTheOrderOfManyBatchesOfADamagedJournalThatOnlyTheMatchersCanStore() {
        SimulatedNode holder = startNode(3);
        holdCancel(0);
        holder.kill();
        IntStream.range(0, 500).forEach(index -> broker.sendMessage("F", "11=U" + index + "|41=X|55=SYM0|54=1"));
        broker.sendMessage("F", "11=C1|41=O1|55=SYM0|54=1");
        broker.sendMessage("F", "11=C2|41=O2|55=SYM0|54=1");
        simulator.runFor(2 * SECOND_NS);
        destroyFirstCancelInJournal();
        origin.getDisk().setFull(true);

        origin.start();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(10 * SECOND_NS);
        origin.powerOff();
        origin.getDisk().wipe();
        cluster.repairAll();
        waitUntilRestingOrderCount(0);
        broker.logOn(true);

        assertOutcomes("C0", "C1", "C2");
        assertThat(broker.listMessages("35=9")).hasSize(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {SessionVenue.PRIMARY, SessionVenue.BACKUP})
    void appliesTheCancelsAfterADestroyedOneWithoutACopyBeforeTheLogonReply(boolean isAtBackup) {
        IntStream.range(0, 3).forEach(this::holdCancel);
        destroyFirstCancelInJournal();
        cluster.repairAll();
        cluster.waitUntilLive();
        simulator.runFor(SECOND_NS);
        origin.powerOff();
        cluster.repairAll();
        cluster.waitUntilLive();

        broker.tryLogOn(isAtBackup, 1, "141=Y");
        broker.sendMessage("H", "11=O2|55=SYM0|54=1");

        assertOutcomes("C1", "C2");
        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|39=4|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesTheCancelsAfterADestroyedOneWithoutALogonOnceEveryNodeIsUp(boolean isGatewayStartedLast) {
        IntStream.range(0, 3).forEach(this::holdCancel);
        destroyFirstCancelInJournal();
        if (isGatewayStartedLast) {
            startOtherNodes();
            simulator.runFor(5 * SECOND_NS);
        }

        cluster.repairAll();

        waitUntilRestingOrderCount(1);
        broker.logOn(true);
        assertOutcomes("C1", "C2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void defersTheCancelsAfterADestroyedOneUntilTheLastNodeIsUpAlsoAcrossARestart(int nodeIndex) {
        IntStream.range(0, 3).forEach(this::holdCancel);
        destroyFirstCancelInJournal();
        startOtherNodes();
        simulator.runFor(5 * SECOND_NS);
        listOtherNodes().get(nodeIndex).kill();
        origin.start();
        simulator.runFor(15 * SECOND_NS);
        origin.powerOff();
        origin.start();
        simulator.runFor(15 * SECOND_NS);
        assertThat(cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .isEqualTo(3);

        startNode(nodeIndex);

        waitUntilRestingOrderCount(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void appliesTheEarliestCopyOnAnyNodeFirstAfterADestroyedCancel(int nodeIndex) {
        SimulatedNode holder = startNode(nodeIndex);
        holdCancel(0);
        holdCancel(1);
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);
        holdCancel(2);
        destroyFirstCancelInJournal();
        String journal = ScriptedVenue.readFiles(cluster.gateways.getFirst()).getOrDefault("journal", "");
        origin.getDisk().corruptByte("journal", journal.indexOf("SYM0"));

        cluster.repairAll();

        waitUntilRestingOrderCount(1);
        broker.logOn(true);
        assertOutcomes("C1", "C2");
    }

    @Test
    void submitsTheCancelsAfterADestroyedOneIfTheDiskHasNoRoomForTheirCopies() {
        IntStream.range(0, 3).forEach(this::holdCancel);
        destroyFirstCancelInJournal();
        origin.start();
        origin.getDisk().setFull(true);

        startOtherNodes();

        waitUntilRestingOrderCount(1);
    }

    @Test
    void copiesEarlierCancelsToANodeThatStartsLater() {
        holdCancel(0);
        startNode(0);
        origin.powerOff();

        startOtherNodes();

        waitUntilRestingOrderCount(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesAnyBacklogToANodeThatStartsLater(boolean isGatewayRestarted) {
        holdLargeBacklog();
        if (isGatewayRestarted) {
            origin.kill();
            origin.start();
        }
        startNode(3);
        simulator.runFor(3 * SECOND_NS);
        origin.powerOff();

        startOtherNodes();

        waitUntilRestingOrderCount(1);
    }

    @Test
    void copiesABacklogThatASlowLeaderHasYetToCommit() {
        holdLargeBacklog();
        cluster.matchers.forEach(matcher -> matcher.setApplyCost(2 * MILLISECOND_NS));
        origin.pause();
        startOtherNodes();
        cluster.waitUntil("a leader exists", () -> cluster.findLeader().isPresent());
        origin.resume();
        simulator.runFor(3 * SECOND_NS);
        assertThat(cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .isEqualTo(2);
        origin.powerOff();
        origin.getDisk().wipe();

        cluster.matchers.forEach(matcher -> matcher.setApplyCost(0));
        cluster.repairAll();

        waitUntilRestingOrderCount(1);
    }

    @Test
    void copiesNoRefusalThatWouldOvertakeTheCancelOfAClosedConnection() {
        broker.sendMessage("F", "11=C0|41=O0|55=SYM0|54=1");
        broker.sendMessage("G", "11=R|41=O1|55=SYM0|54=1|38=5|40=2|44=5");
        simulator.runFor(100 * MILLISECOND_NS);
        broker.closeConnection();
        simulator.runFor(2 * SECOND_NS);
        origin.kill();
        origin.start();
        startNode(3);
        simulator.runFor(SECOND_NS);
        origin.pause();
        startOtherNodes();
        simulator.runFor(15 * SECOND_NS);

        origin.resume();

        waitUntilRestingOrderCount(2);
    }

    @Test
    void appliesTheCopiesBehindADamagedOneBeforeTheLogonReply() {
        SimulatedNode holder = startNode(3);
        IntStream.range(0, 3).forEach(this::holdCancel);
        origin.powerOff();
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);

        startOtherNodes();
        simulator.runFor(5 * SECOND_NS);
        broker.logOnAtBackup(true);
        broker.sendMessage("H", "11=O2|55=SYM0|54=1");
        waitUntilRestingOrderCount(1);
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|39=4|");
        origin.start();
        waitUntilRestingOrderCount(0);
    }

    @Test
    void sendsTheNoticeInTimeAlthoughOneNodeIsPausedAndAnotherIsFull() {
        SimulatedNode full = startNode(3);
        full.getDisk().setFull(true);
        startNode(0).pause();

        holdCancel(0);

        full.getDisk().setFull(false);
        cluster.waitUntil("the copy is stored", () -> full.getDisk().hasFile(COPY_FILE));
    }

    @Test
    void keepsTheStoredCopiesWhileLaterOnesCannotBeWritten() {
        SimulatedNode holder = startNode(3);
        holdCancel(0);
        holdCancel(1);
        holder.getDisk().setFull(true);
        holdCancel(2);
        origin.powerOff();
        simulator.runFor(10 * SECOND_NS);

        startOtherNodes();

        waitUntilRestingOrderCount(1);
    }

    @Test
    void keepsTheCancelsOfAnIsolatedGatewayWithAFullDisk() {
        origin.getDisk().setFull(true);
        holdCancel(0);
        broker.sendMessage("F", "11=C1|41=O1|55=SYM0|54=1");
        origin.getDisk().setExtraLatencyNs(50 * MILLISECOND_NS);
        cluster.waitUntil("the notice", () -> broker.listMessages("150=6").size() == 2);
        broker.disconnect();
        origin.powerOff();

        cluster.repairAll();

        waitUntilRestingOrderCount(1);
    }

    @Test
    void keepsTheCancelOfAnIsolatedGatewayThatLosesItsDisk() {
        holdCancel(0);
        broker.disconnect();
        origin.powerOff();
        origin.getDisk().wipe();

        cluster.repairAll();
        cluster.waitUntilLive();

        KnownIssue.expectFailure("timeout until 2 orders rest", () -> waitUntilRestingOrderCount(2));
    }

    @Test
    void keepsTheOrderOfCancelsWhoseGatewayStaysSilent() {
        SimulatedNode holder = startNode(0);
        holdCancel(0);
        holdCancel(1);
        origin.pause();
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);
        startOtherNodes();
        simulator.runFor(15 * SECOND_NS);

        origin.resume();
        simulator.runFor(2 * SECOND_NS);

        List<String> outcomes = broker.listMessages("150=4");
        assertThat(outcomes).hasSize(2);
        assertThat(outcomes.getFirst()).contains("|11=C0|");
    }

    @Test
    void appliesAnotherSessionsCopyAndLogonWithoutReorderingTheCancels() {
        cluster.repairAll();
        cluster.waitUntilLive();
        ScriptedBroker otherBroker = new ScriptedBroker(simulator, plan.createBroker(1));
        otherBroker.logOnAtBackup(true);
        otherBroker.sendMessage("D", "11=X|55=SYM0|54=1|38=10|40=2|44=5");
        simulator.runFor(SECOND_NS);
        listOtherNodes().forEach(SimulatedNode::kill);
        SimulatedNode holder = startNode(0);
        holdCancel(0);
        holdCancel(1);
        otherBroker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        simulator.runFor(2 * SECOND_NS);
        origin.pause();
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);

        startOtherNodes();
        simulator.runFor(3 * SECOND_NS);
        assertThat(cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .isEqualTo(3);
        otherBroker.tryLogOn(SessionVenue.PRIMARY, 1, "141=Y");
        cluster.waitUntil(
                "the Logon reply", () -> !otherBroker.listMessages("35=A").isEmpty());
        origin.resume();

        assertOutcomes("C0", "C1");
    }

    @Test
    void keepsTheOrderOfCopiesOnTwoNodesAfterTheirGatewayHasLostItsDisk() {
        SimulatedNode firstHolder = startNode(3);
        SimulatedNode secondHolder = startNode(0);
        holdCancel(0);
        firstHolder.kill();
        holdCancel(1);
        broker.disconnect();
        origin.powerOff();
        origin.getDisk().wipe();
        secondHolder.kill();
        secondHolder.getDisk().corruptByte(COPY_FILE, 4);

        origin.start();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(15 * SECOND_NS);
        firstHolder.start();
        waitUntilRestingOrderCount(1);
        broker.logOn(true);

        assertOutcomes("C0", "C1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void appliesTheCopiesBehindADamagedOneWithoutALogonAfterTheirGatewayHasLostItsDisk(int nodeIndex) {
        SimulatedNode holder = startNode(nodeIndex);
        IntStream.range(0, 3).forEach(this::holdCancel);
        broker.disconnect();
        origin.powerOff();
        origin.getDisk().wipe();
        holder.kill();
        holder.getDisk().corruptByte(COPY_FILE, 4);

        cluster.repairAll();

        waitUntilRestingOrderCount(1);
        broker.logOn(true);
        assertOutcomes("C1", "C2");
    }

    @Test
    void stopsAtAFileOfALaterVersion() {
        SimulatedNode holder = listOtherNodes().getLast();
        holder.getDisk().openFile("held/gateway-0.v2").close();

        assertThatThrownBy(holder::start).hasMessageContaining("held/gateway-0.v2 has format version 2");
    }

    private void assertOutcomes(String... expectedClOrdIds) {
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("150=4"))
                .map(message -> SessionVenue.getField(message, 11))
                .containsExactly(expectedClOrdIds);
    }

    private void restartWithReserveFileOnly(boolean isDiskFull) {
        SimulatedNode holder = startNode(3);
        holdCancel(0);
        origin.getDisk().setFull(true);
        IntStream.range(1, 3).forEach(this::holdCancel);
        broker.disconnect();
        origin.kill();
        holder.kill();
        origin.getDisk().setFull(isDiskFull);
        origin.getDisk().removeFile("journal");

        origin.start();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(15 * SECOND_NS);
        origin.getDisk().setFull(false);
        holder.start();
        waitUntilRestingOrderCount(0);
        broker.logOn(true);
    }

    private void destroyFirstCancelInJournal() {
        broker.disconnect();
        origin.kill();
        String journal = ScriptedVenue.readFiles(cluster.gateways.getFirst()).getOrDefault("journal", "");
        origin.getDisk().corruptByte("journal", journal.indexOf("SYM0"));
    }

    /** Holds the cancels of O0 and O1, with more than 1 MiB of other cancels between them. */
    private void holdLargeBacklog() {
        holdCancel(0);
        for (int index = 0; index < 12_000; index++) {
            broker.sendMessage("F", "11=U" + index + "|41=UNKNOWN|55=SYM0|54=1");
        }
        broker.sendMessage("F", "11=C1|41=O1|55=SYM0|54=1");
        cluster.waitUntil("the last notice", () -> {
            simulator.runFor(SECOND_NS);
            return !broker.listMessages("11=C1").isEmpty();
        });
        broker.disconnect();
    }

    private void holdCancel(int orderIndex) {
        broker.sendMessage("F", "11=C%d|41=O%<d|55=SYM0|54=1".formatted(orderIndex));
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("150=6")).hasSize(orderIndex + 1);
    }

    private List<SimulatedNode> listOtherNodes() {
        return cluster.members.stream()
                .map(member -> member.node)
                .filter(node -> !node.equals(origin))
                .toList();
    }

    private SimulatedNode startNode(int nodeIndex) {
        SimulatedNode node = listOtherNodes().get(nodeIndex);
        node.start();
        simulator.runFor(200 * MILLISECOND_NS);
        return node;
    }

    private void startOtherNodes() {
        listOtherNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    }

    private void waitUntilRestingOrderCount(long orderCount) {
        cluster.waitUntil(
                orderCount + " orders rest",
                () -> cluster.findLeader()
                        .filter(leader -> leader.getGauge("resting_orders") == orderCount)
                        .isPresent());
    }
}
