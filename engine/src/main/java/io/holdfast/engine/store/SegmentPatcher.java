package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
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

    void writeBlocks(String path, long offset, byte[] blocks) {
        try (DiskFile file = disk.openDirectFile(path)) {
            file.write(alignedBytes.clear().put(blocks).flip(), offset);
            file.sync();
        }
        disk.syncDirectory(SegmentFormat.DIRECTORY);
    }
}
