package io.holdfast.config;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;

/** The trading day ends at {@code closeTime} in {@code timeZone}, on every calendar day. */
public record TradingDay(LocalTime closeTime, ZoneId timeZone) {
    /** Returns the first close after {@code epochNs}, in nanoseconds since the epoch. */
    public long getNextCloseNs(long epochNs) {
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(epochNs), timeZone);
        long closeNs = getCloseNs(date);
        return closeNs > epochNs ? closeNs : getCloseNs(date.plusDays(1));
    }

    /** Identifies this schedule in the log. It is never 0, which stands for no schedule. */
    public long getFingerprint() {
        return (long) timeZone.getId().hashCode() << Integer.SIZE | (closeTime.toSecondOfDay() + 1);
    }

    private long getCloseNs(LocalDate date) {
        return ChronoUnit.NANOS.between(
                Instant.EPOCH, date.atTime(closeTime).atZone(timeZone).toInstant());
    }
}
