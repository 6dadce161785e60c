package io.holdfast.cli.backup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.ClientOptions;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.CurrentMatchers;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.records.MoveTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast backup}, {@code verify-backup} and {@code restore}. */
public final class BackupCommands {
    private BackupCommands() {}

    private static void printManifest(Output output, String action, BackupManifest manifest) {
        String time = Output.formatTime(manifest.timestampNs());
        int dayCount = manifest.archivePaths().size();
        output.printResult(
                "%s the state until entry %d of %s, and %d archived days."
                        .formatted(action, manifest.logIndex(), time, dayCount),
                new Row()
                        .addValue("log_index", manifest.logIndex())
                        .addValue("last_entry_time", time)
                        .addValue("archived_day_count", dayCount));
    }

    static BackupManifest takeBackup(
            ClusterConfig config,
            OperatorClient client,
            NodeId source,
            Path directory,
            long bytesPerSecond,
            AcceptedLoss acceptedLoss) {
        try (FileDisk disk = new FileDisk(directory)) {
            BackupDirectory.requireEmpty(disk, directory);
            return new BackupDownload(client, source, disk, bytesPerSecond, acceptedLoss)
                    .writeBackup(config, directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the backup in " + directory + ": " + e, e);
        }
    }

    static void restoreBackup(
            Path directory,
            BackupManifest manifest,
            ClusterConfig config,
            NodeId matcher,
            FileDisk disk,
            Path dataDirectory) {
        // The new format ID keeps out every node that returns on a disk from before the restore.
        DataDirectories.restoreDirectory(
                config,
                matcher,
                disk,
                FormatIds.generateId(new SecureRandom()),
                manifest.toSnapshot(),
                () -> new BackupDirectory(directory).copyFiles(manifest, disk, dataDirectory));
    }

    private static BackupManifest verifyBackup(Path directory) {
        try {
            return new BackupDirectory(directory).verifyFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the backup in " + directory + ": " + e, e);
        }
    }

    /** {@code holdfast backup}. */
    @Command(name = "backup", description = "Copy the state and the archive of the running cluster to a directory.")
    public static final class Backup implements Runnable {
        @Parameters(arity = "0..1", paramLabel = "NODE", description = "A matcher or a learner. By default a follower.")
        private @Nullable String sourceName;

        @Option(
                names = "--to",
                required = true,
                paramLabel = "DIR",
                description = "A new or empty directory.",
                showDefaultValue = Visibility.NEVER)
        private Path directory = Path.of("");

        @Option(names = "--rate-mib", paramLabel = "N", description = "The limit in MiB/s.")
        private int rateMib = 32;

        @Mixin
        private final ClientOptions clientOptions = new ClientOptions();

        @Mixin
        private final Output output = new Output();

        @Override
        public void run() {
            if (rateMib < 1) {
                throw new IllegalArgumentException("--rate-mib is " + rateMib + "; expected at least 1");
            }
            MoveTarget.requireOutsideDataDirectories(directory);
            clientOptions.runWithClient((file, client) -> {
                NodeId namedSource = sourceName == null ? null : NodeNames.parseNode(file.config(), sourceName);
                if (namedSource != null && !namedSource.isReplica()) {
                    throw new IllegalArgumentException("NODE is " + namedSource + "; expected a matcher or a learner");
                }
                NodeId source = CurrentMatchers.selectMatcher(
                                () -> namedSource == null
                                        ? client.queryMatchers()
                                        : new ClusterStatus(List.of(client.queryNode(namedSource))),
                                client.queryLeader().commitIndex())
                        .node();
                printManifest(
                        output,
                        "Copied and verified",
                        takeBackup(file.config(), client, source, directory, (long) rateMib << 20, AcceptedLoss.NONE));
            });
        }
    }

    /** {@code holdfast verify-backup}. */
    @Command(
            name = "verify-backup",
            description = "Check that a backup is complete and unchanged. It needs no cluster.")
    public static final class Verify implements Runnable {
        @Parameters(paramLabel = "DIR", description = "The backup.", showDefaultValue = Visibility.NEVER)
        private Path directory = Path.of("");

        @Mixin
        private final Output output = new Output();

        @Override
        public void run() {
            printManifest(output, "Verified", verifyBackup(directory));
        }
    }

    /** {@code holdfast restore}. */
    @Command(
            name = "restore",
            description = "Format one matcher's data directory from a backup, after all disks were lost.")
    public static final class Restore implements Runnable {
        @Option(
                names = "--from",
                required = true,
                paramLabel = "DIR",
                description = "The backup.",
                showDefaultValue = Visibility.NEVER)
        private Path directory = Path.of("");

        @Option(
                names = "--node",
                required = true,
                paramLabel = "MATCHER",
                description = "Any one matcher.",
                showDefaultValue = Visibility.NEVER)
        private String matcherName = "";

        @Option(
                names = "--data-dir",
                required = true,
                paramLabel = "D",
                description = "Its new or empty data directory.",
                showDefaultValue = Visibility.NEVER)
        private Path dataDirectory = Path.of("");

        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Mixin
        private final Output output = new Output();

        @Override
        public void run() {
            ClusterConfig config = configOption.readFile().config();
            NodeId matcher = NodeNames.parseNode(config, NodeId.Kind.MATCHER, matcherName);
            BackupManifest manifest = verifyBackup(directory);
            if (!manifest.clusterId().equals(config.clusterId())) {
                throw new IllegalArgumentException(
                        directory + " belongs to cluster " + manifest.clusterId() + ", expected " + config.clusterId());
            }
            try (FileDisk disk = new FileDisk(dataDirectory)) {
                BackupDirectory.requireEmpty(disk, dataDirectory);
                restoreBackup(directory, manifest, config, matcher, disk, dataDirectory);
            }
            printManifest(output, "Restored", manifest);
        }
    }
}
