package io.holdfast.records;

import com.fasterxml.jackson.annotation.JsonValue;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.fix.venue.RegulatoryFieldWriter;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The columns of a report, which the export and the audit trail share. */
final class ReportRows {
    private static final byte SIDE_BUY = '1';

    /** A JSON string, so that no parser rounds it, and a CSV number. */
    record Price(String text) {
        Price(long units) {
            this(units == 0 ? "0" : InstrumentsFile.formatPrice(units));
        }

        @JsonValue
        @Override
        public String toString() {
            return text;
        }
    }

    /** A date that a spreadsheet may read as one, so CSV has it without an apostrophe. */
    record Date(LocalDate date) {
        @JsonValue
        @Override
        public String toString() {
            return date.toString();
        }
    }

    private ReportRows() {}

    static List<String> listExportColumns() {
        UnsafeBuffer emptyReport = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
        new ReportEncoder().wrapAndApplyHeader(emptyReport, 0, new MessageHeaderEncoder());
        Row row = createExportRow(
                new SessionIdentity("", "", "", FixVersion.FIX_4_4, /* isDropCopy= */ false, /* isVenueWide= */ false),
                new ReportDecoder().wrapAndApplyHeader(emptyReport, 0, new MessageHeaderDecoder()));
        return List.copyOf(row.getValues().keySet());
    }

    static Row createExportRow(SessionIdentity owner, ReportDecoder report) {
        Row row = new Row()
                .addValue("time", Output.formatTime(report.transactTimeNs()))
                .addValue("session", owner.senderCompId())
                .addValue("firm", owner.firm());
        return addReportValues(row, report);
    }

    static Row addReportValues(Row row, ReportDecoder decoder) {
        row.addValue("kind", formatEnum(decoder.kind()))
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
                .addValue("side", formatCode(decoder.side()));
        return TermColumns.addTerms(row, decoder)
                .addValue("cumulative_quantity", decoder.cumulativeQuantity())
                .addValue("leaves_quantity", decoder.leavesQuantity())
                .addValue("last_quantity", decoder.lastQuantity())
                .addValue("last_price", new Price(decoder.lastQuantity() == 0 ? 0 : decoder.lastPrice()))
                .addValue("average_price", new Price(decoder.averagePrice()))
                .addValue("regulatory_fields", formatRegulatoryFields(decoder))
                .addValue("exec_ref_id", TradeFields.getExecRefId(decoder))
                .addValue("aggressor", findAggressor(decoder))
                .addValue("trade_date", findTradeDate(decoder));
    }

    private static @Nullable String findAggressor(ReportDecoder report) {
        boolean isBuy = report.side() == SIDE_BUY;
        return switch (TradeFields.getLiquidity(report)) {
            case TradeFields.REMOVED_LIQUIDITY -> isBuy ? "buy" : "sell";
            case TradeFields.ADDED_LIQUIDITY -> isBuy ? "sell" : "buy";
            case TradeFields.AUCTION -> "none";
            default -> null;
        };
    }

    private static @Nullable Date findTradeDate(ReportDecoder report) {
        int epochDay = TradeFields.getTradeEpochDay(report);
        return epochDay == TradeFields.NO_TRADE_DATE ? null : new Date(LocalDate.ofEpochDay(epochDay));
    }

    /** Joins the fields with {@code |}, and escapes that character and the backslash within a value. */
    private static String formatRegulatoryFields(ReportDecoder report) {
        return RegulatoryFieldWriter.listFields(report).stream()
                .map(field -> field.replace("\\", "\\\\").replace("|", "\\|"))
                .collect(Collectors.joining("|"));
    }

    static String formatEnum(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    static String formatCode(byte code) {
        return code == 0 ? "" : Character.toString(Byte.toUnsignedInt(code));
    }
}
