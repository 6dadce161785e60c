package io.holdfast.testbed.driver;

import static io.holdfast.loadgen.workload.NumberedClOrdIds.parseClOrdId;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;

/**
 * Checks that each request of one gateway gets exactly one answer, in its session's order, and that the answer agrees
 * with the request and with the earlier reports. It keeps no book, so it does not check price-time priority.
 */
final class AnswerChecker {
    static final long UNSOLICITED = Long.MIN_VALUE;

    /** Takes the place of a probe's OrigClOrdID. */
    private static final int PROBE = Integer.MAX_VALUE;

    final SampledOrders sampledOrders = new SampledOrders();

    /** By session: the values that {@link #onRequest} stores for each unanswered request. */
    private final LongArrayQueue[] unansweredRequests;

    /** The latest ClOrdID of each open order. */
    private final BitSet openClOrdIds = new BitSet();

    private long unansweredCount;
    private long openOrderCount;
    private long tradeChecksum;

    AnswerChecker(int sessionCount) {
        unansweredRequests = new LongArrayQueue[sessionCount];
        Arrays.setAll(unansweredRequests, _ -> new LongArrayQueue());
    }

    long getUnansweredCount() {
        return unansweredCount;
    }

    long getOpenOrderCount() {
        return openOrderCount;
    }

    /** The sum over all gateways is 0 if both sides of every trade have the same price and quantity. */
    long getTradeChecksum() {
        return tradeChecksum;
    }

    void onRequest(OrderRequestDecoder request, boolean isProbe, long intendedNs) {
        LongArrayQueue values = unansweredRequests[request.sessionId()];
        values.addLong(request.inboundSeqNum());
        values.addLong(hashIdentity(request.requestType(), request.side(), request.buffer(), request.limit()));
        values.addLong(hashTerms(request.orderType(), request.price(), request.quantity()));
        values.addLong(isProbe ? PROBE : parseClOrdId(request.buffer(), skipText(request.buffer(), request.limit())));
        values.addLong(intendedNs);
        unansweredCount++;
    }

    /**
     * Returns the intended send time of the request that {@code report} answers, or {@link #UNSOLICITED}.
     *
     * @throws CommandException if the report is wrong
     */
    long checkReport(ReportDecoder report) {
        if (report.kind() == ReportKind.MARKET_STATUS) {
            return UNSOLICITED;
        }
        int clOrdId = parseClOrdId(report.buffer(), report.limit());
        if (report.inboundSeqNum() == 0) {
            checkUnsolicitedReport(report, clOrdId);
            sampledOrders.onReport(report);
            return UNSOLICITED;
        }
        LongArrayQueue values = unansweredRequests[report.sessionId()];
        checkRule(values.pollLong() == report.inboundSeqNum(), "an answer to the oldest unanswered request", report);
        checkRule(
                values.pollLong() == hashIdentity(report.requestType(), report.side(), report.buffer(), report.limit()),
                "the request's type, side, ClOrdID and symbol",
                report);
        long termsHash = values.pollLong();
        int origClOrdId = (int) values.pollLong();
        if (origClOrdId == PROBE) {
            checkRule(sampledOrders.checkProbeResponse(report, clOrdId), "the state of the ClOrdID's order", report);
        } else {
            checkOutcome(report, clOrdId, origClOrdId, termsHash);
            sampledOrders.onReport(report);
        }
        unansweredCount--;
        return values.pollLong();
    }

    private void checkOutcome(ReportDecoder report, int clOrdId, int origClOrdId, long termsHash) {
        RequestType type = report.requestType();
        if (type != RequestType.NEW_ORDER && !openClOrdIds.get(origClOrdId)) {
            checkRule(
                    report.execType() == Codes.REJECTED
                            && (report.reason() == Reason.ORDER_NOT_OPEN || report.reason() == Reason.UNKNOWN_ORDER),
                    "a reject, because the order is not open",
                    report);
        } else if (type == RequestType.CANCEL) {
            checkRule(report.execType() == Codes.CANCELED && report.leavesQuantity() == 0, "a cancellation", report);
            removeOpenOrder(origClOrdId);
        } else {
            byte expectedExecType = type == RequestType.REPLACE ? Codes.REPLACED : Codes.NEW;
            checkRule(report.execType() == expectedExecType, "an acknowledgement", report);
            // A replace to less than the filled quantity ends the order at that quantity.
            boolean isOpen = type == RequestType.NEW_ORDER || report.ordStatus() != Codes.FILLED;
            checkRule(
                    !isOpen || termsHash == hashTerms(report.orderType(), report.price(), report.orderQuantity()),
                    "the request's price and quantity",
                    report);
            checkQuantities(report);
            if (isOpen) {
                openClOrdIds.set(clOrdId);
                openOrderCount++;
            }
            if (type == RequestType.REPLACE) {
                removeOpenOrder(origClOrdId);
            }
        }
    }

    private void checkUnsolicitedReport(ReportDecoder report, int clOrdId) {
        checkRule(openClOrdIds.get(clOrdId), "the ClOrdID of an open order", report);
        if (report.execType() == Codes.TRADE) {
            checkQuantities(report);
            long hash = mixHash(mixHash(report.tradeId(), report.lastPrice()), report.lastQuantity());
            tradeChecksum += report.side() == Codes.BUY ? hash : -hash;
        } else {
            checkRule(
                    report.reason() == Reason.UNFILLED_REMAINDER
                            || (report.reason() == Reason.UNFILLED_IN_PRICE_BAND
                                    && report.orderType() == OrderType.MARKET)
                            || (sampledOrders.isDayClosed() && report.execType() == Codes.EXPIRED),
                    "a fill, the end of a remainder, or an expiry at the close",
                    report);
        }
        if (report.leavesQuantity() == 0) {
            removeOpenOrder(clOrdId);
        }
    }

    private void removeOpenOrder(int clOrdId) {
        openClOrdIds.clear(clOrdId);
        openOrderCount--;
    }

    private static void checkQuantities(ReportDecoder report) {
        checkRule(
                (long) report.cumulativeQuantity() + report.leavesQuantity() == report.orderQuantity(),
                "cumulativeQuantity + leavesQuantity = orderQuantity",
                report);
    }

    private static void checkRule(boolean isMet, String expectation, ReportDecoder report) {
        if (!isMet) {
            throw new CommandException("expected " + expectation + ", but got " + report);
        }
    }

    /** Requests and reports both continue with ClOrdID, OrigClOrdID and symbol at {@code textsOffset}. */
    private static long hashIdentity(RequestType type, byte side, DirectBuffer buffer, int textsOffset) {
        long hash = mixHash(mixHash(type.value(), side), parseClOrdId(buffer, textsOffset));
        int symbolOffset = skipText(buffer, skipText(buffer, textsOffset));
        for (int offset = skipText(buffer, symbolOffset) - 1; offset > symbolOffset; offset--) {
            hash = mixHash(hash, buffer.getByte(offset));
        }
        return hash;
    }

    private static long hashTerms(OrderType type, long price, long quantity) {
        return mixHash(type == OrderType.MARKET ? 0 : price, quantity);
    }

    /** The result is not negative, so it is never the null value of a queue. */
    private static long mixHash(long hash, long value) {
        return (hash * 0x9E3779B97F4A7C15L + value) & Long.MAX_VALUE;
    }

    private static int skipText(DirectBuffer buffer, int offset) {
        return offset + 1 + buffer.getByte(offset);
    }
}
