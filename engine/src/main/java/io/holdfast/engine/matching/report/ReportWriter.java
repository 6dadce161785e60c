package io.holdfast.engine.matching.report;

import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.book.PriceBands;
import io.holdfast.engine.matching.controls.TradingHours;
import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.AttributeMerger;
import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;

/** Encodes each kind of report from the current state of an order, or from the request where no order exists. */
public final class ReportWriter {
    private static final Text EMPTY_TEXT = new Text();

    private final MatchingRules rules;
    private final TradingHours hours;
    private final PriceBands bands;
    private final Orders orders;
    private final Instruments instruments;
    private final Counters counters;
    private final ReportSink sink;
    private final ReportSink unstoredSink;
    private final ReportFields report = new ReportFields();
    private final Text orderClOrdId = new Text();
    private final Text orderAccount = new Text();
    private final Attributes orderAttributes = new Attributes();

    private final AttributeMerger merger;
    private long timestampNs;
    private Text symbol = EMPTY_TEXT;
    private Text account = EMPTY_TEXT;

    public ReportWriter(
            MatchingRules rules,
            Orders orders,
            Instruments instruments,
            Counters counters,
            TradingHours hours,
            PriceBands bands,
            ReportSink sink) {
        this.rules = rules;
        this.hours = hours;
        this.bands = bands;
        this.orders = orders;
        this.instruments = instruments;
        this.counters = counters;
        this.sink = sink;
        this.merger = new AttributeMerger(rules.getVersion());
        this.unstoredSink = sink::onUnstoredAnswer;
    }

    public long getTimestamp() {
        return timestampNs;
    }

    /** Sets TransactTime for the reports that follow. */
    public void setTimestamp(long timestampNs) {
        this.timestampNs = timestampNs;
    }

    /** Answers a request with the state of {@code order}, or with the request's own fields and 39=8 if that is 0. */
    public void reportAnswer(Request request, int order, byte execType, Reason reason) {
        startAnswer(request, execType, reason);
        encodeOrderOrRequest(request, order);
        Text origClOrdId = request.origClOrdId;
        if (execType == FixCodes.REJECTED && request.isAmendment()) {
            report.setKind(ReportKind.CANCEL_REJECT);
            if (order != 0 && rules.isVersion2Active()) {
                origClOrdId = orders.loadClOrdId(order, orderClOrdId);
            }
        } else if (execType == FixCodes.EXEC_ORDER_STATUS && request.isAmendment()) {
            origClOrdId = EMPTY_TEXT;
        }
        boolean isUnstored = rules.hasUnstoredAnswer(request) && execType != FixCodes.CANCELED;
        publishAnswer(request, request.sessionId, request.clOrdId, origClOrdId, isUnstored ? unstoredSink : sink);
    }

    /** A refused mass cancel has a {@code reason} and no {@code orderId}. */
    public void reportMassCancel(Request request, long orderId, Reason reason) {
        byte status = reason == Reason.NONE ? FixCodes.CANCELED : FixCodes.REJECTED;
        startAnswer(request, status, reason);
        encodeOrderOrRequest(request, 0);
        report.setKind(ReportKind.MASS_CANCEL);
        report.setOrder(orderId, status);
        boolean isUnstored = rules.hasUnstoredAnswer(request) && rules.isVersion4Active();
        publishAnswer(
                request, request.sessionId, request.clOrdId, request.origClOrdId, isUnstored ? unstoredSink : sink);
    }

    /** Reports the only answer to a mass status request that was refused or selected no order. */
    public void reportEmptyMassStatus(Request request, Reason reason) {
        report.setEvent(RequestType.MASS_STATUS, request.inboundSeqNum, FixCodes.EXEC_ORDER_STATUS, reason);
        encodeOrderOrRequest(request, 0);
        report.setLastInResponse(true);
        publishAnswer(request, request.sessionId, request.clOrdId, request.origClOrdId);
    }

    /** The order belongs to another session if {@code request} is a drop copy's. */
    public void reportMassStatus(Request request, int order, boolean isLast) {
        report.setEvent(RequestType.MASS_STATUS, request.inboundSeqNum, FixCodes.EXEC_ORDER_STATUS, Reason.NONE);
        report.setLastInResponse(isLast);
        encodeOrder(order, 0);
        publishAnswer(
                request, orders.getSessionId(order), orders.loadClOrdId(order, orderClOrdId), request.origClOrdId);
    }

    /** Answers a drop copy's status request with an order of any session. */
    public void reportCopiedOrder(Request request, int order) {
        startAnswer(request, FixCodes.EXEC_ORDER_STATUS, orders.getClosingReason(order));
        encodeOrderOrRequest(request, order);
        publishAnswer(request, orders.getSessionId(order), request.clOrdId, request.origClOrdId);
    }

