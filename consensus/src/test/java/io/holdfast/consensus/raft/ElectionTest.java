package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual, so the limits test the protocol's steps and not the machine. */
class ElectionTest {
    private static final long MS = SimulatedCluster.MS;

    private final SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
    private final SimulatedNetwork network = cluster.simulator.getNetwork();
    private final int leader = cluster.findLeader();
    private final int follower = cluster.findFollower(1);
    private final long term = cluster.getLog(leader).getTerm();

    @Test
    void replacesDeadLeaderInOneTerm() {
        for (int seed = 0; seed < 40; seed++) {
            SimulatedCluster seeded = SimulatedCluster.startLoaded(seed, 3 + 2 * (seed % 3));
            int oldLeader = seeded.findLeader();
            long oldTerm = seeded.getLog(oldLeader).getTerm();
            seeded.getNode(oldLeader).powerOff();

            assertThat(seeded.waitForLeaderOtherThan(oldLeader)).isLessThan(14 * MS);
            assertThat(seeded.getLog(seeded.findLeader()).getTerm()).isEqualTo(oldTerm + 1);
        }
    }

    /** A cut-off successor misses the designation of another. Both then rank first, and each is nearer to one of the other two voters. */
    @Test
    void electsALeaderInTheSecondTermAfterTwoSuccessorsHaveSplitTheVote() {
        cluster.setLoadIntervalNs(0);
        cluster.runFor(200 * MS);
        SimulatedNode oldSuccessor = listFollowers(RaftLog::isSuccessor).getFirst();
        network.partition(cluster.getNode(leader), oldSuccessor);
        cluster.waitUntil(
                "another successor", () -> listFollowers(RaftLog::isSuccessor).size() == 2);
        cluster.runFor(MS);
        List<SimulatedNode> successors = listFollowers(RaftLog::isSuccessor);
        List<SimulatedNode> voters = listFollowers(log -> !log.isSuccessor());
        LinkConditions distantLink = LinkConditions.IDEAL.withDelayNs(MS);
        for (int index = 0; index < 2; index++) {
            network.setLinkConditions(successors.get(index), voters.get(index), distantLink);
            network.setLinkConditions(successors.get(index), successors.get(1 - index), distantLink);
        }
        voters.forEach(SimulatedNode::pause);
        cluster.getNode(leader).powerOff();
        cluster.runFor(30 * MS);
        voters.forEach(SimulatedNode::resume);

        cluster.waitForLeaderOtherThan(leader);

        assertThat(cluster.getLog(cluster.findLeader()).getTerm()).isEqualTo(term + 2);
    }

    /** All followers lag, by times whose ratio is below 2. */
    @Test
    void electsTheFollowerThatHasAppliedMost() {
        for (int seed = 0; seed < 10; seed++) {
            SimulatedCluster seeded = SimulatedCluster.startLoaded(seed, 5);
            int oldLeader = seeded.findLeader();
            int currentMember = seeded.findFollower(1 + seed % 4);
            IntStream.range(0, 5)
                    .filter(member -> member != oldLeader && member != currentMember)
                    .forEach(member -> seeded.getStateMachine(member).isStuck = true);
            seeded.runFor(300 * MS);
            seeded.getStateMachine(currentMember).isStuck = true;
            seeded.runFor(500 * MS);
            seeded.setLoadIntervalNs(0);
            seeded.runFor(20 * MS);

            seeded.getNode(oldLeader).powerOff();

            assertThat(waitForWinner(seeded, oldLeader)).as("seed %d", seed).isEqualTo(currentMember);
        }
    }

    /** Only the lagging follower has the last entries. The other one lags too, by over half as much. */
    @Test
    void handsOverAtOnceIfOnlyALaggingFollowerCanWin() {
        SimulatedCluster small = SimulatedCluster.startLoaded(1, 3);
        int oldLeader = small.findLeader();
        int laggingMember = small.findFollower(1);
        int currentMember = small.findFollower(2);
        small.getStateMachine(laggingMember).isStuck = true;
        small.runFor(300 * MS);
        small.getStateMachine(currentMember).isStuck = true;
        small.runFor(500 * MS);
        small.simulator.getNetwork().partition(small.getNode(oldLeader), small.getNode(currentMember));
        small.runFor(5 * MS);

        small.getNode(oldLeader).powerOff();

        assertThat(waitForWinner(small, oldLeader)).isEqualTo(laggingMember);
        small.runFor(100 * MS);
        assertThat(small.getLog(currentMember).getLeaderIndex()).isEqualTo(currentMember);
    }

