package io.holdfast.matcher.log;

import org.agrona.collections.LongArrayQueue;

/**
 * Paces a leader's entries below the rate of its quorum's engines while those lag, so that a successor has little to apply. It never
 * stops the log: a lag that is already long drains while trading goes on. See journal/bugs/bug-176-lagging-followers.md.
 */
final class QuorumLagThrottle {
    private static final long MAX_LAG_NS = 200_000_000;

    /** The rest of the quorum's rate shortens its lag. */
    private static final double RATE_FACTOR = 0.8;

    /** Spans several of the followers' statuses. */
    private static final long MIN_RATE_INTERVAL_NS = 100_000_000;

    /** An engine without progress for this long hangs, and a lower load would not help it. */
    private static final long PROGRESS_TIMEOUT_NS = 400_000_000;

    private static final long MAX_PAUSE_NS = 100_000_000;
    private static final int MAX_ENTRY_COUNT = 1 << 17;

    private final long minLagBytes;

    // One element for each entry that this leader has applied and the quorum has not.
    private final LongArrayQueue indexes = new LongArrayQueue();
    private final LongArrayQueue lengths = new LongArrayQueue();
    private final LongArrayQueue dueTimesNs = new LongArrayQueue();

    private long lagBytes;
    private long quorumIndex;
    private long progressNs;
    private long intervalStartNs;
    private long intervalBytes;
    private double nsPerByte;
    private long throttleEndNs = Long.MIN_VALUE;

    /** A lag of up to {@code minLagBytes} takes a successor no time, however old it is. */
    QuorumLagThrottle(long minLagBytes) {
        this.minLagBytes = minLagBytes;
    }

    void clearEntries() {
        indexes.clear();
        lengths.clear();
        dueTimesNs.clear();
        lagBytes = 0;
        throttleEndNs = Long.MIN_VALUE;
    }

    /** The commit and a follower's status travel for about {@code commitLatencyNs}, which is no lag. */
    void onEntryApplied(long index, long length, long commitLatencyNs, long nowNs) {
        if (indexes.size() == MAX_ENTRY_COUNT) {
            removeFirstEntry();
        }
        indexes.addLong(index);
        lengths.addLong(length);
        dueTimesNs.addLong(nowNs + commitLatencyNs + MAX_LAG_NS);
        lagBytes += length;
    }

    /** Judges the lag only when {@code appliedIndex} has risen, since it is then as recent as a status can be. */
    void updateQuorumIndex(long appliedIndex, long nowNs) {
        boolean hasProgress = appliedIndex > quorumIndex;
        quorumIndex = appliedIndex;
        while (!indexes.isEmpty() && indexes.peekLong() <= appliedIndex) {
            intervalBytes += removeFirstEntry();
        }
        if (lagBytes <= minLagBytes || (hasProgress && nowNs < dueTimesNs.peekLong())) {
            throttleEndNs = Long.MIN_VALUE;
            startInterval(nowNs);
        } else if (hasProgress && (intervalBytes == 0 || nowNs - progressNs >= PROGRESS_TIMEOUT_NS)) {
            // Neither a pause nor entries of an unknown length, such as an earlier leader's, show the quorum's rate.
            startInterval(nowNs);
        } else if (hasProgress && nowNs - intervalStartNs >= MIN_RATE_INTERVAL_NS) {
            nsPerByte = (double) (nowNs - intervalStartNs) / (RATE_FACTOR * (double) intervalBytes);
            throttleEndNs = nowNs + PROGRESS_TIMEOUT_NS;
            startInterval(nowNs);
        }
        progressNs = hasProgress ? nowNs : progressNs;
    }

    /** Returns how long the paced log takes for {@code byteCount}, or 0 if the quorum keeps up. */
    long computeDelayNs(long byteCount, long nowNs) {
        return nowNs < throttleEndNs ? (long) (nsPerByte * (double) byteCount) : 0;
    }

    long computePauseNs(int entryLength, long nowNs) {
        return Math.min(computeDelayNs(entryLength, nowNs), MAX_PAUSE_NS);
    }

    /** Returns how much of {@code maxLength} an entry may have, so that the longest pause still gives the paced rate. */
    int limitEntryLength(int maxLength, long nowNs) {
        return nowNs < throttleEndNs ? (int) Math.min(maxLength, MAX_PAUSE_NS / nsPerByte) : maxLength;
    }

    private void startInterval(long nowNs) {
        intervalStartNs = nowNs;
        intervalBytes = 0;
    }

    private long removeFirstEntry() {
        indexes.pollLong();
        dueTimesNs.pollLong();
        long length = lengths.pollLong();
        lagBytes -= length;
        return length;
    }
}
