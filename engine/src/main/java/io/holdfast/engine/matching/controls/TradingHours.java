package io.holdfast.engine.matching.controls;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.TradingCalendar;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The calendar, and whether the venue is open at the time of the current entry. Without a calendar it always is. */
public final class TradingHours {
    private static final int IS_CLOSED = 0;
    private static final int CALENDAR_LENGTH = 4;

    /** A DefineCalendar. */
    private static final int CALENDAR = 8;

    // The columns of earlyClose.
    private static final int AUCTION_START_NS = 0;
    private static final int AUCTION_END_NS = 1;

    /** Too few for a weekly close that a change of the UTC offset skips. */
    private static final int VERSION_3_SEARCHED_DAY_COUNT = 10;

    private final ActiveVersion version;
    private final PagedRegion region;

    /** The end of the phase that the subscribers were last told of. */
    private final LongTable phaseEnd;
    /** The closing auction whose random end has come, so that the rest of its scheduled time is closed. */
    private final LongTable earlyClose;

    /** One cell, which keeps the venue closed while it is not 0. */
    private final LongTable dataLossTime;

    /** Of the latest of several forced recoveries in one suspension. */
    private final LongTable latestDataLossTime;

    /** One cell: the scheduled close that has passed and waits for an uncross, or 0. */
    private final LongTable deferredClose;

    /** A copy of that cell, because every order tests it. */
    private long deferredCloseNs;

    private @Nullable TradingCalendar calendar;
    private boolean isOpen;

    /** Is set before the commands of each entry, so no snapshot needs it. */
    private int tradeEpochDay;

    // The log times for which isOpen is known to hold. After a restore there are none.
    private long checkedNs = Long.MIN_VALUE;
    private long nextChangeNs = TradingCalendar.NEVER;
    private boolean wasCheckedUnderVersion4;

