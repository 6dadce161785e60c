package io.holdfast.platform;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A node's data directory. Paths are relative, with '/' separators; parent directories are created as needed. Calls
 * block, so after start-up they belong in a {@link Worker.Task}. Failures throw {@link java.io.UncheckedIOException}.
 */
public interface Disk {
    /** Opens {@code path} for buffered I/O, and creates it if it is missing. */
    DiskFile openFile(String path);

    /**
     * Opens {@code path} for I/O that bypasses the page cache where the file system allows it. Positions, lengths and
     * buffer addresses must be multiples of {@link DiskFile#BLOCK_SIZE}.
     */
    DiskFile openDirectFile(String path);

    /** Returns false only if the file system says that there is no such file. A failed stat throws. */
    boolean hasFile(String path);

    /** Returns the sorted file names in {@code directory}, or none if it is missing. */
    List<String> listFiles(String directory);

    /** Atomically replaces {@code targetPath}. */
    void renameFile(String sourcePath, String targetPath);

    /** Deletes {@code path} if it exists. A file that is still open may lose its content. */
    void deleteFile(String path);

    /** Makes the creations, renames and deletions in {@code directory} durable. "" is the data directory itself. */
    void syncDirectory(String directory);

    /** Returns the bytes that this process can still write to the file system. */
    long getUsableBytes();

    /** Returns the bytes that this data directory takes from the file system. */
    long getUsedBytes();

    /** Makes later reads come from the device. After a failed fsync, the page cache holds data that the device lacks. */
    void dropPageCache();

    /** Tells whether the content of {@code path} also has another name, such as a backup's hard link. */
    default boolean isShared(String path) {
        return false;
    }

    /** Returns when {@code path} was created, which a copy of the file does not preserve, or 0 if that is unknown. */
    default long getCreationTimeNs(String path) {
        return 0;
    }

    /** Throws if {@code path} is missing. */
    default void requireFile(String path) {
        if (!hasFile(path)) {
            throw new UncheckedIOException(path + " is missing", new NoSuchFileException(path));
        }
    }

    /** Like {@link #openDirectFile}, but a missing file is a failure and is not created. */
    default DiskFile openExistingDirectFile(String path) {
        requireFile(path);
        return openDirectFile(path);
    }
}
