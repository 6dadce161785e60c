package io.holdfast.engine.archive;

import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads blocks by their index, also behind damage. It blocks, and an instance belongs to one thread. */
public final class BlockFinder {
    private static final int MIN_GAP_UNIT_COUNT = 2 * ArchiveBlock.MAX_LENGTH / DiskFile.BLOCK_SIZE;

    private final AlignedBuffer buffer = new AlignedBuffer();
    /** The long ranges without a block, in units of BLOCK_SIZE. Otherwise each search in a destroyed file would read all of it. */
    private final Map<DayId, BitSet> gapsByDay = new HashMap<>();

    /** Returns nothing if the block is absent, corrupt or unreadable. */
    public Optional<ArchiveBlock> findBlock(AlignedBuffer.Source file, long fileSize, BlockAddress address) {
        // A binary search over the aligned offsets, which starts at the expected one.
        int low = 0;
        int high = Math.toIntExact(Math.ceilDiv(fileSize, DiskFile.BLOCK_SIZE));
        int middle = Math.clamp(address.expectedOffset() / DiskFile.BLOCK_SIZE, low, high);
        BitSet gaps = gapsByDay.computeIfAbsent(address.day(), _ -> new BitSet());
        for (; low < high; middle = (low + high) >>> 1) {
            Optional<ArchiveBlock> block = Optional.empty();
            int next = middle;
            for (int unit = middle; block.isEmpty() && unit < high; unit = gaps.nextClearBit(next)) {
                block = readBlock(file, address.day(), (long) unit * DiskFile.BLOCK_SIZE);
                next = unit + 1;
            }
            if (block.isPresent() && gaps.get(next - 1)) {
                // The file has been restored, or its read errors have ended.
                gaps.clear();
            } else if (next - middle > MIN_GAP_UNIT_COUNT) {
                gaps.set(middle, next - 1);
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

    /** Must follow the replacement of the file of {@code day}. */
    public void clearGaps(DayId day) {
        gapsByDay.remove(day);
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
