package io.holdfast.engine.matching.table;

/**
 * Records to bring into the CPU cache. Java has no prefetch instruction, so they are read in a loop that is short
 * enough for the processor to overlap the cache misses.
 */
public final class PrefetchQueue {
    private final RecordTable[] tables;
    private final int[] records;
    private int count;

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public PrefetchQueue(int capacity) {
        tables = new RecordTable[capacity];
        records = new int[capacity];
    }

    /** Does nothing if {@code record} is negative or the queue is full. */
    public void addRecord(RecordTable table, int record) {
        if (record >= 0 && count < records.length) {
            tables[count] = table;
            records[count++] = record;
        }
    }

    /** Reads and removes every record, and tells whether there was any. */
    public boolean readRecords() {
        int recordCount = count;
        int sum = 0;
        for (int index = 0; index < recordCount; index++) {
            sum += tables[index].getInt(records[index], 0);
        }
        checksum += sum;
        count = 0;
        return recordCount != 0;
    }
}
