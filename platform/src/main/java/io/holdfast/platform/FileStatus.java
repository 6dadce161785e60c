package io.holdfast.platform;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces {@code Files.exists} and its relatives, which return false after any error. Here only the file system's answer
 * that a path is absent gives false, and every other failure throws {@link UncheckedIOException}.
 */
public final class FileStatus {
    private FileStatus() {}

    public static boolean isPresent(Path path) {
        return readAttributes(path).isPresent();
    }

    public static boolean isRegularFile(Path path, LinkOption... options) {
        return readAttributes(path, options)
                .filter(BasicFileAttributes::isRegularFile)
                .isPresent();
    }

    public static boolean isDirectory(Path path) {
        return readAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    /** Visits the files below {@code root}, except those that are deleted meanwhile or closed to this user, as lost+found is. */
    static void visitFiles(Path root, FileSizeConsumer consumer) throws IOException {
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                // The walk falls back to a symbolic link's own attributes if the stat of its target fails.
                if (!attributes.isSymbolicLink() || isPresent(file)) {
                    consumer.onFile(file, attributes.size());
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException || failure instanceof AccessDeniedException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
    }

    private static Optional<BasicFileAttributes> readAttributes(Path path, LinkOption... options) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw FileDisk.describeFailure("stat", path, e);
        }
    }

    interface FileSizeConsumer {
        void onFile(Path file, long size) throws IOException;
    }
}
