package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The venue is first open from second 10 to 100, with auctions until 20 and from 90, whose last 5 s are random. */
class CalendarChangeTest {
    private static final int DAY = TradingCalendar.toDay(DayOfWeek.THURSDAY);
    private static final int LAST_SECOND = 260;

    private MatchingFixture fixture = new MatchingFixture(4);

    @BeforeEach
    void defineCalendar() {
        fixture.defineCalendar(createCalendar(10, 100, 10));
    }

    @Test
    void postponedOpenPostponesTheRunningOpeningAuction() {
        enterCrossingOrdersAt(12, TimeInForce.AT_THE_OPENING);
        fixture.defineCalendar(createCalendar(50, 100, 10));

        assertThat(findTradeSecond(13)).isEqualTo(60);
    }

    @Test
    void openingAuctionEndsAtOnceIfItsNewEndHasPassed() {
        enterCrossingOrdersAt(15, TimeInForce.DAY);
        fixture.defineCalendar(createCalendar(10, 100, 3));

        assertThat(findTradeSecond(16)).isEqualTo(16);
    }

    @Test
    void postponedCloseKeepsTheOrdersAtTheClose() {
        enterCrossingOrdersAt(92, TimeInForce.AT_THE_CLOSE);
        fixture.defineCalendar(createCalendar(10, 200, 10));

        assertThat(fixture.engine.getAuctionSchedule().findAuctionAwaitingEnd()).isNull();
        assertThat(findTradeSecond(93)).isEqualTo(200);
    }

    @Test
    void auctionWaitsThroughACalendarWithoutHours() {
        enterCrossingOrdersAt(12, TimeInForce.DAY);
        fixture.defineCalendar(new TradingCalendar(List.of(), List.of()));
        advanceToSecond(30);
        assertReports(fixture.applyDueUncrosses());
        fixture.defineCalendar(createCalendar(10, 100, 0));

        assertThat(findTradeSecond(31)).isEqualTo(31);
    }

    @Test
    void operatorsClosingAuctionFollowsTheEndOfTheHours() {
        advanceToSecond(50);
        fixture.setPhase(InstrumentPhase.CLOSING_AUCTION);
        enterCrossingOrdersAt(51, TimeInForce.AT_THE_CLOSE);
        fixture.defineCalendar(createCalendar(10, 150, 0));

        assertThat(findTradeSecond(52)).isEqualTo(150);
    }

    @Test
    void operatorsAuctionEndsWithTheRandomClose() {
        enterCrossingOrdersAt(92, TimeInForce.DAY);
        fixture.setPhase(InstrumentPhase.AUCTION, toNanos(6));
        advanceToSecond(96);
        fixture.engine.getAuctionSchedule().endAuction(toNanos(100), fixture.timestampNs);
        finishPass();

        assertThat(fixture.applyDueUncrosses()).hasSize(2);
    }

    @Test
    void statusSubscriptionReportsEachOpenAndClose() {
        fixture.defineCalendar(createCalendar(10, 100, 0));
        TestRequest subscription = new TestRequest(RequestType.SECURITY_STATUS, 0, "")
                .withOrigClOrdId("S")
                .withSide((char) MarketStatus.SUBSCRIBE);

        fixture.submitRequests(subscription);

        advanceToSecond(10);
        assertThat(fixture.finishBackgroundWork()).map(TestReport::origClOrdId).containsExactly("S");
        fixture.defineCalendar(createCalendar(10, 200, 0));
        assertThat(fixture.finishBackgroundWork()).isEmpty();
        advanceToSecond(200);
        assertThat(fixture.finishBackgroundWork()).map(TestReport::origClOrdId).containsExactly("S");
    }

    /** Any phase meets any calendar. The book then uncrosses within the new hours, unless they have ended. */
    @Property(seed = "149", tries = 500, shrinking = ShrinkingMode.OFF)
    void uncrossesOnlyWithinTheNewHours(@ForAll long seed) {
        Random random = new Random(seed);
        fixture = new MatchingFixture(4);
        defineCalendar();
        int startSecond = random.nextInt(10, 100);
        advanceToSecond(startSecond);
        if (!fixture.engine.getAuctions().hasRunningAuctions() || random.nextBoolean()) {
            AuctionKind kind = List.of(AuctionKind.OPENING, AuctionKind.CLOSING, AuctionKind.VOLATILITY)
                    .get(random.nextInt(3));
            fixture.engine.getAuctions().startAuction(1, kind, toNanos(random.nextInt(startSecond + 1, 101)));
        }
        enterCrossingOrdersAt(startSecond, TimeInForce.DAY);
        boolean isHalted = random.nextBoolean();
        fixture.defineInstrument("AAA", 0, 1, 1, isHalted);
        int openSecond = 0;
        int closeSecond = 0;
        for (int changeCount = random.nextInt(1, 4); changeCount > 0; changeCount--) {
            openSecond = random.nextInt(150);
            closeSecond = openSecond + random.nextInt(20, 100);
            fixture.defineCalendar(createCalendar(openSecond, closeSecond, random.nextInt(2) * 10));
        }
        fixture.defineInstrument("AAA", 0, 1, 1, false);

        int tradeSecond = findTradeSecond(startSecond + 1);
        if (closeSecond <= startSecond) {
            assertThat(tradeSecond).isZero();
        } else {
            assertThat(tradeSecond).isBetween(openSecond, closeSecond);
        }
    }

    private static TradingCalendar createCalendar(int openSecond, int closeSecond, int auctionSeconds) {
        return new TradingCalendar(
                List.of(new TradingCalendar.Period(DAY, openSecond, closeSecond)),
                List.of(),
                auctionSeconds == 0
                        ? List.of()
                        : List.of(
                                new TradingCalendar.Auction(DAY, openSecond, openSecond + auctionSeconds, 5),
                                new TradingCalendar.Auction(DAY, closeSecond - auctionSeconds, closeSecond, 5)));
    }

    private void enterCrossingOrdersAt(int second, TimeInForce timeInForce) {
        advanceToSecond(second);
        assertReports(
                fixture.submitRequests(
                        createBuy(0, "b", 5, 12).withTimeInForce(timeInForce), createSell(1, "s", 5, 12)),
                "b 0/0",
                "s 0/0");
        fixture.restoreFromSnapshot();
        fixture.engine.getControls().advanceTime(fixture.timestampNs);
    }

    /** Returns 0 if nothing trades until {@link #LAST_SECOND}. */
    private int findTradeSecond(int firstSecond) {
        for (int second = firstSecond; second <= LAST_SECOND; second++) {
            advanceToSecond(second);
            if (fixture.applyDueUncrosses().stream().anyMatch(report -> report.execType() == 'F')) {
                return second;
            }
        }
        return 0;
    }

    private void advanceToSecond(int second) {
        fixture.timestampNs = toNanos(second);
        fixture.engine.getAuctionSchedule().advanceTime(fixture.timestampNs);
        finishPass();
        fixture.engine.getControls().advanceTime(fixture.timestampNs);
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
