package io.holdfast.engine.matching.book;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.TickTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Each instrument's {@link TickTable}. */
final class TickTables {
    private static final int ROW_COUNT = 0;

    /** A price and a tick size for each row. */
    private static final int FIRST_VALUE = 1;

    private static final int COLUMN_COUNT = 64;

    private final LongTable table;

    /** A venue has few different tables, and shared ones stay in the CPU cache. */
    private final Map<TickTable, TickTable> sharedTables = new HashMap<>();

    TickTables(StateMemory memory) {
        table = new LongTable(memory, "matching.instruments.tickTables", COLUMN_COUNT);
    }

    void storeTable(int instrumentIndex, TickTable ticks) {
        if (ticks.equals(loadTable(instrumentIndex))) {
            return;
        }
        table.setValue(instrumentIndex, ROW_COUNT, ticks.rows().size());
        int column = FIRST_VALUE;
        for (TickTable.Row row : ticks.rows()) {
            table.setValue(instrumentIndex, column++, row.minPrice());
            table.setValue(instrumentIndex, column++, row.tickSize());
        }
    }

    TickTable loadTable(int instrumentIndex) {
        List<TickTable.Row> rows = IntStream.range(0, (int) table.getValue(instrumentIndex, ROW_COUNT))
                .map(index -> FIRST_VALUE + 2 * index)
                .mapToObj(column -> new TickTable.Row(
                        table.getValue(instrumentIndex, column), table.getValue(instrumentIndex, column + 1)))
                .toList();
        return sharedTables.computeIfAbsent(new TickTable(rows), Function.identity());
    }
}
