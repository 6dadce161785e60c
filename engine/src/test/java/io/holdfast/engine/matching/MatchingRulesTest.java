package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.MAX_PRICE;
import static io.holdfast.engine.matching.MatchingFixture.MAX_QUANTITY;
import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static io.holdfast.protocol.Messages.PRICE_SCALE;
import static io.holdfast.protocol.sbe.TimeInForce.FILL_OR_KILL;
import static io.holdfast.protocol.sbe.TimeInForce.IMMEDIATE_OR_CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import org.junit.jupiter.api.Test;

class MatchingRulesTest {
    private final MatchingFixture fixture = new MatchingFixture(4);

    @Test
    void matchesByPriceThenTimeAtRestingPrice() {
        fixture.submitRequests(createSell(0, "a", 5, 101), createSell(0, "b", 5, 100), createSell(0, "c", 5, 100));
        List<TestReport> reports =
                fixture.submitRequests(createBuy(1, "t", 12, 105).withAccount("account"));
        assertReports(
                reports,
                "t 0/0",
                "t F/1 5@100",
                "b F/2 5@100",
                "t F/1 5@100",
                "c F/2 5@100",
                "t F/2 2@101",
                "a F/1 2@101");
        assertThat(reports).map(report -> report.fill().tradeId()).containsExactly(0L, 1L, 1L, 2L, 2L, 3L, 3L);
        assertThat(reports).map(TestReport::inboundSeqNum).containsExactly(4L, 0L, 0L, 0L, 0L, 0L, 0L);
        assertThat(reports.get(5).account()).isEqualTo("account");
    }

    @Test
    void cancelsRemainderOfMarketAndImmediateOrders() {
        fixture.submitRequests(createSell(0, "a", 5, 100), createSell(0, "b", 5, 900));
        assertRequest(
                createBuy(1, "i", 8, 100).withTimeInForce(IMMEDIATE_OR_CANCEL),
                "i 0/0",
                "i F/1 5@100",
                "a F/2 5@100",
                "i 4/4 UNFILLED_REMAINDER");
        assertRequest(createBuy(1, "m", 8, 0), "m 0/0", "m F/1 5@900", "b F/2 5@900", "m 4/4 UNFILLED_REMAINDER");
    }

    @Test
    void fillOrKillTradesCompletelyOrNotAtAll() {
        fixture.submitRequests(createSell(0, "a", 5, 100), createSell(0, "b", 5, 102));
        assertRequest(createBuy(1, "k", 6, 101).withTimeInForce(FILL_OR_KILL), "k 0/0", "k 4/4 UNFILLED_REMAINDER");
        assertRequest(
                createBuy(1, "f", 6, 102).withTimeInForce(FILL_OR_KILL),
                "f 0/0",
                "f F/1 5@100",
                "a F/2 5@100",
                "f F/2 1@102",
                "b F/1 1@102");
    }

    @Test
    void replaceKeepsPriorityOnlyForLowerQuantityAtSamePrice() {
        fixture.submitRequests(createBuy(0, "a", 5, 100), createBuy(0, "b", 5, 100), createBuy(0, "c", 5, 100));
        fixture.submitRequests(createReplace(0, "a2", "a", 5, 100), createReplace(0, "b2", "b", 2, 100));
        assertRequest(createSell(1, "t", 3, 100), "t 0/0", "t F/1 2@100", "b2 F/2 2@100", "t F/2 1@100", "c F/1 1@100");
        assertRequest(createReplace(0, "c2", "c", 1, 100), "c2 5/2");
    }

    @Test
    void answersStatusByAnyClOrdIdOfChain() {
        fixture.submitRequests(createBuy(0, "a", 5, 100), createReplace(0, "b", "a", 6, 99), createCancel(0, "c", "b"));
        assertReports(
                fixture.submitRequests(
                        createStatus(0, "a"), createStatus(0, "b"), createStatus(0, "c"), createStatus(1, "a")),
                "a I/4",
                "b I/4",
                "c I/4",
                "a I/8 UNKNOWN_ORDER");
    }

