package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;

/**
 * Tells whether a session sent a ClOrdID after a held or resent request, which may be applied out of order. A request's
 * <em>position</em> is its session epoch and its inbound MsgSeqNum. It is stored only for a ClOrdID that may have overtaken
 * a request, and whose order's OrderID does not show that. See journal/decisions/clordid-aliases.md.
 */
public final class RequestPositions {
    /** A text takes at least two words, so half of its handle is unique. */
    private static final int HANDLES_PER_TEXT = 2;

    // A position has the epoch, then 32 bits of the MsgSeqNum, then two flags.
    private static final int EPOCH_SHIFT = 34;
    private static final int SEQ_NUM_SHIFT = 2;
    private static final long RESENT_BIT = 2;
    private static final long POSSIBLE_DUPLICATE_BIT = 1;
    private static final long MAX_SEQ_NUM = 0xFFFF_FFFFL;

    // The columns of a session.
    /** No request that the session has gone on without can affect an order with a higher OrderID. */
    private static final int MAX_ORDER_ID = 0;
    /** The last epoch before the latest sequence reset. */
    private static final int RESET_EPOCH = 1;

    private static final int COLUMN_COUNT = 2;

    private final LongTable sessions;
    /** By ClOrdID. 0 precedes every request. */
    private final LongTable positions;

    /** By ClOrdID, from cluster version 4: by how much its MsgSeqNum exceeds MAX_SEQ_NUM. */
    private final LongTable excessSeqNums;

    private final ActiveVersion version;
    private final Orders orders;

    public RequestPositions(StateMemory memory, Orders orders) {
        sessions = new LongTable(memory, "matching.positions.sessions", COLUMN_COUNT);
        positions = new LongTable(memory, "matching.positions.clOrdIds", 1);
        excessSeqNums = new LongTable(memory, "matching.positions.excessSeqNums", 1);
        version = new ActiveVersion(memory);
        this.orders = orders;
    }

    public void setMaxOrderId(int sessionId, long maxOrderId) {
        sessions.setValue(sessionId, MAX_ORDER_ID, maxOrderId);
    }

    public void setResetEpoch(int sessionId, int lastEpoch) {
        sessions.setValue(sessionId, RESET_EPOCH, lastEpoch);
    }

    /** Takes note of the request's own {@code clOrdId}, which leads to {@code order} unless that is 0. */
    public void addClOrdId(Request request, int clOrdId, int order) {
        long orderId = order == 0 ? 0 : orders.getOrderId(order);
        if (request.isHeld || orderId <= sessions.getValue(request.sessionId, MAX_ORDER_ID)) {
            boolean followsReuse = request.noticeOrderId != 0 && request.noticeOrderId != orderId;
            long flag = request.isHeld && !request.isReceivedToday && !followsReuse ? POSSIBLE_DUPLICATE_BIT : 0;
            positions.setValue(clOrdId / HANDLES_PER_TEXT, 0, computePosition(request) | flag);
            if (getExcessSeqNum(request) != 0) {
                excessSeqNums.setValue(clOrdId / HANDLES_PER_TEXT, 0, getExcessSeqNum(request));
            }
        }
    }

    /** Tells whether {@code clOrdId} may have belonged to another order when it was sent, until a close freed it. */
    public boolean mayHaveBeenDuplicate(int clOrdId) {
        return (positions.getValue(clOrdId / HANDLES_PER_TEXT, 0) & POSSIBLE_DUPLICATE_BIT) != 0;
    }

    /** Moves the position of {@code clOrdId} to {@code target}. */
    void takePosition(int clOrdId, EvictedClOrdId target) {
        target.position = 0;
        if (positions.getSparseFlag(clOrdId / HANDLES_PER_TEXT, 0)) {
            target.position = positions.getValue(clOrdId / HANDLES_PER_TEXT, 0);
            target.excessSeqNum = hasExcessSeqNum(clOrdId) ? excessSeqNums.getValue(clOrdId / HANDLES_PER_TEXT, 0) : 0;
            removeClOrdId(clOrdId);
        }
    }

    void restorePosition(int clOrdId, EvictedClOrdId source) {
        if (source.position != 0) {
            positions.setValue(clOrdId / HANDLES_PER_TEXT, 0, source.position);
            if (source.excessSeqNum != 0) {
                excessSeqNums.setValue(clOrdId / HANDLES_PER_TEXT, 0, source.excessSeqNum);
            }
        }
    }

