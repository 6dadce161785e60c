package io.holdfast.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradeDateTest {
    @ParameterizedTest
    @CsvSource({
        "17:30, Europe/Oslo",
        "00:00, Europe/London",
        "00:30, America/New_York",
        "23:30, Pacific/Kiritimati",
        "00:00, Pacific/Pago_Pago"
    })
    void oneShiftGivesTheDateOfEveryCloseOfAYear(LocalTime closeTime, ZoneId timeZone) {
        TradingDay tradingDay = new TradingDay(closeTime, timeZone);
        long closeNs = tradingDay.getNextCloseNs(
                TimeUnit.SECONDS.toNanos(Instant.parse("2027-01-01T00:00:00Z").getEpochSecond()));
        int shiftS = tradingDay.computeDateShiftS(closeNs);

        for (int dayCount = 0; dayCount < 366; dayCount++, closeNs = tradingDay.getNextCloseNs(closeNs)) {
            Instant close = Instant.EPOCH.plusNanos(closeNs);
            assertThat(LocalDate.ofInstant(close.plusSeconds(shiftS), ZoneOffset.UTC))
                    .isEqualTo(LocalDate.ofInstant(close.minusNanos(1), timeZone));
        }
    }
}
