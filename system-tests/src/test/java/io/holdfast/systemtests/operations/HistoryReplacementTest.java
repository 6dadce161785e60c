package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.Requests;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HistoryReplacementTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, "");

    private final LocalCluster nodes = cluster.getNodes();

    /** Only the gateway records its drain, and a replay appends the earlier commands again. */
    @Test
    void listsLatestCommandAfterRestartAndAfterReplacementOfEveryDisk() {
        String firm = cluster.addSession().firm();
        runCommand(cluster, "drain-gateway", "gateway-0").assertExitCode(0);
        for (int index = 0; index < 4; index++) {
            cluster.commitCommand(Requests.encodeCancelFirmOrders(firm));
        }
        runCommand(cluster, "transfer-leader").assertExitCode(0);
        TestCluster.waitUntil("the transfer is recorded", () -> listCommands(1).contains("TransferLeadership"));
        String expectedCommands = listCommands(100);

        nodes.killAll();
        cluster.startAllNodes();
        assertThat(listCommands(1)).contains("TransferLeadership");

        for (NodeId node : nodes.getConfig().listNodes()) {
            nodes.killNode(node);
            nodes.wipeNode(node);
            cluster.startAllNodes();
        }
        assertThat(listCommands(100)).isEqualTo(expectedCommands).contains("DrainGateway");
    }

    private String listCommands(int limit) {
        return runCommand(cluster, "history", "commands", "--limit=" + limit).assertExitCode(0);
    }
}
