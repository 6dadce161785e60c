package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RefusedReplaceDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable copy of an {@code OrderRequest}, whose order fields are all safe to store and to echo. */
final class Request {

    final Text clOrdId = new Text();
    final Text origClOrdId = new Text();
    final Text symbol = new Text();
    final Text account = new Text();
    final Attributes attributes = new Attributes();

    int sessionId;
    long inboundSeqNum;
    RequestType type = RequestType.NONE;
    Reason refusal = Reason.NONE;
    boolean isPossResend;
    byte side;
    OrderType orderType = OrderType.NONE;
    TimeInForce timeInForce = TimeInForce.DAY;
    boolean hasUnknownTimeInForce;
    boolean keepsTimeInForce;
    long price;
    /** 0 if it is negative or exceeds the 32 bits in which reports hold executed quantities. */
    int quantity;

    /** OrderID(37), or 0. */
    long orderId;

    /** A request that was held while its session went on knows only the orders up to this ID. */
    long maxOrderId = Long.MAX_VALUE;

    /** It got a pending notice, so a copy of it may have overtaken its gateway's records. */
    boolean isHeld;

    /** The OrderID of a held request's pending notice, or 0. */
    long noticeOrderId;

    /** A held request whose session has gone on to a later trading day, to which its ClOrdID does not belong. */
    boolean isFromEarlierDay;

    /** Only under the rules of cluster version 2: a held request whose session has gone on. */
    boolean isOvertaken;

    /** Only under the rules of cluster version 2: a held request whose resend may have been applied. */
    boolean mayBeAnswered;

    /** A text exceeded its maximum length, so it must not be used as a key. */
    boolean isTruncated;

    int symbolHash;

    /** Null for an unknown or empty symbol. */
    @Nullable
    Instrument instrument;

    // Set by ClOrdIds.hashRequest. Only an amendment has an origClOrdIdHash.
    boolean hasFinalHashes;
    int clOrdIdHash;
    int origClOrdIdHash;

    /** {@code decoder} must not have read a text field yet. */
    void decodeRequest(OrderRequestDecoder decoder) {
        sessionId = decoder.sessionId();
        inboundSeqNum = decoder.inboundSeqNum();
        type = EnumTables.getRequestType(decoder.requestTypeRaw());
        refusal = decoder.refusal();
        if (refusal == Reason.SBE_UNKNOWN || refusal == Reason.NULL_VAL) {
            refusal = Reason.CAPACITY_EXHAUSTED;
        }
        isPossResend = decoder.possResendRaw() == Flag.TRUE.value();
        side = decoder.side();
        orderType = EnumTables.getOrderType(decoder.orderTypeRaw());
        int timeInForceValue = decoder.timeInForceRaw();
        hasUnknownTimeInForce = !EnumTables.isKnownTimeInForce(timeInForceValue);
        timeInForce = EnumTables.getTimeInForce(timeInForceValue);
        keepsTimeInForce = timeInForceValue == TimeInForce.UNCHANGED.value();
        price = orderType == OrderType.MARKET ? 0 : Math.max(0, decoder.price());
        long requestedQuantity = decoder.quantity();
        quantity = requestedQuantity > Integer.MAX_VALUE ? 0 : (int) Math.max(0, requestedQuantity);

        isTruncated = false;
        DirectBuffer buffer = decoder.buffer();
        int offset = decoder.limit();
        offset = decodeText(clOrdId, buffer, offset, Messages.MAX_CL_ORD_ID_LENGTH);
        offset = decodeText(origClOrdId, buffer, offset, Messages.MAX_CL_ORD_ID_LENGTH);
        offset = decodeText(symbol, buffer, offset, Messages.MAX_SYMBOL_LENGTH);
        offset = decodeText(account, buffer, offset, Messages.MAX_ACCOUNT_LENGTH);
        symbolHash = symbol.hashCode();
        if (decoder.actingVersion() >= OrderRequestDecoder.attributesSinceVersion()) {
            orderId = decoder.orderId();
            isTruncated |= !attributes.decodeField(buffer, offset);
        } else {
            orderId = 0;
            attributes.clear();
        }
    }

    /** Sets only the type, the session and the two ClOrdIDs. */
    void decodeRefusedReplace(RefusedReplaceDecoder decoder) {
        type = RequestType.REPLACE;
        sessionId = decoder.sessionId();
        isTruncated = false;
        int offset = decodeText(clOrdId, decoder.buffer(), decoder.limit(), Messages.MAX_CL_ORD_ID_LENGTH);
        decodeText(origClOrdId, decoder.buffer(), offset, Messages.MAX_CL_ORD_ID_LENGTH);
    }

    /** Tells whether the request has an OrderID(37) other than {@code actualOrderId}. */
    boolean namesOtherOrderId(long actualOrderId) {
        return orderId != 0 && orderId != actualOrderId;
    }

    boolean isAmendment() {
        return type == RequestType.CANCEL || type == RequestType.REPLACE;
    }

    /** Tells whether this is a new order whose remainder would rest in the book. */
    boolean isRestingOrder() {
        return type == RequestType.NEW_ORDER && Orders.canRest(orderType, timeInForce);
    }

    private int decodeText(Text text, DirectBuffer buffer, int offset, int maxLength) {
        int declaredLength = text.decodeField(buffer, offset, maxLength);
        isTruncated |= declaredLength != text.getLength();
        return offset + 1 + declaredLength;
    }
}
