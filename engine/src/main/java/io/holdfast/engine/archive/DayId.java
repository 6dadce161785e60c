package io.holdfast.engine.archive;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Comparator;

/** Identifies a closed day. After a restore, another day can get the same {@code dayNumber}. */
public record DayId(int dayNumber, long closeTimeNs) implements Comparable<DayId> {
    private static final Comparator<DayId> ORDER =
            Comparator.comparingInt(DayId::dayNumber).thenComparingLong(DayId::closeTimeNs);

    /** Returns the trading date. A close at midnight belongs to the date that it ends. */
    public LocalDate getDate(ZoneId timeZone) {
        return LocalDate.ofInstant(Instant.EPOCH.plusNanos(closeTimeNs - 1), timeZone);
    }

    @Override
    public int compareTo(DayId other) {
        return ORDER.compare(this, other);
    }
}
