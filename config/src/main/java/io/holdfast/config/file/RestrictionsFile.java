package io.holdfast.config.file;

import io.holdfast.platform.FileStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The format of definitions.restrictions: one line for each row that a command has halted or disabled in this directory. */
public record RestrictionsFile(Path path) {
    static final String FILE_NAME = "definitions.restrictions";

    public static RestrictionsFile ofSibling(Path siblingFile) {
        return new RestrictionsFile(siblingFile.toAbsolutePath().resolveSibling(FILE_NAME));
    }

    /** Returns lines such as {@code instrument ABC}, and none if the file is absent. */
    public Set<String> readRows() {
        String text = FileStatus.isPresent(path) ? TextFiles.readText(path) : "";
        return text.lines().collect(Collectors.toCollection(TreeSet::new));
    }

    /** Adds or removes {@code rows}, unless the directory is read-only. */
    public void setRestricted(Collection<String> rows, boolean isRestricted) {
        Set<String> restrictedRows = readRows();
        boolean isChanged = isRestricted ? restrictedRows.addAll(rows) : restrictedRows.removeAll(Set.copyOf(rows));
        if (isChanged && Files.isWritable(path.resolveSibling(""))) {
            String text = restrictedRows.stream().map(row -> row + "\n").collect(Collectors.joining());
            TextFiles.writeText(path, text, TextFiles.Access.EVERYONE);
        }
    }
}
