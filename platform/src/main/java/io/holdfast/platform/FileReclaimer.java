package io.holdfast.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a file's name at once and frees its blocks gradually. A file system that discards freed blocks would otherwise
 * hold every fsync on the device for 60 ms per GiB. See journal/decisions/background-io.md.
 */
final class FileReclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileReclaimer.class);
    private static final long STEP_BYTES = 2 << 20;
    private static final long STEP_PAUSE_NS = 8_000_000;

    /** Each waiting file holds a descriptor. Further ones are freed at once. */
    private static final int MAX_WAITING_FILES = 256;

    /** Below this free space, plus the unfreed bytes, a writer could fill the disk before the steps have freed them. */
    private static final long MIN_USABLE_BYTES = 1 << 30;

    private final LongSupplier usableBytes;
    private final Semaphore permits = new Semaphore(MAX_WAITING_FILES);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("file-reclaimer").daemon().factory());
    private final AtomicLong unfreedBytes = new AtomicLong();
    private volatile boolean isClosed;

    FileReclaimer(LongSupplier usableBytes) {
        this.usableBytes = usableBytes;
    }

    /** Returns the bytes of deleted files that the file system still counts as used. */
    long getUnfreedBytes() {
        return unfreedBytes.get();
    }

    /** Deletes {@code file} if it exists. A reader that still has it open sees it shrink. */
    void deleteFile(Path file) throws IOException {
        if (isShared(file) || Files.size(file) <= STEP_BYTES || !permits.tryAcquire()) {
            Files.deleteIfExists(file);
            return;
        }
        long size = Files.size(file);
        FileChannel channel = FileChannel.open(file, WRITE);
        try {
            Files.delete(file);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        unfreedBytes.addAndGet(size);
        executor.execute(() -> shrinkFile(file, channel, size));
    }

    /** Frees the remaining files at once. */
    @Override
    public void close() {
        isClosed = true;
        executor.shutdown();
    }

    /** Another hard link, such as a backup's, and the target of a symbolic link must keep their content. */
    static boolean isShared(Path file) throws IOException {
        return !FileStatus.isRegularFile(file, NOFOLLOW_LINKS)
                || !Files.getAttribute(file, "unix:nlink").equals(1);
    }

    private boolean isSpaceLow() {
        return usableBytes.getAsLong() - unfreedBytes.get() < MIN_USABLE_BYTES;
    }

    /** Each sync commits the freed blocks, which would otherwise gather until the file system's next commit. */
    private void shrinkFile(Path file, FileChannel channel, long initialSize) {
        long size = initialSize;
        try (channel) {
            for (; size > STEP_BYTES && !isClosed && !isSpaceLow(); size -= STEP_BYTES) {
                channel.truncate(size - STEP_BYTES).force(false);
                unfreedBytes.addAndGet(-STEP_BYTES);
                LockSupport.parkNanos(STEP_PAUSE_NS);
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("cannot shrink the deleted file {}, so it is freed at once", file, e);
        } finally {
            unfreedBytes.addAndGet(-size);
            permits.release();
        }
    }
}
