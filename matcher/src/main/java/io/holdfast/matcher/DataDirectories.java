package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.NodeId;

/** Prepares the data directories of a brand-new or a restored cluster. */
public final class DataDirectories {
    /** Without it, a partial copy would pass for the empty directory of a replacement. */
    private static final String RESTORE_MARKER_FILE = "restore.incomplete";

    private DataDirectories() {}

    /** Formats a matcher's directory whose state is {@code snapshot}, with the files that {@code copyFiles} makes durable. */
    public static void restoreDirectory(
            ClusterConfig config, NodeId matcher, Disk disk, long formatId, Snapshot snapshot, Runnable copyFiles) {
        try (DiskFile marker = disk.openFile(RESTORE_MARKER_FILE)) {
            marker.sync();
        }
        disk.syncDirectory("");
        config.getDataDirectory(disk, matcher).format(formatId, () -> {
            copyFiles.run();
            LogDirectory.restoreSnapshot(disk, snapshot);
        });
        disk.deleteFile(RESTORE_MARKER_FILE);
        disk.syncDirectory("");
    }

    static void requireNoPartialRestore(Disk disk) {
        if (disk.hasFile(RESTORE_MARKER_FILE)) {
            throw new DataDirectoryException("the data directory has the file " + RESTORE_MARKER_FILE
                    + ", because 'holdfast restore' did not finish; empty the directory and repeat that command");
        }
    }

    /** Only a replica's directory has content besides the identity. */
    public static void formatDirectory(ClusterConfig config, NodeId node, Disk disk, long formatId) {
        config.getDataDirectory(disk, node).format(formatId, () -> {
            if (node.isReplica()) {
                LogDirectory.format(disk);
            }
        });
    }
}
