package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.UncrossAuctionsEncoder;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue is open from 08:00 to 17:00, with an auction in the first and in the last hour. The day closes at 17:00 too. */
class CloseAfterAuctionTest {
    private static final int SECONDS_PER_HOUR = 3600;
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final long MIDNIGHT_NS = Math.ceilDiv(EngineFixture.getTimestampNs(1), DAY_NS) * DAY_NS;
    private static final LocalDate DATE = LocalDate.ofEpochDay(MIDNIGHT_NS / DAY_NS);

    private final EngineFixture fixture = new EngineFixture(150);
    private final TestSession buyer = fixture.addSession("BUYER");
    private final TestSession seller = fixture.addSession("SELLER");

    @BeforeEach
    void enterOrdersInClosingAuction() {
        setHour(16);
        fixture.applyCommands(encodeSchedule(17), encodeCalendar(8));
        buyer.logOn(EngineFixture.PRIMARY);
        seller.logOn(EngineFixture.PRIMARY);
        buyer.sendOrders(2, TestSession.BUY, 10);
        seller.sendOrders(1, TestSession.SELL, 10);
    }

    /** Hour 32 follows an outage, and is in the next opening auction. */
    @ParameterizedTest
    @ValueSource(ints = {17, 32})
    void dayClosesAfterTheDueUncross(int hour) {
        setHour(hour);
        fixture.applyCommands(TestMessages.encodeCloseDay(MIDNIGHT_NS + TimeUnit.HOURS.toNanos(17)));
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        fixture.applyCommands(encodeCalendar(7), encodeSchedule(18));
        fixture.applyCommands(encodeCalendar(8));
        buyer.sendOrders(1, TestSession.BUY, 10);
        assertThat(fixture.engine.getArchive().getDays().getClosedCount()).isZero();

        fixture.applyCommands(encodeUncross());
        fixture.applyCommands(TestMessages.encodeTick());
        fixture.runTicks();

        assertThat(listExecTypes(buyer)).containsExactly('0', '0', '8', 'F', 'C');
        assertThat(fixture.engine.getArchive().getDays().getDate(0, ZoneOffset.UTC))
                .isEqualTo(DATE);
        assertThat(fixture.engine.getVenue().getDayCloser().getDayStartNs())
                .isGreaterThan(EngineFixture.getTimestampNs(1) + fixture.timeOffsetNs);
        assertThat(fixture.engine.getVenue().getNextAuctionEndNs())
                .isEqualTo(hour == 17 ? Long.MAX_VALUE : MIDNIGHT_NS + TimeUnit.HOURS.toNanos(33));
    }

    @Test
    void operatorsCloseIsRefusedWhileAnUncrossIsDue() {
        fixture.applyCommands(encodeSchedule(20));
        setHour(17);

        assertThat(fixture.applyOperatorCommand(TestMessages.encodeCloseDay(0))).isEqualTo(CommandOutcome.CONFLICT);
        fixture.applyCommands(encodeUncross());
        assertThat(fixture.applyOperatorCommand(TestMessages.encodeCloseDay(0))).isEqualTo(CommandOutcome.OK);
        fixture.runTicks();
        assertThat(listExecTypes(buyer)).containsExactly('0', '0', 'F', 'C');
    }

    @Test
    void operatorsCloseInTheEveningHasTheDateOfItsFills() {
        setHour(20);
        fixture.applyCommands(encodeUncross());
        fixture.applyCommands(TestMessages.encodeTick());

        fixture.applyOperatorCommand(TestMessages.encodeCloseDay(0));

        assertThat(fixture.engine.getArchive().getDays().getDate(1, ZoneOffset.UTC))
                .isEqualTo(DATE.plusDays(1));
    }

    private void setHour(int hour) {
        fixture.timeOffsetNs = MIDNIGHT_NS + TimeUnit.HOURS.toNanos(hour) - EngineFixture.getTimestampNs(0);
    }

    private static List<Character> listExecTypes(TestSession session) {
        return session.getReports().stream()
                .map(report -> (char) new ReportDecoder()
                        .wrapAndApplyHeader(new UnsafeBuffer(report), 0, new MessageHeaderDecoder())
                        .execType())
                .toList();
    }

    private static byte[] encodeSchedule(int closeHour) {
        return TestMessages.encodeMessage(buffer -> new DefineVenueEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sequenceLease(EngineFixture.LEASE)
                .scheduleFingerprint((long) closeHour * SECONDS_PER_HOUR + 1)
                .closeAnchorsNs(0, MIDNIGHT_NS + TimeUnit.HOURS.toNanos(closeHour))
                .limit());
    }

    private static byte[] encodeCalendar(int openHour) {
        List<Integer> days =
                Arrays.stream(DayOfWeek.values()).map(TradingCalendar::toDay).toList();
        TradingCalendar calendar = new TradingCalendar(
                days.stream()
                        .map(day -> new TradingCalendar.Period(day, openHour * SECONDS_PER_HOUR, 17 * SECONDS_PER_HOUR))
                        .toList(),
                List.of(),
                days.stream()
                        .flatMap(day -> Stream.of(openHour, 16)
                                .map(hour -> new TradingCalendar.Auction(
                                        day, hour * SECONDS_PER_HOUR, (hour + 1) * SECONDS_PER_HOUR, 0)))
                        .toList());
        return TestMessages.encodeMessage(buffer -> calendar.encodeCommand(buffer, 0));
    }

    private static byte[] encodeUncross() {
        return TestMessages.encodeMessage(buffer -> new UncrossAuctionsEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .limit());
    }
}
