package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class AuctionTest {
    private static final long MARKET = 0;

    private final MatchingFixture fixture = new MatchingFixture(1);

    private record Candidate(long price, long volume, long surplus) {}

    @Test
    void ordersRestAndMarketOrdersFillFirst() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        assertReports(
                fixture.submitRequests(
                        createBuy(0, "limit", 10, 12),
                        createSell(1, "sell", 15, 10),
                        createBuy(2, "market", 8, MARKET),
                        createBuy(0, "ioc", 1, 12).withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL),
                        createBuy(0, "fok", 1, 12).withTimeInForce(TimeInForce.FILL_OR_KILL),
                        createReplace(2, "r", "market", 8, 12)),
                "limit 0/0",
                "sell 0/0",
                "market 0/0",
                "ioc 8/8 IMMEDIATE_ORDER_IN_AUCTION",
                "fok 8/8 IMMEDIATE_ORDER_IN_AUCTION",
                "CANCEL_REJECT r 8/0 UNSUPPORTED_ORDER_TYPE");
        fixture.restoreFromSnapshot();

        assertReports(fixture.uncrossBook(), "market F/2 8@12", "sell F/1 8@12", "limit F/1 7@12", "sell F/2 7@12");
        assertReports(
                fixture.submitRequests(createSell(1, "later", 3, 12)), "later 0/0", "later F/2 3@12", "limit F/2 3@12");
    }

    @Test
    void cancelsMarketOrdersWithoutAnyLimitPrice() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(0, "buy", 5, MARKET), createSell(1, "sell", 5, MARKET));

        assertReports(fixture.uncrossBook(), "buy 4/4 UNFILLED_REMAINDER", "sell 4/4 UNFILLED_REMAINDER");
    }

    @Test
    void haltSuspendsAnAuctionThatIsDue() {
        fixture.engine.getAuctions().startAuction(1, AuctionKind.OPENING, 100);
        fixture.submitRequests(createBuy(0, "buy", 5, 11), createSell(1, "sell", 5, 10));
        assertThat(fixture.applyUncross()).isEmpty();
        fixture.defineInstrument("AAA", 0, 1, 1, true);
        fixture.timestampNs = 100;
        assertThat(fixture.applyUncross()).isEmpty();

        fixture.defineInstrument("AAA", 0, 1, 1, false);
        assertReports(fixture.applyUncross(), "buy F/2 5@10", "sell F/2 5@10");
    }

    @Test
    void ignoresTheBandAndCentresItOnThePrice() {
        fixture.defineInstrument(
                "AAA", definition -> definition.bandBasisPoints(1000).referencePrice(100));
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(0, "buy", 5, 200), createSell(1, "sell", 5, 200));

        assertReports(fixture.uncrossBook(), "buy F/2 5@200", "sell F/2 5@200");
        assertReports(fixture.submitRequests(createSell(1, "low", 1, 179)), "low 8/8 OUTSIDE_PRICE_BAND");
    }

    @Test
    void cancelsOrdersBeyondTheirNotionalLimitAndSearchesAgain() {
        fixture.defineSession(0, TestPolicy.createLimited(0, 0, 100));
        long unit = Messages.PRICE_SCALE;
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createBuy(0, "market", 10, MARKET),
                createBuy(1, "buy", 2, 5 * unit),
                createSell(2, "cheap", 2, 5 * unit),
                createSell(2, "dear", 10, 20 * unit));

        assertReports(
                fixture.uncrossBook(), "market 4/4 NOTIONAL_LIMIT", "buy F/2 2@" + 5 * unit, "cheap F/2 2@" + 5 * unit);
    }

    @Test
    void largeUncrossKeepsItsPriceOverSeveralEntriesAndHonoursCancels() {
        // From version 6, that cancel is too late, as UncrossAllocationTest shows.
        MatchingFixture fixture = new MatchingFixture(new WorkLimits(1, 32, 100_000), ClusterVersion.V5);
        fixture.setPhase(InstrumentPhase.AUCTION);
        IntStream.range(0, 600).forEach(index -> fixture.submitRequests(createSell(0, "s" + index, 1, 10 + index % 3)));
        fixture.submitRequests(createBuy(1, "buy", 1000, 15));
        fixture.setPhase(InstrumentPhase.CONTINUOUS);

        List<TestReport> reports = new ArrayList<>(fixture.applyUncross());
        assertThat(reports).hasSizeBetween(2, 600);
        fixture.restoreFromSnapshot();
        assertReports(
                fixture.submitRequests(
                        createSell(2, "new", 1, 10),
                        createSell(2, "other", 10, 10).withSymbol("BBB"),
                        createCancel(0, "c", "s599").withSide('2')),
                "new 8/8 AUCTION_UNCROSSING",
                "other 0/0",
                "c 4/4");
        reports.addAll(fixture.uncrossBook());

        assertThat(reports).hasSize(2 * 599).allMatch(report -> report.fill().price() == 15);
        assertReports(fixture.submitRequests(createSell(2, "after", 1, 20)), "after 0/0");
    }

    @Test
    void auctionOnlyOrdersTradeInTheirOwnAuctionAlone() {
        fixture.submitRequests(
                createBuy(0, "close", 5, 12).withTimeInForce(TimeInForce.AT_THE_CLOSE),
                createBuy(0, "open", 5, MARKET).withTimeInForce(TimeInForce.AT_THE_OPENING));
        assertReports(fixture.submitRequests(createSell(1, "s1", 2, 10)), "s1 0/0");
        fixture.engine.getAuctions().startAuction(1, AuctionKind.VOLATILITY, 0);
        assertThat(fixture.uncrossBook()).isEmpty();
        fixture.restoreFromSnapshot();

        fixture.setPhase(InstrumentPhase.AUCTION);
        assertReports(fixture.uncrossBook(), "open F/1 2@10", "s1 F/2 2@10", "open 4/4 UNFILLED_REMAINDER");

        fixture.submitRequests(createSell(1, "s2", 3, 11));
        fixture.setPhase(InstrumentPhase.CLOSING_AUCTION);
        fixture.submitRequests(
                createBuy(2, "late", 1, 5).withTimeInForce(TimeInForce.AT_THE_CLOSE),
                createBuy(2, "next", 1, 20).withTimeInForce(TimeInForce.AT_THE_OPENING));
        assertReports(
                fixture.uncrossBook(),
                "close F/1 3@12",
                "s2 F/2 3@12",
                "close 4/4 UNFILLED_REMAINDER",
                "late 4/4 UNFILLED_REMAINDER");
        fixture.engine.closeDay();
        assertReports(fixture.finishBackgroundWork(), "next C/C END_OF_DAY");
    }

    @Test
    void replacedAuctionParksItsAuctionOnlyOrders() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(0, "open", 5, 10).withTimeInForce(TimeInForce.AT_THE_OPENING));
        fixture.setPhase(InstrumentPhase.CLOSING_AUCTION);
        fixture.submitRequests(createSell(1, "s", 5, 10));
        assertReports(fixture.uncrossBook());

        fixture.setPhase(InstrumentPhase.AUCTION);
        assertReports(fixture.uncrossBook(), "open F/2 5@10", "s F/2 5@10");
    }

    @Test
    void highestBidRestsBehindMarketOrdersAndSurvivesTheUncross() {
        fixture.defineInstrument("AAA", definition -> definition.maxPrice(Long.MAX_VALUE));
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createBuy(0, "first", 1, Long.MAX_VALUE),
                createBuy(0, "second", 1, Long.MAX_VALUE),
                createBuy(0, "third", 1, Long.MAX_VALUE),
                createBuy(1, "market", 1, MARKET),
                createSell(2, "s", 2, 10));

        assertThat(fixture.uncrossBook()).map(TestReport::clOrdId).containsExactly("market", "s", "first", "s");
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(1, "unfilled", 1, MARKET));
        assertReports(fixture.uncrossBook(), "unfilled 4/4 UNFILLED_REMAINDER");
    }

    @Test
    void parkedOrdersAreReplacedAndCancelledLikeOthers() {
        for (String clOrdId : List.of("a", "b", "c", "d")) {
            fixture.submitRequests(
                    createBuy(clOrdId.equals("d") ? 2 : 0, clOrdId, 5, 10).withTimeInForce(TimeInForce.AT_THE_CLOSE));
        }
        assertReports(
                fixture.submitRequests(
                        createReplace(0, "a2", "a", 6, 10),
                        createReplace(0, "b2", "b", 4, 10).withTimeInForce(TimeInForce.AT_THE_CLOSE),
                        createReplace(0, "c2", "c", 4, 10).withTimeInForce(TimeInForce.DAY),
                        createCancel(0, "c3", "c")),
                "a2 5/0",
                "b2 5/0",
                "CANCEL_REJECT c2 8/0 TIME_IN_FORCE_MISMATCH",
                "c3 4/4");
        assertThat(SupervisionTest.cancelOrders(fixture, new OrderFilter(2, OrderFilter.ANY_ID, 1, 0), 1))
                .isEqualTo(1);
        fixture.submitRequests(createSell(1, "s", 20, 10));
        fixture.setPhase(InstrumentPhase.CLOSING_AUCTION);

        assertReports(
                fixture.uncrossBook(), "b2 F/2 4@10", "s F/1 4@10", "a2 F/2 6@10", "s F/1 6@10", "d 4/4 OPERATOR");
    }

    /** Each round starts from the book and the last price of the one before. Some cancels are not yet reported at the uncross. */
    @Property(seed = "41", tries = 1500, shrinking = ShrinkingMode.OFF)
    void choosesThePriceOfTheRulesAndLeavesNoCrossedBook(@ForAll long seed) {
        Random random = new Random(seed);
        MatchingFixture venue = new MatchingFixture(1);
        long referencePrice = random.nextInt(12);
        long definedPrice = referencePrice;
        venue.defineInstrument("AAA", definition -> definition.referencePrice(definedPrice));
        for (int round = 0, orderCount = 0; round < 4; round++) {
            venue.setPhase(InstrumentPhase.AUCTION);
            for (int count = random.nextInt(random.nextBoolean() ? 6 : 40); count > 0; count--) {
                TestRequest order =
                        createBuy(random.nextInt(4), "o" + orderCount++, 1 + random.nextInt(3), random.nextInt(11));
                venue.submitRequests(
                        random.nextInt(12) == 0
                                ? createMassCancel(random.nextInt(4), order.clOrdId)
                                : order.withSide(random.nextBoolean() ? '1' : '2'));
            }
            Map<String, Long> levels = SupervisionTest.listBook(venue, 20, () -> {});
            Candidate expected = findBestCandidate(levels, referencePrice);

            List<TestReport.Fill> fills = venue.uncrossBook().stream()
                    .filter(report -> report.execType() == 'F')
                    .map(TestReport::fill)
                    .distinct()
                    .toList();

            assertThat(fills).as("%s", levels).allMatch(fill -> fill.price() == expected.price());
            assertThat(fills.stream().mapToLong(TestReport.Fill::quantity).sum())
                    .isEqualTo(expected.volume());
            Map<String, Long> remainingLevels = SupervisionTest.listBook(venue, 20, () -> {});
            assertThat(remainingLevels).doesNotContainKeys("buy 0", "sell 0");
            assertThat(findBestCandidate(remainingLevels, 0).volume()).isZero();
            referencePrice = expected.volume() == 0 ? referencePrice : expected.price();
            if (random.nextBoolean()) {
                TestRequest taker = createBuy(0, "t" + round, 1, MARKET).withTimeInForce(TimeInForce.FILL_OR_KILL);
                long lastPrice = venue.submitRequests(taker).stream()
                        .mapToLong(report ->
                                report.execType() == 'F' ? report.fill().price() : 0)
                        .max()
                        .orElse(0);
                referencePrice = lastPrice == 0 ? referencePrice : lastPrice;
            }
        }
    }

    private static Candidate findBestCandidate(Map<String, Long> levels, long referencePrice) {
        List<Candidate> candidates = LongStream.rangeClosed(1, 10)
                .filter(price -> levels.containsKey("buy " + price) || levels.containsKey("sell " + price))
                .mapToObj(price -> {
                    long demand = sumLevels(levels, "buy ", level -> level == MARKET || level >= price);
                    long supply = sumLevels(levels, "sell ", level -> level <= price);
                    return new Candidate(price, Math.min(demand, supply), demand - supply);
                })
                .sorted(Comparator.comparingLong((Candidate candidate) -> -candidate.volume())
                        .thenComparingLong(candidate -> Math.abs(candidate.surplus())))
                .toList();
        List<Candidate> ties = candidates.stream()
                .filter(candidate -> candidate.volume() == candidates.getFirst().volume()
                        && Math.abs(candidate.surplus())
                                == Math.abs(candidates.getFirst().surplus()))
                .toList();
        if (ties.isEmpty()) {
            return new Candidate(0, 0, 0);
        }
        if (ties.stream().allMatch(candidate -> candidate.surplus() > 0)) {
            return ties.getLast();
        }
        return ties.stream().allMatch(candidate -> candidate.surplus() < 0)
                ? ties.getFirst()
                : Collections.min(
                        ties, Comparator.comparingLong(candidate -> Math.abs(candidate.price() - referencePrice)));
    }

    private static long sumLevels(Map<String, Long> levels, String side, LongPredicate isExecutable) {
        return LongStream.rangeClosed(0, 10)
                .filter(isExecutable)
                .map(price -> levels.getOrDefault(side + price, 0L))
                .sum();
    }
}
