package io.holdfast.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionAdmissionTest {
    private static final int SESSION_ID = 9;
    private static final int WORK_RATE = 100_000;
    private static final long MILLISECOND_NS = 1_000_000L;
    private static final long SECOND_NS = 1000 * MILLISECOND_NS;
    private static final int MAX_ATTEMPT_COUNT = 1_000_000;
    private static final SessionLimits LIMITS = new SessionLimits(100, 0, 0, 0, 0);

    private final StorageRestrictions restrictions = new StorageRestrictions();
    private final SessionAdmission admission = new SessionAdmission(SESSION_ID, restrictions);
    private long nowNs = -1000 * SECOND_NS;

    @Test
    void readsAtTheGrantedRate() {
        readMessages();

        int messageCount = 0;
        for (long endNs = nowNs + SECOND_NS; nowNs < endNs; ) {
            nowNs += 25_000;
            messageCount += readMessages();
        }

        assertThat(messageCount).isEqualTo(WORK_RATE);
    }

    @Test
    void savesOnlyOneBurstWhileIdle() {
        readMessages();
        nowNs += 60 * SECOND_NS;

        assertThat(readMessages()).isEqualTo(WorkPacer.MIN_BURST_WORK);
    }

    @Test
    void readsWithoutLimitWhileNoLeaderGrantsARate() {
        receiveFills(1, 100_000);

        assertThat(admission.canReadMessage(0, 0, 0, nowNs)).isTrue();
    }

    @Test
    void chargesBothReportsOfATradeToTheTakerAndNothingToTheMaker() {
        readMessages();
        receiveFills(1, 5_000);
        assertThat(measureWaitMs()).isEqualTo(101);

        readMessages();
        receiveFills(2, 5_000);
        assertThat(measureWaitMs()).isEqualTo(1);
    }

    @Test
    void dropsADebtAfterTheMaximumWait() {
        readMessages();
        receiveFills(1, 500_000);

        assertThat(measureWaitMs()).isEqualTo(WorkPacer.MAX_WAIT_NS / MILLISECOND_NS);
    }

    @Test
    void admitsCancelsWhileOrdersAreThrottledAndSuspendsReadingAfterTenThousandRefusals() {
        assertThat(countUntilSuspended(() -> admitRequest(RequestType.NEW_ORDER)))
                .isEqualTo(100 + 10_001);
        assertThat(admission.isFlooding()).isFalse();
        assertThat(admitRequest(RequestType.CANCEL)).isEqualTo(Reason.NONE);
    }

    @Test
    void restoresNoAllowanceForRefusalsAndTestRequestsAtALogon() {
        countUntilSuspended(() -> admitRequest(RequestType.NEW_ORDER));
        nowNs += SECOND_NS;

        admission.onLogon(nowNs);

        assertThat(countUntilSuspended(() -> admission.onSessionReply(nowNs))).isBetween(1, 100);
    }

    @Test
    void givesANewConnectionOnlyTheAllowanceThatTimeHasRestored() {
        countUntilSuspended(() -> admission.onInvalidMessage(nowNs));
        assertThat(admission.canLogOn(nowNs + SECOND_NS)).isFalse();

        nowNs += 1010 * MILLISECOND_NS;
        assertThat(admission.canLogOn(nowNs)).isTrue();
        admission.onLogon(nowNs);

        assertThat(countUntilSuspended(() -> admission.onInvalidMessage(nowNs))).isEqualTo(97);
    }

    @Test
    void keepsRefusingOrdersUntilANewConnectionHasCountedTheOpenOnes() {
        assertThat(admission.admitOrder(true, false)).isTrue();
        assertThat(admission.admitOrder(false, true)).isFalse();

        assertThat(admission.admitOrder(true, false)).isFalse();
        assertThat(admission.admitOrder(true, true)).isTrue();
    }

    @Test
    void slowsAFloodOfRequestsThatTheMatchersRefuse() {
        ReportDecoder refusal = createReport(report -> report.inboundSeqNum(2).reason(Reason.CAPACITY_EXHAUSTED));

        assertThat(countUntilSuspended(() -> admission.onReport(refusal, nowNs)))
                .isEqualTo(250_001);
        nowNs += SECOND_NS;
        assertThat(countUntilSuspended(() -> admission.onReport(refusal, nowNs)))
                .isEqualTo(2_500);
        assertThat(admission.isFlooding()).isFalse();
    }

    @Test
    void readsAndAcceptsALogonRightAfterTheRefusalsOfAWholeOutage() {
        ReportDecoder reject = createCancelReject();
        IntStream.range(0, 640_000).forEach(_ -> admission.onReport(reject, nowNs));
        nowNs += MILLISECOND_NS;

        assertThat(admission.isFlooding()).isFalse();
        assertThat(admission.canReadMessage(WORK_RATE, 0, 0, nowNs)).isTrue();
        assertThat(admission.canLogOn(nowNs)).isTrue();
    }

    @Test
    void doesNotChargeTheStatusOfAFinishedOrder() {
        ReportDecoder status = createReport(report ->
                report.inboundSeqNum(2).requestType(RequestType.STATUS).reason(Reason.MASS_CANCEL));

        assertThat(countUntilSuspended(() -> admission.onReport(status, nowNs))).isEqualTo(MAX_ATTEMPT_COUNT);
    }

    @Test
    void chargesARestrictedSlowReaderOnlyForMoreCancelsThanItHasOrders() {
        restrictSessions(true);

        assertThat(countUntilSuspended(() -> admission.onUnseenAnswer(100_000, nowNs)))
                .isEqualTo(100_000 + 10_001);
    }

    @Test
    void readsNoMoreRequestsThanTheAllowanceCouldPayRefusalsFor() {
        restrictSessions(true);

        assertThat(admission.canReadMessage(0, 10_000, 10_000, nowNs)).isTrue();
        assertThat(admission.canReadMessage(0, 10_001, 10_001, nowNs)).isFalse();
    }

    @Test
    void endsAFloodOfGarbledInputButNotASlowedSessionWithOneGarbledMessage() {
        countUntilSuspended(() -> admission.onSessionReply(nowNs));
        IntStream.range(0, 250_000).forEach(_ -> admission.onGarbledInput(nowNs));
        assertThat(admission.isFlooding()).isFalse();

        admission.onGarbledInput(nowNs);
        assertThat(admission.isFlooding()).isTrue();
    }

    @Test
    void doesNotChargeARequestThatExpiredInAnOutage() {
        ReportDecoder expiry = createReport(report -> report.inboundSeqNum(2).reason(Reason.EXPIRED));

        assertThat(countUntilSuspended(() -> admission.onReport(expiry, nowNs))).isEqualTo(MAX_ATTEMPT_COUNT);
    }

    @Test
    void chargesEvenTheStatusRequestsOfARestrictedSession() {
        restrictSessions(false, (byte) 0, (byte) 0b10);

        assertThat(countStatusRequestsUntilSuspended()).isEqualTo(10_001);
    }

    @Test
    void ignoresARestrictionThatHasLapsedOrIsOfOtherSessions() {
        restrictSessions(true);
        nowNs += SECOND_NS;
        assertThat(countStatusRequestsUntilSuspended()).isEqualTo(MAX_ATTEMPT_COUNT);

        restrictSessions(false, (byte) 0xFF, (byte) 0b1111_1101);
        assertThat(countStatusRequestsUntilSuspended()).isEqualTo(MAX_ATTEMPT_COUNT);
    }

    @Test
    void allowsFewAnswersOnceOtherSessionsHaveUsedTheReserve() {
        restrictSessions(true);
        IntStream.range(0, StorageRestrictions.RESERVED_ANSWER_COUNT).forEach(_ -> restrictions.countAnswer());
        restrictSessions(true);

        assertThat(countStatusRequestsUntilSuspended()).isEqualTo(201);
    }

    @Test
    void passesOnlyCancelsWithoutAReserveUntilStorageIsFreed() {
        restrictSessions(true);
        IntStream.range(0, 2 * StorageRestrictions.RESERVED_ANSWER_COUNT).forEach(_ -> restrictions.countAnswer());

        assertThat(admission.admitToStorage(RequestType.NEW_ORDER, nowNs)).isFalse();
        ReportDecoder reject = createCancelReject();
        assertThat(countUntilSuspended(() -> admission.onReport(reject, nowNs))).isEqualTo(200);
        assertThat(admission.admitToStorage(RequestType.CANCEL, nowNs)).isTrue();
        assertThat(admission.isFlooding()).isFalse();

        restrictSessions(false);
        assertThat(admission.admitToStorage(RequestType.NEW_ORDER, nowNs)).isTrue();
    }

    @Test
    void chargesARestrictedSessionOnlyForCancelsThatAreRefused() {
        restrictSessions(true);
        ReportDecoder reject = createCancelReject();

        assertThat(countUntilSuspended(() -> admitRequest(RequestType.CANCEL))).isEqualTo(MAX_ATTEMPT_COUNT);
        assertThat(countUntilSuspended(() -> admission.onReport(reject, nowNs))).isEqualTo(10_001);
    }

    private Reason admitRequest(RequestType type) {
        return admission.admitRequest(type, false, LIMITS, nowNs);
    }

    private int countStatusRequestsUntilSuspended() {
        return countUntilSuspended(() -> admission.admitRequest(RequestType.STATUS, false, SessionLimits.NONE, nowNs));
    }

    private int readMessages() {
        int messageCount = 0;
        for (; admission.canReadMessage(WORK_RATE, 0, 0, nowNs); messageCount++) {
            admission.onMessage();
        }
        return messageCount;
    }

    private long measureWaitMs() {
        long startNs = nowNs;
        while (!admission.canReadMessage(WORK_RATE, 0, 0, nowNs)) {
            nowNs += MILLISECOND_NS;
        }
        return (nowNs - startNs) / MILLISECOND_NS;
    }

    private int countUntilSuspended(Runnable attempt) {
        int attemptCount = 0;
        for (;
                admission.canReadMessage(0, 0, 0, nowNs) && !admission.isFlooding() && attemptCount < MAX_ATTEMPT_COUNT;
                attemptCount++) {
            attempt.run();
        }
        return attemptCount;
    }

    /** Acknowledges order 1, and then fills {@code orderId}. */
    private void receiveFills(long orderId, int fillCount) {
        admission.onReport(createReport(report -> report.inboundSeqNum(2)), nowNs);
        ReportDecoder fill = createReport(report -> report.execType((byte) 'F').orderId(orderId));
        IntStream.range(0, fillCount).forEach(_ -> admission.onReport(fill, nowNs));
    }

    private void restrictSessions(boolean isExhausted, byte... sessionBits) {
        restrictions.onBudgetState(
                new BudgetStateDecoder()
                        .wrapAndApplyHeader(
                                SbeMessages.encodeMessage(
                                        new BudgetStateEncoder(),
                                        state -> state.exhausted(Messages.toFlag(isExhausted))
                                                .putRestrictedSessions(sessionBits, 0, sessionBits.length)),
                                0,
                                new MessageHeaderDecoder()),
                nowNs);
    }

    private static ReportDecoder createCancelReject() {
        return createReport(report -> report.inboundSeqNum(2)
                .kind(ReportKind.CANCEL_REJECT)
                .requestType(RequestType.CANCEL)
                .reason(Reason.UNKNOWN_ORDER));
    }

    private static ReportDecoder createReport(Consumer<ReportEncoder> setFields) {
        return new ReportDecoder()
                .wrapAndApplyHeader(ScriptedMatcher.encodeReport(1, "X", setFields), 0, new MessageHeaderDecoder());
    }
}
