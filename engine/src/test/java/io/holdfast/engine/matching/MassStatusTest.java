package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createMassStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MassStatusTest {
    private static final int QUANTUM = 256;
    private static final int ORDER_COUNT = 20_000;
    private static final int REQUEST_COUNT = 1024;
    private static final int MAX_STEP_COUNT = 10 * ORDER_COUNT / QUANTUM;

    private MatchingFixture fixture = new MatchingFixture(QUANTUM);

    @Test
    void dropCopyGetsOpenOrdersOfItsFirm() {
        fixture.defineSession(1, new TestPolicy(0, true, true, false, SelfTradePolicy.ALLOW, 0, 0, 0));
        fixture.defineSession(3, TestPolicy.createUnlimited(0, SelfTradePolicy.ALLOW));
        fixture.submitRequests(createBuy(0, "a", 1, 1), createBuy(2, "foreign", 1, 1), createBuy(3, "b", 1, 1));

        List<TestReport> reports = fixture.submitRequests(createMassStatus(1, "r"));

        assertReports(reports, "b I/0", "a I/0");
        assertThat(reports).map(TestReport::sessionId).containsExactly(3, 0);
        assertThat(reports).map(TestReport::recipientId).containsOnly(1);
        assertReports(fixture.submitRequests(createMassStatus(1, "r").withSide('2')), " I/8 NO_MATCHING_ORDERS");
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.V1, ClusterVersion.V2})
    void floodGetsFewWholeAnswersAndThenRefusals(int versionOfRequests) {
        fixture = new MatchingFixture(WorkLimits.PRODUCTION, versionOfRequests);
        List<TestReport> reports = submitFlood('\0');
        fixture.activateVersion(ClusterVersion.V2);
        reports.addAll(runBoundedBackgroundWork(MAX_STEP_COUNT));

        long answeredCount = reports.stream()
                .filter(report -> report.isLast() && report.reason() == Reason.NONE)
                .count();
        assertThat(answeredCount).isGreaterThanOrEqualTo(3);
        assertThat(reports)
                .filteredOn(report -> report.reason() == Reason.NONE)
                .hasSize((int) answeredCount * ORDER_COUNT);
        assertThat(reports)
                .filteredOn(report -> report.reason() == Reason.THROTTLED)
                .hasSize(REQUEST_COUNT - (int) answeredCount)
                .allMatch(TestReport::isLast);

        fixture.timestampNs += TimeUnit.SECONDS.toNanos(3);
        assertThat(fixture.submitRequests(createMassStatus(0, "later")).size()
                        + runBoundedBackgroundWork(MAX_STEP_COUNT).size())
                .isEqualTo(ORDER_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"4, THROTTLED", "5, NO_MATCHING_ORDERS"})
    void backwardClockStepCostsCreditOnlyBeforeVersion5(int clusterVersion, Reason expectedReason) {
        fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.timestampNs += TimeUnit.HOURS.toNanos(1);
        fixture.submitRequests(createMassStatus(0, "before"));
        fixture.finishBackgroundWork();
        fixture.timestampNs -= TimeUnit.SECONDS.toNanos(30);

        List<TestReport> reports = new ArrayList<>(fixture.submitRequests(createMassStatus(0, "after")));
        reports.addAll(fixture.finishBackgroundWork());

        assertThat(reports).map(TestReport::reason).containsExactly(expectedReason);
    }

    @Test
    void filterWithoutMatchesIsSweptInBackgroundAndThenRefused() {
        assertThat(submitFlood('2')).isEmpty();
        assertThat(runBoundedBackgroundWork(10 * MAX_STEP_COUNT))
                .hasSize(REQUEST_COUNT)
                .map(TestReport::reason)
                .containsOnly(Reason.NO_MATCHING_ORDERS, Reason.THROTTLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void disableOrDisconnectEndsEveryAnswerWithOneReport(boolean disablesSession) {
        submitFlood('\0');
        fixture.defineSession(0, new TestPolicy(0, !disablesSession, false, false, SelfTradePolicy.ALLOW, 0, 0, 0));
        if (!disablesSession) {
            fixture.engine.cancelOnDisconnect(0);
        }

        assertThat(runBoundedBackgroundWork(REQUEST_COUNT / QUANTUM))
                .hasSize(REQUEST_COUNT)
                .allMatch(report -> report.isLast() && report.reason() == Reason.MASS_STATUS_ABORTED);
        List<TestReport> reports = new ArrayList<>(fixture.submitRequests(createMassStatus(0, "later")));
        reports.addAll(runBoundedBackgroundWork(MAX_STEP_COUNT));
        assertThat(reports).hasSize(disablesSession ? 1 : ORDER_COUNT);
    }

    @Test
    void otherSessionGetsEverySecondStepDuringFlood() {
        for (int index = 0; index < 4 * QUANTUM; index++) {
            fixture.submitRequests(createBuy(1, "o" + index, 1, 1));
        }
        submitFlood('\0');
        fixture.engine.cancelFirmOrders(1);
        for (int step = 0; step < 8; step++) {
            fixture.runBackgroundStep();
        }

        assertThat(fixture.engine.getRestingOrderCount()).isEqualTo(ORDER_COUNT);
    }

    /** Returns the reports that the requests got in the foreground. */
    private List<TestReport> submitFlood(char side) {
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createBuy(0, "o" + index, 1, 1));
        }
        List<TestReport> reports = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            reports.addAll(
                    fixture.submitRequests(createMassStatus(0, "r" + index).withSide(side)));
        }
        return reports;
    }

    private List<TestReport> runBoundedBackgroundWork(int maxStepCount) {
        List<TestReport> reports = new ArrayList<>();
        for (int step = 0; step < maxStepCount; step++) {
            reports.addAll(fixture.runBackgroundStep());
        }
        assertThat(fixture.engine.hasBackgroundWork())
                .as("work remains after %d steps", maxStepCount)
                .isFalse();
        return reports;
    }
}
