package io.holdfast.cli.admin;

import io.holdfast.cli.Output;
import io.holdfast.cli.Output.Row;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One stored Report of {@code session}, in the forms that the audit trail prints. */
record AuditRecord(SessionDefinition session, long reportIndex, DirectBuffer report) {
    private static final char SOH = '\u0001';

    /** Returns 0 if the report belongs to no order. */
    long getOrderId() {
        return wrapDecoder().orderId();
    }

    boolean hasClOrdId(String clOrdId) {
        ReportDecoder decoder = wrapDecoder();
        return decoder.clOrdId().equals(clOrdId) || decoder.origClOrdId().equals(clOrdId);
    }

    /**
     * Returns the FIX message with {@code |} between its fields. The body is the one that the broker got. A report may
     * go out under several numbers, so MsgSeqNum(34) holds the report index, and SendingTime(52) the TransactTime.
     */
    String formatFix() {
        byte[] bytes = new byte[FixWriter.MAX_ENCODED_LENGTH];
        ReportEncoder encoder = new ReportEncoder();
        FixWriter writer = new FixWriter();
        writer.begin(
                new UnsafeBuffer(bytes),
                0,
                new SessionHeader(session.fixVersion(), session.targetCompId(), session.senderCompId()),
                encoder.getMsgType(report, 0, session.fixVersion()),
                reportIndex,
                encoder.getTransactTimeNs(report, 0));
        encoder.writeBody(writer, report, 0, session.fixVersion());
        String message = new String(bytes, 0, writer.finish(), StandardCharsets.ISO_8859_1);
        return Output.escapeControls(
                message.replace("\\", "\\\\").replace("|", "\\|").replace(SOH, '|'));
    }

    Row toRow() {
        ReportDecoder decoder = wrapDecoder();
        return new Row()
                .addValue("report_index", reportIndex)
                .addValue(
                        "time",
                        Instant.EPOCH.plusNanos(decoder.transactTimeNs()).toString())
                .addValue("kind", formatEnum(decoder.kind()))
                .addValue("request_type", formatEnum(decoder.requestType()))
                .addValue("inbound_seq_num", decoder.inboundSeqNum())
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

    private ReportDecoder wrapDecoder() {
        return new ReportDecoder().wrapAndApplyHeader(report, 0, new MessageHeaderDecoder());
    }

    private static String formatEnum(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static String formatCode(byte code) {
        return code == 0 ? "" : Character.toString(Byte.toUnsignedInt(code));
    }
}
