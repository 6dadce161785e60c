package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest {
    private static final int NEXT_VERSION = ClusterVersion.LATEST + 1;

    private final TestCluster cluster = new TestCluster();
    private final ScriptedClient gateway = cluster.addRegisteredGateway(0).client;
    private final ScriptedClient lastGateway = new ScriptedClient(cluster, NodeId.ofGateway(1));

    @Test
    void activatesVersionOnceEveryNodeSupportsItAndThenStopsAnOlderMatcher() {
        cluster.getNodes().forEach(node -> restartNode(node, NEXT_VERSION));
        restartNode(gateway.getNode(), NEXT_VERSION);
        assertThat(getActiveVersion()).isEqualTo(ClusterVersion.LATEST);
        lastGateway.getNode().kill();
        cluster.simulator.runFor(SECOND_NS);
        assertThat(getActiveVersion()).isEqualTo(ClusterVersion.LATEST);

        lastGateway.getNode().start();
        cluster.simulator.runFor(SECOND_NS);
        assertThat(getActiveVersion()).isEqualTo(NEXT_VERSION);

        restartNode(cluster.getNode(0), ClusterVersion.LATEST);
        assertThat(cluster.getNode(0).getStopReason().orElseThrow()).contains("version " + NEXT_VERSION);
        assertThat(cluster.getNodes()).filteredOn(SimulatedNode::isRunning).hasSize(2);
    }

    @Test
    void startsNewClusterWithLatestVersionAlthoughGatewayIsAbsent() {
        TestCluster newCluster = new TestCluster();
        ScriptedClient onlyGateway = newCluster.addRegisteredGateway(0).client;
        newCluster.simulator.runFor(SECOND_NS);

        assertThat(onlyGateway
                        .listMessages(newCluster.waitForLeader(), MatcherStatusDecoder::new)
                        .getLast()
                        .activeVersion())
                .isEqualTo(ClusterVersion.LATEST);
    }

    private void restartNode(SimulatedNode node, int maxClusterVersion) {
        cluster.simulator.runFor(SECOND_NS);
        cluster.maxClusterVersion = maxClusterVersion;
        node.kill();
        node.start();
        cluster.simulator.runFor(SECOND_NS);
    }

    private int getActiveVersion() {
        return gateway.listMessages(cluster.waitForLeader(), MatcherStatusDecoder::new)
                .getLast()
                .activeVersion();
    }
}
