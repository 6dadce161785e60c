package io.holdfast.cli.backup;

import io.holdfast.config.file.RevisionFile;
import java.nio.file.Path;

/** The last log entry of the state that a promotion has copied to the spare matchers of the standby in {@code directory}. */
record CopiedIndexFile(Path directory) {
    private static final String FILE_NAME = "promotion.index";

    /** Returns 0 after a promotion by a release that wrote no such file. */
    long readIndex() {
        return RevisionFile.readRevision(directory.resolve(FILE_NAME));
    }

    void writeIndex(long logIndex) {
        RevisionFile.writeRevision(directory.resolve(FILE_NAME), logIndex);
    }
}
