package io.holdfast.platform.simulation;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An in-memory data directory that knows which writes and directory operations are durable. */
public final class SimulatedDisk implements Disk {
    private static final int MAX_OPERATIONS_BEFORE_CRASH = 16;
    private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
    private static final String IO_ERROR = "Input/output error";

    /** A copy of all files at one moment, as a backup would hold it. */
    public static final class Image {
        private final Map<String, FileContent> files = new TreeMap<>();

        private Image() {}
    }

    /** A creation has no {@code removedPath}, a deletion no {@code addedPath}; a rename has both and is atomic. */
    private record DirectoryOperation(
            @Nullable String removedPath,
            @Nullable String addedPath,
            @Nullable FileContent content) {
        List<String> getDirectories() {
            return Stream.of(removedPath, addedPath)
                    .filter(Objects::nonNull)
                    .map(SimulatedDisk::getDirectory)
                    .toList();
        }

        void applyTo(Map<String, FileContent> target) {
            if (removedPath != null) {
                target.remove(removedPath);
            }
            if (addedPath != null) {
                target.put(addedPath, Objects.requireNonNull(content));
            }
        }
    }

    private final RandomGenerator random;
    private final Map<String, FileContent> files = new TreeMap<>();
    private final Map<String, FileContent> durableFiles = new TreeMap<>();
    private final List<DirectoryOperation> unsyncedOperations = new ArrayList<>();
    private final DiskFaults faults = new DiskFaults();
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long operationsBeforeCrash = Long.MAX_VALUE;
    private long extraLatencyNs;
    private long maxUsableBytes = Long.MAX_VALUE;
    private long maxJitterNs;
    private String slowWorkerPrefix = "";
    private long maxWorkerJitterNs;
    private long syncCount;
    private boolean isFull;

    /** Creates a disk for a test that needs no {@link Simulator}. */
    public SimulatedDisk(long seed) {
        this(new SplittableRandom(seed));
    }

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public DiskFile openFile(String path) {
        return new OpenFile(path, false);
    }

    @Override
    public DiskFile openDirectFile(String path) {
        return new OpenFile(path, true);
    }

    @Override
    public boolean hasFile(String path) {
        if (faults.interceptStat(path)) {
            throw createFailure(path, IO_ERROR);
        }
        return files.containsKey(path);
    }

    @Override
    public List<String> listFiles(String directory) {
        return files.keySet().stream()
                .filter(path -> getDirectory(path).equals(directory))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) {
        applyOperation(targetPath, new DirectoryOperation(sourcePath, targetPath, getContent(sourcePath)));
    }

    @Override
    public void deleteFile(String path) {
        if (files.containsKey(path)) {
            applyOperation(path, new DirectoryOperation(path, null, null));
        }
    }

    @Override
    public void syncDirectory(String directory) {
        syncCount++;
        startOperation(DiskOperation.SYNC, directory + "/");
        // A rename between directories also needs the earlier operations of the other directory.
        Set<String> directories = new HashSet<>(Set.of(directory));
        Deque<DirectoryOperation> syncedOperations = new ArrayDeque<>();
        for (int i = unsyncedOperations.size() - 1; i >= 0; i--) {
            List<String> touchedDirectories = unsyncedOperations.get(i).getDirectories();
            if (touchedDirectories.stream().anyMatch(directories::contains)) {
                directories.addAll(touchedDirectories);
                syncedOperations.addFirst(unsyncedOperations.remove(i));
            }
        }
        syncedOperations.forEach(operation -> operation.applyTo(durableFiles));
    }

    /** Returns the capacity less the sizes of all files, or 0 while the disk is {@linkplain #setFull full}. */
    @SuppressWarnings("MissingOverride")
    public long getUsableBytes() {
        return isFull ? 0 : Math.clamp(capacityBytes - getUsedBytes(), 0, maxUsableBytes);
    }

    /** Models another program that leaves {@code byteCount} free, however much this node writes. */
    public void setMaxUsableBytes(long byteCount) {
        maxUsableBytes = byteCount;
    }

    @Override
    public long getUsedBytes() {
        return files.values().stream().mapToLong(FileContent::getSize).sum();
    }

    /** Returns the switches for hung operations and EIO. */
    public DiskFaults getFaults() {
        return faults;
    }

    public long getFileSize(String path) {
        return getContent(path).getSize();
    }

    /** Returns where the last write to {@code path} began. */
    public long getLastWritePosition(String path) {
        return getContent(path).getLastWritePosition();
    }

    /** Returns the sorted paths of the files in all directories. */
    public List<String> listAllFiles() {
        return List.copyOf(files.keySet());
    }

