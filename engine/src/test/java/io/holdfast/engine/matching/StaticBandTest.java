package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The static band is 90 to 110, and there are offers at 109 and 111. */
class StaticBandTest {
    private final MatchingFixture fixture = new MatchingFixture(2);

    @BeforeEach
    void defineBand() {
        fixture.defineInstrument(
                "AAA",
                encoder ->
                        encoder.referencePrice(100).staticBandBasisPoints(1000).volatilityAuctionS(2));
        fixture.submitRequests(createSell(1, "near", 1, 109), createSell(1, "far", 1, 111));
        fixture.restoreFromSnapshot();
    }

    @Test
    void limitOrderTradesUpToTheBandAndRestsInTheAuctionWhosePriceIsTheNextCentre() {
        assertReports(fixture.submitRequests(createBuy(0, "b", 2, 111)), "b 0/0", "b F/1 1@109", "near F/2 1@109");
        assertReports(fixture.applyUncross());

        fixture.timestampNs += TimeUnit.SECONDS.toNanos(2);

        assertReports(fixture.applyUncross(), "b F/2 1@111", "far F/2 1@111");
        assertThat(fixture.getInstrument(0).staticReferencePrice()).isEqualTo(111);
    }

    @Test
    void auctionWithoutTradeLeavesTheCentre() {
        assertReports(
                fixture.submitRequests(createBuy(0, "m", 2, 0)),
                "m 0/0",
                "m F/1 1@109",
                "near F/2 1@109",
                "m 4/4 VOLATILITY_AUCTION");
        assertThat(fixture.engine.getAuctions().getPhase(1)).isEqualTo(InstrumentPhase.AUCTION);

        assertReports(fixture.uncrossBook());

        assertThat(fixture.getInstrument(0).staticReferencePrice()).isEqualTo(100);
        fixture.engine.closeDay();
        assertThat(fixture.getInstrument(0).staticReferencePrice()).isEqualTo(109);
    }

    @Test
    void fillOrKillOrderStartsNoAuctionAtEitherEnd() {
        assertReports(
                fixture.submitRequests(createBuy(0, "high", 2, 111).withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "high 0/0",
                "high 4/4 UNFILLED_REMAINDER");
        fixture.submitRequests(createSell(1, "cheap", 1, 89));
        assertReports(
                fixture.submitRequests(createBuy(0, "low", 2, 109).withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "low 0/0",
                "low 4/4 UNFILLED_REMAINDER");

        assertThat(fixture.engine.getAuctions().hasRunningAuctions()).isFalse();
    }

    /** Forty own orders outlast the count, so the index decides. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void killedOrderCancelsNoOwnOrderOutsideTheBand(int ownOrderCount) {
        fixture.defineSession(0, TestPolicy.createUnlimited(0, SelfTradePolicy.CANCEL_RESTING));
        IntStream.range(0, ownOrderCount).forEach(index -> fixture.submitRequests(createSell(0, "own" + index, 1, 85)));
        fixture.submitRequests(createSell(1, "cheap", 1, 86));

        assertReports(
                fixture.submitRequests(createBuy(0, "fok", 1, 100).withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "fok 0/0",
                "fok 4/4 UNFILLED_REMAINDER");
    }

    @Test
    void orderThatHasItsMinQuantityStartsTheAuction() {
        fixture.submitRequests(createSell(1, "second", 1, 109));

        assertThat(fixture.submitRequests(createBuy(0, "ioc", 3, 112)
                                .withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL)
                                .withMinQuantity(2))
                        .getLast()
                        .reason())
                .isEqualTo(Reason.VOLATILITY_AUCTION);
        assertThat(fixture.engine.getAuctions().getPhase(1)).isEqualTo(InstrumentPhase.AUCTION);
    }

    @Test
    void smallStepsWithinTheMovingBandEndAtTheStaticOne() {
        fixture.submitRequests(
                createCancel(1, "c1", "near").withSide('2'),
                createCancel(1, "c2", "far").withSide('2'));
        fixture.defineInstrument(
                "AAA",
                encoder -> encoder.referencePrice(100)
                        .bandBasisPoints(500)
                        .staticBandBasisPoints(1000)
                        .volatilityAuctionS(2));

        for (int price = 104; price <= 160; price += 4) {
            fixture.submitRequests(createSell(1, "s" + price, 1, price), createBuy(0, "b" + price, 1, price));
        }

        assertThat(fixture.getInstrument(0).activeReferencePrice()).isEqualTo(108);
    }
}
