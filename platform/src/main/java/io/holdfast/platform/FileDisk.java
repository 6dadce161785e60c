package io.holdfast.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory on the file system, with owner-only files and an exclusive lock. Thread-safe. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final String LOCK_FILE = ".lock";
    private static final String PROBE_FILE = ".direct-io-probe";
    private static final String MOVED_FILE = "move.tmp";
    private static final int LOCK_ATTEMPT_COUNT = 100;
    private static final long LOCK_RETRY_DELAY_NS = 20_000_000;
    private static final FileAttribute<?> FILE_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    private static final FileAttribute<?> DIRECTORY_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private static final Set<OpenOption> BUFFERED_OPTIONS = Set.of(CREATE, READ, WRITE);

    /** EINVAL and EOPNOTSUPP. Any other failure of the probe is an I/O error, and says nothing about direct I/O. */
    private static final Set<String> UNSUPPORTED_REASONS = Set.of("Invalid argument", "Operation not supported");

    private final Path root;
    private final FileStore fileStore;
    private final FileChannel lockChannel;
    private final FileReclaimer reclaimer = new FileReclaimer(this::getUsableBytes);
    private final Set<ChannelFile> openFiles = ConcurrentHashMap.newKeySet();
    private @Nullable Set<OpenOption> directOptions;

    /** Creates {@code dataDirectory} if it is missing, and locks it until {@link #close}. */
    public FileDisk(Path dataDirectory) {
        root = dataDirectory.toAbsolutePath().normalize();
        try {
            createDirectory(root);
            fileStore = Files.getFileStore(root);
            lockChannel = FileChannel.open(root.resolve(LOCK_FILE), Set.of(CREATE, WRITE), FILE_MODE);
            if (!acquireLock(lockChannel)) {
                lockChannel.close();
                throw new DataDirectoryException("data directory " + root + " is in use by another process");
            }
        } catch (IOException e) {
            throw describeFailure("open data directory", root, e);
        }
    }

    @Override
    public DiskFile openFile(String path) {
        Path file = resolvePath(path);
        try {
            return openChannelFile(file, BUFFERED_OPTIONS);
        } catch (IOException e) {
            throw describeFailure("open", file, e);
        }
    }

    @Override
    public DiskFile openDirectFile(String path) {
        Path file = resolvePath(path);
        try {
            return openChannelFile(file, getDirectOptions());
        } catch (IOException e) {
            throw describeFailure("open", file, e);
        }
    }

    @Override
    public boolean hasFile(String path) {
        return FileStatus.isRegularFile(resolvePath(path));
    }

    @Override
    public boolean isShared(String path) {
        try {
            return FileReclaimer.isShared(resolvePath(path));
        } catch (IOException e) {
            throw describeFailure("stat", resolvePath(path), e);
        }
    }

    @Override
    public long getCreationTimeNs(String path) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(resolvePath(path), BasicFileAttributes.class);
            // The JDK substitutes the modification time on a file system that has no creation time.
            return attributes.creationTime().equals(attributes.lastModifiedTime())
                    ? 0
                    : attributes.creationTime().to(TimeUnit.NANOSECONDS);
        } catch (IOException e) {
            throw describeFailure("stat", resolvePath(path), e);
        }
    }

    @Override
    public List<String> listFiles(String directory) {
        Path path = resolvePath(directory);
        if (!FileStatus.isPresent(path)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(FileStatus::isRegularFile)
                    .map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw describeFailure("list", path, e);
        }
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) {
        Path target = resolvePath(targetPath);
        try {
            createParentDirectory(target);
            moveFile(resolvePath(sourcePath), target);
        } catch (IOException e) {
            throw describeFailure("rename " + sourcePath + " to", target, e);
        }
    }

    @Override
    public void deleteFile(String path) {
        Path file = resolvePath(path);
        try {
            reclaimer.deleteFile(file);
        } catch (IOException e) {
            throw describeFailure("delete", file, e);
        }
    }

    @Override
    public void syncDirectory(String directory) {
        Path path = resolvePath(directory);
        try {
            if (FileStatus.isPresent(path)) {
                forceDirectory(path);
            }
        } catch (IOException e) {
            throw describeFailure("sync", path, e);
        }
    }

    @Override
    public long getUsableBytes() {
        try {
            return fileStore.getUsableSpace();
        } catch (IOException e) {
            throw describeFailure("get the free space of", root, e);
        }
    }

    @Override
    public long getUsedBytes() {
        long[] usedBytes = {reclaimer.getUnfreedBytes()};
        try {
            FileStatus.visitFiles(root, (_, size) -> usedBytes[0] += size);
        } catch (IOException e) {
            throw describeFailure("sum the file sizes of", root, e);
        }
        return usedBytes[0];
    }

    @Override
    public void dropPageCache() {
        try {
            PageCache.dropDirectory(root);
        } catch (IOException e) {
            throw describeFailure("drop the page cache of", root, e);
        }
    }

    /** Closes the files that are still open, and releases the lock. */
    @Override
    public void close() {
        CloseHelper.quietCloseAll(List.copyOf(openFiles));
        reclaimer.close();
        CloseHelper.quietClose(lockChannel);
    }

    static UncheckedIOException describeFailure(String operation, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + operation + " " + path + ": " + cause, cause);
    }

    /** A subdirectory may be on another file system. Then {@code source} stays until {@code target} is durable. */
    private static void moveFile(Path source, Path target) throws IOException {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (AtomicMoveNotSupportedException e) {
            Path copy = Files.copy(source, target.resolveSibling(MOVED_FILE), StandardCopyOption.REPLACE_EXISTING);
            try (FileChannel channel = FileChannel.open(copy, WRITE)) {
                channel.force(true);
            }
            Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE);
            forceDirectory(Objects.requireNonNull(target.getParent()));
            Files.delete(source);
        }
    }

    /** Retries for 2 s, because the kernel frees a killed process's memory before it releases its locks. */
    private static boolean acquireLock(FileChannel channel) throws IOException {
        try {
            for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
                if (channel.tryLock() != null) {
                    return true;
                }
                LockSupport.parkNanos(LOCK_RETRY_DELAY_NS);
            }
            return false;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    /** Decides once, on a file of its own, so that no later error in opening a file can turn direct I/O off. */
    private synchronized Set<OpenOption> getDirectOptions() throws IOException {
        if (directOptions == null) {
            Path probe = root.resolve(PROBE_FILE);
            FileChannel.open(probe, BUFFERED_OPTIONS, FILE_MODE).close();
            directOptions = probeDirectOptions(probe, fileStore.getBlockSize());
            Files.delete(probe);
        }
        return directOptions;
    }

    private Set<OpenOption> probeDirectOptions(Path probe, long blockSize) throws IOException {
        String obstacle = "its block size is " + blockSize;
        // The JDK demands alignment to the file system's block size, which can exceed BLOCK_SIZE.
        if (DiskFile.BLOCK_SIZE % blockSize == 0) {
            try {
                Set<OpenOption> options = Set.of(CREATE, READ, WRITE, findDirectOption());
                FileChannel.open(probe, options).close();
                return options;
            } catch (FileSystemException e) {
                if (!UNSUPPORTED_REASONS.contains(String.valueOf(e.getReason()))) {
                    throw e;
                }
                obstacle = e.toString();
            } catch (UnsupportedOperationException e) {
                // The JDK reports a failed fstatvfs this way.
                throw new IOException(e.getMessage(), e);
            } catch (ReflectiveOperationException e) {
                obstacle = e.toString();
            }
        }
        LOG.warn(
                "the file system of {} has no direct I/O ({}), so writes are slower and a scrub may read the page cache",
                root,
                obstacle);
        return BUFFERED_OPTIONS;
    }

    /** Uses reflection, because javac's warning for a reference to {@code jdk.unsupported} cannot be suppressed. */
    private static OpenOption findDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    /** Syncs each new directory's parent, so that a file synced in it cannot vanish together with the directory. */
    private static void createDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !FileStatus.isDirectory(directory)) {
            createDirectory(parent);
            Files.createDirectories(directory, DIRECTORY_MODE);
            forceDirectory(parent);
        }
    }

    private static void createParentDirectory(Path file) throws IOException {
        Path parent = file.getParent();
        if (parent != null) {
            createDirectory(parent);
        }
    }

    public static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private DiskFile openChannelFile(Path file, Set<OpenOption> options) throws IOException {
        boolean isDirect = !options.equals(BUFFERED_OPTIONS);
        createParentDirectory(file);
        ChannelFile opened =
                new ChannelFile(file, FileChannel.open(file, options, FILE_MODE), isDirect, openFiles::remove);
        openFiles.add(opened);
        return opened;
    }

    /** File names can come from a peer's snapshot, so none may leave the data directory. */
    private Path resolvePath(String path) {
        Path resolved = root.resolve(path).normalize();
        if (!resolved.startsWith(root)) {
            throw new IllegalArgumentException("path " + path + " is outside the data directory " + root);
        }
        return resolved;
    }
}
