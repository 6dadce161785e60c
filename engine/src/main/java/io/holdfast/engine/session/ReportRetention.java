package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongLongConsumer;

/**
 * Decides which closed days a close reclaims: those that ended at least the retention time ago. The closing day always
 * stays, because a report that was written to a socket may never have been read.
 */
public final class ReportRetention {
    /** Applies until the log sets a value, so changing it needs a new cluster version. */
    private static final long INITIAL_RETENTION_NS = TimeUnit.DAYS.toNanos(4);

    private static final int IS_RETENTION_SET = 0;
    private static final int RETENTION_NS = 1;
    private static final int FIRST_RETAINED_DAY = 2;
    private static final int CLOSED_DAY_COUNT = 3;
    private static final int COLUMN_COUNT = 4;

    private static final int DAY_CLOSE_TIME_NS = 0;
    private static final int DAY_END_POSITION = 1;
    private static final int DAY_COLUMN_COUNT = 2;

    /** The header's row for the last day that version 1 closed, with the columns of a day. Earlier releases ignore it. */
    private static final int VERSION_1_DAY_ROW = 1;

    private final ActiveVersion version;
    private final LongTable header;
    private final LongTable closedDays;
    private final SegmentTable segments;

    ReportRetention(StateMemory memory, SegmentTable segments) {
        this.version = new ActiveVersion(memory);
        this.header = new LongTable(memory, "retention", COLUMN_COUNT);
        this.closedDays = new LongTable(memory, "retention.closed-days", DAY_COLUMN_COUNT);
        this.segments = segments;
    }

    public long getRetentionNs() {
        return header.getFlag(0, IS_RETENTION_SET) ? header.getValue(0, RETENTION_NS) : INITIAL_RETENTION_NS;
    }

    /** Takes effect at the next close. A negative value, as a version 1 command decodes to, changes nothing. */
    public void setRetentionNs(long retentionNs) {
        if (retentionNs >= 0) {
            header.setFlag(0, IS_RETENTION_SET, true);
            header.setValue(0, RETENTION_NS, retentionNs);
        }
    }

    /** Records a close at {@code timestampNs}, and returns the store position below which reports have expired. */
    long closeDay(long timestampNs) {
        if (!version.isAtLeast(ClusterVersion.V2)) {
            return segments.getDayStartPosition();
        }
        long closingDay = header.addValue(0, CLOSED_DAY_COUNT, 1) - 1;
        closedDays.setValue(closingDay, DAY_CLOSE_TIME_NS, timestampNs);
        closedDays.setValue(closingDay, DAY_END_POSITION, segments.getEndPosition());
        long day = header.getValue(0, FIRST_RETAINED_DAY);
        while (day < closingDay && timestampNs - closedDays.getValue(day, DAY_CLOSE_TIME_NS) >= getRetentionNs()) {
            day++;
        }
        header.setValue(0, FIRST_RETAINED_DAY, day);
        return getExpiredPosition();
    }

    /** Returns the position of the first close after {@code position}, or {@code Long.MAX_VALUE} in the open day. */
    long findDayEndPosition(long position) {
        long endPosition = Long.MAX_VALUE;
        for (long day = header.getValue(0, CLOSED_DAY_COUNT) - 1;
                day >= 0 && closedDays.getValue(day, DAY_END_POSITION) > position;
                day--) {
            endPosition = closedDays.getValue(day, DAY_END_POSITION);
        }
        return endPosition;
    }

    long getExpiredPosition() {
        long day = header.getValue(0, FIRST_RETAINED_DAY);
        return day == 0 ? 0 : closedDays.getValue(day - 1, DAY_END_POSITION);
    }

    /** Notes the last close if version 1, which lists none, has applied it. A later close or schedule would overwrite its trace. */
    public void markVersion1Day(long lastCloseTimeNs) {
        if (header.getValue(0, CLOSED_DAY_COUNT) == 0
                && segments.getDayStartPosition() > header.getValue(VERSION_1_DAY_ROW, DAY_END_POSITION)) {
            header.setValue(VERSION_1_DAY_ROW, DAY_CLOSE_TIME_NS, lastCloseTimeNs);
            header.setValue(VERSION_1_DAY_ROW, DAY_END_POSITION, segments.getDayStartPosition());
        }
    }

    /** Passes on the close time and the end position of each closed day that has not expired. */
    public void forEachRetainedDay(LongLongConsumer consumer) {
        long version1EndPosition = header.getValue(VERSION_1_DAY_ROW, DAY_END_POSITION);
        if (version.isAtLeast(ClusterVersion.V4) && version1EndPosition > segments.getReclaimPosition()) {
            consumer.accept(header.getValue(VERSION_1_DAY_ROW, DAY_CLOSE_TIME_NS), version1EndPosition);
        }
        for (long day = header.getValue(0, FIRST_RETAINED_DAY); day < header.getValue(0, CLOSED_DAY_COUNT); day++) {
            consumer.accept(closedDays.getValue(day, DAY_CLOSE_TIME_NS), closedDays.getValue(day, DAY_END_POSITION));
        }
    }
}
