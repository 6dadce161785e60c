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

    /** Throws if the blocks cannot be read back, since such a device would be repaired for ever and never serve. */
    void writeBlocks(String path, long offset, byte[] blocks) {
        try (DiskFile file = disk.openDirectFile(path)) {
            file.write(alignedBytes.clear().put(blocks).flip(), offset);
            file.sync();
            file.read(alignedBytes.clear().limit(blocks.length), offset);
            if (!alignedBytes.flip().equals(ByteBuffer.wrap(blocks))) {
                throw new UncheckedIOException(
                        new IOException(path + " does not hold what was written at offset " + offset));
            }
        }
        disk.syncDirectory(SegmentFormat.DIRECTORY);
    }
}
