package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;

/**
 * Each session's ranges of inbound MsgSeqNums that the session has passed, although a held request with such a number
 * may still arrive. Only a move, a crash or a missed copy creates one, so they are a short linked list, newest first.
 */
final class UnsettledRanges {
    static final long NONE = 0;
    static final long CURRENT_NUMBERING = 0;

    /** The range of a connection whose gateway crashed is never closed, so the oldest makes room. */
    private static final int MAX_RANGES_PER_SESSION = 256;

    private static final int NEXT = 0;
    private static final int EPOCH = 1;
    private static final int LOGON_ID = 2;
    private static final int FIRST_SEQ_NUM = 3;
    private static final int END_SEQ_NUM = 4;
    private static final int MAX_ORDER_ID = 5;

    /** The lowest number in the range that the broker has resent under cluster version 2. */
    private static final int FIRST_RESENT_SEQ_NUM = 6;

    private static final int COLUMN_COUNT = 7;

    // Row 0 is no range. Its NEXT starts the free list.
    private static final int ROW_COUNT = 1;

    /** In the histories: the last epoch of the range's numbering, or 0 until a reset ends it. */
    private static final int RESET_EPOCH = 0;

    /** In the histories: the day closed after the last committed message of the range's connection. */
    private static final int PRECEDES_CLOSE = 1;

    private static final int HISTORY_COLUMN_COUNT = 2;

    private final ActiveVersion version;
    private final LongTable firstRanges;
    private final LongTable ranges;
    private final LongTable histories;

    /** By range: the numbers whose requests another connection has brought first. */
    private final AppliedSeqNums appliedSeqNums;

    UnsettledRanges(StateMemory memory) {
        firstRanges = new LongTable(memory, "held-requests.first-ranges", 1);
        ranges = new LongTable(memory, "held-requests.ranges", COLUMN_COUNT);
        histories = new LongTable(memory, "held-requests.range-histories", HISTORY_COLUMN_COUNT);
        appliedSeqNums = new AppliedSeqNums(memory, "held-requests.range-applied");
        version = new ActiveVersion(memory);
    }

    /** {@code endSeqNum} is exclusive. No order that the session sent before the range is above {@code maxOrderId}. */
    long addRange(int sessionId, long epoch, long logonId, long firstSeqNum, long endSeqNum, long maxOrderId) {
        removeRanges(sessionId, MAX_RANGES_PER_SESSION - 1, 0);
        long range = ranges.getValue(0, NEXT);
        if (range == NONE) {
            range = ranges.addValue(0, ROW_COUNT, 1);
        } else {
            ranges.setValue(0, NEXT, ranges.getValue(range, NEXT));
        }
        ranges.setValue(range, NEXT, firstRanges.getValue(sessionId, 0));
        ranges.setValue(range, EPOCH, epoch);
        ranges.setValue(range, LOGON_ID, logonId);
        ranges.setValue(range, FIRST_SEQ_NUM, firstSeqNum);
        ranges.setValue(range, END_SEQ_NUM, endSeqNum);
        ranges.setValue(range, MAX_ORDER_ID, maxOrderId);
        ranges.setValue(range, FIRST_RESENT_SEQ_NUM, Long.MAX_VALUE);
        firstRanges.setValue(sessionId, 0, range);
        return range;
    }

    void prefetchSession(int sessionId, PrefetchQueue queue) {
        firstRanges.prefetchRow(sessionId, queue);
    }

    long findRange(int sessionId, long logonId, long seqNum) {
        long range = firstRanges.getValue(sessionId, 0);
        while (range != NONE && (ranges.getValue(range, LOGON_ID) != logonId || !containsSeqNum(range, seqNum))) {
            range = ranges.getValue(range, NEXT);
        }
        return range;
    }

    /** Removes the numbers from {@code firstSeqNum} through {@code lastSeqNum}, and returns the range's maxOrderId. */
    long settleNumbers(int sessionId, long range, long firstSeqNum, long lastSeqNum) {
        long lowerSeqNum = ranges.getValue(range, FIRST_SEQ_NUM);
        long maxOrderId = ranges.getValue(range, MAX_ORDER_ID);
        long firstResentSeqNum = getFirstResentSeqNum(range);
        ranges.setValue(range, FIRST_SEQ_NUM, lastSeqNum + 1);
        if (lowerSeqNum < firstSeqNum) {
            long lowerRange = addRange(
                    sessionId,
                    ranges.getValue(range, EPOCH),
                    ranges.getValue(range, LOGON_ID),
                    lowerSeqNum,
                    firstSeqNum,
                    maxOrderId);
            ranges.setValue(lowerRange, FIRST_RESENT_SEQ_NUM, firstResentSeqNum);
            if (lowerRange != range && version.isAtLeast(ClusterVersion.V3)) {
                setHistory(lowerRange, precedesClose(range), appliedSeqNums, (int) range);
                histories.setValue(lowerRange, RESET_EPOCH, histories.getValue(range, RESET_EPOCH));
            }
        }
        return maxOrderId;
    }

