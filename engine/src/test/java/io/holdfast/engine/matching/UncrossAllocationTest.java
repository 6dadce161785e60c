package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a quantum of 1, an entry ends after 128 visits. */
class UncrossAllocationTest {
    private static final int ORDER_COUNT = 1500;

    private final MatchingFixture fixture = new MatchingFixture(1);

    @Test
    void cancelsBetweenEntriesChangeNoTradeAndCompleteNoUncross() {
        List<TestReport> reports = startUncross();

        assertReports(
                fixture.submitRequests(
                        createCancel(0, "late", "s999").withSide('2'), createCancel(3, "live", "behind")),
                "CANCEL_REJECT late 8/0 FILLED_BY_UNCROSS",
                "live 4/4");
        assertThat(fixture.submitRequests(createMassCancel(0, "all"), createMassCancel(1, "all")))
                .hasSize(2);
        while (fixture.engine.getAuctions().hasRunningAuctions()) {
            assertReports(fixture.runBackgroundStep());
            List<TestReport> entryReports = fixture.applyUncross();
            assertThat(entryReports).hasSizeLessThanOrEqualTo(2 * 128);
            reports.addAll(entryReports);
        }

        assertThat(reports).hasSize(2 * 1000).allMatch(report -> report.fill().price() == 10);
        assertReports(fixture.finishBackgroundWork(), "buy 4/4 MASS_CANCEL");
    }

    @Test
    void cancelOfPartlyFilledOrderFollowsItsTrades() {
        List<TestReport> reports = startUncross();

        reports.addAll(fixture.submitRequests(createCancel(1, "c", "buy")));

        assertThat(reports).hasSize(2 * 1000 + 1);
        assertThat(reports.getLast().formatSummary()).isEqualTo("c 4/4");
    }

    @Test
    void postOnlyReplaceThatCompletesTheUncrossTakesNoOffer() {
        fixture.submitRequests(createSell(2, "offer", 1, 11));
        fixture.setPhase(InstrumentPhase.AUCTION);
        IntStream.range(0, 1000).forEach(index -> fixture.submitRequests(createSell(0, "s" + index, 1, 10)));
        fixture.submitRequests(createBuy(1, "buy", 1001, 10).withPostOnly());
        fixture.setPhase(InstrumentPhase.CONTINUOUS);
        fixture.applyUncross();

        List<TestReport> reports =
                fixture.submitRequests(createReplace(1, "r", "buy", 1001, 12).withPostOnly());

        assertThat(reports.getLast().formatSummary()).startsWith("CANCEL_REJECT r ");
    }

    @Test
    void lossOfDataLetsEveryCancelWork() {
        startUncross();

        fixture.engine.getAuctions().abandonPausedUncross(fixture.timestampNs);

        assertReports(fixture.submitRequests(createCancel(0, "c", "s999").withSide('2')), "c 4/4");
    }

    /** The firm's 1,000 sells at 1 trade at 10, which leaves 500 of its daily limit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dailyLimitCountsAllocatedSellsAtTheAuctionPrice(boolean isAbandoned) {
        long unit = Messages.PRICE_SCALE;
        fixture.defineFirm(0, 0, 10_500);
        fixture.setPhase(InstrumentPhase.AUCTION);
        IntStream.range(0, 1000).forEach(index -> fixture.submitRequests(createSell(0, "s" + index, 1, unit)));
        fixture.submitRequests(createBuy(1, "buy", 1001, 10 * unit));
        fixture.setPhase(InstrumentPhase.CONTINUOUS);
        assertThat(fixture.applyUncross()).hasSizeBetween(2, 1000);
        fixture.restoreFromSnapshot();

        assertReports(
                fixture.submitRequests(
                        createBuy(0, "above", 10, 51 * unit).withSymbol("BBB"),
                        createBuy(0, "within", 10, 40 * unit).withSymbol("BBB")),
                "above 8/8 FIRM_EXECUTED_LIMIT",
                "within 0/0");
        if (isAbandoned) {
            fixture.engine.getAuctions().abandonPausedUncross(fixture.timestampNs);
        }
        assertThat(fixture.applyDueUncrosses()).allMatch(report -> report.execType() == 'F');
        assertReports(
                fixture.submitRequests(
                        createBuy(0, "excess", 10, 11 * unit).withSymbol("BBB"),
                        createBuy(0, "rest", 10, 10 * unit).withSymbol("BBB")),
                "excess 8/8 FIRM_EXECUTED_LIMIT",
                "rest 0/0");
    }

    /** The same cancels follow an uncross of one entry, and interrupt one of many. */
    @Property(seed = "152", tries = 60, shrinking = ShrinkingMode.OFF)
    void agreesWithUncrossOfOneEntry(@ForAll long seed) {
        assertThat(runUncrossWithCancels(seed, 1)).isEqualTo(runUncrossWithCancels(seed, 256));
    }

