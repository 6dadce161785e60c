package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;

/**
 * Overwrites a slice of an uncompacted segment in place. Intact records get the same bytes again, so a torn write harms
 * none, and whole blocks replace unreadable ones. It blocks, and an instance belongs to one worker.
 */
final class SegmentPatcher {
    private final Disk disk;
    private final ByteBuffer alignedBytes;

    SegmentPatcher(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.alignedBytes = BufferUtil.allocateDirectAligned(config.writeSize(), DiskFile.BLOCK_SIZE);
    }

    /** Returns false if the durable blocks are unreadable. Throws if the device returns other bytes. */
    boolean writeBlocks(String path, long offset, byte[] blocks) {
        try (DiskFile file = disk.openDirectFile(path)) {
            file.write(alignedBytes.clear().put(blocks).flip(), offset);
            file.sync();
            disk.syncDirectory(SegmentFormat.DIRECTORY);
            try {
                file.read(alignedBytes.clear().limit(blocks.length), offset);
            } catch (UncheckedIOException e) {
                return false;
            }
            if (!alignedBytes.flip().equals(ByteBuffer.wrap(blocks))) {
                throw new UncheckedIOException(
                        new IOException(path + " does not hold what was written at offset " + offset));
            }
            return true;
        }
    }
}
