package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of the archive directory. All I/O runs on one worker, and no I/O error stops the node. */
final class ArchiveDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveDirectory.class);
    private static final String TEMPORARY_SUFFIX = ".tmp";

    /** An unfinished file leaves its size divided by this free. For a file of the expected size, that is less than the budget's last 5%. */
    private static final int RESERVE_DIVISOR = 8;

    private final Disk disk;
    private final Worker worker;
    private final NavigableMap<DayId, ArchiveFile> files = new TreeMap<>();
    private final AtomicLong readErrorCount = new AtomicLong();
    private @Nullable String failure;

    // Only the worker uses these.
    private final BlockFinder finder = new BlockFinder();
    private final AlignedBuffer output = new AlignedBuffer();

    /** Learns whether an operation has succeeded. */
    interface Completion {
        void onComplete(boolean isSuccessful);
    }

    ArchiveDirectory(Environment environment) {
        disk = environment.getDisk();
        worker = environment.createWorker("archive");
    }

    NavigableMap<DayId, ArchiveFile> getFiles() {
        return files;
    }

    long getReadErrorCount() {
        return readErrorCount.get();
    }

    /** Returns 0 if {@code day} has no file. */
    long getFileSize(DayId day) {
        ArchiveFile file = files.get(day);
        return file == null ? 0 : file.size();
    }

    /** Returns the cause of a failed operation other than a read, until the next file is complete. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Finds the complete files, makes their names durable, and deletes those that a crash has left unfinished. */
    void listFiles(Completion completion) {
        List<ArchiveFile> found = new ArrayList<>();
        Runnable list = () -> {
            for (String name : disk.listFiles(ArchiveFile.DIRECTORY)) {
                if (name.endsWith(TEMPORARY_SUFFIX)) {
                    disk.deleteFile(ArchiveFile.DIRECTORY + "/" + name);
                }
                ArchiveFile.parseName(name).ifPresent(file -> found.add(readSize(file)));
            }
            if (!found.isEmpty()) {
                createOwnerMarker();
                disk.syncDirectory(ArchiveFile.DIRECTORY);
            }
        };
        submitTask(list, () -> addFiles(found), completion);
    }

    void readBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onRead) {
        ArchiveFile file = files.get(address.day());
        if (file == null) {
            onRead.accept(Optional.empty());
        } else {
            worker.submit(new ResultTask<>(() -> findBlock(file.getPath(), address), onRead));
        }
    }

    /** Fails unless {@code expectedSize} bytes are free, because a full disk would stop the log. */
    void checkFreeSpace(long expectedSize, Completion completion) {
        Runnable check = () -> {
            if (disk.getUsableBytes() < expectedSize) {
                throw createFailure("the disk has no space for another " + expectedSize + " bytes");
            }
        };
        submitTask(check, () -> {}, completion);
    }

    /**
     * Writes the padded {@code blocks} at {@code offset} of the unfinished {@code file}, and reads them back. With
     * {@code endsFile}, the result replaces any earlier file of the day. An unfinished file that is about to fill the disk is deleted.
     */
    void writeBlocks(ArchiveFile file, long offset, byte[] blocks, boolean endsFile, Completion completion) {
        long size = offset + blocks.length;
        Runnable write = () -> {
            if (offset == 0) {
                createOwnerMarker();
            }
            String temporaryPath = file.getPath() + TEMPORARY_SUFFIX;
            if (disk.getUsableBytes() < blocks.length + size / RESERVE_DIVISOR) {
                disk.deleteFile(temporaryPath);
                throw createFailure("the disk has no space for " + file.getPath() + " of at least " + size + " bytes");
            }
            try (DiskFile temporary = disk.openDirectFile(temporaryPath)) {
                if (temporary.getSize() < offset) {
                    throw createFailure(temporaryPath + " has lost its earlier blocks");
                }
                output.writeBytes(temporary, offset, blocks);
                if (endsFile) {
                    temporary.truncate(size);
                    temporary.sync();
                }
            }
            if (!hasBytes(temporaryPath, offset, blocks)) {
                throw createFailure("offset " + offset + " of " + temporaryPath + " failed its read-back");
            }
            if (endsFile) {
                disk.renameFile(temporaryPath, file.getPath());
                finder.clearGaps(file.day());
                disk.syncDirectory(ArchiveFile.DIRECTORY);
            }
        };
        submitTask(write, endsFile ? () -> addFiles(List.of(file.withSize(size))) : () -> {}, completion);
    }

    /** A failed deletion is repeated after the next start. */
    void deleteFile(ArchiveFile file) {
        files.remove(file.day());
        Runnable delete = () -> {
            disk.deleteFile(file.getPath());
            disk.deleteFile(file.getPath() + TEMPORARY_SUFFIX);
        };
        submitTask(delete, () -> LOG.info("Deleted {}, which an operator has moved", file.getPath()), _ -> {});
    }

    private void addFiles(List<ArchiveFile> completeFiles) {
        completeFiles.forEach(file -> files.put(file.day(), file));
        failure = null;
    }

    private void createOwnerMarker() {
        disk.openFile(ArchiveFile.DIRECTORY + "/" + ArchiveFile.OWNER_MARKER_NAME)
                .close();
    }

    private ArchiveFile readSize(ArchiveFile file) {
        try (DiskFile opened = disk.openExistingDirectFile(file.getPath())) {
            return file.withSize(opened.getSize());
        }
    }

    private Optional<ArchiveBlock> findBlock(String path, BlockAddress address) {
        try (DiskFile file = disk.openExistingDirectFile(path)) {
            return finder.findBlock((target, position) -> readBytes(file, target, position), file.getSize(), address);
        } catch (UncheckedIOException e) {
            return Optional.empty();
        }
    }

    private boolean hasBytes(String path, long offset, byte[] expected) {
        try (DiskFile file = disk.openExistingDirectFile(path)) {
            DirectBuffer bytes = output.readBytes(file::read, offset, expected.length);
            return bytes.compareTo(new UnsafeBuffer(expected)) == 0;
        }
    }

    private int readBytes(DiskFile file, ByteBuffer target, long position) {
        try {
            return file.read(target, position);
        } catch (UncheckedIOException e) {
            readErrorCount.incrementAndGet();
            throw e;
        }
    }

    private void submitTask(Runnable work, Runnable onSuccess, Completion completion) {
        LongSupplier task = () -> {
            work.run();
            return 0;
        };
        worker.submit(new FallibleTask(task, (_, error) -> {
            if (error == null) {
                onSuccess.run();
            } else if (failure == null) {
                LOG.warn("The archive cannot be updated: {}", error.getMessage());
            }
            failure = error == null ? failure : error.getMessage();
            completion.onComplete(error == null);
        }));
    }

    private static UncheckedIOException createFailure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
