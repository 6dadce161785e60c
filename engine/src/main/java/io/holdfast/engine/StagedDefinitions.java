package io.holdfast.engine;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The rows of the one change set that awaits its commit, each behind an int32 length. */
public final class StagedDefinitions {
    /** Bounds the rows of a change set with their lengths. It holds about 80,000 sessions. */
    public static final int MAX_LENGTH = 16 << 20;

    private static final int CHANGE_SET_ID = 0;
    private static final int ROW_COUNT = 1;
    private static final int LENGTH = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable header;
    private final PagedRegion rows;

    StagedDefinitions(StateMemory memory) {
        header = new LongTable(memory, "change-set.header", COLUMN_COUNT);
        rows = memory.getRegion("change-set.rows");
    }

    /** Drops the staged rows. */
    void startChangeSet(long changeSetId) {
        header.setValue(0, CHANGE_SET_ID, changeSetId);
        header.setValue(0, ROW_COUNT, 0);
        header.setValue(0, LENGTH, 0);
    }

    boolean hasExactly(long changeSetId, int rowCount) {
        return header.getValue(0, CHANGE_SET_ID) == changeSetId && header.getValue(0, ROW_COUNT) == rowCount;
    }

    int getLength() {
        return (int) header.getValue(0, LENGTH);
    }

    void appendRows(DirectBuffer items, int rowCount) {
        rows.putBytes(getLength(), items, 0, items.capacity());
        header.addValue(0, LENGTH, items.capacity());
        header.addValue(0, ROW_COUNT, rowCount);
    }

    /** Copies the row whose length is at {@code position} to the start of {@code target}, and returns that length. */
    int readRow(int position, MutableDirectBuffer target) {
        rows.getBytes(position, target, 0, Messages.LENGTH_PREFIX_SIZE);
        int length = target.getInt(0, ByteOrder.LITTLE_ENDIAN);
        rows.getBytes((long) position + Messages.LENGTH_PREFIX_SIZE, target, 0, length);
        return length;
    }
}
