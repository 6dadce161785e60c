package io.holdfast.gateway.order;

import static io.holdfast.gateway.order.OrderTracker.PENDING_CANCEL;
import static io.holdfast.gateway.order.OrderTracker.PENDING_REPLACE;
import static io.holdfast.gateway.order.PendingAmendments.NOT_PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import org.junit.jupiter.api.Test;

class PendingAmendmentsTest {
    private final ByteBudget budget = new ByteBudget(1L << 30);
    private final PendingAmendments amendments = new PendingAmendments(budget);

    @Test
    void chargesTheBudgetOnceForRepeatedCancelsOfAnOrder() {
        amendments.addAmendment(/* isCancel= */ true, 2, createOrder(1, 0));
        long usedBytes = budget.getUsedBytes();

        amendments.addAmendment(/* isCancel= */ true, 3, createOrder(1, 0));

        assertThat(budget.getUsedBytes()).isPositive().isEqualTo(usedBytes);
    }

    @Test
    void marksTheFillsOfManyUnacknowledgedOrders() {
        int orderCount = 20_000;
        for (long order = 1; order <= orderCount; order++) {
            amendments.addAmendment(/* isCancel= */ true, 2 * order + 1, createOrder(0, 2 * order));
        }

        for (long order = 1; order <= orderCount; order++) {
            amendments.onReport(3 * order, createReport(RequestType.NEW_ORDER, '0', order, 2 * order));
            assertThat(amendments.onReport(3 * order + 1, createFill(order))).isEqualTo(PENDING_CANCEL);
            amendments.onReport(3 * order + 2, createReport(RequestType.CANCEL, '4', order, 2 * order + 1));
        }
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void freesAnAmendmentWhileLaterOnesArePending() {
        amendments.addAmendment(/* isCancel= */ true, 2, createOrder(1, 0));
        long entryBytes = budget.getUsedBytes();
        amendments.addAmendment(/* isCancel= */ true, 4, createOrder(0, 3));
        amendments.addAmendment(/* isCancel= */ true, 5, createOrder(2, 0));

        amendments.onReport(1, createReport(RequestType.CANCEL, '4', 1, 2));
        amendments.onReport(2, createReport(RequestType.NEW_ORDER, '8', 0, 3));

        assertThat(budget.getUsedBytes()).isEqualTo(entryBytes);
    }

    @Test
    void endsAnAmendmentOnlyByAnAnswerOfItsOwnEpoch() {
        amendments.addAmendment(/* isCancel= */ true, 50, createOrder(1, 0));
        amendments.addAmendment(/* isCancel= */ true, 51, createOrder(2, 0));
        amendments.releaseBudget();
        PendingAmendments next = new PendingAmendments(budget);
        next.startEpoch(/* logonReportIndex= */ 3, amendments);
        next.addAmendment(/* isCancel= */ false, 2, createOrder(1, 0));

        assertThat(next.onReport(1, createFill(1))).isEqualTo(PENDING_CANCEL);
        next.onReport(2, createReport(RequestType.CANCEL, '8', 1, 50));
        assertThat(next.onReport(3, createFill(1))).isEqualTo(PENDING_REPLACE);
        next.onReport(4, createReport(RequestType.MASS_STATUS, 'I', 1, 49));
        assertThat(next.onReport(5, createFill(1))).isEqualTo(PENDING_REPLACE);
        assertThat(next.onReport(6, createFill(2))).isEqualTo(NOT_PENDING);
        next.onReport(7, createReport(RequestType.REPLACE, '5', 1, 2));
        assertThat(next.isEmpty()).isTrue();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private static OrderState createOrder(long orderId, long pendingSeqNum) {
        OrderState order = new OrderState();
        order.orderId = orderId;
        order.pendingSeqNum = pendingSeqNum;
        return order;
    }

    private static ReportDecoder createFill(long orderId) {
        return createReport(RequestType.NONE, 'F', orderId, 0);
    }

    private static ReportDecoder createReport(RequestType type, char execType, long orderId, long inboundSeqNum) {
        return new ReportDecoder()
                .wrapAndApplyHeader(
                        ScriptedMatcher.encodeReport(
                                1,
                                "X",
                                report -> report.requestType(type)
                                        .execType((byte) execType)
                                        .orderId(orderId)
                                        .inboundSeqNum(inboundSeqNum)
                                        .leavesQuantity(1)),
                        0,
                        new MessageHeaderDecoder());
    }
}
