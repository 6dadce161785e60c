package io.holdfast.fix.venue;

import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.TimeInForce;
import org.jspecify.annotations.Nullable;

/** The enumerated FIX values that requests and reports share. */
final class FieldValues {
    static final char SIDE_BUY = '1';
    static final char SIDE_SELL = '2';
    static final char SIDE_SELL_SHORT = '5';
    static final char SIDE_SELL_SHORT_EXEMPT = '6';
    static final char SIDE_UNDISCLOSED = '7';

    /** Values of MassCancelRequestType(530) and MassStatusReqType(585). */
    static final char SCOPE_SYMBOL = '1';

    static final char SCOPE_ALL = '7';

    /** The engine knows such an order as good-till-cancel with an ExpireDate. */
    static final char GOOD_TILL_DATE = '6';

    private FieldValues() {}

    static boolean isDefinedSide(int side, FixVersion version) {
        return (side >= '1' && side <= '9') || (version != FixVersion.FIX_4_2 && side >= 'A' && side <= 'G');
    }

    static boolean isDefinedScope(int scope, FixVersion version) {
        return version == FixVersion.FIX_5_0_SP2
                ? (scope >= '1' && scope <= '9') || (scope >= 'A' && scope <= 'C')
                : scope >= '1' && scope <= '7';
    }

    /** Returns NONE for an unsupported OrdType(40). */
    static OrderType parseOrderType(char value) {
        return switch (value) {
            case '1' -> OrderType.MARKET;
            case '2' -> OrderType.LIMIT;
            default -> OrderType.NONE;
        };
    }

    static char encodeOrderType(OrderType orderType) {
        return orderType == OrderType.MARKET ? '1' : '2';
    }

    /** Takes 0 for an absent TimeInForce(59), and returns null for an unsupported one. */
    static @Nullable TimeInForce parseTimeInForce(char value) {
        return switch (value) {
            case 0, '0' -> TimeInForce.DAY;
            case '1', GOOD_TILL_DATE -> TimeInForce.GOOD_TILL_CANCEL;
            case '2' -> TimeInForce.AT_THE_OPENING;
            case '7' -> TimeInForce.AT_THE_CLOSE;
            case '3' -> TimeInForce.IMMEDIATE_OR_CANCEL;
            case '4' -> TimeInForce.FILL_OR_KILL;
            default -> null;
        };
    }

    static char encodeTimeInForce(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case GOOD_TILL_CANCEL -> '1';
            case AT_THE_OPENING -> '2';
            case AT_THE_CLOSE -> '7';
            case IMMEDIATE_OR_CANCEL -> '3';
            case FILL_OR_KILL -> '4';
            default -> '0';
        };
    }
}
