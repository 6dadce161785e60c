package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/** Stores {@link Attributes} in chains of records, each chain with one value of its user. Handle 0 is the empty one. */
public final class AttributePool extends RecordPool {
    static final int DATA_SIZE = 24;

    private static final int NEXT_RECORD = 0;
    private static final int USER_VALUE = 4;
    private static final int DATA = 8;

    private int addedCount;

    public AttributePool(StateMemory memory, String name) {
        super(memory, name, DATA + DATA_SIZE);
    }

    public int addAttributes(Attributes attributes) {
        if (attributes.isEmpty()) {
            return 0;
        }
        int handle = 0;
        for (int index = (attributes.getFieldLength() - 1) / DATA_SIZE; index >= 0; index--) {
            int record = allocateRecord();
            addedCount++;
            putInt(record, NEXT_RECORD, handle);
            for (int offset = 0; offset < DATA_SIZE; offset += Long.BYTES) {
                putLong(record, DATA + offset, ByteArrays.getLong(attributes.field, (long) index * DATA_SIZE + offset));
            }
            handle = record;
        }
        return handle;
    }

    /** Copies a value into {@code target} and returns {@code target}. */
    public Attributes loadAttributes(int handle, Attributes target) {
        target.length = handle == 0 ? 0 : (char) getInt(handle, DATA);
        for (int record = handle, index = 0; record != 0; record = getInt(record, NEXT_RECORD), index++) {
            ByteArrays.checkRange(target.field, index * DATA_SIZE, DATA_SIZE);
            for (int offset = 0; offset < DATA_SIZE; offset += Long.BYTES) {
                ByteArrays.putLong(target.field, (long) index * DATA_SIZE + offset, getLong(record, DATA + offset));
            }
        }
        return target;
    }

    public void freeAttributes(int handle) {
        for (int record = handle; record != 0; ) {
            int nextRecord = getInt(record, NEXT_RECORD);
            freeRecord(record);
            record = nextRecord;
        }
    }

    /** Queues the record after {@code record}, and returns it, or 0. */
    public int prefetchNextRecord(int record, PrefetchQueue queue) {
        int nextRecord = record == 0 ? 0 : getInt(record, NEXT_RECORD);
        prefetchRecord(nextRecord, queue);
        return nextRecord;
    }

    /** Queues as many new records as were added since the last call, up to {@code maxCount}. */
    public void prefetchNewAttributes(int maxCount, PrefetchQueue queue) {
        prefetchNewRecords(Math.min(maxCount, addedCount), queue);
        addedCount = 0;
    }

    public int getUserValue(int handle) {
        return getInt(handle, USER_VALUE);
    }

    public void setUserValue(int handle, int value) {
        putInt(handle, USER_VALUE, value);
    }
}