    /** Becomes a BusinessMessageReject, because any OrdStatus could be false. */
    public void refuseStatusRequest(Request request, Reason reason) {
        startMarketStatus(request, reason, FixCodes.REJECTED);
        publishAnswer(request, request.sessionId, EMPTY_TEXT, request.clOrdId);
    }

    /** Reports whether the venue is open, in answer to a request or to the subscription that it made. */
    public void reportTradingSession(Request request) {
        startMarketStatus(request, Reason.NONE, hours.isOpen() ? MarketStatus.OPEN : MarketStatus.CLOSED);
        long nextChangeNs = hours.getNextChangeNs();
        report.setMarketValues(
                nextChangeNs == TradingCalendar.NEVER || hours.getDataLossTimeNs() != 0 ? 0 : nextChangeNs, 0, 0);
        publishMarketStatus(request, EMPTY_TEXT);
    }

    public void reportSecurityStatus(Request request, Instrument instrument) {
        startMarketStatus(request, Reason.NONE, instrument.getMarketStatus(hours.isOpen()));
        if (instrument.hasBand() && !instrument.isInAuction()) {
            long lowLimit = bands.getLimit(instrument, false);
            long highLimit = bands.getLimit(instrument, true);
            if (rules.publishesValidBandLimits()) {
                lowLimit = instrument.tickTable().roundPriceUp(lowLimit, instrument.tickSize());
                highLimit = instrument.tickTable().roundPriceDown(highLimit, instrument.tickSize());
            }
            report.setMarketValues(lowLimit, highLimit, 0);
        }
        publishMarketStatus(request, instrument.symbol());
    }

    /** Reports one of the {@code instrumentCount} instruments of a SecurityList. */
    public void reportListedInstrument(Request request, Instrument instrument, int instrumentCount, boolean isLast) {
        startMarketStatus(request, Reason.NONE, MarketStatus.OPEN);
        report.setMarketValues(instrument.tickSize(), instrument.lotSize(), instrumentCount);
        if (!instrument.identifiers().equals(InstrumentIdentifiers.NONE)) {
            account = Text.fromString(MarketStatus.formatIdentifiers(instrument.identifiers()));
        }
        report.setLastInResponse(isLast);
        publishMarketStatus(request, instrument.symbol());
    }

    public void refuseMarketRequest(Request request, Reason reason) {
        startMarketStatus(request, reason, FixCodes.REJECTED);
        publishMarketStatus(request, request.symbol);
    }

    /** Must precede the fills of each trade. Its cancel restores these values. */
    public void setPreviousTrade(long tradeId, long referencePrice) {
        report.setPreviousTrade(tradeId, referencePrice);
    }

    /** {@code liquidity} is one of the values of {@link TradeFields}. */
    public void reportFill(int order, long tradeId, int quantity, long price, byte liquidity) {
        report.setEvent(RequestType.NONE, 0, FixCodes.EXEC_TRADE, Reason.NONE);
        report.setTrade(tradeId, quantity, price);
        if (rules.hasTradeFields()) {
            publishTradeReport(order, liquidity, 0);
        } else {
            publishUnsolicitedReport(order);
        }
    }

    /** {@code execRefId} is the ExecID of the fill. */
    public void reportTradeCancel(int order, long tradeId, int quantity, long price, long execRefId) {
        report.setEvent(RequestType.NONE, 0, TradeFields.EXEC_TYPE_TRADE_CANCEL, Reason.TRADE_CANCELLED);
        report.setTrade(tradeId, quantity, price);
        publishTradeReport(order, TradeFields.NO_LIQUIDITY, execRefId);
    }

    /** Reports that the venue cancelled or expired an order. */
    public void reportClosedOrder(int order) {
        report.setEvent(RequestType.NONE, 0, orders.getStatus(order), orders.getClosingReason(order));
        publishUnsolicitedReport(order);
    }

    /** Describes an order to {@code target} with ExecID 0, and changes no replicated state. */
    public void describeOrder(int order, long nowNs, ReportSink target) {
        describeOrder(order, EMPTY_TEXT, Reason.NONE, nowNs, target);
    }

    public void describeOrder(int order, Text origClOrdId, Reason reason, long nowNs, ReportSink target) {
        report.setEvent(RequestType.NONE, 0, FixCodes.EXEC_ORDER_STATUS, reason);
        report.setExecution(0, nowNs);
        // An order that was rejected for its symbol would otherwise get that of the previous report.
        symbol = EMPTY_TEXT;
        publishOrder(order, origClOrdId, target);
    }

