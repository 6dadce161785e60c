package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.StorageSettings;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shift of the entries' timestamps stands for a release whose replay gives other reports. */
class ChecksumGuardTest {
    private final InterceptedLog logs = new InterceptedLog();
    private final TestCluster cluster = new TestCluster(null, logs, StorageSettings.DEFAULT, ClusterVersion.V4);
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int epoch = gateway.logOn(0, 1);
    private final int leader = cluster.waitForLeader();
    private final int follower = cluster.waitForFollower();
    private final int otherFollower = 3 - leader - follower;

    @BeforeEach
    void commitChecksumOfOneOrder() {
        gateway.submitOrders(0, epoch, 2, 1);
        cluster.simulator.runFor(2 * SECOND_NS);
    }

    @Test
    void replaysThatAgreeOnlyWithEachOtherStopAndChangeNothing() {
        cluster.maxClusterVersion = ClusterVersion.LATEST;
        var _ = new ScriptedGateway(cluster, 1);
        gateway.client.getNode().kill();
        gateway.client.getNode().start();
        for (int attempt = 0; attempt < 2; attempt++) {
            restartMatchers(1, 0, 1, 2);
            cluster.simulator.runFor(2 * SECOND_NS);
            for (int index = 0; index < TestCluster.MATCHER_COUNT; index++) {
                assertThat(cluster.getMatcher(index).getMetrics().getNodeState())
                        .isEqualTo(NodeState.RECOVERING);
                cluster.getNode(index).execute(logs.getLog(index)::requestSnapshot);
            }
            cluster.simulator.runFor(6 * SECOND_NS);
            assertThat(cluster.getNodes()).allSatisfy(ChecksumGuardTest::assertStoppedByReplay);
        }

        // Both gateways were linked, so a serving leader would have activated the latest version.
        cluster.maxClusterVersion = ClusterVersion.V4;
        restartMatchers(0, 0, 1, 2);
        assertThat(countMatchersAfterTimeout()).isEqualTo(3);
        cluster.waitForLeader();
    }

    @Test
    void replaysOfAMajorityDoNotStopTheMatcherWithTheFirstResults() {
        restartMatchers(1, follower, otherFollower);
        assertThat(countMatchersAfterTimeout()).isEqualTo(1);
        assertStoppedByReplay(cluster.getNode(follower));
        assertStoppedByReplay(cluster.getNode(otherFollower));
    }

    @Test
    void aReplicaThatDiffersFromTheLeaderStopsIfNoMajorityForms() {
        cluster.getNode(otherFollower).kill();
        makeLeaderDiverge();
        assertThat(countMatchersAfterTimeout()).isEqualTo(1);
        assertThat(cluster.getNode(follower).getStopReason().orElseThrow()).contains("no majority confirms it");
    }

    @Test
    void anOldMismatchInAReplayIsClearedByALaterMatch() {
        makeLeaderDiverge();
        assertThat(countMatchersAfterTimeout()).isEqualTo(2);
        restartMatchers(0, 0, 1, 2);
        assertThat(countMatchersAfterTimeout()).isEqualTo(3);
        cluster.waitForLeader();
    }

    private void makeLeaderDiverge() {
        UnsafeBuffer batch = gateway.numberRequests(List.of(TestMessages.encodeOrder(0, epoch, 3)));
        cluster.getNode(leader).execute(() -> logs.applyLocally(leader, batch));
    }

    private void restartMatchers(long timestampShiftNs, int... indexes) {
        logs.timestampShiftNs = timestampShiftNs;
        for (int index : indexes) {
            if (cluster.getNode(index).isRunning()) {
                cluster.getNode(index).kill();
            }
            cluster.getNode(index).start();
        }
    }

    private long countMatchersAfterTimeout() {
        cluster.simulator.runFor(10 * SECOND_NS);
        return cluster.getNodes().stream().filter(SimulatedNode::isRunning).count();
    }

    private static void assertStoppedByReplay(SimulatedNode node) {
        assertThat(node.getStopReason().orElseThrow())
                .contains("the replay gives other reports")
                .doesNotContain("empty");
    }
}
