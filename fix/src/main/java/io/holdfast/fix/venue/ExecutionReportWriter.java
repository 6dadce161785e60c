package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;

/** Writes the body of an ExecutionReport. Stored values are those of FIX 4.4, and are mapped here for FIX 4.2. */
final class ExecutionReportWriter {
    // Values of ExecType(150). Apart from the last three, they are also values of OrdStatus(39).
    static final char REJECTED = '8';
    private static final char PARTIALLY_FILLED = '1';
    private static final char FILLED = '2';
    private static final char CANCELED = '4';
    private static final char PENDING_CANCEL = '6';
    private static final char PENDING_NEW = 'A';
    private static final char PENDING_REPLACE = 'E';
    private static final char TRADE = 'F';
    private static final char TRADE_CANCEL = 'H';
    private static final char ORDER_STATUS = 'I';

    private static final char EXEC_TRANS_NEW = '0';
    private static final char EXEC_TRANS_CANCEL = '1';
    private static final char EXEC_TRANS_STATUS = '3';

    /** Keeps the ExecIDs of pending notices apart from those of the engine, which are plain numbers. */
    private static final char PENDING_EXEC_ID_PREFIX = 'P';

    private ExecutionReportWriter() {}

    static void writeReport(
            FixWriter writer,
            ReportDecoder report,
            OrderFields fields,
            StoredAttributes attributes,
            FixVersion version) {
        char execType = (char) report.execType();
        char ordStatus = getOrdStatus(report.ordStatus(), REJECTED);
        fields.writeIds(writer, report.orderId());
        writeRequestId(writer, report, fields, version);
        writer.putLong(Tags.EXEC_ID, report.execId());
        writeState(writer, execType, ordStatus, version);
        fields.writeInstrument(writer, report.side(), version);
        writeTerms(writer, report, attributes, version);
        if (execType == TRADE || execType == TRADE_CANCEL) {
            writeFill(writer, report, version);
        }
        writeQuantities(
                writer,
                report.orderQuantity(),
                report.cumulativeQuantity(),
                report.leavesQuantity(),
                report.averagePrice());
        Reason reason = report.reason();
        if (execType == REJECTED || (ordStatus == REJECTED && reason != Reason.NONE)) {
            writer.putLong(Tags.ORD_REJ_REASON, RejectCodes.getOrdRejReason(reason, version));
        }
    }

    static void writePendingNotice(
            FixWriter writer, PendingNoticeDecoder notice, OrderFields fields, FixVersion version) {
        char execType = switch (notice.requestType()) {
            case NEW_ORDER -> PENDING_NEW;
            case REPLACE -> PENDING_REPLACE;
            default -> PENDING_CANCEL;
        };
        fields.writeIds(writer, notice.orderId());
        if (notice.requestType() != RequestType.MASS_CANCEL) {
            fields.origClOrdId.writeOptional(writer, Tags.ORIG_CL_ORD_ID);
        }
        // The epochs after two forced recoveries can overlap, so their floor tells them apart.
        int epochFloor = Math.max(0, notice.epochFloor());
        writer.putCompositeId(
                Tags.EXEC_ID,
                PENDING_EXEC_ID_PREFIX,
                notice.sessionId(),
                notice.sessionEpoch() - epochFloor,
                notice.seqNum(),
                epochFloor);
        writeState(writer, execType, getOrdStatus(notice.ordStatus(), execType), version);
        fields.writeInstrument(writer, notice.side(), version);
        writeQuantities(
                writer,
                notice.orderQuantity(),
                notice.cumulativeQuantity(),
                notice.leavesQuantity(),
                notice.averagePrice());
    }

    /** FIX 4.2 has no OrderMassCancelReport, so the answer to a mass cancel is a report on no order. */
    static void writeFix42MassCancelReport(FixWriter writer, ReportDecoder report, OrderFields fields) {
        boolean isRefused = report.reason() != Reason.NONE;
        char state = isRefused ? REJECTED : CANCELED;
        fields.writeIds(writer, 0);
        writer.putLong(Tags.EXEC_ID, report.execId());
        writeState(writer, state, state, FixVersion.FIX_4_2);
        fields.writeInstrument(writer, report.side(), FixVersion.FIX_4_2);
        writeQuantities(writer, 0, 0, 0, 0);
        if (isRefused) {
            writer.putLong(Tags.ORD_REJ_REASON, RejectCodes.getOrdRejReason(report.reason(), FixVersion.FIX_4_2));
        }
    }

    /** Returns {@code defaultStatus} if the stored message has no status. */
    static char getOrdStatus(byte storedStatus, char defaultStatus) {
        return storedStatus == 0 ? defaultStatus : (char) storedStatus;
    }

