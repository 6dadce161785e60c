package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;

/** A part of {@link LegacyRefusals}: each session's latest series of failed Logons, which outlasts the gateways that received them. */
final class FailedLogons {
    /** 0 if there is no series. */
    private static final int FIRST_SEQ_NUM = 0;

    private static final int FIRST_TIME_NS = 1;
    private static final int LAST_SEQ_NUM = 2;

    /** The latest SendingTime at which a gateway's recorded series began. */
    private static final int LAST_PART_TIME_NS = 3;

    /** A series counts only if it began after this SendingTime. */
    private static final int DISCARD_TIME_NS = 4;

    private static final int COLUMN_COUNT = 5;

    /** By how much the MsgSeqNum may rise between two Logons of a series. */
    private static final int MAX_SERIES_STEP = 8;

    private final LongTable rows;
    private final SessionRows sessionRows;

    FailedLogons(StateMemory memory, SessionRows sessionRows) {
        this.rows = new LongTable(memory, "sessions.failed-logons", COLUMN_COUNT);
        this.sessionRows = sessionRows;
    }

    /** Joins the parts of a series that two gateways have received, in either order. A repeat from a journal replay changes nothing. */
    void addSeries(LogonSeriesDecoder series) {
        int sessionId = series.sessionId();
        if (!isCurrent(sessionId, series.firstTimeNs())) {
            return;
        }
        rows.raiseValue(sessionId, LAST_PART_TIME_NS, series.firstTimeNs());
        long firstSeqNum = rows.getValue(sessionId, FIRST_SEQ_NUM);
        if (isContinuedBy(sessionId, series.firstSeqNum(), series.firstTimeNs())) {
            rows.raiseValue(sessionId, LAST_SEQ_NUM, series.lastSeqNum());
        } else if (series.firstTimeNs() > rows.getValue(sessionId, FIRST_TIME_NS)) {
            setFirstLogon(series);
            rows.setValue(sessionId, LAST_SEQ_NUM, series.lastSeqNum());
        } else if (isInSeries(firstSeqNum, series.firstSeqNum(), series.lastSeqNum())) {
            setFirstLogon(series);
            rows.raiseValue(sessionId, LAST_SEQ_NUM, series.lastSeqNum());
        }
    }

    /** Discards every series that began by {@code sendingTimeNs}, also one that a gateway still has or commits later. */
    void discardSeries(int sessionId, long sendingTimeNs) {
        rows.raiseValue(sessionId, DISCARD_TIME_NS, sendingTimeNs);
    }

    void discardRecordedSeries(int sessionId) {
        discardSeries(sessionId, rows.getValue(sessionId, LAST_PART_TIME_NS));
    }

    /** Forgets the earlier SendingTimes, because one from a clock that was ahead would void every later series. */
    void onLogonFinalized(int sessionId) {
        if (rows.getFlag(sessionId, FIRST_TIME_NS) || rows.getFlag(sessionId, DISCARD_TIME_NS)) {
            for (int column = 0; column < COLUMN_COUNT; column++) {
                rows.setValue(sessionId, column, 0);
            }
        }
    }

    /** Returns the MsgSeqNum that began the series of {@code logon} if that can follow a reset, and otherwise its own. */
    long findFirstSeqNum(LogonDecoder logon) {
        int sessionId = logon.sessionId();
        boolean hasAttempt = logon.firstAttemptSeqNum() > 0 && isCurrent(sessionId, logon.firstAttemptTimeNs());
        long seqNum = hasAttempt ? logon.firstAttemptSeqNum() : logon.inboundSeqNum();
        if (isContinuedBy(sessionId, seqNum, logon.sendingTimeNs())) {
            seqNum = rows.getValue(sessionId, FIRST_SEQ_NUM);
        }
        // A higher number that is below the session's is rather an old one, such as that of a standby engine.
        return seqNum <= MAX_SERIES_STEP ? seqNum : logon.inboundSeqNum();
    }

    private void setFirstLogon(LogonSeriesDecoder series) {
        rows.setValue(series.sessionId(), FIRST_SEQ_NUM, series.firstSeqNum());
        rows.setValue(series.sessionId(), FIRST_TIME_NS, series.firstTimeNs());
    }

    private boolean isContinuedBy(int sessionId, long seqNum, long sendingTimeNs) {
        long firstTimeNs = rows.getValue(sessionId, FIRST_TIME_NS);
        return rows.getFlag(sessionId, FIRST_SEQ_NUM)
                && isCurrent(sessionId, firstTimeNs)
                && sendingTimeNs >= firstTimeNs
                && isInSeries(seqNum, rows.getValue(sessionId, FIRST_SEQ_NUM), rows.getValue(sessionId, LAST_SEQ_NUM));
    }

    /** Tells whether a series that began at {@code firstTimeNs} follows the last accepted Logon, and is not discarded. */
    private boolean isCurrent(int sessionId, long firstTimeNs) {
        return firstTimeNs > sessionRows.getLogonSendingTimeNs(sessionId)
                && firstTimeNs > rows.getValue(sessionId, DISCARD_TIME_NS);
    }

    private static boolean isInSeries(long seqNum, long firstSeqNum, long lastSeqNum) {
        return seqNum >= firstSeqNum && seqNum - lastSeqNum <= MAX_SERIES_STEP;
    }
}