    public TradingHours(StateMemory memory) {
        version = new ActiveVersion(memory);
        region = memory.getRegion("matching.calendar");
        phaseEnd = new LongTable(memory, "matching.calendar.phaseEnd", 1);
        earlyClose = new LongTable(memory, "matching.calendar.earlyClose", 2);
        dataLossTime = new LongTable(memory, "matching.dataLossTime", 1);
        latestDataLossTime = new LongTable(memory, "matching.latestDataLossTime", 1);
        deferredClose = new LongTable(memory, "matching.calendar.deferredClose", 1);
        deferredCloseNs = deferredClose.getValue(0, 0);
        updateOpenState();
        if (region.getInt(CALENDAR_LENGTH) != 0) {
            loadCalendar();
        }
        if (isOpen && phaseEnd.getValue(0, 0) == TradingCalendar.NEVER) {
            // The replicas that keep running do not search again, so a later search must not find an end here.
            nextChangeNs = TradingCalendar.NEVER;
        }
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Returns the time from which {@link #advanceTime} has work: the next open or close, or any time after a restore. */
    public long getNextChangeNs() {
        return nextChangeNs;
    }

    /** Returns the time at which the calendar opens the venue, or 0 while it has it open. */
    public long getNextOpenNs() {
        return region.getInt(IS_CLOSED) == 0 ? 0 : phaseEnd.getValue(0, 0);
    }

    /** Returns the time nearest to {@code timeNs} that is within the present opening hours, or the next ones while the venue is closed. */
    public long confineToHours(long timeNs) {
        long openNs = getNextOpenNs();
        if (calendar == null) {
            return timeNs;
        }
        if (openNs == 0) {
            return Math.min(timeNs, phaseEnd.getValue(0, 0));
        }
        return openNs == TradingCalendar.NEVER
                ? openNs
                : Math.clamp(timeNs, openNs, calendar.findPhase(openNs).endNs());
    }

    /** No order is accepted meanwhile, because it would join the day that has ended. */
    public boolean isCloseDeferred() {
        return deferredCloseNs != 0;
    }

    public long getDeferredCloseNs() {
        return deferredCloseNs;
    }

    public void setDeferredCloseNs(long closeNs) {
        if (closeNs != deferredCloseNs) {
            deferredCloseNs = closeNs;
            deferredClose.setValue(0, 0, closeNs);
        }
    }

    /** Returns the trading date of the open day. */
    public int getTradeEpochDay() {
        return tradeEpochDay;
    }

    public void setTradeEpochDay(int epochDay) {
        tradeEpochDay = epochDay;
    }

    public @Nullable TradingCalendar getCalendar() {
        return calendar;
    }

    /** Stores a DefineCalendar, which takes effect in the next {@link #advanceTime}. */
    public void defineCalendar(DirectBuffer buffer, int offset, int length) {
        region.putInt(CALENDAR_LENGTH, length);
        region.putBytes(CALENDAR, buffer, offset, length);
        loadCalendar();
    }

    /** Returns whether the venue has opened or closed, or will do so at another time than before. The log time may also step back. */
    public boolean advanceTime(long timestampNs) {
        boolean isVersion4 = version.isAtLeast(ClusterVersion.V4);
        if (calendar == null
                || (timestampNs >= checkedNs && timestampNs < nextChangeNs && wasCheckedUnderVersion4 == isVersion4)) {
            return false;
        }
        TradingCalendar.Phase phase = isVersion4
                ? calendar.findPhase(timestampNs)
                : calendar.findPhase(timestampNs, VERSION_3_SEARCHED_DAY_COUNT);
        if (timestampNs < earlyClose.getValue(0, AUCTION_START_NS)) {
            setEarlyClose(0, 0);
        } else if (phase.isOpen() && phase.endNs() == earlyClose.getValue(0, AUCTION_END_NS)) {
            phase = calendar.findPhase(phase.endNs());
        }
        wasCheckedUnderVersion4 = isVersion4;
        checkedNs = timestampNs;
        nextChangeNs = phase.endNs();
        boolean hasSameEnd = phaseEnd.getValue(0, 0) == nextChangeNs;
        phaseEnd.setValue(0, 0, nextChangeNs);
        region.putInt(IS_CLOSED, phase.isOpen() ? 0 : 1);
        return updateOpenState() || !hasSameEnd;
    }

    /** Takes effect in the next {@link #advanceTime}. A step of the clock to before the auction undoes it. */
    public void closeEarly(long auctionStartNs, long auctionEndNs) {
        setEarlyClose(auctionStartNs, auctionEndNs);
        nextChangeNs = calendar == null ? nextChangeNs : Long.MIN_VALUE;
    }

    public long getDataLossTimeNs() {
        return dataLossTime.getValue(0, 0);
    }

    /** Returns whether the venue has opened or closed. */
    public boolean setDataLossTimeNs(long timeNs) {
        dataLossTime.setValue(0, 0, timeNs);
        return updateOpenState();
    }

    public long getLatestDataLossTimeNs() {
        return Math.max(getDataLossTimeNs(), latestDataLossTime.getValue(0, 0));
    }

    public void setLatestDataLossTimeNs(long timeNs) {
        latestDataLossTime.setValue(0, 0, timeNs);
    }

    private void setEarlyClose(long auctionStartNs, long auctionEndNs) {
        earlyClose.setValue(0, AUCTION_START_NS, auctionStartNs);
        earlyClose.setValue(0, AUCTION_END_NS, auctionEndNs);
    }

    private boolean updateOpenState() {
        boolean wasOpen = isOpen;
        isOpen = region.getInt(IS_CLOSED) == 0 && getDataLossTimeNs() == 0;
        return isOpen != wasOpen;
    }

    private void loadCalendar() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[region.getInt(CALENDAR_LENGTH)]);
        region.getBytes(CALENDAR, message, 0, message.capacity());
        calendar = TradingCalendar.decodeMessage(message, 0);
        nextChangeNs = Long.MIN_VALUE;
    }
}
