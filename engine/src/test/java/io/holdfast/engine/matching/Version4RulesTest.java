package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The results that cluster version 4 changes, beside those that a replay of version 3 must keep. */
class Version4RulesTest {
    @ParameterizedTest
    @CsvSource({"3, 40, CANCEL_REJECT b 8/1 THROTTLED", "4, 41, CANCEL_REJECT b 8/1 THROTTLED", "4, 40, b 5/2"})
    void rateLimitDoesNotRefuseAReplaceThatEndsItsOrder(int clusterVersion, int quantity, String expected) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.submitRequests(createBuy(0, "a", 100, 10), createSell(1, "s", 40, 10));
        assertReports(
                fixture.submitRequests(createReplace(0, "b", "a", quantity, 10).withRefusal(Reason.THROTTLED)),
                expected);
    }

    @ParameterizedTest
    @CsvSource({"3, true, false", "3, false, false", "4, true, true", "4, false, true"})
    void massCancelledQuoteDoesNotCountAgainstALimit(int clusterVersion, boolean hasFirmLimit, boolean areAllAccepted) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        int limit = 5000;
        fixture.defineSession(0, TestPolicy.createLimited(hasFirmLimit ? 0 : limit, 0, 0));
        fixture.defineFirm(0, hasFirmLimit ? 10 * limit : 0);
        for (int index = 1; index < limit; index++) {
            fixture.submitRequests(createBuy(0, "o" + index, 10, Messages.PRICE_SCALE));
        }
        List<TestReport> reports = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            reports.addAll(fixture.submitRequests(
                    createMassCancel(0, "m" + index).withSymbol("BBB"),
                    createBuy(0, "q" + index, 10, Messages.PRICE_SCALE).withSymbol("BBB")));
        }
        assertThat(reports.stream().noneMatch(report -> report.execType() == '8'))
                .isEqualTo(areAllAccepted);
        assertThat(fixture.resumeCount).as("steps of 256 orders").isLessThan(300);
    }

    @ParameterizedTest
    @CsvSource({"3, a C/C END_OF_DAY", "4, a 4/4 DISCONNECT"})
    void orderUnderThreeBulkCancelsHasTheReasonOfTheFirst(int clusterVersion, String expected) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.submitRequests(createBuy(0, "a", 1, 1));
        fixture.engine.cancelOnDisconnect(0);
        fixture.engine.closeDay();
        fixture.engine.cancelOnDisconnect(0);
        fixture.restoreFromSnapshot();
        assertReports(fixture.finishBackgroundWork(), expected);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 0"})
    void throttledSecurityListRequestMakesNoSubscription(int clusterVersion, int expectedUpdateCount) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        TestRequest request = new TestRequest(RequestType.SECURITY_LIST, 0, "x")
                .withOrigClOrdId("id")
                .withSymbol("")
                .withSide('0');
        for (int count = 0; count < MassStatusSweeper.BURST_REPORT_COUNT; count++) {
            fixture.submitRequests(request);
            fixture.finishBackgroundWork();
        }
        fixture.applyRequest(request.withSide('1'), _ -> {});
        assertThat(fixture.finishBackgroundWork()).map(TestReport::reason).containsExactly(Reason.THROTTLED);
        fixture.defineInstrument("CCC", _ -> {});
        assertThat(fixture.finishBackgroundWork()).hasSize(expectedUpdateCount);
    }

    @ParameterizedTest
    @CsvSource({"3, CANCEL_REJECT b 8/1 INVALID_PRICE", "4, b 5/2"})
    void replaceEndsItsOrderAtAPriceThatTheRangeNowExcludes(int clusterVersion, String expected) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.submitRequests(createBuy(0, "a", 100, 10), createSell(1, "s", 40, 10));
        fixture.defineInstrument("AAA", encoder -> encoder.maxPrice(9));
        assertReports(fixture.submitRequests(createReplace(0, "b", "a", 40, 10)), expected);
    }

    @ParameterizedTest
    @CsvSource({"3, IMMEDIATE_OR_CANCEL, 100", "4, IMMEDIATE_OR_CANCEL, 0", "4, FILL_OR_KILL, 0", "4, DAY, 0"})
    void sellOrderWithALowPriceIsHeldToTheNotionalLimitAtItsFills(
            int clusterVersion, TimeInForce timeInForce, int expectedFillCount) {
        MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        fixture.defineSession(0, TestPolicy.createLimited(0, 0, 99));
        for (int index = 0; index < 100; index++) {
            fixture.submitRequests(createBuy(1, "b" + index, 1, Messages.PRICE_SCALE));
        }
        fixture.submitRequests(createSell(0, "s", 100, 1).withTimeInForce(timeInForce));
        assertThat(fixture.engine.getRestingOrderCount()).isEqualTo(100 - expectedFillCount);
    }
}
