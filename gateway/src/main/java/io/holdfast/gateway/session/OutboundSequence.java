package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.order.PendingAmendments;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/**
 * Assigns the outbound MsgSeqNums of one session epoch. A report takes the next number as it is; a local message takes
 * it together with a sequence record, and is held until that record is released. See docs/sequence-numbers.md.
 */
final class OutboundSequence {
    private final RecordWriter recordWriter;
    private final int sessionId;
    private final LogonGrant grant;
    private final MessageEncoder encoder;
    private final OutputQueue output;
    private final DeliveryTracker delivery;
    private final LongSupplier durableInboundSeqNum;
    private long nextSeqNum;
    private long reportIndex;
    private long uncommittedLocalCount;
    // The responses that wait for their record: their count, where they start in the output, and what they settle.
    private int unrecordedCount;
    private long unrecordedPosition;
    private long unrecordedInboundSeqNum;
    private long firstRefusedSeqNum;
    private long refusedBits;

    private long recordedProgress;
    private long lastHeldSeqNum;
    private long lastStoredSeqNum;
    private boolean hasSentLogout;
    private boolean isLogoutOmitted;
    private int reconnectTimeoutS;
    private int outagePhase;

    /** The position of the record that has ended the last outage, until a report waits for it. Otherwise 0. */
    private long outageEndPosition;

