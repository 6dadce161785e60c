package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.testsupport.KnownIssue;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader commits an order with one follower while the other lags. Then the leader is gone, and that follower returns
 * on an older disk. Only the gateway can keep the two from going on without the order.
 */
class OldDiskScenarioTest {
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedNetwork network = simulator.getNetwork();
    private final RunReport report = new RunReport(simulator, false);
    private final GatewayMember gateway = new GatewayMember(0, plan, simulator, report);
    private final ScriptedBroker broker =
            new ScriptedBroker(simulator, plan.createVenue().brokers().getFirst());
    private final Long2LongHashMap entryHashes = new Long2LongHashMap(0);
    private final List<MatcherMember> matchers;
    private final MatcherMember leader;
    private final MatcherMember restored;
    private final MatcherMember lagging;
    private final SimulatedDisk.Image backup;

    OldDiskScenarioTest() {
        matchers = IntStream.range(0, 3)
                .mapToObj(index -> new MatcherMember(index, plan, simulator, report, entryHashes))
                .toList();
        matchers.forEach(MatcherMember::startIfStopped);
        gateway.startIfStopped();
        waitUntil(() -> gateway.hasState(NodeState.READY));
        broker.logOn(true);
        simulator.runFor(3 * SECOND_NS);
        List<MatcherMember> leaderLast = matchers.stream()
                .sorted(Comparator.comparing(matcher -> matcher.hasState(NodeState.LEADER)))
                .toList();
        restored = leaderLast.get(0);
        lagging = leaderLast.get(1);
        leader = leaderLast.get(2);
        backup = restored.node.getDisk().captureImage();
        network.partition(leader.node, lagging.node);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, SECOND_NS})
    void waitsForOrderThatOnlyPreviousGatewayProcessSaw(long outageNs) {
        sendOrder();
        assertThat(broker.listMessages("150=0")).hasSize(1);

        loseMajority(outageNs);
        restartGateway();
        restartOnBackup();

        assertThat(simulator.runUntil(this::isOtherMemberElected, 3 * SECOND_NS))
                .isFalse();
        network.heal(leader.node, lagging.node);
        leader.startIfStopped();
        waitUntil(() -> lagging.getGauge("resting_orders") == 1 && gateway.hasState(NodeState.READY));
    }

    @Test
    void withholdsReportThatArrivesFromOldLeaderAfterElection() {
        network.blockDirection(leader.node, gateway.node);
        network.silenceConnections(restored.node, gateway.node);
        sendOrder();
        leader.node.pause();
        // The gateway never accepts the order's entry, so the others may replace it.
        entryHashes.clear();
        restartOnBackup();
        waitUntil(this::isOtherMemberElected);

        network.blockDirection(restored.node, gateway.node);
        network.blockDirection(lagging.node, gateway.node);
        network.heal(leader.node, gateway.node);
        simulator.runFor(20 * MILLISECOND_NS);
        assertThat(broker.listMessages("150=0")).isEmpty();

        network.healAll();
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("150=0")).hasSize(1);
        assertThat(gateway.hasState(NodeState.READY)).isTrue();
    }

    @Test
    void resumesWithBareMajorityAfterGatewayRestartsDuringOutage() {
        sendOrder();
        loseMajority(SECOND_NS);
        restartGateway();

        restored.startIfStopped();

        waitUntil(() -> lagging.getGauge("resting_orders") == 1 && gateway.hasState(NodeState.READY));
    }

    @Test
    void waitsForOrderThatFollowsEarlierOutage() {
        loseMajority(SECOND_NS);
        network.healAll();
        matchers.forEach(MatcherMember::startIfStopped);
        waitUntil(() -> matchers.stream().allMatch(MatcherMember::isServing));
        lagging.node.powerOff();
        simulator.runFor(100 * MILLISECOND_NS);
        sendOrder();
        assertThat(broker.listMessages("150=0")).hasSize(1);

        loseMajority(0);
        restartGateway();
        restartOnBackup();
        lagging.startIfStopped();

        assertThat(simulator.runUntil(this::isOtherMemberElected, 3 * SECOND_NS))
                .isFalse();
    }

    @Test
    void waitsForUnmountedVolumeThatHoldsOnlyCopy() {
        sendOrder();
        assertThat(broker.listMessages("150=0")).hasSize(1);
        matchers.forEach(matcher -> matcher.node.kill());
        SimulatedDisk.Image volume = leader.node.getDisk().captureImage();

        network.healAll();
        leader.node.getDisk().wipe();
        restartGateway();
        restartOnBackup();
        matchers.forEach(MatcherMember::startIfStopped);

        assertThat(simulator.runUntil(() -> gateway.hasState(NodeState.READY), 3 * SECOND_NS))
                .isFalse();
        leader.node.kill();
        leader.node.getDisk().restoreImage(volume);
        leader.startIfStopped();
        waitUntil(() -> lagging.getGauge("resting_orders") == 1 && gateway.hasState(NodeState.READY));
    }

    /** No disk is old, but the matchers cannot tell this from {@link #waitsForUnmountedVolumeThatHoldsOnlyCopy}. */
    @Test
    void resumesWithoutAnOperatorAfterAPowerLossThatDestroysOneDisk() {
        sendOrder();
        matchers.forEach(matcher -> matcher.node.powerOff());
        network.healAll();
        leader.node.getDisk().wipe();
        restartGateway();
        matchers.forEach(MatcherMember::startIfStopped);

        boolean isReady = simulator.runUntil(() -> gateway.hasState(NodeState.READY), 20 * SECOND_NS);

        matchers.forEach(matcher -> matcher.node.execute(() -> matcher.getLog().confirmDisk()));
        waitUntil(() -> lagging.getGauge("resting_orders") == 1 && gateway.hasState(NodeState.READY));
        KnownIssue.expectFailure(
                "ready before confirm-disks",
                () -> assertThat(isReady).as("ready before confirm-disks").isTrue());
    }

    @Test
    void resumesWithBareMajorityAfterCleanStop() {
        sendOrder();
        isolateBroker();
        stopNodes(gateway, lagging, restored, leader);

        List.of(gateway, restored, lagging).forEach(ClusterMember::startIfStopped);

        waitUntil(() -> lagging.getGauge("resting_orders") == 1 && gateway.hasState(NodeState.READY));
    }

    @Test
    void waitsForOrderAfterCleanStopAndRestore() {
        stopNodes(lagging);
        sendOrder();
        assertThat(broker.listMessages("150=0")).hasSize(1);
        isolateBroker();
        stopNodes(gateway, restored, leader);

        restartOnBackup();
        List.of(gateway, lagging).forEach(ClusterMember::startIfStopped);

        assertThat(simulator.runUntil(this::isOtherMemberElected, 3 * SECOND_NS))
                .isFalse();
        assertThat(lagging.getLog().findWaitReason()).startsWith("A gateway has seen entry");
    }

    private void stopNodes(ClusterMember... members) {
        for (ClusterMember member : members) {
            AtomicBoolean isDone = new AtomicBoolean();
            member.node.execute(() -> member.requestShutdown(() -> isDone.set(true)));
            waitUntil(isDone::get);
            member.node.powerOff();
        }
    }

    private void loseMajority(long outageNs) {
        leader.node.kill();
        restored.node.kill();
        simulator.runFor(outageNs);
    }

    /** The broker treats a closed connection as a failure. */
    private void isolateBroker() {
        simulator.getNodes().stream()
                .filter(node -> node.getName().equals("broker"))
                .forEach(network::isolate);
    }

    private void restartGateway() {
        isolateBroker();
        gateway.node.powerOff();
        gateway.startIfStopped();
    }

    private void sendOrder() {
        broker.sendMessage("D", "11=A|55=SYM0|54=1|38=10|40=2|44=5");
        simulator.runFor(20 * MILLISECOND_NS);
    }

    private void restartOnBackup() {
        restored.node.kill();
        network.resetConnections(restored.node, gateway.node);
        restored.node.getDisk().restoreImage(backup);
        restored.startIfStopped();
    }

    private boolean isOtherMemberElected() {
        return restored.getLog().getLeaderIndex() == restored.id.index()
                || lagging.getLog().getLeaderIndex() == lagging.id.index();
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(simulator.runUntil(condition, 10 * SECOND_NS))
                .as(matchers::toString)
                .isTrue();
    }
}
