package io.holdfast.gateway.logon;

import io.holdfast.fix.session.LogonRequest;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The latest series of authenticated Logons that each session has sent without success. Each takes a MsgSeqNum, so only the
 * first shows whether the broker has made a scheduled reset.
 */
final class LogonAttempts {
    /** The attempts in between went to the broker's other addresses. */
    private static final int MAX_SEQ_NUM_STEP = 8;

    private record Series(LogonRequest firstLogon, long lastSeqNum) {
        boolean isContinuedBy(long seqNum) {
            return seqNum > lastSeqNum && seqNum - lastSeqNum <= MAX_SEQ_NUM_STEP;
        }
    }

    private final Int2ObjectHashMap<Series> seriesBySessionId = new Int2ObjectHashMap<>();

    /** Returns the first Logon of the series. After a failed 141=Y the broker may continue its numbers, so that starts none. */
    LogonRequest addAttempt(int sessionId, LogonRequest logon) {
        Series series = seriesBySessionId.remove(sessionId);
        LogonRequest firstLogon = series != null && series.isContinuedBy(logon.seqNum()) ? series.firstLogon() : logon;
        if (!logon.reset()) {
            seriesBySessionId.put(sessionId, new Series(firstLogon, logon.seqNum()));
        }
        return firstLogon;
    }

    void removeSeries(int sessionId) {
        seriesBySessionId.remove(sessionId);
    }
}
