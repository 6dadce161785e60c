package io.holdfast.engine.matching.order;

/** The FIX 4.4 values of Side(54), ExecType(150) and OrdStatus(39). The last two share the codes without a prefix. */
public final class FixCodes {
    public static final byte BOTH_SIDES = 0;
    public static final byte BUY = '1';
    static final byte SELL = '2';
    static final byte SELL_SHORT = '5';
    static final byte SELL_SHORT_EXEMPT = '6';

    public static final byte NEW = '0';
    public static final byte CANCELED = '4';
    public static final byte REJECTED = '8';
    public static final byte EXPIRED = 'C';

    static final byte STATUS_PARTIALLY_FILLED = '1';
    public static final byte STATUS_FILLED = '2';

    public static final byte EXEC_REPLACED = '5';
    public static final byte EXEC_TRADE = 'F';
    public static final byte EXEC_ORDER_STATUS = 'I';

    private FixCodes() {}

    public static boolean isSupportedSide(byte side) {
        return side == BUY || side == SELL || side == SELL_SHORT || side == SELL_SHORT_EXEMPT;
    }

    /** Tells whether the side of a mass request selects buy or sell orders. Any sell side selects all three. */
    public static boolean selectsSide(byte requestSide, boolean isBuy) {
        return requestSide == BOTH_SIDES || (requestSide == BUY) == isBuy;
    }
}
