package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The results that cluster version 4 changes, beside those that a replay of version 3 must keep. */
class Version4RulesTest {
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
