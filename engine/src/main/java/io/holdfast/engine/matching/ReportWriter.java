package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes each kind of report from the current state of an order, or from the request where no order exists. */
final class ReportWriter {
    private static final Text EMPTY_TEXT = new Text();
    private static final int TEXTS_OFFSET = Messages.HEADER_LENGTH + ReportEncoder.BLOCK_LENGTH;

    private final Orders orders;
    private final Instruments instruments;
    private final Counters counters;
    private final ReportSink sink;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final ReportEncoder encoder = new ReportEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    private final Text orderClOrdId = new Text();
    private final Text orderAccount = new Text();

    private long timestampNs;
    private Text symbol = EMPTY_TEXT;
    private Text account = EMPTY_TEXT;

    ReportWriter(MatchingState state, ReportSink sink) {
        this.orders = state.orders;
        this.instruments = state.instruments;
        this.counters = state.counters;
        this.sink = sink;
    }

    /** Sets TransactTime for the reports that follow. */
    void setTimestamp(long timestampNs) {
        this.timestampNs = timestampNs;
    }

    /** Answers a request with the state of {@code order}, or with the request's own fields and 39=8 if that is 0. */
    void reportAnswer(Request request, int order, byte execType, Reason reason) {
        boolean isAmendment = request.isAmendment();
        boolean isRepeatedAmendment = isAmendment && execType == FixCodes.EXEC_ORDER_STATUS;
        encodeEvent(request.type, request.inboundSeqNum, execType, reason);
        encodeOrderOrRequest(request, order);
        if (isAmendment && execType == FixCodes.REJECTED) {
            encoder.kind(ReportKind.CANCEL_REJECT);
        }
        publishReport(request.sessionId, request.clOrdId, isRepeatedAmendment ? EMPTY_TEXT : request.origClOrdId);
    }

    /** A refused mass cancel has a {@code reason} and no {@code orderId}. */
    void reportMassCancel(Request request, long orderId, Reason reason) {
        byte status = reason == Reason.NONE ? FixCodes.CANCELED : FixCodes.REJECTED;
        encodeEvent(request.type, request.inboundSeqNum, status, reason);
        encodeOrderOrRequest(request, 0);
        encoder.kind(ReportKind.MASS_CANCEL).ordStatus(status).orderId(orderId);
        publishReport(request.sessionId, request.clOrdId, request.origClOrdId);
    }

    /** Reports the only answer to a mass status request that was refused or selected no order. */
    void reportEmptyMassStatus(Request request, Reason reason) {
        encodeEvent(RequestType.MASS_STATUS, request.inboundSeqNum, FixCodes.EXEC_ORDER_STATUS, reason);
        encodeOrderOrRequest(request, 0);
        encoder.lastInResponse(Flag.TRUE);
        publishReport(request.sessionId, request.clOrdId, request.origClOrdId);
    }

    void reportMassStatus(int order, long inboundSeqNum, Text requestId, boolean isLast) {
        encodeEvent(RequestType.MASS_STATUS, inboundSeqNum, FixCodes.EXEC_ORDER_STATUS, Reason.NONE);
        encoder.lastInResponse(Messages.toFlag(isLast));
        publishOrderReport(order, requestId);
    }

    void reportFill(int order, long tradeId, int quantity, long price) {
        encodeEvent(RequestType.NONE, 0, FixCodes.EXEC_TRADE, Reason.NONE);
        encoder.tradeId(tradeId).lastQuantity(quantity).lastPrice(price);
        publishOrderReport(order, EMPTY_TEXT);
    }

    /** Reports that the venue cancelled or expired an order. */
    void reportClosedOrder(int order) {
        encodeEvent(RequestType.NONE, 0, orders.getStatus(order), orders.getClosingReason(order));
        publishOrderReport(order, EMPTY_TEXT);
    }

    /** Describes an order to {@code target} with ExecID 0, and changes no replicated state. */
    void describeOrder(int order, long nowNs, ReportSink target) {
        int sessionId = orders.getSessionId(order);
        encodeEvent(RequestType.NONE, 0, FixCodes.EXEC_ORDER_STATUS, Reason.NONE);
        encodeOrder(order);
        encoder.execId(0).transactTimeNs(nowNs);
        target.onReport(
                sessionId, buffer, 0, finishReport(sessionId, orders.loadClOrdId(order, orderClOrdId), EMPTY_TEXT));
    }

    private void encodeEvent(RequestType requestType, long inboundSeqNum, byte execType, Reason reason) {
        encoder.inboundSeqNum(inboundSeqNum)
                .kind(ReportKind.EXECUTION)
                .requestType(requestType)
                .reason(reason)
                .execType(execType)
                .lastInResponse(Flag.FALSE)
                .tradeId(0)
                .lastQuantity(0)
                .lastPrice(0);
    }

    private void encodeOrderOrRequest(Request request, int order) {
        symbol = request.symbol;
        if (order != 0) {
            encodeOrder(order);
            account = account.isEmpty() ? request.account : account;
            return;
        }
        account = request.account;
        encoder.ordStatus(FixCodes.REJECTED)
                .side(request.side)
                .orderType(request.orderType)
                .timeInForce(request.timeInForce)
                .orderId(0)
                .price(request.price)
                .orderQuantity(request.quantity)
                .cumulativeQuantity(0)
                .leavesQuantity(0)
                .averagePrice(0);
    }

    /** An order that was rejected for its symbol has no instrument, and keeps the symbol of the current request. */
    private void encodeOrder(int order) {
        int instrumentIndex = orders.getInstrumentIndex(order);
        if (instrumentIndex != 0) {
            symbol = instruments.getInstrument(instrumentIndex).symbol();
        }
        account = orders.loadAccount(order, orderAccount);
        encoder.ordStatus(orders.getStatus(order))
                .side(orders.getSide(order))
                .orderType(orders.getOrderType(order))
                .timeInForce(orders.getTimeInForce(order))
                .orderId(orders.getOrderId(order))
                .price(orders.getPrice(order))
                .orderQuantity(orders.getQuantity(order))
                .cumulativeQuantity(orders.getFilledQuantity(order))
                .leavesQuantity(orders.getLeavesQuantity(order))
                .averagePrice(orders.getAveragePrice(order));
    }

    private void publishOrderReport(int order, Text requestId) {
        encodeOrder(order);
        publishReport(orders.getSessionId(order), orders.loadClOrdId(order, orderClOrdId), requestId);
    }

    private void publishReport(int sessionId, Text clOrdId, Text origClOrdId) {
        encoder.execId(counters.allocateExecId()).transactTimeNs(timestampNs);
        sink.onReport(sessionId, buffer, 0, finishReport(sessionId, clOrdId, origClOrdId));
    }

    /** Returns the length of the report. */
    private int finishReport(int sessionId, Text clOrdId, Text origClOrdId) {
        encoder.sessionId(sessionId);
        int offset = clOrdId.encodeField(buffer, TEXTS_OFFSET);
        offset = origClOrdId.encodeField(buffer, offset);
        offset = symbol.encodeField(buffer, offset);
        return account.encodeField(buffer, offset);
    }
}
