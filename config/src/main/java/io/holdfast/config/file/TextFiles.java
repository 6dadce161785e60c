package io.holdfast.config.file;

import io.holdfast.config.ConfigException;
import io.holdfast.config.Secret;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FileStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and atomically writes whole UTF-8 files. */
public final class TextFiles {
    private static final int MAX_FILE_SIZE_MIB = 64;
    private static final int MAX_FILE_SIZE_BYTES = MAX_FILE_SIZE_MIB * 1024 * 1024;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Who may read a new file. */
    public enum Access {
        OWNER("rw-------"),
        EVERYONE("rw-r--r--");

        private final String permissions;

        Access(String permissions) {
            this.permissions = permissions;
        }
    }

    private TextFiles() {}

    /** Returns the text of {@code file} without a byte-order mark. */
    static String readText(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] bytes = input.readNBytes(MAX_FILE_SIZE_BYTES + 1);
            if (bytes.length > MAX_FILE_SIZE_BYTES) {
                throw new ConfigException(file, "is larger than the limit of " + MAX_FILE_SIZE_MIB + " MiB");
            }
            String text = new String(bytes, StandardCharsets.UTF_8);
            if (text.indexOf('\0') >= 0) {
                throw new ConfigException(file, 1, "is not UTF-8 text; save it with the encoding UTF-8");
            }
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    static Secret readSecret(Path file) {
        return new Secret(readText(file).strip());
    }

    /** Replaces {@code file}, or the target of that link, durably and in one step. It keeps its access rights. */
    public static void writeText(Path file, String text, Access access) {
        try {
            boolean isPresent = FileStatus.isPresent(file);
            Path target = isPresent ? file.toRealPath() : file.toAbsolutePath();
            Path directory = target.resolveSibling("");
            // A temporary file starts as owner-only, so a secret is never readable by others.
            Path temporaryFile = Files.createTempFile(directory, ".holdfast", ".tmp");
            try {
                Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
                if (isPresent) {
                    copyAccessRights(target, temporaryFile);
                } else {
                    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(access.permissions));
                }
                Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            FileDisk.forceDirectory(directory);
        } catch (IOException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Gives {@code target} the read and write permissions of {@code source}, and its group and owner if this user may. */
    public static void copyAccessRights(Path source, Path target) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        view.setPermissions(PosixFilePermissions.fromString(
                PosixFilePermissions.toString(attributes.permissions()).replace('x', '-')));
        try {
            view.setGroup(attributes.group());
            view.setOwner(attributes.owner());
        } catch (FileSystemException e) {
            // Only root may give a file to another user, and the others must still be able to replace one.
        }
    }
}
