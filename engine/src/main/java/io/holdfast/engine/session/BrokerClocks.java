package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonStep;

/** Uses log time to tell a delayed Logon from a current one, where its SendingTime is not above that of the last. */
final class BrokerClocks {
    private static final long SECOND_NS = 1_000_000_000L;

    /** By how much the delays from a broker to the log may differ between two Logons that are both current. */
    private static final long MAX_JITTER_NS = 250_000_000L;

    /** The log time of the Logon whose SendingTime is LOGON_SENDING_TIME_NS. */
    private static final int ACCEPTED_TIME_NS = 0;

    // The first of the recent Logons with a SendingTime before that one.
    private static final int OLDER_SENDING_TIME_NS = 1;
    private static final int OLDER_TIME_NS = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable rows;
    private final SessionRows sessionRows;

    BrokerClocks(StateMemory memory, SessionRows sessionRows) {
        this.rows = new LongTable(memory, "sessions.broker-clocks", COLUMN_COUNT);
        this.sessionRows = sessionRows;
    }

    /** Must precede the change of LOGON_SENDING_TIME_NS. */
    void onLogonAccepted(int sessionId, long sendingTimeNs, long timestampNs) {
        if (sendingTimeNs > sessionRows.getLogonSendingTimeNs(sessionId)) {
            rows.setValue(sessionId, ACCEPTED_TIME_NS, timestampNs);
        }
    }

    boolean precedesAcceptedLogon(LogonDecoder logon) {
        return getLatestInstantNs(logon.sendingTimeNs()) < sessionRows.getLogonSendingTimeNs(logon.sessionId());
    }

    /** Tells whether {@code logon} precedes the accepted one, or duplicates it at another gateway. */
    boolean isOlder(int clientId, LogonDecoder logon, LogonStep step, long timestampNs) {
        return precedesAcceptedLogon(logon)
                || (step == LogonStep.CHECK
                        && sessionRows.getOwnerClientId(logon.sessionId()) != clientId
                        && isDelayedDuplicate(logon.sessionId(), logon.sendingTimeNs(), timestampNs));
    }

    /** Tells whether a Logon has the SendingTime of the accepted one, and arrives too long after it to be its successor. */
    private boolean isDelayedDuplicate(int sessionId, long sendingTimeNs, long timestampNs) {
        return sendingTimeNs == sessionRows.getLogonSendingTimeNs(sessionId)
                && timestampNs - rows.getValue(sessionId, ACCEPTED_TIME_NS) > getToleranceNs(sendingTimeNs);
    }

    /**
     * Lowers LOGON_SENDING_TIME_NS if the broker's clock has stepped back. Its older Logons then arrive as far apart as
     * they were sent, whereas delayed ones arrive together.
     */
    void detectClockStep(int sessionId, long sendingTimeNs, long timestampNs) {
        if (sendingTimeNs <= 0 || sendingTimeNs >= sessionRows.getLogonSendingTimeNs(sessionId)) {
            return;
        }
        long firstSendingTimeNs = rows.getValue(sessionId, OLDER_SENDING_TIME_NS);
        long sendingIntervalNs = sendingTimeNs - firstSendingTimeNs;
        long arrivalIntervalNs = timestampNs - rows.getValue(sessionId, OLDER_TIME_NS);
        long toleranceNs = getToleranceNs(sendingTimeNs);
        if (Math.abs(sendingIntervalNs - arrivalIntervalNs) > toleranceNs) {
            rows.setValue(sessionId, OLDER_SENDING_TIME_NS, sendingTimeNs);
            rows.setValue(sessionId, OLDER_TIME_NS, timestampNs);
        } else if (sendingIntervalNs >= 2 * toleranceNs) {
            sessionRows.rewindLogonSendingTime(sessionId, firstSendingTimeNs);
        }
    }

    /** A SendingTime in whole seconds stands for any instant of that second. */
    private static long getLatestInstantNs(long sendingTimeNs) {
        return sendingTimeNs > 0 && sendingTimeNs % SECOND_NS == 0 ? sendingTimeNs + SECOND_NS - 1 : sendingTimeNs;
    }

    private static long getToleranceNs(long sendingTimeNs) {
        return getLatestInstantNs(sendingTimeNs) - sendingTimeNs + MAX_JITTER_NS;
    }
}