    /** Writes the stored origClOrdId under the tag in which the request carried it, if the version has that tag. */
    private static void writeRequestId(FixWriter writer, ReportDecoder report, OrderFields fields, FixVersion version) {
        RequestType requestType = report.requestType();
        if (requestType != RequestType.STATUS && requestType != RequestType.MASS_STATUS) {
            fields.origClOrdId.writeOptional(writer, Tags.ORIG_CL_ORD_ID);
        } else if (version != FixVersion.FIX_4_2 && requestType == RequestType.STATUS) {
            fields.origClOrdId.writeOptional(writer, Tags.ORD_STATUS_REQ_ID);
        } else if (version != FixVersion.FIX_4_2) {
            fields.origClOrdId.writeOptional(writer, Tags.MASS_STATUS_REQ_ID);
            writer.putFlag(Tags.LAST_RPT_REQUESTED, report.lastInResponse() == Flag.TRUE);
        }
    }

    private static void writeState(FixWriter writer, char execType, char ordStatus, FixVersion version) {
        if (version == FixVersion.FIX_4_2) {
            writer.putChar(Tags.EXEC_TRANS_TYPE, getExecTransType(execType));
            writer.putChar(Tags.EXEC_TYPE, getFix42ExecType(execType, ordStatus));
        } else {
            writer.putChar(Tags.EXEC_TYPE, execType);
        }
        writer.putChar(Tags.ORD_STATUS, ordStatus);
    }

    private static char getExecTransType(char execType) {
        return switch (execType) {
            case ORDER_STATUS -> EXEC_TRANS_STATUS;
            case TRADE_CANCEL -> EXEC_TRANS_CANCEL;
            default -> EXEC_TRANS_NEW;
        };
    }

    private static char getFix42ExecType(char execType, char ordStatus) {
        return switch (execType) {
            case TRADE, TRADE_CANCEL -> ordStatus == FILLED ? FILLED : PARTIALLY_FILLED;
            case ORDER_STATUS -> ordStatus;
            default -> execType;
        };
    }

    private static void writeTerms(
            FixWriter writer, ReportDecoder report, StoredAttributes attributes, FixVersion version) {
        OrderType orderType = report.orderType();
        if (orderType == OrderType.NONE) {
            return;
        }
        writer.putChar(Tags.ORD_TYPE, FieldValues.encodeOrderType(orderType));
        if (report.price() != 0) {
            writer.putPrice(Tags.PRICE, report.price());
        }
        if (report.timeInForce() == TimeInForce.GOOD_TILL_CANCEL && attributes.moveToEntry(TermTags.EXPIRE_DATE)) {
            writer.putChar(Tags.TIME_IN_FORCE, FieldValues.GOOD_TILL_DATE);
            return;
        }
        // A drop copy may speak FIX 4.2, which lacks that value.
        if (version != FixVersion.FIX_4_2 || report.timeInForce() != TimeInForce.AT_THE_CLOSE) {
            writer.putChar(Tags.TIME_IN_FORCE, FieldValues.encodeTimeInForce(report.timeInForce()));
        }
    }

    private static void writeFill(FixWriter writer, ReportDecoder report, FixVersion version) {
        writer.putLong(Tags.LAST_QTY, report.lastQuantity());
        writer.putPrice(Tags.LAST_PX, report.lastPrice());
        if (version != FixVersion.FIX_4_2) {
            writer.putLong(Tags.SECONDARY_EXEC_ID, report.tradeId());
        }
        byte liquidity = TradeFields.getLiquidity(report);
        // FIX 4.2 lacks the field, and FIX 4.4 the value for an auction.
        if (liquidity != TradeFields.NO_LIQUIDITY
                && (liquidity == TradeFields.AUCTION
                        ? version == FixVersion.FIX_5_0_SP2
                        : version != FixVersion.FIX_4_2)) {
            writer.putLong(Tags.LAST_LIQUIDITY_IND, liquidity);
        }
        int tradeEpochDay = TradeFields.getTradeEpochDay(report);
        if (tradeEpochDay != TradeFields.NO_TRADE_DATE) {
            writer.putDate(Tags.TRADE_DATE, tradeEpochDay);
        }
        if (report.execType() == TRADE_CANCEL) {
            writer.putLong(Tags.EXEC_REF_ID, TradeFields.getExecRefId(report));
        }
    }

    private static void writeQuantities(
            FixWriter writer, long orderQuantity, int cumulativeQuantity, int leavesQuantity, long averagePrice) {
        writer.putLong(Tags.ORDER_QTY, orderQuantity);
        writer.putLong(Tags.CUM_QTY, cumulativeQuantity);
        writer.putLong(Tags.LEAVES_QTY, leavesQuantity);
        writer.putPrice(Tags.AVG_PX, averagePrice);
    }
}
