package io.holdfast.marketdata.builder;

/** Packs an instrument, a side and a time in force into an int. A bulk cancel takes all of a session's orders in a scope, or none. */
final class Scopes {
    private static final int GOOD_TILL_CANCEL_FLAG = 1;
    private static final int BUY_FLAG = 2;
    private static final int INSTRUMENT_SHIFT = 2;

    private Scopes() {}

    static int toScope(int instrumentId, boolean isBuy, boolean isGoodTillCancel) {
        return instrumentId << INSTRUMENT_SHIFT
                | (isBuy ? BUY_FLAG : 0)
                | (isGoodTillCancel ? GOOD_TILL_CANCEL_FLAG : 0);
    }

    static int getInstrumentId(int scope) {
        return scope >>> INSTRUMENT_SHIFT;
    }

    static boolean isBuy(int scope) {
        return (scope & BUY_FLAG) != 0;
    }

    static boolean isGoodTillCancel(int scope) {
        return (scope & GOOD_TILL_CANCEL_FLAG) != 0;
    }
}
