package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ReportEncoder;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The reports of a shard's batch, and its changes to the tables that span symbols. The match thread applies them. */
final class ShardOutput {
    /** Stands for an ExecID or a trade ID, which follow the log's order across all symbols. */
    static final long PLACEHOLDER_ID = -1;

    // The kinds of change. The operand is a handle, or else a quantity or a length.
    static final int ADD_ORDER = 0;
    static final int REMOVE_ORDER = 1;
    static final int ADD_FINISHED_ORDER = 2;
    static final int LINK_CL_ORD_ID = 3;
    static final int ADD_REFUSED_CL_ORD_ID = 4;
    static final int ADD_NOTIONAL = 5;
    static final int START_TRADE = 6;
    private static final int PUBLISH_REPORT = 7;
    private static final int FINISH_REQUEST = 8;

    // A change is two longs: the operand, session and kind, and then a value.
    private static final int KIND_BITS = 4;
    private static final int CHANGE_LENGTH = 2;

    private static final int EXEC_ID_OFFSET = Messages.HEADER_LENGTH + ReportEncoder.execIdEncodingOffset();
    private static final int TRADE_ID_OFFSET = Messages.HEADER_LENGTH + ReportEncoder.tradeIdEncodingOffset();

    private final MatchingState state;
    private final ReportSink sink;
    private final UnsafeBuffer reports = new UnsafeBuffer(new byte[0]);
    private final int[] reportSessionIds = new int[RequestGroup.MAX_SIZE];
    private long[] changes = new long[CHANGE_LENGTH];
    private int reportsLength;
    private int endIndex;
    private int nextIndex;
    private long tradeId;

    /** Keeps the compiler from removing the reads of {@link #prefetchChanges}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchChecksum;

    ShardOutput(MatchingState state, ReportSink sink) {
        this.state = state;
        this.sink = sink;
    }

    void clear() {
        reportsLength = 0;
        endIndex = 0;
        nextIndex = 0;
    }

    void addChange(int kind, int sessionId, int operand, long value) {
        if (endIndex == changes.length) {
            changes = Arrays.copyOf(changes, 2 * endIndex);
        }
        changes[endIndex++] = (long) operand << Integer.SIZE | (long) sessionId << KIND_BITS | kind;
        changes[endIndex++] = value;
    }

    void addReport(int sessionId, DirectBuffer buffer, int offset, int length) {
        if (reportsLength + length > reports.capacity()) {
            reports.wrap(Arrays.copyOf(reports.byteArray(), 2 * (reportsLength + length)));
        }
        reports.putBytes(reportsLength, buffer, offset, length);
        addChange(PUBLISH_REPORT, sessionId, length, reportsLength);
        reportsLength += length;
    }

    void finishRequest() {
        addChange(FINISH_REQUEST, 0, 0, 0);
    }

    void prefetchChanges(PrefetchQueue queue) {
        long sum = 0;
        for (int index = 0; index < endIndex; index += BitUtil.CACHE_LINE_LENGTH / Long.BYTES) {
            sum += changes[index];
        }
        byte[] reportBytes = reports.byteArray();
        for (int offset = 0; offset < reportsLength; offset += BitUtil.CACHE_LINE_LENGTH) {
            sum += reportBytes[offset];
        }
        prefetchChecksum += sum;

        int reportCount = queueFirstRecords(queue);
        sink.prefetchStreams(reportSessionIds, reportCount, queue);
        state.policies.prefetchRecords(reportSessionIds, reportCount, queue);
        queue.readLines();

        sink.prefetchStreamEnds(reportSessionIds, reportCount, queue);
        queueNeighbors(queue);
        queue.readLines();
        sink.prefetchStore(reportCount, queue);
    }

    void applyNextRequest() {
        for (; getKind(nextIndex) != FINISH_REQUEST; nextIndex += CHANGE_LENGTH) {
            applyChange(getKind(nextIndex), getSessionId(nextIndex), getOperand(nextIndex), changes[nextIndex + 1]);
        }
        nextIndex += CHANGE_LENGTH;
    }

    private void applyChange(int kind, int sessionId, int operand, long value) {
        switch (kind) {
            case ADD_ORDER -> state.sessionOrders.addOrder(sessionId, operand);
            case REMOVE_ORDER -> state.sessionOrders.removeOrder(sessionId, operand);
            case ADD_FINISHED_ORDER -> state.sessionOrders.addFinishedOrder(sessionId, operand);
            case LINK_CL_ORD_ID -> state.clOrdIdChains.linkAfter(operand, (int) value);
            case ADD_REFUSED_CL_ORD_ID -> state.refusedClOrdIds.addClOrdId(sessionId, operand);
            case ADD_NOTIONAL -> state.firms.addNotional(sessionId, value, operand);
            case START_TRADE -> tradeId = state.counters.allocateTradeId();
            case PUBLISH_REPORT -> publishReport(sessionId, (int) value, operand);
            default -> throw new IllegalArgumentException("unknown kind of change: " + kind);
        }
    }

    private void publishReport(int sessionId, int offset, int length) {
        reports.putLong(offset + EXEC_ID_OFFSET, state.counters.allocateExecId());
        if (reports.getLong(offset + TRADE_ID_OFFSET) == PLACEHOLDER_ID) {
            reports.putLong(offset + TRADE_ID_OFFSET, tradeId);
        }
        sink.onReport(sessionId, reports, offset, length);
    }

    /** Returns the count of the {@link #reportSessionIds}. */
    private int queueFirstRecords(PrefetchQueue queue) {
        int reportCount = 0;
        for (int index = 0; index < endIndex; index += CHANGE_LENGTH) {
            if (getKind(index) == PUBLISH_REPORT && reportCount < reportSessionIds.length) {
                reportSessionIds[reportCount++] = getSessionId(index);
            } else if (getKind(index) <= ADD_FINISHED_ORDER) {
                state.orders.prefetchRecord(getOperand(index), queue);
            } else if (getKind(index) == LINK_CL_ORD_ID) {
                state.clOrdIdChains.prefetchLink((int) changes[index + 1], queue);
            }
        }
        return reportCount;
    }

    private void queueNeighbors(PrefetchQueue queue) {
        Orders orders = state.orders;
        for (int index = 0; index < endIndex; index += CHANGE_LENGTH) {
            if (getKind(index) == ADD_ORDER) {
                orders.prefetchRecord(state.sessionOrders.getLastOrder(getSessionId(index)), queue);
            } else if (getKind(index) == REMOVE_ORDER) {
                orders.prefetchRecord(orders.getLink(getOperand(index), Orders.PREVIOUS_IN_SESSION), queue);
                orders.prefetchRecord(orders.getLink(getOperand(index), Orders.NEXT_IN_SESSION), queue);
            }
        }
    }

    private int getKind(int index) {
        return (int) changes[index] & ((1 << KIND_BITS) - 1);
    }

    private int getSessionId(int index) {
        return (int) changes[index] >>> KIND_BITS;
    }

    private int getOperand(int index) {
        return (int) (changes[index] >> Integer.SIZE);
    }
}
