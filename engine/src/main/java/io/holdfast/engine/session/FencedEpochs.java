package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The frontiers of the epochs that ended while their owners may have had uncommitted records. Such a record can no longer change
 * the session's numbering. It continues its epoch's frontier instead, and becomes LateRuns of the audit trail.
 */
public final class FencedEpochs {
    private static final int EPOCH = 0;
    private static final int OWNER_CLIENT_ID = 1;
    private static final int NEXT_SEQ_NUM = 2;
    private static final int NUMBERED_REPORT_INDEX = 3;
    private static final int POSS_RESEND_REPORT_INDEX = 4;
    private static final int END_RUN = 5;
    private static final int LAST_REPORT_INDEX = 6;
    private static final int OUTAGE_PHASE = 7;
    private static final int AWAITS_RECORDS = 8;
    private static final int FIRST_RESPONSE_SEQ_NUM = 9;
    private static final int ENTRY_SIZE = 10;

    /** Of one session. */
    private static final int MAX_ENTRY_COUNT = 256;

    private static final byte NO_PENDING_STATUS = 0;
    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

    private final LongListPool entries;
    private final ReportStreams streams;
    private final TrailAmendments amendments;

    public FencedEpochs(StateMemory memory, ReportStreams streams, TrailAmendments amendments) {
        this.entries = new LongListPool(memory, "trail.fenced-epochs");
        this.streams = streams;
        this.amendments = amendments;
    }

    /** Saves the frontier of the session's current epoch, whose runs end before {@code endRun}. {@code awaitsRecords} is that of its UnclosedEpoch. */
    void addEpoch(int sessionId, SessionTable table, long endRun, boolean awaitsRecords) {
        entries.appendElement(sessionId, table.getEpoch(sessionId));
        entries.appendElement(sessionId, table.getOwnerClientId(sessionId));
        entries.appendElement(sessionId, table.getNextSeqNum(sessionId));
        entries.appendElement(sessionId, table.getNumberedReportIndex(sessionId));
        entries.appendElement(sessionId, table.rows.getPossResendReportIndex(sessionId));
        entries.appendElement(sessionId, endRun);
        entries.appendElement(sessionId, streams.getLastReportIndex(sessionId));
        entries.appendElement(sessionId, table.outagePhases.getPhase(sessionId));
        entries.appendElement(sessionId, awaitsRecords ? 1 : 0);
        long endIndex = entries.appendElement(sessionId, SessionNumbering.MAX_SEQ_NUM);
        entries.trimList(sessionId, endIndex - MAX_ENTRY_COUNT * ENTRY_SIZE);
    }

    void discardEpochs(int sessionId) {
        if (entries.getEndIndex(sessionId) > 0) {
            entries.trimList(sessionId, entries.getEndIndex(sessionId));
        }
    }

    /** Changes nothing unless {@code record} continues a fenced epoch of {@code clientId}. */
    void applyRecord(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        for (long index = entries.getEndIndex(sessionId) - ENTRY_SIZE;
                index >= entries.getStartIndex(sessionId);
                index -= ENTRY_SIZE) {
            Frontier frontier = new Frontier(sessionId, index);
            if (frontier.getField(EPOCH) == record.sessionEpoch() && frontier.getField(OWNER_CLIENT_ID) == clientId) {
                frontier.applyRecord(record);
                return;
            }
        }
    }

    /** Stores what stays in doubt of the epochs of {@code clientId}, which has restarted and has no further record of them. */
    void finishEpochs(int sessionId, int clientId, boolean isJournalComplete) {
        for (long index = entries.getStartIndex(sessionId);
                index < entries.getEndIndex(sessionId);
                index += ENTRY_SIZE) {
            if (entries.getElement(sessionId, index + OWNER_CLIENT_ID) == clientId) {
                Frontier frontier = new Frontier(sessionId, index);
                frontier.finishEpoch(
                        frontier.computeFirstSeqNum(),
                        isJournalComplete ? frontier.computeEndSeqNum() : SessionNumbering.MAX_SEQ_NUM);
            }
        }
    }

    /** One entry of a session's list. */
    private final class Frontier {
        private final int sessionId;
        private final long entryIndex;

        Frontier(int sessionId, long entryIndex) {
            this.sessionId = sessionId;
            this.entryIndex = entryIndex;
        }

