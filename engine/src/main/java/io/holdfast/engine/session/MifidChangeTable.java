package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.MifidChanges;
import java.util.stream.LongStream;

/** The {@link MifidChanges} of each session, in a ring. */
final class MifidChangeTable {
    private static final int COUNT = 0;

    /** The count and a spare column, and then the two values of each change. */
    private static final int COLUMN_COUNT = 2 * (1 + MifidChanges.MAX_COUNT);

    private final LongTable table;

    MifidChangeTable(StateMemory memory) {
        table = new LongTable(memory, "directory.mifid-changes", COLUMN_COUNT);
    }

    void addChange(int sessionId, MifidChanges.Change change) {
        int column = getColumn(table.addValue(sessionId, COUNT, 1) - 1);
        table.setValue(sessionId, column, change.lastExecId());
        table.setValue(sessionId, column + 1, change.lastEpoch());
    }

    MifidChanges getChanges(int sessionId) {
        long count = table.getValue(sessionId, COUNT);
        return new MifidChanges(LongStream.range(Math.max(0, count - MifidChanges.MAX_COUNT), count)
                .mapToInt(MifidChangeTable::getColumn)
                .mapToObj(column -> new MifidChanges.Change(
                        table.getValue(sessionId, column), (int) table.getValue(sessionId, column + 1)))
                .toList());
    }

    private static int getColumn(long changeIndex) {
        return 2 * (1 + (int) (changeIndex % MifidChanges.MAX_COUNT));
    }
}
