package io.holdfast.engine.archive;

import java.util.Comparator;

/** Identifies a closed day. After a restore, another day can get the same {@code dayNumber} and close time, but no later {@code sealTimeNs} repeats an earlier one. */
public record DayId(int dayNumber, long sealTimeNs) implements Comparable<DayId> {
    private static final Comparator<DayId> ORDER =
            Comparator.comparingInt(DayId::dayNumber).thenComparingLong(DayId::sealTimeNs);

    @Override
    public int compareTo(DayId other) {
        return ORDER.compare(this, other);
    }
}
