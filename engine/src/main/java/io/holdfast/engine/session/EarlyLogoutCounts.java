package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * Counts the Logouts of a session's refused Logons from its last reply until a scheduled reset is due. They have the old
 * numbers, but an engine that has reset before the close, such as QuickFIX C++, counts them in its new numbering.
 */
final class EarlyLogoutCounts {
    private final LongTable counts;

    EarlyLogoutCounts(StateMemory memory) {
        this.counts = new LongTable(memory, "sessions.early-logout-counts", 1);
    }

    void addLogout(int sessionId) {
        counts.addValue(sessionId, 0, 1);
    }

    void clearCount(int sessionId) {
        if (counts.getFlag(sessionId, 0)) {
            counts.setValue(sessionId, 0, 0);
        }
    }

    /** Returns an upper bound: each Logout since the broker's reset answered a Logon below {@code inboundSeqNum}. */
    long countLogoutsSinceReset(int sessionId, long inboundSeqNum) {
        return Math.clamp(inboundSeqNum - 1, 0, counts.getValue(sessionId, 0));
    }
}
