package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable copy of an {@code OrderRequest}, whose order fields are all safe to store and to echo. */
public final class Request {
    /** Decoding may read this many bytes after the message. */
    public static final int PADDING_SIZE = Text.MAX_LENGTH;

    public final Text clOrdId = new Text();
    public final Text origClOrdId = new Text();
    public final Text symbol = new Text();
    public final Text account = new Text();
    public final Attributes attributes = new Attributes();

    public int sessionId;
    public int sessionEpoch;
    /** The MsgSeqNum under which the broker sent the request. */
    public long sentSeqNum;
    /** What the answer reports in its place, which differs for a held request of an earlier connection. */
    public long inboundSeqNum;

    public RequestType type = RequestType.NONE;
    public Reason refusal = Reason.NONE;
    public boolean isPossDup;
    public boolean isPossResend;
    public byte side;
    public OrderType orderType = OrderType.NONE;
    public TimeInForce timeInForce = TimeInForce.DAY;
    public boolean hasUnknownTimeInForce;
    public boolean keepsTimeInForce;
    public long price;
    /** 0 if it is negative or exceeds the 32 bits in which reports hold executed quantities. */
    public int quantity;

    /** OrderID(37), or 0. */
    public long orderId;

    /** See {@link Receipt}. */
    public long receipt;

    /** A request that was held while its session went on knows only the orders up to this ID. */
    public long maxOrderId = Long.MAX_VALUE;

    /** It has had a pending notice or a BusinessMessageReject, and may be applied out of order. */
    public boolean isHeld;
    /** The OrderID of a held request's pending notice, or 0. */
    public long noticeOrderId;

    /** A held request whose session has gone on to a later trading day, to which its ClOrdID does not belong. */
    public boolean isFromEarlierDay;

    /** By its gateway's clock, no close lies between a held request and its arrival here. False before cluster version 4. */
    public boolean isReceivedToday;

    /** Only under the rules of cluster version 2: a held request whose session has gone on. */
    public boolean isOvertaken;

    /** Only under the rules of cluster version 2: a held request whose resend may have been applied. */
    public boolean mayBeAnswered;

    /** A text exceeded its maximum length, so it must not be used as a key. */
    public boolean isTruncated;

    /** Null for an unknown or empty symbol. */
    public @Nullable Instrument instrument;

    /** {@link #instrument} is null because the request's {@link #identifiers} contradict its symbol. */
    public boolean hasInstrumentMismatch;

    /** {@link #instrument} is null because the request has no symbol, and several instruments fit its {@link #identifiers}. */
    public boolean hasAmbiguousIsin;

    /** Valid after {@link #tryTakeIdentifiers} has returned true. */
    public final IdentifierCodes identifiers = new IdentifierCodes();

    private final byte[] identifierBytes = new byte[InstrumentIdentifiers.ENCODED_LENGTH];

    // Set by ClOrdIds.hashRequest. Both are equal unless the request is an amendment.
    public boolean hasFinalHashes;
    public int clOrdIdHash;
    public int origClOrdIdHash;

    /** Its low half is {@link #clOrdIdHash}. */
    public long clOrdIdLongHash;

    private byte[] messageCopy = {};

    public Request() {}

    public int getSessionId() {
        return sessionId;
    }

    public int getSessionEpoch() {
        return sessionEpoch;
    }

    public long getInboundSeqNum() {
        return inboundSeqNum;
    }

    public boolean isPossDup() {
        return isPossDup;
    }

    /** {@code decoder} must follow its message's header. */
    public void decodeRequest(OrderRequestDecoder decoder) {
        decodeRequest(copyMessage(decoder.buffer(), decoder.offset(), decoder.limit()), 0);
    }

    /** Decodes the well-formed message at {@code offset}. */
    public void decodeRequest(byte[] bytes, int offset) {
        ByteArrays.checkRange(bytes, offset, Messages.HEADER_LENGTH + OrderRequestDecoder.BLOCK_LENGTH);
        long block = (long) offset + Messages.HEADER_LENGTH;
        decodeFixedFields(bytes, block);
        isTruncated = false;
        hasInstrumentMismatch = false;
        hasAmbiguousIsin = false;
        int next = findBlockEnd(bytes, offset);
        next = decodeText(clOrdId, bytes, next, Messages.MAX_CL_ORD_ID_LENGTH);
        next = decodeText(origClOrdId, bytes, next, Messages.MAX_CL_ORD_ID_LENGTH);
        next = decodeShortText(symbol, bytes, next, Messages.MAX_SYMBOL_LENGTH);
        next = decodeShortText(account, bytes, next, Messages.MAX_ACCOUNT_LENGTH);
        int version = ByteArrays.getUnsignedShort(bytes, offset + MessageHeaderDecoder.versionEncodingOffset());
        receipt = version >= OrderRequestDecoder.receiptSinceVersion()
                ? ByteArrays.getLong(bytes, block + OrderRequestDecoder.receiptEncodingOffset())
                : Receipt.NONE;
        if (version >= OrderRequestDecoder.attributesSinceVersion()) {
            orderId = ByteArrays.getLong(bytes, block + OrderRequestDecoder.orderIdEncodingOffset());
            isTruncated |= !attributes.decodeField(bytes, next);
        } else {
            orderId = 0;
            attributes.clear();
        }
    }

