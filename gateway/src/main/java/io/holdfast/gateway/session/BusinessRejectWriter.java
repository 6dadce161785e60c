package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.Attributes;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the gateway's BusinessRejects at the start of one buffer. Each method returns the length. */
public final class BusinessRejectWriter {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer refId = new UnsafeBuffer();
    private final UnsafeBuffer origClOrdId = new UnsafeBuffer();
    private final UnsafeBuffer symbol = new UnsafeBuffer();
    private final UnsafeBuffer attributes = new UnsafeBuffer();
    private final Attributes routingFields = new Attributes();
    private final BusinessRejectEncoder reject = new BusinessRejectEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    public DirectBuffer getBuffer() {
        return buffer;
    }

    /** Refuses a message type that the venue does not support. */
    int encodeUnsupportedReject(FixMessage message, long epochNs) {
        beginReject(
                        message.getLong(Tags.MSG_SEQ_NUM),
                        BusinessRejectReason.UNSUPPORTED_MESSAGE_TYPE,
                        message.getString(Tags.MSG_TYPE),
                        epochNs)
                .refId("");
        return finishReject(message);
    }

    /** Refuses a request as it arrives. */
    int encodeRequestReject(FixMessage message, BusinessRejectReason reason, long epochNs) {
        RequestType type = RequestTranslator.getRequestType(message.getMsgType());
        int idTag = hasClOrdId(type) ? Tags.CL_ORD_ID : RequestTranslator.getSecondIdTag(type);
        int idLength = message.getLength(idTag) > Messages.MAX_CL_ORD_ID_LENGTH ? 0 : message.getLength(idTag);
        beginReject(message.getLong(Tags.MSG_SEQ_NUM), reason, message.getString(Tags.MSG_TYPE), epochNs)
                .putRefId(message.getBuffer(), message.getOffset(idTag), idLength);
        return finishReject(message);
    }

    /** Refuses a request that has waited in vain, for a majority or under overload. */
    public int encodeUnavailableReject(OrderRequestDecoder request, BusinessRejectReason reason, long epochNs) {
        request.sbeRewind().wrapClOrdId(refId);
        String refMsgType = MarketStatus.isMarketRequest(request.requestType())
                ? refId.getStringWithoutLengthAscii(0, refId.capacity())
                : getMsgType(request.requestType());
        if (!hasClOrdId(request.requestType())) {
            request.wrapOrigClOrdId(refId);
        } else {
            request.wrapOrigClOrdId(origClOrdId);
        }
        request.wrapSymbol(symbol);
        request.skipAccount();
        request.wrapAttributes(attributes);
        beginReject(request.inboundSeqNum(), reason, refMsgType, epochNs)
                .receipt(request.receipt())
                .side(request.side())
                .price(request.price())
                .quantity(request.quantity())
                .orderId(request.orderId())
                .putRefId(refId, 0, refId.capacity())
                .putAttributes(attributes, 0, attributes.capacity())
                .putOrigClOrdId(
                        origClOrdId, 0, request.requestType() == RequestType.REPLACE ? origClOrdId.capacity() : 0)
                .putSymbol(symbol, 0, symbol.capacity());
        return HEADER_LENGTH + reject.encodedLength();
    }

    private BusinessRejectEncoder beginReject(
            long refSeqNum, BusinessRejectReason reason, String refMsgType, long epochNs) {
        return reject.wrapAndApplyHeader(buffer, 0, headerEncoder)
                .refSeqNum(refSeqNum)
                .transactTimeNs(epochNs)
                .reason(reason)
                .receipt(Receipt.NONE)
                .refMsgType(refMsgType);
    }

    private int finishReject(FixMessage message) {
        int length = routingFields.encodeFields(message);
        return HEADER_LENGTH
                + reject.putAttributes(routingFields.getBuffer(), 0, length)
                        .origClOrdId("")
                        .symbol("")
                        .encodedLength();
    }

    private static boolean hasClOrdId(RequestType type) {
        return type == RequestType.STATUS || !Messages.isQuery(type);
    }

    private static String getMsgType(RequestType type) {
        return switch (type) {
            case NEW_ORDER -> "D";
            case CANCEL -> "F";
            case MASS_CANCEL -> "q";
            case REPLACE -> "G";
            case STATUS -> "H";
            case MASS_STATUS -> "AF";
            default -> throw new IllegalArgumentException("a " + type + " request is never refused by the gateway");
        };
    }
}
