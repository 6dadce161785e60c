package io.holdfast.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.config.Fingerprints;
import io.holdfast.control.CommandException;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileStatus;
import io.holdfast.records.DayCatalog;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The files of one backup, at the paths that they have in a data directory. The list of checksums is written last. */
final class BackupDirectory {
    /** It is not restored, and a backup of an earlier release has none. */
    static final String CATALOG_PATH = ArchiveFile.DIRECTORY + "/" + DayCatalog.FILE_NAME;

    /** In the format of {@code sha256sum}. */
    private static final String CHECKSUMS_FILE = "SHA256SUMS";

    private static final Pattern CHECKSUM_LINE = Pattern.compile("([0-9a-f]{64})  ((?:\\w+/)?\\w[\\w.-]*)");

    private final Path directory;

    BackupDirectory(Path directory) {
        this.directory = directory;
    }

    /** Refuses a {@code disk} with content, which a backup or a restore must not mix with its own. */
    static void requireEmpty(Disk disk, Path path) {
        if (disk.getUsedBytes() > 0) {
            throw new IllegalArgumentException(path + " is not empty");
        }
    }

    /** Completes the backup. {@code checksumsByPath} has the files that {@code manifest} lists. */
    void finishBackup(Disk disk, BackupManifest manifest, Map<String, String> checksumsByPath) throws IOException {
        Map<String, String> checksums = new TreeMap<>(checksumsByPath);
        writeFile(disk, BackupManifest.FILE_NAME, manifest.encodeJson());
        checksums.put(BackupManifest.FILE_NAME, computeChecksum(directory.resolve(BackupManifest.FILE_NAME)));
        syncDirectories(disk, checksums.keySet());
        StringBuilder lines = new StringBuilder();
        checksums.forEach((path, checksum) ->
                lines.append(checksum).append("  ").append(path).append('\n'));
        writeFile(disk, CHECKSUMS_FILE, lines.toString().getBytes(UTF_8));
        disk.syncDirectory("");
    }

    /** Reads every file, and throws unless the backup is complete and unchanged. */
    BackupManifest verifyFiles() throws IOException {
        Map<String, String> checksums = readChecksums();
        verifyFile(directory, BackupManifest.FILE_NAME, checksums);
        BackupManifest manifest = BackupManifest.readFile(directory.resolve(BackupManifest.FILE_NAME));
        for (String path : manifest.listPaths()) {
            verifyFile(directory, path, checksums);
        }
        if (checksums.containsKey(CATALOG_PATH)) {
            verifyFile(directory, CATALOG_PATH, checksums);
        }
        return manifest;
    }

    /** Copies the files of {@code manifest} durably to {@code disk}, which lies at {@code dataDirectory}. */
    void copyFiles(BackupManifest manifest, Disk disk, Path dataDirectory) {
        try {
            Map<String, String> checksums = readChecksums();
            for (String path : manifest.listPaths()) {
                // The disk creates the file, with its permissions.
                try (DiskFile file = disk.openFile(path);
                        OutputStream copy = Files.newOutputStream(dataDirectory.resolve(path))) {
                    Files.copy(directory.resolve(path), copy);
                    file.sync();
                }
                verifyFile(dataDirectory, path, checksums);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + directory + " to " + dataDirectory + ": " + e, e);
        }
        syncDirectories(disk, manifest.listPaths());
    }

    static String computeChecksum(Path file) throws IOException {
        try (DigestInputStream input = new DigestInputStream(Files.newInputStream(file), Fingerprints.createDigest())) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }

    private Map<String, String> readChecksums() throws IOException {
        Path file = directory.resolve(CHECKSUMS_FILE);
        if (!FileStatus.isRegularFile(file)) {
            throw new CommandException(directory + " is no complete backup: it lacks " + CHECKSUMS_FILE);
        }
        Map<String, String> checksums = new HashMap<>();
        CHECKSUM_LINE
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                .results()
                .forEach(line -> checksums.put(line.group(2), line.group(1)));
        return checksums;
    }

    private static void verifyFile(Path root, String path, Map<String, String> checksums) throws IOException {
        Path file = root.resolve(path);
        if (!checksums.containsKey(path)
                || !FileStatus.isRegularFile(file)
                || !computeChecksum(file).equals(checksums.get(path))) {
            throw new CommandException(file + " is missing, or does not match " + CHECKSUMS_FILE);
        }
    }

    private static void writeFile(Disk disk, String path, byte[] content) {
        try (DiskFile file = disk.openFile(path)) {
            file.write(ByteBuffer.wrap(content), 0);
            file.sync();
        }
    }

    private static void syncDirectories(Disk disk, Collection<String> paths) {
        paths.stream()
                .map(path -> path.substring(0, path.lastIndexOf('/') + 1))
                .distinct()
                .forEach(disk::syncDirectory);
    }
}
