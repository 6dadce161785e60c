package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IcebergTest {
    private final MatchingFixture fixture = new MatchingFixture(256);
    private final RecordedFeed feed = new RecordedFeed(fixture);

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

    /** One large order and many small ones draw on the same credit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void firmsCreditBoundsTheTradesOfASweep(int takerCount) {
        int icebergCount = 100;
        IntStream.range(0, icebergCount)
                .forEach(index -> fixture.submitRequests(
                        createSell(0, "s" + index, 1000, 10).withMaxFloor(1)));

        for (int index = 0; index < takerCount; index++) {
            TestRequest taker = createBuy(1, "b" + index, icebergCount * 1000 / takerCount, 10)
                    .withTimeInForce(TimeInForce.FILL_OR_KILL);
            assertThat(fixture.submitRequests(taker)).noneMatch(report -> report.execType() == '4');
        }

        assertThat(feed.trades)
                .hasSizeBetween(
                        RefillCredits.BURST_REFILL_COUNT,
                        RefillCredits.BURST_REFILL_COUNT + icebergCount + takerCount + 1);
        assertThat(feed.ordersById).isEmpty();
        feed.verifyMessageCount();

        fixture.submitRequests(createSell(0, "next", 9, 10).withMaxFloor(1));
        assertThat(fixture.submitRequests(createBuy(2, "otherFirm", 3, 10))).hasSize(1 + 2 * 3);
        fixture.timestampNs += 3 * RefillCredits.REFILL_INTERVAL_NS;
        assertThat(fixture.submitRequests(createBuy(1, "later", 3, 10))).hasSize(1 + 2 * 3);
    }
}
