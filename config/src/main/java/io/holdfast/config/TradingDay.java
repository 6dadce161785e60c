package io.holdfast.config;

import io.holdfast.protocol.TradingCalendar;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The trading day ends at {@code closeTime} in {@code timeZone}, on every calendar day. */
public record TradingDay(LocalTime closeTime, ZoneId timeZone) {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final Instant FIRST_OFFSET_TIME = Instant.parse("2015-01-01T00:00:00Z");

    /** Returns the first close after {@code epochNs}, in nanoseconds since the epoch. */
    public long getNextCloseNs(long epochNs) {
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(epochNs), timeZone);
        long closeNs = getCloseNs(date);
        return closeNs > epochNs ? closeNs : getCloseNs(date.plusDays(1));
    }

    /** Returns the first close after {@code epochNs}, then those that are not 24 hours after the one before, then zeros. */
    public long[] listCloseAnchorsNs(long epochNs, int length) {
        long[] anchorsNs = new long[length];
        long closeNs = getNextCloseNs(epochNs);
        anchorsNs[0] = closeNs;
        int count = 1;
        ZoneRules rules = timeZone.getRules();
        ZoneOffsetTransition transition = rules.nextTransition(Instant.EPOCH.plusNanos(closeNs - DAY_NS));
        for (; transition != null && count < length; transition = rules.nextTransition(transition.getInstant())) {
            long transitionNs = ChronoUnit.NANOS.between(Instant.EPOCH, transition.getInstant());
            closeNs = Math.max(closeNs, getNextCloseNs(transitionNs - 2 * DAY_NS));
            while (closeNs < transitionNs + DAY_NS && count < length) {
                long previousNs = closeNs;
                closeNs = getNextCloseNs(previousNs);
                if (closeNs - previousNs != DAY_NS) {
                    anchorsNs[count++] = closeNs;
                }
            }
        }
        return anchorsNs;
    }

    /** Returns the offsets of the time zone for a {@link TradingCalendar}. With two changes a year they cover 90 years. */
    public List<TradingCalendar.UtcOffset> listUtcOffsets() {
        ZoneRules rules = timeZone.getRules();
        Stream<Instant> changes = Stream.iterate(
                        rules.nextTransition(FIRST_OFFSET_TIME),
                        Objects::nonNull,
                        transition -> rules.nextTransition(transition.getInstant()))
                .map(ZoneOffsetTransition::getInstant);
        return Stream.concat(Stream.of(FIRST_OFFSET_TIME), changes)
                .limit(TradingCalendar.MAX_UTC_OFFSET_COUNT)
                .map(time -> new TradingCalendar.UtcOffset(
                        time.getEpochSecond(), rules.getOffset(time).getTotalSeconds()))
                .toList();
    }

    /** Returns the time from the close at {@code closeNs} to noon UTC of its trading date. A change of the UTC offset stays within the date. */
    public int computeDateShiftS(long closeNs) {
        LocalDate date = LocalDate.ofInstant(Instant.EPOCH.plusNanos(closeNs - 1), timeZone);
        return (int) (date.toEpochSecond(LocalTime.NOON, ZoneOffset.UTC) - TimeUnit.NANOSECONDS.toSeconds(closeNs));
    }

    /** Identifies this schedule in the log. It is never 0, which stands for no schedule. The engine reads {@code closeTime} from its low half. */
    public long getFingerprint() {
        return (long) timeZone.getId().hashCode() << Integer.SIZE | (closeTime.toSecondOfDay() + 1);
    }

    private long getCloseNs(LocalDate date) {
        return ChronoUnit.NANOS.between(
                Instant.EPOCH, date.atTime(closeTime).atZone(timeZone).toInstant());
    }
}
