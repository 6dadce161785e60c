package io.holdfast.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.holdfast.config.SessionLimits;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SessionAdmissionTest {
    private static final int WORK_RATE = 100_000;
    private static final long MILLISECOND_NS = 1_000_000L;
    private static final long SECOND_NS = 1000 * MILLISECOND_NS;
    private static final int MAX_ATTEMPT_COUNT = 1_000_000;
    private static final SessionLimits LIMITS = new SessionLimits(100, 0, 0, 0, 0);

    private final VenueLimits venue = new VenueLimits();
    private final FirmAccount firm = new FirmAccount(venue);
    private final SessionAdmission admission = new SessionAdmission(0, firm, venue);
    private final SessionAdmission sibling = new SessionAdmission(1, firm, venue);
    private long nowNs = -1000 * SECOND_NS;

    SessionAdmissionTest() {
        venue.setFirmWorkRate(WORK_RATE, 0);
    }

    @Test
    void readsOneBurstAndThenAtTheGrantedRate() {
        assertThat(readMessages(admission)).isEqualTo(401);
        assertThat(readForOneSecond()).isEqualTo(WORK_RATE);
        nowNs += 60 * SECOND_NS;
        assertThat(readMessages(admission)).isEqualTo(401);
    }

    @Test
    void slowsAFirmOnlyWhileItCausesTooManyHistoryReads() {
        readMessages(admission);
        IntStream.range(0, 500).forEach(_ -> firm.onHistoryRead(nowNs));
        assertThat(readForOneSecond()).isEqualTo(WORK_RATE);

        IntStream.range(0, 100_000).forEach(_ -> firm.onHistoryRead(nowNs));
        assertThat(readForOneSecond()).isBetween(1000, 1200);
        assertThat(readForOneSecond()).isCloseTo(WORK_RATE, withinPercentage(1));
    }

    @Test
    void suspendsNoFirmForTurnsWithoutAResponse() {
        IntStream.range(0, 1000).forEach(_ -> admission.onGatewayResponse(0, 0));
        admission.onGatewayResponse(1, 100);

        exceedBacklogLimit(/* committedPosition= */ 0);

        assertThat(admission.isSuspended(nowNs)).isFalse();
    }

    @Test
    void suspendsAFirmOnlyWhileItsOwnResponsesAreUncommitted() {
        for (int index = 0; index < 2000; index++) {
            venue.setRecordPositions(0, 100L * index);
            admission.onGatewayResponse(1, 100);
        }
        exceedBacklogLimit(/* committedPosition= */ 0);
        assertThat(admission.isSuspended(nowNs)).isTrue();

        exceedBacklogLimit(/* committedPosition= */ 200_000);

        assertThat(admission.isSuspended(nowNs)).isFalse();
    }

    @Test
    void suspendsNoLightFirmOnceAnotherHasTakenAllOfTheRoom() {
        SessionAdmission heavy = new SessionAdmission(2, new FirmAccount(venue), venue);
        admission.onGatewayResponse(/* responseCount= */ 200, /* recordBytes= */ 30_000);
        heavy.onGatewayResponse(/* responseCount= */ 10_000, /* recordBytes= */ 2_000_000);

        exceedBacklogLimit(/* committedPosition= */ 0);

        assertThat(admission.isSuspended(nowNs)).isFalse();
        assertThat(heavy.isSuspended(nowNs)).isTrue();
    }

    private void exceedBacklogLimit(long committedPosition) {
        int maxBacklogBytes = 1 << 20;
        UnsafeBuffer state =
                SbeMessages.encodeMessage(new BudgetStateEncoder(), budget -> budget.maxBacklogBytes(maxBacklogBytes));
        venue.onBudgetState(new BudgetStateDecoder().wrapAndApplyHeader(state, 0, new MessageHeaderDecoder()), nowNs);
        venue.updateRestrictions(2L * maxBacklogBytes, /* leaderlessNs= */ 0, nowNs);
        venue.setRecordPositions(committedPosition, committedPosition + 2L * maxBacklogBytes);
    }

    @Test
    void keepsTheRateThroughAnElectionButNotThroughAnOutage() {
        venue.setFirmWorkRate(0, SECOND_NS / 2);
        assertThat(readMessages(admission)).isEqualTo(401);
        nowNs += SECOND_NS;
        venue.setFirmWorkRate(0, SECOND_NS);
        assertThat(readMessages(admission)).isEqualTo(MAX_ATTEMPT_COUNT);
    }

    @Test
    void sharesTheRateAmongAFirmsSessionsAndStarvesNone() {
        readMessages(admission);
        int count = 0;
        int siblingCount = 0;
        for (int step = 0; step < 1000; step++) {
            nowNs += MILLISECOND_NS;
            count += readMessages(admission);
            siblingCount += readMessages(sibling);
        }
        assertThat(count + siblingCount).isBetween(WORK_RATE, WORK_RATE + 1);
        assertThat(siblingCount).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void dividesTheRateByTheSpreadUntilThatExpires() {
        readMessages(admission);
        firm.onSpread(1000, nowNs);
        firm.onSpread(200, nowNs);
        assertThat(readForOneSecond()).isBetween(9_990, 10_100);
        assertThat(readForOneSecond()).isEqualTo(WORK_RATE);
    }

    @Test
    void chargesDropCopies() {
        readMessages(admission);
        firm.addDropCopies(8);
        assertThat(readForOneSecond()).isEqualTo(WORK_RATE / 5);
    }

    @Test
    void leavesThreeQuartersOfTheGatewayToOthersDuringLogonsAndResends() {
        IntStream.range(0, 10).forEach(_ -> admission.onPage(MILLISECOND_NS, nowNs));
        assertThat(measureWaitMs()).isEqualTo(40 - 4);
    }

    @Test
    void chargesBothReportsOfATradeToTheTakerAndNothingToTheMaker() {
        receiveFills(2, 2000);
        assertThat(measureWaitMs()).isZero();
        receiveFills(1, 2000);
        assertThat(measureWaitMs()).isEqualTo(40 - 4);
        assertThat(readForOneSecond()).isGreaterThanOrEqualTo(WORK_RATE);
    }

    @Test
    void readsSlowlyInsteadOfNotAtAllUntilALargeSweepIsPaid() {
        receiveFills(1, 20_000);
        assertThat(measureWaitMs()).isEqualTo(41);
        assertThat(readForOneSecond()).isBetween(4000, 4001);
        nowNs += 8 * SECOND_NS;
        assertThat(readForOneSecond()).isGreaterThan(WORK_RATE);
    }

    @Test
    void exemptsOnlyAsManyFurtherCancelsAsSucceed() {
        readMessages(admission);
        BooleanSupplier readCancel =
                () -> admission.canCancelWithoutCredit() && admission.admitCancel(false, LIMITS, nowNs) == Reason.NONE;
        assertThat(countWhile(readCancel)).isEqualTo(256);

        for (char execType : "848".toCharArray()) {
            admission.onReport(
                    createReport(report -> report.inboundSeqNum(2)
                            .requestType(RequestType.CANCEL)
                            .execType((byte) execType)),
                    nowNs);
        }
        assertThat(countWhile(readCancel)).isEqualTo(1);
    }

    @Test
    void allowsOneSecondOfBurstAndThenTheSessionsOwnRate() {
        BooleanSupplier admitOrder =
                () -> admission.admitRequest(RequestType.NEW_ORDER, false, LIMITS, nowNs) == Reason.NONE;
        assertThat(countWhile(admitOrder)).isEqualTo(100);
        assertThat(admission.admitCancel(false, LIMITS, nowNs)).isEqualTo(Reason.NONE);
        nowNs += SECOND_NS / 4;
        assertThat(countWhile(admitOrder)).isEqualTo(25);
        nowNs += 60 * SECOND_NS;
        assertThat(countWhile(admitOrder)).isEqualTo(100);
    }

    @Test
    void restoresNeitherTheRateLimitNorTheCreditAtALogon() {
        IntStream.range(0, 10_200).forEach(_ -> admission.admitRequest(RequestType.NEW_ORDER, false, LIMITS, nowNs));
        readMessages(sibling);

        admission.onLogon(nowNs);
        sibling.onLogon(nowNs);

        assertThat(readMessages(sibling)).isZero();
        assertThat(admission.admitRequest(RequestType.NEW_ORDER, false, LIMITS, nowNs))
                .isEqualTo(Reason.THROTTLED);
    }

    @Test
    void endsAFloodOfInvalidInputAndGivesANewConnectionOnlyWhatTimeHasRestored() {
        assertThat(countUntilFlooding(true)).isEqualTo(250_000);
        assertThat(admission.canLogOn(nowNs)).isFalse();
        nowNs += SECOND_NS;
        assertThat(admission.canLogOn(nowNs)).isTrue();
        admission.onLogon(nowNs);
        assertThat(countUntilFlooding(false)).isEqualTo(96);
    }

    @Test
    void keepsRefusingOrdersUntilANewConnectionHasCountedTheOpenOnes() {
        assertThat(admission.admitOrder(false, true)).isFalse();
        assertThat(admission.admitOrder(true, false)).isFalse();
        assertThat(admission.admitOrder(true, true)).isTrue();
    }

    @Test
    void ignoresARestrictionThatHasLapsedOrIsOfOtherSessions() {
        restrictSession();
        assertThat(admission.admitRequest(RequestType.NEW_ORDER, false, LIMITS, nowNs))
                .isEqualTo(Reason.STORAGE_BUDGET);
        assertThat(sibling.isRestricted(nowNs)).isFalse();
        assertThat(admission.isRestricted(nowNs + SECOND_NS)).isFalse();
    }

    @Test
    void chargesNothingForLaterFillsOfTheLastAnsweredOrder() {
        admission.onReport(createReport(report -> report.inboundSeqNum(2).transactTimeNs(1)), nowNs);
        ReportDecoder fill = createReport(report -> report.execType((byte) 'F').transactTimeNs(2));
        IntStream.range(0, 20_000).forEach(_ -> admission.onReport(fill, nowNs));

        assertThat(measureWaitMs()).isZero();
        assertThat(readForOneSecond()).isGreaterThanOrEqualTo(WORK_RATE);
    }

    @Test
    void keepsARestrictionUntilALeaderHasBeenSilentAboutIt() {
        restrictSession();
        for (long leaderlessNs = SECOND_NS / 2; leaderlessNs < 60 * SECOND_NS; leaderlessNs += SECOND_NS / 2) {
            nowNs += SECOND_NS / 2;
            venue.updateRestrictions(0, leaderlessNs, nowNs);
            assertThat(admission.isRestricted(nowNs)).isTrue();
        }
        venue.updateRestrictions(0, 0, nowNs + SECOND_NS);
        assertThat(admission.isRestricted(nowNs + SECOND_NS)).isFalse();
    }

    private int countUntilFlooding(boolean isGarbled) {
        return countWhile(() -> {
            admission.onInvalidInput(isGarbled, nowNs);
            return !admission.isFlooding();
        });
    }

    private int readMessages(SessionAdmission session) {
        int messageCount = 0;
        for (; session.hasCredit(nowNs) && messageCount < MAX_ATTEMPT_COUNT; messageCount++) {
            session.onMessage(200, /* canShed= */ false, nowNs);
        }
        return messageCount;
    }

    private int readForOneSecond() {
        int messageCount = 0;
        for (int step = 0; step < 1000; step++) {
            nowNs += MILLISECOND_NS;
            messageCount += readMessages(admission);
        }
        return messageCount;
    }

    private long measureWaitMs() {
        long startNs = nowNs;
        while (!admission.hasCredit(nowNs)) {
            nowNs += MILLISECOND_NS;
        }
        return (nowNs - startNs) / MILLISECOND_NS;
    }

    private static int countWhile(BooleanSupplier attempt) {
        return (int) IntStream.range(0, MAX_ATTEMPT_COUNT)
                .takeWhile(_ -> attempt.getAsBoolean())
                .count();
    }

    /** Acknowledges order 1, and then fills {@code orderId}. */
    private void receiveFills(long orderId, int fillCount) {
        admission.onReport(createReport(report -> report.inboundSeqNum(2)), nowNs);
        ReportDecoder fill = createReport(report -> report.execType((byte) 'F').orderId(orderId));
        IntStream.range(0, fillCount).forEach(_ -> admission.onReport(fill, nowNs));
    }

    private void restrictSession() {
        Consumer<BudgetStateEncoder> setFields = state -> state.putRestrictedSessions(new byte[] {1}, 0, 1);

        venue.onBudgetState(
                new BudgetStateDecoder()
                        .wrapAndApplyHeader(
                                SbeMessages.encodeMessage(new BudgetStateEncoder(), setFields),
                                0,
                                new MessageHeaderDecoder()),
                nowNs);
    }

    private static ReportDecoder createReport(Consumer<ReportEncoder> setFields) {
        return new ReportDecoder()
                .wrapAndApplyHeader(ScriptedMatcher.encodeReport(1, "X", setFields), 0, new MessageHeaderDecoder());
    }
}
