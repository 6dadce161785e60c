package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * The runs that each session's last reset has kept, instead of numbering their messages again. A broker that resets in a loop
 * and confirms nothing thus gets every repeat, and stores nothing. There are none before cluster version 6.
 */
final class KeptRuns {
    private static final int REPORT_COUNT = 0;
    private static final int LOCAL_MESSAGE_COUNT = 1;
    private static final int COLUMN_COUNT = 2;

    private final LongTable rows;

    KeptRuns(StateMemory memory) {
        rows = new LongTable(memory, "sessions.kept-runs", COLUMN_COUNT);
    }

    boolean hasRuns(int sessionId) {
        return rows.getFlag(sessionId, REPORT_COUNT) || rows.getFlag(sessionId, LOCAL_MESSAGE_COUNT);
    }

    UndeliveredRuns getRuns(int sessionId) {
        return UndeliveredRuns.forKeptRuns(
                rows.getValue(sessionId, REPORT_COUNT), rows.getValue(sessionId, LOCAL_MESSAGE_COUNT));
    }

    void setRuns(int sessionId, UndeliveredRuns runs) {
        if (!runs.equals(getRuns(sessionId))) {
            rows.setValue(sessionId, REPORT_COUNT, runs.reportCount());
            rows.setValue(sessionId, LOCAL_MESSAGE_COUNT, runs.localMessageCount());
        }
    }
}
