package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.SessionIdentity;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one session's FIX messages into a queue. An original and its resend share this code, hence their body. */
final class MessageEncoder {
    private final SessionContext context;
    private final int sessionId;
    private final SessionIdentity identity;
    private final ReportDecoder report = new ReportDecoder();

    MessageEncoder(SessionContext context, int sessionId, SessionIdentity identity) {
        this.context = context;
        this.sessionId = sessionId;
        this.identity = identity;
    }

    FixWriter beginMessage(ByteQueue queue, int msgType, long seqNum) {
        int offset = queue.reserve(FixWriter.MAX_ENCODED_LENGTH);
        context.writer.begin(
                queue.getBuffer(), offset, identity.getOutboundHeader(), msgType, seqNum, context.getEpochNs());
        return context.writer;
    }

    void finishMessage(ByteQueue queue) {
        queue.commit(context.writer.finish());
    }

    /** Writes the Report, PendingNotice or BusinessReject at {@code offset}. */
    void writeStoredMessage(
            ByteQueue queue, long seqNum, DirectBuffer buffer, int offset, boolean possDup, boolean possResend) {
        int msgType = context.reportEncoder.getMsgType(buffer, offset, identity.getVersion());
        FixWriter writer = beginMessage(queue, msgType, seqNum);
        if (possDup) {
            writePossDup(context.reportEncoder.getTransactTimeNs(buffer, offset));
        }
        if (possResend) {
            writer.putFlag(Tags.POSS_RESEND, true);
        }
        SessionEntry origin = findDropCopyOrigin(buffer, offset);
        if (origin != null) {
            ReportEncoder.markDropCopy(writer, origin.getDefinition().senderCompId());
        }
        context.reportEncoder.writeBody(writer, buffer, offset, identity.getVersion());
        finishMessage(queue);
    }

    void writeGapFill(ByteQueue queue, long seqNum, long newSeqNum) {
        FixWriter writer = beginMessage(queue, MsgTypes.SEQUENCE_RESET, seqNum);
        writePossDup(context.getEpochNs());
        writer.putLong(Tags.NEW_SEQ_NO, newSeqNum);
        writer.putFlag(Tags.GAP_FILL_FLAG, true);
        finishMessage(queue);
    }

    private void writePossDup(long origSendingTimeNs) {
        context.writer.putFlag(Tags.POSS_DUP_FLAG, true);
        // Engines log out when OrigSendingTime exceeds SendingTime, and the leader's clock may be ahead.
        context.writer.putTimestamp(Tags.ORIG_SENDING_TIME, Math.min(origSendingTimeNs, context.getEpochNs()));
    }

    private @Nullable SessionEntry findDropCopyOrigin(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) != ReportDecoder.TEMPLATE_ID) {
            return null;
        }
        int ownerId =
                report.wrapAndApplyHeader(buffer, offset, context.headerDecoder).sessionId();
        return ownerId == sessionId ? null : context.directory.findEntry(ownerId);
    }
}
