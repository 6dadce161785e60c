package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ElectionCause;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.TransferReason;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders that are slow instead of silent. Times are virtual. */
@ParameterizedClass
@ValueSource(ints = {3, 5, 7})
class HandoverRuleTest {
    private static final long MS = SimulatedCluster.MS;

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final int memberCount;
    private final int leader;
    private final long term;

    HandoverRuleTest(int memberCount) {
        this.memberCount = memberCount;
        cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.runFor(500 * MS);
        network = cluster.simulator.getNetwork();
        leader = cluster.findLeader();
        term = getTerm();
    }

    @Test
    void replacesLeaderWhoseDelayRisesWithoutAGap() {
        IntSummaryStatistics delaysMs = IntStream.rangeClosed(1, 10)
                .map(seed -> raiseDelayUntilTransfer(SimulatedCluster.startLoaded(seed, memberCount)))
                .summaryStatistics();

        assertThat(delaysMs.getMin()).isGreaterThanOrEqualTo(8);
        assertThat(delaysMs.getAverage()).isLessThanOrEqualTo(14);
        assertThat(delaysMs.getMax()).isLessThanOrEqualTo(15);
    }

    /** Returns the delay in ms at which the leader was replaced. */
    private static int raiseDelayUntilTransfer(SimulatedCluster cluster) {
        cluster.runFor(500 * MS);
        int leader = cluster.findLeader();
        long term = cluster.getLog(leader).getTerm();
        int delayMs = 0;
        while (cluster.findLeader() == leader && delayMs < 200) {
            cluster.simulator
                    .getNetwork()
                    .setEgressConditions(cluster.getNode(leader), LinkConditions.IDEAL.withDelayNs(++delayMs * MS));
            cluster.runFor(100 * MS);
        }
        cluster.runFor(3000 * MS);

        assertThat(cluster.getLog(leader).getTerm()).isEqualTo(term + 1);
        assertThat(cluster.getLog(leader).getTransferCount(TransferReason.MAJORITY_DELAY))
                .isOne();
        return delayMs;
    }

    @Test
    void countsItsOwnStepDownAsTheCauseOfItsNextElection() {
        List<Integer> followers = IntStream.range(0, memberCount)
                .filter(member -> member != leader)
                .boxed()
                .toList();
        // No follower can reach a majority without the leader, whose log is the longest.
        followers.forEach(first -> followers.stream()
                .filter(second -> first < second)
                .forEach(second -> network.partition(cluster.getNode(first), cluster.getNode(second))));
        followers.forEach(member -> cluster.getNode(member).pause());
        cluster.runFor(700 * MS);
        List<String> causes = new ArrayList<>();
        cluster.getLog(leader).setLeaderChangeListener(change -> causes.add(change.cause()));
        followers.forEach(member -> cluster.getNode(member).resume());
        cluster.runFor(2000 * MS);

        assertThat(causes).containsExactly(ElectionCause.STEP_DOWN.getDescription());
    }

    @Test
    void replacesLeaderWhoseBandwidthIsTooLow() {
        network.setEgressConditions(cluster.getNode(leader), LinkConditions.IDEAL.withBitsPerSecond(5_000_000));

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(300 * MS);
    }

    @Test
    void replacesLeaderThatReceivesNothing() {
        IntStream.range(1, cluster.size)
                .map(cluster::findFollower)
                .forEach(member -> network.blockDirection(cluster.getNode(member), cluster.getNode(leader)));

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(50 * MS);
    }

    @Test
    void replacesLeaderThatIsFarFromAGateway() {
        cluster.getLog(leader).setClientDelayNs(30 * MS);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(15 * MS);
        assertThat(cluster.getLog(leader).getTransferCount(TransferReason.GATEWAY_DELAY))
                .isOne();
    }

