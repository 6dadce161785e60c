package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.Disk;
import io.holdfast.platform.NodeId;

/** Prepares the data directories of a brand-new or a restored cluster. */
public final class DataDirectories {
    private DataDirectories() {}

    /** Formats a matcher's directory whose state is {@code snapshot}, with the files that {@code copyFiles} makes durable. */
    public static void restoreDirectory(
            ClusterConfig config, NodeId matcher, Disk disk, long formatId, Snapshot snapshot, Runnable copyFiles) {
        config.getDataDirectory(disk, matcher).format(formatId, () -> {
            copyFiles.run();
            LogDirectory.restoreSnapshot(disk, snapshot);
        });
    }

    /** Only a matcher's directory has content besides the identity. */
    public static void formatDirectory(ClusterConfig config, NodeId node, Disk disk, long formatId) {
        config.getDataDirectory(disk, node).format(formatId, () -> {
            if (node.kind() == NodeId.Kind.MATCHER) {
                LogDirectory.format(disk);
            }
        });
    }
}
