package io.holdfast.engine.matching.history;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The blocks that were used last, by number. No result depends on what it holds, only when a request can go on. */
final class BlockCache {
    /** Far more than the reads that can complete between two polls of one block. */
    private static final int MAX_BLOCK_COUNT = 4096;

    /** The blocks of one eviction are adjacent in the store, and so cost one read. */
    private static final int BLOCKS_PER_LISTING_READ = 8;

    private final HistoryIndex index;
    private final HistoryStore store;
    private final IntHashSet pendingBlocks = new IntHashSet();
    private final Map<Integer, HistoryBlock> blocks = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Integer, HistoryBlock> eldest) {
            return size() > MAX_BLOCK_COUNT;
        }
    };

    BlockCache(HistoryIndex index, HistoryStore store) {
        this.index = index;
        this.store = store;
    }

    /** Returns null while the block is being read for {@code sessionId}. */
    @Nullable
    HistoryBlock pollBlock(int block, int sessionId) {
        HistoryBlock found = findBlock(block);
        if (found == null && !pendingBlocks.contains(block)) {
            startRead(new int[] {block}, sessionId);
        }
        return found;
    }

    /** Like {@link #pollBlock}, and also reads the session's preceding blocks. */
    @Nullable
    HistoryBlock pollListedBlock(int block) {
        HistoryBlock found = findBlock(block);
        if (found == null && !pendingBlocks.contains(block)) {
            IntArrayList numbers = new IntArrayList();
            for (int next = block;
                    next != HistoryTables.NO_BLOCK
                            && numbers.size() < BLOCKS_PER_LISTING_READ
                            && !pendingBlocks.contains(next);
                    next = index.getPreviousBlock(next)) {
                numbers.addInt(0, next);
            }
            startRead(numbers.toIntArray(), HistoryStore.NO_SESSION);
        }
        return found;
    }

    private @Nullable HistoryBlock findBlock(int block) {
        return blocks.computeIfAbsent(block, _ -> {
            byte[] bytes = store.copyRecentRecord(index.getLocator(block));
            return bytes == null ? null : new HistoryBlock(bytes);
        });
    }

    private void startRead(int[] numbers, int sessionId) {
        IntStream.of(numbers).forEach(pendingBlocks::add);
        store.startRead(IntStream.of(numbers).mapToLong(index::getLocator).toArray(), sessionId, records -> {
            for (int position = 0; position < numbers.length; position++) {
                pendingBlocks.remove(numbers[position]);
                blocks.put(numbers[position], new HistoryBlock(records[position]));
            }
        });
    }
}
