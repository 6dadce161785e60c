package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/**
 * A part of {@link LegacyRefusals}: the sessions that got the Logout of a refused Logon while their last connection had no closing record. An engine that counts every
 * Logout, such as QuickFIX C++, then skips the number that it expected, so a Logon after a move or a lost disk repeats the undelivered reports.
 */
final class OutOfSequenceLogouts {
    /** By session: the latest SendingTime of such a Logon, or 0. */
    private final LongTable sendingTimesNs;

    OutOfSequenceLogouts(StateMemory memory) {
        this.sendingTimesNs = new LongTable(memory, "sessions.out-of-sequence-logouts", 1);
    }

    void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        sendingTimesNs.prefetchRow(sessionId, queue);
    }

    void addLogout(int sessionId, long logonSendingTimeNs) {
        sendingTimesNs.raiseValue(sessionId, 0, Math.max(1, logonSendingTimeNs));
    }

    boolean hasLogout(int sessionId) {
        return sendingTimesNs.getFlag(sessionId, 0);
    }

    /** Tells whether the session has such Logouts, and all their Logons were sent before {@code sendingTimeNs}. */
    boolean areLogonsBefore(int sessionId, long sendingTimeNs) {
        return hasLogout(sessionId) && sendingTimesNs.getValue(sessionId, 0) < sendingTimeNs;
    }

    void clearLogouts(int sessionId) {
        if (hasLogout(sessionId)) {
            sendingTimesNs.setValue(sessionId, 0, 0);
        }
    }
}
