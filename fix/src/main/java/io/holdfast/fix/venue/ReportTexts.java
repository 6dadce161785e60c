package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Reason;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes the Text(58) of stored messages. A resend must have its original's body, so a released text never changes:
 * the schema version of the stored message selects it.
 */
final class ReportTexts {
    private static final int SCHEMA_VERSION_1 = 1;

    /** Raw bytes, because version 1 had no limit on the length. */
    private static final Map<Reason, DirectBuffer> VERSION_1_TEXTS = Map.of(
            Reason.INVALID_PRICE,
            encodeText("Price(44) is missing, out of range or not a multiple of the tick size"),
            Reason.INVALID_QUANTITY,
            encodeText("OrderQty(38) is missing, out of range or not a multiple of the lot size"),
            Reason.UNSUPPORTED_INSTRUCTION,
            encodeText("Unsupported ExecInst(18), StopPx(99), MinQty(110), MaxFloor(111) or expiry (126, 432)"),
            Reason.EXPIRED,
            encodeText("Request expired while the matching engine was unavailable, and was not executed"),
            Reason.RESENT_UNSEEN,
            encodeText("Resent request was not received in time, and was not executed"));

    private static final DirectBuffer VERSION_1_NOTICE_TEXT =
            encodeText("Matching engine unavailable; the outcome follows when it is back");

    private ReportTexts() {}

    static void writeReportText(FixWriter writer, Reason reason, int schemaVersion, StoredAttributes attributes) {
        DirectBuffer version1Text = schemaVersion == SCHEMA_VERSION_1 ? VERSION_1_TEXTS.get(reason) : null;
        if (version1Text != null) {
            writer.putBytes(Tags.TEXT, version1Text, 0, version1Text.capacity());
            return;
        }
        int refTag = reason == Reason.UNSUPPORTED_INSTRUCTION ? attributes.findRefTag() : Tags.NONE;
        writer.putText(Tags.TEXT, refTag == Tags.NONE ? getText(reason) : getText(reason) + ": tag " + refTag);
    }

    static void writeNoticeText(FixWriter writer, int schemaVersion) {
        if (schemaVersion == SCHEMA_VERSION_1) {
            writer.putBytes(Tags.TEXT, VERSION_1_NOTICE_TEXT, 0, VERSION_1_NOTICE_TEXT.capacity());
        } else {
            writer.putText(Tags.TEXT, "Matching engine unavailable; the outcome follows later");
        }
    }

    static void writeBusinessRejectText(FixWriter writer, BusinessRejectReason reason) {
        writer.putText(Tags.TEXT, getText(reason));
    }

