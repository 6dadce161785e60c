package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.storage.DiskContent;
import io.holdfast.consensus.storage.StoredBatch;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the logs and snapshots of a cluster. {@link CommitHistory} fails a test in which an entry is lost. */
class LogRepairTest {
    private static final long MS = SimulatedCluster.MS;

    enum TailDamage {
        FLIPPED_ENTRY,
        FLIPPED_HEADER,
        BAD_BLOCK,
        SHORT_SEGMENT,
        MISSING_SEGMENT,
        MISSING_DIRECTORY;

        void damageBatch(StoredBatch batch) {
            switch (this) {
                case FLIPPED_ENTRY -> batch.corruptEntries();
                case FLIPPED_HEADER -> batch.flipBit(16);
                case BAD_BLOCK -> batch.disk().markBadBlock(batch.getPath(), batch.getFileOffset());
                case SHORT_SEGMENT -> batch.disk().truncateFile(batch.getPath(), batch.getFileOffset());
                case MISSING_SEGMENT -> batch.disk().removeFiles(batch.getPath());
                case MISSING_DIRECTORY -> batch.disk().removeFiles("raft/");
            }
        }
    }

    private SimulatedCluster cluster;

    @ParameterizedTest
    @EnumSource
    void waitsForOtherCopyOfDamagedTail(TailDamage damage) {
        startCluster(3);
        int leader = cluster.findLeader();
        int damaged = cluster.findFollower(1);
        int lagging = cluster.findFollower(2);
        cluster.getNode(lagging).kill();
        long index = commitEntries(1);
        forEachNode(SimulatedNode::kill);
        damage.damageBatch(StoredBatch.findBatch(getDisk(damaged), index));

        cluster.getNode(damaged).start();
        cluster.getNode(lagging).start();
        cluster.runFor(5000 * MS);

        assertThat(cluster.findLeader()).isEqualTo(ReplicatedLog.NO_NODE);
        assertThat(cluster.getLog(damaged).getDamage()).contains("raft/");
        cluster.getNode(leader).start();
        if (damage != TailDamage.FLIPPED_ENTRY && damage != TailDamage.FLIPPED_HEADER) {
            // The end of one log is unknown, so nothing shows whether the leader's disk was restored.
            cluster.runFor(1000 * MS);
            assertThat(cluster.getLog(leader).findWaitReason()).contains("confirm-disks");
            List.of(leader, lagging).forEach(member -> cluster.getLog(member).confirmDisk());
        }
        assertRepaired();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void recoversFromOneGoodCopyOfEachEntry(int memberCount) {
        startCluster(memberCount);
        commitEntries(5);
        restartAll();
        long lastIndex = commitEntries(5);
        forEachNode(SimulatedNode::kill);
        forEachMember(member -> StoredBatch.listBatches(getDisk(member)).stream()
                .filter(batch -> batch.getLastIndex() > 0 && batch.getLastIndex() % memberCount != member)
                .forEach(StoredBatch::corruptEntries));

        forEachNode(SimulatedNode::start);

        assertRepaired();
        assertThat(cluster.history.getLastIndex()).isGreaterThan(lastIndex);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void stopsWithoutChangeIfNoCopyOfEntryIsLeft(int distanceFromEnd) {
        startCluster(3);
        long index = commitEntries(6) - distanceFromEnd;
        forEachNode(SimulatedNode::kill);
        List<StoredBatch> batches = IntStream.range(0, 3)
                .mapToObj(member -> StoredBatch.findBatch(getDisk(member), index))
                .toList();
        batches.forEach(StoredBatch::corruptEntries);
        List<Map<String, Integer>> files = hashDisks();

        forEachNode(SimulatedNode::start);
        cluster.runFor(5000 * MS);

        forEachMember(
                member -> assertThat(cluster.getNode(member).getStopReason().orElseThrow())
                        .contains(batches.get(member).getPath()));
        assertThat(hashDisks()).isEqualTo(files);
        // Flipping the bit again restores one copy.
        batches.getFirst().corruptEntries();
        forEachNode(SimulatedNode::start);
        assertRepaired();
    }

    @Test
    void dropsDamagedEntriesThatWereNeverCommitted() {
        startCluster(3);
        int leader = cluster.findLeader();
        cluster.simulator.getNetwork().isolate(cluster.getNode(leader));
        for (int i = 0; i < 5; i++) {
            proposeEntry();
        }
        forEachNode(SimulatedNode::powerOff);
        StoredBatch.findBatch(getDisk(leader), cluster.getLog(leader).getLastIndex() - 1)
                .corruptEntries();
        cluster.simulator.getNetwork().healAll();

        forEachNode(SimulatedNode::start);

        assertRepaired();
    }

    @Test
    void recoversFromPowerLossOfAllMembersWithoutDamage() {
        for (int memberCount : new int[] {1, 3}) {
            cluster = SimulatedCluster.startLoaded(1, memberCount);
            cluster.setLoadIntervalNs(MS / 20);
            for (int round = 0; round < 30; round++) {
                cluster.runFor(3 * MS);

                restartAll();

                forEachMember(member -> assertThat(
                                cluster.getLog(member).getScrubCounters().getDamagedCount())
                        .isZero());
            }
        }
    }

    @Test
    void keepsLogWhileReplacingDamagedSnapshot() {
        startCluster(3);
        takeSnapshots(60);
        int lagging = cluster.findFollower(1);
        cluster.getNode(lagging).kill();
        commitEntries(3);
        forEachNode(SimulatedNode::kill);
        IntStream.range(0, 3).filter(member -> member != lagging).forEach(this::corruptSnapshot);

        forEachNode(SimulatedNode::start);

        assertRepaired();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replaysWholeLogInsteadOfDamagedSnapshot(int memberCount) {
        startCluster(memberCount);
        takeSnapshots(3);
        forEachNode(SimulatedNode::kill);
        forEachMember(this::corruptSnapshot);

        forEachNode(SimulatedNode::start);

        assertRepaired();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void stopsIfNoSnapshotIsIntact(int memberCount) {
        startCluster(memberCount);
        takeSnapshots(60);
        forEachNode(SimulatedNode::kill);
        forEachMember(this::corruptSnapshot);

        forEachNode(SimulatedNode::start);
        cluster.runFor(5000 * MS);

        forEachNode(node -> assertThat(node.getStopReason().orElseThrow()).contains("state/snapshot-"));
        corruptSnapshot(0);
        forEachNode(SimulatedNode::start);
        assertRepaired();
    }

    @Test
    void waitsForSlowReplayOfTheOnlyIntactSnapshot() {
        startCluster(3);
        takeSnapshots(3);
        commitEntries(40);
        IntStream.of(0, 1).forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(300 * MS);
        forEachNode(SimulatedNode::kill);
        IntStream.of(0, 1).forEach(this::corruptSnapshot);

        forEachNode(SimulatedNode::start);
        cluster.getStateMachine(2).isStuck = true;
        cluster.runFor(5000 * MS);

        assertThat(cluster.getLog(0).getDamage()).endsWith("waiting for matcher-2");
        cluster.getStateMachine(2).isStuck = false;
        assertRepaired();
    }

    @Test
    void stopsForSnapshotOfUnknownVersionAndLosesNothing() {
        startCluster(3);
        takeSnapshots(3);
        forEachNode(SimulatedNode::kill);
        forEachMember(member -> {
            try (DiskFile file = getDisk(member).openFile("state/empty")) {
                file.write(ByteBuffer.allocate(1), 0);
            }
        });
        List<Map<String, Integer>> files = hashDisks();

        forEachNode(SimulatedNode::start);
        cluster.runFor(1000 * MS);

        forEachNode(node -> assertThat(node.getStopReason().orElseThrow()).contains("state/empty"));
        assertThat(hashDisks()).isEqualTo(files);
        forEachMember(member -> getDisk(member).truncateFile("state/empty", 0));
        forEachNode(SimulatedNode::start);
        assertRepaired();
    }

    @Test
    void keepsLogAndSnapshotUntilDownloadIsVerified() {
        startCluster(3);
        takeSnapshots(3);
        int lagging = cluster.findFollower(1);
        long lastIndex = commitEntries(2);
        cluster.getNode(lagging).kill();
        Map<String, Integer> files = DiskContent.hashFiles(getDisk(lagging));
        takeSnapshots(60);
        IntStream.range(0, 3).filter(member -> member != lagging).forEach(this::corruptSnapshot);

        cluster.getNode(lagging).start();
        cluster.waitUntil(
                "it downloads", () -> !getDisk(lagging).listFiles("incoming").isEmpty());
        cluster.runFor(300 * MS);

        assertThat(cluster.getLog(lagging).getLastIndex()).isEqualTo(lastIndex);
        files.keySet().removeIf(path -> path.endsWith(".log"));
        assertThat(DiskContent.hashFiles(getDisk(lagging))).containsAllEntriesOf(files);
        IntStream.range(0, 3).filter(member -> member != lagging).forEach(this::corruptSnapshot);
        assertRepaired();
    }

    @Test
    void replacesDamagedEntryByPeersSnapshotAndKeepsLaterOnes() {
        startCluster(3);
        takeSnapshots(60);
        long damagedIndex = commitEntries(1);
        commitEntries(30);
        IntStream.of(1, 2).forEach(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(200 * MS);
        long lastIndex = commitEntries(2);
        forEachNode(SimulatedNode::kill);
        forEachMember(member -> StoredBatch.findBatch(getDisk(member), member == 0 ? damagedIndex : lastIndex)
                .corruptEntries());

        forEachNode(SimulatedNode::start);

        assertRepaired();
        assertThat(cluster.getLog(0).getSnapshotIndex()).isGreaterThan(damagedIndex);
    }

    @ParameterizedTest
    @EnumSource
    void repairsRunningMembersWithoutElection(TailDamage damage) {
        for (int memberCount : new int[] {1, 3}) {
            startCluster(memberCount);
            long lastIndex = commitEntries(10);
            long term = cluster.getLog(0).getTerm();
            forEachMember(member -> damage.damageBatch(StoredBatch.findBatch(getDisk(member), lastIndex - member)));

            cluster.runFor(6000 * MS);

            forEachMember(member -> assertThat(
                            cluster.getLog(member).getScrubCounters().getRepairedCount())
                    .isPositive());
            assertThat(cluster.getLog(0).getTerm()).isEqualTo(term);
            assertRepaired();
        }
    }

    private void startCluster(int memberCount) {
        cluster = new SimulatedCluster(1, memberCount);
        forEachNode(SimulatedNode::start);
        cluster.waitForConvergence();
        cluster.runFor(100 * MS);
    }

    private void restartAll() {
        forEachNode(SimulatedNode::powerOff);
        forEachNode(SimulatedNode::start);
        cluster.waitForConvergence();
    }

    /** Checks that all members serve, and that a restart finds no damage. */
    private void assertRepaired() {
        cluster.waitForConvergence();
        commitEntries(1);
        cluster.waitForConvergence();
        forEachNode(node -> assertThat(node.getStopReason()).isEmpty());
        forEachMember(
                member -> assertThat(cluster.getLog(member).getScrubCounters().getUnrepairedCount())
                        .isZero());
        restartAll();
        forEachMember(
                member -> assertThat(cluster.getLog(member).getScrubCounters().getDamagedCount())
                        .isZero());
    }

    /** Gives each entry its own batch, and returns the last index. */
    private long commitEntries(int entryCount) {
        long lastIndex = cluster.getLog(cluster.findLeader()).getLastIndex() + entryCount;
        for (int i = 0; i < entryCount; i++) {
            proposeEntry();
        }
        assertThat(cluster.history.getLastIndex()).isEqualTo(lastIndex);
        return lastIndex;
    }

    private void proposeEntry() {
        int leader = cluster.findLeader();
        cluster.runFor(5 * MS);
        cluster.getNode(leader).execute(() -> cluster.getLog(leader).propose(new UnsafeBuffer(new byte[900]), 0, 900));
        cluster.runFor(10 * MS);
    }

    private void takeSnapshots(int precedingEntryCount) {
        long index = commitEntries(precedingEntryCount);
        forEachMember(member -> cluster.getLog(member).requestSnapshot());
        cluster.runFor(300 * MS);
        assertThat(cluster.getLog(cluster.findLeader()).getSnapshotIndex()).isEqualTo(index);
    }

    /** A second call restores the snapshot. */
    private void corruptSnapshot(int member) {
        getDisk(member).flipBit("state/snapshot-" + cluster.getLog(member).getSnapshotIndex(), 100, 0);
    }

    private List<Map<String, Integer>> hashDisks() {
        return IntStream.range(0, cluster.size)
                .mapToObj(member -> DiskContent.hashFiles(getDisk(member)))
                .toList();
    }

    private SimulatedDisk getDisk(int member) {
        return cluster.getNode(member).getDisk();
    }

    private void forEachMember(IntConsumer action) {
        IntStream.range(0, cluster.size).forEach(action);
    }

    private void forEachNode(Consumer<SimulatedNode> action) {
        cluster.simulator.getNodes().forEach(action);
    }
}
