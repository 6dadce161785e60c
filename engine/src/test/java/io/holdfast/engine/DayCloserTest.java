package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayCloserTest {
    /** The venue closes at 18:00 UTC, and the next close is that of 2030-01-31. */
    @ParameterizedTest
    @CsvSource({
        "2030-01-30T23:59:00Z, 2030-01-30",
        "2030-01-31T00:01:00Z, 2030-01-31",
        "2030-01-31T17:00:00Z, 2030-01-31"
    })
    void operatorsCloseEndsNoFutureDate(Instant closeTime, LocalDate expectedDate) {
        StateMemory memory = StateMemory.onHeap(4096);
        ActiveVersion version = new ActiveVersion(memory);
        version.raiseVersion(ClusterVersion.V5);
        VenueState venue = new VenueState(memory);
        long lastCloseNs = toEpochNs(Instant.parse("2030-01-30T18:00:00Z"));
        venue.setScheduleFingerprint(LocalTime.of(18, 0).toSecondOfDay() + 1);
        venue.setCloseAnchorNs(0, lastCloseNs);
        venue.setLastDayCloseTimeNs(lastCloseNs);
        List<LocalDate> endedDates = new ArrayList<>();

        new DayCloser(venue, version, (_, _, epochDay) -> endedDates.add(LocalDate.ofEpochDay(epochDay)))
                .closeDay(/* scheduledTimeNs= */ 0, toEpochNs(closeTime));

        assertThat(endedDates).containsExactly(expectedDate);
    }

    private static long toEpochNs(Instant time) {
        return TimeUnit.MILLISECONDS.toNanos(time.toEpochMilli());
    }
}
