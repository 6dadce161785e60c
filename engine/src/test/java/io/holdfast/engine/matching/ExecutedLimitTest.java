package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Firm 0 may execute 1,000 a day. It has executed 600, and has 300 open. */
class ExecutedLimitTest {
    private static final long PRICE = 10 * Messages.PRICE_SCALE;

    private final MatchingFixture fixture = new MatchingFixture(1);

    @BeforeEach
    void tradeBeforeTheLimitIsSet() {
        fixture.submitRequests(
                createSell(1, "offer", 1000, PRICE),
                createImmediateBuy("first", 60),
                createBuy(0, "open", 60, PRICE / 2));
        fixture.defineFirm(0, 0, 1000);
        fixture.restoreFromSnapshot();
    }

    @Test
    void immediateOrdersStopAtTheLimitUntilTheClose() {
        assertReports(fixture.submitRequests(createImmediateBuy("large", 11)), "large 8/8 FIRM_EXECUTED_LIMIT");
        assertReports(
                fixture.submitRequests(createImmediateBuy("exact", 10)),
                "exact 0/0",
                "exact F/2 10@" + PRICE,
                "offer F/1 10@" + PRICE);
        assertReports(fixture.submitRequests(createBuy(0, "more", 1, 1)), "more 8/8 FIRM_EXECUTED_LIMIT");

        fixture.engine.closeDay();

        assertThat(fixture.submitRequests(createBuy(0, "next", 100, PRICE)))
                .map(TestReport::formatSummary)
                .contains("next 0/0");
    }

    @Test
    void cancelledTradesAndOrdersDoNotCount() {
        fixture.cancelTrade(1);
        fixture.submitRequests(createMassCancel(0, "all"));

        assertThat(fixture.submitRequests(createImmediateBuy("whole", 100)))
                .map(TestReport::formatSummary)
                .contains("whole F/2 100@" + PRICE);
    }

    @Test
    void marketOrderAndLowSellAreCheckedAtTheirFills() {
        assertReports(
                fixture.submitRequests(createBuy(0, "market", 11, 0)), "market 0/0", "market 4/4 FIRM_EXECUTED_LIMIT");
        fixture.submitRequests(createBuy(1, "bid", 100, PRICE - 1));

        assertReports(fixture.submitRequests(createSell(0, "low", 11, 1)), "low 0/0", "low 4/4 FIRM_EXECUTED_LIMIT");
    }

    @Test
    void auctionRefusesTheFirmsMarketOrder() {
        fixture.setPhase(InstrumentPhase.AUCTION);

        assertReports(fixture.submitRequests(createBuy(0, "market", 1, 0)), "market 8/8 FIRM_EXECUTED_LIMIT");
    }

    private static TestRequest createImmediateBuy(String clOrdId, long quantity) {
        return createBuy(0, clOrdId, quantity, PRICE).withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL);
    }
}
