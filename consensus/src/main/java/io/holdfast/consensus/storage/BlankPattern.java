package io.holdfast.consensus.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * The content of a segment's unwritten space. A disk writes a sector wholly or not at all, so a batch with a blank
 * sector was never synced. The pattern derives from the log ID, so neither damage nor a payload produces it.
 */
record BlankPattern(long word) {
    static final int SECTOR_BYTES = 512;

    /** Format version 1 filled new segments with zeros, and reused others as they were. */
    static final BlankPattern VERSION_1 = new BlankPattern(0);

    static BlankPattern ofLog(long logId) {
        return new BlankPattern(~logId | 1);
    }

    /** Returns one chunk of blank sectors. */
    ByteBuffer createChunk(StorageLimits limits) {
        ByteBuffer chunk = limits.allocateBuffer(limits.getBlankChunkBytes()).order(ByteOrder.LITTLE_ENDIAN);
        while (chunk.hasRemaining()) {
            chunk.putLong(word);
        }
        return chunk;
    }

    int countBlankSectors(DirectBuffer buffer, int offset, int length) {
        int blankCount = 0;
        for (int sector = offset; sector < offset + length; sector += SECTOR_BYTES) {
            blankCount += isBlankSector(buffer, sector) ? 1 : 0;
        }
        return blankCount;
    }

    private boolean isBlankSector(DirectBuffer buffer, int sector) {
        for (int offset = sector; offset < sector + SECTOR_BYTES; offset += Long.BYTES) {
            if (buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN) != word) {
                return false;
            }
        }
        return true;
    }
}
