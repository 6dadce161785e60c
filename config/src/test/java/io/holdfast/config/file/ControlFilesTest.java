package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.PriceBand;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.TradingDay;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControlFilesTest {
    private static final TradingDay LONDON = new TradingDay(LocalTime.of(17, 30), ZoneId.of("Europe/London"));
    private static final String CALENDAR = """
            days,hours,description
            Mon-Fri,08:00-12:00 12:30-16:30,
            2027-03-26,closed,Good Friday
            2027-03-29,closed,Easter Monday
            2027-12-24,08:00-12:00,Christmas Eve
            """;

    private final Path file;

    ControlFilesTest(@TempDir Path directory) {
        file = directory.resolve("file.csv");
    }

    @ParameterizedTest
    @CsvSource({
        "2027-03-25T07:59:59.999Z, false, 2027-03-25T08:00:00Z",
        "2027-03-25T08:00:00Z, true, 2027-03-25T12:00:00Z",
        "2027-03-25T12:00:00Z, false, 2027-03-25T12:30:00Z",
        "2027-03-25T16:30:00Z, false, 2027-03-30T07:00:00Z",
        "2027-12-24T12:00:00Z, false, 2027-12-27T08:00:00Z",
        "2090-07-01T09:00:00Z, false, 2090-07-03T07:00:00Z"
    })
    void calendarFollowsWeekendsHolidaysAndDaylightSavingTime(Instant time, boolean isOpen, Instant end)
            throws IOException {
        assertThat(readCalendar(CALENDAR).findPhase(toNanos(time)))
                .isEqualTo(new TradingCalendar.Phase(isOpen, toNanos(end)));
    }

    @Test
    void adjacentPeriodsAreOnePhase() throws IOException {
        long sundayNs = toNanos(Instant.parse("2027-10-24T23:00:00Z"));
        assertThat(readCalendar("days,hours\nSun-Sat,00:00-17:30 17:30-24:00").findPhase(sundayNs))
                .isEqualTo(new TradingCalendar.Phase(true, TradingCalendar.NEVER));
        assertThat(readCalendar("days,hours\nSun,22:00-24:00\nMon,00:00-02:00")
                        .findPhase(sundayNs - 1)
                        .endNs())
                .isEqualTo(toNanos(Instant.parse("2027-10-25T01:00:00Z")));
    }

    @Test
    void otherSpellingAndOrderGiveTheSameCalendar() throws IOException {
        assertThat(
                        readCalendar(
                                "\uFEFFHours,DAYS\r\nCLOSED,2027-03-29\r\n\r\n12:30 - 16:30  8:00-12:00:00, monday - FRI\r\nclosed,2027-03-26\r\n8:00-12:00,2027-12-24"))
                .isEqualTo(readCalendar(CALENDAR));
    }

    @Test
    void auctionsFollowTheDatesRowAndSurviveTheLog() throws IOException {
        TradingCalendar calendar = readCalendar(
                "days,hours,auctions,random_end_seconds\nMon-Fri,07:50-16:35,16:30-16:35 07:50-08:00,30\n2027-01-05,08:00-12:00,,");
        UnsafeBuffer row = new UnsafeBuffer(new byte[Messages.MAX_ROW_LENGTH]);
        calendar.encodeCommand(row, 0);

        TradingCalendar.AuctionWindow window = calendar.findAuction(toNanos(Instant.parse("2027-01-04T20:00:00Z")))
                .orElseThrow();

        assertThat(TradingCalendar.decodeMessage(row, 0)).isEqualTo(calendar);
        assertThat(Instant.EPOCH.plusNanos(window.startNs()).toString()).startsWith("2027-01-06T");
        assertThat(Duration.ofNanos(window.earliestEndNs() - window.startNs())).hasSeconds(570);
    }

    @ParameterizedTest
    @CsvSource({
        "07:00-08:10, 0, is not within one period",
        "08:00-08:10 08:10-08:20, 0, does not start after",
        "08:00-08:01, 60, is not longer than",
        "17:20-17:30, 0, ends less than 5 s before close_time"
    })
    void invalidAuctionIsNamed(String auctions, int randomSeconds, String cause) {
        assertThatThrownBy(() -> readCalendar(
                        "days,hours,auctions,random_end_seconds\nMon,08:00-17:30," + auctions + "," + randomSeconds))
                .hasMessageStartingWith(file + ":2: the auction")
                .hasMessageContaining(cause);
    }

    @Test
    void longestCalendarFitsInOneRowOfChangeSet() throws IOException {
        String text = LocalDate.of(2027, 1, 1)
                .datesUntil(TradingCalendar.MAX_DATE)
                .limit(TradingCalendar.MAX_PERIOD_COUNT)
                .map(date -> date + ",closed\n")
                .collect(Collectors.joining("", "days,hours\n", ""));
        UnsafeBuffer row = new UnsafeBuffer(new byte[2 * Messages.MAX_ROW_LENGTH]);

        assertThat(readCalendar(text).encodeCommand(row, 0)).isLessThanOrEqualTo(Messages.MAX_ROW_LENGTH);
        assertThat(TradingCalendar.decodeMessage(row, 0)).isEqualTo(readCalendar(text));
        assertThatThrownBy(() -> readCalendar(text + "Mon,closed")).hasMessageContaining(":202: the calendar exceeds");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Fri-Sun,09:00-10:00             | the days overlap those of line 2 on Fri
            2027-03-26,09:00-10:00          | days '2027-03-26' is already on line 3
            Sat,09:00-11:00 10:59-12:00     | the hours 09:00-11:00 and 10:59-12:00 overlap
            Sat,09:00-18:00                 | the hours 09:00-18:00 overlap close_time 17:30
            Sat,10:00-09:00                 | hours is '10:00-09:00'
            Sat,09:00-25:00                 | hours is '09:00-25:00'
            Sat,                            | hours has no value
            2027-02-30,closed               | days is '2027-02-30'
            03/04/2027,closed               | days is '03/04/2027'
            2100-01-01,closed               | days is '2100-01-01'
            """)
    void invalidCalendarRowIsNamed(String row, String cause) {
        assertThatThrownBy(() -> readCalendar(CALENDAR + row)).hasMessageStartingWith(file + ":6: " + cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,10        | band_percent is '0'
            -5,10       | band_percent is '-5'
            0.001,10    | band_percent is '0.001'
            101,10      | band_percent is '101'
            5,          | reference_price has no value
            5,1000001   | reference_price is '1000001'
            """)
    void invalidBandIsNamed(String cells, String cause) throws IOException {
        Files.writeString(file, "symbol,tick_size,lot_size,band_percent,reference_price\nABC,0.01,1," + cells);
        assertThatThrownBy(() -> InstrumentsFile.readInstruments(file)).hasMessageStartingWith(file + ":2: " + cause);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1250})
    void bandAndIdentifiersSurviveFileAndMessage(int basisPoints) {
        InstrumentDefinition instrument = new InstrumentDefinition("ABC", 1, 1)
                .withBand(new PriceBand(basisPoints, 12_345))
                .withIdentifiers(new InstrumentIdentifiers("GB00B03MLX29", "GBP", "XLON"));
        InstrumentsFile.writeInstruments(file, List.of(instrument));
        UnsafeBuffer message = new UnsafeBuffer(new byte[InstrumentDefinition.MAX_ENCODED_LENGTH]);
        InstrumentsFile.readInstruments(file).getFirst().encodeCommand(message, 0);
        assertThat(InstrumentDefinition.decodeMessage(message, 0)).isEqualTo(instrument);
    }

    @Test
    void firmInOtherLetterCaseIsNamed() throws IOException {
        PasswordHash hash = PasswordHash.hashPassword("password", new SecureRandom());
        List<SessionDefinition> sessions =
                List.of(new SessionDefinition("A", "V", "ACME", hash), new SessionDefinition("B", "V", "Acme", hash));
        SessionsFile.writeSessions(file, sessions);
        assertThatThrownBy(() -> SessionsFile.readSessions(file))
                .hasMessage(file + ":3: firm 'Acme' differs only in letter case from 'ACME' on line 2");

        Files.writeString(file, "firm,max_open_notional\nacme,5");
        assertThatThrownBy(() -> FirmsFile.readFirms(file, sessions))
                .hasMessageStartingWith(file + ":2: firm is 'acme'");
    }

    private TradingCalendar readCalendar(String text) throws IOException {
        return CalendarFile.readCalendar(Files.writeString(file, text), LONDON);
    }

    private static long toNanos(Instant time) {
        return ChronoUnit.NANOS.between(Instant.EPOCH, time);
    }
}
