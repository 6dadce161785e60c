package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Membership;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Injects seeded faults and then checks that the cluster recovers. It stays within the guarantee: a minority of disks
 * is lost or damaged at a time, no more of them are old than {@link Membership} tolerates, and a majority of the clocks
 * is wrong by seconds at most.
 */
final class FaultSchedule {
    private static final long MS = SimulatedCluster.MS;
    private static final int FAULT_COUNT = 32;
    private static final long MAX_SMALL_SKEW_NS = 4900 * MS;
    private static final long MAX_LARGE_SKEW_NS = TimeUnit.DAYS.toNanos(30);
    private static final List<String> PATH_PREFIXES =
            List.of("", "", "raft/0", "raft/spare", "raft/checkpoint", "state/", "incoming/");

    final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final SimulatedDisk.Image[] backups;

    /** Per member, the entry that it must apply before its disk counts as intact again, or 0. */
    private final long[] repairIndexes;

    private final long[] skewsNs;
    private final BitSet oldDiskMembers = new BitSet();

    FaultSchedule(long seed) {
        cluster = SimulatedCluster.startLoaded(seed, new int[] {3, 5, 5, 3, 5, 7, 5, 1}[(int) (seed % 8)]);
        random = cluster.simulator.getRandom();
        network = cluster.simulator.getNetwork();
        backups = new SimulatedDisk.Image[cluster.size];
        repairIndexes = new long[cluster.size];
        skewsNs = new long[cluster.size];
    }

    /** Returns the simulator's trace hash. */
    long run() {
        for (int i = 0; i < FAULT_COUNT; i++) {
            int leader = cluster.findLeader();
            injectFault(
                    leader != ReplicatedLog.NO_NODE && random.nextInt(3) == 0 ? leader : random.nextInt(cluster.size));
            cluster.runFor(random.nextLong(new long[] {2 * MS, 30 * MS, 200 * MS}[random.nextInt(3)]));
            checkStopReasons();
        }
        if (random.nextBoolean()) {
            checkMajorityServes();
        }
        cluster.gateways.setCounts(0, 0);
        repairAll();
        confirmDisksIfAdvised();
        // A member whose peer lost power in their handshake may give this advice only after its timeout of 3 s.
        confirmDisksIfAdvised();
        cluster.waitForCommits();
        cluster.waitForConvergence();
        cluster.runFor(100 * MS);
        cluster.waitForCommits();
        assertThat(cluster.history.getLastTimestampNs())
                .isCloseTo(cluster.getTrueTimeNs(), within(MAX_SMALL_SKEW_NS + 1000 * MS));
        checkStopReasons();
        return cluster.simulator.getTraceHash();
    }

