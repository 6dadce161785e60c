package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every scenario also passes through {@link CommitHistory}, which fails if a committed entry is lost. */
class RecoveryGateTest {
    private static final long MS = SimulatedCluster.MS;

    @Test
    void startsNewClusterWithMajorityOnly() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5);
        startMembers(cluster, 0, 3);
        assertNoLeader(cluster);

        startMembers(cluster, 4);
        cluster.waitForConvergence();

        startMembers(cluster, 1, 2);
        cluster.waitForConvergence();
    }

    @Test
    void restartsClusterWithAllButOneMember() {
        SimulatedCluster cluster = startAndPowerOff();
        startMembers(cluster, 0, 1, 2);
        assertNoLeader(cluster);

        startMembers(cluster, 3);

        cluster.waitForConvergence();
    }

    @Test
    void restartsMajorityOnceAllGatewaysReport() {
        SimulatedCluster cluster = startAndPowerOff();
        startMembers(cluster, 0, 1, 2);
        cluster.reportWitnesses(SimulatedCluster.GATEWAY_COUNT - 1);
        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).onClientWitness(1, 0, 0));
        assertNoLeader(cluster);

        cluster.reportWitnesses(SimulatedCluster.GATEWAY_COUNT);

        cluster.waitForConvergence();
    }

    @Test
    void restoresMajorityPromptlyWithRestartedFollower() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        int restarted = cluster.findFollower(1);
        IntStream.of(1, 2, 3)
                .map(cluster::findFollower)
                .forEach(member -> cluster.getNode(member).kill());
        cluster.runFor(1000 * MS);

        startMembers(cluster, restarted);
        cluster.reportWitnesses(SimulatedCluster.GATEWAY_COUNT);

        assertThat(cluster.waitForLeaderOtherThan(ReplicatedLog.NO_NODE)).isLessThan(150 * MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForOnlyRemainingCopy(boolean isDiskEmpty) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        int leader = cluster.findLeader();
        int[] followers = IntStream.of(1, 2, 3, 4).map(cluster::findFollower).toArray();
        SimulatedDisk.Image backup = cluster.getNode(followers[0]).getDisk().captureImage();
        SimulatedNetwork network = cluster.simulator.getNetwork();
        network.silenceConnections(cluster.getNode(leader), cluster.getNode(followers[2]));
        network.silenceConnections(cluster.getNode(leader), cluster.getNode(followers[3]));
        cluster.runFor(50 * MS);

        // The latest entries are now on the leader and on followers 0 and 1 alone.
        IntStream.of(leader, followers[0], followers[1])
                .forEach(member -> cluster.getNode(member).powerOff());

        if (isDiskEmpty) {
            cluster.wipeDisk(followers[0]);
        } else {
            cluster.getNode(followers[0]).getDisk().restoreImage(backup);
        }

        startMembers(cluster, followers[0]);
        cluster.reportWitnesses(SimulatedCluster.GATEWAY_COUNT);
        assertNoLeader(cluster);

        startMembers(cluster, followers[1], leader);
        cluster.waitForConvergence();
    }

    @Test
    void keepsDeposedLeaderFromCommittingThroughOldDisk() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        SimulatedNetwork network = cluster.simulator.getNetwork();
        int oldLeader = cluster.findLeader();
        SimulatedNode staleFollower = cluster.getNode(cluster.findFollower(1));
        SimulatedNode restored = cluster.getNode(cluster.findFollower(2));
        List<SimulatedNode> others =
                List.of(cluster.getNode(cluster.findFollower(3)), cluster.getNode(cluster.findFollower(4)));
        SimulatedDisk.Image backup = restored.getDisk().captureImage();
        network.isolate(cluster.getNode(oldLeader));
        network.isolate(staleFollower);
        network.heal(cluster.getNode(oldLeader), staleFollower);
        cluster.waitForLeaderOtherThan(oldLeader);

        restored.powerOff();
        restored.getDisk().restoreImage(backup);
        others.forEach(network::isolate);
        network.heal(restored, staleFollower);
        network.heal(restored, cluster.getNode(oldLeader));
        long commitIndex = cluster.getLog(oldLeader).getCommitIndex();
        restored.start();
        assertNoLeader(cluster);

        assertThat(cluster.getLog(oldLeader).getCommitIndex()).isEqualTo(commitIndex);
        network.healAll();
        cluster.waitForConvergence();
    }

    @Test
    void needsOperatorWhenMajorityOfDisksIsLost() {
        SimulatedCluster cluster = startAndPowerOff();
        IntStream.of(0, 1, 2).forEach(cluster::wipeDisk);
        startMembers(cluster, 0, 1, 2, 3, 4);
        assertNoLeader(cluster);

        IntStream.range(0, 5).forEach(member -> cluster.getLog(member).forceRecovery());

        cluster.waitForConvergence();
    }

    /** Returns a cluster that lost power while every log held every entry. */
    private static SimulatedCluster startAndPowerOff() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
        return cluster;
    }

    private static void startMembers(SimulatedCluster cluster, int... members) {
        IntStream.of(members).forEach(member -> cluster.getNode(member).start());
    }

    private static void assertNoLeader(SimulatedCluster cluster) {
        cluster.runFor(200 * MS);
        assertThat(cluster.simulator.runUntil(() -> cluster.findLeader() != ReplicatedLog.NO_NODE, 2000 * MS))
                .isFalse();
    }
}