    @Test
    void keepsLeaderWhenEveryMemberIsFarFromAGateway() {
        IntStream.range(0, cluster.size)
                .forEach(member -> cluster.getLog(member).setClientDelayNs(80 * MS));

        cluster.runFor(2000 * MS);

        assertThat(getTerm()).isEqualTo(term);
    }

    @Test
    void keepsSlowLeaderAfterAnOutageForAsLongAsThatLasted() {
        cluster.simulator.getNodes().forEach(SimulatedNode::pause);
        cluster.runFor(1500 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::resume);
        cluster.getLog(leader).setClientDelayNs(100 * MS);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isBetween(1300 * MS, 1500 * MS);
    }

    @Test
    void returnsLeadershipOfDistantMemberOnce() {
        int distant = cluster.findFollower(1);
        makeDistant(distant);

        assertThat(cluster.getLog(leader).transferLeadership(distant)).isTrue();
        cluster.runFor(1000 * MS);
        long settledTerm = getTerm();
        assertThat(cluster.findLeader()).isNotEqualTo(distant);

        cluster.runFor(3000 * MS);
        assertThat(getTerm()).isEqualTo(settledTerm).isGreaterThan(term);
    }

    @Test
    void electsNearMemberAlthoughDistantOneHasLowerIndex() {
        int distant = leader == 0 ? 1 : 0;
        makeDistant(distant);

        cluster.getNode(leader).powerOff();
        cluster.waitForLeaderOtherThan(leader);

        assertThat(cluster.findLeader()).isNotEqualTo(distant);
    }

    @Test
    void stopsReplacingLeadersWhenEachOneIsAsSlow() {
        for (int step = 0; step < 5000; step++) {
            for (int member = 0; member < cluster.size; member++) {
                RaftLog log = cluster.getLog(member);
                log.setClientDelayNs(log.getLeaderIndex() == member ? 50 * MS : 0);
            }
            cluster.runFor(MS);
        }

        assertThat(getTerm()).isBetween(term + 1, term + 5);
    }

    @Test
    void handsOverBeforeItsSnapshotOnlyIfSnapshotsTakeLong() {
        cluster.getLog(leader).requestSnapshot();
        cluster.runFor(100 * MS);
        assertThat(getTerm()).isEqualTo(term);

        requestLeaderSnapshotAfterLongOne(cluster.findFollower(1));
        cluster.waitForLeaderOtherThan(leader);

        assertThat(cluster.getLog(leader).getTransferCount(TransferReason.SNAPSHOT))
                .isOne();
    }

    @Test
    void givesEveryFollowerASnapshotTurnWhileAllAreDue() {
        List<RaftLog> followers = IntStream.range(1, memberCount)
                .mapToObj(offset -> cluster.getLog(cluster.findFollower(offset)))
                .toList();
        long startIndex = cluster.getLog(leader).getCommitIndex();

        for (int step = 0; step < 300; step++) {
            followers.forEach(RaftLog::requestSnapshot);
            cluster.runFor(MS);
        }

        assertThat(followers).allMatch(follower -> follower.getSnapshotIndex() >= startIndex);
    }

    @Test
    void electsNoSuccessorThatHasJustStartedASnapshot() {
        int successor = IntStream.range(0, memberCount)
                .filter(member -> cluster.getLog(member).isSuccessor())
                .findFirst()
                .orElseThrow();
        cluster.getStateMachine(successor).holdsSnapshot = true;
        cluster.getLog(successor).requestSnapshot();
        cluster.waitUntil("the snapshot starts", cluster.getLog(successor)::isWritingSnapshot);

        cluster.getNode(leader).powerOff();
        cluster.waitForLeaderOtherThan(leader);

        assertThat(cluster.findLeader()).isNotEqualTo(successor);
    }

    @Test
    void skipsDistantMemberInTheHandoverBeforeItsSnapshot() {
        int distant = cluster.findFollower(1);
        makeDistant(distant);

        requestLeaderSnapshotAfterLongOne(distant);
        cluster.waitUntil("a member campaigns", () -> getTerm() > term);

        assertThat(cluster.getLog(distant).getRole()).isEqualTo(Role.FOLLOWER);
    }

