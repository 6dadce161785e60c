package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose fsync never returns still sends its Status. The other members must go on without its vote. */
@ParameterizedClass
@ValueSource(ints = {3, 5, 7})
class HungDiskTest {
    private static final long MS = SimulatedCluster.MS;

    private final SimulatedCluster cluster;
    private final int leader;

    /** As many followers as may fail. */
    private final int[] minority;

    HungDiskTest(int memberCount) {
        cluster = SimulatedCluster.startLoaded(1, memberCount);
        leader = cluster.findLeader();
        minority = IntStream.rangeClosed(1, memberCount / 2)
                .map(cluster::findFollower)
                .toArray();
    }

    @Test
    void electsAfterLeaderRestartsWhileFollowersHang() {
        hangDisks(minority);
        cluster.runFor(2000 * MS);

        restartMember(leader);

        cluster.waitForCommits();
    }

    @Test
    void electsWhenDisksFirstHangOnVote() {
        cluster.setLoadIntervalNs(0);
        cluster.runFor(300 * MS);
        hangDisks(minority);

        restartMember(leader);

        cluster.waitForCommits();
    }

    @Test
    void electsWhenHungMemberHasLongestLog() {
        cluster.gateways.startAll();
        cluster.simulator.getNetwork().isolate(cluster.getNode(leader));
        int[] others = IntStream.range(0, cluster.size)
                .filter(member -> member != leader)
                .toArray();
        IntStream.of(others).forEach(member -> cluster.getNode(member).powerOff());
        cluster.runFor(20 * MS);
        hangDisks(leader);
        cluster.runFor(20 * MS);

        cluster.simulator.getNetwork().healAll();
        IntStream.of(others).forEach(member -> cluster.getNode(member).start());

        cluster.waitForCommits();
    }

    @Test
    void electsWhenDisksHangAfterClusterRestart() {
        cluster.gateways.startAll();
        cluster.simulator.getNodes().forEach(SimulatedNode::kill);
        hangDisks(IntStream.range(0, minority.length).toArray());

        cluster.simulator.getNodes().forEach(SimulatedNode::start);

        cluster.waitForCommits();
    }

    @Test
    void replacesHungLeaderThatReachesMostGateways() {
        cluster.getLog(leader).setReachableClientCount(1);

        hangDisks(leader);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(500 * MS);
        long term = cluster.getLog(cluster.findLeader()).getTerm();
        cluster.runFor(1000 * MS);
        assertThat(cluster.getLog(cluster.findLeader()).getTerm()).isEqualTo(term);
    }

    @Test
    void replacesHungLeaderThatHearsOnlyBareMajority() {
        IntStream.of(minority)
                .forEach(member ->
                        cluster.simulator.getNetwork().partition(cluster.getNode(leader), cluster.getNode(member)));

        hangDisks(leader);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(500 * MS);
    }

    @Test
    void replacesLeaderThatCannotReadWhatFollowersLack() {
        cluster.gateways.startAll();
        cluster.simulator.getNetwork().isolate(cluster.getNode(leader));
        cluster.runFor(5 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::kill);
        cluster.simulator.getNetwork().healAll();
        cluster.getNode(leader).getDisk().getFaults().hangOperations("raft/", DiskOperation.READ);

        cluster.simulator.getNodes().forEach(SimulatedNode::start);

        cluster.waitForCommits();
    }

    @Test
    void electsAnotherMemberWhenSuccessorHangs() {
        hangDisks(minority);
        long term = cluster.getLog(leader).getTerm();

        assertThat(cluster.getLog(leader).transferLeadership(minority[0])).isTrue();

        cluster.waitUntil(
                "the successor campaigns", () -> cluster.getLog(leader).getTerm() > term);
        assertThat(cluster.waitForLeaderOtherThan(ReplicatedLog.NO_NODE)).isLessThan(100 * MS);
    }

    @Test
    void keepsLeaderWhenAllDisksHangTogether() {
        long term = cluster.getLog(leader).getTerm();
        cluster.setLoadIntervalNs(20 * MS);
        hangDisks(IntStream.range(0, cluster.size).toArray());
        cluster.runFor(1000 * MS);
        assertThat(cluster.getLog(leader).findWaitReason())
                .contains("able to write", "matcher-0, matcher-1, matcher-2");

        cluster.simulator.getNodes().forEach(node -> node.getDisk().getFaults().releaseOperations());

        cluster.waitForCommits();
        assertThat(cluster.getLog(leader).getTerm()).isEqualTo(term);
    }

    @Test
    void reportsDurableIndexAndWriteAge() {
        RaftLog hung = cluster.getLog(minority[0]);
        hangDisks(minority[0]);
        cluster.runFor(10 * MS);
        long durableIndex = hung.getDurableIndex();

        cluster.runFor(1000 * MS);

        assertThat(hung.getDurableIndex()).isEqualTo(durableIndex).isLessThan(cluster.history.getLastIndex() - 500);
        assertThat(hung.getWriteAgeNs()).isBetween(1000 * MS, 1020 * MS);
        assertThat(cluster.getLog(leader).getWriteAgeNs()).isLessThan(10 * MS);
    }

    private void hangDisks(int... members) {
        IntStream.of(members)
                .forEach(
                        member -> cluster.getNode(member).getDisk().getFaults().hangOperations("", DiskOperation.SYNC));
    }

    private void restartMember(int member) {
        cluster.getNode(member).kill();
        cluster.runFor(100 * MS);
        cluster.getNode(member).start();
    }
}
