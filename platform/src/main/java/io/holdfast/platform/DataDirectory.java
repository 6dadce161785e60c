package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties a data directory to one cluster, its size, one node and its generation, in an identity file that is kept twice. */
public final class DataDirectory {
    public static final String IDENTITY_FILE = "identity";
    public static final String IDENTITY_COPY_FILE = "identity.copy";

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final int MAX_IDENTITY_BYTES = 1024;

    /** How a data directory came to exist. It never changes afterwards. */
    public enum Origin {
        /** An operator formatted it for a brand-new cluster: the node had no earlier disk. */
        FORMATTED,
        /** The node started on an unformatted directory: whatever an earlier disk held is lost. */
        REPLACEMENT
    }

    private final Disk disk;
    private final String clusterId;
    private final int matcherCount;
    private final NodeId nodeId;
    private Origin origin = Origin.REPLACEMENT;
    private FormatIds formatIds;
    private Generations generations;
    private @Nullable UncheckedIOException readFailure;

    /** The arguments after {@code disk} are what the node's configuration says. */
    public DataDirectory(Disk disk, String clusterId, int matcherCount, NodeId nodeId, Generations generations) {
        this.generations = generations;
        this.disk = disk;
        this.clusterId = clusterId;
        this.matcherCount = matcherCount;
        this.nodeId = nodeId;
        formatIds = FormatIds.ofUnknown(matcherCount);
    }

    /**
     * Prepares the directory for a brand-new cluster. The identity comes last, so it proves that {@code writeContent} ran.
     *
     * @param formatId from {@link FormatIds#generateId}
     * @throws DataDirectoryException if it already has an identity
     */
    public void format(long formatId, Runnable writeContent) {
        if (hasIdentity()) {
            throw new DataDirectoryException("the data directory of " + nodeId + " is already formatted");
        }
        writeContent.run();
        origin = Origin.FORMATTED;
        updateIdentity(FormatIds.ofFormattedNode(matcherCount, nodeId, formatId), generations);
    }

    /**
     * Checks and repairs the identity at start-up, and marks an unformatted directory as a replacement.
     *
     * @param migrateFormatted adds what {@link #format} did not write in format version 1; a crash may repeat it
     * @throws DataDirectoryException if the identity contradicts the configuration, or has no intact copy
     * @throws UnsupportedVersionException if a later release wrote it
     */
    public Origin open(Runnable migrateFormatted) {
        if (nodeId.kind() == NodeId.Kind.MATCHER
                && Generations.isRetirement(generations.getGeneration(nodeId.index()))) {
            throw new DataDirectoryException(describeReplacement(nodeId, generations, generations));
        }
        disk.dropPageCache();
        if (hasIdentity()) {
            Identity identity = readIdentity();
            requireEqual("belongs to cluster", identity.clusterId(), clusterId);
            requireEqual("belongs to node", identity.nodeName(), nodeId.toString());
            origin = identity.origin();
            Generations configured = generations;
            generations = identity.generations().mergeWith(configured);
            // A replacement that has joined no cluster has only ever been told its size and its generation.
            if (isUnboundReplacement(identity)) {
                writeIdentity();
                return origin;
            }
            if (configured.isReplaced(nodeId, identity.generations())) {
                throw new DataDirectoryException(describeReplacement(nodeId, identity.generations(), configured));
            }
            if (identity.matcherCount() != 0) {
                requireMatcherCount(identity.matcherCount());
            } else if (origin == Origin.FORMATTED) {
                migrateFormatted.run();
            }
            formatIds = identity.matcherCount() == 0 ? FormatIds.ofLegacyCluster(matcherCount) : identity.formatIds();
        }
        writeIdentity();
        return origin;
    }

    public FormatIds getFormatIds() {
        return formatIds;
    }

    public Generations getGenerations() {
        return generations;
    }

    /** Tells an operator why {@code matcher}, which holds {@code own}, must not run. */
    public static String describeReplacement(NodeId matcher, Generations own, Generations latest) {
        if (Generations.isRetirement(latest.getGeneration(matcher.index()))) {
            return "`holdfast retire-site` has fenced this " + matcher
                    + ". Leave it stopped, or run `holdfast replace-matcher` and start it on an empty data directory";
        }
        return "`holdfast replace-matcher` has fenced this " + matcher + ": it has generation "
                + own.getGeneration(matcher.index()) + ", and its replacement has "
                + latest.getGeneration(matcher.index())
                + ". Leave it stopped. Start the replacement on an empty data directory, with the cluster.toml that the command wrote";
    }

