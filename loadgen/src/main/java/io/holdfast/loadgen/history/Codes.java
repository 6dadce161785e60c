package io.holdfast.loadgen.history;

/** The FIX 4.4 field values that events store. They are kept apart from the venue's own, so that errors don't cancel. */
public final class Codes {
    /** The code of a received ResendRequest that the broker's engine has discarded, because it arrived above a gap. */
    public static final byte DISCARDED_RESEND_REQUEST = 1;

    public static final byte BUY = '1';
    public static final byte SELL = '2';
    public static final byte SELL_SHORT = '5';
    public static final byte SELL_SHORT_EXEMPT = '6';

    public static final byte MARKET = '1';
    public static final byte LIMIT = '2';

    public static final byte DAY = '0';
    public static final byte GOOD_TILL_CANCEL = '1';
    public static final byte GOOD_TILL_DATE = '6';
    public static final byte AT_THE_OPENING = '2';
    public static final byte AT_THE_CLOSE = '7';
    public static final byte IMMEDIATE_OR_CANCEL = '3';
    public static final byte FILL_OR_KILL = '4';

    // ExecType(150) and OrdStatus(39) share these values.
    public static final byte NEW = '0';
    public static final byte PARTIALLY_FILLED = '1';
    public static final byte FILLED = '2';
    public static final byte CANCELED = '4';
    public static final byte REPLACED = '5';
    public static final byte PENDING_CANCEL = '6';
    public static final byte REJECTED = '8';
    public static final byte PENDING_NEW = 'A';
    public static final byte EXPIRED = 'C';
    public static final byte PENDING_REPLACE = 'E';
    public static final byte TRADE = 'F';
    public static final byte TRADE_CANCEL = 'H';
    public static final byte ORDER_STATUS = 'I';

    // CxlRejReason(102).
    public static final int CANCEL_TOO_LATE = 0;
    public static final int CANCEL_UNKNOWN_ORDER = 1;

    /** OrdRejReason(103) and CxlRejReason(102). */
    public static final int DUPLICATE_CL_ORD_ID = 6;

    /** OrdRejReason(103). */
    public static final int EXCHANGE_CLOSED = 2;

    /** TradSesStatus(340). */
    public static final int SESSION_OPEN = 2;

    /** BusinessRejectReason(380). */
    public static final int APPLICATION_NOT_AVAILABLE = 4;

    /** MassCancelResponse(531). */
    public static final int MASS_CANCEL_REJECTED = 0;

    /** Some FIX engines limit every value to this length. */
    public static final int MAX_TEXT_LENGTH = 64;

    private Codes() {}

    public static boolean isPending(byte execType) {
        return execType == PENDING_NEW || execType == PENDING_CANCEL || execType == PENDING_REPLACE;
    }

    /** Tells whether a report has LastPx, LastQty and a trade ID. */
    public static boolean describesTrade(byte execType) {
        return execType == TRADE || execType == TRADE_CANCEL;
    }

    public static boolean isOpen(byte ordStatus) {
        return ordStatus == NEW || ordStatus == PARTIALLY_FILLED;
    }

    public static boolean isAuctionOnly(byte timeInForce) {
        return timeInForce == AT_THE_OPENING || timeInForce == AT_THE_CLOSE;
    }
}
