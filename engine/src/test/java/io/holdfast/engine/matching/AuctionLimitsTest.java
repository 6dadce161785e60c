package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class AuctionLimitsTest {
    private static final long UNIT = Messages.PRICE_SCALE;

    private final MatchingFixture fixture = new MatchingFixture(256);

    /** Each excluded sell raises the price by one level, which excludes the next. */
    @Test
    void cascadeOfExclusionsTakesLinearWork() {
        int sellCount = 3000;
        int minQuantity = 2000;
        long limit = 10_000_000;
        fixture.defineSession(0, TestPolicy.createLimited(0, 0, limit));
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(1, "surplus", 1, limit * UNIT / minQuantity + 1));
        for (int quantity = minQuantity; quantity < minQuantity + sellCount; quantity++) {
            fixture.submitRequests(
                    createSell(0, "s" + quantity, quantity, UNIT),
                    createBuy(1, "b" + quantity, quantity, limit * UNIT / quantity + 1));
        }
        fixture.resumeCount = 0;

        assertThat(fixture.uncrossBook())
                .hasSize(sellCount)
                .allMatch(report -> report.reason() == Reason.NOTIONAL_LIMIT);
        assertThat(fixture.resumeCount).isLessThan(20 * sellCount / Uncrosser.VISITS_PER_STEP);
    }

    @Test
    void indicationOmitsOrdersThatTheUncrossWouldCancel() {
        RecordedFeed feed = new RecordedFeed(fixture);
        fixture.defineSession(0, TestPolicy.createLimited(0, 0, 10_000));
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createBuy(1, "buy", 100, 10 * UNIT),
                createSell(2, "sell", 100, 10 * UNIT),
                createSell(2, "high", 900_000, 50 * UNIT),
                createBuy(0, "market", 1_000_000, 0));

        while (!fixture.engine.getAuctions().runIndicationStep(1, 1)) {
            fixture.resumeCount++;
        }

        assertThat(List.of(feed.indicatedPrice, feed.indicatedVolume)).containsExactly(10 * UNIT, 100L);
    }

    @Test
    void sellsOfOneFirmShareItsDailyLimitAtTheAuctionPrice() {
        fixture.defineFirm(0, 0, 1000);
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createSell(0, "first", 60, UNIT),
                createSell(0, "second", 60, UNIT),
                createBuy(1, "buy", 200, 10 * UNIT));

        assertReports(
                fixture.uncrossBook(),
                "second 4/4 FIRM_EXECUTED_LIMIT",
                "buy F/1 60@" + 10 * UNIT,
                "first F/2 60@" + 10 * UNIT);
    }

    @Test
    void sellThatItsSessionExcludesUsesNoneOfTheDailyLimit() {
        fixture.defineSession(0, TestPolicy.createLimited(0, 0, 500));
        fixture.defineSession(2, TestPolicy.createLimited(0, 0, 0));
        fixture.defineFirm(0, 0, 8000);
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createSell(0, "excluded", 100, UNIT),
                createSell(2, "sell", 100, 9 * UNIT),
                createBuy(1, "buy", 1000, 50 * UNIT));

        assertReports(
                fixture.uncrossBook(),
                "excluded 4/4 NOTIONAL_LIMIT",
                "buy F/1 100@" + 50 * UNIT,
                "sell F/2 100@" + 50 * UNIT);
    }

    /** The last sell needs the open notional that the first one's cancel frees. */
    @Test
    void sellThatFitsTradesBehindOneThatDoesNot() {
        fixture.defineFirm(0, 0, 1000);
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createSell(0, "large", 200, UNIT),
                createSell(0, "fitting", 100, 2 * UNIT),
                createBuy(1, "buy", 1000, 10 * UNIT));

        assertReports(
                fixture.uncrossBook(),
                "large 4/4 FIRM_EXECUTED_LIMIT",
                "buy F/1 100@" + 10 * UNIT,
                "fitting F/2 100@" + 10 * UNIT);
    }

    /** The first firm has two selling sessions, and the buyer's firm sells nothing. */
    @Property(seed = "248", tries = 500, shrinking = ShrinkingMode.OFF)
    void agreesWithTheModelUnderBothKindsOfLimit(@ForAll long seed) {
        Random random = new Random(seed);
        ModelComparison comparison = new ModelComparison(1, random);
        comparison.activateVersion6();
        for (int sessionId = 0; sessionId < 4; sessionId++) {
            comparison.defineSession(
                    sessionId,
                    new TestPolicy(
                            sessionId == 3 ? 3 : sessionId / 2,
                            true,
                            false,
                            false,
                            SelfTradePolicy.ALLOW,
                            0,
                            0,
                            sessionId == 3 ? 0 : random.nextInt(2) * 30));
        }
        comparison.defineControls(10 * UNIT, 0, random.nextInt(50, 400));
        comparison.toggleAuction();
        for (int index = 0; index < 60; index++) {
            comparison.applyRequest(
                    random.nextInt(3) == 0
                            ? createBuy(3, "b" + index, random.nextInt(1, 9), random.nextInt(5, 20) * UNIT)
                            : createSell(
                                    random.nextInt(3), "s" + index, random.nextInt(1, 5), random.nextInt(1, 9) * UNIT));
        }

        while (comparison.isInAuction()) {
            comparison.toggleAuction();
        }
    }

    /** Many limits and few prices give several rounds, ties and levels that become empty. */
    @Property(seed = "147", tries = 3000, shrinking = ShrinkingMode.OFF)
    void agreesWithTheRepeatedPricingOfVersion5(@ForAll long seed) {
        assertThat(uncrossRandomBook(seed, ClusterVersion.V6))
                .containsExactlyInAnyOrderElementsOf(uncrossRandomBook(seed, ClusterVersion.V5));
    }

    private static List<String> uncrossRandomBook(long seed, int clusterVersion) {
        Random random = new Random(seed);
        MatchingFixture venue = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        long referencePrice = random.nextInt(15) * UNIT;
        venue.defineInstrument("AAA", definition -> definition.referencePrice(referencePrice));
        venue.setPhase(InstrumentPhase.AUCTION);
        for (int index = random.nextInt(30); index > 0; index--) {
            venue.submitRequests(createBuy(
                            random.nextInt(4),
                            "o" + index,
                            random.nextInt(1, 4),
                            Math.max(0, random.nextInt(-2, 15)) * UNIT)
                    .withSide(random.nextBoolean() ? '1' : '2'));
        }
        for (int sessionId = 0; sessionId < 3; sessionId++) {
            venue.defineSession(sessionId, TestPolicy.createLimited(sessionId, 0, random.nextInt(30)));
        }
        return venue.uncrossBook().stream().map(TestReport::formatSummary).toList();
    }
}