    /** Completes a new range, whose applied numbers are the bitmap {@code sourceId} of {@code source}. */
    void setHistory(long range, boolean precedesClose, AppliedSeqNums source, int sourceId) {
        histories.setValue(range, RESET_EPOCH, 0);
        histories.setFlag(range, PRECEDES_CLOSE, precedesClose);
        appliedSeqNums.copyBitmap((int) range, source, sourceId);
    }

    long getMaxOrderId(long range) {
        return ranges.getValue(range, MAX_ORDER_ID);
    }

    boolean precedesClose(long range) {
        return histories.getFlag(range, PRECEDES_CLOSE);
    }

    boolean isApplied(long range, long seqNum) {
        return appliedSeqNums.containsSeqNum((int) range, seqNum);
    }

    /** Returns a value that the ranges between the same two resets share. {@code resetEpoch} is that of the last reset. */
    long getNumbering(long range, long resetEpoch) {
        long epoch = ranges.getValue(range, EPOCH);
        return epoch > resetEpoch ? CURRENT_NUMBERING : Math.max(epoch, histories.getValue(range, RESET_EPOCH));
    }

    /** Notes an applied request in each range in which another connection than {@code logonId} may have held it. */
    void markApplied(int sessionId, long logonId, long numbering, long resetEpoch, long seqNum) {
        for (long range = firstRanges.getValue(sessionId, 0); range != NONE; range = ranges.getValue(range, NEXT)) {
            if (ranges.getValue(range, LOGON_ID) != logonId
                    && getNumbering(range, resetEpoch) == numbering
                    && containsSeqNum(range, seqNum)) {
                appliedSeqNums.addSeqNum((int) range, seqNum, ranges.getValue(range, FIRST_SEQ_NUM));
            }
        }
    }

    /** Ends the numbering that began after {@code previousResetEpoch} with the epoch {@code resetEpoch}. */
    void endNumbering(int sessionId, long previousResetEpoch, long resetEpoch) {
        for (long range = firstRanges.getValue(sessionId, 0); range != NONE; range = ranges.getValue(range, NEXT)) {
            if (ranges.getValue(range, EPOCH) > previousResetEpoch) {
                histories.setValue(range, RESET_EPOCH, resetEpoch);
            }
        }
    }

    long getFirstResentSeqNum(long range) {
        return ranges.getValue(range, FIRST_RESENT_SEQ_NUM);
    }

    /** What cluster version 2 has in place of {@link #markApplied}. */
    void markResent(int sessionId, long resetEpoch, long seqNum) {
        for (long range = firstRanges.getValue(sessionId, 0); range != NONE; range = ranges.getValue(range, NEXT)) {
            if (ranges.getValue(range, EPOCH) > resetEpoch
                    && seqNum >= ranges.getValue(range, FIRST_SEQ_NUM)
                    && seqNum < getFirstResentSeqNum(range)) {
                ranges.setValue(range, FIRST_RESENT_SEQ_NUM, seqNum);
            }
        }
    }

    void removeEpoch(int sessionId, int epoch) {
        removeRanges(sessionId, MAX_RANGES_PER_SESSION, epoch);
    }

    private boolean containsSeqNum(long range, long seqNum) {
        return seqNum >= ranges.getValue(range, FIRST_SEQ_NUM) && seqNum < ranges.getValue(range, END_SEQ_NUM);
    }

    /** Frees the empty ranges, those of {@code epoch}, and all others after the first {@code maxKeptCount}. */
    private void removeRanges(int sessionId, int maxKeptCount, int epoch) {
        long previous = NONE;
        int keptCount = 0;
        for (long range = firstRanges.getValue(sessionId, 0); range != NONE; ) {
            long next = ranges.getValue(range, NEXT);
            boolean isEmpty = ranges.getValue(range, FIRST_SEQ_NUM) >= ranges.getValue(range, END_SEQ_NUM);
            if (isEmpty || ranges.getValue(range, EPOCH) == epoch || keptCount == maxKeptCount) {
                if (previous == NONE) {
                    firstRanges.setValue(sessionId, 0, next);
                } else {
                    ranges.setValue(previous, NEXT, next);
                }
                ranges.setValue(range, NEXT, ranges.getValue(0, NEXT));
                ranges.setValue(0, NEXT, range);
            } else {
                previous = range;
                keptCount++;
            }
            range = next;
        }
    }
}
