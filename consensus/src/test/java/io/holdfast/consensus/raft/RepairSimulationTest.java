package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.holdfast.consensus.storage.StoredBatch;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damages all members at once, down to one copy of each entry, and cuts their power while they repair each other. */
class RepairSimulationTest {
    private static final long MS = SimulatedCluster.MS;
    private static final int ROUND_COUNT = 3;

    private SimulatedCluster cluster;
    private RandomGenerator random;
    private List<SimulatedNode> nodes;

    @Test
    void losesNothingWithOneCopyOfEachEntry() {
        for (long seed = Long.getLong("holdfast.firstSeed", 0); seed < Long.getLong("holdfast.seedCount", 30); seed++) {
            cluster = SimulatedCluster.startLoaded(seed, seed % 3 == 0 ? 5 : 3);
            random = cluster.simulator.getRandom();
            nodes = cluster.simulator.getNodes();
            for (int round = 0; round < ROUND_COUNT; round++) {
                assertThatCode(this::runRound)
                        .as("seed %d, round %d", seed, round)
                        .doesNotThrowAnyException();
            }
        }
    }

    private void runRound() {
        makeLogsDiverge();
        nodes.forEach(SimulatedNode::powerOff);
        // A start drops the torn writes, so that only synced batches count as copies.
        nodes.forEach(SimulatedNode::start);
        boolean isRunning = random.nextInt(3) == 0;
        if (!isRunning) {
            nodes.forEach(SimulatedNode::kill);
        }
        damageBatches();
        damageOtherFiles();
        if (!isRunning) {
            nodes.forEach(SimulatedNode::start);
        }
        for (int i = random.nextInt(6); i > 0; i--) {
            cluster.runFor(random.nextLong(random.nextBoolean() ? 30 * MS : 300 * MS));
            SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
            assertThat(node.getStopReason()).isEmpty();
            node.powerOff();
            node.start();
        }
        cluster.setLoadIntervalNs(0);
        cluster.waitForConvergence();
        cluster.runFor(isRunning ? 2500 * MS : 100 * MS);
        cluster.waitUntil(
                "all damage is repaired",
                () -> IntStream.range(0, cluster.size)
                        .allMatch(member ->
                                cluster.getLog(member).getScrubCounters().getUnrepairedCount() == 0));
        nodes.forEach(node -> assertThat(node.getStopReason()).isEmpty());
    }

    private void makeLogsDiverge() {
        cluster.setLoadIntervalNs(random.nextBoolean() ? MS / 4 : 3 * MS);
        for (int i = random.nextInt(4); i >= 0; i--) {
            cluster.simulator.getNetwork().isolate(nodes.get(random.nextInt(nodes.size())));
            cluster.runFor(random.nextLong(60 * MS));
            cluster.simulator.getNetwork().healAll();
            cluster.runFor(i * random.nextLong(100 * MS));
        }
    }

    private void damageBatches() {
        List<StoredBatch> batches = new ArrayList<>();
        nodes.forEach(node -> batches.addAll(StoredBatch.listBatches(node.getDisk())));
        Map<StoredBatch.EntryId, Integer> copyCounts = new HashMap<>();
        batches.forEach(batch -> batch.entries().forEach(entry -> copyCounts.merge(entry, 1, Integer::sum)));
        Collections.shuffle(batches, random);
        double probability = new double[] {0.05, 0.3, 1}[random.nextInt(3)];
        for (StoredBatch batch : batches) {
            if (random.nextDouble() < probability
                    && batch.entries().stream().allMatch(entry -> copyCounts.get(entry) > 1)) {
                batch.entries().forEach(entry -> copyCounts.merge(entry, -1, Integer::sum));
                batch.flipBit(random.nextInt(110));
            }
        }
    }

    /** Damages one copy of every checkpoint, and the snapshots of a minority. */
    private void damageOtherFiles() {
        nodes.forEach(node ->
                node.getDisk().corruptByte(random.nextBoolean() ? "raft/checkpoint" : "raft/checkpoint.copy", 20));
        for (int i = random.nextInt(cluster.size / 2 + 1); i > 0; i--) {
            int member = random.nextInt(cluster.size);
            SimulatedDisk disk = nodes.get(member).getDisk();
            String path = "state/snapshot-" + cluster.getLog(member).getSnapshotIndex();
            if (disk.hasFile(path)) {
                disk.corruptByte(path, 100);
            }
        }
    }
}
