package io.holdfast.cli.backup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Fingerprints;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.SnapshotVerifier;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.records.ClusterArchive;
import io.holdfast.records.DirectoryArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableBoolean;

/** Copies a new snapshot of one matcher or learner and the archive, at a limited rate, and verifies every record of the copy. */
final class BackupDownload {
    /** A matcher waits up to a minute for its turn. */
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(5);

    /** A matcher replaces the snapshot only if its log outgrows a download. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** A peer takes several seconds to supply a whole segment. */
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

    /** Without peers, only the source's own memory and files can supply a record. */
    private static final Duration LOCAL_REPAIR_TIMEOUT = Duration.ofSeconds(5);

    private final OperatorClient client;
    private final NodeId source;
    private final Disk disk;
    private final long bytesPerSecond;
    private final AcceptedLoss acceptedLoss;
    private final SnapshotVerifier verifier;
    private final AlignedBuffer buffer = new AlignedBuffer();
    private final Map<FileExtent, String> checksums = new HashMap<>();
    private Instant dueTime = Instant.EPOCH;

    BackupDownload(OperatorClient client, NodeId source, Disk disk, long bytesPerSecond, AcceptedLoss acceptedLoss) {
        this.acceptedLoss = acceptedLoss;
        this.client = client;
        this.source = source;
        this.disk = disk;
        this.bytesPerSecond = bytesPerSecond;
        verifier = new SnapshotVerifier(disk, EngineConfig.forProduction(), this::limitRate);
    }

    /** {@code directory} is that of the disk. */
    BackupManifest writeBackup(ClusterConfig config, Path directory) throws IOException {
        boolean isClusterLost = acceptedLoss != AcceptedLoss.NONE;
        ClusterArchive archive = new ClusterArchive(client, source.kind() == NodeId.Kind.LEARNER ? source : null);
        // The snapshot is taken later, so it needs none of the days that are removed here.
        List<ClusterArchive.Day> earlierDays = archive.listDaysOf(source);
        client.sendCommand(source, Requests.createStartBackup(), "the backup of " + source);
        Snapshot snapshot = downloadSnapshot();
        Map<String, String> checksumsByPath = new HashMap<>();
        for (FileExtent extent : snapshot.extents()) {
            verifyExtent(snapshot, extent, directory);
            checksumsByPath.put(extent.path(), Objects.requireNonNull(checksums.get(extent)));
        }
        Membership membership = config.getMembership();
        List<ArchiveFile> files =
                archive.waitForFiles(days -> selectDays(earlierDays, days, snapshot.timestampNs()).stream()
                        .filter(day -> !day.isLost(membership)
                                && !(isClusterLost && day.holders().isEmpty()))
                        .toList());
        archive.getLastListing().days().stream()
                .filter(day -> day.isLost(membership))
                .forEach(day -> printLoss(day.file().getPath()));
        DirectoryArchive.copyDays(
                (file, consumer) -> archive.readSurvivingBlocks(
                        file, membership, isClusterLost, consumer, BackupDownload::printLoss),
                files,
                disk,
                ArchiveFile::getPath,
                this::limitRate);
        List<String> archivePaths = files.stream().map(ArchiveFile::getPath).toList();
        archive.fetchCatalog().writeFile(disk, BackupDirectory.CATALOG_PATH);
        for (String path : Stream.concat(archivePaths.stream(), Stream.of(BackupDirectory.CATALOG_PATH))
                .toList()) {
            checksumsByPath.put(path, BackupDirectory.computeChecksum(directory.resolve(path)));
        }
        BackupManifest manifest = BackupManifest.ofSnapshot(config.clusterId(), snapshot, archivePaths);
        new BackupDirectory(directory).finishBackup(disk, manifest, checksumsByPath);
        return manifest;
    }

