package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static io.holdfast.protocol.sbe.TimeInForce.FILL_OR_KILL;
import static io.holdfast.protocol.sbe.TimeInForce.GOOD_TILL_CANCEL;
import static io.holdfast.protocol.sbe.TimeInForce.IMMEDIATE_OR_CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The scenarios of the FIX 4.4 order state change matrices that this venue can reach, without the pending states, which
 * are the gateway's. Each line is ClOrdID(OrigClOrdID), OrderID, ExecType/OrdStatus, then OrderQty, CumQty and
 * LeavesQty.
 */
class OrderStateChangesTest {
    private static final long PRICE = 10;

    private final MatchingFixture fixture = new MatchingFixture(4);

    @Test
    void orderFillsInParts() {
        assertAnswer(createBuy(0, "X", 100, PRICE), "X #1 0/0 100 0 100");
        assertFill(20, "X #1 F/1 100 20 80");
        assertFill(80, "X #1 F/2 100 100 0");
        assertAnswer(createStatus(0, "X"), "X #1 I/2 100 100 0");
    }

    @Test
    void dayOrderExpiresAndGoodTillCancelOrderKeepsItsFills() {
        enterOrder(20);
        assertAnswer(createBuy(0, "G", 50, PRICE + 1).withTimeInForce(GOOD_TILL_CANCEL), "G #3 0/0 50 0 50");
        assertFill(10, "G #3 F/1 50 10 40");
        fixture.engine.closeDay();
        assertLines(fixture.finishBackgroundWork(), "X #1 C/C 100 20 0 END_OF_DAY");
        assertAnswer(createReplace(0, "H", "G", 60, PRICE), "H(G) #3 5/1 60 10 50");
        assertFill(50, "H #3 F/2 60 60 0");
    }

    @Test
    void cancelKeepsQuantityAndFills() {
        enterOrder(20);
        assertAnswer(createCancel(0, "Y", "X"), "Y(X) #1 4/4 100 20 0");
        assertAnswer(createCancel(0, "Z", "X"), "Z(Y) #1 reject/4 100 20 0 ORDER_NOT_OPEN");
    }

    @Test
    void cancelAndReplaceOfFilledOrderAreTooLate() {
        enterOrder(100);
        assertAnswer(createCancel(0, "Y", "X"), "Y(X) #1 reject/2 100 100 0 ORDER_NOT_OPEN");
        assertAnswer(createReplace(0, "Z", "X", 120, PRICE), "Z(X) #1 reject/2 100 100 0 ORDER_NOT_OPEN");
    }

    @Test
    void requestsForUnknownOrRejectedOrderHaveNoOrderId() {
        assertAnswer(createCancel(0, "Y", "X"), "Y(X) #0 reject/8 0 0 0 UNKNOWN_ORDER");
        assertAnswer(createStatus(0, "Y"), "Y #0 I/8 0 0 0 UNKNOWN_ORDER");
        assertAnswer(createBuy(0, "X", 100, -1), "X #0 8/8 100 0 0 INVALID_PRICE");
        assertAnswer(createCancel(0, "Z", "X"), "Z(X) #0 reject/8 100 0 0 ORDER_NOT_OPEN");
    }

