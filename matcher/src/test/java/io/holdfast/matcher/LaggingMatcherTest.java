package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.TakeSnapshotEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower that was down for so long that it needs a peer's snapshot. */
class LaggingMatcherTest {
    private static final int OLD_ORDER_COUNT = 4000;
    private static final int MISSED_ORDER_COUNT = 3000;

    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int leader = cluster.waitForLeader();
    private final int laggingIndex = (leader + 1) % TestCluster.MATCHER_COUNT;
    private final ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
    private final SimulatedNode laggingNode = cluster.getNode(laggingIndex);
    private final int sessionEpoch = gateway.logOn(0, 1);

    @Test
    void catchesUpWithoutSpaceForASecondCopyOfItsReports() {

        gateway.submitOrders(0, sessionEpoch, 2, OLD_ORDER_COUNT);
        takeSnapshots();
        laggingNode.powerOff();
        SimulatedDisk disk = laggingNode.getDisk();
        List<String> oldFiles = disk.listAllFiles();
        gateway.submitOrders(0, gateway.logOn(0, 2 + OLD_ORDER_COUNT), 3 + OLD_ORDER_COUNT, MISSED_ORDER_COUNT);
        takeSnapshots();
        long snapshotBytes = sumFileSizes(cluster.getNode(leader).getDisk(), "state/");
        disk.setCapacityBytes(disk.getUsedBytes() + snapshotBytes - sumFileSizes(disk, "state/compressed-") / 2);

        laggingNode.start();
        cluster.waitUntil(() -> !laggingNode.isRunning()
                || cluster.getMatcher(laggingIndex).getMetrics().getNodeState() == NodeState.FOLLOWER);

        assertThat(laggingNode.getStopReason()).isEmpty();
        assertThat(disk.listAllFiles())
                .filteredOn(path -> path.contains("snapshot-"))
                .doesNotContainAnyElementsOf(oldFiles);
        gateway.subscribe(laggingIndex, 0, sessionEpoch + 1, 1);
        gateway.waitForReport(laggingIndex, 0, OLD_ORDER_COUNT);
        assertThat(gateway.listReportIndexes(laggingIndex, 0).subList(0, OLD_ORDER_COUNT))
                .isEqualTo(TestCluster.listRange(1, OLD_ORDER_COUNT));
    }

    /** The first pause lets the matchers cancel the orders of the silent gateway. */
    private void takeSnapshots() {
        cluster.simulator.runFor(2 * TestCluster.SECOND_NS);
        for (int index = 0; index < TestCluster.MATCHER_COUNT; index++) {
            if (cluster.getNode(index).isRunning()) {
                operator.sendMessage(index, TestMessages.encodeMessage(new TakeSnapshotEncoder(), _ -> {}));
            }
        }
        cluster.simulator.runFor(2 * TestCluster.SECOND_NS);
    }

    private static long sumFileSizes(SimulatedDisk disk, String pathPrefix) {
        return disk.listAllFiles().stream()
                .filter(path -> path.startsWith(pathPrefix))
                .mapToLong(disk::getFileSize)
                .sum();
    }
}
