package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.NodeId;

/** Prepares the data directories of a brand-new cluster. */
public final class DataDirectories {
    private DataDirectories() {}

    /** Only a matcher's directory has content besides the identity. */
    public static void formatDirectory(ClusterConfig config, NodeId node, Disk disk, long formatId) {
        config.getDataDirectory(disk, node).format(formatId, () -> {
            if (node.kind() == NodeId.Kind.MATCHER) {
                LogDirectory.format(disk);
            }
        });
    }
}
