package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ElectionCause;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every scenario also passes through {@link CommitHistory}, which fails if a committed entry is lost. */
class RecoveryGateTest {
    private static final long MS = SimulatedCluster.MS;

    @Test
    void startsNewClusterWithMajorityOnlyAfterConfirmation() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5);
        startMembers(cluster, 0, 3);
        assertNoLeader(cluster);

        startMembers(cluster, 4);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(0).findWaitReason()).contains("matcher-1, matcher-2", "confirm-disks");

        IntStream.of(0, 3, 4).forEach(member -> cluster.getLog(member).confirmDisk());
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
        cluster.gateways.setCounts(2, 1);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(0).findWaitReason())
                .contains("gateway-1)", "matcher-3, matcher-4", "force-recovery")
                .doesNotContain("gateway-0");

        cluster.gateways.startAll();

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
        cluster.gateways.startAll();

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
        cluster.gateways.startAll();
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
    void waitsForThirdMemberWhenTwoHaveRestartedWithoutGateways() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        int leader = cluster.findLeader();
        int restored = cluster.findFollower(1);
        int lagging = cluster.findFollower(2);
        SimulatedDisk.Image backup = cluster.getNode(restored).getDisk().captureImage();
        cluster.getNode(lagging).powerOff();
        cluster.runFor(50 * MS);

        cluster.getNode(leader).powerOff();
        restartOnImage(cluster.getNode(restored), backup);
        startMembers(cluster, lagging);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(lagging).findWaitReason()).contains("start or repair matcher-" + leader);

        startMembers(cluster, leader);
        cluster.waitForConvergence();
        assertThat(cluster.getLog(lagging).findWaitReason()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void restartsBareMajorityOnlyAfterGatewaysHaveFenced(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
        cluster.gateways.startAll();
        cluster.gateways.setFencing(false);
        startMembers(cluster, IntStream.rangeClosed(0, memberCount / 2).toArray());
        assertNoLeader(cluster);

        cluster.gateways.setFencing(true);

        cluster.waitForConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void keepsTermWhileFollowersRestartInTurn(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.gateways.startAll();
        long term = cluster.getLog(0).getTerm();

        for (int distance = 1; distance < memberCount; distance++) {
            int follower = cluster.findFollower(distance);
            cluster.getNode(follower).kill();
            startMembers(cluster, follower);
            cluster.waitForConvergence();
        }

        assertThat(cluster.getLog(0).getTerm()).isEqualTo(term);
    }

    @Test
    void confirmsEntryOfBareMajorityOnlyAfterGatewayHasSeenIt() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        RaftLog leader = cluster.getLog(cluster.findLeader());
        leader.setReachableClientCount(SimulatedGateways.COUNT);
        long indexOnAll = leader.getCommitIndex();
        cluster.waitForCommits();
        assertThat(leader.isConfirmable(indexOnAll)).isTrue();
        cluster.getNode(cluster.findFollower(1)).kill();
        cluster.waitForCommits();
        long indexOnTwo = leader.getCommitIndex();
        cluster.waitForCommits();
        assertThat(leader.isConfirmable(indexOnTwo)).isFalse();

        cluster.gateways.startAll();

        cluster.waitUntil("the entry may be confirmed", () -> leader.isConfirmable(indexOnTwo));
    }

    @Test
    void waitsForLeaderOfThreeWhenOnlyOtherCopyIsLost() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        SimulatedNode leader = cluster.getNode(cluster.findLeader());
        SimulatedNode restored = cluster.getNode(cluster.findFollower(1));
        SimulatedDisk.Image backup = restored.getDisk().captureImage();
        cluster.simulator.getNetwork().partition(leader, cluster.getNode(cluster.findFollower(2)));
        cluster.runFor(50 * MS);

        cluster.simulator.getNetwork().isolate(leader);
        restartOnImage(restored, backup);
        assertNoLeader(cluster);

        cluster.simulator.getNetwork().healAll();
        cluster.waitForConvergence();
    }

    @Test
    void ignoresVoteThatItsSenderHasForgotten() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        SimulatedNetwork network = cluster.simulator.getNetwork();
        int leaderIndex = cluster.findLeader();
        int[] followers =
                IntStream.range(0, 5).filter(member -> member != leaderIndex).toArray();
        SimulatedNode leader = cluster.getNode(leaderIndex);
        SimulatedNode candidate = cluster.getNode(followers[0]);
        SimulatedNode lateVoter = cluster.getNode(followers[1]);
        SimulatedNode restored = cluster.getNode(followers[3]);
        List<SimulatedNode> others = List.of(leader, lateVoter, cluster.getNode(followers[2]));
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        SimulatedDisk.Image backup = restored.getDisk().captureImage();
        long term = cluster.getLog(leaderIndex).getTerm();
        others.forEach(node -> network.blockDirection(candidate, node));
        others.forEach(node -> network.blockDirection(restored, node));
        List.of(candidate, lateVoter, restored).forEach(node -> network.blockDirection(leader, node));
        cluster.waitUntil("it has voted", () -> cluster.getLog(followers[3]).getTerm() > term);
        cluster.runFor(5 * MS);

        network.partition(candidate, restored);
        others.forEach(node -> network.resetConnections(restored, node));
        others.forEach(node -> network.heal(restored, node));
        restartOnImage(restored, backup);
        cluster.setLoadIntervalNs(MS);
        long index = cluster.history.getLastIndex();
        cluster.waitUntil("the old leader commits", () -> cluster.history.getLastIndex() > index);
        network.isolate(lateVoter);
        network.heal(candidate, lateVoter);
        cluster.runFor(20 * MS);

        assertThat(cluster.getLog(followers[0]).getLeaderIndex()).isNotEqualTo(followers[0]);
        network.healAll();
        cluster.waitForConvergence();
    }

    @Test
    void ignoresAcknowledgementThatItsSenderHasForgotten() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        SimulatedNetwork network = cluster.simulator.getNetwork();
        int leaderIndex = cluster.findLeader();
        int[] followers =
                IntStream.range(0, 5).filter(member -> member != leaderIndex).toArray();
        SimulatedNode leader = cluster.getNode(leaderIndex);
        SimulatedNode lateFollower = cluster.getNode(followers[0]);
        SimulatedNode restored = cluster.getNode(followers[3]);
        SimulatedDisk.Image backup = restored.getDisk().captureImage();
        network.isolate(leader);
        network.isolate(lateFollower);
        network.heal(restored, leader);
        network.heal(restored, lateFollower);
        cluster.runFor(8 * MS);

        network.partition(restored, leader);
        restartOnImage(restored, backup);
        cluster.runFor(20 * MS);
        network.partition(restored, lateFollower);
        cluster.gateways.startAll();
        cluster.waitForLeaderOtherThan(leaderIndex);
        long commitIndex = cluster.getLog(leaderIndex).getCommitIndex();
        network.heal(leader, lateFollower);
        cluster.runFor(20 * MS);

        assertThat(cluster.getLog(leaderIndex).getCommitIndex()).isEqualTo(commitIndex);
        network.healAll();
        cluster.waitForConvergence();
    }

    @Test
    void needsOperatorWhenMajorityOfDisksIsLost() {
        SimulatedCluster cluster = startAndPowerOff();
        IntStream.of(0, 1, 2).forEach(cluster::wipeDisk);
        startMembers(cluster, 0, 1, 2, 3, 4);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(4).findWaitReason()).contains("(matcher-0, matcher-1, matcher-2)", "force-recovery");

        IntStream.range(0, 5).forEach(member -> cluster.getLog(member).forceRecovery(0));

        cluster.waitForConvergence();
    }

    @Test
    void electsWithoutLongestLogWhoseMemberReachesNoMajority() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
        cluster.gateways.startAll();
        int leader = cluster.findLeader();
        int[] majority = IntStream.of(1, 2, 3).map(cluster::findFollower).toArray();
        cluster.simulator.getNetwork().isolate(cluster.getNode(leader));
        cluster.runFor(8 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);

        cluster.simulator.getNetwork().heal(cluster.getNode(leader), cluster.getNode(majority[0]));
        startMembers(cluster, leader);
        startMembers(cluster, majority);

        cluster.waitForCommits();
    }

    @Test
    void forcesRecoveryAboveTermsOfAbsentMembers() {
        SimulatedCluster cluster = startAndPowerOff();
        startMembers(cluster, 0, 1, 2);
        assertNoLeader(cluster);

        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).forceRecovery(0));

        cluster.waitForCommits();
        assertThat(cluster.history.getLastTerm()).isGreaterThan(1000);
        startMembers(cluster, 3, 4);
        cluster.waitForConvergence();
    }

    @ParameterizedTest
    @CsvSource({"3, true", "5, true", "7, true", "3, false", "5, false"})
    void waitsForOriginalDisksOfReplacementsWhileAnotherMayBeOld(int memberCount, boolean isDiskEmpty) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        int restored = memberCount / 2;
        SimulatedDisk.Image backup = cluster.getNode(restored).getDisk().captureImage();
        IntStream.range(restored + 1, memberCount)
                .forEach(member -> cluster.getNode(member).powerOff());
        cluster.waitForCommits();
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
        SimulatedDisk.Image unmounted = cluster.getNode(0).getDisk().captureImage();

        cluster.getNode(restored).getDisk().restoreImage(backup);
        for (int member = 0; member < restored; member++) {
            if (isDiskEmpty) {
                cluster.wipeDisk(member);
            } else {
                cluster.getNode(member).getDisk().removeFiles("raft/0");
            }
        }
        cluster.simulator.getNodes().forEach(SimulatedNode::start);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(restored).findWaitReason()).contains("matcher-0", "on the original disk");

        restartOnImage(cluster.getNode(0), unmounted);
        cluster.gateways.startAll();
        cluster.waitForConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesBareMajorityOnceEveryDiskIsConfirmed(boolean hasReplacements) {
        SimulatedCluster cluster = startAndPowerOff();
        if (hasReplacements) {
            IntStream.of(3, 4).forEach(cluster::wipeDisk);
            startMembers(cluster, 3, 4);
        }
        startMembers(cluster, 0, 1);
        IntStream.of(0, 1).forEach(member -> cluster.getLog(member).confirmDisk());
        startMembers(cluster, 2);
        assertNoLeader(cluster);
        assertThat(cluster.getLog(0).findWaitReason()).contains("confirm-disks");

        cluster.getLog(2).confirmDisk();

        cluster.waitForCommits();
        cluster.waitForConvergence();
    }

    @Test
    void waitsDespiteConfirmationWhenOneGatewayHasSeenMore() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        SimulatedDisk.Image backup = cluster.getNode(1).getDisk().captureImage();
        cluster.getNode(2).powerOff();
        cluster.waitForCommits();
        cluster.getNode(0).powerOff();
        restartOnImage(cluster.getNode(1), backup);
        startMembers(cluster, 2);

        IntStream.of(1, 2).forEach(member -> cluster.getLog(member).confirmDisk());
        cluster.runFor(200 * MS);
        cluster.gateways.setCounts(1, 0);

        assertNoLeader(cluster);
        assertThat(cluster.getLog(1).findWaitReason()).startsWith("A gateway has seen entry");
        startMembers(cluster, 0);
        cluster.waitForConvergence();
    }

    @Test
    void countsNoReplacementAfterConfirmation() {
        SimulatedCluster cluster = startAndPowerOff();
        cluster.wipeDisk(2);
        startMembers(cluster, 0, 1, 2);

        IntStream.of(0, 1, 2).forEach(member -> cluster.getLog(member).confirmDisk());

        assertNoLeader(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void keepsTermWhileLinksOfRestartedLeaderOpenOneByOne(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        SimulatedNode restarted = cluster.getNode(killLeader(cluster));
        RaftLog leader = cluster.getLog(cluster.findLeader());
        long term = leader.getTerm();

        cluster.simulator.getNetwork().isolate(restarted);
        restarted.start();
        for (SimulatedNode node : cluster.simulator.getNodes()) {
            cluster.simulator.getNetwork().heal(restarted, node);
            cluster.runFor(1500 * MS);
        }

        cluster.waitForConvergence();
        assertThat(leader.getTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void keepsTermWhenRestartedLeaderHearsBareMajorityDuringCatchUp(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        int restarted = killLeader(cluster);
        SimulatedNode node = cluster.getNode(restarted);
        RaftLog leader = cluster.getLog(cluster.findLeader());
        long term = leader.getTerm();
        node.start();
        node.getDisk().getFaults().hangOperations("", DiskOperation.SYNC);
        cluster.runFor(1000 * MS);
        assertThat(cluster.getLog(restarted).getRole()).isEqualTo(Role.RECOVERING);

        IntStream.range(0, memberCount)
                .map(cluster::findFollower)
                .filter(member -> member != restarted)
                .limit(memberCount / 2)
                .forEach(member -> cluster.simulator.getNetwork().blockDirection(cluster.getNode(member), node));
        cluster.runFor(150 * MS);
        cluster.simulator.getNetwork().healAll();
        node.getDisk().getFaults().releaseOperations();

        cluster.waitForConvergence();
        assertThat(leader.getTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {-300, 0, 1, 2, 3, 4, 6, 8, 12})
    void keepsSurvivingLogWhoseMemberStallsInForcedRecovery(int stallDelayMs) {
        SimulatedCluster cluster = startWithOneSurvivor();
        SimulatedNode survivor = cluster.getNode(0);
        cluster.getLog(0).forceRecovery(0);
        if (stallDelayMs < 0) {
            survivor.pause();
            cluster.runFor(-stallDelayMs * MS);
        }
        IntStream.of(1, 2).forEach(member -> cluster.getLog(member).forceRecovery(0));
        if (stallDelayMs >= 0) {
            cluster.runFor(stallDelayMs * MS);
            survivor.pause();
        }
        cluster.runFor(5000 * MS);
        survivor.resume();

        cluster.waitForCommits();
        cluster.waitForConvergence();
        assertThat(cluster.simulator.getNodes()).allMatch(SimulatedNode::isRunning);
    }

    @Test
    void givesUpSurvivingLogOnlyAtSecondCommand() {
        SimulatedCluster cluster = startWithOneSurvivor();
        cluster.getNode(0).powerOff();
        IntStream.of(1, 2).forEach(member -> cluster.getStateMachine(member).isStuck = true);

        IntStream.of(1, 2).forEach(member -> cluster.getLog(member).forceRecovery(0));
        cluster.runFor(2000 * MS);
        assertThat(cluster.getLog(1).getLastIndex()).isZero();
        assertThat(cluster.getLog(1).findWaitReason()).contains("the log of matcher-0", "force-recovery");

        IntStream.of(1, 2).forEach(member -> cluster.getLog(member).forceRecovery(0));
        cluster.waitUntil("an entry commits", () -> cluster.getLog(1).getCommitIndex() > 0);
    }

    @Test
    void waitsInForcedRecoveryForMemberThatOnlyTheCommandHasReached() {
        SimulatedCluster cluster = startWithOneSurvivor();
        cluster.simulator.getNetwork().isolate(cluster.getNode(0));
        IntStream.of(1, 2).forEach(member -> cluster.getNode(member).kill());
        startMembers(cluster, 1, 2);

        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).forceRecovery(0b111));
        assertNoLeader(cluster);

        cluster.simulator.getNetwork().healAll();
        cluster.waitForConvergence();
    }

    @Test
    void confirmsNoEntryOfBareMajorityWhileEveryGatewayIsStopped() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        RaftLog leader = cluster.getLog(cluster.findLeader());
        cluster.getNode(cluster.findFollower(1)).kill();
        cluster.waitForCommits();

        assertThat(leader.isConfirmable(leader.getCommitIndex())).isFalse();
    }

    @Test
    void confirmsWithoutGatewayOnEitherMemberAfterRecoveryThroughLeader() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        int absent = cluster.findFollower(1);
        cluster.getNode(absent).kill();
        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).setReachableClientCount(0));

        cluster.getLog(cluster.findLeader()).raiseRecoveryTerm(2 * RaftLog.MIN_RECOVERY_TERM_STEP);
        cluster.runFor(500 * MS);

        assertThat(cluster.getLog(cluster.findLeader()).getLeaderChangeCount(ElectionCause.STEP_DOWN))
                .isOne();
        assertThat(IntStream.range(0, 3).filter(member -> member != absent).mapToObj(cluster::getLog))
                .allMatch(log -> log.isConfirmable(log.getCommitIndex()));
    }

    @Test
    void confirmsWithoutGatewayAfterForcedRecoveryOnlyUntilOneHasServed() {
        SimulatedCluster cluster = startAndPowerOff();
        startMembers(cluster, 0, 1, 2);
        assertNoLeader(cluster);
        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).forceRecovery(0));
        cluster.waitForCommits();
        cluster.runFor(6000 * MS);
        RaftLog leader = cluster.getLog(cluster.findLeader());
        assertThat(leader.isConfirmable(leader.getCommitIndex())).isTrue();

        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).setReachableClientCount(1));
        cluster.runFor(6000 * MS);
        IntStream.range(0, 3).forEach(member -> cluster.getLog(member).setReachableClientCount(0));

        assertThat(leader.isConfirmable(leader.getCommitIndex())).isFalse();
    }

    @Test
    void waitsWithFormattedDiskBesideMemberThatNeverRan() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);
        SimulatedDisk.Image formatted = cluster.getNode(1).getDisk().captureImage();
        startMembers(cluster, 0, 1);
        IntStream.of(0, 1).forEach(member -> cluster.getLog(member).confirmDisk());
        cluster.waitForCommits();
        cluster.getNode(0).powerOff();
        restartOnImage(cluster.getNode(1), formatted);
        startMembers(cluster, 2);

        assertNoLeader(cluster);

        startMembers(cluster, 0);
        cluster.waitForConvergence();
    }

    /** Returns a recovering cluster of three in which only member 0 has a disk, with a snapshot. */
    private static SimulatedCluster startWithOneSurvivor() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        cluster.runFor(1000 * MS);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
        IntStream.of(1, 2).forEach(cluster::wipeDisk);
        startMembers(cluster, 0, 1, 2);
        assertNoLeader(cluster);
        return cluster;
    }

    /** Kills the leader while the gateways run, waits for the next one's commits, and returns the killed member. */
    private static int killLeader(SimulatedCluster cluster) {
        cluster.gateways.startAll();
        int leader = cluster.findLeader();
        cluster.getNode(leader).kill();
        cluster.waitForCommits();
        return leader;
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

    private static void restartOnImage(SimulatedNode node, SimulatedDisk.Image image) {
        node.powerOff();
        node.getDisk().restoreImage(image);
        node.start();
    }
}
