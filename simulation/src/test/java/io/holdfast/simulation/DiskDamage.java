package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Empties, restores and damages disks, and always leaves one good copy of each record. See docs/simulation.md. */
final class DiskDamage {
    /** How long a matcher must have served before its recovery counts as durable. It exceeds any disk latency. */
    private static final long RECOVERY_MARGIN_NS = SECOND_NS;

    /** Exceeds the length of a stored report, which has the same position on every matcher. */
    private static final int MIN_REPORT_DISTANCE = 1024;

    /** That of damage in a compressed segment. */
    private static final long UNKNOWN_OFFSET = -1;

    private static final String JOURNAL_PATH = "journal";
    private static final int JOURNAL_MARK_OFFSET = 12;
    private static final List<FileDamage> CORRUPTIONS =
            List.of(FileDamage.FLIPPED_BIT, FileDamage.FLIPPED_BIT, FileDamage.BAD_BLOCK);
    private static final List<FileDamage> LOSSES =
            List.of(FileDamage.TRUNCATION, FileDamage.TRUNCATION, FileDamage.REMOVAL, FileDamage.DIRECTORY_REMOVAL);

    /** A matcher whose disk may lack records that it has acknowledged. */
    private static final class Damage {
        private final FaultType type;
        private final ReplicatedLog initialLog;
        private final long initialDetectionCount;
        private long servingSinceNs;
        private ReplicatedLog servingLog;

        Damage(FaultType type, MatcherMember matcher) {
            this.type = type;
            initialLog = matcher.getLog();
            initialDetectionCount = matcher.getCounter("storage_damaged");
        }

        /** A damaged file may lie unread for any time. With several, the metrics do not tell that all were found. */
        boolean mayBeLatent(MatcherMember matcher) {
            return switch (type) {
                case MATCHER_EMPTY_DISK, MATCHER_OLD_DISK -> false;
                case MATCHER_READ_ERROR, ALL_MATCHERS_CORRUPT_RECORDS -> true;
                default ->
                    matcher.getCounter("storage_damaged")
                            == (matcher.getLog().equals(initialLog) ? initialDetectionCount : 0);
            };
        }
    }

    private record Backup(SimulatedDisk.Image image, long journalMark, OptionalLong outageStartNs) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultTimeline timeline;
    private final RandomGenerator random;
    private final Map<ClusterMember, Backup> backups = new LinkedHashMap<>();
    private final Map<ClusterMember, Long> committedMarks = new HashMap<>();
    private final Map<MatcherMember, Damage> damages = new LinkedHashMap<>();

    DiskDamage(Simulation simulation, FaultTimeline timeline, RandomGenerator random) {
        this.simulation = simulation;
        this.timeline = timeline;
        this.random = random;
        cluster = simulation.cluster;
    }

    /** Takes backups now and then, and forgets the damage of matchers that have recovered. */
    void pollMembers() {
        damages.entrySet().removeIf(entry -> hasRecovered(entry.getKey(), entry.getValue()));
        cluster.gateways.forEach(this::updateCommittedMark);
        for (ClusterMember member : cluster.members) {
            if (member.node.isRunning()
                    && !damages.containsKey(member)
                    && (!backups.containsKey(member) || random.nextInt(6) == 0)) {
                SimulatedDisk disk = member.node.getDisk();
                OptionalLong outageStartNs = member instanceof GatewayMember gateway
                        ? gateway.findJournaledOutageStartNs()
                        : OptionalLong.empty();
                backups.put(
                        member,
                        new Backup(disk.captureImage(), readJournalMark(disk).orElse(Long.MAX_VALUE), outageStartNs));
            }
        }
    }

    /** Returns whether a fault of {@code type} on its target, {@code matcher} or {@code gateway}, is within the limits. */
    boolean allowsFault(FaultType type, MatcherMember matcher, GatewayMember gateway) {
        return switch (type) {
            case MATCHER_EMPTY_DISK, MATCHER_CORRUPT_FILE, MATCHER_LOST_FILE, MATCHER_READ_ERROR -> canDamage(matcher);
            case MATCHER_OLD_DISK ->
                canDamage(matcher)
                        && backups.containsKey(matcher)
                        && damages.values().stream().noneMatch(damage -> damage.type == type);
            case ALL_MATCHERS_CORRUPT_RECORDS -> damages.isEmpty() && cluster.matchers.size() > 1;
            case ALL_FOLLOWERS_DAMAGED_FILES ->
                damages.isEmpty()
                        && cluster.matchers.size() > 1
                        && cluster.findLeader().filter(this::hasEveryEntry).isPresent();
            case GATEWAY_OLD_DISK -> canRestoreGateway(gateway);
            default -> true;
        };
    }

