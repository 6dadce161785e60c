package io.holdfast.fix.venue;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds the SBE messages that the engine would store. */
final class StoredMessages {
    /** 2027-01-07T14:30:00.123Z. */
    static final long TRANSACT_TIME_NS = 1_799_332_200_123_000_000L;

    private StoredMessages() {}

    static UnsafeBuffer createBuffer() {
        return new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    }

    /** Returns a report on no order, in which every text is empty. */
    static ReportEncoder createEmptyReport(ReportKind kind, RequestType requestType, Reason reason) {
        return new ReportEncoder()
                .wrapAndApplyHeader(createBuffer(), 0, new MessageHeaderEncoder())
                .kind(kind)
                .requestType(requestType)
                .reason(reason)
                .execType((byte) '8')
                .execId(900)
                .transactTimeNs(TRANSACT_TIME_NS);
    }

    /** Returns a fill of a limit order, in which every field is set. */
    static ReportEncoder createFullReport(ReportKind kind, RequestType requestType, Reason reason) {
        return createEmptyReport(kind, requestType, reason)
                .execType((byte) 'F')
                .ordStatus((byte) '1')
                .side((byte) '2')
                .orderType(OrderType.LIMIT)
                .timeInForce(TimeInForce.GOOD_TILL_CANCEL)
                .lastInResponse(Flag.TRUE)
                .orderId(41)
                .tradeId(77)
                .price(1_025_000_000)
                .orderQuantity(100)
                .cumulativeQuantity(30)
                .leavesQuantity(70)
                .lastQuantity(20)
                .lastPrice(1_026_000_000)
                .averagePrice(1_025_666_667)
                .clOrdId("A2")
                .origClOrdId("A1")
                .symbol("SYM")
                .account("ACC")
                .attributes("");
    }

    /** Returns the refusal of an OrderRequest, which echoes its fields. */
    static DirectBuffer createRefusal(DirectBuffer requestBuffer) {
        OrderRequestDecoder request = decodeRequest(requestBuffer);
        ReportKind kind = switch (request.requestType()) {
            case CANCEL, REPLACE -> ReportKind.CANCEL_REJECT;
            case MASS_CANCEL -> ReportKind.MASS_CANCEL;
            default -> ReportKind.EXECUTION;
        };
        return createEmptyReport(kind, request.requestType(), request.refusal())
                .side(request.side())
                .orderType(request.orderType())
                .timeInForce(request.timeInForce())
                .price(request.price())
                .orderQuantity(request.quantity())
                .clOrdId(request.clOrdId())
                .origClOrdId(request.origClOrdId())
                .symbol(request.symbol())
                .account(request.account())
                .attributes(request.attributes())
                .buffer();
    }

    static OrderRequestDecoder decodeRequest(DirectBuffer buffer) {
        return new OrderRequestDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
    }
}
