package io.holdfast.matcher;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the messages that the scripted clients send. */
final class TestMessages {
    static final String SYMBOL = "SYM0";

    private TestMessages() {}

    /** Returns the header and the body that {@code setFields} writes through {@code encoder}. */
    static <E> UnsafeBuffer encodeMessage(E encoder, Consumer<E> setFields) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(256);
        invokeMethod(encoder, "wrapAndApplyHeader", buffer, 0, new MessageHeaderEncoder());
        setFields.accept(encoder);
        return new UnsafeBuffer(buffer, 0, (int) invokeMethod(encoder, "limit"));
    }

    static UnsafeBuffer encodeBatch(int clientId, int clientEpoch, long firstNumber, List<UnsafeBuffer> requests) {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        int offset = 0;
        for (UnsafeBuffer request : requests) {
            offset = Messages.putItem(items, offset, request, 0, request.capacity());
        }
        int length = offset;
        return encodeMessage(
                new RequestBatchEncoder(),
                batch -> batch.clientId(clientId)
                        .clientEpoch(clientEpoch)
                        .firstRequestNumber(firstNumber)
                        .putRequests(items, 0, length));
    }

    /** A day order to buy, which rests and has the ClOrdID "order-" and its {@code inboundSeqNum}. */
    static UnsafeBuffer encodeOrder(int sessionId, int sessionEpoch, long inboundSeqNum) {
        return encodeOrder(sessionId, sessionEpoch, inboundSeqNum, '1');
    }

    static UnsafeBuffer encodeOrder(int sessionId, int sessionEpoch, long inboundSeqNum, char side) {
        return encodeMessage(
                new OrderRequestEncoder(),
                order -> order.sessionId(sessionId)
                        .sessionEpoch(sessionEpoch)
                        .inboundSeqNum(inboundSeqNum)
                        .requestType(RequestType.NEW_ORDER)
                        .side((byte) side)
                        .orderType(OrderType.LIMIT)
                        .timeInForce(TimeInForce.DAY)
                        .price(Messages.PRICE_SCALE)
                        .quantity(10)
                        .clOrdId("order-" + inboundSeqNum)
                        .origClOrdId("")
                        .symbol(SYMBOL)
                        .account("")
                        .attributes(""));
    }

    static UnsafeBuffer encodeSubscribe(int sessionId, int sessionEpoch, long nextReportIndex) {
        return encodeMessage(
                new SubscribeEncoder(),
                subscribe -> subscribe
                        .sessionId(sessionId)
                        .sessionEpoch(sessionEpoch)
                        .nextReportIndex(nextReportIndex));
    }

    static UnsafeBuffer encodeOperatorCommand(long commandId, UnsafeBuffer payload) {
        return encodeMessage(
                new OperatorCommandEncoder(),
                command -> command.commandId(commandId).putPayload(payload, 0, payload.capacity()));
    }

    /** Splits a payload whose items are each behind an int32 length. */
    static List<UnsafeBuffer> splitItems(Consumer<DirectBuffer> wrapPayload) {
        UnsafeBuffer payload = new UnsafeBuffer();
        wrapPayload.accept(payload);
        return Messages.splitItems(payload);
    }

    static <D> D decodeMessage(D decoder, DirectBuffer message) {
        invokeMethod(decoder, "wrapAndApplyHeader", message, 0, new MessageHeaderDecoder());
        return decoder;
    }

    static int getTemplateId(Object codec) {
        return (int) invokeMethod(codec, "sbeTemplateId");
    }

    /** The generated codecs have these methods in common, but no interface. */
    private static Object invokeMethod(Object codec, String name, Object... arguments) {
        try {
            return Arrays.stream(codec.getClass().getMethods())
                    .filter(method -> method.getName().equals(name) && method.getParameterCount() == arguments.length)
                    .findFirst()
                    .orElseThrow()
                    .invoke(codec, arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + name + " on " + codec.getClass(), e);
        }
    }
}