    @Test
    void refusesCancelOfUnknownMismatchedOrClosedOrder() {
        fixture.submitRequests(createBuy(0, "a", 5, 100));
        assertRequest(createCancel(1, "b", "a"), "CANCEL_REJECT b 8/8 UNKNOWN_ORDER");
        assertRequest(createCancel(0, "c", "a").withSide('2'), "CANCEL_REJECT c 8/0 ORDER_MISMATCH");
        assertRequest(createCancel(0, "d", "a"), "d 4/4");
        assertRequest(createCancel(0, "e", "a"), "CANCEL_REJECT e 8/4 ORDER_NOT_OPEN");
    }

    @Test
    void duplicateClOrdIdNeverExecutes() {
        fixture.submitRequests(createBuy(0, "a", 5, 100));
        assertRequest(createSell(0, "a", 5, 100), "a 8/0 DUPLICATE_CL_ORD_ID");
        assertRequest(createSell(0, "a", 5, 100).withResendFlags(false, true), "a I/0");
        assertRequest(createSell(0, "a", 5, 100).withResendFlags(true, false), "a 8/0 DUPLICATE_CL_ORD_ID");
        assertRequest(createCancel(0, "a", "a"), "CANCEL_REJECT a 8/0 DUPLICATE_CL_ORD_ID");
        assertRequest(createBuy(1, "a", 5, 100), "a 0/0");
    }

    @Test
    void refusedRequestUsesUpItsClOrdId() {
        assertRequest(createBuy(0, "a", 5, 100).withRefusal(Reason.EXPIRED), "a 8/8 EXPIRED");
        assertRequest(createBuy(0, "a", 5, 100), "a 8/8 DUPLICATE_CL_ORD_ID");
        assertRequest(createStatus(0, "a"), "a I/8 EXPIRED");
        assertRequest(createStatus(0, "a").withRefusal(Reason.EXPIRED), "a I/8 EXPIRED");
    }

    @Test
    void refusesInvalidFields() {
        assertRequest(createBuy(0, "a", 5, 100).withSymbol("AAAA"), "a 8/8 UNKNOWN_SYMBOL");
        assertRequest(createBuy(0, "b", 10, 101).withSymbol("BBB"), "b 8/8 INVALID_PRICE");
        assertRequest(createBuy(0, "c", 15, 100).withSymbol("BBB"), "c 8/8 INVALID_QUANTITY");
        assertRequest(createBuy(0, "d", (1L << 32) + 1, 100), "d 8/8 INVALID_QUANTITY");
        assertRequest(createBuy(0, "e", 5, Long.MIN_VALUE), "e 8/8 INVALID_PRICE");
        assertRequest(createBuy(0, "f", 5, 100).withSide('8'), "f 8/8 UNSUPPORTED_SIDE");
        assertRequest(createBuy(0, "g".repeat(41), 5, 100), "g".repeat(40) + " 8/8 CAPACITY_EXHAUSTED");
        assertRequest(createBuy(0, "g".repeat(40), 5, 100), "g".repeat(40) + " 0/0");
    }

    @Test
    void averagePriceIsExactWhenNotionalExceeds64Bits() {
        fixture.submitRequests(createSell(0, "a", MAX_QUANTITY / 4, 4), createSell(0, "b", MAX_QUANTITY, MAX_PRICE));
        List<TestReport> reports = fixture.submitRequests(createBuy(1, "t", MAX_QUANTITY, 0));
        assertThat(reports.get(3).order().averagePrice()).isEqualTo(MAX_PRICE / 4 * 3 + 1);
    }

    @Test
    void enforcesSessionLimits() {
        fixture.defineSession(0, TestPolicy.createLimited(1, 10, 50));
        fixture.submitRequests(createSell(1, "s", 10, 6 * PRICE_SCALE));
        assertRequest(createBuy(0, "a", 11, 1), "a 8/8 QUANTITY_LIMIT");
        assertRequest(createBuy(0, "b", 10, 5 * PRICE_SCALE + 1), "b 8/8 NOTIONAL_LIMIT");
        assertRequest(createBuy(0, "c", 10, 5 * PRICE_SCALE), "c 0/0");
        assertRequest(createBuy(0, "d", 1, 1), "d 8/8 OPEN_ORDER_LIMIT");
        assertRequest(createBuy(0, "e", 10, 0), "e 0/0", "e 4/4 NOTIONAL_LIMIT");
    }

