package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import io.holdfast.platform.FileStatus;
import java.nio.file.Path;

/** The format of definitions.revision: the last revision of the cluster's definitions that the CSV files include. */
public final class RevisionFile {
    public static final String FILE_NAME = "definitions.revision";

    private RevisionFile() {}

    /** Returns 0, the revision of a new cluster, if the file is absent. */
    public static long readRevision(Path file) {
        String text = FileStatus.isPresent(file) ? TextFiles.readText(file).strip() : "0";
        if (!text.matches("[0-9]{1,18}")) {
            throw new ConfigException(file, 1, "is no revision number; delete the file");
        }
        return Long.parseLong(text);
    }

    public static void writeRevision(Path file, long revision) {
        TextFiles.writeText(file, revision + "\n", TextFiles.Access.EVERYONE);
    }
}
