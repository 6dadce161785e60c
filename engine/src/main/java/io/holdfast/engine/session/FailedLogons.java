package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.LOGON_SENDING_TIME_NS;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;

/** Each session's latest series of failed Logons, which outlasts the gateways that received them. */
final class FailedLogons {
    /** 0 if there is no series. */
    private static final int FIRST_SEQ_NUM = 0;

    private static final int FIRST_TIME_NS = 1;
    private static final int LAST_SEQ_NUM = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable rows;
    private final LongTable sessionRows;

    FailedLogons(StateMemory memory, LongTable sessionRows) {
        this.rows = new LongTable(memory, "sessions.failed-logons", COLUMN_COUNT);
        this.sessionRows = sessionRows;
    }

    /** A repeat from a journal replay, or an older series, changes nothing. */
    void addSeries(LogonSeriesDecoder series) {
        int sessionId = series.sessionId();
        if (isContinuedBy(sessionId, series.firstSeqNum(), series.firstTimeNs())) {
            rows.raiseValue(sessionId, LAST_SEQ_NUM, series.lastSeqNum());
        } else if (series.firstTimeNs() > rows.getValue(sessionId, FIRST_TIME_NS)) {
            rows.setValue(sessionId, FIRST_SEQ_NUM, series.firstSeqNum());
            rows.setValue(sessionId, FIRST_TIME_NS, series.firstTimeNs());
            rows.setValue(sessionId, LAST_SEQ_NUM, series.lastSeqNum());
        }
    }

    /** Discards the series that began by {@code sendingTimeNs}, also one that is committed later. */
    void discardSeries(int sessionId, long sendingTimeNs) {
        if (sendingTimeNs >= rows.getValue(sessionId, FIRST_TIME_NS)) {
            rows.setValue(sessionId, FIRST_SEQ_NUM, 0);
            rows.setValue(sessionId, FIRST_TIME_NS, sendingTimeNs);
        }
    }

    /** Returns the MsgSeqNum that began the series of {@code logon}, counting only Logons after the last accepted one. */
    long findFirstSeqNum(LogonDecoder logon) {
        int sessionId = logon.sessionId();
        boolean hasAttempt =
                logon.firstAttemptSeqNum() > 0 && isAfterAcceptedLogon(sessionId, logon.firstAttemptTimeNs());
        long seqNum = hasAttempt ? logon.firstAttemptSeqNum() : logon.inboundSeqNum();
        return isContinuedBy(sessionId, seqNum, logon.sendingTimeNs())
                ? rows.getValue(sessionId, FIRST_SEQ_NUM)
                : seqNum;
    }

    private boolean isContinuedBy(int sessionId, long seqNum, long sendingTimeNs) {
        long firstTimeNs = rows.getValue(sessionId, FIRST_TIME_NS);
        return rows.getFlag(sessionId, FIRST_SEQ_NUM)
                && isAfterAcceptedLogon(sessionId, firstTimeNs)
                && sendingTimeNs >= firstTimeNs
                && seqNum >= rows.getValue(sessionId, FIRST_SEQ_NUM)
                && seqNum - rows.getValue(sessionId, LAST_SEQ_NUM) <= Messages.MAX_LOGON_SERIES_STEP;
    }

    private boolean isAfterAcceptedLogon(int sessionId, long sendingTimeNs) {
        return sendingTimeNs > sessionRows.getValue(sessionId, LOGON_SENDING_TIME_NS);
    }
}
