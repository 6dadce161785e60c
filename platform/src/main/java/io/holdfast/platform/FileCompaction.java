package io.holdfast.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/** Drops the obsolete prefix of an append-only file, by replacing the file with a copy of the rest. */
public final class FileCompaction {
    public static final long MIN_PREFIX_BYTES = 8 * 1024 * 1024;

    /** The file's writes wait for the copy. */
    private static final long MAX_KEPT_BYTES = 32 * 1024 * 1024;

    private static final int BUFFER_LENGTH = 256 * 1024;
    private static final String TEMPORARY_SUFFIX = ".compacting";

    private FileCompaction() {}

    /** Compaction thus writes at most half as much as the appends do. */
    public static boolean isDue(long prefixBytes, long keptBytes) {
        return prefixBytes >= MIN_PREFIX_BYTES && keptBytes <= Math.min(prefixBytes / 2, MAX_KEPT_BYTES);
    }

    /**
     * Moves the bytes from {@code startOffset} to {@code endOffset} of {@code path} to {@code targetOffset}, and drops all others. It
     * blocks, and a failure leaves the file unchanged. The caller must sync the directory before it relies on a later write.
     *
     * @param writeHeader takes the new file and its temporary path
     */
    public static void compactFile(
            Disk disk,
            String path,
            long startOffset,
            long endOffset,
            long targetOffset,
            BiConsumer<DiskFile, String> writeHeader) {
        String temporaryPath = path + TEMPORARY_SUFFIX;
        disk.deleteFile(temporaryPath);
        try (DiskFile source = disk.openFile(path);
                DiskFile target = disk.openFile(temporaryPath)) {
            ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
            for (long offset = startOffset; offset < endOffset; offset += BUFFER_LENGTH) {
                int length = (int) Math.min(BUFFER_LENGTH, endOffset - offset);
                if (source.read(buffer.clear().limit(length), offset) < length) {
                    throw new UncheckedIOException(new IOException(path + " ends before offset " + endOffset));
                }
                target.write(buffer.position(0), targetOffset + offset - startOffset);
            }
            writeHeader.accept(target, temporaryPath);
            target.sync();
        } catch (UncheckedIOException e) {
            disk.deleteFile(temporaryPath);
            throw e;
        }
        disk.renameFile(temporaryPath, path);
    }
}
