package io.holdfast.engine;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.util.Optional;

/** The results of the latest operator commands that had a request ID, so that a repeat after a lost reply is not applied again. */
final class CommandResults {
    /** A client repeats a command for 20 s at most. */
    private static final int CAPACITY = 1024;

    /** Its first column counts the results. The other rows are a ring. */
    private static final int HEADER_ROW = 0;

    private static final int REQUEST_ID = 0;
    private static final int OUTCOME = 1;
    private static final int AFFECTED_COUNT = 2;
    private static final int COLUMN_COUNT = 4;

    record Result(CommandOutcome outcome, long affectedCount) {}

    private final LongTable table;

    CommandResults(StateMemory memory) {
        table = new LongTable(memory, "matching.commandResults", COLUMN_COUNT);
    }

    Optional<Result> findResult(long requestId) {
        for (long row = Math.min(table.getValue(HEADER_ROW, 0), CAPACITY); row > HEADER_ROW; row--) {
            if (table.getValue(row, REQUEST_ID) == requestId) {
                return Optional.of(new Result(
                        CommandOutcome.get((short) table.getValue(row, OUTCOME)), table.getValue(row, AFFECTED_COUNT)));
            }
        }
        return Optional.empty();
    }

    void addResult(long requestId, CommandOutcome outcome, long affectedCount) {
        long row = 1 + (table.addValue(HEADER_ROW, 0, 1) - 1) % CAPACITY;
        table.setValue(row, REQUEST_ID, requestId);
        table.setValue(row, OUTCOME, outcome.value());
        table.setValue(row, AFFECTED_COUNT, affectedCount);
    }
}
