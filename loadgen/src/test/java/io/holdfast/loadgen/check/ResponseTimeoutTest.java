package io.holdfast.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker that asks for resends, and reads at full speed. A request is written at 1,000 ms, and its connection closes without a response. */
class ResponseTimeoutTest {
    private final SessionHistory history = new SessionHistory(
            new SessionProfile(
                    "S", "F", false, false, false, /* delaysItself= */ true, false, false, /* readsSlowly= */ false),
            ChunkPool.createOnHeap(),
            0);
    private Event request;

    @BeforeEach
    void writeRequest() {
        request = appendEvent(EventType.CANCEL, 1000);
        request.setWrittenNs(request.getTimeNs());
    }

    @Test
    void reportsRequestIfGatewaySentAnotherMessageAfterTheTimeout() {
        appendEvent(EventType.HEARTBEAT, 3001);

        assertThat(closeAndCountTimeouts(List.of())).isOne();
    }

    @Test
    void acceptsRequestIfGatewayFellSilentBeforeTheTimeout() {
        appendEvent(EventType.HEARTBEAT, 3000);

        assertThat(closeAndCountTimeouts(List.of())).isZero();
    }

    @Test
    void acceptsRequestThatGatewayOutageDelayed() {
        appendEvent(EventType.HEARTBEAT, 3001);

        assertThat(closeAndCountTimeouts(List.of(new Fault("pause", toNanos(1000), toNanos(500)))))
                .isZero();
    }

    @Test
    void acceptsRequestThatBrokerGapFilledOnSameConnection() {
        appendEvent(EventType.RESEND_REQUEST, 1001);
        request.addFlag(Event.GAP_FILLED);
        appendEvent(EventType.HEARTBEAT, 3001);

        assertThat(closeAndCountTimeouts(List.of())).isZero();
    }

    @Test
    void reportsRequestThatBrokerGapFilledOnNextConnection() {
        appendEvent(EventType.HEARTBEAT, 3001);
        request.addFlag(Event.GAP_FILLED);

        assertThat(closeAndCountTimeouts(List.of())).isOne();
    }

    @ParameterizedTest
    @CsvSource({"5, 4000, 0", "5, 4001, 1", "4, 3001, 1"})
    void timesRequestBehindGapFromRepeatOfResendRequestThatItCrossed(
            int seqNum, long lastMessageMs, long timeoutCount) {
        request.setSeqNum(seqNum);
        Event discarded = appendEvent(EventType.RESEND_REQUEST, 1001);
        discarded.setCode(Codes.DISCARDED_RESEND_REQUEST);
        discarded.setRangeBegin(5);
        appendEvent(EventType.RESEND_REQUEST, 2000);
        appendEvent(EventType.HEARTBEAT, lastMessageMs);

        assertThat(closeAndCountTimeouts(List.of())).isEqualTo(timeoutCount);
    }

    @ParameterizedTest
    @CsvSource({"4000, 0", "4001, 1"})
    void timesRequestBehindGapFromTheGapFillIfTheResendRequestIsNeverRepeated(long lastMessageMs, long timeoutCount) {
        request.setSeqNum(5);
        Event discarded = appendEvent(EventType.RESEND_REQUEST, 1001);
        discarded.setCode(Codes.DISCARDED_RESEND_REQUEST);
        discarded.setSeqNum(8);
        discarded.setRangeBegin(5);
        Event gapFill = appendEvent(EventType.GAP_FILL, 2000);
        gapFill.setSeqNum(8);
        gapFill.setRangeEnd(9);
        appendEvent(EventType.HEARTBEAT, lastMessageMs);

        assertThat(closeAndCountTimeouts(List.of())).isEqualTo(timeoutCount);
    }

    private long closeAndCountTimeouts(List<Fault> faults) {
        appendEvent(EventType.DISCONNECTED, 9000);
        appendEvent(EventType.CONNECTED, 9100);
        appendEvent(EventType.LOGON, 9100);
        appendEvent(EventType.RESEND_REQUEST, 9100);
        Findings findings = new Findings("S");
        GatewayRecords records = new GatewayRecords(history, CheckOptions.DEFAULT.gateways());
        new RequestChecker(history, faults, records, CheckOptions.DEFAULT, findings).checkCompleteness(_ -> false);
        return findings.toResult(true).violationCounts().getOrDefault(ViolationKind.RESPONSE_TIMEOUT, 0L);
    }

    private Event appendEvent(EventType type, long timeMs) {
        return history.appendEvent(type, toNanos(timeMs), new Event());
    }

    private static long toNanos(long timeMs) {
        return TimeUnit.MILLISECONDS.toNanos(timeMs);
    }
}