    /** Counts {@code member} as having lost data from now on. */
    void recordDamage(FaultType type, ClusterMember member) {
        backups.remove(member);
        member.faults.recordDiskLoss();
        if (member instanceof MatcherMember matcher) {
            damages.put(matcher, new Damage(type, matcher));
        }
    }

    void emptyDisk(FaultType type, ClusterMember member, long durationNs) {
        recordDamage(type, member);
        timeline.stopMember(member, SimulatedNode::powerOff, durationNs);
        member.node.getDisk().wipe();
    }

    void restoreBackup(FaultType type, ClusterMember member, long durationNs) {
        timeline.stopMember(member, SimulatedNode::powerOff, durationNs);
        member.node.getDisk().restoreImage(backups.get(member).image());
        recordDamage(type, member);
    }

    void corruptFile(FaultType type, ClusterMember member, long durationNs) {
        damageFile(type, Draws.drawValue(random, CORRUPTIONS), member, durationNs);
    }

    void loseFile(FaultType type, ClusterMember member, long durationNs) {
        damageFile(type, Draws.drawValue(random, LOSSES), member, durationNs);
    }

    /** Flips a bit in a different report on each matcher, and in one of the files that each matcher keeps twice. */
    void corruptRecordsOfAllMatchers(long durationNs) {
        Map<Long, List<Long>> positionsBySegment = new HashMap<>();
        for (MatcherMember matcher : cluster.matchers) {
            prepareDamage(FaultType.ALL_MATCHERS_CORRUPT_RECORDS, FileDamage.FLIPPED_BIT, matcher, durationNs);
            SimulatedDisk disk = matcher.node.getDisk();
            FileDamage.drawPath(
                            disk,
                            path -> SegmentFormat.parseSegmentIndex(path) >= 0 && !SegmentFormat.isCompacted(path),
                            random)
                    .ifPresent(path -> {
                        long position = FileDamage.drawPosition(disk, path, random);
                        long segmentOffset = SegmentFormat.isCompressed(path) ? UNKNOWN_OFFSET : position;
                        List<Long> offsets = positionsBySegment.computeIfAbsent(
                                SegmentFormat.parseSegmentIndex(path), _ -> new ArrayList<>());
                        if (offsets.stream().allMatch(other -> areInDifferentRecords(other, segmentOffset))) {
                            offsets.add(segmentOffset);
                            applyDamage(FileDamage.FLIPPED_BIT, matcher, path, position);
                        }
                    });
            damageRandomFile(
                    FileDamage.FLIPPED_BIT, matcher, path -> path.endsWith(".copy") || disk.hasFile(path + ".copy"));
        }
    }

    /** Damages any file of every matcher but the leader. A majority with a damaged log may need the operator. */
    void damageFilesOfAllFollowers(MatcherMember leader, long durationNs) {
        int damagedLogCount = 0;
        for (MatcherMember matcher : cluster.matchers) {
            if (!matcher.equals(leader)) {
                FileDamage damage = Draws.drawValue(random, random.nextBoolean() ? CORRUPTIONS : LOSSES);
                String path = damageFile(FaultType.ALL_FOLLOWERS_DAMAGED_FILES, damage, matcher, durationNs);
                boolean isWiped = matcher.node.getDisk().listAllFiles().isEmpty();
                damagedLogCount += isWiped || path.startsWith("raft/") ? 1 : 0;
            }
        }
        if (damagedLogCount > cluster.matchers.size() / 2) {
            cluster.allowForcedRecovery(gateway -> timeline.markFault(gateway, 0));
        }
    }

    private static boolean areInDifferentRecords(long offset, long otherOffset) {
        return offset != UNKNOWN_OFFSET
                && otherOffset != UNKNOWN_OFFSET
                && Math.abs(offset - otherOffset) >= MIN_REPORT_DISTANCE;
    }

    private boolean canDamage(MatcherMember matcher) {
        return damages.size() < cluster.matchers.size() / 2 && !damages.containsKey(matcher);
    }

    private boolean hasEveryEntry(MatcherMember leader) {
        ReplicatedLog log = leader.getLog();
        return cluster.matchers.stream()
                .map(MatcherMember::getLog)
                .allMatch(
                        other -> other.getTerm() <= log.getTerm() && other.getDurableIndex() <= log.getDurableIndex());
    }

