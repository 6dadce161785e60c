package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.MATCHER_COUNT;
import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static io.holdfast.matcher.TestCluster.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.StorageSettings;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.Transport;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.StoredRecordsEncoder;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged reports from before the snapshot, which no log can regenerate. */
class RecordExchangeTest {
    private static final int ENGINE_LOOP = 0;
    private static final int ORDER_COUNT = 3000;
    private static final String SEGMENT = "state/compressed-000000000000.dat";

    private final Map<Integer, Link> linksOfFirstMatcher = new HashMap<>();
    private final TestCluster cluster = new TestCluster(null, this::createLinkRecordingLog);
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int epoch = gateway.logOn(0, 1);
    private ByteBuffer expectedSegment;

    @BeforeEach
    void storeReports() {
        gateway.submitOrders(0, epoch, 2, ORDER_COUNT);
        // Includes the cancels of the session, whose gateway is silent from now on.
        cluster.simulator.runFor(5 * SECOND_NS);
        expectedSegment = readSegment(cluster.getNode(0));
    }

    @Test
    void repairsDifferentRecordOnEveryMatcher() {
        for (int index = 0; index < MATCHER_COUNT; index++) {
            cluster.getNode(index).getDisk().flipBit(SEGMENT, 200 + 500 * index, 0);
            gateway.subscribe(index, 0, epoch, 1);
        }

        for (int index = 0; index < MATCHER_COUNT; index++) {
            gateway.waitForReport(index, 0, ORDER_COUNT);
            assertThat(gateway.listReportIndexes(index, 0).subList(0, ORDER_COUNT))
                    .isEqualTo(listRange(1, ORDER_COUNT));
        }
        assertRepairedDurably();
    }

    @Test
    void repairsMissingAndShortFilesAfterPowerLoss() {
        cluster.getNodes().forEach(SimulatedNode::powerOff);
        cluster.getNode(0).getDisk().removeFiles(SEGMENT);
        cluster.getNode(1).getDisk().truncateFile(SEGMENT, expectedSegment.limit() / 2);
        cluster.getNode(2).getDisk().flipBit(SEGMENT, 200, 0);
        cluster.getNodes().forEach(SimulatedNode::start);

        cluster.simulator.runFor(5 * SECOND_NS);

        assertRepairedDurably();
    }

    @Test
    void waitsForAbsentMatcherWithLastCopy() {
        cluster.getNode(2).kill();
        cluster.getNode(0).getDisk().flipBit(SEGMENT, 200, 0);
        cluster.getNode(1).getDisk().flipBit(SEGMENT, 200, 1);
        cluster.simulator.runFor(10 * SECOND_NS);

        cluster.getNode(2).start();
        cluster.simulator.runFor(2 * SECOND_NS);

        assertRepairedDurably();
    }

    @Test
    void repeatsRequestThatStalledEngineHasDropped() {
        cluster.getNode(2).kill();
        cluster.getNode(1).pauseLoop(ENGINE_LOOP, 3 * SECOND_NS);
        Link link = linksOfFirstMatcher.get(1);
        fillEngineInput(link);

        cluster.getNode(0).getDisk().flipBit(SEGMENT, 200, 0);
        gateway.subscribe(0, 0, epoch, 1);
        cluster.simulator.runFor(8 * SECOND_NS);

        assertThat(link.isOpen()).isTrue();
        assertRepairedDurably();
    }

