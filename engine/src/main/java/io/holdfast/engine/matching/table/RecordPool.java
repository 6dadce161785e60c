package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/** Allocates records from a free list. A free record is zero except for its first four bytes. */
public class RecordPool extends RecordTable {
    private static final int HEADER = 0;
    private static final int FIRST_FREE = 0;
    private static final int HIGHEST_RECORD = 4;
    /** A lower bound, because an image of version 1 has free records and no count. No result depends on it. */
    private static final int FREE_COUNT = 8;

    private static final int NEXT_FREE = 0;

    private final FreedHandles freedHandles = new FreedHandles();

    /** {@code recordSize} is at least 16. */
    @SuppressWarnings("this-escape") // The memory only keeps the suppliers, which call final methods.
    public RecordPool(StateMemory memory, String name, int recordSize) {
        super(memory, name, recordSize);
        memory.addFreeByteSource(() -> (long) getInt(HEADER, FREE_COUNT) * recordSize);
        memory.addGrowthLimitSource(
                () -> ((long) Integer.MAX_VALUE - getHighestRecord() + getInt(HEADER, FREE_COUNT)) * recordSize);
    }

    /** Returns the positive handle of a zeroed record. */
    public final int allocateRecord() {
        int record = getInt(HEADER, FIRST_FREE);
        if (record == 0) {
            return addInt(HEADER, HIGHEST_RECORD, 1);
        }
        putInt(HEADER, FIRST_FREE, getInt(record, NEXT_FREE));
        putInt(HEADER, FREE_COUNT, Math.max(0, getInt(HEADER, FREE_COUNT) - 1));
        putInt(record, NEXT_FREE, 0);
        freedHandles.popHandle();
        return record;
    }

    public final void freeRecord(int record) {
        clearRecord(record);
        putInt(record, NEXT_FREE, getInt(HEADER, FIRST_FREE));
        putInt(HEADER, FIRST_FREE, record);
        addInt(HEADER, FREE_COUNT, 1);
        freedHandles.pushHandle(record);
    }

    /** Queues the records of the next {@code count} allocations. */
    public final void prefetchNewRecords(int count, PrefetchQueue queue) {
        int reusedCount = Math.min(count, freedHandles.getCount());
        for (int index = 0; index < count; index++) {
            prefetchRecord(
                    index < reusedCount ? freedHandles.peekHandle(index) : getHighestRecord() + 1 + index - reusedCount,
                    queue);
        }
    }

    /** The result is an upper bound; see {@link #FREE_COUNT}. */
    public final int countAllocatedRecords() {
        return getHighestRecord() - getInt(HEADER, FREE_COUNT);
    }

    /** Returns the highest handle ever allocated. */
    public final int getHighestRecord() {
        return getInt(HEADER, HIGHEST_RECORD);
    }
}
