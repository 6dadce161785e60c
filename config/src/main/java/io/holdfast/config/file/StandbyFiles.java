package io.holdfast.config.file;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewayConfig;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.IoUtil;

/** The configuration of the spare cluster that a promotion starts. It has its own identity and keys, and the venue's definitions. */
public final class StandbyFiles {
    public static final String DIRECTORY_NAME = "standby";

    private static final List<String> NODE_TABLE_NAMES = List.of("matcher", "gateway", "learner");

    private StandbyFiles() {}

    public static Path getDirectory(ClusterFile venue) {
        return venue.path().toAbsolutePath().resolveSibling(DIRECTORY_NAME);
    }

    /** Writes the nodes of {@code plan}, whose gateways must be as many as the venue's, with the venue's settings, and returns the path of cluster.toml. */
    public static Path generateFiles(ClusterFile venue, ClusterPlan plan) {
        Path configPath = ClusterGenerator.generateCluster(getDirectory(venue), plan);
        try {
            // The TLS tables come last, because reading them needs the files that the operator adds later.
            copyDefinitions(venue, ClusterFile.readFile(configPath));
            copySettings(venue, configPath);
        } catch (RuntimeException e) {
            // Without this file, the command can be repeated.
            IoUtil.deleteIfExists(configPath.toFile());
            throw e;
        }
        return configPath;
    }

    private static void copySettings(ClusterFile venue, Path configPath) {
        TomlDocument source = new TomlDocument(venue.path());
        TomlDocument target = new TomlDocument(configPath);
        if (!venue.config().metricsBindHost().equals(ClusterConfig.LOOPBACK_HOST)) {
            target = target.setLiteral(
                    target.getRootTable(ClusterFile.ROOT_KEYS, ClusterFile.TABLE_NAMES),
                    "metrics_bind_host",
                    '"' + venue.config().metricsBindHost() + '"',
                    "cluster_id");
        }
        target.appendText(ClusterFile.TABLE_NAMES.stream()
                        .filter(name -> !NODE_TABLE_NAMES.contains(name))
                        .map(source::formatTable)
                        .collect(Collectors.joining()))
                .writeFile();
    }

    /** Replaces the standby's CSV files by the venue's. Each broker keeps the IDs of its gateways, and gets their spare addresses. */
    public static void copyDefinitions(ClusterFile venue, ClusterFile standby) {
        copyFile(venue.sessionsPath(), standby.sessionsPath());
        copyFile(venue.instrumentsPath(), standby.instrumentsPath());
        for (String name : List.of(
                FirmsFile.FILE_NAME,
                CalendarFile.FILE_NAME,
                SubscribersFile.FILE_NAME,
                RestrictionsFile.FILE_NAME,
                RevisionFile.FILE_NAME)) {
            copyFile(venue.path().resolveSibling(name), standby.path().resolveSibling(name));
        }
        List<NodeId> retiredGateways = standby.config().listNodes(NodeId.Kind.GATEWAY).stream()
                .filter(node -> venue.config().gateways().get(node.index()).isRetired())
                .toList();
        if (!retiredGateways.isEmpty()) {
            standby.retireNodes(retiredGateways, /* generation= */ 0, () -> {});
        }
        if (!standby.config().learners().isEmpty()
                && FileStatus.isPresent(venue.path().resolveSibling(FeedsFile.FILE_NAME))) {
            copyFile(
                    venue.path().resolveSibling(FeedsFile.FILE_NAME),
                    standby.path().resolveSibling(FeedsFile.FILE_NAME));
            FeedsFile.updateFeeds(standby);
        }
        // The file holds passwords, so an operator may keep it elsewhere.
        if (!FileStatus.isPresent(venue.getBrokersPath())) {
            IoUtil.deleteIfExists(standby.getBrokersPath().toFile());
            return;
        }
        List<GatewayConfig> gateways = venue.config().gateways();
        List<GatewayConfig> spareGateways = standby.config().gateways();
        BrokersFile.writeBrokers(
                standby.getBrokersPath(),
                venue.readBrokers().stream()
                        .map(broker -> {
                            int primaryIndex = broker.findPrimaryIndex(gateways).orElseThrow();
                            return broker.withPrimary(spareGateways, primaryIndex)
                                    .withBackup(spareGateways.get(
                                            broker.findBackupIndex(gateways).orElse(primaryIndex)));
                        })
                        .toList());
    }

    private static void copyFile(Path source, Path target) {
        try {
            if (FileStatus.isPresent(source)) {
                Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
            } else {
                Files.deleteIfExists(target);
            }
        } catch (IOException e) {
            throw new ConfigException(target, e);
        }
    }
}