    OutboundSequence(
            RecordWriter recordWriter,
            int sessionId,
            LogonGrant grant,
            MessageEncoder encoder,
            OutputQueue output,
            DeliveryTracker delivery,
            LongSupplier durableInboundSeqNum) {
        this.recordWriter = recordWriter;
        this.sessionId = sessionId;
        this.grant = grant;
        this.encoder = encoder;
        this.output = output;
        this.delivery = delivery;
        this.durableInboundSeqNum = durableInboundSeqNum;
        nextSeqNum = grant.replySeqNum();
        reportIndex = grant.replyReportIndex();
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    /** Returns the index of the last report that has a number. */
    long getReportIndex() {
        return reportIndex;
    }

    /** Returns the MsgSeqNum of this epoch's last message before the Logout that a resend reproduces, or 0. */
    long getLastStoredSeqNum() {
        return lastStoredSeqNum;
    }

    /** Returns the local messages that count against the lease. */
    long getUncommittedLocalCount() {
        return uncommittedLocalCount;
    }

    void onLocalMessagesCommitted(int messageCount) {
        if (messageCount > uncommittedLocalCount) {
            throw new IllegalStateException("messageCount is " + messageCount + ", but session " + sessionId + " has "
                    + uncommittedLocalCount + " uncommitted local messages");
        }
        uncommittedLocalCount -= messageCount;
    }

    /** Also true after {@link #omitLogout}. */
    boolean hasSentLogout() {
        return hasSentLogout;
    }

    /** The end of the stream replaces the Logout, and takes no MsgSeqNum. */
    void omitLogout() {
        hasSentLogout = true;
        isLogoutOmitted = true;
    }

    boolean isLogoutOmitted() {
        return isLogoutOmitted;
    }

    int getEpochFloor() {
        return grant.epochFloor();
    }

    long getLogonId() {
        return grant.logonId();
    }

    /** Returns the firstSeqNum of the HeldRequest for {@code inboundSeqNum}, which must be this epoch's next. */
    long chainHeldRequest(long inboundSeqNum) {
        long firstSeqNum = lastHeldSeqNum + 1;
        lastHeldSeqNum = inboundSeqNum;
        return firstSeqNum;
    }

    /** A report with a {@code pendingStatus} needs a record, from which any gateway's resend takes that status. */
    void sendReport(DirectBuffer buffer, int offset, byte pendingStatus) {
        recordOutage(/* isInOutage= */ false);
        if (outageEndPosition != 0) {
            output.holdUntil(outageEndPosition);
            outageEndPosition = 0;
        }
        boolean possResend = ++reportIndex <= grant.possResendReportIndex();
        if (pendingStatus != PendingAmendments.NOT_PENDING) {
            beginRecord().pendingStatus(pendingStatus);
            output.holdUntil(recordWriter.appendRecord());
        }
        lastStoredSeqNum = nextSeqNum;
        encoder.writeStoredMessage(
                output.getMessages(), nextSeqNum++, buffer, offset, pendingStatus, false, possResend);
    }

    /** The record of the Logout carries {@code timeoutS}, so that it also holds if no closing record follows. */
    void setReconnectTimeoutS(int timeoutS) {
        reconnectTimeoutS = timeoutS;
    }

    FixWriter beginSessionMessage(int msgType) {
        hasSentLogout |= msgType == MsgTypes.LOGOUT;
        if (msgType == MsgTypes.TEST_REQUEST) {
            delivery.onTestRequest(nextSeqNum, reportIndex, lastStoredSeqNum);
        }
        // The Logon entry is itself the record of the reply.
        if (nextSeqNum != grant.replySeqNum()) {
            beginLocalRecord().reconnectTimeoutS(msgType == MsgTypes.LOGOUT ? reconnectTimeoutS : 0);
            output.holdUntil(recordWriter.appendRecord());
        }
        return encoder.beginMessage(output.getMessages(), msgType, nextSeqNum++);
    }

    void finishSessionMessage() {
        encoder.finishMessage(output.getMessages());
    }

    /** Right after the Logon reply, passes the messages that a reset has numbered behind it. Returns false if none are next. */
    boolean trySkipRenumberedMessages() {
        if (grant.renumberedCount() == 0 || nextSeqNum != grant.replySeqNum() + 1) {
            return false;
        }
        nextSeqNum += grant.renumberedCount();
        reportIndex += grant.renumberedReportCount();
        return true;
    }

    /** Sends the PendingNotice or BusinessReject at the start of {@code body}, which a resend will reproduce. */
    void sendLocalMessage(DirectBuffer body, int length) {
        queueResponse(body);
        recordResponses(body, length);
    }

    /** Numbers a PendingNotice or BusinessReject. {@link #recordResponses} must follow before any other message, record or flush. */
    void queueResponse(DirectBuffer body) {
        if (unrecordedCount++ == 0) {
            unrecordedPosition = output.getMessages().getTail();
        }
        unrecordedInboundSeqNum = durableInboundSeqNum.getAsLong();
        uncommittedLocalCount++;
        if (!hasSentLogout) {
            lastStoredSeqNum = nextSeqNum;
        }
        encoder.writeStoredMessage(
                output.getMessages(), nextSeqNum++, body, 0, PendingAmendments.NOT_PENDING, false, false);
    }

    boolean canAddRefusedSeqNum(long inboundSeqNum) {
        return refusedBits == 0 || inboundSeqNum - firstRefusedSeqNum < Long.SIZE;
    }

    /** Notes that the last queued response refuses {@code inboundSeqNum}, which may follow a request without an outcome. */
    void addRefusedSeqNum(long inboundSeqNum) {
        if (inboundSeqNum >= unrecordedInboundSeqNum) {
            firstRefusedSeqNum = refusedBits == 0 ? inboundSeqNum : firstRefusedSeqNum;
            refusedBits |= 1L << (inboundSeqNum - firstRefusedSeqNum);
        }
    }

    /** Appends the record of the queued responses, whose block or only message starts {@code body}. */
    void recordResponses(DirectBuffer body, int length) {
        // The request whose response did not fit in the block has already left the queue.
        beginRecord()
                .seqNum(nextSeqNum - unrecordedCount)
                .nextInboundSeqNum(unrecordedInboundSeqNum)
                .firstRefusedSeqNum(firstRefusedSeqNum)
                .refusedBits(refusedBits);
        output.holdUntil(unrecordedPosition, recordWriter.appendRecord(body, length));
        unrecordedCount = 0;
        firstRefusedSeqNum = 0;
        refusedBits = 0;
    }

    /** Records the numbering so far and returns the watermark's position in the record stream. */
    long appendWatermark() {
        beginRecord();
        return recordWriter.appendRecord();
    }

    /**
     * Records the start or the end of an outage. No report leaves in between, so a restart from any image of the journal can skip
     * the numbers that the image may lack, and still repeat no report.
     */
    void recordOutage(boolean isInOutage) {
        if (isInOutage != (outagePhase % 2 == 1)) {
            outagePhase++;
            long position = appendWatermark();
            outageEndPosition = isInOutage ? 0 : position;
        }
    }

    void appendWatermarkIfChanged() {
        if (measureProgress() != recordedProgress) {
            appendWatermark();
        }
    }

    void appendMoveRecord(int reconnectTimeoutS) {
        beginRecord().reconnectTimeoutS(reconnectTimeoutS);
        recordWriter.appendRecord();
    }

    void appendOrderRateState(long emptyTimeNs) {
        recordWriter.appendOrderRateState(sessionId, emptyTimeNs);
    }

    /** Makes the next Logon repeat the unconfirmed messages from {@code firstSeqNum} on, which a record must have numbered. */
    void appendRepeat(long firstSeqNum) {
        recordWriter.appendRepeat(sessionId, grant.sessionEpoch(), firstSeqNum);
    }

    void appendSuspension() {
        recordWriter.appendSuspension(sessionId, grant.sessionEpoch());
    }

    void appendClosingRecord(int reconnectTimeoutS, long firstResentSeqNum, long endResentSeqNum) {
        beginRecord().closesSession(Flag.TRUE).reconnectTimeoutS(reconnectTimeoutS);
        recordWriter.appendRecordWithSummary(
                firstResentSeqNum, endResentSeqNum, nextSeqNum - output.countUnwrittenMessages());
    }

    private SequenceRecordEncoder beginLocalRecord() {
        uncommittedLocalCount++;
        return beginRecord().seqNum(nextSeqNum);
    }

    private SequenceRecordEncoder beginRecord() {
        recordedProgress = measureProgress();
        return recordWriter
                .beginRecord(sessionId, grant.sessionEpoch(), reportIndex)
                .outagePhase(outagePhase)
                .nextInboundSeqNum(durableInboundSeqNum.getAsLong())
                .deliveredReportIndex(delivery.getDeliveredReportIndex())
                .deliveredSeqNum(delivery.getDeliveredSeqNum())
                .confirmedReportIndex(delivery.getConfirmedReportIndex())
                .confirmedSeqNum(delivery.getConfirmedSeqNum())
                .unconfirmedSinceNs(delivery.getUnconfirmedSinceNs());
    }

    /** Sums the values of a watermark. Each only rises, so the sum changes exactly when one of them does. */
    private long measureProgress() {
        return reportIndex
                + durableInboundSeqNum.getAsLong()
                + delivery.getDeliveredReportIndex()
                + delivery.getDeliveredSeqNum()
                + delivery.getConfirmedReportIndex()
                + delivery.getConfirmedSeqNum();
    }
}