    private static DirectBuffer encodeText(String text) {
        return new UnsafeBuffer(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static String getText(BusinessRejectReason reason) {
        return switch (reason) {
            case THROTTLED -> getText(Reason.THROTTLED);
            case STORAGE_EXHAUSTED -> "The venue is at its storage limit; cancels still work";
            case OUTCOME_UNKNOWN -> "Matching engine unavailable; the request may still take effect";
            case OVERLOADED -> "The venue is overloaded; the request was not executed";
            case MALFORMED -> "Malformed message; it had no effect";
            case UNSUPPORTED_MESSAGE_TYPE -> "Unsupported Message Type";
            default -> "Matching engine unavailable; the request was not executed";
        };
    }

    /** Returns Text(58), which is empty for NONE. */
    static String getText(Reason reason) {
        return switch (reason) {
            case NONE, NULL_VAL, SBE_UNKNOWN -> "";
            case UNKNOWN_SYMBOL -> "Unknown Symbol(55)";
            case INSTRUMENT_MISMATCH -> "ISIN, Currency(15) or MIC is not that of the Symbol(55)";
            case INSTRUMENT_DELISTED -> "Instrument is delisted";
            case INSTRUMENT_HALTED -> "Instrument is halted";
            case AUCTION_UNCROSSING -> "The auction is being uncrossed; cancels still work";
            case IMMEDIATE_ORDER_IN_AUCTION -> "IOC and FOK orders are not accepted in an auction";
            case INVALID_PRICE -> "Price(44) is missing, out of range or not in whole ticks";
            case INVALID_QUANTITY -> "OrderQty(38) is missing, out of range or not in whole lots";
            case UNSUPPORTED_SIDE -> "Side(54) must be 1 or 2";
            case UNSUPPORTED_ORDER_TYPE -> "OrdType(40) is not supported for this request";
            case UNSUPPORTED_TIME_IN_FORCE -> "TimeInForce(59) is not supported for this request";
            case UNSUPPORTED_SCOPE -> "Mass request type must be 1 (one symbol) or 7 (all orders)";
            case UNSUPPORTED_INSTRUCTION -> "Unsupported field or value";
            case DUPLICATE_CL_ORD_ID -> "Duplicate ClOrdID(11)";
            case UNKNOWN_ORDER -> "Unknown order";
            case ORDER_NOT_OPEN -> "Order is no longer open";
            case FILLED_BY_UNCROSS -> "The auction has filled the order; its fills follow";
            case ORDER_REPLACED_LATER -> "A later replace of the order was accepted first";
            case BUSINESS_REJECTED, STORAGE_REJECTED -> "Refused with a BusinessMessageReject";
            case ORDER_MISMATCH -> "Symbol(55) or Side(54) differs from the order's";
            case QUANTITY_NOT_ABOVE_FILLED -> "OrderQty(38) must be above CumQty(14)";
            case QUANTITY_LIMIT -> "OrderQty(38) exceeds the session's limit";
            case NOTIONAL_LIMIT -> "Order notional exceeds the session's limit";
            case OPEN_ORDER_LIMIT -> "Session has reached its limit of open orders";
            case THROTTLED -> "Session has exceeded its rate limit";
            case EXPIRED -> "Matching engine unavailable; the request expired unexecuted";
            case RESENT_UNSEEN -> "Resent or gap-filled request is too late, and was not executed";
            case SESSION_DISABLED -> "Session is disabled";
            case READ_ONLY_SESSION -> "A drop-copy session cannot send orders";
            case CAPACITY_EXHAUSTED -> "Venue capacity is exhausted";
            case NO_MATCHING_ORDERS -> "No open order matches the request";
            case UNFILLED_REMAINDER -> "Unfilled remainder cancelled";
            case SELF_TRADE -> "Cancelled by self-trade prevention";
            case MASS_CANCEL -> "Cancelled by OrderMassCancelRequest";
            case DISCONNECT -> "Cancelled on disconnect";
            case OPERATOR -> "Cancelled by the venue operator";
            case VOLATILITY_AUCTION -> "Remainder cancelled at the start of a volatility auction";
            case INSTRUMENT_ADJUSTED -> "Cancelled for a corporate action or a change of the tick size";
            case TRADE_CANCELLED -> "Trade cancelled by the venue operator";
            case ORDER_NOT_IDENTIFIED -> "ClOrdID and OrderID do not identify one order";
            case POST_ONLY_WOULD_TRADE -> "A post-only order would trade at once";
            case REFILL_LIMIT -> "Firm has exceeded its rate of trades against icebergs";
            case INVALID_MAX_FLOOR -> "MaxFloor(111) must be whole lots, and 0.1% of OrderQty or more";
            case ORDER_TERMS_MISMATCH -> "A replace cannot change ExecInst=6, MaxFloor or ExpireDate";
            case FIRM_SUSPENDED -> "The firm is suspended at the venue's storage limit";
            case STORAGE_BUDGET -> "The venue is near its storage limit; cancels still work";
            case ORDER_ID_MISMATCH -> "OrderID and OrigClOrdID name different orders";
            case TIME_IN_FORCE_MISMATCH -> "A replace cannot change TimeInForce";
            case MASS_STATUS_ABORTED -> "The mass status was aborted; request it again";
            case END_OF_DAY -> "Expired at the end of the trading day";
            case VENUE_CLOSED -> "The venue is closed; cancels still work";
            case OUTSIDE_PRICE_BAND -> "Price(44) is outside the price band";
            case UNFILLED_IN_PRICE_BAND -> "Remainder cannot be filled within the price band";
            case QUARANTINED -> "The venue failed on this request and has refused it";
            case FIRM_BLOCKED -> "The firm is blocked by the venue operator";
            case EXPIRE_DATE_PASSED -> "ExpireDate(432) is before the trading date";
            case FIRM_EXECUTED_LIMIT -> "Executed notional could exceed the firm's daily limit";
            case FIRM_NOTIONAL_LIMIT -> "Open notional would exceed the firm's limit";
            case REGULATORY_FIELDS_LIMIT -> "Regulatory fields exceed the limit of 1024 bytes, or 252 each";
            case SIDE_NOT_BUY_OR_SELL -> "Side(54) must be 1, 2, 5 or 6";
        };
    }
}
