package io.holdfast.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The identity file, which ties a data directory to one cluster, one node and one format version. */
public final class DataDirectory {
    public static final String IDENTITY_FILE = "identity";

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_IDENTITY_BYTES = 1024;
    private static final Pattern VERSION_PATTERN = Pattern.compile("format_version=(\\d{1,9})\n");
    private static final Pattern FIELDS_PATTERN =
            Pattern.compile("cluster_id=(.+)\nnode=(.+)\norigin=(FORMATTED|REPLACEMENT)\n");

    /** How a data directory came to exist. It never changes afterwards. */
    public enum Origin {
        /** An operator formatted it for a brand-new cluster: the node had no earlier disk. */
        FORMATTED,
        /** The node started on an unformatted directory: whatever an earlier disk held is lost. */
        REPLACEMENT
    }

    private DataDirectory() {}

    public static boolean hasIdentity(Disk disk) {
        return disk.hasFile(IDENTITY_FILE);
    }

    /**
     * Prepares {@code disk} for a brand-new cluster.
     *
     * @throws DataDirectoryException if it already has an identity
     */
    public static void format(Disk disk, String clusterId, NodeId nodeId) {
        if (hasIdentity(disk)) {
            throw new DataDirectoryException("the data directory of " + nodeId + " is already formatted");
        }
        writeIdentity(disk, clusterId, nodeId, Origin.FORMATTED);
    }

    /**
     * Checks the identity of {@code disk} at start-up, and marks an unformatted one as a replacement.
     *
     * @throws DataDirectoryException if it belongs to another cluster or node, or has an unknown format version
     */
    public static Origin open(Disk disk, String clusterId, NodeId nodeId) {
        if (!hasIdentity(disk)) {
            writeIdentity(disk, clusterId, nodeId, Origin.REPLACEMENT);
            return Origin.REPLACEMENT;
        }
        Matcher fields = parseIdentity(readIdentity(disk));
        requireEqual("belongs to cluster", fields.group(1), clusterId);
        requireEqual("belongs to node", fields.group(2), nodeId.toString());
        return Origin.valueOf(fields.group(3));
    }

    private static Matcher parseIdentity(String text) {
        Matcher version = VERSION_PATTERN.matcher(text);
        if (version.lookingAt()) {
            requireEqual("has format version", version.group(1), Integer.toString(FORMAT_VERSION));
            Matcher fields = FIELDS_PATTERN.matcher(text.substring(version.end()));
            if (fields.matches()) {
                return fields;
            }
        }
        throw new DataDirectoryException("the file '" + IDENTITY_FILE + "' in the data directory is corrupt; "
                + "empty the directory to start the node as a replacement");
    }

    private static void requireEqual(String property, String actual, String expected) {
        if (!actual.equals(expected)) {
            throw new DataDirectoryException(
                    "the data directory " + property + " " + actual + ", expected " + expected);
        }
    }

    private static String readIdentity(Disk disk) {
        try (DiskFile file = disk.openFile(IDENTITY_FILE)) {
            byte[] bytes = new byte[MAX_IDENTITY_BYTES];
            return new String(bytes, 0, file.read(ByteBuffer.wrap(bytes), 0), UTF_8);
        }
    }

    private static void writeIdentity(Disk disk, String clusterId, NodeId nodeId, Origin origin) {
        String text = "format_version=" + FORMAT_VERSION + "\ncluster_id=" + clusterId + "\nnode=" + nodeId
                + "\norigin=" + origin + "\n";
        String temporaryPath = IDENTITY_FILE + ".tmp";
        try (DiskFile file = disk.openFile(temporaryPath)) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), 0);
            file.sync();
        }
        disk.renameFile(temporaryPath, IDENTITY_FILE);
        disk.syncDirectory("");
    }
}
