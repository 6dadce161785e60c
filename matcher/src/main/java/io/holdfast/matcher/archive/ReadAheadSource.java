package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Has the blocks after a requested one computed while that is written. It serves one request at a time. */
final class ReadAheadSource implements BlockSource {
    private static final int READ_AHEAD_COUNT = 16;

    private record BlockId(DayId day, int index) {}

    private final BlockSource source;
    private final ToIntFunction<DayId> blockCounts;
    private final Map<BlockId, Read> reads = new HashMap<>();

    /** {@code source} ignores the expected offset. */
    ReadAheadSource(BlockSource source, ToIntFunction<DayId> blockCounts) {
        this.source = source;
        this.blockCounts = blockCounts;
    }

    @Override
    public void readBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onRead) {
        Read read = reads.remove(new BlockId(address.day(), address.index()));
        if (read == null) {
            // Another day's turn, a new pass, or a retry.
            reads.clear();
            read = new Read(address);
        }
        read.deliverTo(block -> {
            if (block.isPresent()) {
                readAhead(address);
            } else {
                reads.clear();
            }
            onRead.accept(block);
        });
    }

    private void readAhead(BlockAddress address) {
        int endIndex = Math.min(address.index() + 1 + READ_AHEAD_COUNT, blockCounts.applyAsInt(address.day()));
        for (int index = address.index() + 1; index < endIndex; index++) {
            reads.computeIfAbsent(
                    new BlockId(address.day(), index), id -> new Read(new BlockAddress(id.day, id.index, 0)));
        }
    }

    private final class Read {
        private Optional<ArchiveBlock> result = Optional.empty();
        private boolean isDone;
        private @Nullable Consumer<Optional<ArchiveBlock>> consumer;

        Read(BlockAddress address) {
            source.readBlock(address, block -> {
                result = block;
                isDone = true;
                if (consumer != null) {
                    consumer.accept(block);
                }
            });
        }

        void deliverTo(Consumer<Optional<ArchiveBlock>> newConsumer) {
            consumer = newConsumer;
            if (isDone) {
                newConsumer.accept(result);
            }
        }
    }
}
