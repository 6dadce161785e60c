package io.holdfast.control.operator;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.RevisionFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The revisions of the definitions that a command has read. The cluster applies its change only at the same revision.
 *
 * @param leader must also serve the command's listings, so that they are no older than its revision
 * @param fileRevision the last one that the CSV files include; above the cluster's after a loss of data
 */
public record DefinitionRevision(NodeStatus leader, Path filePath, long fileRevision, long readTimeMs) {
    public static DefinitionRevision readRevision(ClusterFile file, NodeStatus leader) {
        Path filePath = file.path().toAbsolutePath().resolveSibling(RevisionFile.FILE_NAME);
        return new DefinitionRevision(
                leader, filePath, RevisionFile.readRevision(filePath), System.currentTimeMillis());
    }

    long getClusterRevision() {
        return leader.definitionRevision();
    }

    /**
     * The clock puts it above the revisions that a loss of data has undone, which a copy of the files may have. The step of 2 passes
     * a copy that {@link #saveAfterRowEdit} has left ahead.
     */
    long getNextRevision() {
        return Math.max(readTimeMs, Math.max(fileRevision, getClusterRevision()) + 2);
    }

    /** Tells whether the files include changes that the cluster has lost. */
    boolean areFilesAhead() {
        return fileRevision > getClusterRevision();
    }

    /** A command before cluster version 4 leaves no revision that would show the files to be ahead. */
    boolean mayFilesBeAhead() {
        return areFilesAhead() || (getClusterRevision() == 0 && leader.hasSuspensionNote());
    }

    DefinitionRevision withLeader(NodeStatus newLeader) {
        return new DefinitionRevision(newLeader, filePath, fileRevision, readTimeMs);
    }

    /** Tells whether a command has changed the cluster and not these files. */
    boolean areFilesStale() {
        return fileRevision < getClusterRevision();
    }

    /** The commit of one row restores no lost change of another, so files that were ahead stay ahead. */
    void saveAfterRowEdit() {
        if (!areFilesStale()) {
            saveFileRevision(getNextRevision() + (mayFilesBeAhead() ? 1 : 0));
        }
    }

    /** Records that the files include every change through {@code revision}. */
    void saveFileRevision(long revision) {
        if (revision > fileRevision && Files.isWritable(filePath.resolveSibling(""))) {
            RevisionFile.writeRevision(filePath, revision);
        }
    }
}