    /** The winner need not have applied an entry of its term. */
    private static int waitForWinner(SimulatedCluster seeded, int oldLeader) {
        IntPredicate hasWon =
                member -> member != oldLeader && seeded.getLog(member).getLeaderIndex() == member;
        seeded.waitUntil("an election", () -> IntStream.range(0, seeded.size).anyMatch(hasWon));
        return IntStream.range(0, seeded.size).filter(hasWon).findFirst().orElseThrow();
    }

    private List<SimulatedNode> listFollowers(Predicate<RaftLog> condition) {
        return IntStream.range(0, 5)
                .filter(member -> member != leader && condition.test(cluster.getLog(member)))
                .mapToObj(cluster::getNode)
                .toList();
    }

    @Test
    void keepsNewLeaderWhenPausedLeaderReturns() {
        cluster.getNode(leader).pause();
        cluster.waitForLeaderOtherThan(leader);
        int newLeader = cluster.findLeader();
        cluster.runFor(500 * MS);

        cluster.getNode(leader).resume();
        cluster.runFor(500 * MS);

        assertLeader(newLeader, term + 1);
        assertThat(cluster.getLog(follower).getFailureTimeoutNs()).isEqualTo(10 * MS);
    }

    /** In some rounds the leader finds a Status and a cost of one follower that are as old as the pause. */
    @Test
    void keepsLeaderThatReturnsFirstFromPauseOfAllMembers() {
        for (int round = 0; round < 6; round++) {
            IntStream.range(0, 5)
                    .filter(member -> member != follower)
                    .forEach(member -> cluster.getNode(member).pause());
            cluster.runFor(7 * MS);
            cluster.getNode(follower).pause();
            cluster.runFor(1500 * MS);

            cluster.getNode(leader).resume();
            cluster.runFor(20 * MS);
            IntStream.range(0, 5).forEach(member -> cluster.getNode(member).resume());
            cluster.runFor((3000 + 5 * round) * MS);

            assertLeader(leader, term);
        }
    }

    @Test
    void keepsLeaderWhenIsolatedFollowersReturn() {
        network.isolate(cluster.getNode(follower));
        network.isolate(cluster.getNode(cluster.findFollower(2)));
        cluster.runFor(3000 * MS);

        network.healAll();
        cluster.waitForConvergence();

        assertLeader(leader, term);
    }

    @Test
    void yieldsOnceToFollowerThatReachesMoreMembers() {
        int cutOffFollower = cluster.findFollower(2);
        network.isolate(cluster.getNode(follower));
        network.partition(cluster.getNode(leader), cluster.getNode(cutOffFollower));

        assertThat(cluster.waitForLeaderOtherThan(leader)).isBetween(200 * MS, 400 * MS);
        int newLeader = cluster.findLeader();
        cluster.runFor(3000 * MS);
        network.healAll();
        cluster.waitForConvergence();

        assertThat(newLeader).isNotIn(follower, cutOffFollower);
        assertLeader(newLeader, term + 1);
    }

    @Test
    void yieldsToFollowerThatReachesMoreMembersWhileAnotherStallsRepeatedly() {
        int stallingFollower = cluster.findFollower(2);
        network.partition(cluster.getNode(stallingFollower), cluster.getNode(follower));
        for (int stallCount = 0; stallCount < 10; stallCount++) {
            if (stallCount == 2) {
                network.partition(cluster.getNode(leader), cluster.getNode(follower));
            }
            for (long stallNs : new long[] {1000 * MS, 0}) {
                cluster.getLog(stallingFollower).setReadStallNs(stallNs);
                cluster.runFor(150 * MS);
            }
        }

        assertThat(cluster.findLeader()).isNotIn(ReplicatedLog.NO_NODE, leader, follower, stallingFollower);
        assertThat(cluster.getLog(follower).getLeaderIndex()).isEqualTo(cluster.findLeader());
        assertThat(cluster.getLog(follower).getTerm()).isEqualTo(term + 1);
    }

    @Test
    void keepsLeaderWhenAllMembersStallTogether() {
        cluster.simulator.getNodes().forEach(SimulatedNode::pause);
        cluster.runFor(300 * MS);

        cluster.simulator.getNodes().stream()
                .filter(node -> !node.equals(cluster.getNode(leader)))
                .forEach(SimulatedNode::resume);
        cluster.runFor(2 * MS);
        cluster.getNode(leader).resume();
        cluster.runFor(300 * MS);

        assertLeader(leader, term);
    }

