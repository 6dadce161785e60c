package io.holdfast.engine.archive;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.function.LongToIntFunction;

/** From cluster version 6, adds an ArchivedDataLoss for each day that overlaps the interval of the latest forced recovery. */
public final class LossMarker {
    private static final int START_TIME_NS = 0;
    private static final int END_TIME_NS = 1;
    private static final int COLUMN_COUNT = 2;

    private final ActiveVersion version;
    private final LongTable interval;
    private final ClosedDays days;
    private final ArchivedSessions sessions;
    private final LongToIntFunction toTradeEpochDay;

    /** {@code toTradeEpochDay} returns the date that a close of the open day at a given time would have. */
    public LossMarker(
            StateMemory memory, ClosedDays days, ArchivedSessions sessions, LongToIntFunction toTradeEpochDay) {
        this.version = new ActiveVersion(memory);
        this.interval = new LongTable(memory, "archive.data-loss", COLUMN_COUNT);
        this.days = days;
        this.sessions = sessions;
        this.toTradeEpochDay = toTradeEpochDay;
    }

    /** The file of a sealed day cannot change any more. */
    public void recordLoss(long startTimeNs, long endTimeNs) {
        if (!version.isAtLeast(ClusterVersion.V6)) {
            return;
        }
        interval.setValue(0, START_TIME_NS, startTimeNs);
        interval.setValue(0, END_TIME_NS, endTimeNs);
        for (int dayNumber = days.getSealedCount(); dayNumber <= days.getClosedCount(); dayNumber++) {
            if (dayNumber == days.getClosedCount() || days.getCloseTimeNs(dayNumber) > startTimeNs) {
                markDay(dayNumber);
            }
        }
    }

    /** A close that was missed during the loss starts another day that overlaps it. */
    public void onDayClosed(long closeTimeNs) {
        if (closeTimeNs < interval.getValue(0, END_TIME_NS)) {
            markDay(days.getClosedCount());
        }
    }

    private void markDay(int dayNumber) {
        long startTimeNs = interval.getValue(0, START_TIME_NS);
        sessions.addDataLoss(
                dayNumber, startTimeNs, interval.getValue(0, END_TIME_NS), toTradeEpochDay.applyAsInt(startTimeNs));
    }
}
