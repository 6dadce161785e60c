package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** For each session, the epochs whose Logons the last forced recovery may have lost. Their held requests can survive as copies. */
final class LostEpochs {
    private static final int FIRST_EPOCH = 0;
    private static final int END_EPOCH = 1;
    private static final int MAX_ORDER_ID = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable rows;

    LostEpochs(StateMemory memory) {
        rows = new LongTable(memory, "held-requests.lost-epochs", COLUMN_COUNT);
    }

    void setEpochs(int sessionId, long firstEpoch, long endEpoch, long maxOrderId) {
        rows.setValue(sessionId, FIRST_EPOCH, firstEpoch);
        rows.setValue(sessionId, END_EPOCH, endEpoch);
        rows.setValue(sessionId, MAX_ORDER_ID, maxOrderId);
    }

    boolean containsEpoch(int sessionId, int epoch) {
        return epoch >= rows.getValue(sessionId, FIRST_EPOCH) && epoch < rows.getValue(sessionId, END_EPOCH);
    }

    /** Returns the highest OrderID that a request of a lost epoch may affect. */
    long getMaxOrderId(int sessionId) {
        return rows.getValue(sessionId, MAX_ORDER_ID);
    }
}
