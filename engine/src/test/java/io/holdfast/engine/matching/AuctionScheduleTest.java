package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.time.DayOfWeek;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The venue is open from second 10 to 100, with auctions until 20 and from 90, whose last 5 s are random. */
class AuctionScheduleTest {
    private final MatchingFixture fixture = new MatchingFixture(4);

    @BeforeEach
    void defineCalendar() {
        int day = TradingCalendar.toDay(DayOfWeek.THURSDAY);
        fixture.defineCalendar(new TradingCalendar(
                List.of(new TradingCalendar.Period(day, 10, 100)),
                List.of(),
                List.of(new TradingCalendar.Auction(day, 10, 20, 5), new TradingCalendar.Auction(day, 90, 100, 5))));
    }

    @Test
    void openingAuctionEndsOnceAndOnlyWithinItsRandomSeconds() {
        advanceToSecond(10);
        assertReports(fixture.submitRequests(createBuy(0, "b", 5, 12), createSell(1, "s", 5, 12)), "b 0/0", "s 0/0");
        endAuctionAt(14, 20);
        endAuctionAt(16, 100);
        assertReports(fixture.applyUncross());

        endAuctionAt(17, 20);
        assertReports(fixture.applyUncross(), "b F/2 5@12", "s F/2 5@12");

        endAuctionAt(18, 20);
        assertThat(fixture.engine.getAuctions().hasRunningAuctions()).isFalse();
        assertThat(fixture.engine.getAuctionSchedule().getNextStartNs()).isEqualTo(toNanos(20));
    }

    @Test
    void randomEndOfClosingAuctionClosesTheVenueAndSetsTheNextReference() {
        fixture.defineInstrument(
                "AAA",
                encoder -> encoder.bandBasisPoints(1000)
                        .referencePrice(100)
                        .staticBandBasisPoints(2000)
                        .volatilityAuctionS(1));
        advanceToSecond(90);
        fixture.submitRequests(createBuy(0, "b", 5, 150), createSell(1, "s", 5, 150));

        endAuctionAt(96, 100);
        advanceToSecond(97);
        assertReports(fixture.submitRequests(createBuy(0, "late", 1, 150)), "late 8/8 VENUE_CLOSED");
        assertReports(fixture.applyUncross(), "b F/2 5@150", "s F/2 5@150");
        assertThat(fixture.engine.getControls().getNextChangeNs())
                .isEqualTo(toNanos(7 * TradingCalendar.SECONDS_PER_DAY + 10));

        fixture.engine.closeDay();
        DefineInstrumentDecoder instrument = fixture.getInstrument(0);
        assertThat(instrument.activeReferencePrice()).isEqualTo(150);
        assertThat(instrument.staticReferencePrice()).isEqualTo(150);
        assertThat(instrument.isReferencePriceCarriedOver()).isEqualTo(Flag.FALSE);
    }

    @Test
    void scheduledEndAppliesWithoutTheLeadersCommand() {
        advanceToSecond(99);
        fixture.submitRequests(createBuy(0, "b", 5, 12), createSell(1, "s", 5, 12));

        advanceToSecond(100);

        assertReports(fixture.applyUncross(), "b F/2 5@12", "s F/2 5@12");
    }

    @Test
    void haltedAndNewInstrumentsJoinAndTheOperatorsAuctionStays() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.defineInstrument("BBB", 0, 5, 10, true);
        advanceToSecond(10);
        fixture.defineInstrument("BBB", 0, 5, 10, false);
        fixture.defineInstrument("CCC", 0, 1, 1, false);
        assertThat(listPhases()).containsOnly(InstrumentPhase.AUCTION);

        endAuctionAt(17, 20);
        fixture.applyUncross();

        assertThat(listPhases())
                .containsExactly(InstrumentPhase.AUCTION, InstrumentPhase.CONTINUOUS, InstrumentPhase.CONTINUOUS);
    }

    @Test
    void auctionThatIsResumedWhileTheVenueIsClosedJoinsTheNextOpeningAuction() {
        int weekSeconds = 7 * TradingCalendar.SECONDS_PER_DAY;
        advanceToSecond(90);
        fixture.submitRequests(createBuy(0, "b", 5, 12), createSell(1, "s", 5, 12));
        fixture.setPhase(InstrumentPhase.HALTED);
        advanceToSecond(200);

        fixture.setPhase(InstrumentPhase.CONTINUOUS);

        assertReports(fixture.applyUncross());
        advanceToSecond(weekSeconds + 10);
        assertReports(fixture.applyUncross());
        advanceToSecond(weekSeconds + 20);
        assertReports(fixture.applyUncross(), "b F/2 5@12", "s F/2 5@12");
    }

    @ParameterizedTest
    @CsvSource({"CONTINUOUS, 0", "AUCTION, 5", "CLOSING_AUCTION, 5"})
    void commandWhileTheVenueIsClosedUncrossesAfterTheNextOpen(InstrumentPhase phase, int durationS) {
        int weekSeconds = 7 * TradingCalendar.SECONDS_PER_DAY;
        advanceToSecond(50);
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(createBuy(0, "b", 5, 12), createSell(1, "s", 5, 12));
        advanceToSecond(200);
        fixture.setPhase(phase, toNanos(durationS));

        advanceToSecond(300);
        assertReports(fixture.applyUncross());
        advanceToSecond(weekSeconds + 10);
        assertReports(fixture.applyUncross());
        advanceToSecond(weekSeconds + 20);
        assertReports(fixture.applyUncross(), "b F/2 5@12", "s F/2 5@12");
    }

    @ParameterizedTest
    @CsvSource({"AUCTION, 600", "CLOSING_AUCTION, 0"})
    void operatorsAuctionEndsWithTheOpeningHoursAtTheLatest(InstrumentPhase phase, int durationS) {
        advanceToSecond(95);
        fixture.setPhase(phase, toNanos(durationS));
        fixture.submitRequests(createBuy(0, "b", 5, 12), createSell(1, "s", 5, 12));
        advanceToSecond(101);
        // The uncross is due, so this command does not postpone it.
        fixture.setPhase(InstrumentPhase.CONTINUOUS);
        assertReports(fixture.applyUncross(), "b F/2 5@12", "s F/2 5@12");
    }

    private List<InstrumentPhase> listPhases() {
        return IntStream.rangeClosed(1, 3)
                .mapToObj(fixture.engine.getAuctions()::getPhase)
                .toList();
    }

    /** Restores a snapshot first, which must change nothing. */
    private void advanceToSecond(int second) {
        fixture.restoreFromSnapshot();
        fixture.timestampNs = toNanos(second);
        fixture.engine.getAuctionSchedule().advanceTime(fixture.timestampNs);
        finishPass();
        fixture.engine.getControls().advanceTime(fixture.timestampNs);
    }

    private void endAuctionAt(int second, int scheduledSecond) {
        advanceToSecond(second);
        fixture.engine.getAuctionSchedule().endAuction(toNanos(scheduledSecond), fixture.timestampNs);
        finishPass();
    }

    private void finishPass() {
        while (fixture.engine.getAuctionSchedule().isInPass()) {
            fixture.engine.getAuctionSchedule().runPassStep();
        }
    }

    private static long toNanos(int second) {
        return TimeUnit.SECONDS.toNanos(second);
    }
}
