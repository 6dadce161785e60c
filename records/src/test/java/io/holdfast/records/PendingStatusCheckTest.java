package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.control.operator.StoredMessage;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingStatusCheckTest {
    private static final long ORDER_ID = 42;

    private final PendingStatusCheck check = new PendingStatusCheck();
    private int runIndex = NumberedRunDecoder.runIndexNullValue();
    private long seqNum;

    @ParameterizedTest
    @ValueSource(longs = {0, ORDER_ID})
    void namesPartialFillBetweenNoticeAndOutcome(long noticeOrderId) {
        addReport(RequestType.NONE, 'F', ORDER_ID);
        addCancelNotice(noticeOrderId);
        addReport(RequestType.NONE, 'F', ORDER_ID);
        addReport(RequestType.CANCEL, '8', ORDER_ID);
        addReport(RequestType.NONE, 'F', ORDER_ID);

        assertThatThrownBy(check::requireKnownStatuses).hasMessageContaining("in 1 of these fills, first in 34=3");
    }

    @Test
    void acceptsFillOfOtherOrderAndFillOfVersion4() {
        addCancelNotice(ORDER_ID);
        addReport(RequestType.NONE, 'F', ORDER_ID + 1);
        runIndex = 0;
        addReport(RequestType.NONE, 'F', ORDER_ID);

        assertThatCode(check::requireKnownStatuses).doesNotThrowAnyException();
    }

    private void addCancelNotice(long orderId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[512]);
        new PendingNoticeEncoder()
                .wrapAndApplyHeader(body, 0, new MessageHeaderEncoder())
                .requestType(RequestType.CANCEL)
                .orderId(orderId)
                .clOrdId("C");
        addMessage(body);
    }

    private void addReport(RequestType requestType, char execType, long orderId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[512]);
        new ReportEncoder()
                .wrapAndApplyHeader(body, 0, new MessageHeaderEncoder())
                .requestType(requestType)
                .execType((byte) execType)
                .orderId(orderId)
                .leavesQuantity(1)
                .clOrdId("C");
        addMessage(body);
    }

    private void addMessage(UnsafeBuffer body) {
        StoredMessage message = new StoredMessage(++seqNum, 0, /* isPossResend= */ false, runIndex, body);
        check.addRecord(
                new AuditRecord(new SessionIdentities(), new FailoverIndex(), 0, message), /* isPrinted= */ true);
    }
}
