package io.holdfast.records;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockFinder;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.DiskFile;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Passes on a day's blocks in order, and takes those that the cluster has lost from an earlier copy, if there is one. */
final class BlockMerger {
    private final BlockFinder finder = new BlockFinder();
    private final Path earlierCopy;
    private final long maxEarlierBlockCount;
    private final Consumer<ArchiveBlock> consumer;
    private BlockAddress nextAddress;
    private boolean hasLastBlock;

    BlockMerger(Path earlierCopy, DayId day, Consumer<ArchiveBlock> consumer) {
        this.earlierCopy = earlierCopy;
        this.consumer = consumer;
        maxEarlierBlockCount = Math.ceilDiv(earlierCopy.toFile().length(), DiskFile.BLOCK_SIZE);
        nextAddress = BlockAddress.ofFirstBlock(day);
    }

    void addBlock(ArchiveBlock block) {
        passEarlierBlocks(block.getIndex());
        passBlock(block);
    }

    void finishDay() {
        passEarlierBlocks(Integer.MAX_VALUE);
    }

    private void passEarlierBlocks(int endIndex) {
        while (!hasLastBlock && nextAddress.index() < Math.min(endIndex, maxEarlierBlockCount)) {
            DirectoryArchive.findBlock(finder, earlierCopy, nextAddress)
                    .ifPresentOrElse(this::passBlock, () -> nextAddress = nextAddress.skipLostBlock());
        }
    }

    private void passBlock(ArchiveBlock block) {
        consumer.accept(block);
        nextAddress = nextAddress.skipBlock(block);
        hasLastBlock = block.isLast();
    }
}
