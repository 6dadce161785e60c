package io.holdfast.engine.archive;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.ReportRetention;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The closed days, numbered from 0. In that order each is sealed, archived by a majority, and perhaps removed by an
 * operator. The list is empty before cluster version 3.
 */
public final class ClosedDays {
    /** Version 2 stored the time of the closing entry, which follows a close at midnight on the next date. */
    private static final long VERSION_2_CLOSE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int START_POSITION = 0;
    private static final int CLOSED_COUNT = 1;
    private static final int SEALED_COUNT = 2;
    private static final int ARCHIVED_COUNT = 3;
    private static final int REMOVED_COUNT = 4;
    private static final int COLUMN_COUNT = 5;

    private static final int DAY_CLOSE_TIME_NS = 0;
    private static final int DAY_CLOSE_POSITION = 1;
    private static final int DAY_END_POSITION = 2;
    private static final int DAY_SESSIONS_LENGTH = 3;
    private static final int DAY_SEAL_TIME_NS = 4;
    private static final int DAY_COLUMN_COUNT = 5;

    private final ActiveVersion version;
    private final LongTable header;
    private final LongTable days;

    /** Row 0 has the number of days whose date is committed, and row n + 1 the epoch day of day n. */
    private final LongTable dates;

    /** The epoch day that the fills of a day carry, if an operator has closed it under a schedule, or 0. */
    private final LongTable tradeDates;

    private final SegmentTable segments;
    private final ArchivedSessions sessions;
    private final LongConsumer beforeSeal;

    /** {@code beforeSeal} appends a day's last records to the store, given the position at which the day starts. */
    public ClosedDays(StateMemory memory, SegmentTable segments, ArchivedSessions sessions, LongConsumer beforeSeal) {
        this.version = new ActiveVersion(memory);
        this.header = new LongTable(memory, "archive.header", COLUMN_COUNT);
        this.days = new LongTable(memory, "archive.days", DAY_COLUMN_COUNT);
        this.dates = new LongTable(memory, "archive.dates", 1);
        this.tradeDates = new LongTable(memory, "archive.trade-dates", 1);
        this.segments = segments;
        this.sessions = sessions;
        this.beforeSeal = beforeSeal;
    }

    public int getClosedCount() {
        return (int) header.getValue(0, CLOSED_COUNT);
    }

    public int getSealedCount() {
        return (int) header.getValue(0, SEALED_COUNT);
    }

    public int getArchivedCount() {
        return (int) header.getValue(0, ARCHIVED_COUNT);
    }

    public int getRemovedCount() {
        return (int) header.getValue(0, REMOVED_COUNT);
    }

    public DayId getDayId(int dayNumber) {
        return new DayId(dayNumber, days.getValue(dayNumber, DAY_SEAL_TIME_NS));
    }

    /** Returns the time from which requests belong to the next day, or 0 for a day that has not closed. */
    public long getCloseTimeNs(int dayNumber) {
        return dayNumber < getClosedCount() ? days.getValue(dayNumber, DAY_CLOSE_TIME_NS) : 0;
    }

    /** A close at midnight belongs to the date that it ends. */
    public static LocalDate toTradingDate(long closeTimeNs, ZoneId timeZone) {
        return LocalDate.ofInstant(Instant.EPOCH.plusNanos(closeTimeNs - 1), timeZone);
    }

    public int getDatedCount() {
        return (int) dates.getValue(0, 0);
    }

    /** Tells whether the log is yet to give the closed day its date, as it does from cluster version 4. */
    public boolean needsDate(int dayNumber) {
        return version.isAtLeast(ClusterVersion.V4) && dayNumber >= getDatedCount() && dayNumber < getClosedCount();
    }

    /** Changes nothing unless {@code dayNumber} is the first day that {@link #needsDate}. */
    public void setDate(long dayNumber, int epochDay) {
        if (dayNumber == getDatedCount() && needsDate(getDatedCount())) {
            dates.setValue(dates.addValue(0, 0, 1), 0, epochDay);
        }
    }

    /** Precedes an operator's close, which may come on the evening before {@code epochDay}. */
    public void setOpenDayTradeDate(int epochDay) {
        if (version.isAtLeast(ClusterVersion.V6)) {
            tradeDates.setValue(getClosedCount(), 0, epochDay);
        }
    }

