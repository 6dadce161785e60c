package io.holdfast.gateway.order;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.collections.Long2LongHashMap;

/** One connection's cancels and replaces that have a pending notice and no outcome, by the order that they name. */
public final class PendingAmendments {
    public static final byte NOT_PENDING = 0;

    /** Orders with an OrderID are open, which bounds them. Nothing bounds the orders that are pending themselves. */
    private static final int MAX_UNRESOLVED_COUNT = 8192;

    private static final byte EXEC_TYPE_NEW = '0';
    private static final byte EXEC_TYPE_TRADE = 'F';

    /** Two longs in a map that has just doubled. */
    private static final int ENTRY_BYTES = 50;

    private final ByteBudget budget;

    // From an order's key to the inbound number of its last such request. A handle's key is odd, an OrderID's even.
    private Long2LongHashMap cancels = new Long2LongHashMap(0);
    private Long2LongHashMap replaces = new Long2LongHashMap(0);
    private int unresolvedCount;
    private long usedBytes;
    private long lastSeqNum;
    private long answeredSeqNum;

    /** The amendments count against {@code budget} until they are cleared. Few are kept while it is exhausted. */
    public PendingAmendments(ByteBudget budget) {
        this.budget = budget;
    }

    public void clearAmendments() {
        cancels = new Long2LongHashMap(0);
        replaces = new Long2LongHashMap(0);
        unresolvedCount = 0;
        lastSeqNum = 0;
        budget.addBytes(-usedBytes);
        usedBytes = 0;
    }

    public boolean isEmpty() {
        return lastSeqNum == 0;
    }

    /** {@code orderId} is 0 if no report has shown the order that has {@code orderHandle} in the cache. */
    void addAmendment(boolean isCancel, long inboundSeqNum, long orderId, int orderHandle) {
        Long2LongHashMap seqNums = isCancel ? cancels : replaces;
        long key = orderId == 0 ? toHandleKey(orderHandle) : orderId << 1;
        if (seqNums.containsKey(key) || tryReserveEntry(orderId)) {
            seqNums.put(key, inboundSeqNum);
            lastSeqNum = inboundSeqNum;
        }
    }

    /** Takes note of the next report, and returns the OrdStatus that replaces its own, or {@link #NOT_PENDING}. */
    public byte onReport(ReportDecoder report, long inboundSeqNum, OrderCache cache) {
        answeredSeqNum = Math.max(answeredSeqNum, inboundSeqNum);
        if (answeredSeqNum >= lastSeqNum) {
            clearAmendments();
        }
        if (isEmpty() || report.orderId() == 0) {
            return NOT_PENDING;
        }
        // After the acknowledgement, the handle may be one that a rejected order had.
        boolean isAcknowledgement = report.execType() == EXEC_TYPE_NEW;
        long handleKey = toHandleKey(isAcknowledgement ? cache.getOrderHandle(OrderTracker.readKey(cache, report)) : 0);
        report.sbeRewind();
        boolean isCancelPending = resolveOrder(cancels, report.orderId(), handleKey) > answeredSeqNum;
        boolean isReplacePending = resolveOrder(replaces, report.orderId(), handleKey) > answeredSeqNum;
        if (report.execType() != EXEC_TYPE_TRADE || report.leavesQuantity() == 0) {
            return NOT_PENDING;
        }
        return isCancelPending
                ? OrderTracker.PENDING_CANCEL
                : isReplacePending ? OrderTracker.PENDING_REPLACE : NOT_PENDING;
    }

    private boolean tryReserveEntry(long orderId) {
        if (usedBytes >= budget.limitSize(Integer.MAX_VALUE)
                || (orderId == 0 && unresolvedCount++ >= MAX_UNRESOLVED_COUNT)) {
            return false;
        }
        usedBytes += ENTRY_BYTES;
        budget.addBytes(ENTRY_BYTES);
        return true;
    }

    private static long toHandleKey(int orderHandle) {
        return (long) orderHandle << 1 | 1;
    }

    /** Moves the entry of a handle to its OrderID, and returns the order's inbound number, or 0. */
    private static long resolveOrder(Long2LongHashMap seqNums, long orderId, long handleKey) {
        long seqNum = Math.max(seqNums.remove(handleKey), seqNums.get(orderId << 1));
        if (seqNum != 0) {
            seqNums.put(orderId << 1, seqNum);
        }
        return seqNum;
    }
}
