package io.holdfast.cli.records;

import io.holdfast.cli.Output;
import io.holdfast.cli.Output.Row;
import io.holdfast.cli.operator.StoredMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One stored message of a session, in the forms that the audit trail prints. */
record AuditRecord(SessionIdentities sessions, int sessionId, StoredMessage message) {
    private static final char SOH = '\u0001';

    /** Returns 0 if the message belongs to no order. */
    long getOrderId() {
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> wrapReport().orderId();
            case PendingNoticeDecoder.TEMPLATE_ID -> wrapNotice().orderId();
            default -> 0;
        };
    }

    boolean hasClOrdId(String clOrdId) {
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> {
                ReportDecoder report = wrapReport();
                yield report.clOrdId().equals(clOrdId) || report.origClOrdId().equals(clOrdId);
            }
            case PendingNoticeDecoder.TEMPLATE_ID -> {
                PendingNoticeDecoder notice = wrapNotice();
                yield notice.clOrdId().equals(clOrdId) || notice.origClOrdId().equals(clOrdId);
            }
            default -> {
                BusinessRejectDecoder reject = wrapReject();
                reject.skipRefMsgType();
                yield reject.refId().equals(clOrdId);
            }
        };
    }

    /**
     * Returns the FIX message with {@code |} between its fields. The body is the one that the broker got. The time of
     * sending is not stored, so SendingTime(52) holds the TransactTime.
     */
    String formatFix() {
        DirectBuffer body = message.body();
        SessionIdentity session = sessions.findIdentity(
                        sessionId, isReport() ? wrapReport().execId() : SessionIdentities.LATEST)
                .orElseThrow();
        byte[] bytes = new byte[FixWriter.MAX_ENCODED_LENGTH];
        ReportEncoder encoder = new ReportEncoder();
        FixWriter writer = new FixWriter();
        writer.begin(
                new UnsafeBuffer(bytes),
                0,
                new SessionHeader(session.fixVersion(), session.targetCompId(), session.senderCompId()),
                encoder.getMsgType(body, 0, session.fixVersion()),
                message.seqNum(),
                encoder.getTransactTimeNs(body, 0));
        if (message.isPossResend()) {
            writer.putFlag(Tags.POSS_RESEND, true);
        }
        encoder.writeFields(writer, body, 0, session.fixVersion(), findOriginCompId());
        String text = new String(bytes, 0, writer.finish(), StandardCharsets.ISO_8859_1);
        return Output.escapeControls(
                text.replace("\\", "\\\\").replace("|", "\\|").replace(SOH, '|'));
    }

    Row toRow() {
        long timeNs = new ReportEncoder().getTransactTimeNs(message.body(), 0);
        Row row = new Row()
                .addValue("seq_num", message.seqNum() == 0 ? null : message.seqNum())
                .addValue("report_index", message.reportIndex() == 0 ? null : message.reportIndex())
                .addValue("time", Output.formatTime(timeNs))
                .addValue("poss_resend", message.isPossResend());
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID ->
                ReportRows.addReportValues(row, wrapReport()).addValue("on_behalf_of", findOriginCompId());
            case PendingNoticeDecoder.TEMPLATE_ID -> addNoticeValues(row, wrapNotice());
            default -> addRejectValues(row, wrapReject());
        };
    }

    private static Row addNoticeValues(Row row, PendingNoticeDecoder decoder) {
        return row.addValue("kind", "pending_notice")
                .addValue("request_type", ReportRows.formatEnum(decoder.requestType()))
                .addValue("cl_ord_id", decoder.clOrdId())
                .addValue("orig_cl_ord_id", decoder.origClOrdId())
                .addValue("symbol", decoder.symbol())
                .addValue("order_id", decoder.orderId());
    }

    private static Row addRejectValues(Row row, BusinessRejectDecoder decoder) {
        return row.addValue("kind", "business_reject")
                .addValue("inbound_seq_num", decoder.refSeqNum())
                .addValue("reason", ReportRows.formatEnum(decoder.reason()))
                .addValue("ref_msg_type", decoder.refMsgType())
                .addValue("cl_ord_id", decoder.refId());
    }

    /** Returns the session that owns the order of a drop copy's report, or null. */
    private @Nullable String findOriginCompId() {
        return isReport() && wrapReport().sessionId() != sessionId
                ? sessions.getOwner(wrapReport()).senderCompId()
                : null;
    }

    private boolean isReport() {
        return getTemplateId() == ReportDecoder.TEMPLATE_ID;
    }

    private int getTemplateId() {
        return Messages.getTemplateId(message.body(), 0);
    }

    private ReportDecoder wrapReport() {
        return new ReportDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }

    private PendingNoticeDecoder wrapNotice() {
        return new PendingNoticeDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }

    private BusinessRejectDecoder wrapReject() {
        return new BusinessRejectDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }
}