    /** Moves the identifiers out of the attributes, if the request has any. */
    public boolean tryTakeIdentifiers() {
        if (attributes.isEmpty() || !attributes.tryRemoveFirstEntry(AttributeFormat.IDENTIFIERS_TAG, identifierBytes)) {
            return false;
        }
        identifiers.decodeBytes(identifierBytes, 0);
        return true;
    }

    /** Tells whether the request has an OrderID(37) other than {@code actualOrderId}. */
    public boolean namesOtherOrderId(long actualOrderId) {
        return orderId != 0 && orderId != actualOrderId;
    }

    public boolean isAmendment() {
        return type == RequestType.CANCEL || type == RequestType.REPLACE;
    }

    public boolean hasOnlyOrderId() {
        return origClOrdId.isEmpty() && orderId > 0;
    }

    /** Tells whether this is a new order whose remainder would rest in the book. */
    public boolean isRestingOrder() {
        return type == RequestType.NEW_ORDER
                && (Orders.canRest(orderType.value(), timeInForce.value())
                        || isAuctionOnly()
                        || (instrument != null && instrument.isInAuction() && !isImmediate()));
    }

    public boolean isAuctionOnly() {
        return timeInForce == TimeInForce.AT_THE_OPENING || timeInForce == TimeInForce.AT_THE_CLOSE;
    }

    public boolean isImmediate() {
        return timeInForce == TimeInForce.IMMEDIATE_OR_CANCEL || timeInForce == TimeInForce.FILL_OR_KILL;
    }

    public void computeHashes(long hashSeed) {
        clOrdIdLongHash = clOrdId.computeLongHash(hashSeed, sessionId);
        clOrdIdHash = (int) clOrdIdLongHash;
        origClOrdIdHash = isAmendment() ? origClOrdId.computeHash(hashSeed, sessionId) : clOrdIdHash;
    }

    private void decodeFixedFields(byte[] bytes, long block) {
        sessionId = ByteArrays.getInt(bytes, block + OrderRequestDecoder.sessionIdEncodingOffset());
        inboundSeqNum = ByteArrays.getLong(bytes, block + OrderRequestDecoder.inboundSeqNumEncodingOffset());
        sentSeqNum = inboundSeqNum;
        sessionEpoch = ByteArrays.getInt(bytes, block + OrderRequestDecoder.sessionEpochEncodingOffset());
        type = EnumTables.getRequestType(
                ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.requestTypeEncodingOffset()));
        refusal = EnumTables.getRefusal(
                ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.refusalEncodingOffset()));
        isPossDup = ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.possDupEncodingOffset())
                == Flag.TRUE.value();
        isPossResend = ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.possResendEncodingOffset())
                == Flag.TRUE.value();
        side = (byte) ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.sideEncodingOffset());
        orderType = EnumTables.getOrderType(
                ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.orderTypeEncodingOffset()));
        int timeInForceValue =
                ByteArrays.getUnsignedByte(bytes, block + OrderRequestDecoder.timeInForceEncodingOffset());
        hasUnknownTimeInForce = !EnumTables.isKnownTimeInForce(timeInForceValue);
        timeInForce = EnumTables.getTimeInForce(timeInForceValue);
        keepsTimeInForce = timeInForceValue == TimeInForce.UNCHANGED.value();
        long requestedPrice = ByteArrays.getLong(bytes, block + OrderRequestDecoder.priceEncodingOffset());
        price = orderType == OrderType.MARKET ? 0 : Math.max(0, requestedPrice);
        long requestedQuantity = ByteArrays.getLong(bytes, block + OrderRequestDecoder.quantityEncodingOffset());
        quantity = requestedQuantity > Integer.MAX_VALUE ? 0 : (int) Math.max(0, requestedQuantity);
    }

    private static int findBlockEnd(byte[] bytes, int messageOffset) {
        return messageOffset
                + Messages.HEADER_LENGTH
                + ByteArrays.getUnsignedShort(bytes, messageOffset + MessageHeaderDecoder.blockLengthEncodingOffset());
    }

    /** Returns a padded array that starts with the message whose fixed fields lie between the two offsets. */
    private byte[] copyMessage(DirectBuffer buffer, int blockOffset, int blockEnd) {
        int offset = blockOffset - Messages.HEADER_LENGTH;
        int maxLength = blockEnd - offset + Messages.MAX_REQUEST_LENGTH;
        if (messageCopy.length < maxLength + PADDING_SIZE) {
            messageCopy = new byte[maxLength + PADDING_SIZE];
        }
        buffer.getBytes(offset, messageCopy, 0, Math.min(maxLength, buffer.capacity() - offset));
        return messageCopy;
    }

    private int decodeText(Text text, byte[] bytes, int offset, int maxLength) {
        return finishText(text, offset, text.decodeField(bytes, offset, maxLength));
    }

    private int decodeShortText(Text text, byte[] bytes, int offset, int maxLength) {
        return finishText(text, offset, text.decodeShortField(bytes, offset, maxLength));
    }

    /** Returns the offset of the next field. */
    private int finishText(Text text, int offset, int declaredLength) {
        isTruncated |= declaredLength != text.getLength();
        return offset + 1 + declaredLength;
    }
}
