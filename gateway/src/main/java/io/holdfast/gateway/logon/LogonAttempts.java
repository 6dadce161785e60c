package io.holdfast.gateway.logon;

import io.holdfast.fix.session.LogonRequest;
import io.holdfast.gateway.session.RecordWriter;
import io.holdfast.protocol.Messages;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The latest series of authenticated Logons that each session has sent without success. Each takes a MsgSeqNum, so only the
 * first shows whether the broker has made a scheduled reset.
 */
final class LogonAttempts {
    private record Series(LogonRequest firstLogon, long lastSeqNum) {
        boolean isContinuedBy(long seqNum) {
            return seqNum > lastSeqNum && seqNum - lastSeqNum <= Messages.MAX_LOGON_SERIES_STEP;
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

    /** Puts the session's series, if any, in the record stream, so that it outlasts this process. */
    void recordSeries(int sessionId, RecordWriter recordWriter) {
        Series series = seriesBySessionId.get(sessionId);
        if (series != null) {
            recordWriter.appendLogonSeries(
                    sessionId, series.firstLogon().seqNum(), series.firstLogon().sendingTimeNs(), series.lastSeqNum());
        }
    }

    void removeSeries(int sessionId) {
        seriesBySessionId.remove(sessionId);
    }
}