        void applyRecord(SequenceRecordDecoder record) {
            long reportIndex = record.reportIndex();
            long expectedSeqNum = getField(NEXT_SEQ_NUM) + Math.max(0, reportIndex - getField(NUMBERED_REPORT_INDEX));
            // This also drops the repeats of a journal replay.
            if (reportIndex < 0
                    || reportIndex > streams.getLastReportIndex(sessionId)
                    || (record.seqNum() != 0 && record.seqNum() != expectedSeqNum)) {
                return;
            }
            setField(OUTAGE_PHASE, Math.max(getField(OUTAGE_PHASE), record.outagePhase()));
            if (record.pendingStatus() != NO_PENDING_STATUS) {
                numberReports(reportIndex - 1, NO_PENDING_STATUS);
            }
            numberReports(reportIndex, record.pendingStatus());
            if (record.seqNum() != 0) {
                DirectBuffer body = new UnsafeBuffer();
                record.wrapBody(body);
                if (body.capacity() > 0) {
                    storeRun(/* reportCount= */ 0, /* isPossResend= */ false, NO_PENDING_STATUS, body);
                    setField(FIRST_RESPONSE_SEQ_NUM, computeFirstSeqNum());
                }
                setField(NEXT_SEQ_NUM, expectedSeqNum + ResponseBlocks.countMessages(body, 0, body.capacity()));
            }
            if (record.closesSession() == Flag.TRUE) {
                UnsentNumbers.findSummary(record)
                        .ifPresent(summary -> storeUnsentRange(summary.firstUnwrittenSeqNum()));
                finishEpoch(getField(NEXT_SEQ_NUM), getField(NEXT_SEQ_NUM));
                setField(OWNER_CLIENT_ID, SessionListener.NO_CLIENT);
            }
        }

        /** A notice or reject leaves after its record, so a crash may have kept any late one from the socket. */
        long computeFirstSeqNum() {
            return Math.min(getField(FIRST_RESPONSE_SEQ_NUM), getField(NEXT_SEQ_NUM));
        }

        /** Only a report leaves before its record, and none does in an outage. */
        long computeEndSeqNum() {
            long reportCount = Math.max(0, getField(LAST_REPORT_INDEX) - getField(NUMBERED_REPORT_INDEX));
            return getField(NEXT_SEQ_NUM) + (OutagePhases.isOutagePhase(getField(OUTAGE_PHASE)) ? 0 : reportCount);
        }

        void finishEpoch(long firstSeqNum, long endSeqNum) {
            if (getField(AWAITS_RECORDS) != 0) {
                setField(AWAITS_RECORDS, 0);
                int length = amendments.encodeUnclosedEpoch(
                        sessionId,
                        (int) getField(EPOCH),
                        (int) getField(OWNER_CLIENT_ID),
                        firstSeqNum,
                        endSeqNum,
                        /* awaitsRecords= */ false);
                amendments.storeAmendment(sessionId, length);
            }
        }

        private void numberReports(long lastReportIndex, byte pendingStatus) {
            numberRun(Math.min(lastReportIndex, getField(POSS_RESEND_REPORT_INDEX)), true, pendingStatus);
            numberRun(lastReportIndex, false, pendingStatus);
        }

        private void numberRun(long lastReportIndex, boolean isPossResend, byte pendingStatus) {
            long reportCount = lastReportIndex - getField(NUMBERED_REPORT_INDEX);
            if (reportCount > 0) {
                storeRun(reportCount, isPossResend, pendingStatus, NO_BODY);
                setField(NUMBERED_REPORT_INDEX, lastReportIndex);
                setField(NEXT_SEQ_NUM, getField(NEXT_SEQ_NUM) + reportCount);
            }
        }

        private void storeRun(long reportCount, boolean isPossResend, byte pendingStatus, DirectBuffer body) {
            int length = amendments
                    .beginLateRun(sessionId)
                    .sessionEpoch((int) getField(EPOCH))
                    .nextRunIndex((int) getField(END_RUN))
                    .firstSeqNum(getField(NEXT_SEQ_NUM))
                    .firstReportIndex(getField(NUMBERED_REPORT_INDEX) + 1)
                    .reportCount(reportCount)
                    .possResend(Messages.toFlag(isPossResend))
                    .pendingStatus(pendingStatus)
                    .putBody(body, 0, body.capacity())
                    .limit();
            amendments.storeAmendment(sessionId, length);
        }

        private void storeUnsentRange(long firstSeqNum) {
            if (firstSeqNum < getField(NEXT_SEQ_NUM)) {
                int length = amendments
                        .beginUnsentRange(sessionId, firstSeqNum, getField(NEXT_SEQ_NUM))
                        .lateEpoch((int) getField(EPOCH))
                        .limit();
                amendments.storeAmendment(sessionId, length);
            }
        }

        private long getField(int field) {
            return entries.getElement(sessionId, entryIndex + field);
        }

        private void setField(int field, long value) {
            entries.setElement(sessionId, entryIndex + field, value);
        }
    }
}
