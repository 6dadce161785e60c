package io.holdfast.gateway.order;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** One epoch's cancels and replaces that have a pending notice and no outcome, by the order that they name. */
public final class PendingAmendments {
    public static final byte NOT_PENDING = 0;

    private static final byte EXEC_TYPE_NEW = '0';

    /** Two longs in a map that has just doubled. */
    private static final int ENTRY_BYTES = 50;

    private final ByteBudget budget;

    // From an order's key to the inbound number of its last such request. The key is the OrderID or, until the
    // acknowledgement, the order's negated inbound number.
    private Long2LongHashMap cancels = new Long2LongHashMap(0);
    private Long2LongHashMap replaces = new Long2LongHashMap(0);
    private long usedBytes;
    private long lastSeqNum;
    private long answeredSeqNum;

    /** The reports through this one answer the requests of earlier epochs, whose inbound numbers may be unrelated. */
    private long logonReportIndex;

    /** Those of the epoch before a sequence reset on the same connection, until their outcomes are sent. */
    private @Nullable PendingAmendments previous;

    /** The amendments count against {@code budget} until {@link #releaseBudget}. Few are kept while it is exhausted. */
    public PendingAmendments(ByteBudget budget) {
        this.budget = budget;
    }

    /** {@code previous} is null unless the connection has had an earlier epoch. */
    public void startEpoch(long logonReportIndex, @Nullable PendingAmendments previous) {
        this.logonReportIndex = logonReportIndex;
        this.previous = previous == null || previous.isEmpty() ? null : previous;
    }

    /** Called at the end of the epoch. The amendments stay readable for the connection's next epoch. */
    public void releaseBudget() {
        addUsedBytes(-usedBytes);
    }

    public boolean isEmpty() {
        return lastSeqNum == 0 && previous == null;
    }

    /** Returns the number of this epoch's open orders with a pending cancel. */
    public int getCancelCount() {
        return cancels.size();
    }

    void addAmendment(boolean isCancel, long inboundSeqNum, OrderState order) {
        Long2LongHashMap seqNums = isCancel ? cancels : replaces;
        long key = order.orderId == 0 ? -order.pendingSeqNum : order.orderId;
        if (!seqNums.containsKey(key)) {
            if (usedBytes >= budget.limitSize(Integer.MAX_VALUE)) {
                return;
            }
            addUsedBytes(ENTRY_BYTES);
        }
        seqNums.put(key, inboundSeqNum);
        lastSeqNum = inboundSeqNum;
    }

    /** Takes note of the next report, and returns the OrdStatus that replaces its own, or {@link #NOT_PENDING}. */
    public byte onReport(long reportIndex, ReportDecoder report) {
        if (reportIndex > logonReportIndex) {
            previous = null;
            // A mass query outlasts its epoch, so its number may be from before a reset.
            return applyReport(report, Messages.isQuery(report.requestType()) ? 0 : report.inboundSeqNum());
        }
        byte previousStatus = previous == null ? NOT_PENDING : previous.onReport(reportIndex, report);
        byte status = applyReport(report, /* inboundSeqNum= */ 0);
        return status == NOT_PENDING || previousStatus == OrderTracker.PENDING_CANCEL ? previousStatus : status;
    }

    /** {@code inboundSeqNum} is positive only if {@code report} answers that request of this epoch. */
    private byte applyReport(ReportDecoder report, long inboundSeqNum) {
        answeredSeqNum = Math.max(answeredSeqNum, inboundSeqNum);
        if (answeredSeqNum >= lastSeqNum) {
            clearAmendments();
            return NOT_PENDING;
        }
        boolean isCancelPending = updateEntry(cancels, report, inboundSeqNum);
        boolean isReplacePending = updateEntry(replaces, report, inboundSeqNum);
        addUsedBytes(Math.min(0, (long) ENTRY_BYTES * (cancels.size() + replaces.size()) - usedBytes));
        if (!TradeFields.isTradeReport(report.execType()) || report.leavesQuantity() == 0) {
            return NOT_PENDING;
        }
        return isCancelPending
                ? OrderTracker.PENDING_CANCEL
                : isReplacePending ? OrderTracker.PENDING_REPLACE : NOT_PENDING;
    }

    /** Keeps the entry of the report's order, under its OrderID, only if it is still pending, and tells whether it is. */
    private boolean updateEntry(Long2LongHashMap seqNums, ReportDecoder report, long inboundSeqNum) {
        long unacknowledgedSeqNum = inboundSeqNum > 0 ? seqNums.remove(-inboundSeqNum) : 0;
        if (report.orderId() == 0) {
            return false;
        }
        long seqNum = Math.max(
                seqNums.remove(report.orderId()), report.execType() == EXEC_TYPE_NEW ? unacknowledgedSeqNum : 0);
        // The outcome of a resent request may be that of its copy from an earlier connection.
        boolean isPending = seqNum > answeredSeqNum && seqNum != -inboundSeqNum;
        if (isPending) {
            seqNums.put(report.orderId(), seqNum);
        }
        return isPending;
    }

    private void clearAmendments() {
        if (lastSeqNum != 0) {
            cancels = new Long2LongHashMap(0);
            replaces = new Long2LongHashMap(0);
            lastSeqNum = 0;
            releaseBudget();
        }
    }

    private void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
        budget.addBytes(byteCount);
    }
}