    @Test
    void stopsEveryMatcherWithFileNameWhenNoCopyIsLeft() {
        cluster.getNodes().forEach(node -> node.getDisk().flipBit(SEGMENT, 200, 0));
        ByteBuffer damagedSegment = readSegment(cluster.getNode(0));
        List<List<String>> expectedFiles = listFiles();

        cluster.simulator.runFor(5 * SECOND_NS);

        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(node.getStopReason()).get().asString().contains("no matcher has an intact copy", SEGMENT);
            assertThat(readSegment(node)).isEqualTo(damagedSegment);
        }
        assertThat(listFiles()).isEqualTo(expectedFiles);
    }

    @Test
    void retriesReadsThatFailOnEveryMatcher() {
        for (int index = 0; index < MATCHER_COUNT; index++) {
            DiskFaults faults = cluster.getNode(index).getDisk().getFaults();
            faults.failOperations(DiskFaults.PERSISTENT, "state/", DiskOperation.READ);
            gateway.subscribe(index, 0, epoch, 1);
        }
        cluster.simulator.runFor(3 * SECOND_NS);
        cluster.getNodes().forEach(node -> node.getDisk().getFaults().clearFailures());

        assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRunning);
        for (int index = 0; index < MATCHER_COUNT; index++) {
            gateway.waitForReport(index, 0, ORDER_COUNT);
        }
        assertRepairedDurably();
    }

    @Test
    void stopsEveryMatcherWhenLastMessagesOfFirstStoppedOneAreLost() {
        cluster.getNodes().forEach(node -> node.getDisk().flipBit(SEGMENT, 200, 0));
        gateway.subscribe(0, 0, epoch, 1);

        cluster.waitUntil(() -> !cluster.getNodes().stream().allMatch(SimulatedNode::isRunning));
        cluster.getNodes().forEach(cluster.simulator.getNetwork()::isolate);
        cluster.simulator.runFor(10 * SECOND_NS);

        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(node.getStopReason()).get().asString().contains("no matcher has an intact copy", SEGMENT);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void downloadsSnapshotWhoseSegmentIsLostOnEveryMatcher(boolean isLossKnownBefore) {
        TestCluster tolerant = new TestCluster(
                null, RaftLog::new, new StorageSettings(Duration.ofDays(4), /* stopsOnLostReport= */ false, 0, 0));
        ScriptedGateway client = tolerant.addRegisteredGateway(0);
        client.submitOrders(0, client.logOn(0, 1), 2, ORDER_COUNT);
        tolerant.simulator.runFor(5 * SECOND_NS);
        tolerant.getNodes().forEach(node -> node.getDisk().removeFiles(SEGMENT));
        tolerant.simulator.runFor(isLossKnownBefore ? 5 * SECOND_NS : 0);

        tolerant.getNode(2).kill();
        tolerant.getNode(2).getDisk().wipe();
        tolerant.getNode(2).start();

        tolerant.waitUntil(() -> tolerant.getMatcher(2).getMetrics().getNodeState() == NodeState.FOLLOWER);
        assertThat(tolerant.getNodes()).allMatch(SimulatedNode::isRunning);
    }

    private ReplicatedLog createLinkRecordingLog(
            RaftConfig config, Environment environment, Transport transport, StateMachine stateMachine) {
        RaftLog log = new RaftLog(config, environment, transport, stateMachine);
        return (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, (_, method, arguments) -> {
                    if (config.selfIndex() == 0
                            && method.getName().equals("onLinkOpened")
                            && arguments[0] instanceof Link link) {
                        linksOfFirstMatcher.put(link.getPeer().index(), link);
                    }
                    return method.invoke(log, arguments);
                });
    }

    /** Sends more unsolicited answers than the peer keeps for its engine. */
    private void fillEngineInput(Link link) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[2048]);
        int length = new StoredRecordsEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .putRecords(new byte[1024], 0, 1024)
                .limit();
        for (int byteCount = 0; byteCount < 3 * Link.MAX_MESSAGE_LENGTH; byteCount += length) {
            assertThat(link.offer(message, 0, length)).isTrue();
            cluster.simulator.runFor(SECOND_NS / 10_000);
        }
    }

    private void assertRepairedDurably() {
        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(node.getStopReason()).isEmpty();
            node.powerOff();
            assertThat(readSegment(node)).isEqualTo(expectedSegment);
        }
    }

    private List<List<String>> listFiles() {
        return cluster.getNodes().stream()
                .map(node -> node.getDisk().listAllFiles())
                .toList();
    }

    private static ByteBuffer readSegment(SimulatedNode node) {
        try (DiskFile file = node.getDisk().openFile(SEGMENT)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            return content.flip();
        }
    }
}