    /** Rewrites both copies of the identity. It blocks. */
    public void updateIdentity(FormatIds newIds, Generations newGenerations) {
        generations = newGenerations;
        formatIds = newIds;
        writeIdentity();
    }

    /**
     * Tells whether {@code directory} may have been formatted, or its node may have joined a cluster as a replacement. It takes no
     * lock, so the node may be running.
     */
    public static boolean isBoundToCluster(Path directory) {
        return Stream.of(IDENTITY_FILE, IDENTITY_COPY_FILE)
                .map(directory::resolve)
                .filter(FileStatus::isPresent)
                .anyMatch(file -> !isUnboundReplacement(file));
    }

    private static boolean isUnboundReplacement(Path identityFile) {
        try {
            Identity identity = Identity.parseText(new String(Files.readAllBytes(identityFile), UTF_8));
            return identity != null && isUnboundReplacement(identity);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + identityFile + ": " + e, e);
        }
    }

    private static boolean isUnboundReplacement(Identity identity) {
        return identity.origin() == Origin.REPLACEMENT
                && identity.matcherCount() != 0
                && identity.formatIds().isUnknown();
    }

    private boolean hasIdentity() {
        return disk.hasFile(IDENTITY_FILE) || disk.hasFile(IDENTITY_COPY_FILE);
    }

    private Identity readIdentity() {
        String text = readText(IDENTITY_FILE);
        Identity identity = Identity.parseText(text);
        if (identity != null) {
            return identity;
        }
        String copyText = readText(IDENTITY_COPY_FILE);
        Identity copy = Identity.parseText(copyText);
        // If only the version's digit differs from the intact copy, the checksum shows that no release wrote it.
        if (copy == null
                || !text.replaceFirst("\\d", Integer.toString(copy.getVersion()))
                        .equals(copyText)) {
            Identity.findLaterVersion(text).ifPresent(version -> {
                throw new UnsupportedVersionException(
                        "the file " + IDENTITY_FILE, version, Identity.FIRST_VERSION, Identity.VERSION);
            });
        }
        if (copy == null && readFailure != null) {
            // The error may be transient, so it proves no damage.
            throw readFailure;
        }
        if (copy == null) {
            throw new DataDirectoryException("the files " + IDENTITY_FILE + " and " + IDENTITY_COPY_FILE
                    + " in the data directory are damaged or missing; remove both to start the node as a replacement");
        }
        LOG.warn("the file {} is damaged or missing, and is restored from {}", IDENTITY_FILE, IDENTITY_COPY_FILE);
        return copy;
    }

    private void requireMatcherCount(int storedCount) {
        if (storedCount != matcherCount) {
            throw new DataDirectoryException("the data directory belongs to a cluster with a matcher count of "
                    + storedCount + ", but cluster.toml lists " + matcherCount
                    + "; the matchers of a cluster are fixed, so restore the list");
        }
    }

    private static void requireEqual(String property, String actual, String expected) {
        if (!actual.equals(expected)) {
            throw new DataDirectoryException(
                    "the data directory " + property + " " + actual + ", expected " + expected);
        }
    }

    /** Returns no text for a missing or unreadable file. */
    private String readText(String path) {
        if (!disk.hasFile(path)) {
            return "";
        }
        try (DiskFile file = disk.openFile(path)) {
            byte[] bytes = new byte[MAX_IDENTITY_BYTES];
            return new String(bytes, 0, file.read(ByteBuffer.wrap(bytes), 0), UTF_8);
        } catch (UncheckedIOException e) {
            LOG.warn("the file {} is unreadable: {}", path, e.getMessage());
            readFailure = e;
            return "";
        }
    }

    /** Replaces each copy that differs. */
    private void writeIdentity() {
        String text =
                new Identity(clusterId, nodeId.toString(), origin, matcherCount, formatIds, generations).formatText();
        for (String path : List.of(IDENTITY_FILE, IDENTITY_COPY_FILE)) {
            if (readText(path).equals(text)) {
                continue;
            }
            String temporaryPath = path + ".tmp";
            try (DiskFile file = disk.openFile(temporaryPath)) {
                file.truncate(0);
                file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), 0);
                file.sync();
            }
            disk.renameFile(temporaryPath, path);
            disk.syncDirectory("");
        }
    }
}
