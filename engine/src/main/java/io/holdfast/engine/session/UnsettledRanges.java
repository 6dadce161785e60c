package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * Each session's ranges of inbound MsgSeqNums that the session has passed, although a held request with such a number
 * may still arrive. Only a move, a crash or a missed copy creates one, so they are a short linked list, newest first.
 */
final class UnsettledRanges {
    static final long NONE = 0;

    /** The range of a connection whose gateway crashed is never closed, so the oldest makes room. */
    private static final int MAX_RANGES_PER_SESSION = 256;

    private static final int NEXT = 0;
    private static final int EPOCH = 1;
    private static final int LOGON_ID = 2;
    private static final int FIRST_SEQ_NUM = 3;
    private static final int END_SEQ_NUM = 4;
    private static final int MAX_ORDER_ID = 5;

    /** The lowest number in the range that the broker has resent since. */
    private static final int FIRST_RESENT_SEQ_NUM = 6;

    private static final int COLUMN_COUNT = 7;

    // Row 0 is no range. Its NEXT starts the free list.
    private static final int ROW_COUNT = 1;

    private final LongTable firstRanges;
    private final LongTable ranges;

    UnsettledRanges(StateMemory memory) {
        firstRanges = new LongTable(memory, "held-requests.first-ranges", 1);
        ranges = new LongTable(memory, "held-requests.ranges", COLUMN_COUNT);
    }

    /** {@code endSeqNum} is exclusive. No order that the session sent before the range is above {@code maxOrderId}. */
    void addRange(int sessionId, long epoch, long logonId, long firstSeqNum, long endSeqNum, long maxOrderId) {
        if (firstSeqNum >= endSeqNum) {
            return;
        }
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
    }

    long findRange(int sessionId, long logonId, long seqNum) {
        long range = firstRanges.getValue(sessionId, 0);
        while (range != NONE
                && (ranges.getValue(range, LOGON_ID) != logonId
                        || seqNum < ranges.getValue(range, FIRST_SEQ_NUM)
                        || seqNum >= ranges.getValue(range, END_SEQ_NUM))) {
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
        addRange(
                sessionId,
                ranges.getValue(range, EPOCH),
                ranges.getValue(range, LOGON_ID),
                lowerSeqNum,
                firstSeqNum,
                maxOrderId);
        if (lowerSeqNum < firstSeqNum) {
            ranges.setValue(firstRanges.getValue(sessionId, 0), FIRST_RESENT_SEQ_NUM, firstResentSeqNum);
        }
        return maxOrderId;
    }

    long getFirstResentSeqNum(long range) {
        return ranges.getValue(range, FIRST_RESENT_SEQ_NUM);
    }

    /** Notes a resent request in the ranges of the epochs after {@code resetEpoch}, which share its numbering. */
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
