package io.holdfast.cli.admin;

import io.holdfast.cli.Output;
import io.holdfast.cli.Output.Row;
import io.holdfast.cli.operator.StoredMessage;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.InstrumentsFile;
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
import java.time.Instant;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One stored message of {@code session}, in the forms that the audit trail prints. */
record AuditRecord(SessionDefinition session, StoredMessage message) {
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
        encoder.writeBody(writer, body, 0, session.fixVersion());
        String text = new String(bytes, 0, writer.finish(), StandardCharsets.ISO_8859_1);
        return Output.escapeControls(
                text.replace("\\", "\\\\").replace("|", "\\|").replace(SOH, '|'));
    }

    Row toRow() {
        long timeNs = new ReportEncoder().getTransactTimeNs(message.body(), 0);
        Row row = new Row()
                .addValue("seq_num", message.seqNum() == 0 ? null : message.seqNum())
                .addValue("report_index", message.isReport() ? message.reportIndex() : null)
                .addValue("time", Instant.EPOCH.plusNanos(timeNs).toString())
                .addValue("poss_resend", message.isPossResend());
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> addReportValues(row, wrapReport());
            case PendingNoticeDecoder.TEMPLATE_ID -> addNoticeValues(row, wrapNotice());
            default -> addRejectValues(row, wrapReject());
        };
    }

    private static Row addNoticeValues(Row row, PendingNoticeDecoder decoder) {
        return row.addValue("kind", "pending_notice")
                .addValue("request_type", formatEnum(decoder.requestType()))
                .addValue("cl_ord_id", decoder.clOrdId())
                .addValue("orig_cl_ord_id", decoder.origClOrdId())
                .addValue("symbol", decoder.symbol())
                .addValue("order_id", decoder.orderId());
    }

    private static Row addRejectValues(Row row, BusinessRejectDecoder decoder) {
        return row.addValue("kind", "business_reject")
                .addValue("inbound_seq_num", decoder.refSeqNum())
                .addValue("reason", formatEnum(decoder.reason()))
                .addValue("ref_msg_type", decoder.refMsgType())
                .addValue("cl_ord_id", decoder.refId());
    }

    private static Row addReportValues(Row row, ReportDecoder decoder) {
        return row.addValue("kind", formatEnum(decoder.kind()))
                .addValue("request_type", formatEnum(decoder.requestType()))
                .addValue("inbound_seq_num", Math.abs(decoder.inboundSeqNum()))
                .addValue("exec_type", formatCode(decoder.execType()))
                .addValue("ord_status", formatCode(decoder.ordStatus()))
                .addValue("reason", formatEnum(decoder.reason()))
                .addValue("cl_ord_id", decoder.clOrdId())
                .addValue("orig_cl_ord_id", decoder.origClOrdId())
                .addValue("symbol", decoder.symbol())
                .addValue("account", decoder.account())
                .addValue("order_id", decoder.orderId())
                .addValue("exec_id", decoder.execId())
                .addValue("trade_id", decoder.tradeId())
                .addValue("side", formatCode(decoder.side()))
                .addValue("order_type", formatEnum(decoder.orderType()))
                .addValue("time_in_force", formatEnum(decoder.timeInForce()))
                .addValue("price", InstrumentsFile.formatPrice(decoder.price()))
                .addValue("order_quantity", decoder.orderQuantity())
                .addValue("cumulative_quantity", decoder.cumulativeQuantity())
                .addValue("leaves_quantity", decoder.leavesQuantity())
                .addValue("last_quantity", decoder.lastQuantity())
                .addValue("last_price", InstrumentsFile.formatPrice(decoder.lastPrice()))
                .addValue("average_price", InstrumentsFile.formatPrice(decoder.averagePrice()));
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

    private static String formatEnum(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static String formatCode(byte code) {
        return code == 0 ? "" : Character.toString(Byte.toUnsignedInt(code));
    }
}
