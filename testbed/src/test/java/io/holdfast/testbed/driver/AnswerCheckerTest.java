package io.holdfast.testbed.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A request's number is also its inboundSeqNum, its ClOrdID and its intended send time. */
class AnswerCheckerTest {
    private final AnswerChecker checker = new AnswerChecker(1);

    @Test
    void followsAnOrderFromItsRequestToItsCancel() {
        sendRequest(1, RequestType.NEW_ORDER);
        sendRequest(2, RequestType.CANCEL);

        assertThat(checkReport(1, _ -> {})).isEqualTo(1);
        assertThat(checker.getUnansweredCount()).isEqualTo(1);
        assertThat(checker.getOpenOrderCount()).isEqualTo(1);

        assertThat(checkReport(2, AnswerCheckerTest::markCancelled)).isEqualTo(2);
        assertThat(checker.getUnansweredCount()).isZero();
        assertThat(checker.getOpenOrderCount()).isZero();
    }

    @Test
    void rejectsSecondAnswer() {
        openOrder(1);
        assertThatThrownBy(() -> checkReport(1, _ -> {})).hasMessageContaining("oldest unanswered request");
    }

    @Test
    void rejectsAnswerOutOfOrder() {
        sendRequest(1, RequestType.NEW_ORDER);
        sendRequest(2, RequestType.NEW_ORDER);
        assertThatThrownBy(() -> checkReport(2, _ -> {})).hasMessageContaining("oldest unanswered request");
    }

    @Test
    void rejectsAnswerWithOtherClOrdId() {
        sendRequest(1, RequestType.NEW_ORDER);
        assertThatThrownBy(() -> checkReport(2, report -> report.inboundSeqNum(1)))
                .hasMessageContaining("ClOrdID and symbol");
    }

    @Test
    void rejectsAnswerWithOtherPrice() {
        sendRequest(1, RequestType.NEW_ORDER);
        assertThatThrownBy(() -> checkReport(1, report -> report.price(99))).hasMessageContaining("price and quantity");
    }

    @Test
    void rejectsCancelRejectOfOpenOrder() {
        openOrder(1);
        sendRequest(2, RequestType.CANCEL);
        Consumer<ReportEncoder> reject = report ->
                report.requestType(RequestType.CANCEL).execType(Codes.REJECTED).reason(Reason.UNKNOWN_ORDER);
        assertThatThrownBy(() -> checkReport(2, reject)).hasMessageContaining("a cancellation");
    }

    @Test
    void rejectsCancellationOfFilledOrder() {
        openOrder(1);
        fillOrder(1, Codes.BUY);
        sendRequest(2, RequestType.CANCEL);
        assertThatThrownBy(() -> checkReport(2, AnswerCheckerTest::markCancelled))
                .hasMessageContaining("is not open");
    }

    @Test
    void balancesTradeOnlyWithBothFills() {
        openOrder(1);
        openOrder(2);
        fillOrder(1, Codes.BUY);
        assertThat(checker.getTradeChecksum()).isNotZero();
        fillOrder(2, Codes.SELL);
        assertThat(checker.getTradeChecksum()).isZero();
    }

    @Test
    void rejectsAcceptedDuplicateOfSampledOrder() {
        sampleOrder();
        sendRequest(1, RequestType.NEW_ORDER, /* isProbe= */ true);
        assertThatThrownBy(() -> checkReport(1, _ -> {})).hasMessageContaining("the state of the ClOrdID's order");
    }

    @Test
    void comparesStatusWithSampledOrder() {
        sampleOrder();
        Consumer<ReportEncoder> status =
                report -> report.requestType(RequestType.STATUS).execType(Codes.ORDER_STATUS);
        sendRequest(1, RequestType.STATUS, /* isProbe= */ true);
        assertThat(checkReport(1, status)).isEqualTo(1);

        fillOrder(1, Codes.BUY);
        sendRequest(1, RequestType.STATUS, /* isProbe= */ true);
        assertThatThrownBy(() -> checkReport(1, status)).hasMessageContaining("the state of the ClOrdID's order");
    }

    private void sampleOrder() {
        checker.sampledOrders.setSampling(true);
        openOrder(1);
    }

    private void openOrder(int number) {
        sendRequest(number, RequestType.NEW_ORDER);
        checkReport(number, _ -> {});
    }

    private void fillOrder(int number, byte side) {
        checkReport(
                number,
                report -> report.inboundSeqNum(0)
                        .execType(Codes.TRADE)
                        .side(side)
                        .tradeId(7)
                        .lastQuantity(10)
                        .cumulativeQuantity(10)
                        .leavesQuantity(0));
    }

    private static void markCancelled(ReportEncoder report) {
        report.requestType(RequestType.CANCEL).execType(Codes.CANCELED).leavesQuantity(0);
    }

    /** A cancel names the previous request. */
    private void sendRequest(int number, RequestType type) {
        sendRequest(number, type, /* isProbe= */ false);
    }

    private void sendRequest(int number, RequestType type, boolean isProbe) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        new OrderRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .inboundSeqNum(number)
                .requestType(type)
                .side(Codes.BUY)
                .orderType(OrderType.LIMIT)
                .price(100)
                .quantity(10)
                .clOrdId(formatClOrdId(number))
                .origClOrdId(formatClOrdId(number - 1))
                .symbol("SYM");
        checker.onRequest(
                new OrderRequestDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()), isProbe, number);
    }

    /** Checks the acknowledgement of a new order after {@code editor} has changed it. */
    private long checkReport(int number, Consumer<ReportEncoder> editor) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        editor.accept(new ReportEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .inboundSeqNum(number)
                .requestType(RequestType.NEW_ORDER)
                .execType(Codes.NEW)
                .side(Codes.BUY)
                .orderType(OrderType.LIMIT)
                .price(100)
                .orderQuantity(10)
                .leavesQuantity(10)
                .clOrdId(formatClOrdId(number))
                .origClOrdId("")
                .symbol("SYM"));
        return checker.checkReport(new ReportDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }

    private static String formatClOrdId(int number) {
        return "%020d".formatted(number);
    }
}