    /** {@code timeZone} matters only until the date is committed. */
    public LocalDate getDate(int dayNumber, ZoneId timeZone) {
        if (dayNumber < getDatedCount()) {
            return LocalDate.ofEpochDay(dates.getValue(dayNumber + 1L, 0));
        }
        long tradeEpochDay = tradeDates.getValue(dayNumber, 0);
        return tradeEpochDay != 0
                ? LocalDate.ofEpochDay(tradeEpochDay)
                : toTradingDate(getCloseTimeNs(dayNumber), timeZone);
    }

    public SealedDay getSealedDay(int dayNumber) {
        return new SealedDay(
                getDayId(dayNumber),
                new PositionRange(getStartPosition(dayNumber), getPosition(dayNumber, DAY_END_POSITION)),
                getPosition(dayNumber - 1, DAY_END_POSITION),
                getPosition(dayNumber, DAY_CLOSE_POSITION),
                days.getValue(dayNumber, DAY_SESSIONS_LENGTH));
    }

    /** Returns the store positions of a closed day, or for {@link #getClosedCount} those of the open day so far. */
    public PositionRange getStoreRange(int dayNumber) {
        long endPosition = dayNumber < getClosedCount() ? getStartPosition(dayNumber + 1) : segments.getEndPosition();
        return new PositionRange(getStartPosition(dayNumber), endPosition);
    }

    /** Returns the store position below which records may be reclaimed. */
    public long getArchivedPosition() {
        return version.isAtLeast(ClusterVersion.V3) ? getStartPosition(getArchivedCount()) : Long.MAX_VALUE;
    }

    /** Lists the days that earlier cluster versions have closed and not yet reclaimed. */
    public void importRetainedDays(ReportRetention retention) {
        header.setValue(0, START_POSITION, segments.getReclaimPosition());
        retention.forEachRetainedDay((closeTimeNs, endPosition) -> {
            addDay(closeTimeNs - VERSION_2_CLOSE_DELAY_NS, endPosition);
            addSeal(endPosition, closeTimeNs);
        });
        if (version.isAtLeast(ClusterVersion.V4)) {
            // Those versions did not record where a close's expiries end, so its range includes the whole next day.
            for (int dayNumber = 0; dayNumber < getClosedCount(); dayNumber++) {
                days.setValue(
                        dayNumber,
                        DAY_END_POSITION,
                        getStoreRange(dayNumber + 1).end());
            }
        }
    }

    public void closeDay(long closeTimeNs, long timestampNs) {
        if (version.isAtLeast(ClusterVersion.V3)) {
            sealDays(getClosedCount(), timestampNs);
            addDay(closeTimeNs, segments.getEndPosition());
        }
    }

    /** Only the last closed day can be unsealed. */
    public void sealDays(int dayCount, long timestampNs) {
        if (dayCount == getClosedCount() && getSealedCount() < dayCount) {
            beforeSeal.accept(getStartPosition(dayCount - 1));
            addSeal(segments.getEndPosition(), timestampNs);
        }
    }

    public void raiseArchivedCount(int dayCount) {
        header.raiseValue(0, ARCHIVED_COUNT, Math.min(dayCount, getSealedCount()));
    }

    public CommandOutcome removeDays(int dayCount) {
        if (dayCount > getArchivedCount()) {
            return CommandOutcome.CONFLICT;
        }
        header.raiseValue(0, REMOVED_COUNT, dayCount);
        return CommandOutcome.OK;
    }

    private void addDay(long closeTimeNs, long closePosition) {
        long dayNumber = header.addValue(0, CLOSED_COUNT, 1) - 1;
        days.setValue(dayNumber, DAY_CLOSE_TIME_NS, closeTimeNs);
        days.setValue(dayNumber, DAY_CLOSE_POSITION, closePosition);
    }

    private void addSeal(long endPosition, long timestampNs) {
        long dayNumber = header.addValue(0, SEALED_COUNT, 1) - 1;
        days.setValue(dayNumber, DAY_SEAL_TIME_NS, timestampNs);
        days.setValue(dayNumber, DAY_END_POSITION, endPosition);
        days.setValue(dayNumber, DAY_SESSIONS_LENGTH, sessions.getLength());
    }

    private long getStartPosition(int dayNumber) {
        return getPosition(dayNumber - 1, DAY_CLOSE_POSITION);
    }

    private long getPosition(int dayNumber, int column) {
        return dayNumber < 0 ? header.getValue(0, START_POSITION) : days.getValue(dayNumber, column);
    }
}
