package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects seeded faults and then checks that the cluster recovers. It stays within the guarantee: a minority of disks
 * is lost at a time, and one of them is old only in a cluster of at least five.
 */
final class FaultSchedule {
    private static final long MS = SimulatedCluster.MS;
    private static final int FAULT_COUNT = 25;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final SimulatedDisk.Image[] backups;

    /** Per member, the entry that it must apply before its disk counts as intact again, or 0. */
    private final long[] repairIndexes;

    private int oldDiskMember = ReplicatedLog.NO_NODE;

    FaultSchedule(long seed) {
        cluster = SimulatedCluster.startLoaded(seed, new int[] {3, 5, 5, 3, 5, 7, 5, 1}[(int) (seed % 8)]);
        random = cluster.simulator.getRandom();
        network = cluster.simulator.getNetwork();
        backups = new SimulatedDisk.Image[cluster.size];
        repairIndexes = new long[cluster.size];
    }

    /** Returns the simulator's trace hash. */
    long run() {
        for (int i = 0; i < FAULT_COUNT; i++) {
            int leader = cluster.findLeader();
            injectFault(
                    leader != ReplicatedLog.NO_NODE && random.nextInt(3) == 0 ? leader : random.nextInt(cluster.size));
            cluster.runFor(random.nextLong(new long[] {2 * MS, 30 * MS, 200 * MS}[random.nextInt(3)]));
            checkNoNodeStopped();
        }
        repairAll();
        cluster.setLoadIntervalNs(MS);
        long index = cluster.history.getLastIndex();
        cluster.waitUntil("new entries commit", () -> cluster.history.getLastIndex() > index + 20);
        cluster.waitForConvergence();
        checkNoNodeStopped();
        return cluster.simulator.getTraceHash();
    }

    private void injectFault(int member) {
        SimulatedNode node = cluster.getNode(member);
        SimulatedNode other = cluster.getNode(random.nextInt(cluster.size));
        switch (random.nextInt(22)) {
            case 0 -> node.kill();
            case 1 -> node.powerOff();
            case 2 -> node.pause();
            case 3 -> network.isolate(node);
            case 4 -> network.blockDirection(node, other);
            case 5 -> network.resetConnections(node, other);
            case 6 -> node.getDisk().setExtraLatencyNs(random.nextLong(40 * MS));
            case 7 -> node.shiftWallClock(random.nextLong(-5000 * MS, 5000 * MS));
            case 8 ->
                backups[member] = repairIndexes[member] == 0 ? node.getDisk().captureImage() : backups[member];
            case 9, 10, 11 -> damageDisk(member);
            case 12 -> runOnLog(member, log -> log.transferLeadership(random.nextInt(-1, cluster.size)));
            case 13 -> runOnLog(member, RaftLog::requestSnapshot);
            case 14 -> cluster.setLoadIntervalNs(new long[] {0, MS / 5, MS, 5 * MS}[random.nextInt(4)]);
            case 15 -> {
                cluster.simulator.getNodes().forEach(SimulatedNode::powerOff);
                repairAll();
            }
            case 16, 17 -> {
                node.powerOff();
                node.start();
            }
            case 18 -> network.healAll();
            default -> repairAll();
        }
    }

    private void runOnLog(int member, Consumer<RaftLog> command) {
        cluster.getNode(member).execute(() -> command.accept(cluster.getLog(member)));
    }

    private void damageDisk(int member) {
        if (countDamagedDisks() >= cluster.size / 2) {
            return;
        }
        SimulatedNode node = cluster.getNode(member);
        node.powerOff();
        boolean mayBeOld = cluster.size >= 5 && oldDiskMember == ReplicatedLog.NO_NODE;
        List<String> paths = node.getDisk().listAllFiles();
        int kind = random.nextInt(3);
        if (kind == 0 && mayBeOld && backups[member] != null) {
            node.getDisk().restoreImage(backups[member]);
            oldDiskMember = member;
        } else if (kind == 1 && mayBeOld && !paths.isEmpty()) {
            // Damage to the last batch looks like a torn write, which makes the disk an old one.
            corruptFile(node.getDisk(), paths.get(random.nextInt(paths.size())));
            oldDiskMember = member;
        } else {
            cluster.wipeDisk(member);
        }
        repairIndexes[member] = cluster.history.getLastIndex() + 1;
        node.start();
    }

    private void corruptFile(SimulatedDisk disk, String path) {
        try (DiskFile file = disk.openFile(path)) {
            if (file.getSize() > 0) {
                long position = random.nextLong(file.getSize());
                disk.corruptByte(
                        path, random.nextBoolean() ? position : position / DiskFile.BLOCK_SIZE * DiskFile.BLOCK_SIZE);
            }
        }
    }

    private int countDamagedDisks() {
        int damagedCount = 0;
        for (int member = 0; member < cluster.size; member++) {
            RaftLog log = cluster.getLog(member);
            // The margin covers the write that records the end of the recovery.
            if (cluster.isActive(member)
                    && log.getRole() != Role.RECOVERING
                    && log.getSnapshotIndex() > repairIndexes[member] + 100) {
                repairIndexes[member] = 0;
                oldDiskMember = oldDiskMember == member ? ReplicatedLog.NO_NODE : oldDiskMember;
            }
            damagedCount += repairIndexes[member] > 0 ? 1 : 0;
        }
        return damagedCount;
    }

    private void repairAll() {
        network.healAll();
        for (SimulatedNode node : cluster.simulator.getNodes()) {
            node.resume();
            node.getDisk().setExtraLatencyNs(0);
            if (!node.isRunning()) {
                node.start();
            }
        }
    }

    private void checkNoNodeStopped() {
        cluster.simulator
                .getNodes()
                .forEach(node -> assertThat(node.getStopReason()).isEmpty());
    }
}
