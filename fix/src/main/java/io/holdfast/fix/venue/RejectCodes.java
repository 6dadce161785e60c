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
            case INSTRUMENT_DELISTED, UNKNOWN_SYMBOL -> 1;
            case INSTRUMENT_HALTED, VENUE_CLOSED -> 2;
            case QUANTITY_LIMIT, NOTIONAL_LIMIT, OPEN_ORDER_LIMIT, FIRM_NOTIONAL_LIMIT, FIRM_EXECUTED_LIMIT -> 3;
            case UNKNOWN_ORDER, NO_MATCHING_ORDERS, ORDER_ID_MISMATCH -> 5;
            case DUPLICATE_CL_ORD_ID -> 6;
            case EXPIRED, RESENT_UNSEEN -> 8;
            case UNSUPPORTED_SIDE,
                    SIDE_NOT_BUY_OR_SELL,
                    UNSUPPORTED_ORDER_TYPE,
                    UNSUPPORTED_TIME_IN_FORCE,
                    UNSUPPORTED_SCOPE,
                    INSTRUMENT_MISMATCH,
                    IMMEDIATE_ORDER_IN_AUCTION,
                    UNSUPPORTED_INSTRUCTION -> 11;
            case INVALID_QUANTITY, INVALID_MAX_FLOOR -> 13;
            case OUTSIDE_PRICE_BAND -> version == FixVersion.FIX_5_0_SP2 ? 16 : OTHER;
            default -> OTHER;
        };
        return version == FixVersion.FIX_4_2 && code > MAX_FIX_4_2_ORD_REJ_REASON ? ORD_REJ_BROKER_OPTION : code;
    }

    /** Returns CxlRejReason(102). */
    static int getCxlRejReason(Reason reason, FixVersion version) {
        return switch (reason) {
            case ORDER_NOT_OPEN, FILLED_BY_UNCROSS -> 0;
            case UNKNOWN_ORDER -> 1;
            case OUTSIDE_PRICE_BAND ->
                switch (version) {
                    case FIX_5_0_SP2 -> 8;
                    case FIX_4_2 -> CXL_REJ_BROKER_OPTION;
                    default -> OTHER;
                };
            case DUPLICATE_CL_ORD_ID -> version == FixVersion.FIX_4_2 ? CXL_REJ_BROKER_OPTION : 6;
            default -> version == FixVersion.FIX_4_2 ? CXL_REJ_BROKER_OPTION : OTHER;
        };
    }

    /** Returns MassCancelRejectReason(532). FIX 4.4 types it as one character, so clients refuse its own code 99. */
    static int getMassCancelRejectReason(Reason reason, FixVersion version) {
        return switch (reason) {
            case UNSUPPORTED_SCOPE, UNSUPPORTED_SIDE, SIDE_NOT_BUY_OR_SELL -> 0;
            case UNKNOWN_SYMBOL, INSTRUMENT_MISMATCH -> 1;
            default -> version == FixVersion.FIX_5_0_SP2 ? OTHER : NO_CODE;
        };
    }

    /** Returns BusinessRejectReason(380). No stock dictionary defines a code for a throttle, so that is 0, "other". */
    static int getBusinessRejectReason(BusinessRejectReason reason) {
        return switch (reason) {
            case THROTTLED, STORAGE_EXHAUSTED, OUTCOME_UNKNOWN, MALFORMED -> 0;
            case UNSUPPORTED_MESSAGE_TYPE -> 3;
            default -> 4;
        };
    }
}