    private void startMarketStatus(Request request, Reason reason, byte status) {
        report.setEvent(request.type, request.inboundSeqNum, FixCodes.EXEC_ORDER_STATUS, reason);
        encodeOrderOrRequest(request, 0);
        report.setKind(ReportKind.MARKET_STATUS);
        report.setOrder(0, status);
        report.setLastInResponse(true);
        report.setMarketValues(0, 0, 0);
    }

    private void publishMarketStatus(Request request, Text reportedSymbol) {
        symbol = reportedSymbol;
        publishAnswer(request, request.sessionId, EMPTY_TEXT, request.origClOrdId);
    }

    private void startAnswer(Request request, byte execType, Reason reason) {
        report.setEvent(request.type, request.inboundSeqNum, execType, reason);
        report.setReceipt(rules.isVersion3Active() ? request.receipt : Receipt.NONE);
    }

    private void encodeOrderOrRequest(Request request, int order) {
        symbol = request.symbol;
        if (order != 0) {
            encodeOrder(order, request.instrument == null ? 0 : request.instrument.index());
            account = account.isEmpty() ? request.account : account;
            return;
        }
        account = request.account;
        orderAttributes.clear();
        report.setOrder(0, FixCodes.REJECTED);
        report.setTerms(
                request.side, request.orderType.value(), request.timeInForce.value(), request.price, request.quantity);
        report.setFills(0, 0, 0);
    }

    /**
     * An order that was rejected for its symbol has no instrument, and keeps the symbol of the current request. So does one of
     * {@code requestInstrumentIndex}, which saves a cache miss.
     */
    private void encodeOrder(int order, int requestInstrumentIndex) {
        int instrumentIndex = orders.getInstrumentIndex(order);
        if (instrumentIndex != requestInstrumentIndex && instrumentIndex != 0) {
            symbol = instruments.getInstrument(instrumentIndex).symbol();
        }
        if (orders.hasAccountOrAttributes(order)) {
            account = orders.loadAccount(order, orderAccount);
            orders.loadAttributes(order, orderAttributes);
        } else {
            account = EMPTY_TEXT;
            orderAttributes.clear();
        }
        report.setOrder(orders.getOrderId(order), orders.getStatus(order));
        report.setTerms(
                orders.getSide(order),
                orders.getOrderTypeValue(order),
                orders.getTimeInForceValue(order),
                orders.getPrice(order),
                orders.getQuantity(order));
        report.setFills(
                orders.getFilledQuantity(order), orders.getLeavesQuantity(order), orders.getAveragePrice(order));
    }

    private void publishTradeReport(int order, byte liquidity, long execRefId) {
        report.setExecution(counters.allocateExecId(), timestampNs);
        report.publishTradeReport(
                sink,
                encodeOwnReport(order, EMPTY_TEXT),
                orderAttributes,
                liquidity,
                hours.getTradeEpochDay(),
                execRefId,
                execRefId == 0 && orders.isBuy(order));
    }

    private void publishUnsolicitedReport(int order) {
        report.setExecution(counters.allocateExecId(), timestampNs);
        publishOrder(order, EMPTY_TEXT, sink);
    }

    private void publishOrder(int order, Text origClOrdId, ReportSink target) {
        report.publishReport(target, encodeOwnReport(order, origClOrdId), orderAttributes, rules.isVersion2Active());
    }

    /** Encodes the order for its own session, and returns that. */
    private int encodeOwnReport(int order, Text origClOrdId) {
        int sessionId = orders.getSessionId(order);
        encodeOrder(order, 0);
        report.setTexts(sessionId, orders.loadClOrdId(order, orderClOrdId), origClOrdId, symbol, account);
        return sessionId;
    }

    private void publishAnswer(Request request, int ownerSessionId, Text clOrdId, Text origClOrdId) {
        publishAnswer(request, ownerSessionId, clOrdId, origClOrdId, sink);
    }

    private void publishAnswer(Request request, int ownerSessionId, Text clOrdId, Text origClOrdId, ReportSink target) {
        Attributes attributes = ownerSessionId != request.sessionId && rules.answersDropCopyQueries()
                ? merger.mergeDropCopyAttributes(request.attributes, orderAttributes)
                : merger.mergeAttributes(request.attributes, orderAttributes);
        report.setExecution(counters.allocateExecId(), timestampNs);
        report.setTexts(ownerSessionId, clOrdId, origClOrdId, symbol, account);
        report.publishReport(target, request.sessionId, attributes, rules.isVersion2Active());
    }
}
