package io.holdfast.engine.snapshot;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the blocks of a snapshot image, and rebuilds a damaged one from the rest of its parity group. Methods block,
 * and throw IOException for damage that parity does not cover. An instance belongs to one worker.
 */
public final class ImageFile {
    /** From version 2 on, the last block of each group of this many, and of the file, is the XOR of the others. */
    static final int GROUP_BLOCK_COUNT = 33;

    /** With one, the latency of a busy disk limits the rate. More would delay a log's fsync. */
    static final int BLOCKS_PER_READ = 4;

    private static final Logger LOG = LoggerFactory.getLogger(ImageFile.class);

    private final Disk disk;
    private final int blockSize;
    private final SnapshotBlock scratchBlock;
    private final SnapshotBlock rebuiltBlock;
    private final ByteBuffer readBytes;
    private String name = "";
    private String path = "";
    private long logIndex;
    private int blockCount;
    private int version;
    private int writeId;

    public ImageFile(Disk disk, SnapshotConfig config) {
        this.disk = disk;
        this.blockSize = config.blockSize();
        this.scratchBlock = SnapshotBlock.allocateBlock(blockSize);
        this.rebuiltBlock = SnapshotBlock.allocateBlock(blockSize);
        this.readBytes = BufferUtil.allocateDirectAligned(BLOCKS_PER_READ * blockSize, DiskFile.BLOCK_SIZE);
    }

    /**
     * Selects {@code image}, which lies at {@code filePath}, and reads its version and write ID from the first intact block.
     *
     * @throws UnsupportedVersionException if this release cannot read that version
     */
    void selectImage(FileExtent image, String filePath) throws IOException {
        name = image.path();
        path = filePath;
        logIndex = SnapshotFiles.parseLogIndex(name);
        blockCount = (int) (image.length() / blockSize);
        try (DiskFile file = openFile()) {
            for (int blockNumber = 0; blockNumber < blockCount; blockNumber++) {
                if (tryRead(file, scratchBlock.getBytes(), blockNumber)
                        && scratchBlock.hasMagic()
                        && scratchBlock.hasValidChecksum()) {
                    version = scratchBlock.getSupportedVersion(name);
                    writeId = scratchBlock.getWriteId();
                    return;
                }
            }
        }
        throw new IOException(name + " has no intact block");
    }

    /** Checks every block of {@code image} on the device, and overwrites the damaged ones. */
    public void repairImage(FileExtent image, String filePath) throws IOException {
        selectImage(image, filePath);
        for (int firstBlockNumber = 0; firstBlockNumber < blockCount; firstBlockNumber += BLOCKS_PER_READ) {
            repairBlocks(firstBlockNumber);
        }
    }

    /** Does the same for the blocks of one read of the selected image. */
    void repairBlocks(int firstBlockNumber) throws IOException {
        try (DiskFile file = openFile()) {
            int count = Math.min(BLOCKS_PER_READ, blockCount - firstBlockNumber);
            boolean isRead = tryRead(file, readBytes.slice(0, count * blockSize), firstBlockNumber);
            for (int index = 0; index < count; index++) {
                SnapshotBlock block = new SnapshotBlock(readBytes.slice(index * blockSize, blockSize));
                if (!isRead || !isIntact(block, firstBlockNumber + index)) {
                    repairBlock(file, firstBlockNumber + index);
                }
            }
        }
    }

    /** Does the same for one block, and returns whether it was damaged. The calls for an image start with block 0. */
    public boolean repairBlock(FileExtent image, int blockNumber) throws IOException {
        if (blockNumber == 0) {
            selectImage(image, image.path());
        }
        try (DiskFile file = openFile()) {
            return repairBlock(file, blockNumber);
        }
    }

    private boolean repairBlock(DiskFile file, int blockNumber) throws IOException {
        boolean isDamaged = !readIntactBlock(file, blockNumber);
        if (isDamaged) {
            file.write(rebuildBlock(file, blockNumber).getBytes(), (long) blockNumber * blockSize);
            file.sync();
        }
        return isDamaged;
    }

    int getWriteId() {
        return writeId;
    }

    boolean isCompressed() {
        return version >= SnapshotBlock.COMPRESSED_VERSION;
    }

    int getBlockCount() {
        return blockCount;
    }

    boolean isParityBlock(int blockNumber) {
        return hasParity()
                && (blockNumber % GROUP_BLOCK_COUNT == GROUP_BLOCK_COUNT - 1 || blockNumber == blockCount - 1);
    }

    /** Returns whether {@code target} was filled with the bytes from the start of the block on. */
    boolean tryRead(DiskFile file, ByteBuffer target, int blockNumber) {
        try {
            return target.remaining() == file.read(target, (long) blockNumber * blockSize);
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    boolean isIntact(SnapshotBlock block, int blockNumber) {
        return block.hasValidChecksum()
                && (isParityBlock(blockNumber)
                        || (block.hasHeader(logIndex, blockNumber, hasLastFlag(blockNumber))
                                && block.getSupportedVersion(name) == version))
                && block.getWriteId() == writeId;
    }

    /** Reads or rebuilds a block without a change to the file. The result is valid until the next call. */
    SnapshotBlock recoverBlock(int blockNumber) throws IOException {
        try (DiskFile file = openFile()) {
            return readIntactBlock(file, blockNumber) ? scratchBlock : rebuildBlock(file, blockNumber);
        }
    }

    DiskFile openFile() throws IOException {
        try {
            return disk.openExistingDirectFile(path);
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** The last data block has the flag, and so has its parity block. */
    private boolean hasLastFlag(int blockNumber) {
        return blockNumber >= blockCount - (hasParity() ? 2 : 1);
    }

    private boolean hasParity() {
        return version > SnapshotBlock.FIRST_VERSION;
    }

    private boolean readIntactBlock(DiskFile file, int blockNumber) {
        return tryRead(file, scratchBlock.getBytes(), blockNumber) && isIntact(scratchBlock, blockNumber);
    }

    private SnapshotBlock rebuildBlock(DiskFile file, int blockNumber) throws IOException {
        int groupStart = blockNumber - blockNumber % GROUP_BLOCK_COUNT;
        int groupEnd = Math.min(blockCount, groupStart + GROUP_BLOCK_COUNT);
        boolean isRecoverable = hasParity();
        rebuiltBlock.fillWithZeros();
        for (int other = groupStart; other < groupEnd && isRecoverable; other++) {
            if (other != blockNumber) {
                isRecoverable = readIntactBlock(file, other);
                rebuiltBlock.xorBlock(scratchBlock);
            }
        }
        rebuiltBlock.setWriteId(writeId, hasLastFlag(blockNumber));
        rebuiltBlock.writeChecksum();
        if (!isRecoverable || !isIntact(rebuiltBlock, blockNumber)) {
            throw new IOException("block " + blockNumber + " of " + name + " is corrupt, absent or unreadable");
        }
        LOG.warn("Block {} of {} is damaged, and was rebuilt from its parity group", blockNumber, name);
        return rebuiltBlock;
    }
}
