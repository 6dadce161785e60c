package io.holdfast.consensus.raft;

import static io.holdfast.consensus.raft.SimulatedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LearnerLogTest {
    private SimulatedCluster cluster;
    private SimulatedLearner learner;

    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesTheVotersEntriesThroughFaults(long seed) {
        FaultSchedule schedule = new FaultSchedule(seed);
        cluster = schedule.cluster;
        learner = new SimulatedLearner(cluster);
        RandomGenerator random = cluster.simulator.getRandom();
        for (int count = 0; count < 6; count++) {
            cluster.simulator.schedule(random.nextLong(1000 * MS), () -> injectLearnerFault(random));
        }

        schedule.run();
        cluster.runFor(1000 * MS);
        learner.node.resume();

        learner.waitUntilCurrent();
        assertThat(learner.node.getStopReason()).isEmpty();
    }

    @Test
    void appliesEntryOfBareMajorityOnlyOnceGatewayHasSeenIt() {
        startCluster(3);
        cluster.getNode(cluster.findFollower(1)).kill();
        long lastSpareIndex = cluster.getLog(cluster.findLeader()).getLastIndex();
        cluster.runFor(100 * MS);

        assertThat(cluster.history.getLastIndex()).isGreaterThan(lastSpareIndex + 20);
        assertThat(learner.log.getAppliedIndex()).isLessThanOrEqualTo(lastSpareIndex);

        cluster.gateways.startAll();
        learner.waitUntilCurrent();
    }

    @Test
    void readsFromFollowerAndReplacesSilentOneWithin300Ms() {
        startCluster(5);
        int source = learner.log.getSource();
        assertThat(source).isNotEqualTo(cluster.findLeader());

        cluster.getNode(source).pause();
        cluster.runFor(250 * MS);
        long index = cluster.history.getLastIndex();
        cluster.runFor(50 * MS);

        assertThat(learner.log.getAppliedIndex()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void replacesSourceThatSendsLessThanTheLogGrows() {
        startCluster(5);
        int source = learner.log.getSource();

        cluster.simulator
                .getNetwork()
                .setLinkConditions(
                        cluster.getNode(source), learner.node, LinkConditions.IDEAL.withBitsPerSecond(2_000_000));

        assertThat(cluster.waitUntil("another source", () -> learner.log.getSource() != source))
                .isLessThan(3000 * MS);
        learner.waitUntilCurrent();
    }

    @Test
    void becomesNoMoreRecentWithoutLeader() {
        startCluster(3);
        List.of(cluster.findLeader(), cluster.findFollower(1))
                .forEach(member -> cluster.getNode(member).pause());
        cluster.runFor(100 * MS);
        long currentAsOfNs = learner.log.getCurrentAsOfNs();

        cluster.runFor(1000 * MS);

        assertThat(learner.log.getCurrentAsOfNs()).isEqualTo(currentAsOfNs);
    }

    @Test
    void takesNoUpdateFromBeforeItsPauseForRecent() {
        startCluster(3);
        long pausedAsOfNs = learner.log.getCurrentAsOfNs();
        learner.node.pause();
        cluster.runFor(1400 * MS);
        long index = cluster.history.getLastIndex();
        cluster.runFor(100 * MS);

        learner.node.resume();
        cluster.waitUntil("a recent state", () -> learner.log.getCurrentAsOfNs() > pausedAsOfNs + 1000 * MS);

        assertThat(learner.log.getAppliedIndex()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void countsTheDelayFromLeaderToFollowerInTheAgeOfItsState() {
        startCluster(5);
        // At this rate the delayed follower needs no snapshot.
        cluster.setLoadIntervalNs(20 * MS);
        SimulatedNode leader = cluster.getNode(cluster.findLeader());
        SimulatedNode nearFollower = cluster.getNode(cluster.findFollower(1));
        SimulatedNetwork network = cluster.simulator.getNetwork();
        network.isolate(learner.node);
        network.heal(nearFollower, learner.node);
        cluster.runFor(1000 * MS);
        learner.waitUntilCurrent();
        TreeMap<Long, Long> lastIndexesByTimeNs = new TreeMap<>();

        // Each step of the delay is below the failure timeout, so the follower keeps its leader.
        for (long delayNs = MS; delayNs <= 1000 * MS; delayNs += MS) {
            network.setLinkConditions(leader, nearFollower, LinkConditions.IDEAL.withDelayNs(delayNs));
            cluster.runFor(2 * MS);
            lastIndexesByTimeNs.put(learner.clock.getNanoTime(), cluster.history.getLastIndex());

            Map.Entry<Long, Long> claimed = lastIndexesByTimeNs.floorEntry(learner.log.getCurrentAsOfNs() - 50 * MS);
            assertThat(learner.log.getAppliedIndex()).isGreaterThanOrEqualTo(claimed == null ? 0 : claimed.getValue());
        }

        assertThat(learner.getAgeNs()).isBetween(400 * MS, 1200 * MS);
    }

    @Test
    void staysOutdatedWhenItsDeposedLeaderResumesFromAPause() {
        startCluster(3);
        SimulatedNode oldLeader = cluster.getNode(cluster.findLeader());
        SimulatedNetwork network = cluster.simulator.getNetwork();
        network.isolate(learner.node);
        network.isolate(oldLeader);
        network.heal(oldLeader, learner.node);
        oldLeader.pause();
        cluster.runFor(1500 * MS);

        oldLeader.resume();

        for (int step = 0; step < 100; step++) {
            cluster.runFor(10 * MS);
            assertThat(learner.getAgeNs()).isGreaterThan(1000 * MS);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MS})
    void staysCurrentIfItReachesOnlyFollowers(long loadIntervalNs) {
        startCluster(3);
        cluster.setLoadIntervalNs(loadIntervalNs);
        cluster.simulator.getNetwork().partition(cluster.getNode(cluster.findLeader()), learner.node);

        for (int step = 0; step < 200; step++) {
            cluster.runFor(10 * MS);
            assertThat(learner.getAgeNs()).isLessThan(200 * MS);
        }
    }

    @Test
    void holdsBackNoLogWhileItIsSlow() {
        startCluster(3);
        long term = cluster.getLog(0).getTerm();

        cluster.simulator
                .getNetwork()
                .setIngressConditions(learner.node, LinkConditions.IDEAL.withBitsPerSecond(100_000));
        cluster.runFor(5000 * MS);

        for (int member = 0; member < cluster.size; member++) {
            assertThat(cluster.getLog(member).getSnapshotIndex()).isGreaterThan(cluster.history.getLastIndex() - 500);
            assertThat(cluster.getLog(member).getTerm()).isEqualTo(term);
        }
        assertThat(learner.log.getAppliedIndex()).isLessThan(cluster.history.getLastIndex() - 2000);
        cluster.simulator.getNetwork().setIngressConditions(learner.node, LinkConditions.IDEAL);
        learner.waitUntilCurrent();
    }

    @Test
    void postponesSnapshotWhileItsEngineIsBusyButForAtMostOneMinute() {
        startCluster(3);
        learner.log.setEngineBusy(true);
        cluster.runFor(500 * MS);
        long firstIndex = learner.log.getSnapshotIndex();
        cluster.runFor(2000 * MS);
        assertThat(learner.log.getSnapshotIndex()).isEqualTo(firstIndex);
        assertThat(cluster.getLog(0).getSnapshotIndex()).isGreaterThan(firstIndex + 1000);

        cluster.setLoadIntervalNs(0);
        cluster.runFor(55_000 * MS);
        assertThat(learner.log.getSnapshotIndex()).isEqualTo(firstIndex);
        cluster.runFor(5000 * MS);
        assertThat(learner.log.getSnapshotIndex()).isGreaterThan(firstIndex);
    }

    @Test
    void startsAPostponedSnapshotInItsOwnPartOfTheMinute() {
        for (int learnerIndex = 0; learnerIndex < 3; learnerIndex++) {
            startCluster(3);
            learner.log.setSnapshotTurn(learnerIndex, /* learnerCount= */ 3);
            learner.log.setEngineBusy(true);
            cluster.runFor(500 * MS);
            long firstIndex = learner.log.getSnapshotIndex();
            cluster.runFor(500 * MS);
            cluster.setLoadIntervalNs(0);

            cluster.simulator.runUntil(() -> learner.log.getSnapshotIndex() > firstIndex, 61_000 * MS);

            assertThat(cluster.getTrueTimeNs() / (1000 * MS) % 60).isEqualTo(20L * learnerIndex);
        }
    }

    @Test
    void completesDownloadThatOutlastsSeveralSnapshotsOfItsSource() {
        startCluster(3);
        learner.node.kill();
        learner.node.getDisk().wipe();
        IntStream.range(0, cluster.size).forEach(member -> cluster.getStateMachine(member).sealedFileCount = 200);
        cluster.runFor(1000 * MS);
        cluster.simulator
                .getNetwork()
                .setIngressConditions(learner.node, LinkConditions.IDEAL.withBitsPerSecond(40_000_000));
        long firstSnapshotIndex = cluster.getLog(0).getSnapshotIndex();

        learner.node.start();
        cluster.waitUntil("the next snapshot", () -> cluster.getLog(0).getSnapshotIndex() > firstSnapshotIndex);
        long secondSnapshotIndex = cluster.getLog(0).getSnapshotIndex();
        cluster.waitUntil("a further snapshot", () -> cluster.getLog(0).getSnapshotIndex() > secondSnapshotIndex);

        assertThat(learner.log.getAppliedIndex()).isZero();
        learner.waitUntilCurrent();
        assertThat(learner.node.getDisk().listAllFiles()).noneMatch(path -> path.startsWith("incoming/"));
    }

    @Test
    void stopsIfForcedRecoveryHasLostItsEntries() {
        startCluster(3);
        int survivor = cluster.findFollower(1);
        cluster.getNode(survivor).kill();
        cluster.gateways.startAll();
        cluster.waitForCommits();
        learner.waitUntilCurrent();
        cluster.gateways.setCounts(0, 0);
        cluster.setLoadIntervalNs(0);
        for (int member = 0; member < cluster.size; member++) {
            if (member != survivor) {
                cluster.getNode(member).kill();
                cluster.wipeDisk(member);
            }
            cluster.getNode(member).start();
        }
        cluster.runFor(200 * MS);
        cluster.history.dropEntriesAfter(cluster.getLog(survivor).getLastIndex());

        IntStream.range(0, cluster.size)
                .forEach(member -> cluster.getNode(member)
                        .execute(() -> cluster.getLog(member).forceRecovery(0)));

        cluster.waitUntil("the learner's stop", () -> !learner.node.isRunning());
        assertThat(learner.node.getStopReason().orElseThrow())
                .contains("the cluster has lost entries that this learner holds");
    }

    @Test
    void keepsItsLogIfItMissedForcedRecoveryAndOnlySnapshotsRemain() {
        startCluster(3);
        learner.node.kill();
        long lastIndex = learner.log.getDurableIndex();
        raiseLeaderTerm();
        cluster.runFor(3000 * MS);

        learner.node.start();
        cluster.runFor(6000 * MS);

        assertThat(learner.node.getStopReason().orElseThrow()).contains("has missed a forced recovery");
        assertThat(learner.log.getDurableIndex()).isBetween(lastIndex, lastIndex + 100);
    }

    @Test
    void keepsItsLogIfTheMissedRecoveryWasOfRelease040() {
        startCluster(3);
        learner.node.kill();
        // That release added at most 1,000 to the term.
        raiseLeaderTerm(cluster.getLog(cluster.findLeader()).getCommitTerm() + 1000);
        cluster.runFor(3000 * MS);

        learner.node.start();
        cluster.runFor(6000 * MS);

        KnownIssue.expectFailure(
                "the learner's stop",
                () -> assertThat(learner.node.getStopReason())
                        .as("the learner's stop")
                        .isPresent());
    }

    @Test
    void downloadsSnapshotAfterItHasFollowedForcedRecovery() {
        startCluster(3);
        raiseLeaderTerm();
        cluster.runFor(200 * MS);
        learner.waitUntilCurrent();
        learner.node.kill();
        cluster.runFor(3000 * MS);

        learner.node.start();

        learner.waitUntilCurrent();
    }

    @Test
    void startsOnEmptyDiskAfterForcedRecovery() {
        startCluster(3);
        learner.node.kill();
        raiseLeaderTerm();
        cluster.runFor(3000 * MS);

        learner.node.getDisk().wipe();
        learner.node.start();

        learner.waitUntilCurrent();
    }

    private void raiseLeaderTerm() {
        raiseLeaderTerm(2 * ReplicatedLog.MIN_RECOVERY_TERM_STEP);
    }

    private void raiseLeaderTerm(long minTerm) {
        int leader = cluster.findLeader();
        cluster.getNode(leader).execute(() -> {
            cluster.getLog(leader).setReachableClientCount(0);
            cluster.getLog(leader).raiseRecoveryTerm(minTerm);
        });
        cluster.waitUntil(
                "a commit in the new term", () -> cluster.getLog(leader).getCommitTerm() > minTerm);
    }

    private static LongStream listSeeds() {
        long firstSeed = Long.getLong("holdfast.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("holdfast.seedCount", 40));
    }

    private void startCluster(int size) {
        cluster = SimulatedCluster.startLoaded(1, size);
        learner = new SimulatedLearner(cluster);
        cluster.runFor(300 * MS);
        learner.waitUntilCurrent();
    }

    private void injectLearnerFault(RandomGenerator random) {
        int kind = random.nextInt(5);
        if (kind == 0) {
            learner.node.pause();
            return;
        }
        learner.node.powerOff();
        SimulatedDisk disk = learner.node.getDisk();
        List<String> paths = disk.listAllFiles();
        String path = paths.get(random.nextInt(paths.size()));
        if (kind == 1) {
            disk.wipe();
        } else if (kind == 2) {
            disk.removeFiles(path);
        } else if (kind == 3 && disk.getFileSize(path) > 0) {
            disk.corruptByte(path, random.nextLong(disk.getFileSize(path)));
        }
        learner.node.start();
    }
}
