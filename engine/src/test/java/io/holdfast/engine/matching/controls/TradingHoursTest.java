package io.holdfast.engine.matching.controls;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.TestReport;
import io.holdfast.engine.matching.TestRequest;
import io.holdfast.engine.matching.WorkLimits;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.RequestType;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradingHoursTest {
    private final MatchingFixture fixture = new MatchingFixture(4);

    @BeforeEach
    void openFromSecond10To20() {
        fixture.defineCalendar(new TradingCalendar(List.of(new TradingCalendar.Period(0, 10, 20)), List.of()));
        advanceToSecond(10);
    }

    @Test
    void closedVenueAcceptsOnlyCancels() {
        fixture.submitRequests(createBuy(0, "a", 1, 5));
        advanceToSecond(20);
        fixture.restoreFromSnapshot();
        assertReports(
                fixture.submitRequests(
                        createSell(1, "s", 1, 5), createReplace(0, "b", "a", 2, 5), createCancel(0, "c", "a")),
                "s 8/8 VENUE_CLOSED",
                "CANCEL_REJECT b 8/0 VENUE_CLOSED",
                "c 4/4");
        advanceToSecond(15);
        assertReports(fixture.submitRequests(createBuy(0, "d", 1, 5)), "d 0/0");
    }

    @Test
    void changesReachOnlyCurrentSubscribers() {
        fixture.submitRequests(
                createRequest(RequestType.TRADING_SESSION_STATUS, 0, "kept", '1'),
                createRequest(RequestType.SECURITY_STATUS, 0, "symbol", '1'),
                createRequest(RequestType.TRADING_SESSION_STATUS, 1, "once", '0'),
                createRequest(RequestType.TRADING_SESSION_STATUS, 2, "ended", '1'),
                createRequest(RequestType.TRADING_SESSION_STATUS, 2, "ended", '2'),
                createRequest(RequestType.SECURITY_STATUS, 3, "reset", '1'));
        fixture.engine.removeSubscriptions(3);

        advanceToSecond(20);
        fixture.defineInstrument("BBB", 0, 5, 10, true);
        fixture.defineInstrument("AAA", 0, 1, 1, true);
        fixture.restoreFromSnapshot();
        advanceToSecond(21);

        assertThat(fixture.finishBackgroundWork())
                .map(TradingHoursTest::formatStatus)
                .containsExactly("0 kept  c", "0 symbol AAA h");
    }

    @Test
    void subscriberLearnsOfNewPeriodAlsoIfNoEntryFellBetweenTheTwo() {
        fixture.defineCalendar(new TradingCalendar(
                List.of(new TradingCalendar.Period(0, 10, 20), new TradingCalendar.Period(0, 30, 40)), List.of()));
        advanceToSecond(10);
        fixture.submitRequests(createRequest(RequestType.TRADING_SESSION_STATUS, 0, "id", '1'));

        advanceToSecond(30);

        assertThat(fixture.finishBackgroundWork())
                .map(TradingHoursTest::formatStatus)
                .containsExactly("0 id  o");
    }

    @Test
    void securityListHasEachInstrumentAndThenEachNewOne() {
        List<TestReport> list = fixture.submitRequests(createRequest(RequestType.SECURITY_LIST, 0, "list", '1'));
        assertThat(list)
                .map(report -> report.symbol() + " " + report.isLast())
                .containsExactly("AAA false", "BBB true");
        fixture.defineInstrument("CCC", 0, 1, 1, false);
        assertThat(fixture.finishBackgroundWork())
                .map(TradingHoursTest::formatStatus)
                .containsExactly("0 list CCC o");
    }

    @ParameterizedTest
    @CsvSource({"4,false", "4,true", "3,false", "3,true"})
    void weeklyCloseFollowsOneThatSummerTimeSkipped(int clusterVersion, boolean isRestored) {
        MatchingFixture venue = new MatchingFixture(WorkLimits.PRODUCTION, clusterVersion);
        List<TradingCalendar.Period> periods = new ArrayList<>();
        for (DayOfWeek weekday : DayOfWeek.values()) {
            int day = TradingCalendar.toDay(weekday);
            periods.add(new TradingCalendar.Period(day, 0, weekday == DayOfWeek.SUNDAY ? 3600 : 7200));
            periods.add(new TradingCalendar.Period(day, 7200, TradingCalendar.SECONDS_PER_DAY));
        }
        venue.defineCalendar(new TradingCalendar(
                periods,
                List.of(
                        new TradingCalendar.UtcOffset(0, 0),
                        new TradingCalendar.UtcOffset(parseSecond("2027-03-28T01:00:00Z"), 3600))));
        advanceToSecond(venue, parseSecond("2027-03-21T02:00:00Z"));
        if (isRestored) {
            venue.restoreFromSnapshot();
        }

        long closedSecond = parseSecond("2027-04-04T00:30:00Z");
        advanceToSecond(venue, closedSecond);
        assertReports(
                venue.submitRequests(createBuy(0, "a", 1, 5)),
                clusterVersion == ClusterVersion.V3 ? "a 0/0" : "a 8/8 VENUE_CLOSED");
        venue.activateVersion(ClusterVersion.V4);
        advanceToSecond(venue, closedSecond + 1);
        assertReports(venue.submitRequests(createBuy(0, "b", 1, 5)), "b 8/8 VENUE_CLOSED");
    }

    private static long parseSecond(String time) {
        return Instant.parse(time).getEpochSecond();
    }

    private void advanceToSecond(int second) {
        advanceToSecond(fixture, second);
    }

    private static void advanceToSecond(MatchingFixture venue, long second) {
        venue.timestampNs = TimeUnit.SECONDS.toNanos(second);
        venue.engine.getControls().advanceTime(venue.timestampNs);
    }

    private static TestRequest createRequest(RequestType type, int sessionId, String requestId, char subscriptionType) {
        return new TestRequest(type, sessionId, "")
                .withOrigClOrdId(requestId)
                .withSide(subscriptionType)
                .withSymbol(type == RequestType.SECURITY_STATUS ? "AAA" : "");
    }

    private static String formatStatus(TestReport report) {
        return report.recipientId() + " " + report.origClOrdId() + " " + report.symbol() + " "
                + report.order().status();
    }
}
