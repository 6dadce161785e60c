package io.holdfast.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import io.holdfast.testsupport.ClOrdIdCase;
import io.holdfast.testsupport.ClOrdIdCase.Response;
import io.holdfast.testsupport.ClOrdIdCase.Step;
import io.holdfast.testsupport.ClOrdIdCase.StepType;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine resolves ClOrdIDs from requests and from the records of refusals. */
class EngineClOrdIdTest {
    private MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.LATEST);

    @ParameterizedTest
    @MethodSource(ClOrdIdCase.METHOD_SOURCE)
    void resolvesTheClOrdId(ClOrdIdCase testCase) {
        testCase.steps().forEach(this::applyStep);

        assertThat(findOrderNumber()).isEqualTo(testCase.expectedOrderNumber());
    }

    @ParameterizedTest
    @CsvSource({"4, 2", "5, 1"})
    void replaysTwoRefusalsByTheRulesOfTheirVersion(int clusterVersion, long expectedOrderNumber) {
        fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        applyStep(new Step(StepType.NEW_ORDER, "A", "", Response.ACCEPTED, 1));
        applyStep(new Step(StepType.NEW_ORDER, "B", "", Response.ACCEPTED, 2));
        applyStep(new Step(StepType.REPLACE, "K", "A", Response.UNAVAILABLE, 0));
        applyStep(new Step(StepType.REPLACE, "K", "B", Response.UNAVAILABLE, 0));

        fixture.activateVersion(ClusterVersion.LATEST);

        assertThat(findOrderNumber()).isEqualTo(expectedOrderNumber);
    }

    private long findOrderNumber() {
        return fixture.submitRequests(TestRequest.createStatus(0, ClOrdIdCase.CL_ORD_ID))
                .getFirst()
                .order()
                .orderId();
    }

    private void applyStep(Step step) {
        if (step.type() == StepType.CLOSE) {
            fixture.engine.closeDay();
            return;
        }
        TestRequest request = new TestRequest(RequestType.valueOf(step.type().name()), 0, step.clOrdId())
                .withOrigClOrdId(step.origClOrdId())
                .withSymbol(step.response() == Response.REJECTED ? "UNKNOWN" : "AAA")
                .withTerms(10, 5)
                .withTimeInForce(TimeInForce.GOOD_TILL_CANCEL);
        if (step.response() != Response.UNAVAILABLE) {
            TestReport report = fixture.submitRequests(request).getFirst();
            assertThat((byte) report.execType()).isEqualTo(step.getExecType());
            assertThat(report.reason() == Reason.DUPLICATE_CL_ORD_ID).isEqualTo(step.response() == Response.DUPLICATE);
            assertThat(report.order().orderId()).isEqualTo(step.orderNumber());
        } else if (step.type() == StepType.REPLACE) {
            applyRefusal(request.withRefusal(Reason.BUSINESS_REJECTED));
        }
    }

    private void applyRefusal(TestRequest request) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[512]);
        long seqNum = ++fixture.inboundSeqNum;
        request.encodeRequest(
                new OrderRequestEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()), seqNum, 0);
        fixture.engine.applyHeldRequest(
                new OrderRequestDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()),
                seqNum,
                /* maxOrderId= */ Long.MAX_VALUE,
                /* noticeOrderId= */ 0,
                /* precedesClose= */ false,
                /* isReceivedToday= */ true,
                ++fixture.timestampNs);
    }

    @Test
    void appliesCancelsWhenTheTableOfClOrdIdsIsFull() {
        MatchingFixture full = new MatchingFixture(2);
        full.submitRequests(TestRequest.createBuy(0, "A", 10, 5), TestRequest.createBuy(0, "B", 10, 5));
        full.fillClOrdIdTable();

        assertThat(full.submitRequests(
                        TestRequest.createBuy(0, "C", 10, 5),
                        TestRequest.createCancel(0, "B", "A"),
                        TestRequest.createCancel(0, "A1", "A"),
                        TestRequest.createMassCancel(0, "M")))
                .map(TestReport::reason)
                .containsExactly(
                        Reason.CAPACITY_EXHAUSTED,
                        Reason.DUPLICATE_CL_ORD_ID,
                        Reason.NONE,
                        Reason.NONE,
                        Reason.MASS_CANCEL);
        assertThat(full.engine.getRestingOrderCount()).isZero();
    }
}
