package io.holdfast.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.GeneratorStatistics;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RunTimes;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted histories of one session with one resting order, in which the day may close. Events are 1 ms apart. */
class HeldRequestCheckTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final int PRIMARY = 0;
    private static final int BACKUP = 1;
    private static final int QUANTITY = 100;
    private static final int OTHER_REASON = 99;

    private final SessionHistory history = new SessionHistory(
            new SessionProfile("S", "F", false, false, false, false, /* hasCancelRateLimit= */ true, false, false),
            ChunkPool.createOnHeap(),
            0);
    private int nextSeqNum = 1;
    private long closeEpochNs = CheckOptions.NO_CLOSE;
    private boolean allowsDayClose = true;
    private Event order;

    @BeforeEach
    void placeOrder() {
        logOn(PRIMARY);
        order = sendRequest(EventType.NEW_ORDER, 0);
        receiveReport(order, Codes.NEW);
    }

    @Test
    void acceptsOvertakenCancelAfterMove() {
        overtakeCancel(BACKUP);

        assertThat(findViolations()).isEmpty();
    }

    @Test
    void reportsOvertakenCancelAtSameGateway() {
        logOn(BACKUP);
        overtakeCancel(BACKUP);

        assertThat(findViolations()).containsExactly(ViolationKind.REQUEST_OUT_OF_ORDER);
    }

    @Test
    void reportsCancelThatTakesEffectAfterLaterReplace() {
        Event cancel = holdCancel();
        logOn(BACKUP);
        receiveReport(sendRequest(EventType.REPLACE, order.getIndex()), Codes.REPLACED)
                .setOrdStatus(Codes.NEW);
        receiveReport(cancel, Codes.CANCELED);

        assertThat(findViolations()).containsExactly(ViolationKind.REQUEST_OUT_OF_ORDER);
    }

    @Test
    void reportsMissingRejectAfterClose() {
        holdCancel();
        logOn(BACKUP);
        receiveReport(order, Codes.EXPIRED).setLink(0);

        assertThat(findViolations()).containsExactly(ViolationKind.HELD_CANCEL_LOST);
    }

    @Test
    void reportsRejectOfHeldCancelOfOpenOrder() {
        receiveCancelReject(holdCancel(), Codes.NEW, OTHER_REASON);

        assertThat(findViolations()).containsExactly(ViolationKind.HELD_CANCEL_LOST);
    }

    @Test
    void reportsRefusedClOrdIdThatLeadsNowhereAtSameGateway() {
        rejectCancelOfRefusedReplace(PRIMARY);

        assertThat(findViolations()).containsExactly(ViolationKind.ORDER_LOST);
    }

    @Test
    void acceptsRefusedClOrdIdThatLeadsNowhereAfterMove() {
        rejectCancelOfRefusedReplace(BACKUP);

        assertThat(findViolations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {PRIMARY, BACKUP})
    void acceptsRefusalThatNamedAPendingReplaceAndLeadsNowhereOnlyAfterMove(int addressIndex) {
        Event pendingReplace = sendRequest(EventType.REPLACE, order.getIndex());
        receiveReport(pendingReplace, Codes.PENDING_REPLACE);
        logOn(addressIndex);
        Event refusedReplace = sendRequest(EventType.REPLACE, pendingReplace.getIndex());
        receiveResponse(EventType.BUSINESS_REJECT, refusedReplace);
        receiveCancelReject(pendingReplace, Codes.NEW, OTHER_REASON);
        receiveCancelReject(
                sendRequest(EventType.CANCEL, refusedReplace.getIndex()), Codes.REJECTED, Codes.CANCEL_UNKNOWN_ORDER);

        assertThat(findViolations()).isEqualTo(addressIndex == BACKUP ? Set.of() : Set.of(ViolationKind.ORDER_LOST));
    }

    @Test
    void reportsNoticeWithoutOrderId() {
        Event cancel = sendRequest(EventType.CANCEL, order.getIndex());
        receiveReport(cancel, Codes.PENDING_CANCEL).setOrderIdHash(0);
        receiveReport(cancel, Codes.CANCELED);

        assertThat(findViolations()).containsExactly(ViolationKind.WRONG_PENDING_NOTICE);
    }

    @Test
    void reportsNoticeWithoutOrderIdOfFinishedOrderUnlessTheDayMayClose() {
        receiveReport(sendRequest(EventType.CANCEL, order.getIndex()), Codes.CANCELED);
        int lastClOrdId = history.getEventCount() - 2;
        Event cancel = sendRequest(EventType.CANCEL, lastClOrdId);
        Event notice = receiveReport(cancel, Codes.PENDING_CANCEL);
        notice.setOrderIdHash(0);
        notice.setLeavesQuantity(0);
        receiveCancelReject(cancel, Codes.CANCELED, Codes.CANCEL_TOO_LATE);

        assertThat(findViolations()).isEmpty();
        allowsDayClose = false;
        assertThat(findViolations()).containsExactly(ViolationKind.WRONG_PENDING_NOTICE);
    }

    @Test
    void reportsFillOfDayOrderOnlyFromItsClose() {
        Event fill = receiveFill();

        closeEpochNs = fill.getTimeNs() + 1;
        assertThat(findViolations()).isEmpty();
        closeEpochNs = fill.getTimeNs();
        assertThat(findViolations()).containsExactly(ViolationKind.TIME_IN_FORCE_IGNORED);
    }

    @ParameterizedTest
    @ValueSource(ints = {PRIMARY, BACKUP})
    void acceptsRepeatOnlyIfAMoveFollowedTheOriginal(int addressIndex) {
        logOn(BACKUP);
        Event cancel = sendRequest(EventType.CANCEL, order.getIndex());
        receiveReport(cancel, Codes.CANCELED).setExecId(2);
        logOn(addressIndex);
        Event repeat = receiveReport(cancel, Codes.CANCELED);
        repeat.setExecId(2);
        repeat.addFlag(Event.POSS_RESEND);

        assertThat(findViolations())
                .isEqualTo(addressIndex == PRIMARY ? Set.of() : Set.of(ViolationKind.ILLEGAL_REPEAT));
    }

    @Test
    void reportsRefusedClOrdIdThatLeadsNowhereIfALogonAtItsGatewayPrecededTheMove() {
        Event replace = sendRequest(EventType.REPLACE, order.getIndex());
        receiveResponse(EventType.BUSINESS_REJECT, replace);
        logOn(PRIMARY);
        logOn(BACKUP);
        receiveCancelReject(
                sendRequest(EventType.CANCEL, replace.getIndex()), Codes.REJECTED, Codes.CANCEL_UNKNOWN_ORDER);

        assertThat(findViolations()).containsExactly(ViolationKind.ORDER_LOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {PRIMARY, BACKUP})
    void acceptsSecondRefusalOfResentRequestOnlyAfterMove(int addressIndex) {
        Event replace = sendRequest(EventType.REPLACE, order.getIndex());
        receiveResponse(EventType.BUSINESS_REJECT, replace);
        logOn(addressIndex);
        replace.addFlag(Event.POSS_DUP);
        receiveCancelReject(replace, Codes.NEW, OTHER_REASON);

        assertThat(findViolations())
                .isEqualTo(addressIndex == BACKUP ? Set.of() : Set.of(ViolationKind.FALSE_BUSINESS_REJECT));
    }

    @ParameterizedTest
    @ValueSource(ints = {PRIMARY, BACKUP})
    void acceptsGapFilledRefusalOnlyIfTheNextLogonIsAMove(int addressIndex) {
        Event reject = receiveResponse(EventType.BUSINESS_REJECT, sendRequest(EventType.REPLACE, order.getIndex()));
        logOn(addressIndex);
        logOn(BACKUP);
        Event gapFill = appendEvent(EventType.GAP_FILL);
        gapFill.addFlag(Event.POSS_DUP);
        gapFill.setSeqNum(reject.getSeqNum());
        gapFill.setRangeEnd(reject.getSeqNum() + 1);

        assertThat(findViolations())
                .isEqualTo(addressIndex == BACKUP ? Set.of() : Set.of(ViolationKind.REPORT_GAP_FILLED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsGapFillOfDuplicatedRefusalOnlyIfNoResendWasRequested(boolean isResendRequested) {
        Event replace = sendRequest(EventType.REPLACE, order.getIndex());
        Event reject = receiveResponse(EventType.BUSINESS_REJECT, replace);
        if (isResendRequested) {
            appendEvent(EventType.SENT_RESEND_REQUEST);
        }
        nextSeqNum = reject.getSeqNum();
        receiveResponse(EventType.BUSINESS_REJECT, replace).addFlag(Event.POSS_DUP);
        logOn(BACKUP);
        Event gapFill = appendEvent(EventType.GAP_FILL);
        gapFill.addFlag(Event.POSS_DUP);
        gapFill.setSeqNum(reject.getSeqNum());
        gapFill.setRangeEnd(reject.getSeqNum() + 1);

        assertThat(findViolations()).isEqualTo(isResendRequested ? Set.of(ViolationKind.REPORT_GAP_FILLED) : Set.of());
    }

    /** The expiry's first number is never received. The engine has delivered the reject before it only if that gap was filled separately. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesARejectAboveAGapAtItsRepeatOnlyIfTheGapFillHasSkippedIt(boolean isRejectSkipped) {
        int gapSeqNum = nextSeqNum++;
        Event cancel = sendRequest(EventType.CANCEL, order.getIndex());
        receiveCancelReject(cancel, Codes.REJECTED, Codes.CANCEL_UNKNOWN_ORDER);
        int rejectSeqNum = nextSeqNum - 1;
        logOn(BACKUP);
        Event gapFill = appendEvent(EventType.GAP_FILL);
        gapFill.addFlag(Event.POSS_DUP);
        gapFill.setSeqNum(gapSeqNum);
        gapFill.setRangeEnd(isRejectSkipped ? rejectSeqNum + 1 : rejectSeqNum);
        Event expiry = receiveReport(order, Codes.EXPIRED);
        expiry.setLink(0);
        expiry.setExecId(1);
        expiry.addFlag(Event.POSS_RESEND);
        receiveCancelReject(cancel, Codes.REJECTED, Codes.CANCEL_UNKNOWN_ORDER).addFlag(Event.POSS_RESEND);

        assertThat(findViolations()).isEqualTo(isRejectSkipped ? Set.of() : Set.of(ViolationKind.ORDER_LOST));
    }

    @ParameterizedTest
    @CsvSource({"false, 1, true", "true, 1, false", "true, 2, true"})
    void acceptsOneSeriesOfRepeatsForALogonThatWasAbandonedAtTheOtherGateway(
            boolean isLogonAbandoned, int seriesCount, boolean isIllegal) {
        if (isLogonAbandoned) {
            appendEvent(EventType.CONNECTED).setCode((byte) PRIMARY);
            appendEvent(EventType.SENT_LOGON).setSeqNum(2);
        }
        logOn(BACKUP);
        for (int series = 1; series <= seriesCount; series++) {
            Event request = sendRequest(EventType.CANCEL, order.getIndex());
            receiveCancelReject(request, Codes.NEW, OTHER_REASON);
            logOn(BACKUP);
            receiveCancelReject(request, Codes.NEW, OTHER_REASON).addFlag(Event.POSS_RESEND);
        }

        assertThat(findViolations().contains(ViolationKind.ILLEGAL_REPEAT)).isEqualTo(isIllegal);
    }

    @Test
    void reportsOvertakenMassCancel() {
        Event massCancel = sendRequest(EventType.MASS_CANCEL, 0);
        receiveReport(sendRequest(EventType.CANCEL, order.getIndex()), Codes.CANCELED);
        receiveResponse(EventType.MASS_CANCEL_REPORT, massCancel);

        assertThat(findViolations()).containsExactly(ViolationKind.REQUEST_OUT_OF_ORDER);
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, true, true",
        "false, true, true, false",
        "true, false, true, false",
        "true, true, false, false"
    })
    void acceptsFillAfterTheCloseTimeOnlyInADueUncrossBeforeTheClose(
            boolean isAuctionFill, boolean isUncrossDue, boolean isClosePending, boolean isAccepted) {
        Event fill = receiveFill();
        fill.addFlag(isAuctionFill ? 0 : Event.ADDED_LIQUIDITY);
        closeEpochNs = fill.getTimeNs();

        assertThat(findViolations(new AuctionEvents(isUncrossDue, isClosePending)))
                .isEqualTo(isAccepted ? Set.of() : Set.of(ViolationKind.TIME_IN_FORCE_IGNORED));
    }

    private record AuctionEvents(boolean isUncrossDue, boolean isClosePending) implements VenueEvents {
        @Override
        public boolean mayHaveAuctions() {
            return true;
        }

        @Override
        public boolean mayEndAuction(int symbol, Interval interval) {
            return isUncrossDue;
        }

        @Override
        public boolean mayCloseDay(Interval interval) {
            return isClosePending;
        }

        @Override
        public boolean mayCancelOrders(String firm, int symbol, Interval interval) {
            return false;
        }

        @Override
        public boolean mayReclaimReports(long createdNs) {
            return false;
        }

        @Override
        public boolean mayHaveForeignOrders() {
            return true;
        }

        @Override
        public boolean mayDelayResponses(SessionProfile session, Interval interval) {
            return false;
        }
    }

    private Event receiveFill() {
        Event fill = receiveReport(order, Codes.TRADE);
        fill.setLink(0);
        fill.setOrdStatus(Codes.FILLED);
        fill.setLastQuantity(QUANTITY);
        fill.setCumulativeQuantity(QUANTITY);
        fill.setLeavesQuantity(0);
        fill.setPriceTicks(1);
        fill.setAveragePriceCentiticks(100);
        fill.setFillEpochNs(fill.getTimeNs());
        return fill;
    }

    private void overtakeCancel(int addressIndex) {
        Event cancel = holdCancel();
        logOn(addressIndex);
        receiveReport(sendRequest(EventType.NEW_ORDER, 0), Codes.NEW).setOrderIdHash(2);
        receiveReport(cancel, Codes.CANCELED);
    }

    private void rejectCancelOfRefusedReplace(int addressIndex) {
        receiveResponse(EventType.BUSINESS_REJECT, sendRequest(EventType.REPLACE, order.getIndex()));
        int replaceIndex = history.getEventCount() - 2;
        logOn(addressIndex);
        receiveCancelReject(sendRequest(EventType.CANCEL, replaceIndex), Codes.REJECTED, Codes.CANCEL_UNKNOWN_ORDER);
    }

    private Event holdCancel() {
        Event cancel = sendRequest(EventType.CANCEL, order.getIndex());
        cancel.addFlag(Event.GAP_FILLED);
        receiveReport(cancel, Codes.PENDING_CANCEL);
        return cancel;
    }

    private void logOn(int addressIndex) {
        appendEvent(EventType.CONNECTED).setCode((byte) addressIndex);
        appendEvent(EventType.LOGON).setSeqNum(nextSeqNum++);
    }

    private Event sendRequest(EventType type, int origClOrdId) {
        Event request = appendEvent(type);
        request.setClOrdId(request.getIndex());
        request.setOrigClOrdId(origClOrdId);
        request.setOrderQuantity(QUANTITY);
        request.setTimeInForce(Codes.DAY);
        return request;
    }

    private Event receiveReport(Event request, byte execType) {
        Event report = receiveResponse(EventType.EXECUTION_REPORT, request);
        report.setExecType(execType);
        report.setOrdStatus(execType);
        report.setOrderQuantity(QUANTITY);
        report.setLeavesQuantity(execType == Codes.CANCELED || execType == Codes.EXPIRED ? 0 : QUANTITY);
        report.setTransactEpochNs(report.getTimeNs());
        return report;
    }

    private Event receiveCancelReject(Event request, byte ordStatus, int reason) {
        Event reject = receiveResponse(EventType.CANCEL_REJECT, request);
        reject.setOrdStatus(ordStatus);
        reject.setCode((byte) reason);
        return reject;
    }

    private Event receiveResponse(EventType type, Event request) {
        Event response = appendEvent(type);
        response.setSeqNum(nextSeqNum++);
        response.setLink(request.getIndex());
        response.setClOrdId(request.getClOrdId());
        response.setOrigClOrdId(request.getOrigClOrdId());
        response.setOrderIdHash(1);
        return response;
    }

    private Event appendEvent(EventType type) {
        return history.appendEvent(type, history.getEventCount() * MILLISECOND_NS, new Event());
    }

    private Set<ViolationKind> findViolations() {
        return findViolations(new VenueEvents.Unknown(/* allowOperatorCancels= */ false, allowsDayClose));
    }

    private Set<ViolationKind> findViolations(VenueEvents events) {
        CheckOptions defaults = CheckOptions.DEFAULT;
        CheckOptions options = new CheckOptions(
                defaults.responseTimeout(),
                defaults.gateways(),
                events,
                closeEpochNs,
                defaults.maxClockError(),
                VenueRules.UNKNOWN);
        Recording recording = new Recording(
                1, new RunTimes(0, 0, 0, 0), new GeneratorStatistics(0, 0, 0, 0, 0, 0), List.of(), List.of(history));
        return new CheckedSession(history, recording, options)
                .getFindings()
                .toResult(true)
                .violationCounts()
                .keySet();
    }
}
