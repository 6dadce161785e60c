package io.holdfast.engine.matching.book;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.TestReport;
import io.holdfast.engine.matching.TestRequest;
import io.holdfast.engine.matching.WorkLimits;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LongSymbolTest {
    private static final String ISIN = "US0378331005";

    private final MatchingFixture fixture = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V1);

    @ParameterizedTest
    @CsvSource({"2,2", "2,4", "3,4", "4,4"})
    void symbolsOfEveryLengthSurviveEachGrowthAndARestore(int clusterVersion, int leaderSchemaVersion) {
        fixture.activateVersion(clusterVersion, leaderSchemaVersion);
        List<String> symbols = new ArrayList<>();
        for (int index = 0; index < 3 * Messages.MAX_SYMBOL_LENGTH; index++) {
            symbols.add("X".repeat(index % Messages.MAX_SYMBOL_LENGTH) + index / Messages.MAX_SYMBOL_LENGTH);
            defineSymbols(symbols.getLast());
            assertThat(symbols).allMatch(this::isKnown);
        }
        fixture.restoreFromSnapshot();
        assertThat(symbols).allMatch(this::isKnown);
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.V2, ClusterVersion.V3})
    void entriesOfTheDefectiveReleaseKeepTheirRefusalsUntilVersion4(int clusterVersion) {
        fixture.activateVersion(clusterVersion, 3);
        defineSymbols("LONG-SYMBOL-3", "LONG-SYMBOL-4");
        assertThat(listSymbols()).filteredOn(this::isKnown).containsExactly("AAA", "BBB", "LONG-SYMBOL-4");
        defineSymbols("EIGHT--5", "LONG-SYMBOL-6");
        fixture.restoreFromSnapshot();
        assertThat(listSymbols()).filteredOn(this::isKnown).containsExactly("AAA", "BBB", "EIGHT--5", "LONG-SYMBOL-6");
        fixture.activateVersion(ClusterVersion.V4);
        assertThat(listSymbols()).hasSize(6).allMatch(this::isKnown);
    }

    @Test
    void resultDoesNotDependOnHowFarTheDecodeStageRanAhead() {
        fixture.activateVersion(ClusterVersion.V3);
        defineSymbols("CCC", ISIN);
        fixture.afterDecoding = () -> defineSymbols("DDD");
        assertThat(isKnown(ISIN)).isFalse();
    }

    @Test
    void version4MergesTheBooksOfDuplicateInstrumentsInTimePriority() {
        duplicateInstrument(1, createBuy(0, "old", 1, 10), createBuy(0, "low", 1, 5), createSell(0, "crossed", 1, 11));
        submitInIsin(createBuy(1, "new", 1, 10), createBuy(1, "high", 1, 11));
        fixture.restoreFromSnapshot();
        fixture.activateVersion(ClusterVersion.V4);
        assertReports(fixture.takeReports(), "crossed 4/4 OPERATOR");

        fixture.restoreFromSnapshot();
        assertReports(
                submitInIsin(createSell(2, "s", 3, 10), createCancel(0, "c", "low")),
                "s 0/0",
                "s F/1 1@11",
                "high F/2 1@11",
                "s F/1 1@10",
                "old F/2 1@10",
                "s F/2 1@10",
                "new F/2 1@10",
                "c 4/4");
        assertThat(fixture.engine.getRestingOrderCount()).isZero();
    }

    @Test
    void mergeHonorsTheTickSizeAndTheMassCancelsOfTheLaterInstrument() {
        duplicateInstrument(
                5, createBuy(0, "off-tick", 1, 9), createBuy(1, "covered", 1, 10), createBuy(2, "kept", 1, 10));
        submitInIsin(createMassCancel(1, "m"));
        fixture.activateVersion(ClusterVersion.V4);
        assertReports(fixture.takeReports(), "covered 4/4 MASS_CANCEL", "off-tick 4/4 OPERATOR");
        assertReports(submitInIsin(createMassCancel(2, "m")), "MASS_CANCEL m 4/4", "kept 4/4 MASS_CANCEL");
    }

    @Test
    void mergeKeepsTheBandAroundTheLastTrade() {
        fixture.activateVersion(ClusterVersion.V3);
        defineSymbols("CCC");
        fixture.defineInstrument(ISIN, encoder -> encoder.bandBasisPoints(1000).referencePrice(100));
        submitInIsin(createBuy(0, "b", 1, 110), createSell(1, "s", 1, 110));
        defineSymbols("DDD");
        fixture.defineInstrument(ISIN, encoder -> encoder.bandBasisPoints(1000).referencePrice(100));
        fixture.activateVersion(ClusterVersion.V4);
        assertReports(submitInIsin(createSell(1, "low", 1, 98)), "low 8/8 OUTSIDE_PRICE_BAND");
    }

    @Test
    void duplicateIsListedOnceAndKeepsItsSubscribers() {
        duplicateInstrument(
                1,
                new TestRequest(RequestType.SECURITY_STATUS, 0, "e")
                        .withOrigClOrdId("subscription")
                        .withSide((char) MarketStatus.SUBSCRIBE));
        assertThat(listSymbols()).containsExactly("AAA", "BBB", "CCC", "DDD", ISIN);
        fixture.defineInstrument(ISIN, 0, 1, 1, true);
        assertThat(fixture.finishBackgroundWork()).isEmpty();
        fixture.activateVersion(ClusterVersion.V4);
        assertThat(fixture.submitRequests(new TestRequest(RequestType.SECURITY_LIST, 0, "x")
                        .withSymbol("")
                        .withSide('0')))
                .map(TestReport::symbol)
                .isEqualTo(listSymbols());
        assertThat(fixture.finishBackgroundWork()).map(TestReport::origClOrdId).containsExactly("subscription");
    }

    /** Applies {@code requests} to a first instrument with the ISIN, loses its symbol, and defines a second. */
    private void duplicateInstrument(long tickSize, TestRequest... requests) {
        fixture.activateVersion(ClusterVersion.V3);
        defineSymbols("CCC", ISIN);
        submitInIsin(requests);
        defineSymbols("DDD");
        fixture.defineInstrument(ISIN, 0, tickSize, 1, false);
    }

    private List<TestReport> submitInIsin(TestRequest... requests) {
        List.of(requests).forEach(request -> request.withSymbol(ISIN));
        return fixture.submitRequests(requests);
    }

    private void defineSymbols(String... symbols) {
        List.of(symbols).forEach(symbol -> fixture.defineInstrument(symbol, _ -> {}));
    }

    private List<String> listSymbols() {
        return IntStream.range(0, fixture.engine.getInstrumentCount())
                .mapToObj(index -> fixture.getInstrument(index).symbol())
                .toList();
    }

    private boolean isKnown(String symbol) {
        return fixture.submitRequests(createBuy(3, "probe" + fixture.inboundSeqNum, 10, 5)
                                .withSymbol(symbol))
                        .getFirst()
                        .reason()
                == Reason.NONE;
    }
}
