package io.holdfast.matcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.TransferLeadershipEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryReplicationTest {
    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));

    /** Only its target records a TransferLeadership, also an invalid one. They fill several pages. */
    @Test
    void keepsEachCommandOnceThroughReplacementOfEveryDisk() {
        int commandCount = 400;
        for (int index = 0; index < commandCount; index++) {
            operator.sendMessage(
                    0, TestMessages.encodeMessage(new TransferLeadershipEncoder(), command -> command.targetIndex(99)));
            cluster.simulator.runFor(5 * TestCluster.MILLISECOND_NS);
        }
        for (SimulatedNode node : cluster.getNodes()) {
            cluster.simulator.runFor(TestCluster.SECOND_NS);
            node.powerOff();
            node.getDisk().wipe();
            node.start();
            cluster.simulator.runFor(3 * TestCluster.SECOND_NS);
        }

        assertThat(cluster.getNodes())
                .allSatisfy(node -> assertThat(readEvents(node, "history/commands.copies.v1"))
                        .hasSize(commandCount)
                        .doesNotHaveDuplicates());
    }

    @Test
    void recordsOutageOfCrashedGateway() {
        gateway.logOn(0, 1);
        gateway.client.getNode().kill();
        cluster.simulator.runFor(3 * TestCluster.SECOND_NS);
        gateway.client.getNode().start();
        cluster.simulator.runFor(TestCluster.SECOND_NS);

        assertThat(readEvents(cluster.getNode(cluster.waitForLeader()), "history/outages.v1"))
                .satisfiesExactly(
                        start -> assertThat(start.fields()).containsEntry("cause", "gateway-0 fell silent"),
                        end -> assertThat(end.findNumber("duration_us").orElseThrow())
                                .isBetween(3_000_000L, 3_500_000L));
    }

    private static List<HistoryEvent> readEvents(SimulatedNode node, String path) {
        try (DiskFile file = node.getDisk().openFile(path)) {
            byte[] text = new byte[(int) file.getSize()];
            file.read(ByteBuffer.wrap(text), 0);
            return HistoryEvent.parseLines(new String(text, UTF_8));
        }
    }
}
