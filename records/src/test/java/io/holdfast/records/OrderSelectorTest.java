package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.StoredMessage;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.testsupport.ClOrdIdCase;
import io.holdfast.testsupport.ClOrdIdCase.Response;
import io.holdfast.testsupport.ClOrdIdCase.Step;
import io.holdfast.testsupport.ClOrdIdCase.StepType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Messages are a minute apart, and are identified by their index in the trail. */
class OrderSelectorTest {
    private final List<AuditRecord> trail = new ArrayList<>();
    private final List<Long> closeTimesNs = new ArrayList<>();

    @Test
    void omitsResponsesToRequestsOfLaterDayWithSameClOrdId() {
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");
        addReport(RequestType.NONE, '2', 1, "X", "");
        addReject("H", "X", "");
        closeDay();
        addNotice(RequestType.NEW_ORDER, "X", "");
        addReject("D", "X", "");
        addReject("G", "Y", "X");
        addReject("H", "X", "");
        addNotice(RequestType.CANCEL, "C", "X");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 1, 2);
        assertThat(selectIndexes("Y", null)).containsExactly(3, 4, 5, 6, 7);
        assertThat(selectIndexes("X", null)).hasSameSizeAs(trail);
    }

    @Test
    void followsRefusedReplacesOfOrderThatOutlivesTheClose() {
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");
        addReport(RequestType.NEW_ORDER, '0', 2, "OTHER", "");
        closeDay();
        addReject("G", "Y", "X");
        addReject("G", "Z", "Y");
        addReject("H", "Z", "");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 2, 3, 4);
        assertThat(selectIndexes("Z", null)).containsExactly(0, 2, 3, 4);
    }

    @Test
    void followsRefusedReplaceOfOrderFromBeforeTheTrail() {
        addReject("G", "B", "A");
        addReject("H", "X", "");
        addReport(RequestType.NEW_ORDER, '0', 2, "X", "");
        addReport(RequestType.CANCEL, '4', 1, "C", "A");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 3);
        assertThat(selectIndexes("B", null)).containsExactly(0, 3);
        assertThat(selectIndexes("C", null)).containsExactly(0, 3);
        assertThat(selectIndexes(null, 2L)).containsExactly(2);
    }

    @Test
    void followsOrderThatEndedAfterTheLastClose() {
        closeDay();
        addReport(RequestType.NEW_ORDER, '0', 1, "A", "");
        addReport(RequestType.CANCEL, '4', 1, "C", "A");
        addReject("G", "B", "A");

        List<Integer> indexes = selectIndexes(null, 1L);

        assertThat(indexes).containsExactly(0, 1, 2);
    }

    @Test
    void movesClOrdIdOfRefusedReplaceToItsNextRequest() {
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");
        addReject("G", "Y", "X");
        addReport(RequestType.NEW_ORDER, '0', 2, "Y", "");
        addReject("H", "Y", "");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 1);
        assertThat(selectIndexes(null, 2L)).containsExactly(2, 3);
    }

    @Test
    void takesNoRequestIdOfQueryForClOrdId() {
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");
        addReport(RequestType.NEW_ORDER, '0', 2, "Y", "");
        addReport(RequestType.STATUS, '0', 2, "Y", "X");
        addReport(RequestType.MASS_STATUS, '0', 2, "Y", "X");
        addReject("AF", "X", "");
        addReject("G", "Z", "X");

        assertThat(selectIndexes("X", null)).containsExactly(0, 5);
        assertThat(selectIndexes(null, 1L)).containsExactly(0, 5);
    }

    @Test
    void keepsClOrdIdThatAnotherOrdersCancelHasDuplicated() {
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");
        addReport(RequestType.NEW_ORDER, '0', 2, "Y", "");
        addReport(RequestType.CANCEL, '0', 2, "X", "Y").reason(Reason.DUPLICATE_CL_ORD_ID);
        addReject("G", "Z", "X");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 3);
    }

    @Test
    void selectsNoticeOfNewOrderByItsOutcome() {
        addNotice(RequestType.NEW_ORDER, "X", "");
        addReject("G", "Y", "X");
        addReport(RequestType.NEW_ORDER, '0', 1, "X", "");

        assertThat(selectIndexes(null, 1L)).containsExactly(0, 1, 2);
        assertThat(selectIndexes("Y", null)).containsExactly(0, 1, 2);
    }

    @ParameterizedTest
    @MethodSource(ClOrdIdCase.METHOD_SOURCE)
    void resolvesTheClOrdId(ClOrdIdCase testCase) {
        testCase.steps().forEach(this::addStep);
        addReject("G", "PROBE", ClOrdIdCase.CL_ORD_ID);

        for (long orderId = 1; orderId <= 3; orderId++) {
            assertThat(selectIndexes(null, orderId).contains(trail.size() - 1))
                    .as("order %d has the last message", orderId)
                    .isEqualTo(orderId == testCase.expectedOrderNumber());
        }
    }

    @Test
    void followsTheLatestRefusalOfAnEarlierRelease() {
        addReport(RequestType.NEW_ORDER, '0', 1, "A", "");
        addReport(RequestType.NEW_ORDER, '0', 2, "B", "");
        addReject("G", "K", "A");
        new MessageHeaderEncoder()
                .wrap(new UnsafeBuffer(trail.getLast().message().body()), 0)
                .version(ClusterVersion.V4);
        addReject("G", "K", "B");
        addReject("G", "PROBE", "K");

        assertThat(selectIndexes(null, 2L)).containsExactly(1, 3, 4);
    }

    private void addStep(Step step) {
        if (step.type() == StepType.CLOSE) {
            closeDay();
        } else if (step.response() == Response.UNAVAILABLE) {
            addReject(step.type() == StepType.REPLACE ? "G" : "D", step.clOrdId(), step.origClOrdId());
        } else {
            addReport(
                            RequestType.valueOf(step.type().name()),
                            (char) step.getOrdStatus(),
                            step.orderNumber(),
                            step.clOrdId(),
                            step.origClOrdId())
                    .execType(step.getExecType())
                    .reason(step.response() == Response.DUPLICATE ? Reason.DUPLICATE_CL_ORD_ID : Reason.NONE);
        }
    }

    private List<Integer> selectIndexes(@Nullable String clOrdId, @Nullable Long orderId) {
        OrderSelector selector = new OrderSelector(clOrdId, orderId);
        selector.findOrderIds(trail::forEach, closeTimesNs.stream().mapToLong(Long::longValue));
        return trail.stream().filter(selector::isSelected).map(trail::indexOf).toList();
    }

    private void closeDay() {
        closeTimesNs.add(getNextTimeNs() - TimeUnit.SECONDS.toNanos(30));
    }

    private ReportEncoder addReport(
            RequestType type, char ordStatus, long orderId, String clOrdId, String origClOrdId) {
        long timeNs = getNextTimeNs();
        return new ReportEncoder()
                .wrapAndApplyHeader(addMessage(), 0, new MessageHeaderEncoder())
                .requestType(type)
                .execType((byte) (type == RequestType.NEW_ORDER ? '0' : 'F'))
                .ordStatus((byte) ordStatus)
                .orderId(orderId)
                .transactTimeNs(timeNs)
                .clOrdId(clOrdId)
                .origClOrdId(origClOrdId);
    }

    private void addNotice(RequestType type, String clOrdId, String origClOrdId) {
        long timeNs = getNextTimeNs();
        new PendingNoticeEncoder()
                .wrapAndApplyHeader(addMessage(), 0, new MessageHeaderEncoder())
                .requestType(type)
                .transactTimeNs(timeNs)
                .clOrdId(clOrdId)
                .origClOrdId(origClOrdId);
    }

    private void addReject(String refMsgType, String refId, String origClOrdId) {
        long timeNs = getNextTimeNs();
        new BusinessRejectEncoder()
                .wrapAndApplyHeader(addMessage(), 0, new MessageHeaderEncoder())
                .transactTimeNs(timeNs)
                .refMsgType(refMsgType)
                .refId(refId)
                .attributes("")
                .origClOrdId(origClOrdId);
    }

    private UnsafeBuffer addMessage() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[512]);
        trail.add(new AuditRecord(
                new SessionIdentities(), new DelayIndex(), 0, new StoredMessage(trail.size(), 0, false, body)));
        return body;
    }

    private long getNextTimeNs() {
        return TimeUnit.MINUTES.toNanos(trail.size() + 1L);
    }
}
