package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.Role;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.testsupport.KnownIssue;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long MS = SimulatedCluster.MS;
    private static final LinkConditions SLOW_LINK = LinkConditions.IDEAL.withBitsPerSecond(2_000_000);

    private final SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 5);
    private final int leader = cluster.findLeader();
    private final int follower = cluster.findFollower(1);
    private final SimulatedNode node = cluster.getNode(follower);

    @Test
    void installsSnapshotOnEmptyDiskUnderLoad() {
        cluster.runFor(1000 * MS);
        node.kill();
        cluster.wipeDisk(follower);

        node.start();
        cluster.waitUntil("it has state", () -> cluster.getLog(follower).getAppliedIndex() > 0);

        assertThat(cluster.getLog(follower).getSnapshotIndex()).isGreaterThan(500);
        cluster.waitForConvergence();
        assertThat(cluster.findLeader()).isEqualTo(leader);
        assertThat(node.getDisk().listFiles("incoming")).isEmpty();
    }

    @Test
    void survivesPowerLossAtEveryStageOfInstall() {
        cluster.runFor(500 * MS);
        for (long delayNs = 5 * MS; delayNs < 40 * MS; delayNs += MS / 2) {
            node.powerOff();
            cluster.wipeDisk(follower);
            node.start();
            cluster.runFor(delayNs);

            node.powerOff();
            node.start();

            cluster.waitForConvergence();
        }
        assertThat(cluster.findLeader()).isEqualTo(leader);
    }

    @Test
    void takesFirstSnapshotSoonerThanLaterOnes() {
        SimulatedCluster single = new SimulatedCluster(1, 1);
        single.getNode(0).start();
        single.waitForConvergence();

        long firstIndex = proposeUntilNextSnapshot(single);
        long secondIndex = proposeUntilNextSnapshot(single);

        assertThat(secondIndex - firstIndex).isGreaterThan(firstIndex * 3 / 2);
    }

    @Test
    void tellsARestartOfTheClusterFromOneOfAMember() {
        cluster.runFor(1000 * MS);
        node.kill();
        node.start();
        cluster.waitUntil("it hears a peer", () -> !cluster.getLog(follower).isClusterRestarting());
        assertThat(cluster.getLog(follower).getRole()).isEqualTo(Role.RECOVERING);

        IntStream.range(0, 5).forEach(member -> cluster.getNode(member).kill());
        node.start();
        cluster.getNode(leader).start();
        cluster.runFor(1000 * MS);

        assertThat(cluster.getLog(follower).isClusterRestarting()).isTrue();
    }

    @Test
    void writesRequestedSnapshotsOneAfterAnother() {
        cluster.setLoadIntervalNs(0);
        cluster.waitForConvergence();
        cluster.runFor(200 * MS);
        long index = cluster.getLog(leader).getAppliedIndex();
        cluster.getNode(0).getDisk().setExtraLatencyNs(300 * MS);

        IntStream.range(0, 5).forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(250 * MS);

        assertThat(IntStream.range(0, 5))
                .noneMatch(member -> cluster.getLog(member).getSnapshotIndex() >= index);
        cluster.waitUntil(
                "all have one",
                () -> IntStream.range(0, 5)
                        .allMatch(member -> cluster.getLog(member).getSnapshotIndex() >= index));
    }

    @Test
    void boundsDiskUseWhileFollowerIsStuck() {
        node.getDisk().setExtraLatencyNs(60_000 * MS);
        long index = cluster.history.getLastIndex();

        cluster.runFor(3000 * MS);

        assertThat(cluster.history.getLastIndex()).isGreaterThan(index + 2700);
        assertThat(cluster.getNode(leader).getDisk().listFiles("raft")).hasSizeLessThan(50);
    }

    @Test
    void recoversFromDamagedSnapshot() {
        cluster.setLoadIntervalNs(0);
        cluster.getLog(follower).requestSnapshot();
        cluster.runFor(50 * MS);
        node.kill();
        node.getDisk().corruptByte("state/snapshot-" + cluster.getLog(follower).getSnapshotIndex(), 100);

        node.start();

        cluster.waitForConvergence();
    }

    @Test
    void getsAnotherSnapshotWhenTheOnlyRecentOneIsDamaged() {
        cluster.setLoadIntervalNs(0);
        IntStream.range(0, 5).forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(500 * MS);
        cluster.setLoadIntervalNs(MS);
        cluster.runFor(40 * MS);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * MS);
        cluster.getLog(leader).requestSnapshot();
        cluster.runFor(100 * MS);
        long index = cluster.getLog(leader).getSnapshotIndex();
        cluster.getNode(leader).getDisk().corruptByte("state/snapshot-" + index, 100);
        node.kill();
        cluster.wipeDisk(follower);

        node.start();

        cluster.waitUntil("it has caught up", () -> cluster.getLog(follower).getAppliedIndex() >= index);
    }

    @Test
    void stopsNodeWithFullDisk() {
        node.getDisk().setFull(true);
        cluster.waitUntil("it stops", () -> !node.isRunning());
        assertThat(node.getStopReason().orElseThrow()).contains("No space left on device");

        node.getDisk().setFull(false);
        node.start();

        cluster.waitForConvergence();
    }

    @Test
    void replacesDamagedSnapshotsThatAFollowerKeepsDownloading() {
        node.kill();
        cluster.runFor(1000 * MS);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(500 * MS);
        int[] sources =
                IntStream.range(0, 5).filter(member -> member != follower).toArray();
        IntStream.of(sources).forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(500 * MS);
        for (int source : sources) {
            cluster.getNode(source)
                    .getDisk()
                    .corruptByte("state/snapshot-" + cluster.getLog(source).getSnapshotIndex(), 100);
        }
        node.start();
        cluster.runFor(1000 * MS);
        assertThat(cluster.getLog(follower).getRole()).isEqualTo(Role.RECOVERING);

        IntStream.of(sources).forEach(member -> cluster.getLog(member).requestSnapshot());

        cluster.waitForConvergence();
    }

    @Test
    void countsFollowerThatNeedsSnapshotAsUnhealthy() {
        node.getDisk().getFaults().hangOperations("incoming", DiskOperation.SYNC);
        node.pause();
        cluster.runFor(4000 * MS);
        node.resume();
        cluster.runFor(1000 * MS);

        assertThat(cluster.getLog(follower).getLastIndex()).isLessThan(cluster.history.getLastIndex() - 1000);
        assertThat(cluster.getLog(leader).getHealthySet()).isEqualTo(0b11111 & ~(1 << follower));
    }

    @Test
    void dropsLogOfHungFollowerBeforeOtherDisksFill() {
        long capacityBytes = 4 * RaftConfig.Sizes.SMALL.snapshotThresholdBytes();
        cluster.simulator.getNodes().forEach(member -> member.getDisk().setCapacityBytes(capacityBytes));
        cluster.setLoadIntervalNs(10 * MS);
        node.getDisk().getFaults().hangOperations("", DiskOperation.SYNC);

        cluster.runFor(30_000 * MS);

        assertThat(cluster.simulator.getNodes()).allMatch(SimulatedNode::isRunning);
        node.kill();
        node.getDisk().getFaults().releaseOperations();
        node.start();
        cluster.waitForConvergence();
    }

    @Test
    void finishesReplayThatIsHalfDoneBeforeItTakesSnapshot() {
        buildReplayBacklog(110 * MS);
        long snapshotIndex = cluster.getLog(follower).getSnapshotIndex();

        restartWithSlowReplay(/* entriesPerSecond= */ 8, /* secondCount= */ 13);

        assertThat(cluster.getLog(follower).getRole()).isEqualTo(Role.RECOVERING);
        assertThat(cluster.getLog(follower).getSnapshotIndex()).isEqualTo(snapshotIndex);
    }

    @Test
    void keepsProgressOfReplayThatEveryRestartInterrupts() {
        buildReplayBacklog(200 * MS);

        for (int restartCount = 0; restartCount < 4; restartCount++) {
            restartWithSlowReplay(/* entriesPerSecond= */ 6, /* secondCount= */ 19);
        }

        assertThat(cluster.getLog(follower).getRole()).isEqualTo(Role.FOLLOWER);
    }

    @Test
    void replacesHeldFileOfAnotherHistory() {
        node.kill();
        cluster.runFor(1000 * MS);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(100 * MS);
        IntStream.range(0, 5)
                .filter(member -> member != follower)
                .forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(500 * MS);
        FileExtent extent =
                cluster.getLog(leader).leaseSnapshot(0).orElseThrow().extents().getFirst();
        node.start();
        cluster.getStateMachine(follower).foreignFile = extent;

        cluster.waitForConvergence();
    }

    @Test
    void finishesLongDownloadAlthoughItStallsRepeatedly() {
        cluster.runFor(1000 * MS);
        cluster.setLoadIntervalNs(0);
        node.kill();
        cluster.wipeDisk(follower);
        cluster.simulator.getNodes().forEach(member -> member.getDisk().setExtraLatencyNs(140 * MS));
        node.start();

        for (int stallCount = 0; stallCount < 20; stallCount++) {
            cluster.runFor(400 * MS);
            cluster.simulator.getNodes().forEach(SimulatedNode::pause);
            cluster.runFor(200 * MS);
            cluster.simulator.getNodes().forEach(SimulatedNode::resume);
        }

        assertThat(cluster.getLog(follower).getSnapshotIndex()).isPositive();
    }

    /** The Statuses of the other followers are late but regular, so none of them is silent. */
    @Test
    void downloadsFromTheLeaderWhenTheOffersOfTheFollowersAreDelayed() {
        SimulatedNetwork network = cluster.simulator.getNetwork();
        for (long delayNs = 0; delayNs <= 1000 * MS; delayNs += 5 * MS) {
            for (int distance = 2; distance <= 4; distance++) {
                network.setLinkConditions(
                        cluster.getNode(cluster.findFollower(distance)),
                        node,
                        LinkConditions.IDEAL.withDelayNs(delayNs));
            }
            cluster.runFor(10 * MS);
        }
        node.pause();
        cluster.runFor(800 * MS);
        long commitIndex = cluster.getLog(leader).getCommitIndex();
        network.resetConnections(cluster.getNode(leader), node);
        node.resume();

        assertThat(cluster.waitUntil(
                        "it has caught up", () -> cluster.getLog(follower).getAppliedIndex() > commitIndex))
                .isLessThan(1000 * MS);
    }

    @Test
    void catchesUpAlthoughOnlyItsLinkFromTheLeaderIsSlow() {
        cluster.simulator.getNetwork().setLinkConditions(cluster.getNode(leader), node, SLOW_LINK);

        cluster.runFor(10_000 * MS);

        KnownIssue.expectFailure(
                "the healthy members",
                () -> assertThat(cluster.getLog(cluster.findLeader()).getHealthySet())
                        .as("the healthy members")
                        .isEqualTo(0b11111));
    }

    /** Each entry takes one block of the log, so that indexes measure bytes. Returns the snapshot's index. */
    private static long proposeUntilNextSnapshot(SimulatedCluster single) {
        RaftLog log = single.getLog(0);
        long previousIndex = log.getSnapshotIndex();
        for (int i = 0; i < 1000 && log.getSnapshotIndex() == previousIndex; i++) {
            single.getNode(0).execute(() -> log.propose(new UnsafeBuffer(new byte[1]), 0, 1));
            single.runFor(10 * MS);
        }
        return log.getSnapshotIndex();
    }

    /** Leaves the follower with the entries of {@code loadDurationNs} after its snapshot, and stops the load. */
    private void buildReplayBacklog(long loadDurationNs) {
        cluster.runFor(1000 * MS);
        cluster.getLog(follower).requestSnapshot();
        long previousIndex = cluster.getLog(follower).getSnapshotIndex();
        cluster.waitUntil("it has a snapshot", () -> cluster.getLog(follower).getSnapshotIndex() > previousIndex);
        cluster.getStateMachine(follower).isStuck = true;
        cluster.runFor(loadDurationNs);
        cluster.setLoadIntervalNs(0);
    }

    private void restartWithSlowReplay(int entriesPerSecond, int secondCount) {
        node.kill();
        node.start();
        HashStateMachine stateMachine = cluster.getStateMachine(follower);
        stateMachine.maxAppliedIndex = cluster.getLog(follower).getSnapshotIndex();
        for (int second = 0; second < secondCount; second++) {
            stateMachine.maxAppliedIndex += entriesPerSecond;
            cluster.runFor(1000 * MS);
        }
    }
}