    /**
     * Excludes the one image that nothing can expose: it shows no outage, and no later mark is committed.
     */
    private boolean canRestoreGateway(GatewayMember gateway) {
        Backup backup = backups.get(gateway);
        SimulatedDisk disk = gateway.node.getDisk();
        if (backup == null) {
            return false;
        }
        boolean hasCommittedLaterMark = committedMarks.getOrDefault(gateway, 0L) > backup.journalMark();
        boolean isOfCurrentOutage = backup.outageStartNs().isPresent()
                && backup.outageStartNs().equals(gateway.findJournaledOutageStartNs());
        return hasCommittedLaterMark
                || isOfCurrentOutage
                || !disk.hasFile(JOURNAL_PATH)
                || disk.getFileSize(JOURNAL_PATH) <= DiskFile.BLOCK_SIZE;
    }

    /** A mark whose commit is late is journaled before the next one is written. */
    private void updateCommittedMark(GatewayMember gateway) {
        SimulatedDisk disk = gateway.node.getDisk();
        if (disk.hasFile(JOURNAL_PATH)
                && disk.getFileSize(JOURNAL_PATH) <= DiskFile.BLOCK_SIZE
                && !gateway.hasRunWithoutDisk()) {
            long mark = readJournalMark(disk).orElse(0);
            committedMarks.put(gateway, (int) mark > 1 ? mark - 1 : 0);
        }
    }

    /** Returns the path of the file, or "" if the disk has none. */
    private String damageFile(FaultType type, FileDamage damage, ClusterMember member, long durationNs) {
        prepareDamage(type, damage, member, durationNs);
        return damageRandomFile(damage, member, _ -> true);
    }

    private void prepareDamage(FaultType type, FileDamage damage, ClusterMember member, long durationNs) {
        if (member instanceof GatewayMember) {
            // What it loses depends on the file.
            backups.remove(member);
        } else {
            recordDamage(type, member);
        }
        if (!damage.isMediaError() || member instanceof GatewayMember || random.nextBoolean()) {
            timeline.stopMember(member, SimulatedNode::powerOff, durationNs);
        }
    }

    private String damageRandomFile(FileDamage damage, ClusterMember member, Predicate<String> filter) {
        SimulatedDisk disk = member.node.getDisk();
        Optional<String> path = FileDamage.drawPath(disk, filter, random);
        path.ifPresent(name -> applyDamage(damage, member, name, FileDamage.drawPosition(disk, name, random)));
        return path.orElse("");
    }

    private void applyDamage(FileDamage damage, ClusterMember member, String path, long position) {
        simulation.report.printTrace(() -> member.id + ": " + damage + " at byte " + position + " of " + path);
        simulation.report.addCount("damage to " + FileDamage.getFileKind(path), 1);
        damage.applyTo(member.node.getDisk(), path, position, random);
        if (path.startsWith(DataDirectory.IDENTITY_FILE)) {
            member.onIdentityDamaged();
        }
        if (member instanceof GatewayMember) {
            member.faults.recordDataLoss(listGatewayData(damage, path));
        }
    }

    private static List<StoredData> listGatewayData(FileDamage damage, String path) {
        if (path.startsWith("held/")) {
            return List.of(StoredData.COPIES);
        }
        if (damage == FileDamage.DIRECTORY_REMOVAL) {
            return List.of(StoredData.values());
        }
        if (path.startsWith(JOURNAL_PATH)) {
            return List.of(StoredData.RECORDS, StoredData.HELD_REQUESTS);
        }
        return path.startsWith("held-reserve") ? List.of(StoredData.HELD_REQUESTS) : List.of();
    }

    private boolean hasRecovered(MatcherMember matcher, Damage damage) {
        long nowNs = simulation.simulator.getNowNs();
        if (!matcher.isServing() || damage.mayBeLatent(matcher) || matcher.getGauge("storage_unrepaired") > 0) {
            return false;
        }
        if (!matcher.getLog().equals(damage.servingLog)) {
            damage.servingLog = matcher.getLog();
            damage.servingSinceNs = nowNs;
        }
        return nowNs - damage.servingSinceNs >= RECOVERY_MARGIN_NS;
    }

    /** Returns no mark if the journal is unreadable. */
    private static OptionalLong readJournalMark(SimulatedDisk disk) {
        if (!disk.hasFile(JOURNAL_PATH)) {
            return OptionalLong.of(0);
        }
        try (DiskFile file = disk.openFile(JOURNAL_PATH)) {
            ByteBuffer mark = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            file.read(mark, JOURNAL_MARK_OFFSET);
            return OptionalLong.of(mark.getLong(0));
        } catch (UncheckedIOException e) {
            return OptionalLong.empty();
        }
    }
}
