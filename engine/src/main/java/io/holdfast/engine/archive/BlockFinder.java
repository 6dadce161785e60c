package io.holdfast.engine.archive;

import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads blocks by their index, also behind damage. It blocks, and an instance belongs to one thread. */
public final class BlockFinder {
    private final AlignedBuffer buffer = new AlignedBuffer();

    /** Returns nothing if the block is absent, corrupt or unreadable. */
    public Optional<ArchiveBlock> findBlock(AlignedBuffer.Source file, long fileSize, BlockAddress address) {
        // A binary search over the aligned offsets, which starts at the expected one.
        long low = 0;
        long high = Math.ceilDiv(fileSize, DiskFile.BLOCK_SIZE);
        long middle = Math.clamp(address.expectedOffset() / DiskFile.BLOCK_SIZE, low, high);
        for (; low < high; middle = (low + high) / 2) {
            Optional<ArchiveBlock> block = Optional.empty();
            long next = middle;
            // The limit keeps a search in a destroyed file short.
            long limit = Math.min(high, middle + 2 * ArchiveBlock.MAX_LENGTH / DiskFile.BLOCK_SIZE);
            while (block.isEmpty() && next < limit) {
                block = readBlock(file, address.day(), next++ * DiskFile.BLOCK_SIZE);
            }
            if (block.isEmpty() || block.get().getIndex() > address.index()) {
                high = middle;
            } else if (block.get().getIndex() < address.index()) {
                low = next;
            } else {
                return block;
            }
        }
        return Optional.empty();
    }

    /** See {@link BlockAddress#readAllBlocks}. */
    public boolean readAllBlocks(DiskFile file, DayId day, Consumer<ArchiveBlock> consumer) {
        return BlockAddress.readAllBlocks(day, address -> findBlock(file::read, file.getSize(), address), consumer);
    }

    private Optional<ArchiveBlock> readBlock(AlignedBuffer.Source file, DayId day, long offset) {
        try {
            int length = ArchiveBlock.readLength(buffer.readBytes(file, offset, ArchiveBlock.HEADER_LENGTH));
            return length == 0
                    ? Optional.empty()
                    : ArchiveBlock.decodeBlock(buffer.readBytes(file, offset, length), day);
        } catch (UncheckedIOException e) {
            return Optional.empty();
        }
    }
}
