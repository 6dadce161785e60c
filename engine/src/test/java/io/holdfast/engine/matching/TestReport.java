package io.holdfast.engine.matching;

import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;

/** A decoded {@code Report} without its ExecID and time. */
public record TestReport(
        int recipientId,
        int sessionId,
        long inboundSeqNum,
        ReportKind kind,
        RequestType requestType,
        char execType,
        Reason reason,
        boolean isLast,
        Fill fill,
        OrderState order,
        String clOrdId,
        String origClOrdId,
        String symbol,
        String account,
        String attributes) {

    record Fill(long tradeId, long quantity, long price, int liquidity) {
        static final Fill NONE = new Fill(0, 0, 0);

        Fill(long tradeId, long quantity, long price) {
            this(tradeId, quantity, price, TradeFields.NO_LIQUIDITY);
        }

        Fill withLiquidity(int newLiquidity) {
            return new Fill(tradeId, quantity, price, newLiquidity);
        }
    }

    public record OrderState(
            long orderId,
            char status,
            char side,
            long price,
            long quantity,
            long filledQuantity,
            long leavesQuantity,
            long averagePrice) {
        /** Returns the state that a cancelled order had before its cancel. */
        OrderState toOpenState() {
            char openStatus = filledQuantity == 0 ? '0' : '1';
            return new OrderState(
                    orderId,
                    openStatus,
                    side,
                    price,
                    quantity,
                    filledQuantity,
                    quantity - filledQuantity,
                    averagePrice);
        }
    }

    /** {@code orderId} replaces the report's own. */
    static TestReport decodeReport(int recipientId, ReportDecoder report, long orderId) {
        return new TestReport(
                recipientId,
                report.sessionId(),
                report.inboundSeqNum(),
                report.kind(),
                report.requestType(),
                (char) report.execType(),
                report.reason(),
                report.lastInResponse() == Flag.TRUE,
                new Fill(report.tradeId(), report.lastQuantity(), report.lastPrice(), TradeFields.getLiquidity(report)),
                new OrderState(
                        orderId,
                        (char) report.ordStatus(),
                        (char) report.side(),
                        report.price(),
                        report.orderQuantity(),
                        report.cumulativeQuantity(),
                        report.leavesQuantity(),
                        report.averagePrice()),
                report.clOrdId(),
                report.origClOrdId(),
                report.symbol(),
                report.account(),
                report.attributes());
    }

    /** An order that several bulk cancels cover may be reported with the reason of any of them. */
    TestReport normalizeReason() {
        Reason normalized = reason == Reason.DISCONNECT || reason == Reason.OPERATOR ? Reason.MASS_CANCEL : reason;
        return new TestReport(
                recipientId,
                sessionId,
                inboundSeqNum,
                kind,
                requestType,
                execType,
                normalized,
                isLast,
                fill,
                order,
                clOrdId,
                origClOrdId,
                symbol,
                account,
                attributes);
    }

    /** Keeps the routing fields, which precede the first zero byte. */
    TestReport withoutTerms() {
        return new TestReport(
                recipientId,
                sessionId,
                inboundSeqNum,
                kind,
                requestType,
                execType,
                reason,
                isLast,
                fill,
                order,
                clOrdId,
                origClOrdId,
                symbol,
                account,
                attributes.split("\0", -1)[0]);
    }

    /** Tells whether a sweep may write this report later than the command that caused it. */
    boolean isFromBulkCancel() {
        return requestType == RequestType.NONE
                && switch (reason) {
                    case MASS_CANCEL, DISCONNECT, OPERATOR, END_OF_DAY -> true;
                    default -> false;
                };
    }

    /** Returns ClOrdID, ExecType/OrdStatus, and the fill or the reason if there is one. */
    public String formatSummary() {
        String prefix = kind == ReportKind.EXECUTION ? "" : kind + " ";
        String fillText = fill.quantity() == 0 ? "" : " " + fill.quantity() + "@" + fill.price();
        return prefix + clOrdId + " " + execType + "/" + order.status() + fillText
                + (reason == Reason.NONE ? "" : " " + reason);
    }
}
