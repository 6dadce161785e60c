package io.holdfast.protocol;

import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;

/**
 * How the requests for a TradingSessionStatus, a SecurityStatus or a SecurityList travel in an OrderRequest, and their
 * answers in a Report of kind MARKET_STATUS. So they are ordered, numbered and resent like those of orders.
 *
 * <p>Both have the request's ID in {@code origClOrdId}. A request has SubscriptionRequestType(263) in {@code side}, and its MsgType(35) in {@code clOrdId}. A
 * report has execType I and one of the states below in {@code ordStatus}, and the getters read its other values.
 */
public final class MarketStatus {
    // Values of SubscriptionRequestType(263).
    public static final byte SUBSCRIBE = '1';
    public static final byte UNSUBSCRIBE = '2';

    public static final byte OPEN = 'o';
    public static final byte CLOSED = 'c';
    public static final byte HALTED = 'h';
    public static final byte AUCTION = 'a';
    public static final byte DELISTED = 'd';

    private MarketStatus() {}

    public static boolean isMarketRequest(RequestType type) {
        return type == RequestType.TRADING_SESSION_STATUS
                || type == RequestType.SECURITY_STATUS
                || type == RequestType.SECURITY_LIST;
    }

    /** Returns a TradingSessionStatus's time of the next open or close, or 0 if none is scheduled. */
    public static long getNextChangeNs(ReportDecoder report) {
        return report.price();
    }

    /** Returns a SecurityStatus's lower limit of the price band, or 0 without a band. */
    public static long getLowPrice(ReportDecoder report) {
        return report.price();
    }

    public static long getHighPrice(ReportDecoder report) {
        return report.averagePrice();
    }

    /** Returns the tick size of a SecurityList's one instrument. */
    public static long getTickSize(ReportDecoder report) {
        return report.price();
    }

    public static long getLotSize(ReportDecoder report) {
        return report.averagePrice();
    }

    /** Returns the number of instruments in all messages of a SecurityList. */
    public static long getInstrumentCount(ReportDecoder report) {
        return report.orderQuantity();
    }

    /** A SecurityList has its instrument's identifiers in {@code account}, which no such request has, separated by commas. */
    public static String formatIdentifiers(InstrumentIdentifiers identifiers) {
        return identifiers.equals(InstrumentIdentifiers.NONE)
                ? ""
                : String.join(",", identifiers.isin(), identifiers.currency(), identifiers.mic());
    }

    public static InstrumentIdentifiers parseIdentifiers(String account) {
        String[] parts = account.split(",", -1);
        return parts.length == 3 ? new InstrumentIdentifiers(parts[0], parts[1], parts[2]) : InstrumentIdentifiers.NONE;
    }
}
