package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Empties, restores and corrupts disks, within the limits in docs/simulation.md. */
final class DiskDamage {
    /** How long a matcher must have served before its recovery counts as durable. It exceeds any disk latency. */
    private static final long RECOVERY_MARGIN_NS = SECOND_NS;

    private static final long NOT_SERVING = -1;
    private static final String JOURNAL_PATH = "journal";
    private static final int JOURNAL_MARK_OFFSET = 12;

    /** A matcher whose disk may lack entries that it has acknowledged. */
    private static final class Damage {
        private FaultType type;
        private long servingSinceNs = NOT_SERVING;
        private ReplicatedLog servingLog;
    }

    private record Backup(SimulatedDisk.Image image, long journalMark) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<ClusterMember, Backup> backups = new LinkedHashMap<>();
    private final Map<MatcherMember, Damage> damages = new LinkedHashMap<>();

    DiskDamage(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        cluster = simulation.cluster;
    }

    /** Takes backups now and then, and forgets the damage of matchers that have recovered. */
    void pollMembers() {
        damages.entrySet().removeIf(entry -> hasRecovered(entry.getKey(), entry.getValue()));
        for (ClusterMember member : cluster.members) {
            if (!damages.containsKey(member) && (!backups.containsKey(member) || random.nextInt(6) == 0)) {
                SimulatedDisk disk = member.node.getDisk();
                backups.put(member, new Backup(disk.captureImage(), readJournalMark(disk)));
            }
        }
    }

    /** Of three matchers, one with an old disk is the whole minority, so nothing else may fail until it recovers. */
    boolean allowsFaults() {
        return cluster.matchers.size() > 3
                || damages.values().stream()
                        .allMatch(damage ->
                                damage.type == FaultType.MATCHER_EMPTY_DISK || damage.servingSinceNs != NOT_SERVING);
    }

    /** A minority of the disks may be damaged at a time, and only one of them in a way that its matcher may not see. */
    boolean canDamageMatcher(FaultType type, MatcherMember matcher, boolean isClusterIntact) {
        if (damages.size() >= cluster.matchers.size() / 2 || damages.containsKey(matcher)) {
            return false;
        }
        return type == FaultType.MATCHER_EMPTY_DISK
                || (damages.values().stream().allMatch(damage -> damage.type == FaultType.MATCHER_EMPTY_DISK)
                        && backups.containsKey(matcher)
                        && (cluster.matchers.size() > 3 || isClusterIntact));
    }

    void damageMatcher(FaultType type, MatcherMember matcher) {
        damages.computeIfAbsent(matcher, _ -> new Damage()).type = type;
        damageDisk(type, matcher);
    }

    /**
     * Excludes the one image that no mark can expose: the gateway has journaled since, and no later mark is committed.
     * A gateway writes a mark only after the previous one of its client epoch is committed.
     */
    boolean canRestoreGateway(GatewayMember gateway) {
        Backup backup = backups.get(gateway);
        if (backup == null) {
            return false;
        }
        SimulatedDisk disk = gateway.node.getDisk();
        long mark = readJournalMark(disk);
        boolean hasCommittedLaterMark = (int) mark > 1 && mark - 1 > backup.journalMark();
        return hasCommittedLaterMark || getFileSize(disk, JOURNAL_PATH) <= DiskFile.BLOCK_SIZE;
    }

    void damageGateway(FaultType type, GatewayMember gateway) {
        gateway.diskLossTimesNs.add(simulation.getBrokerTimeNs());
        damageDisk(type, gateway);
    }

    private void damageDisk(FaultType type, ClusterMember member) {
        member.node.powerOff();
        SimulatedDisk disk = member.node.getDisk();
        Backup backup = backups.remove(member);
        switch (type) {
            case MATCHER_OLD_DISK, GATEWAY_OLD_DISK -> disk.restoreImage(backup.image());
            case MATCHER_CORRUPT_FILE, GATEWAY_CORRUPT_FILE -> corruptFile(member);
            default -> disk.wipe();
        }
    }

    /** An operator replaces a data directory that its node refuses. */
    private void corruptFile(ClusterMember member) {
        SimulatedDisk disk = member.node.getDisk();
        List<String> paths = disk.listAllFiles().stream()
                .filter(path -> getFileSize(disk, path) > 0)
                .toList();
        if (paths.isEmpty()) {
            return;
        }
        String path = paths.get(random.nextInt(paths.size()));
        long size = getFileSize(disk, path);
        long randomPosition = random.nextLong(size);
        // Most of a block is padding, so half of the faults hit its first bytes.
        long position = random.nextBoolean()
                ? randomPosition
                : Math.min(size - 1, randomPosition / DiskFile.BLOCK_SIZE * DiskFile.BLOCK_SIZE + random.nextInt(64));
        simulation.report.printTrace(() -> "byte " + position + " of " + path + " is corrupt");
        disk.corruptByte(path, position);
        disk.setFull(false);
        try {
            member.plan.config().getDataDirectory(disk, member.id).open(() -> {});
        } catch (DataDirectoryException e) {
            disk.wipe();
        }
    }

    /** A corrupt byte may lie unread for any time, so that damage stays until the end of the run. */
    private boolean hasRecovered(MatcherMember matcher, Damage damage) {
        long nowNs = simulation.simulator.getNowNs();
        if (!matcher.isServing()) {
            return false;
        }
        if (!matcher.getLog().equals(damage.servingLog)) {
            damage.servingLog = matcher.getLog();
            damage.servingSinceNs = nowNs;
        }
        return damage.type != FaultType.MATCHER_CORRUPT_FILE && nowNs - damage.servingSinceNs >= RECOVERY_MARGIN_NS;
    }

    private static long readJournalMark(SimulatedDisk disk) {
        if (!disk.hasFile(JOURNAL_PATH)) {
            return 0;
        }
        try (DiskFile file = disk.openFile(JOURNAL_PATH)) {
            ByteBuffer mark = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            file.read(mark, JOURNAL_MARK_OFFSET);
            return mark.getLong(0);
        }
    }

    private static long getFileSize(SimulatedDisk disk, String path) {
        if (!disk.hasFile(path)) {
            return 0;
        }
        try (DiskFile file = disk.openFile(path)) {
            return file.getSize();
        }
    }
}
