package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewayConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of four gateways, the backup of two sessions is the only running node that can have copies of their held cancels. */
class CopyHolderScenarioTest {
    private static final String BUY = "|55=SYM0|54=1";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 4, MatcherSettings.DEFAULT, ClusterPlan.WITHOUT_ISOLATION)
                    .withDefinitions(
                            List.of(ClusterPlan.createSession(0), ClusterPlan.createSession(1)),
                            ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private SimulatedNode primary;
    private SimulatedNode backup;
    private ScriptedBroker broker;
    private ScriptedBroker otherBroker;
    private int cancelCount;

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void answersALogonAtTheBackupWhileAnotherSessionKeepsCancelling(int diskLatencyMs) {
        startVenue(0);
        backup.getDisk().setExtraLatencyNs(diskLatencyMs * MILLISECOND_NS);
        cluster.matchers.forEach(matcher -> simulator.getNetwork().partition(matcher.node, primary));
        holdCancel();
        sendOtherCancels(20, 50 * MILLISECOND_NS);

        broker.tryLogOn(true, broker.getNextSeqNum(), "141=N");
        sendOtherCancels(20, 50 * MILLISECOND_NS);

        assertThat(broker.listMessages("35=A")).hasSize(1);
        assertOrderIsCancelled();
    }

    @Test
    void appliesACopyBehindAnotherSessionsGapBeforeTheLogonReply() {
        startVenue(0);
        holdCancelsThatTheBackupLacks();
        sendOtherCancels(1, 2 * SECOND_NS);
        holdCancel();

        moveToBackup();

        assertOrderIsCancelled();
    }

    @Test
    void keepsTheOrderOfCopiesThatArrivedBehindALaterOneWhileALogonWaits() {
        logOnAtBackupWithUnorderedCopies();

        assertThat(broker.listMessages("150=4")).singleElement().asString().contains("|11=C|");
    }

    @Test
    void keepsTheOrderOfCopiesThatArrivedBehindALaterOneUnderVersion4() {
        cluster.members.forEach(member -> member.setMaxClusterVersion(ClusterVersion.V4));

        logOnAtBackupWithUnorderedCopies();

        assertThat(broker.listMessages("150=4")).singleElement().asString().contains("|11=C|");
    }

    @Test
    void copiesToTheBackupOfAnEarlierMembership() {
        cluster.omitLastGateway();
        cluster.repairAll();
        cluster.waitUntilLive();
        GatewayMember added = cluster.gateways.getLast();
        SimulatedOperator.setMembership(simulator, cluster.findLeader().orElseThrow(), added, /* isRetired= */ false);
        simulator.runFor(SECOND_NS);
        added.isInService = true;
        cluster.gateways.get(2).setListedGateways(plan.config().gateways());
        cluster.gateways.get(2).node.kill();
        startVenue(2, 0);
        stopMatchers();
        holdCancel();

        moveToBackup();

        assertOrderIsCancelled();
    }

    @Test
    void copiesToTheBackupOfAMembershipThatAForcedRecoveryHasLost() {
        cluster.matchers.forEach(matcher -> matcher.node.getDisk().wipe());
        cluster.matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);
        cluster.matchers.forEach(
                matcher -> SimulatedOperator.forceRecovery(simulator, matcher, SimulatedNode.START_EPOCH_NS));
        simulator.runFor(5 * SECOND_NS);
        SimulatedOperator.resumeTrading(simulator, cluster.findLeader().orElseThrow());
        startVenue(2, 0);
        SimulatedNode neighbour = cluster.gateways.getLast().node;
        neighbour.start();
        simulator.runFor(SECOND_NS);
        stopMatchers();
        holdCancel();
        neighbour.kill();

        moveToBackup();

        assertOrderIsCancelled();
    }

    @Test
    void copiesToABackupWhoseAddressHasChanged() {
        List<GatewayConfig> outdated = new ArrayList<>(plan.config().gateways());
        outdated.set(0, new GatewayConfig(outdated.getFirst().host(), 900, 901, 0));
        cluster.gateways.getLast().setListedGateways(outdated);
        startVenue(3);
        simulator.getNetwork().resetConnections(primary, backup);
        stopMatchers();
        holdCancel();

        moveToBackup();

        assertOrderIsCancelled();
    }

    @Test
    void copiesToAnotherGatewayIfNeitherAMatcherNorANeighbourRuns() {
        startVenue(0);
        backup.kill();
        stopMatchers();
        cluster.gateways.get(2).node.start();
        simulator.runFor(SECOND_NS);
        holdCancel();
        primary.pause();
        backup.start();

        moveToBackup();

        assertOrderIsCancelled();
    }

    private void startVenue(int primaryIndex) {
        startVenue(primaryIndex, (primaryIndex + 1) % cluster.gateways.size());
    }

    private void startVenue(int primaryIndex, int backupIndex) {
        primary = cluster.gateways.get(primaryIndex).node;
        backup = cluster.gateways.get(backupIndex).node;
        broker = new ScriptedBroker(simulator, plan.createBroker(0, primaryIndex, backupIndex));
        otherBroker = new ScriptedBroker(simulator, plan.createBroker(1, primaryIndex, backupIndex));
        cluster.repairAll();
        cluster.waitUntilLive();
        cluster.gateways.stream()
                .map(gateway -> gateway.node)
                .filter(node -> !node.equals(primary) && !node.equals(backup))
                .forEach(SimulatedNode::kill);
        broker.logOn(true);
        otherBroker.logOn(true);
        broker.sendMessage("D", "11=X" + BUY + "|38=10|40=2|44=5");
        simulator.runFor(SECOND_NS);
    }

    /** The backup stores the copy of cancel LATER before that of the earlier cancel C. */
    private void logOnAtBackupWithUnorderedCopies() {
        startVenue(0);
        backup.kill();
        stopMatchers();
        sendOtherCancels(12_000, MILLISECOND_NS / 3);
        holdCancel();
        backup.getDisk().setExtraLatencyNs(10 * MILLISECOND_NS);
        backup.start();
        simulator.runFor(200 * MILLISECOND_NS);
        broker.sendMessage("F", "11=LATER|41=X" + BUY);
        simulator.runFor(10 * SECOND_NS);
        backup.getDisk().setExtraLatencyNs(0);
        broker.disconnect();
        otherBroker.disconnect();
        primary.powerOff();

        backup.pause();
        startMatchers();
        simulator.runFor(SECOND_NS);
        cluster.gateways.get(2).node.start();
        simulator.runFor(2 * SECOND_NS);
        backup.resume();
        broker.tryLogOn(true, 1, "141=Y");
        simulator.runFor(3 * SECOND_NS);
    }

    /** They are more than the primary keeps for a node that links later. */
    private void holdCancelsThatTheBackupLacks() {
        backup.kill();
        stopMatchers();
        sendOtherCancels(12_000, MILLISECOND_NS / 3);
        simulator.runFor(2 * SECOND_NS);
        backup.start();
        simulator.runFor(SECOND_NS);
    }

    private void stopMatchers() {
        cluster.matchers.forEach(matcher -> matcher.node.kill());
        simulator.runFor(SECOND_NS);
    }

    private void startMatchers() {
        cluster.matchers.forEach(matcher -> matcher.node.start());
        cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
        simulator.runFor(SECOND_NS);
    }

    private void holdCancel() {
        broker.sendMessage("F", "11=C|41=X" + BUY);
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("150=6")).hasSize(1);
    }

    private void sendOtherCancels(int count, long intervalNs) {
        for (int index = 0; index < count; index++) {
            otherBroker.sendMessage("F", "11=CANCEL-" + cancelCount++ + "|41=Y" + BUY);
            simulator.runFor(intervalNs);
        }
    }

    private void moveToBackup() {
        broker.disconnect();
        otherBroker.disconnect();
        primary.powerOff();
        startMatchers();
        broker.logOnAtBackup(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    private void assertOrderIsCancelled() {
        for (String resendRequest : broker.listMessages("35=2")) {
            int beginSeqNum = Integer.parseInt(SessionVenue.getField(resendRequest, 7));
            broker.resendMessage(beginSeqNum, "4", "123=Y|36=" + broker.getNextSeqNum());
        }
        broker.sendMessage("H", "11=X" + BUY);
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("150=I")).singleElement().asString().contains("|39=4|");
    }
}