    private void injectFault(int member) {
        SimulatedNode node = cluster.getNode(member);
        SimulatedNode other = cluster.getNode(random.nextInt(cluster.size));
        switch (random.nextInt(28)) {
            case 0 -> node.kill();
            case 1 -> node.powerOff();
            case 2 -> node.pause();
            case 3 -> network.isolate(node);
            case 4 -> network.blockDirection(node, other);
            case 5 -> network.resetConnections(node, other);
            case 6 -> node.getDisk().setExtraLatencyNs(random.nextLong(40 * MS));
            case 7 -> skewClock(member);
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
                startNode(node);
            }
            case 18 -> network.healAll();
            case 19, 20 ->
                node.getDisk()
                        .getFaults()
                        .hangOperations(pickRandom(PATH_PREFIXES), pickRandom(List.of(DiskOperation.values())));
            case 21 ->
                node.getDisk()
                        .getFaults()
                        .failOperations(1, "raft/", pickRandom(List.of(DiskOperation.WRITE, DiskOperation.SYNC)));
            case 22 -> cluster.gateways.startAll();
            case 23 -> cluster.gateways.setCounts(random.nextInt(SimulatedGateways.COUNT + 1), 1);
            case 24 -> checkMajorityServes();
            default -> repairAll();
        }
    }

    private <T> T pickRandom(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** The lowest indexes, which lead most often, get the large skews. */
    private void skewClock(int member) {
        long maxSkewNs = member < cluster.size / 2 ? MAX_LARGE_SKEW_NS : MAX_SMALL_SKEW_NS;
        long skewNs = random.nextLong(-maxSkewNs, maxSkewNs);
        cluster.getNode(member).shiftWallClock(skewNs - skewsNs[member]);
        skewsNs[member] = skewNs;
    }

    /** Repairs a bare majority with intact disks, which must commit whatever faults the others still have. */
    private void checkMajorityServes() {
        List<SimulatedNode> intactNodes = new ArrayList<>();
        for (int member = 0; member < cluster.size; member++) {
            if (repairIndexes[member] == 0) {
                intactNodes.add(cluster.getNode(member));
            }
        }
        Collections.shuffle(intactNodes, random);
        List<SimulatedNode> majority = intactNodes.subList(0, cluster.size / 2 + 1);
        for (SimulatedNode node : majority) {
            majority.forEach(other -> network.heal(node, other));
            repairNode(node);
        }
        // SimulatedGateways cannot fence a paused leader.
        for (int member = 0; member < cluster.size; member++) {
            if (cluster.getLog(member).getLeaderIndex() == member) {
                cluster.getNode(member).resume();
            }
        }
        cluster.gateways.startAll();
        cluster.waitForCommits();
    }

    /** A replacement's earlier disk is absent, so without gateways the operator confirms those that were not restored. */
    private void confirmDisksIfAdvised() {
        cluster.simulator.runUntil(
                () -> cluster.findLeader() != ReplicatedLog.NO_NODE
                        && IntStream.range(0, cluster.size)
                                .allMatch(member -> cluster.getLog(member).getRole() != Role.RECOVERING),
                2000 * MS);
        boolean isAdvised = IntStream.range(0, cluster.size)
                .mapToObj(member -> String.valueOf(cluster.getLog(member).findWaitReason()))
                .anyMatch(advice -> advice.contains("on the original disk, or run `holdfast confirm-disks`"));
        // Like the command, this also confirms a recovering member that has no advice of its own.
        for (int member = 0; member < cluster.size && isAdvised; member++) {
            if (cluster.getLog(member).getRole() == Role.RECOVERING && !oldDiskMembers.get(member)) {
                runOnLog(member, RaftLog::confirmDisk);
            }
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
        node.getDisk().getFaults().clearFailures();
        boolean mayBeOld = oldDiskMembers.cardinality() < new Membership(cluster.size).getToleratedStaleDiskCount();
        List<String> paths = node.getDisk().listAllFiles();
        int kind = random.nextInt(4);
        if (kind == 0 && mayBeOld && backups[member] != null) {
            node.getDisk().restoreImage(backups[member]);
            oldDiskMembers.set(member);
        } else if (kind < 3 && !paths.isEmpty()) {
            damageFile(node.getDisk(), pickRandom(paths));
        } else {
            cluster.wipeDisk(member);
        }
        repairIndexes[member] = cluster.history.getLastIndex() + 1;
        startNode(node);
    }

    private void damageFile(SimulatedDisk disk, String path) {
        long size = disk.getFileSize(path);
        int kind = size == 0 ? 0 : random.nextInt(6);
        long position = random.nextLong(Math.max(size, 1));
        switch (kind) {
            case 0 -> disk.removeFiles(path);
            case 1 -> disk.removeFiles("raft/");
            case 2 -> disk.truncateFile(path, position);
            case 3 -> disk.corruptByte(path, position / DiskFile.BLOCK_SIZE * DiskFile.BLOCK_SIZE);
            default -> disk.corruptByte(path, position);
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
                oldDiskMembers.clear(member);
            }
            damagedCount += repairIndexes[member] > 0 ? 1 : 0;
        }
        return damagedCount;
    }

    private void repairAll() {
        network.healAll();
        cluster.simulator.getNodes().forEach(FaultSchedule::repairNode);
    }

    private static void repairNode(SimulatedNode node) {
        node.resume();
        node.getDisk().setExtraLatencyNs(0);
        node.getDisk().getFaults().clearFailures();
        node.getDisk().getFaults().releaseOperations();
        if (!node.isRunning()) {
            node.start();
        }
    }

    private static void startNode(SimulatedNode node) {
        node.getDisk().getFaults().clearFailures();
        node.start();
    }

    private void checkStopReasons() {
        for (SimulatedNode node : cluster.simulator.getNodes()) {
            node.getStopReason().ifPresent(reason -> assertThat(reason).contains("Input/output error"));
        }
    }
}