    @Test
    void keepsLeaderWhileEveryDiskIsSlowByOtherAmounts() {
        cluster.setLoadIntervalNs(20 * MS);
        RandomGenerator random = cluster.simulator.getRandom();
        for (int step = 0; step < 200; step++) {
            cluster.simulator
                    .getNodes()
                    .forEach(node -> node.getDisk().setExtraLatencyNs(random.nextLong(100 * MS, 900 * MS)));
            cluster.runFor(100 * MS);
        }

        assertThat(getTerm()).isEqualTo(term);
    }

    @Test
    void replacesLeaderThatMissesGatewayWhileEveryDiskIsSlow() {
        cluster.setLoadIntervalNs(20 * MS);
        cluster.simulator.getNodes().forEach(node -> node.getDisk().setExtraLatencyNs(60 * MS));
        cluster.runFor(3000 * MS);
        int cutOffLeader = cluster.findLeader();

        cluster.getLog(cluster.findFollower(1)).setReachableClientCount(1);

        assertThat(cluster.waitForLeaderOtherThan(cutOffLeader)).isLessThan(1000 * MS);
    }

    @Test
    void replacesLeaderWithSlowNetworkWhileOnlyTheOtherDisksAreSlow() {
        cluster.setLoadIntervalNs(20 * MS);
        IntStream.range(1, cluster.size)
                .map(cluster::findFollower)
                .forEach(member -> cluster.getNode(member).getDisk().setExtraLatencyNs(60 * MS));
        cluster.runFor(3000 * MS);
        assertThat(cluster.findLeader()).isEqualTo(leader);

        for (int delayMs = 5; delayMs <= 150; delayMs += 5) {
            network.setEgressConditions(cluster.getNode(leader), LinkConditions.IDEAL.withDelayNs(delayMs * MS));
            cluster.runFor(20 * MS);
        }

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(1000 * MS);
    }

    @Test
    void replacesLeaderWhoseDiskAloneStaysHungAfterSharedStall() {
        cluster.setLoadIntervalNs(20 * MS);
        cluster.simulator.getNodes().forEach(node -> node.getDisk().getFaults().hangOperations("", DiskOperation.SYNC));
        cluster.runFor(300 * MS);
        IntStream.range(1, cluster.size)
                .map(cluster::findFollower)
                .forEach(member -> cluster.getNode(member).getDisk().getFaults().releaseOperations());

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(700 * MS);
    }

    @Test
    void keepsLeaderThatAReturningMemberLinksToLast() {
        SimulatedNode returning = cluster.getNode(cluster.findFollower(1));
        network.isolate(returning);
        cluster.runFor(500 * MS);

        IntStream.range(2, cluster.size)
                .forEach(distance -> network.heal(returning, cluster.getNode(cluster.findFollower(distance))));
        cluster.runFor(500 * MS);
        network.healAll();
        cluster.runFor(2000 * MS);

        assertThat(getTerm()).isEqualTo(term);
    }

    private void requestLeaderSnapshotAfterLongOne(int follower) {
        DiskFaults faults = cluster.getNode(follower).getDisk().getFaults();
        faults.hangOperations("state/", DiskOperation.SYNC);
        cluster.getLog(follower).requestSnapshot();
        cluster.runFor(300 * MS);
        cluster.getLog(leader).requestSnapshot();
        faults.releaseOperations();
    }

    private void makeDistant(int member) {
        LinkConditions conditions = LinkConditions.IDEAL.withDelayNs(15 * MS);
        network.setEgressConditions(cluster.getNode(member), conditions);
        network.setIngressConditions(cluster.getNode(member), conditions);
        cluster.runFor(1000 * MS);
    }

    private long getTerm() {
        return cluster.getLog(leader).getTerm();
    }
}
