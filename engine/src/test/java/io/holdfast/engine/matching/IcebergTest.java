package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class IcebergTest {
    private MatchingFixture fixture = new MatchingFixture(256);
    private RecordedFeed feed = new RecordedFeed(fixture);

    @Test
    void uncrossWithinTheVisiblePartIsPublishedAsForAPlainOrder() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(0, "iceberg", 1000, 10).withMaxFloor(10), createSell(1, "sell", 4, 10));

        fixture.uncrossBook();

        assertThat(feed.trades).containsExactly("order 2: 4");
        assertThat(feed.ordersById).containsExactly(Map.entry(1L, new RecordedFeed.VisibleOrder(0, true, 6)));
        feed.verifyMessageCount();
    }

    @Test
    void refillFollowsTheUncrossAndGoesBehindItsLevel() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createSell(0, "iceberg", 1000, 10).withMaxFloor(10),
                createSell(2, "plain", 1, 10),
                createBuy(1, "first", 30, 10),
                createBuy(1, "second", 5, 10));

        assertReports(
                fixture.uncrossBook(), "first F/2 30@10", "iceberg F/1 30@10", "second F/2 5@10", "iceberg F/1 5@10");
        assertThat(feed.trades).containsExactly("order 3: 30", "order 4: 5");
        assertReports(
                fixture.submitRequests(createBuy(1, "later", 1, 10)), "later 0/0", "later F/2 1@10", "plain F/2 1@10");
        assertThat(feed.ordersById).containsExactly(Map.entry(1L, new RecordedFeed.VisibleOrder(0, false, 10)));
        feed.verifyMessageCount();
    }

    @Test
    void sweepBeyondTheCreditJoinsTheRoundsOfEachIceberg() {
        int icebergCount = 100;
        enterIcebergs(icebergCount, 10);
        fixture.submitRequests(createSell(0, "coarse", 1000, 11).withMaxFloor(10), createSell(2, "plain", 100, 11));

        List<TestReport> reports = fixture.submitRequests(createBuy(1, "buy", icebergCount * 1000 + 110, 11));

        assertThat(reports.getLast().formatSummary()).isEqualTo("plain F/2 100@11");
        assertThat(feed.trades).hasSize(RefillCredits.BURST_REFILL_COUNT + 2 * icebergCount + 2);
        feed.verifyMessageCount();
    }

    /** Each of these takers makes one round, so none of their trades can be joined. */
    @Test
    void overdraftRefusesOnlyTheFirmsOrdersThatCouldPassARefill() {
        int icebergCount = 100;
        enterIcebergs(icebergCount, 10);
        fixture.submitRequests(createBuy(1, "resting", 2, 9), createBuy(2, "bid", 5, 8));
        int acceptedCount =
                Math.ceilDiv(RefillCredits.BURST_REFILL_COUNT + RefillCredits.MAX_OVERDRAFT_COUNT, icebergCount - 1);
        for (int index = 0; index < acceptedCount; index++) {
            assertThat(fixture.submitRequests(createBuy(1, "b" + index, icebergCount, 10)))
                    .hasSize(1 + 2 * icebergCount);
        }
        fixture.restoreFromSnapshot();

        assertReports(
                fixture.submitRequests(
                        createBuy(1, "limit", 2, 10),
                        createBuy(1, "market", 2, 0),
                        createReplace(1, "replace", "resting", 2, 10),
                        createCancel(1, "cancel", "resting"),
                        createBuy(1, "passive", 2, 7)),
                "limit 8/8 REFILL_LIMIT",
                "market 8/8 REFILL_LIMIT",
                "CANCEL_REJECT replace 8/0 REFILL_LIMIT",
                "cancel 4/4",
                "passive 0/0");
        assertThat(fixture.submitRequests(createBuy(1, "visible", 1, 10))).hasSize(3);
        assertThat(fixture.submitRequests(createSell(1, "plain", 5, 8))).hasSize(3);
        assertThat(fixture.submitRequests(createBuy(2, "otherFirm", 3, 10))).hasSize(1 + 2 * 3);
        fixture.timestampNs += icebergCount * RefillCredits.REFILL_INTERVAL_NS;
        assertThat(fixture.submitRequests(createBuy(1, "later", 3, 10))).hasSize(1 + 2 * 3);
    }

    /** Version 5 trades every slice singly. */
    @Property(seed = "148", tries = 10, shrinking = ShrinkingMode.OFF)
    void joinedRoundsKeepEveryQuantityAndPosition(@ForAll long seed) {
        Random random = new Random(seed);
        fixture = new MatchingFixture(256);
        feed = new RecordedFeed(fixture);
        MatchingFixture singleVenue = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V5);
        enterIcebergs(11, 1);
        fixture.submitRequests(createBuy(1, "sweep", 11_000, 1));
        for (MatchingFixture venue : List.of(fixture, singleVenue)) {
            venue.defineSession(1, TestPolicy.createUnlimited(1, SelfTradePolicy.get((short) Math.floorMod(seed, 4))));
        }
        int savedReportCount = 0;
        for (int index = 0; index < 1500; index++) {
            TestRequest request = createRandomRequest(random, "o" + index);
            List<TestReport> joinedReports = fixture.submitRequests(request);
            List<TestReport> singleReports = singleVenue.submitRequests(request);

            assertThat(sumFillsByOrder(joinedReports)).containsExactlyEntriesOf(sumFillsByOrder(singleReports));
            savedReportCount += singleReports.size() - joinedReports.size();
            feed.verifyMessageCount();
        }
        assertThat(savedReportCount).isGreaterThan(1000);
    }

    private void enterIcebergs(int icebergCount, long price) {
        for (int index = 0; index < icebergCount; index++) {
            fixture.submitRequests(createSell(0, "s" + index, 1000, price).withMaxFloor(1));
        }
    }

    private static TestRequest createRandomRequest(Random random, String clOrdId) {
        if (random.nextInt(200) == 0) {
            return createMassCancel(random.nextInt(3), clOrdId);
        }
        if (random.nextInt(4) == 0) {
            return createBuy(1, clOrdId, random.nextInt(1, 300), random.nextInt(10, 13))
                    .withTimeInForce(random.nextBoolean() ? TimeInForce.FILL_OR_KILL : TimeInForce.IMMEDIATE_OR_CANCEL);
        }
        int sessionId = random.nextInt(50) == 0 ? 1 : 2 * random.nextInt(2);
        return createSell(sessionId, clOrdId, random.nextInt(1, 60), random.nextInt(10, 13))
                .withMaxFloor(random.nextInt(6));
    }

    /** The orders follow their first fills, which shows their positions in the level. */
    private static Map<String, Long> sumFillsByOrder(List<TestReport> reports) {
        return reports.stream()
                .filter(report -> report.execType() == 'F')
                .collect(Collectors.groupingBy(
                        TestReport::clOrdId,
                        LinkedHashMap::new,
                        Collectors.summingLong(report -> report.fill().quantity())));
    }
}
