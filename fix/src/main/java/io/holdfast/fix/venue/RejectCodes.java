package io.holdfast.fix.venue;

import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Reason;

/** Maps a Reason to its Text(58) and to the reject codes that each FIX version defines. */
final class RejectCodes {
    /** The field must be omitted. */
    static final int NO_CODE = -1;

    private static final int OTHER = 99;
    private static final int MAX_FIX_4_2_ORD_REJ_REASON = 8;
    private static final int ORD_REJ_BROKER_OPTION = 0;
    private static final int CXL_REJ_BROKER_OPTION = 2;

    private RejectCodes() {}

    /** Returns OrdRejReason(103). */
    static int getOrdRejReason(Reason reason, FixVersion version) {
        int code = switch (reason) {
            case UNKNOWN_SYMBOL -> 1;
            case INSTRUMENT_HALTED -> 2;
            case QUANTITY_LIMIT, NOTIONAL_LIMIT, OPEN_ORDER_LIMIT -> 3;
            case UNKNOWN_ORDER, NO_MATCHING_ORDERS -> 5;
            case DUPLICATE_CL_ORD_ID -> 6;
            case EXPIRED, RESENT_UNSEEN -> 8;
            case UNSUPPORTED_SIDE,
                    UNSUPPORTED_ORDER_TYPE,
                    UNSUPPORTED_TIME_IN_FORCE,
                    UNSUPPORTED_SCOPE,
                    UNSUPPORTED_INSTRUCTION -> 11;
            case INVALID_QUANTITY -> 13;
            default -> OTHER;
        };
        return version == FixVersion.FIX_4_2 && code > MAX_FIX_4_2_ORD_REJ_REASON ? ORD_REJ_BROKER_OPTION : code;
    }

    /** Returns CxlRejReason(102). */
    static int getCxlRejReason(Reason reason, FixVersion version) {
        return switch (reason) {
            case ORDER_NOT_OPEN -> 0;
            case UNKNOWN_ORDER -> 1;
            case DUPLICATE_CL_ORD_ID -> version == FixVersion.FIX_4_2 ? CXL_REJ_BROKER_OPTION : 6;
            default -> version == FixVersion.FIX_4_2 ? CXL_REJ_BROKER_OPTION : OTHER;
        };
    }

    /** Returns MassCancelRejectReason(532). FIX 4.4 types it as one character, so clients refuse its own code 99. */
    static int getMassCancelRejectReason(Reason reason, FixVersion version) {
        return switch (reason) {
            case UNSUPPORTED_SCOPE, UNSUPPORTED_SIDE -> 0;
            case UNKNOWN_SYMBOL -> 1;
            default -> version == FixVersion.FIX_5_0_SP2 ? OTHER : NO_CODE;
        };
    }

    /** Returns BusinessRejectReason(380). No stock dictionary defines a code for a throttle, so that is 0, "other". */
    static int getBusinessRejectReason(BusinessRejectReason reason) {
        return switch (reason) {
            case THROTTLED, STORAGE_BUDGET -> 0;
            case UNSUPPORTED_MESSAGE_TYPE -> 3;
            default -> 4;
        };
    }

    static String getText(BusinessRejectReason reason) {
        return switch (reason) {
            case THROTTLED -> getText(Reason.THROTTLED);
            case STORAGE_BUDGET -> getText(Reason.STORAGE_BUDGET);
            case UNSUPPORTED_MESSAGE_TYPE -> "Unsupported Message Type";
            default -> "Matching engine unavailable; the request was not executed";
        };
    }

    /** Returns Text(58), which is empty for NONE. */
    static String getText(Reason reason) {
        return switch (reason) {
            case NONE, NULL_VAL, SBE_UNKNOWN -> "";
            case UNKNOWN_SYMBOL -> "Unknown Symbol(55)";
            case INSTRUMENT_HALTED -> "Instrument is halted";
            case INVALID_PRICE -> "Price(44) is missing, out of range or not a multiple of the tick size";
            case INVALID_QUANTITY -> "OrderQty(38) is missing, out of range or not a multiple of the lot size";
            case UNSUPPORTED_SIDE -> "Side(54) must be 1 or 2";
            case UNSUPPORTED_ORDER_TYPE -> "OrdType(40) is not supported for this request";
            case UNSUPPORTED_TIME_IN_FORCE -> "TimeInForce(59) is not supported for this request";
            case UNSUPPORTED_SCOPE -> "Mass request type must be 1 (one symbol) or 7 (all orders)";
            case UNSUPPORTED_INSTRUCTION ->
                "Unsupported ExecInst(18), StopPx(99), MinQty(110), MaxFloor(111) or expiry (126, 432)";
            case DUPLICATE_CL_ORD_ID -> "Duplicate ClOrdID(11)";
            case UNKNOWN_ORDER -> "Unknown order";
            case ORDER_NOT_OPEN -> "Order is no longer open";
            case ORDER_MISMATCH -> "Symbol(55) or Side(54) differs from the order's";
            case QUANTITY_NOT_ABOVE_FILLED -> "OrderQty(38) must be above CumQty(14)";
            case QUANTITY_LIMIT -> "OrderQty(38) exceeds the session's limit";
            case NOTIONAL_LIMIT -> "Order notional exceeds the session's limit";
            case OPEN_ORDER_LIMIT -> "Session has reached its limit of open orders";
            case THROTTLED -> "Session has exceeded its rate limit";
            case EXPIRED -> "Request expired while the matching engine was unavailable, and was not executed";
            case RESENT_UNSEEN -> "Resent request was not received in time, and was not executed";
            case SESSION_DISABLED -> "Session is disabled";
            case READ_ONLY_SESSION -> "A drop-copy session cannot send orders";
            case CAPACITY_EXHAUSTED -> "Venue capacity is exhausted";
            case NO_MATCHING_ORDERS -> "No open order matches the request";
            case UNFILLED_REMAINDER -> "Unfilled remainder cancelled";
            case SELF_TRADE -> "Cancelled by self-trade prevention";
            case MASS_CANCEL -> "Cancelled by OrderMassCancelRequest";
            case DISCONNECT -> "Cancelled on disconnect";
            case OPERATOR -> "Cancelled by the venue operator";
            case STORAGE_BUDGET -> "The venue is near its storage limit; cancels still work";
            case ORDER_ID_MISMATCH -> "OrderID and OrigClOrdID name different orders";
            case TIME_IN_FORCE_MISMATCH -> "A replace cannot change TimeInForce";
            case MASS_STATUS_ABORTED -> "The mass status was aborted; request it again";
            case END_OF_DAY -> "Expired at the end of the trading day";
        };
    }
}
