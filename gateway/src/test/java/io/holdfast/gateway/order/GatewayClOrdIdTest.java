package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import io.holdfast.testsupport.ClOrdIdCase;
import io.holdfast.testsupport.ClOrdIdCase.Response;
import io.holdfast.testsupport.ClOrdIdCase.Step;
import io.holdfast.testsupport.ClOrdIdCase.StepType;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The gateway resolves ClOrdIDs from the reports that it has sent, and from its own refusals. */
class GatewayClOrdIdTest {
    private static final long STEP_NS = 1_000_000_000L;

    private final OrderCache cache = new OrderCache(new OrderTable(1, 1L << 30));
    private long dayStartNs;
    private long nowNs;
    private final OrderTracker tracker =
            new OrderTracker(() -> dayStartNs, () -> dayStartNs, timeNs -> timeNs, _ -> false);

    @ParameterizedTest
    @MethodSource(ClOrdIdCase.METHOD_SOURCE)
    void resolvesTheClOrdId(ClOrdIdCase testCase) {
        testCase.steps().forEach(this::applyStep);

        OrderRequestDecoder cancel = createRequest(RequestType.CANCEL, "PROBE", ClOrdIdCase.CL_ORD_ID);
        assertThat(tracker.findOrderId(cache, cancel)).isEqualTo(testCase.expectedOrderNumber());
    }

    private void applyStep(Step step) {
        nowNs += STEP_NS;
        if (step.type() == StepType.CLOSE) {
            dayStartNs = nowNs;
        } else if (step.response() == Response.UNAVAILABLE) {
            OrderRequestDecoder request =
                    createRequest(RequestType.valueOf(step.type().name()), step.clOrdId(), step.origClOrdId());
            tracker.trackRefusedRequest(cache, request, /* usesUpClOrdId= */ step.type() == StepType.REPLACE, nowNs);
        } else {
            tracker.trackReport(cache, createReport(step), nowNs);
        }
    }

    private ReportDecoder createReport(Step step) {
        boolean isCancelReject = step.type() != StepType.NEW_ORDER && step.response() != Response.ACCEPTED;
        UnsafeBuffer message = SbeMessages.encodeMessage(
                new ReportEncoder(),
                report -> report.kind(isCancelReject ? ReportKind.CANCEL_REJECT : ReportKind.EXECUTION)
                        .requestType(RequestType.valueOf(step.type().name()))
                        .inboundSeqNum(nowNs / STEP_NS)
                        .reason(step.response() == Response.DUPLICATE ? Reason.DUPLICATE_CL_ORD_ID : Reason.NONE)
                        .execType(step.getExecType())
                        .ordStatus(step.getOrdStatus())
                        .timeInForce(TimeInForce.GOOD_TILL_CANCEL)
                        .orderId(step.orderNumber())
                        .transactTimeNs(nowNs)
                        .leavesQuantity(step.getOrdStatus() == '0' ? 10 : 0)
                        .clOrdId(step.clOrdId())
                        .origClOrdId(step.origClOrdId()));
        return new ReportDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
    }

    private OrderRequestDecoder createRequest(RequestType type, String clOrdId, String origClOrdId) {
        UnsafeBuffer message = SbeMessages.encodeMessage(
                new OrderRequestEncoder(),
                request -> request.requestType(type)
                        .receipt(Receipt.packReceipt(nowNs, 0))
                        .clOrdId(clOrdId)
                        .origClOrdId(origClOrdId));
        return new OrderRequestDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
    }
}
