package io.holdfast.engine.snapshot;

import io.holdfast.platform.DiskFile;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends data blocks and their parity blocks to one image file. It blocks, and belongs to one worker. */
final class BlockWriter {
    private final Supplier<DiskFile> fileOpener;
    private final int blockSize;
    private final int version;
    private final long logIndex;
    private final int writeId;
    private final SnapshotBlock parityBlock;
    private @Nullable DiskFile file;
    private int blockCount;

    BlockWriter(Supplier<DiskFile> fileOpener, SnapshotBlock parityBlock, int version, long logIndex, int writeId) {
        this.fileOpener = fileOpener;
        this.parityBlock = parityBlock;
        this.blockSize = parityBlock.getBytes().capacity();
        this.version = version;
        this.logIndex = logIndex;
        this.writeId = writeId;
    }

    long getWrittenSize() {
        return (long) blockCount * blockSize;
    }

    /** Returns the payload that the parity group can still take after the next block. */
    int getGroupCapacityAfterNextBlock() {
        return (ImageFile.GROUP_BLOCK_COUNT - 2 - blockCount % ImageFile.GROUP_BLOCK_COUNT)
                * (blockSize - SnapshotBlock.HEADER_SIZE);
    }

    /** The last block also syncs and closes the file. */
    void writeBlock(SnapshotBlock block, boolean isLast) {
        if (blockCount % ImageFile.GROUP_BLOCK_COUNT == 0) {
            parityBlock.fillWithZeros();
        }
        if (file == null) {
            file = fileOpener.get();
        }
        file.write(block.sealBlock(version, logIndex, writeId, blockCount, isLast), getWrittenSize());
        blockCount++;
        parityBlock.xorBlock(block);
        if (isLast || (blockCount + 1) % ImageFile.GROUP_BLOCK_COUNT == 0) {
            parityBlock.setWriteId(writeId, isLast);
            parityBlock.writeChecksum();
            file.write(parityBlock.getBytes(), getWrittenSize());
            blockCount++;
        }
        if (isLast) {
            file.sync();
            closeFile();
        }
    }

    void closeFile() {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