    @Test
    void raisesTimeoutAboveFrequentStallsAndLowersItAgain() {
        stallLeader(20 * MS);
        assertThat(cluster.getLog(follower).getTerm()).isEqualTo(term + 1);

        IntStream.range(0, 3).forEach(_ -> stallLeader(20 * MS));
        long adaptedTerm = cluster.getLog(follower).getTerm();
        assertThat(adaptedTerm).isLessThanOrEqualTo(term + 4);

        IntStream.range(0, 10).forEach(_ -> stallLeader(20 * MS));
        assertThat(cluster.getLog(follower).getTerm()).isEqualTo(adaptedTerm);

        cluster.setLoadIntervalNs(0);
        cluster.runFor(7000 * MS);
        assertThat(cluster.getLog(cluster.findFollower(1)).getFailureTimeoutNs())
                .isEqualTo(10 * MS);
    }

    @Test
    void replacesLeaderThatHearsNobody() {
        IntStream.range(1, 5)
                .forEach(distance ->
                        network.blockDirection(cluster.getNode((leader + distance) % 5), cluster.getNode(leader)));

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(200 * MS);
    }

    @Test
    void stepsDownWithoutMajority() {
        network.isolate(cluster.getNode(leader));

        assertThat(cluster.waitUntil(
                        "it steps down", () -> cluster.getLog(leader).getRole() != Role.LEADER))
                .isLessThan(200 * MS);
    }

    @Test
    void transfersLeadership() {
        assertThat(cluster.getLog(leader).transferLeadership(follower)).isTrue();

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(4 * MS);
        assertLeader(follower, term + 1);
    }

    /** The voters cannot tell this target from one whose disk hangs, and nothing commits while they wait. */
    @Test
    void electsAnotherMemberIfTheTargetOfATransferStoresItsVoteLate() {
        cluster.getNode(follower).getDisk().setExtraLatencyNs(60 * MS);
        cluster.getLog(leader).transferLeadership(follower);

        cluster.runFor(50 * MS);

        assertThat(cluster.findLeader()).isNotIn(follower, ReplicatedLog.NO_NODE);
        assertLeader(cluster.findLeader(), term + 2);
    }

    @Test
    void resumesWhenSuccessorIsDead() {
        cluster.getNode(follower).powerOff();
        cluster.getLog(leader).transferLeadership(follower);
        long index = cluster.getLog(leader).getLastIndex();

        cluster.waitUntil("entries commit again", () -> cluster.history.getLastIndex() > index);

        assertLeader(leader, term);
    }

    @Test
    void yieldsToFollowerThatReachesMoreGateways() {
        cluster.getLog(follower).setReachableClientCount(1);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isBetween(200 * MS, 250 * MS);
        assertLeader(follower, term + 1);
    }

    @Test
    void commitsWithoutLeaderDiskAndThenYields() {
        cluster.setLoadIntervalNs(5 * MS);
        cluster.getNode(leader).getDisk().setExtraLatencyNs(5000 * MS);
        long index = cluster.history.getLastIndex();

        cluster.runFor(150 * MS);
        assertThat(cluster.history.getLastIndex()).isGreaterThan(index + 10);

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(100 * MS);
    }

    /**
     * A write of 25 ms exceeds the margin while it lasts. One of 15 ms does so too briefly, and counts with the third
     * sample of the median. The samples are four such writes apart.
     */
    @ParameterizedTest
    @CsvSource({"25, 100", "15, 200"})
    void yieldsOnceWhenEveryWriteIsSlow(int latencyMs, int timeoutMs) {
        for (int seed = 0; seed < 40; seed++) {
            SimulatedCluster seeded = SimulatedCluster.startLoaded(seed, 5);
            int oldLeader = seeded.findLeader();
            long oldTerm = seeded.getLog(oldLeader).getTerm();
            seeded.getNode(oldLeader).getDisk().setExtraLatencyNs(latencyMs * MS);

            assertThat(seeded.waitForLeaderOtherThan(oldLeader))
                    .as("seed %d", seed)
                    .isLessThan(timeoutMs * MS);
            seeded.runFor(1000 * MS);
            assertThat(seeded.getLog(seeded.findLeader()).getTerm())
                    .as("seed %d", seed)
                    .isEqualTo(oldTerm + 1);
        }
    }