    private List<TestReport> startUncross() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        IntStream.range(0, 1000).forEach(index -> fixture.submitRequests(createSell(0, "s" + index, 1, 10)));
        fixture.submitRequests(createBuy(1, "buy", 1001, 10), createBuy(3, "behind", 1, 10));
        fixture.setPhase(InstrumentPhase.CONTINUOUS);
        List<TestReport> reports = new ArrayList<>(fixture.applyUncross());
        assertThat(reports).hasSizeBetween(2, 1000);
        fixture.restoreFromSnapshot();
        return reports;
    }

    /** Returns the fills, each session's open orders, and the feed's book. */
    private static List<Object> runUncrossWithCancels(long seed, int quantum) {
        Random random = new Random(seed);
        MatchingFixture venue = new MatchingFixture(quantum);
        RecordedFeed feed = new RecordedFeed(venue);
        venue.setPhase(InstrumentPhase.AUCTION);
        List<TestRequest> orders = new ArrayList<>();
        for (int index = 0, priceCount = random.nextInt(1, 5); index < ORDER_COUNT; index++) {
            TestRequest order = createBuy(
                            random.nextInt(4),
                            "o" + index,
                            random.nextInt(2, 9),
                            random.nextInt(20) == 0 ? 0 : 10 + random.nextInt(priceCount))
                    .withSide(random.nextBoolean() ? '1' : '2');
            orders.add(order.withMaxFloor(order.price != 0 && random.nextInt(3) == 0 ? 1 : 0));
            venue.submitRequests(index == ORDER_COUNT / 2 ? createMassCancel(order.sessionId, "early") : order);
        }
        venue.setPhase(InstrumentPhase.CONTINUOUS);
        List<TestReport> reports = new ArrayList<>(venue.applyUncross());
        for (int index = 0; index < 40; index++) {
            TestRequest order = orders.get(random.nextInt(ORDER_COUNT));
            reports.addAll(venue.submitRequests(
                    random.nextInt(20) == 0
                            ? createMassCancel(order.sessionId, "c" + index).withSide(order.side)
                            : createCancel(order.sessionId, "c" + index, order.clOrdId)
                                    .withSide(order.side)));
            reports.addAll(venue.runBackgroundStep());
            feed.verifyMessageCount();
            if (index % 10 == 9) {
                reports.addAll(venue.applyUncross());
                feed.verifyMessageCount();
                Map<Long, RecordedFeed.VisibleOrder> visibleOrders = Map.copyOf(feed.ordersById);
                venue.restoreFromSnapshot();
                feed.listBooks();
                assertThat(feed.ordersById).isEqualTo(visibleOrders);
            }
        }
        reports.addAll(venue.applyDueUncrosses());
        venue.finishBackgroundWork();
        feed.verifyMessageCount();
        List<String> fills = reports.stream()
                .filter(report -> report.execType() == 'F')
                .map(TestReport::formatSummary)
                .toList();
        assertThat(feed.trades).hasSize(fills.size() / 2);
        return List.of(
                fills,
                IntStream.range(0, 4)
                        .mapToObj(venue::scanOpenOrders)
                        .flatMap(List::stream)
                        .map(TestReport::order)
                        .toList(),
                feed.ordersById);
    }
}