    void removeClOrdId(int clOrdId) {
        if (hasExcessSeqNum(clOrdId)) {
            excessSeqNums.setValue(clOrdId / HANDLES_PER_TEXT, 0, 0);
        }
        if (positions.getFlag(clOrdId / HANDLES_PER_TEXT, 0)) {
            positions.setValue(clOrdId / HANDLES_PER_TEXT, 0, 0);
        }
    }

    /** Tells whether {@code clOrdId} did not yet lead to {@code order} when {@code request} was first sent. */
    public boolean isSentAfter(Request request, int clOrdId, int order) {
        return orders.getOrderId(order) > request.maxOrderId || hasLaterPosition(request, clOrdId);
    }

    /** Tells whether {@code clOrdId} has a position after that at which {@code request} was first sent. */
    public boolean hasLaterPosition(Request request, int clOrdId) {
        if (!request.isHeld && !request.isPossDup) {
            return false;
        }
        long position = positions.getValue(clOrdId / HANDLES_PER_TEXT, 0);
        long requestPosition = computePosition(request);
        long epoch = position >>> EPOCH_SHIFT;
        long requestEpoch = requestPosition >>> EPOCH_SHIFT;
        // A resend keeps the MsgSeqNum of its original, but not the epoch.
        boolean isOrderedBySeqNum =
                isOneNumbering(request, position) && ((position | requestPosition) & RESENT_BIT) != 0;
        long excessSeqNum = excessSeqNums.getValue(clOrdId / HANDLES_PER_TEXT, 0);
        if ((isOrderedBySeqNum || epoch == requestEpoch) && excessSeqNum != getExcessSeqNum(request)) {
            return excessSeqNum > getExcessSeqNum(request);
        }
        return isOrderedBySeqNum
                ? getSeqNum(position) > getSeqNum(requestPosition)
                : Long.compareUnsigned(position, requestPosition) > 0;
    }

    /** Tells whether {@code clOrdId} is that of another arrival of {@code request}. */
    public boolean isOfRequest(Request request, int clOrdId) {
        long position = positions.getValue(clOrdId / HANDLES_PER_TEXT, 0);
        return isOneNumbering(request, position)
                && getSeqNum(position) + excessSeqNums.getValue(clOrdId / HANDLES_PER_TEXT, 0) == request.sentSeqNum;
    }

    /** Tells whether {@code clOrdId} is that of the broker's resend of {@code request}, and not of a repeat of its record. */
    boolean isOfResend(Request request, int clOrdId) {
        return (positions.getValue(clOrdId / HANDLES_PER_TEXT, 0) & RESENT_BIT) != 0 && isOfRequest(request, clOrdId);
    }

    private boolean hasExcessSeqNum(int clOrdId) {
        return excessSeqNums.getSparseFlag(clOrdId / HANDLES_PER_TEXT, 0);
    }

    private boolean isOneNumbering(Request request, long position) {
        return Math.min(position >>> EPOCH_SHIFT, computePosition(request) >>> EPOCH_SHIFT)
                > sessions.getValue(request.sessionId, RESET_EPOCH);
    }

    private long getExcessSeqNum(Request request) {
        return request.sentSeqNum > MAX_SEQ_NUM && version.isAtLeast(ClusterVersion.V4)
                ? request.sentSeqNum - MAX_SEQ_NUM
                : 0;
    }

    public void prefetchSessions(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        sessions.prefetchRows(sessionIds, sessionCount, queue);
    }

    /** A held request reads the position of the ClOrdID that it names. */
    public void prefetchPosition(int clOrdId, PrefetchQueue queue) {
        positions.prefetchRow(clOrdId / HANDLES_PER_TEXT, queue);
    }

    /** Like {@link #prefetchPosition}, for {@link #takePosition}, which reads no part of the table that was never written. */
    void prefetchStoredPosition(int clOrdId, PrefetchQueue queue) {
        positions.prefetchSparseRow(clOrdId / HANDLES_PER_TEXT, queue);
    }

    private static long computePosition(Request request) {
        return (long) request.sessionEpoch << EPOCH_SHIFT
                | Math.min(request.sentSeqNum, MAX_SEQ_NUM) << SEQ_NUM_SHIFT
                | (request.isPossDup ? RESENT_BIT : 0);
    }

    private static long getSeqNum(long position) {
        return (position >> SEQ_NUM_SHIFT) & MAX_SEQ_NUM;
    }
}