    @Test
    void yieldsWhenStateMachineIsStuck() {
        cluster.getStateMachine(leader).isStuck = true;

        assertThat(cluster.waitForLeaderOtherThan(leader)).isLessThan(250 * MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void skipsSuccessorWhoseStateMachineIsStuck(int stuckFollowerClientCount) {
        cluster.setLoadIntervalNs(20 * MS);
        cluster.getStateMachine(leader).isStuck = true;
        int firstFollower = leader == 0 ? 1 : 0;
        cluster.getStateMachine(firstFollower).isStuck = true;
        cluster.getLog(firstFollower).setReachableClientCount(stuckFollowerClientCount);

        cluster.runFor(1000 * MS);

        assertThat(cluster.findLeader()).isNotIn(leader, firstFollower, ReplicatedLog.NO_NODE);
        assertThat(cluster.getLog(cluster.findLeader()).getTerm()).isEqualTo(term + 1);
    }

    @Test
    void replacesLaggingLeaderAlthoughItAdvances() {
        HashStateMachine stateMachine = cluster.getStateMachine(leader);
        stateMachine.maxAppliedIndex = cluster.getLog(leader).getAppliedIndex();

        applySlowly(stateMachine, 2);
        int newLeader = cluster.findLeader();
        assertThat(newLeader).isNotIn(leader, ReplicatedLog.NO_NODE);

        applySlowly(stateMachine, 10);
        assertLeader(newLeader, term + 1);
    }

    @Test
    void replacesLeaderThatLagsWhileItWritesASnapshot() {
        cluster.setLoadIntervalNs(0);
        cluster.runFor(300 * MS);
        cluster.setLoadIntervalNs(20 * MS);
        cluster.runFor(50 * MS);
        HashStateMachine stateMachine = cluster.getStateMachine(leader);
        stateMachine.holdsSnapshot = true;
        cluster.getLog(leader).requestSnapshot();
        cluster.runFor(200 * MS);
        assertLeader(leader, term);

        stateMachine.maxAppliedIndex = cluster.getLog(leader).getAppliedIndex();
        cluster.runFor(150 * MS);

        assertThat(cluster.findLeader()).isNotIn(leader, ReplicatedLog.NO_NODE);
    }

    @Test
    void handsOverWhileStillReplayingAfterRestart() {
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
        cluster.simulator.getNodes().forEach(SimulatedNode::start);
        IntStream.range(0, 5).forEach(member -> cluster.getStateMachine(member).isStuck = true);
        cluster.waitUntil("a member is elected", () -> cluster.getLog(0).getLeaderIndex() != ReplicatedLog.NO_NODE);
        int firstReplayed = (cluster.getLog(0).getLeaderIndex() + 1) % 5;

        cluster.getStateMachine(firstReplayed).isStuck = false;

        assertThat(cluster.waitForLeaderOtherThan(ReplicatedLog.NO_NODE)).isLessThan(1250 * MS);
        assertThat(cluster.findLeader()).isEqualTo(firstReplayed);
    }

    @Test
    void electsLeaderOnSlowDisks() {
        cluster.simulator.getNodes().forEach(node -> node.getDisk().setExtraLatencyNs(100 * MS));
        cluster.runFor(1000 * MS);
        assertLeader(leader, term);

        cluster.getNode(leader).kill();

        assertThat(cluster.waitForLeaderOtherThan(leader)).isBetween(200 * MS, 1000 * MS);
    }

    @Test
    void commitsOnlyWhatMajorityHasSynced() {
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        IntStream.of(1, 2, 3)
                .map(cluster::findFollower)
                .forEach(member -> cluster.getNode(member).getDisk().setExtraLatencyNs(50 * MS));
        long index = cluster.history.getLastIndex();

        cluster.setLoadIntervalNs(MS);

        assertThat(cluster.waitUntil("an entry commits", () -> cluster.history.getLastIndex() > index))
                .isGreaterThan(50 * MS);
    }

    /** Applies one entry every 100 ms, a hundredth of the load. */
    private void applySlowly(HashStateMachine stateMachine, int entryCount) {
        for (int i = 0; i < entryCount; i++) {
            stateMachine.maxAppliedIndex++;
            cluster.runFor(100 * MS);
        }
    }

    private void stallLeader(long durationNs) {
        SimulatedNode node = cluster.getNode(cluster.findLeader());
        node.pause();
        cluster.runFor(durationNs);
        node.resume();
        cluster.runFor(100 * MS);
    }

    private void assertLeader(int expectedLeader, long expectedTerm) {
        assertThat(cluster.findLeader()).isEqualTo(expectedLeader);
        assertThat(cluster.getLog(expectedLeader).getTerm()).isEqualTo(expectedTerm);
    }
}