    /** Drops a random subset of the unsynced sectors and directory operations. Open files become detached. */
    public void losePower() {
        unsyncedOperations.stream().filter(_ -> random.nextBoolean()).forEach(kept -> kept.applyTo(durableFiles));
        Image image = new Image();
        durableFiles.forEach((path, content) -> image.files.put(path, content.createCopyAfterPowerLoss(random)));
        restoreImage(image);
    }

    public Image captureImage() {
        Image image = new Image();
        files.forEach((path, content) -> image.files.put(path, content.createCopy()));
        return image;
    }

    /** Replaces all files. Call it while the node is not running. */
    public void restoreImage(Image image) {
        wipe();
        image.files.forEach((path, content) -> files.put(path, content.createCopy()));
        durableFiles.putAll(files);
    }

    /** Removes all files. Call it while the node is not running. */
    public void wipe() {
        files.clear();
        durableFiles.clear();
        unsyncedOperations.clear();
    }

    /** Changes the byte at {@code position} of {@code path} to another value, durably. */
    public void corruptByte(String path, long position) {
        getContentAt(path, position).flipBits(position, random.nextInt(1, 256));
    }

    /** Flips bit {@code bitIndex}, from 0 to 7, of the byte at {@code position} of {@code path}, durably. */
    public void flipBit(String path, long position, int bitIndex) {
        getContentAt(path, position).flipBits(position, 1 << Objects.checkIndex(bitIndex, Byte.SIZE));
    }

    /** Shortens {@code path} to {@code size} bytes, durably. */
    public void truncateFile(String path, long size) {
        FileContent content = getContent(path);
        content.truncate(size);
        content.sync();
    }

    /** Removes, durably, every file whose path starts with {@code pathPrefix}. Open handles keep their content. */
    public void removeFiles(String pathPrefix) {
        removeFilesIf(path -> path.startsWith(pathPrefix));
    }

    /** Like {@link #removeFiles}, for exactly one path. */
    public void removeFile(String path) {
        removeFilesIf(path::equals);
    }

    private void removeFilesIf(Predicate<String> isRemoved) {
        files.keySet().removeIf(isRemoved);
        durableFiles.keySet().removeIf(isRemoved);
        unsyncedOperations.replaceAll(
                operation -> operation.addedPath() != null && isRemoved.test(operation.addedPath())
                        ? new DirectoryOperation(operation.removedPath(), null, null)
                        : operation);
    }

    /**
     * Makes the block at {@code position} of {@code path} unreadable, also after a power loss. Reads and partial writes
     * of the block fail with EIO until a write replaces all of it, or a truncation removes it.
     */
    public void markBadBlock(String path, long position) {
        getContentAt(path, position).markBadBlock(position);
    }

    /**
     * Evicts the pages that a failed sync left in the page cache only. As in Linux, buffered reads return such pages
     * until then, also in a later process, and no later sync writes them unless they are modified again.
     */
    @Override
    public void dropPageCache() {
        files.values().forEach(FileContent::dropPageCache);
    }

    /** Makes writes fail that would raise the sum of the file sizes above {@code capacityBytes}. The default is 1 TiB. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** While the disk is full, creating or extending a file fails. */
    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** Adds {@code extraLatencyNs} to each worker task of the node that starts from now on. */
    public void setExtraLatencyNs(long extraLatencyNs) {
        this.extraLatencyNs = extraLatencyNs;
    }

    /** Adds a random time of up to {@code maxJitterNs} to the tasks of each worker whose last task has synced. */
    public void setMaxJitterNs(long maxJitterNs) {
        this.maxJitterNs = maxJitterNs;
    }

    /** Adds a random time of up to {@code maxJitterNs} to each task of the workers whose names start with {@code namePrefix}. */
    public void setWorkerJitter(String namePrefix, long maxJitterNs) {
        slowWorkerPrefix = namePrefix;
        maxWorkerJitterNs = maxJitterNs;
    }

    long sampleExtraLatencyNs(String workerName, boolean isSyncExpected) {
        return extraLatencyNs
                + (maxJitterNs == 0 || !isSyncExpected ? 0 : random.nextLong(maxJitterNs))
                + (maxWorkerJitterNs == 0 || !workerName.startsWith(slowWorkerPrefix)
                        ? 0
                        : random.nextLong(maxWorkerJitterNs));
    }

    long getSyncCount() {
        return syncCount;
    }

    /** Runs {@code task} up to a random one of its modifying operations, most often an early one. */
    void runUntilCrash(Runnable task) {
        runUntilCrash(task, random.nextInt(random.nextBoolean() ? 3 : MAX_OPERATIONS_BEFORE_CRASH));
    }

