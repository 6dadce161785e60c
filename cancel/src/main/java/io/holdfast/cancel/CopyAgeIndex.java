package io.holdfast.cancel;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Tells how long the requests of a byte stream have been held, by the monotonic clock. */
public final class CopyAgeIndex {
    /** The age of what an earlier process has left. It exceeds every wait for an outage's cancels. */
    public static final long MAX_AGE_NS = TimeUnit.DAYS.toNanos(1);

    /** Earlier ranges get the age of the oldest one that is kept. */
    private static final int MAX_RANGE_COUNT = 8192;

    /** By the end position of a range. The values ascend too. */
    private final TreeMap<Long, Long> holdTimesNs = new TreeMap<>();

    /** An earlier process has left the requests up to {@code endPosition}. */
    public CopyAgeIndex(long endPosition, long nowNs) {
        addRange(endPosition, nowNs - MAX_AGE_NS);
    }

    /** The requests from the end of the previous range up to {@code endPosition} have been held since {@code holdTimeNs}. */
    public void addRange(long endPosition, long holdTimeNs) {
        while (!holdTimesNs.isEmpty() && holdTimesNs.lastEntry().getValue() - holdTimeNs >= 0) {
            holdTimesNs.pollLastEntry();
        }
        holdTimesNs.put(endPosition, holdTimeNs);
        if (holdTimesNs.size() > MAX_RANGE_COUNT) {
            holdTimesNs.pollFirstEntry();
        }
    }

    /** Returns the age of the oldest request at or after {@code position}, or 0 if there is none. */
    public long getAgeNs(long position, long nowNs) {
        Map.Entry<Long, Long> range = holdTimesNs.higherEntry(position);
        return range == null ? 0 : nowNs - range.getValue();
    }

    public void clearRanges() {
        holdTimesNs.clear();
    }
}