    /** Returns those of {@code days} that a snapshot may need, which was taken after {@code earlierDays} were listed. */
    static List<ClusterArchive.Day> selectDays(
            List<ClusterArchive.Day> earlierDays, List<ClusterArchive.Day> days, long snapshotTimeNs) {
        long removedCount =
                earlierDays.stream().filter(ClusterArchive.Day::isRemoved).count();
        long sealedCount = earlierDays.stream()
                .filter(day -> day.file().day().sealTimeNs() > 0)
                .count();
        List<ClusterArchive.Day> neededDays = new ArrayList<>();
        for (ClusterArchive.Day day : days) {
            DayId id = day.file().day();
            // A restored state seals the later days again, with other content.
            boolean isSealed =
                    id.dayNumber() < sealedCount || (id.sealTimeNs() > 0 && id.sealTimeNs() <= snapshotTimeNs);
            if (isSealed && id.dayNumber() >= removedCount) {
                neededDays.add(day);
            }
        }
        if (neededDays.stream().anyMatch(ClusterArchive.Day::isRemoved)) {
            throw new CommandException("'archive move' has removed days that this backup needs; repeat the backup");
        }
        if (neededDays.size() < sealedCount - removedCount) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "no reachable matcher lists every day that this backup needs");
        }
        return neededDays;
    }

    private static void printLoss(String subject) {
        System.err.println("holdfast: the backup lacks " + subject + ", which the cluster no longer has");
    }

    private Snapshot downloadSnapshot() {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            DirectBuffer manifest = Polling.pollUntil(
                    () -> client.readBytes(source, Requests.createReadBackup(0, 0, 0)),
                    bytes -> bytes.capacity() > 0,
                    SNAPSHOT_TIMEOUT);
            if (manifest.capacity() == 0) {
                throw new CommandException(CommandException.UNAVAILABLE, source + " has not finished a snapshot");
            }
            Snapshot snapshot = Snapshot.decode(manifest, 0);
            for (FileExtent obsolete : List.copyOf(checksums.keySet())) {
                if (!snapshot.extents().contains(obsolete)) {
                    checksums.remove(obsolete);
                    disk.deleteFile(obsolete.path());
                }
            }
            if (IntStream.range(0, snapshot.extents().size())
                    .allMatch(index -> checksums.containsKey(snapshot.extents().get(index))
                            || tryDownloadExtent(snapshot, index))) {
                return snapshot;
            }
        }
        throw new CommandException(
                CommandException.UNAVAILABLE,
                source + " replaces its snapshot faster than it is copied; raise --rate-mib");
    }

    /** Returns false if the snapshot has been replaced. */
    private boolean tryDownloadExtent(Snapshot snapshot, int extentIndex) {
        FileExtent extent = snapshot.extents().get(extentIndex);
        MessageDigest digest = Fingerprints.createDigest();
        try (DiskFile file = disk.openDirectFile(extent.path())) {
            for (long position = 0; position < extent.length(); ) {
                DirectBuffer chunk =
                        client.readBytes(source, Requests.createReadBackup(snapshot.index(), extentIndex, position));
                if (chunk.capacity() == 0) {
                    disk.deleteFile(extent.path());
                    return false;
                }
                byte[] bytes = new byte[chunk.capacity()];
                chunk.getBytes(0, bytes);
                digest.update(bytes);
                buffer.writeBytes(file, position, bytes);
                position += bytes.length;
                limitRate(bytes.length);
            }
            file.truncate(extent.length());
            file.sync();
        }
        checksums.put(extent, HexFormat.of().formatHex(digest.digest()));
        return true;
    }

    private void verifyExtent(Snapshot snapshot, FileExtent extent, Path directory) {
        LongPredicate hidesRecord =
                offset -> querySlice(extent, offset, /* startsRepair= */ false) != CommandOutcome.NOT_FOUND;
        Set<Long> repairedOffsets = new HashSet<>();
        // A compressed file is repaired whole.
        LongUnaryOperator toRepairOffset = offset -> SegmentFormat.isCompressed(extent.path()) ? 0 : offset;
        MutableBoolean isDamaged = new MutableBoolean();
        try {
            verifier.verifyExtent(
                    extent,
                    hidesRecord,
                    offset ->
                            !repairedOffsets.add(toRepairOffset.applyAsLong(offset)) || tryRepairSlice(extent, offset));
            if (repairedOffsets.isEmpty()) {
                return;
            }
            // The copy lacks the records that the repairs have fetched.
            if (!tryDownloadExtent(snapshot, snapshot.extents().indexOf(extent))) {
                throw new IOException("the snapshot was replaced during the repair of " + extent.path());
            }
            verifier.verifyExtent(extent, hidesRecord, offset -> {
                isDamaged.set(true);
                return repairedOffsets.contains(toRepairOffset.applyAsLong(offset))
                        && (acceptedLoss == AcceptedLoss.ARCHIVE_AND_REPORTS
                                || querySlice(extent, offset, /* startsRepair= */ false) == CommandOutcome.OK);
            });
            if (isDamaged.get()) {
                // The accepted damage would hide any that the backup's own disk has added.
                if (!BackupDirectory.computeChecksum(directory.resolve(extent.path()))
                        .equals(checksums.get(extent))) {
                    throw new IOException(extent.path() + " differs from what was received");
                }
                printLoss("part of " + extent.path());
            }
        } catch (IOException e) {
            throw new CommandException("the copy from " + source + " failed its verification, so "
                    + describeRemedy(extent) + ": " + e.getMessage());
        }
    }

    private String describeRemedy(FileExtent extent) {
        if (acceptedLoss == AcceptedLoss.NONE) {
            return "try another matcher";
        }
        return acceptedLoss == AcceptedLoss.ARCHIVE && SegmentFormat.parseSegmentIndex(extent.path()) >= 0
                ? "promote another learner, or give the damaged reports up with stop_on_lost_report = false on the standby"
                : "repeat the command, or promote another learner";
    }

    /** Returns whether the matcher has restored all that it can of the slice at {@code offset}. */
    private boolean tryRepairSlice(FileExtent extent, long offset) {
        querySlice(extent, offset, /* startsRepair= */ true);
        return Polling.waitUntil(
                        () -> querySlice(extent, offset, /* startsRepair= */ false) != CommandOutcome.CONFLICT,
                        acceptedLoss == AcceptedLoss.NONE ? REPAIR_TIMEOUT : LOCAL_REPAIR_TIMEOUT)
                || acceptedLoss == AcceptedLoss.ARCHIVE_AND_REPORTS;
    }

    private CommandOutcome querySlice(FileExtent extent, long offset, boolean startsRepair) {
        return client.requestOutcome(source, Requests.createConfirmBackupDamage(extent.path(), offset, startsRepair));
    }

    private void limitRate(long byteCount) {
        Polling.sleepUntil(dueTime);
        dueTime = Instant.now().plusNanos(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
    }
}
