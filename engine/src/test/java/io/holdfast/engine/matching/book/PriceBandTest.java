package io.holdfast.engine.matching.book;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.TestReport;
import io.holdfast.engine.matching.WorkLimits;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PriceBandTest {
    private final MatchingFixture fixture = new MatchingFixture(4);

    @BeforeEach
    void defineBandOfTenPercent() {
        defineBand(1000, 100);
    }

    @Test
    void marketOrderStopsAtTheBandOfItsArrival() {
        fixture.submitRequests(createSell(1, "a", 1, 105), createSell(1, "b", 1, 110), createSell(1, "c", 1, 111));
        assertReports(
                fixture.submitRequests(createBuy(0, "m", 5, 0)),
                "m 0/0",
                "m F/1 1@105",
                "a F/2 1@105",
                "m F/1 1@110",
                "b F/2 1@110",
                "m 4/4 UNFILLED_IN_PRICE_BAND");
    }

    @ParameterizedTest
    @CsvSource({"1 2 3, 100", "3 2 1, 100", "2 3, 110", "3 1, 120", "1 2, 130"})
    void tradeCancelsRevertToTheLastRemainingTrade(String tradeIds, long expectedPrice) {
        for (int price = 110; price <= 130; price += 10) {
            fixture.submitRequests(createSell(1, "s" + price, 1, price), createBuy(0, "b" + price, 1, price));
        }
        for (String tradeId : tradeIds.split(" ", -1)) {
            assertThat(fixture.cancelTrade(Long.parseLong(tradeId))).isEqualTo(CommandOutcome.OK);
            fixture.restoreFromSnapshot();
        }
        assertThat(fixture.getInstrument(0).activeReferencePrice()).isEqualTo(expectedPrice);
    }

    @Test
    void tradeCancelKeepsTheOperatorsLaterReferencePrice() {
        fixture.submitRequests(createSell(1, "s", 1, 110), createBuy(0, "b", 1, 110));
        defineBand(1000, 105);
        assertThat(fixture.cancelTrade(1)).isEqualTo(CommandOutcome.OK);
        assertThat(fixture.getInstrument(0).activeReferencePrice()).isEqualTo(105);
    }

    @Test
    void bandFollowsTheLastTradeAcrossRestoreAndRedefinition() {
        assertReports(
                fixture.submitRequests(createBuy(0, "a", 1, 111), createSell(0, "b", 1, 89)),
                "a 8/8 OUTSIDE_PRICE_BAND",
                "b 8/8 OUTSIDE_PRICE_BAND");
        fixture.submitRequests(createSell(1, "s", 1, 110), createBuy(0, "c", 1, 110));
        fixture.restoreFromSnapshot();
        defineBand(1000, 100);
        assertReports(
                fixture.submitRequests(
                        createSell(0, "d", 1, 98), createBuy(0, "e", 1, 121), createReplace(0, "f", "e", 1, 122)),
                "d 8/8 OUTSIDE_PRICE_BAND",
                "e 0/0",
                "CANCEL_REJECT f 8/0 OUTSIDE_PRICE_BAND");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void fillOrKillCountsNoQuantityBeyondTheBand(int makerCount) {
        for (int index = 0; index < makerCount; index++) {
            fixture.submitRequests(createBuy(1, "near" + index, 1, 90));
        }
        fixture.submitRequests(createBuy(1, "far", 1, 89));
        assertReports(
                fixture.submitRequests(createSell(0, "k", makerCount + 1, 0).withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "k 0/0",
                "k 4/4 UNFILLED_IN_PRICE_BAND");
    }

    @Test
    void orderThatNewReferencePriceLeavesBeyondTheBandIsCancelledInsteadOfFilled() {
        fixture.submitRequests(createSell(1, "old", 1, 100), createSell(1, "new", 1, 200));
        defineBand(1000, 200);
        assertReports(
                fixture.submitRequests(createBuy(0, "m", 1, 0)),
                "m 0/0",
                "old 4/4 OUTSIDE_PRICE_BAND",
                "m F/2 1@200",
                "new F/2 1@200");
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 1, 200", "100, 2, 1, 200", "1, 1, 2, 50", "100, 1, 2, 50"})
    void fillOrKillCancelsOrdersBeyondTheBandOnlyIfItFills(
            int makerCount, char makerSide, char takerSide, long referencePrice) {
        long bandLimit = referencePrice * (makerSide == '1' ? 11 : 9) / 10;
        fixture.submitRequests(createBuy(1, "old", 1000, 100).withSide(makerSide));
        for (int index = 0; index < makerCount; index++) {
            fixture.submitRequests(createBuy(1, "new" + index, 1, bandLimit).withSide(makerSide));
        }
        defineBand(1000, referencePrice);
        assertReports(
                fixture.submitRequests(createBuy(0, "k", makerCount + 1, referencePrice)
                        .withSide(takerSide)
                        .withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "k 0/0",
                "k 4/4 UNFILLED_REMAINDER");
        assertThat(fixture.submitRequests(createBuy(0, "f", makerCount, referencePrice)
                        .withSide(takerSide)
                        .withTimeInForce(TimeInForce.FILL_OR_KILL)))
                .map(TestReport::formatSummary)
                .startsWith("f 0/0", "old 4/4 OUTSIDE_PRICE_BAND")
                .contains("f F/2 1@" + bandLimit);
    }

    @Test
    void remainderThatItsOwnFillsLeaveBeyondTheBandBecomesItsCentre() {
        fixture.submitRequests(createSell(1, "s", 1, 90), createBuy(0, "b", 2, 110));
        assertReports(fixture.submitRequests(createSell(1, "m", 1, 0)), "m 0/0", "m F/2 1@110", "b F/2 1@110");
    }

    @Test
    void narrowBandAllowsOneTick() {
        defineBand(1, 100);
        assertReports(
                fixture.submitRequests(createBuy(0, "a", 1, 101), createBuy(0, "b", 1, 102)),
                "a 0/0",
                "b 8/8 OUTSIDE_PRICE_BAND");
    }

    @Test
    void clusterVersion2IgnoresTheBandAsItsReleaseDoes() {
        MatchingFixture old = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V2);
        old.defineInstrument("AAA", encoder -> encoder.bandBasisPoints(1).referencePrice(100));
        assertReports(old.submitRequests(createBuy(0, "a", 1, 500)), "a 0/0");
    }

    @ParameterizedTest
    @CsvSource({"4, FALSE, 110", "5, TRUE, 100"})
    void resetsAnUnchangedReferencePriceFromClusterVersion5(
            int clusterVersion, Flag isCarriedOver, long expectedPrice) {
        MatchingFixture venue = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        venue.defineInstrument("AAA", encoder -> encoder.bandBasisPoints(1000).referencePrice(100));
        venue.submitRequests(createSell(1, "s", 1, 110), createBuy(0, "b", 1, 110));
        venue.engine.closeDay();
        venue.restoreFromSnapshot();
        assertThat(venue.getInstrument(0).isReferencePriceCarriedOver()).isEqualTo(isCarriedOver);

        venue.defineInstrument(
                "AAA",
                encoder -> encoder.bandBasisPoints(1000).referencePrice(100).resetsReferencePrice(Flag.TRUE));

        assertThat(venue.getInstrument(0).activeReferencePrice()).isEqualTo(expectedPrice);
        assertThat(venue.getInstrument(0).isReferencePriceCarriedOver()).isEqualTo(Flag.FALSE);
    }

    private void defineBand(int basisPoints, long referencePrice) {
        fixture.defineInstrument(
                "AAA", encoder -> encoder.bandBasisPoints(basisPoints).referencePrice(referencePrice));
    }
}