    @Test
    void replaceHasStatusOfItsFillsAndLaterReportsHaveItsClOrdId() {
        enterOrder(0);
        assertAnswer(createReplace(0, "Y", "X", 110, PRICE), "Y(X) #1 5/0 110 0 110");
        assertFill(30, "Y #1 F/1 110 30 80");
        assertAnswer(createReplace(0, "Z", "Y", 31, PRICE), "Z(Y) #1 5/1 31 30 1");
        assertFill(5, "Z #1 F/2 31 31 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70, 80})
    void replaceToFilledQuantityOrLessEndsOrder(int quantity) {
        enterOrder(80);
        assertAnswer(createReplace(0, "Y", "X", quantity, PRICE), "Y(X) #1 5/2 80 80 0");
        assertFill(20);
        assertAnswer(createStatus(0, "X"), "X #1 I/2 80 80 0");
        assertThat(fixture.engine.getRestingOrderCount()).isZero();
    }

    @Test
    void replaceEndsOrderOnHaltedSymbolToo() {
        enterOrder(80);
        fixture.defineInstrument("AAA", 0, 1, 1, true);
        assertAnswer(createReplace(0, "Y", "X", 90, PRICE), "Y(X) #1 reject/1 100 80 20 INSTRUMENT_HALTED");
        assertAnswer(createReplace(0, "Z", "Y", 70, PRICE), "Z(X) #1 5/2 80 80 0");
    }

    @ParameterizedTest
    @EnumSource(names = {"THROTTLED", "EXPIRED", "RESENT_UNSEEN", "UNSUPPORTED_INSTRUCTION"})
    void clOrdIdOfRefusedReplaceLeadsToItsOrder(Reason refusal) {
        enterOrder(10);
        assertAnswer(
                createReplace(0, "Y", "X", 80, PRICE).withRefusal(refusal), "Y(X) #1 reject/1 100 10 90 " + refusal);
        assertAnswer(createReplace(0, "Z", "Y", 70, -1), "Z(X) #1 reject/1 100 10 90 INVALID_PRICE");
        assertFill(10, "X #1 F/1 100 20 80");
        assertAnswer(createStatus(0, "Z"), "Z #1 I/1 100 20 80");
        assertAnswer(createCancel(0, "C", "Z"), "C(X) #1 4/4 100 20 0");
    }

    @Test
    void rejectNamesLastAcceptedClOrdId() {
        enterOrder(0);
        assertAnswer(createReplace(0, "Y", "X", 90, PRICE), "Y(X) #1 5/0 90 0 90");
        assertAnswer(createCancel(0, "Z", "X").withSide('2'), "Z(Y) #1 reject/0 90 0 90 ORDER_MISMATCH");
        assertAnswer(createCancel(0, "Z", "X"), "Z(Y) #1 reject/0 90 0 90 DUPLICATE_CL_ORD_ID");
    }

    @ParameterizedTest
    @EnumSource(names = {"GOOD_TILL_CANCEL", "IMMEDIATE_OR_CANCEL", "FILL_OR_KILL"})
    void replaceWithOtherTimeInForceIsRefused(TimeInForce timeInForce) {
        enterOrder(0);
        fixture.submitRequests(createSell(1, "offer", 30, PRICE + 1));
        assertAnswer(
                createReplace(0, "Y", "X", 100, PRICE + 1).withTimeInForce(timeInForce),
                "Y(X) #1 reject/0 100 0 100 TIME_IN_FORCE_MISMATCH");
        assertAnswer(createReplace(0, "Z", "X", 90, PRICE).withTimeInForce(TimeInForce.DAY), "Z(X) #1 5/0 90 0 90");
    }

    @Test
    void requestWhoseOrderIdNamesOtherOrderIsRefused() {
        enterOrder(0);
        fixture.submitRequests(createBuy(0, "W", 5, PRICE));
        assertAnswer(createCancel(0, "A", "X").withOrderNumber(2), "A(X) #1 reject/0 100 0 100 ORDER_ID_MISMATCH");
        assertAnswer(
                createReplace(0, "B", "X", 9, PRICE).withOrderNumber(99),
                "B(X) #1 reject/0 100 0 100 ORDER_ID_MISMATCH");
        assertAnswer(createStatus(0, "X").withOrderNumber(2), "X #0 I/8 0 0 0 ORDER_ID_MISMATCH");
        assertAnswer(createCancel(0, "C", "X").withOrderNumber(1), "C(X) #1 4/4 100 0 0");
    }

    @Test
    void reusedClOrdIdGetsStatusOfFirstOrder() {
        enterOrder(10);
        assertAnswer(createBuy(0, "X", 150, PRICE), "X #1 8/1 100 10 90 DUPLICATE_CL_ORD_ID");
        assertAnswer(createBuy(0, "X", 100, PRICE).withResendFlags(false, true), "X #1 I/1 100 10 90");
        assertAnswer(createBuy(0, "Y", 150, PRICE).withResendFlags(false, true), "Y #3 0/0 150 0 150");
    }

    @Test
    void unsolicitedCancelHasLastAcceptedClOrdId() {
        enterOrder(10);
        fixture.submitRequests(createReplace(0, "Y", "X", 90, PRICE), createReplace(0, "Z", "Y", 90, -1));
        fixture.engine.cancelFirmOrders(0);
        assertLines(fixture.finishBackgroundWork(), "Y #1 4/4 90 10 0 OPERATOR");
    }

    @Test
    void immediateOrdersAreAcknowledgedAndThenCancelled() {
        fixture.submitRequests(createSell(1, "offer", 30, PRICE));
        assertAnswer(
                createBuy(0, "X", 100, PRICE).withTimeInForce(FILL_OR_KILL),
                "X #2 0/0 100 0 100",
                "X #2 4/4 100 0 0 UNFILLED_REMAINDER");
        assertAnswer(
                createBuy(0, "Y", 100, PRICE).withTimeInForce(IMMEDIATE_OR_CANCEL),
                "Y #3 0/0 100 0 100",
                "Y #3 F/1 100 30 70",
                "Y #3 4/4 100 30 0 UNFILLED_REMAINDER");
    }

    /** Enters order X of 100, and fills {@code filledQuantity} of it. */
    private void enterOrder(int filledQuantity) {
        fixture.submitRequests(createBuy(0, "X", 100, PRICE), createFill(filledQuantity));
    }

    private TestRequest createFill(int quantity) {
        return createSell(1, "fill" + fixture.inboundSeqNum, quantity, PRICE).withTimeInForce(IMMEDIATE_OR_CANCEL);
    }

    private void assertFill(int quantity, String... expectedLines) {
        assertAnswer(createFill(quantity), expectedLines);
    }

    private void assertAnswer(TestRequest request, String... expectedLines) {
        assertLines(fixture.submitRequests(request), expectedLines);
    }

    private static void assertLines(List<TestReport> reports, String... expectedLines) {
        assertThat(reports)
                .filteredOn(report -> report.sessionId() == 0)
                .map(OrderStateChangesTest::formatLine)
                .containsExactly(expectedLines);
    }

    private static String formatLine(TestReport report) {
        TestReport.OrderState order = report.order();
        return "%s%s #%d %s/%s %d %d %d%s"
                .formatted(
                        report.clOrdId(),
                        report.origClOrdId().isEmpty() ? "" : "(" + report.origClOrdId() + ")",
                        order.orderId(),
                        report.kind() == ReportKind.CANCEL_REJECT ? "reject" : String.valueOf(report.execType()),
                        order.status(),
                        order.quantity(),
                        order.filledQuantity(),
                        order.leavesQuantity(),
                        report.reason() == Reason.NONE ? "" : " " + report.reason());
    }
}
