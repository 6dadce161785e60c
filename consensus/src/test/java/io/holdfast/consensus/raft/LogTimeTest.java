package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link CommitHistory} fails if a timestamp decreases, so a correct last one shows that none was in the future. */
class LogTimeTest {
    private static final long MS = SimulatedCluster.MS;
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);

    @ParameterizedTest
    @CsvSource({"3, 3", "3, -3", "5, 3", "5, -3", "7, 3", "7, -3"})
    void ignoresClockJumpOfLeaderAndRestOfMinority(int memberCount, int skewDays) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);

        IntStream.range(0, memberCount / 2)
                .forEach(distance ->
                        cluster.getNode(cluster.findFollower(distance)).shiftWallClock(skewDays * DAY_NS));

        assertLogTimeIsTrue(cluster);
        assertThat(cluster.getLog(cluster.findLeader()).getClockSkewNs()).isCloseTo(skewDays * DAY_NS, within(5 * MS));
        assertThat(cluster.getLog(cluster.findFollower(memberCount - 1)).getClockSkewNs())
                .isCloseTo(0, within(5 * MS));
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "3, -3", "5, 3", "5, -3"})
    void ignoresWrongClockOfRestartedLeaderOfBareMajority(int memberCount, int skewDays) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.gateways.startAll();
        int skewed = cluster.findFollower(memberCount - 1);
        IntStream.rangeClosed(1, memberCount / 2)
                .forEach(distance ->
                        cluster.getNode(cluster.findFollower(distance)).kill());
        cluster.getNode(skewed).kill();
        cluster.runFor(5000 * MS);

        cluster.getNode(skewed).shiftWallClock(skewDays * DAY_NS);
        cluster.getNode(skewed).start();
        cluster.waitForConvergence();
        assertLogTimeIsTrue(cluster);

        assertThat(cluster.getLog(cluster.findLeader()).transferLeadership(skewed))
                .isTrue();
        assertLogTimeIsTrue(cluster);
        assertThat(cluster.findLeader()).isEqualTo(skewed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void stepsBackWhenAllClocksAreCorrected(int memberCount) {
        SimulatedCluster cluster = startWithFutureLog(memberCount);

        cluster.runFor(2000 * MS);

        assertLogTimeIsTrue(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void stepsBackFromStoredFutureTimestampWithFirstEntry(int memberCount) {
        SimulatedCluster cluster = startWithFutureLog(memberCount);

        cluster.simulator.getNodes().forEach(SimulatedNode::kill);
        cluster.simulator.getNodes().forEach(SimulatedNode::start);
        cluster.waitForLeaderOtherThan(ReplicatedLog.NO_NODE);

        assertThat(cluster.history.getLastTimestampNs()).isCloseTo(cluster.getTrueTimeNs(), within(50 * MS));
        assertLogTimeIsTrue(cluster);
    }

    @Test
    void ignoresDelayOfEveryLink() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        for (int delayMs = 0; delayMs <= 400; delayMs += 10) {
            cluster.simulator.getNetwork().setAllLinkConditions(LinkConditions.IDEAL.withDelayNs(delayMs * MS));
            cluster.runFor(100 * MS);
        }
        cluster.runFor(2000 * MS);

        for (int member = 0; member < 3; member++) {
            assertThat(cluster.getLog(member).getAgreedTimeNs()).isCloseTo(cluster.getTrueTimeNs(), within(5 * MS));
        }
    }

    @Test
    void refusesEntryAfterLongPauseUntilMajorityIsHeard() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        RaftLog leader = cluster.getLog(cluster.findLeader());

        cluster.simulator.getNodes().forEach(SimulatedNode::pause);
        cluster.runFor(3000 * MS);

        assertThat(leader.propose(new UnsafeBuffer(new byte[1]), 0, 1)).isFalse();
        cluster.simulator.getNodes().forEach(SimulatedNode::resume);
        assertLogTimeIsTrue(cluster);
    }

    @Test
    void hasNoAgreedTimeBeforeMajorityIsHeard() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3);

        cluster.getNode(0).start();
        cluster.runFor(500 * MS);

        assertThat(cluster.getLog(0).getAgreedTimeNs()).isEqualTo(ReplicatedLog.NO_TIME);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 8", "3, 2, 8", "5, 0, 8", "5, 4, 8", "3, 0, -8", "3, 2, -8", "5, 4, -8"})
    void ignoresDriftingClockInBareMajority(int memberCount, int distanceFromLeader, int driftPercent) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        SimulatedNode drifting = cluster.getNode(cluster.findFollower(distanceFromLeader));
        runWithDrift(cluster, drifting, driftPercent);

        IntStream.rangeClosed(1, memberCount / 2)
                .forEach(distance ->
                        cluster.getNode(cluster.findFollower(distance)).kill());
        runWithDrift(cluster, drifting, driftPercent);

        assertLogTimeIsTrue(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void ignoresClockThatBecomesFastInBareMajority(int distanceFromLeader) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        cluster.getNode(cluster.findFollower(1)).kill();

        runWithDrift(cluster, cluster.getNode(cluster.findFollower(distanceFromLeader)), 8);

        assertLogTimeIsTrue(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void ignoresOneClockThatBecomesSlowBesideSeveralRightOnes(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        IntStream.rangeClosed(1, memberCount / 2)
                .forEach(distance ->
                        cluster.getNode(cluster.findFollower(distance)).kill());

        runWithDrift(cluster, cluster.getNode(cluster.findFollower(memberCount - 1)), -8);

        assertLogTimeIsTrue(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, -8})
    void ignoresDriftingClockAfterPauseOfTheOnlyRightOne(int driftPercent) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        SimulatedNode drifting = cluster.getNode(cluster.findLeader());
        SimulatedNode paused = cluster.getNode(cluster.findFollower(2));
        runWithDrift(cluster, drifting, driftPercent);
        cluster.getNode(cluster.findFollower(1)).kill();
        cluster.runFor(500 * MS);

        paused.pause();
        cluster.runFor(2100 * MS);
        paused.resume();
        runWithDrift(cluster, drifting, driftPercent);

        assertLogTimeIsTrue(cluster);
    }

    /** During the pause, the fast member continues the agreed time at the rate of its own monotonic clock. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void ignoresFastMonotonicClockAfterPauseOfTheOnlyRightOne(int distanceFromLeader) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        SimulatedNode fast = cluster.getNode(cluster.findFollower(distanceFromLeader));
        SimulatedNode paused = cluster.getNode(cluster.findFollower(2 - distanceFromLeader));
        SimulatedNode killed = cluster.getNode(cluster.findFollower(1));
        runWithFastClocks(cluster, fast);
        killed.kill();
        runWithFastClocks(cluster, fast);

        paused.pause();
        runWithFastClocks(cluster, fast);
        paused.resume();
        runWithFastClocks(cluster, fast);

        assertLogTimeIsTrue(cluster);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "5, -3", "5, 3"})
    void ignoresFastMonotonicClockAfterRestartOfAllOthers(int memberCount, int skewDaysOfOneOther) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.gateways.startAll();
        SimulatedNode fast = cluster.getNode(0);
        runWithFastClocks(cluster, fast);
        IntStream.range(1, memberCount)
                .forEach(member -> cluster.getNode(member).kill());
        runWithFastClocks(cluster, fast);

        cluster.getNode(1).shiftWallClock(skewDaysOfOneOther * DAY_NS);
        IntStream.rangeClosed(1, memberCount / 2)
                .forEach(member -> cluster.getNode(member).start());
        runWithFastClocks(cluster, fast);

        assertLogTimeIsTrue(cluster);
    }

    @Test
    void ignoresFastMonotonicClockAfterForcedRecoveryWithIntactDisk() {
        assertLogTimeIsTrue(forceRecoveryBesideFastClock(/* isDiskEmpty= */ false));
    }

    @Test
    void ignoresFastMonotonicClockAfterForcedRecoveryWithEmptyDisk() {
        assertLogTimeIsTrue(forceRecoveryBesideFastClock(/* isDiskEmpty= */ true));
    }

    /** Member 0 has fast clocks, member 1 restarts, and member 2 stays down. */
    private static SimulatedCluster forceRecoveryBesideFastClock(boolean isDiskEmpty) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        cluster.gateways.startAll();
        SimulatedNode fast = cluster.getNode(0);
        runWithFastClocks(cluster, fast);
        IntStream.of(1, 2).forEach(member -> cluster.getNode(member).kill());
        runWithFastClocks(cluster, fast);
        if (isDiskEmpty) {
            cluster.wipeDisk(1);
        }
        cluster.getNode(1).start();
        runWithFastClocks(cluster, fast);
        IntStream.of(0, 1).forEach(member -> cluster.getLog(member).forceRecovery(0));
        runWithFastClocks(cluster, fast);
        return cluster;
    }

    /** Runs for 3 s, in which both clocks of {@code node} gain 8%. */
    private static void runWithFastClocks(SimulatedCluster cluster, SimulatedNode node) {
        for (int step = 0; step < 240; step++) {
            node.advanceClocks(MS);
            cluster.runFor(25 * MS / 2);
        }
    }

    private static void runWithDrift(SimulatedCluster cluster, SimulatedNode node, int driftPercent) {
        for (int step = 0; step < 30; step++) {
            node.shiftWallClock(driftPercent * MS);
            cluster.runFor(100 * MS);
        }
    }

    private static SimulatedCluster startWithFutureLog(int memberCount) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, memberCount);
        cluster.simulator.getNodes().forEach(node -> node.shiftWallClock(3 * DAY_NS));
        cluster.runFor(100 * MS);
        assertThat(cluster.history.getLastTimestampNs())
                .isCloseTo(cluster.getTrueTimeNs() + 3 * DAY_NS, within(20 * MS));
        cluster.simulator.getNodes().forEach(node -> node.shiftWallClock(-3 * DAY_NS));
        cluster.history.allowStepBack();
        return cluster;
    }

    private static void assertLogTimeIsTrue(SimulatedCluster cluster) {
        cluster.runFor(500 * MS);
        assertThat(cluster.history.getLastTimestampNs()).isCloseTo(cluster.getTrueTimeNs(), within(20 * MS));
        assertThat(cluster.getLog(cluster.findLeader()).getAgreedTimeNs())
                .isCloseTo(cluster.getTrueTimeNs(), within(5 * MS));
    }
}
