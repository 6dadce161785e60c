package io.holdfast.marketdata.fix;

/** Why a MarketDataRequest is rejected. {@code reason} is its MDReqRejReason(281). */
record RequestReject(char reason, String text) {
    static final char NO_REASON = 0;
    static final char UNKNOWN_SYMBOL = '0';
    static final char DUPLICATE_ID = '1';
    static final char INSUFFICIENT_BANDWIDTH = '2';
    static final char UNSUPPORTED_REQUEST_TYPE = '4';
    static final char UNSUPPORTED_DEPTH = '5';
    static final char UNSUPPORTED_UPDATE_TYPE = '6';
    static final char UNSUPPORTED_AGGREGATION = '7';
    static final char UNSUPPORTED_ENTRY_TYPE = '8';
}
