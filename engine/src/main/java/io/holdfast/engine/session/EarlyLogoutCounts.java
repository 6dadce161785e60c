package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * A part of {@link LegacyRefusals}. Counts the Logouts of a session's refused Logons from its last reply until a scheduled reset is due. They have the old
 * numbers, but an engine that has reset before the close, such as QuickFIX C++, counts them in its new numbering.
 */
final class EarlyLogoutCounts {
    private static final int EARLY_COUNT = 0;

    /** Includes the Logouts while the reset is due. */
    private static final int TOTAL_COUNT = 1;

    private static final int COLUMN_COUNT = 2;

    private final LongTable counts;

    EarlyLogoutCounts(StateMemory memory) {
        this.counts = new LongTable(memory, "sessions.early-logout-counts", COLUMN_COUNT);
    }

    void addLogout(int sessionId, boolean isResetDue) {
        counts.addValue(sessionId, EARLY_COUNT, isResetDue ? 0 : 1);
        counts.addValue(sessionId, TOTAL_COUNT, 1);
    }

    void clearCount(int sessionId) {
        if (counts.getFlag(sessionId, TOTAL_COUNT)) {
            counts.setValue(sessionId, EARLY_COUNT, 0);
            counts.setValue(sessionId, TOTAL_COUNT, 0);
        }
    }

    long getTotalCount(int sessionId) {
        return counts.getValue(sessionId, TOTAL_COUNT);
    }

    /** Returns an upper bound: each Logout since the broker's reset answered a Logon below {@code inboundSeqNum}. */
    long countLogoutsSinceReset(int sessionId, long inboundSeqNum) {
        return Math.clamp(inboundSeqNum - 1, 0, counts.getValue(sessionId, EARLY_COUNT));
    }
}
