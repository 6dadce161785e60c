package io.holdfast.engine.store;

import com.github.luben.zstd.Zstd;
import io.holdfast.platform.AlignedBuffer.Source;
import io.holdfast.platform.ZstdFrames;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Reads the file that replaces a full segment and holds all of its bytes, in blocks that are compressed one by one. It has a header,
 * two copies of an index with the int32 offset of each block and of the last one's end, and the blocks. A block is an int32 checksum
 * and one Zstandard frame. Every method blocks, and an instance belongs to one worker.
 */
final class CompressedSegment {
    static final int INDEX_COPY_COUNT = 2;
    static final int CHECKSUM_SIZE = Integer.BYTES;

    /** A read of one record decompresses a whole block. journal/decisions/segment-compression.md has the other sizes. */
    private static final int MAX_BLOCK_SIZE = 16 * 1024;

    private static final int MIN_BLOCK_COUNT = 16;
    private static final int NO_BLOCK = -1;

    private final int segmentSize;
    private final int blockSize;
    private final ByteBuffer entry = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final byte[] storedBlock;
    private final byte[] content;
    private final CRC32C crc = new CRC32C();
    private Source indexSource = (_, _) -> 0;
    private Source blockSource = indexSource;
    private int loadedBlockIndex = NO_BLOCK;

    CompressedSegment(int segmentSize) {
        this.segmentSize = segmentSize;
        this.blockSize = getBlockSize(segmentSize);
        this.storedBlock = new byte[getMaxStoredSize(segmentSize)];
        this.content = new byte[blockSize];
    }

    static int getBlockSize(int segmentSize) {
        return Math.min(MAX_BLOCK_SIZE, segmentSize / MIN_BLOCK_COUNT);
    }

    static int getMaxStoredSize(int segmentSize) {
        return CHECKSUM_SIZE + (int) Zstd.compressBound(getBlockSize(segmentSize));
    }

    /** For the copy {@link #INDEX_COPY_COUNT} and the block 0, it returns the offset of the first block. */
    static int getEntryOffset(int segmentSize, int copyIndex, int blockIndex) {
        int entryCount = segmentSize / getBlockSize(segmentSize) + 1;
        return SegmentFormat.HEADER_SIZE + (copyIndex * entryCount + blockIndex) * Integer.BYTES;
    }

    /** Includes {@code blockIndex}, so that a damaged index entry cannot select another intact block. */
    static int computeChecksum(CRC32C crc, byte[] storedBlock, int storedSize, int blockIndex) {
        crc.reset();
        crc.update(storedBlock, CHECKSUM_SIZE, storedSize - CHECKSUM_SIZE);
        return (int) crc.getValue() ^ blockIndex;
    }

    /** Both sources read the same file. */
    void selectFile(Source newIndexSource, Source newBlockSource) {
        indexSource = newIndexSource;
        blockSource = newBlockSource;
        loadedBlockIndex = NO_BLOCK;
    }

    /** Fills {@code target} from the segment offset {@code offset} on, with zeros for a damaged block and beyond the segment. */
    int readContent(ByteBuffer target, long offset) {
        int length = target.remaining();
        for (long next = offset; target.hasRemaining(); ) {
            loadBlock((int) (next / blockSize));
            int count = Math.min(target.remaining(), blockSize - (int) (next % blockSize));
            target.put(content, (int) (next % blockSize), count);
            next += count;
        }
        return length;
    }

    /** Tells whether every copy of the index leads to an intact block for the segment offsets from {@code offset} to {@code endOffset}. */
    boolean areBlocksIntact(long offset, long endOffset) {
        for (int blockIndex = (int) (offset / blockSize); (long) blockIndex * blockSize < endOffset; blockIndex++) {
            for (int copyIndex = 0; copyIndex < INDEX_COPY_COUNT; copyIndex++) {
                if (readStoredBlock(copyIndex, blockIndex) == 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private void loadBlock(int blockIndex) {
        if (blockIndex == loadedBlockIndex) {
            return;
        }
        int storedSize = 0;
        for (int copyIndex = 0;
                copyIndex < INDEX_COPY_COUNT && storedSize == 0 && blockIndex < segmentSize / blockSize;
                copyIndex++) {
            storedSize = readStoredBlock(copyIndex, blockIndex);
        }
        if (storedSize == 0) {
            Arrays.fill(content, (byte) 0);
        } else {
            ZstdFrames.decompressFrame(content, blockSize, storedBlock, CHECKSUM_SIZE, storedSize - CHECKSUM_SIZE);
        }
        loadedBlockIndex = blockIndex;
    }

    /** Returns the size of the block, or 0 if it or its index entry is damaged. */
    private int readStoredBlock(int copyIndex, int blockIndex) {
        if (indexSource.read(entry.clear(), getEntryOffset(segmentSize, copyIndex, blockIndex)) < entry.capacity()) {
            return 0;
        }
        int offset = entry.getInt(0);
        int storedSize = entry.getInt(Integer.BYTES) - offset;
        if (offset < 0 || storedSize <= CHECKSUM_SIZE || storedSize > storedBlock.length) {
            return 0;
        }
        ByteBuffer block = ByteBuffer.wrap(storedBlock, 0, storedSize).order(ByteOrder.LITTLE_ENDIAN);
        boolean isIntact = blockSource.read(block, offset) == storedSize
                && block.getInt(0) == computeChecksum(crc, storedBlock, storedSize, blockIndex);
        return isIntact ? storedSize : 0;
    }
}
