package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/** The highest outagePhase of each session's epoch. It is a counter, so that a journal replay cannot bring an earlier one back. */
final class OutagePhases {
    /** Even, and above the phase of any record. */
    private static final long SKIPPED_PHASE = 1L << Integer.SIZE;

    private final LongTable rows;

    OutagePhases(StateMemory memory) {
        rows = new LongTable(memory, "sessions.outage-phases", 1);
    }

    void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        rows.prefetchRow(sessionId, queue);
    }

    void raisePhase(int sessionId, int phase) {
        if (phase > rows.getValue(sessionId, 0)) {
            rows.setValue(sessionId, 0, phase);
        }
    }

    /** Tells whether the session's records end in an outage, and so cover every report that was sent. */
    boolean isInOutage(int sessionId) {
        return isOutagePhase(getPhase(sessionId));
    }

    long getPhase(int sessionId) {
        return rows.getValue(sessionId, 0);
    }

    static boolean isOutagePhase(long phase) {
        return phase % 2 == 1;
    }

    void markLeaseSkipped(int sessionId) {
        rows.setValue(sessionId, 0, SKIPPED_PHASE);
    }

    /** Tells whether the epoch's journal was replayed and ended in an outage, so that it may lack later entries. */
    boolean mayJournalBeIncomplete(int sessionId) {
        return rows.getValue(sessionId, 0) == SKIPPED_PHASE;
    }

    void clearPhase(int sessionId) {
        if (rows.getFlag(sessionId, 0)) {
            rows.setValue(sessionId, 0, 0);
        }
    }
}