    void runUntilCrash(Runnable task, int operationCount) {
        operationsBeforeCrash = operationCount;
        try {
            task.run();
        } catch (CrashError expected) {
            // The rest of the task never happens.
        } finally {
            operationsBeforeCrash = Long.MAX_VALUE;
        }
    }

    private static String getDirectory(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static UncheckedIOException createFailure(String path, String cause) {
        return new UncheckedIOException(new IOException(path + ": " + cause));
    }

    private void startOperation(DiskOperation operation, String path) {
        if (!tryStartOperation(operation, path)) {
            throw createFailure(path, IO_ERROR);
        }
    }

    /** Returns false if the operation must fail with EIO. */
    private boolean tryStartOperation(DiskOperation operation, String path) {
        if (operation != DiskOperation.READ && operationsBeforeCrash-- <= 0) {
            throw new CrashError();
        }
        return !faults.interceptOperation(operation, path);
    }

    private FileContent getContentAt(String path, long position) {
        FileContent content = getContent(path);
        if (position >= content.getSize()) {
            throw new IllegalArgumentException("position " + position + " is beyond the end of " + path);
        }
        return content;
    }

    private void requireFreeSpace(String path, long byteCount) {
        if (isFull || (capacityBytes != DEFAULT_CAPACITY_BYTES && byteCount > getUsableBytes())) {
            throw createFailure(path, "No space left on device");
        }
    }

    private FileContent getContent(String path) {
        if (!files.containsKey(path)) {
            throw createFailure(path, "No such file");
        }
        return Objects.requireNonNull(files.get(path));
    }

    private void applyOperation(String path, DirectoryOperation operation) {
        startOperation(DiskOperation.WRITE, path);
        operation.applyTo(files);
        unsyncedOperations.add(operation);
    }

    /** A handle, which keeps its content after a rename or deletion. */
    private final class OpenFile implements DiskFile {
        private final String path;
        private final boolean isDirect;
        private final FileContent content;
        private boolean isClosed;

        OpenFile(String path, boolean isDirect) {
            if (!files.containsKey(path)) {
                requireFreeSpace(path, 1);
                applyOperation(path, new DirectoryOperation(null, path, new FileContent()));
            }
            this.path = path;
            this.isDirect = isDirect;
            this.content = getContent(path);
        }

        @Override
        public int read(ByteBuffer target, long position) {
            requireAlignment(target, position);
            startOperation(DiskOperation.READ, path);
            if (getOpenContent().hasBadBlock(position, target.remaining())) {
                throw createFailure(path, IO_ERROR);
            }
            return getOpenContent().read(target, position, isDirect);
        }

        @Override
        public void write(ByteBuffer source, long position) {
            requireAlignment(source, position);
            boolean isSuccessful = tryStartOperation(DiskOperation.WRITE, path);
            if (position + source.remaining() > getSize()) {
                requireFreeSpace(path, position + source.remaining() - getSize());
            }
            if (content.hasPartlyCoveredBadBlock(position, source.remaining())) {
                throw createFailure(path, IO_ERROR);
            }
            if (!isSuccessful) {
                int writtenBytes = random.nextInt(source.remaining() / BLOCK_SIZE + 1) * BLOCK_SIZE;
                content.write(source.slice(source.position(), writtenBytes), position);
                throw createFailure(path, IO_ERROR);
            }
            getOpenContent().write(source, position);
        }

        @Override
        public void sync() {
            syncCount++;
            if (!tryStartOperation(DiskOperation.SYNC, path)) {
                getOpenContent().failSync(random);
                if (isDirect) {
                    content.dropPageCache();
                }
                throw createFailure(path, IO_ERROR);
            }
            getOpenContent().sync();
        }

        @Override
        public long getSize() {
            return getOpenContent().getSize();
        }

        @Override
        public void truncate(long size) {
            startOperation(DiskOperation.WRITE, path);
            getOpenContent().truncate(size);
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private FileContent getOpenContent() {
            if (isClosed) {
                throw createFailure(path, "the file is closed");
            }
            return content;
        }

        private void requireAlignment(ByteBuffer buffer, long position) {
            if (!isDirect) {
                return;
            }
            boolean isAddressAligned = !buffer.isDirect() || buffer.alignmentOffset(buffer.position(), BLOCK_SIZE) == 0;
            if (!isAddressAligned || position % BLOCK_SIZE != 0 || buffer.remaining() % BLOCK_SIZE != 0) {
                throw createFailure(path, "unaligned direct I/O of " + buffer.remaining() + " bytes at " + position);
            }
        }
    }
}
