package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.SessionIdentity;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.order.PendingAmendments;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes one session's FIX messages into a queue. An original and its resend share this code, hence their body. */
final class MessageEncoder {
    private final LoopClock clock;
    private final FixWriter writer;
    private final ReportEncoder reportEncoder;
    private final SessionDirectory directory;
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final int sessionId;
    private final SessionIdentity identity;
    private final SessionEntry entry;
    private final ReportDecoder report = new ReportDecoder();

    MessageEncoder(
            LoopClock clock,
            FixWriter writer,
            ReportEncoder reportEncoder,
            SessionDirectory directory,
            int sessionId,
            SessionIdentity identity) {
        this.clock = clock;
        this.writer = writer;
        this.reportEncoder = reportEncoder;
        this.directory = directory;
        this.sessionId = sessionId;
        this.identity = identity;
        entry = Objects.requireNonNull(directory.findEntry(sessionId));
    }

    FixWriter beginMessage(ByteQueue queue, int msgType, long seqNum) {
        int offset = queue.reserve(FixWriter.MAX_ENCODED_LENGTH);
        writer.begin(queue.getBuffer(), offset, identity.getOutboundHeader(), msgType, seqNum, clock.getEpochNs());
        return writer;
    }

    void finishMessage(ByteQueue queue) {
        queue.commit(writer.finish());
    }

    /** A drop copy names its order's session, so it must wait until this gateway has that session's definition. */
    boolean isOwnerKnown(DirectBuffer stored, int storedOffset) {
        int ownerId = readOwnerId(stored, storedOffset);
        return ownerId == sessionId || directory.findEntry(ownerId) != null;
    }

    /** Writes the Report, PendingNotice or BusinessReject at {@code storedOffset}, with a {@code pendingStatus} if any. */
    void writeStoredMessage(
            ByteQueue queue,
            long seqNum,
            DirectBuffer stored,
            int storedOffset,
            byte pendingStatus,
            boolean possDup,
            boolean possResend) {
        boolean isPending = pendingStatus != PendingAmendments.NOT_PENDING;
        DirectBuffer buffer = isPending ? copyWithStatus(stored, storedOffset, pendingStatus) : stored;
        int offset = isPending ? 0 : storedOffset;
        int msgType = reportEncoder.getMsgType(buffer, offset, identity.getVersion());
        beginMessage(queue, msgType, seqNum);
        if (possDup) {
            writePossDup(reportEncoder.getTransactTimeNs(buffer, offset));
        }
        if (possResend) {
            writer.putFlag(Tags.POSS_RESEND, true);
        }
        int ownerId = readOwnerId(buffer, offset);
        String originCompId = ownerId == sessionId
                ? null
                : Objects.requireNonNull(directory.findEntry(ownerId))
                        .getDefinition()
                        .senderCompId();
        reportEncoder.writeFields(
                writer, buffer, offset, identity.getVersion(), entry.hasMifidFields(buffer, offset), originCompId);
        finishMessage(queue);
    }

    /** Resends {@code original}, which this encoder has written without PossDupFlag. */
    void writeDuplicate(ByteQueue queue, FixMessage original) {
        long seqNum = original.getLong(Tags.MSG_SEQ_NUM);
        if (MsgTypes.isSessionMessage(original.getMsgType())) {
            writeGapFill(queue, seqNum, seqNum + 1);
            return;
        }
        beginMessage(queue, original.getMsgType(), seqNum);
        writePossDup(original.getTimestampNs(Tags.SENDING_TIME));
        // SendingTime is the last field of beginMessage, and CheckSum the last of all.
        int field = FixMessage.FIRST_FIELD_INDEX;
        while (original.getTagAt(field) != Tags.SENDING_TIME) {
            field++;
        }
        for (field++; field < original.getFieldLimit() - 1; field++) {
            writer.putBytes(
                    original.getTagAt(field),
                    original.getBuffer(),
                    original.getOffsetAt(field),
                    original.getLengthAt(field));
        }
        finishMessage(queue);
    }

    /** Writes a SequenceReset without GapFillFlag, which changes nothing for a broker that has all through {@code lastSeqNum}. */
    void writeSequenceReset(ByteQueue queue, long lastSeqNum) {
        beginSequenceReset(queue, lastSeqNum, lastSeqNum + 1);
        finishMessage(queue);
    }

    void writeGapFill(ByteQueue queue, long seqNum, long newSeqNum) {
        beginSequenceReset(queue, seqNum, newSeqNum);
        writer.putFlag(Tags.GAP_FILL_FLAG, true);
        finishMessage(queue);
    }

    private void beginSequenceReset(ByteQueue queue, long seqNum, long newSeqNum) {
        beginMessage(queue, MsgTypes.SEQUENCE_RESET, seqNum);
        writePossDup(clock.getEpochNs());
        writer.putLong(Tags.NEW_SEQ_NO, newSeqNum);
    }

    private DirectBuffer copyWithStatus(DirectBuffer buffer, int offset, byte ordStatus) {
        int length = Messages.HEADER_LENGTH
                + report.wrapAndApplyHeader(buffer, offset, headerDecoder).sbeDecodedLength();
        UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
        copy.putBytes(0, buffer, offset, length);
        copy.putByte(Messages.HEADER_LENGTH + ReportDecoder.ordStatusEncodingOffset(), ordStatus);
        return copy;
    }

    private void writePossDup(long origSendingTimeNs) {
        writer.putFlag(Tags.POSS_DUP_FLAG, true);
        // Engines log out when OrigSendingTime exceeds SendingTime, and the leader's clock may be ahead.
        writer.putTimestamp(Tags.ORIG_SENDING_TIME, Math.min(origSendingTimeNs, clock.getEpochNs()));
    }

    private int readOwnerId(DirectBuffer buffer, int offset) {
        return Messages.getTemplateId(buffer, offset) == ReportDecoder.TEMPLATE_ID
                ? report.wrapAndApplyHeader(buffer, offset, headerDecoder).sessionId()
                : sessionId;
    }
}
