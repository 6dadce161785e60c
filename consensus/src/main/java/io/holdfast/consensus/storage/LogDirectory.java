package io.holdfast.consensus.storage;

import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.Disk;
import org.slf4j.LoggerFactory;

/** Prepares the log of a new cluster's member, so that an absent log always means loss. Every method blocks. */
public final class LogDirectory {
    private LogDirectory() {}

    /**
     * Writes an empty log.
     *
     * @throws DataDirectoryException if {@code disk} holds a log or a state that has been used
     */
    public static void format(Disk disk) {
        if (isUsed(disk)) {
            throw new DataDirectoryException("the data directory already holds files in " + CheckpointFile.DIRECTORY
                    + "/ or " + StateMachine.STATE_DIRECTORY + "/");
        }
        new CheckpointFile(disk).write(Checkpoint.ofUnusedLog(false));
    }

    /** Writes an empty log that follows {@code snapshot}. It counts as having lost entries, so it elects nobody unforced. */
    public static void restoreSnapshot(Disk disk, Snapshot snapshot) {
        HardState hardState = new HardState(snapshot.term(), HardState.NO_VOTE, /* isReplacement= */ true);
        new CheckpointFile(disk)
                .write(new Checkpoint(0, 0, 0, snapshot.index(), snapshot.term(), hardState, snapshot, 0));
    }

    /** Completes a formatted data directory of version 1, which had no log until its first start. */
    public static void migrateFormatted(Disk disk) {
        if (!isUsed(disk) && !disk.hasFile(CheckpointFile.PATH)) {
            LoggerFactory.getLogger(LogDirectory.class)
                    .warn(
                            "This data directory of format version 1 has no {}/, so it counts as never started",
                            CheckpointFile.DIRECTORY);
            format(disk);
        }
    }

    private static boolean isUsed(Disk disk) {
        return !SegmentFiles.listNumbers(disk).isEmpty()
                || !disk.listFiles(StateMachine.STATE_DIRECTORY).isEmpty();
    }
}