    @Test
    void disabledSessionCanCancelAndDropCopySessionCannotTrade() {
        fixture.submitRequests(createBuy(0, "a", 5, 100));
        fixture.defineSession(0, new TestPolicy(0, false, false, false, SelfTradePolicy.ALLOW, 0, 0, 0));
        fixture.defineSession(1, new TestPolicy(0, true, true, false, SelfTradePolicy.ALLOW, 0, 0, 0));
        assertRequest(createBuy(0, "b", 5, 100), "b 8/8 SESSION_DISABLED");
        assertRequest(createCancel(0, "c", "a"), "c 4/4");
        assertRequest(createBuy(1, "d", 5, 100), "d 8/8 READ_ONLY_SESSION");
    }

    @Test
    void preventsSelfTradeAcrossSessionsOfFirm() {
        fixture.submitRequests(createSell(0, "a", 5, 100), createSell(0, "b", 5, 100), createSell(2, "c", 5, 100));
        fixture.defineSession(1, TestPolicy.createUnlimited(0, SelfTradePolicy.CANCEL_INCOMING));
        assertRequest(createBuy(1, "t", 5, 100), "t 0/0", "t 4/4 SELF_TRADE");
        fixture.defineSession(1, TestPolicy.createUnlimited(0, SelfTradePolicy.CANCEL_BOTH));
        assertRequest(createBuy(1, "u", 5, 100), "u 0/0", "a 4/4 SELF_TRADE", "u 4/4 SELF_TRADE");
        fixture.defineSession(1, TestPolicy.createUnlimited(0, SelfTradePolicy.CANCEL_RESTING));
        assertRequest(createBuy(1, "v", 6, 100).withTimeInForce(FILL_OR_KILL), "v 0/0", "v 4/4 UNFILLED_REMAINDER");
        assertRequest(createBuy(1, "w", 5, 100), "w 0/0", "b 4/4 SELF_TRADE", "w F/2 5@100", "c F/2 5@100");
    }

    @Test
    void unchangedFileRowKeepsOperatorChange() {
        fixture.defineInstrument("CCC", 7, 1, 1, false);
        fixture.defineInstrument("CCC", 0, 1, 1, true);
        assertThat(fixture.defineInstrument("CCC", 7, 1, 1, false)).isEqualTo(CommandOutcome.OK);
        assertRequest(createBuy(0, "a", 5, 100).withSymbol("CCC"), "a 8/8 INSTRUMENT_HALTED");
        fixture.defineInstrument("CCC", 8, 1, 1, false);
        assertThat(fixture.engine.getInstrumentCount()).isEqualTo(3);
        assertThat(fixture.getInstrument(2).halted()).isEqualTo(Flag.FALSE);
        assertThat(fixture.getInstrument(2).symbol()).isEqualTo("CCC");
    }

    @Test
    void refusesInvalidInstrumentAndTickSizeChangeUnderRestingOrders() {
        assertThat(fixture.defineInstrument("CCC", 0, 0, 1, false)).isEqualTo(CommandOutcome.INVALID);
        fixture.submitRequests(createBuy(0, "a", 5, 100));
        assertThat(fixture.defineInstrument("AAA", 0, 2, 1, false)).isEqualTo(CommandOutcome.CONFLICT);
        fixture.submitRequests(createCancel(0, "b", "a"));
        assertThat(fixture.defineInstrument("AAA", 0, 2, 1, false)).isEqualTo(CommandOutcome.OK);
    }

    private void assertRequest(TestRequest request, String... expectedSummaries) {
        assertReports(fixture.submitRequests(request), expectedSummaries);
    }
}
