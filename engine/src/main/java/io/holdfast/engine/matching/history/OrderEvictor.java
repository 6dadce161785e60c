package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.ClOrdIdMover;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.memory.PrefetchQueue;
import java.util.Arrays;

/** Moves a session's finished orders out of the state, latest first. Each pass over them overlaps the cache misses of the next. */
final class OrderEvictor {
    /** What an evicted ClOrdID, and an evicted order, still cost their session in the {@link HistoryIndex}. */
    private static final int INDEX_BYTES_PER_CL_ORD_ID = 10;

    private static final int INDEX_BYTES_PER_ORDER = 5;

    /** The chain of a typical order is at most this long. */
    private static final int PREFETCHED_CHAIN_LENGTH = 3;

    private final OrderTables state;
    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final ClOrdIds clOrdIds;
    private final ClOrdIdMover mover;
    private final PrefetchQueue queue;
    private final HistoryRecord[] records;
    private final int[] recordOrders;
    private final int[] chainCursors;
    private final int[] attributeCursors;
    private int recordCount;

    OrderEvictor(OrderTables state, int maxRecordCount) {
        this.state = state;
        orders = state.orders();
        sessionOrders = state.sessionOrders();
        clOrdIds = state.clOrdIds();
        mover = state.clOrdIdMover();
        queue = new PrefetchQueue(8 * maxRecordCount);
        records = new HistoryRecord[maxRecordCount];
        Arrays.setAll(records, _ -> new HistoryRecord());
        recordOrders = new int[maxRecordCount];
        chainCursors = new int[maxRecordCount];
        attributeCursors = new int[maxRecordCount];
    }

    /** Evicts up to {@code maxCount} records. The session must have a finished order, and no cursor may point at one. */
    void evictOrders(int sessionId, int maxCount, BlockWriter writer) {
        prefetchOrders(sessionId, maxCount);
        collectRecords(sessionId, maxCount);
        queue.readLines();
        writer.startBlock(sessionId, state.counters().getLastOrderId());
        int freedBytes = 0;
        for (int index = 0; index < recordCount; index++) {
            freedBytes += freeRecord(sessionId, records[index], recordOrders[index]);
            writer.addRecord(records[index]);
        }
        writer.finishBlock();
        clOrdIds.addSessionBytes(sessionId, -freedBytes);
    }

    private void prefetchOrders(int sessionId, int maxCount) {
        sessionOrders.prefetchFinishedOrders(sessionId, queue);
        queue.readLines();
        int count = 0;
        for (int order = sessionOrders.getLastFinishedOrder(sessionId);
                order != 0 && count < maxCount;
                order = sessionOrders.getPreviousFinishedOrder(order)) {
            attributeCursors[count] = orders.getAttributesHandle(order);
            chainCursors[count++] = orders.getClOrdId(order);
            mover.prefetchClOrdId(orders.getClOrdId(order), queue);
            orders.prefetchAccountOrAttributes(order, queue);
            state.orderIds().prefetchOrderId(orders.getOrderId(order), queue);
        }
        for (int round = 1; queue.readLines() && round < PREFETCHED_CHAIN_LENGTH; round++) {
            for (int index = 0; index < count; index++) {
                chainCursors[index] = mover.getNextClOrdId(chainCursors[index]);
                mover.prefetchClOrdId(chainCursors[index], queue);
                if (attributeCursors[index] != 0) {
                    attributeCursors[index] = orders.prefetchNextAttributes(attributeCursors[index], queue);
                }
            }
        }
    }

    /** Takes the orders and their aliases off their lists. An order whose aliases exceed the records stays the first. */
    private void collectRecords(int sessionId, int maxCount) {
        int order = sessionOrders.getLastFinishedOrder(sessionId);
        for (recordCount = 0; order != 0 && recordCount < maxCount; recordCount++) {
            HistoryRecord record = records[recordCount];
            recordOrders[recordCount] = order;
            orders.loadFinishedOrder(order, record.order);
            record.isPlaceholder = clOrdIds.getOrder(orders.getClOrdId(order)) == 0;
            mover.loadAccepted(sessionId, order, record.accepted);
            mover.prefetchEntry(record.accepted, queue);
            int aliasLimit = record.computeAliasLimit();
            for (record.aliasCount = 0; record.aliasCount < aliasLimit && mover.hasAlias(order); record.aliasCount++) {
                mover.detachAlias(sessionId, order, record.aliases[record.aliasCount]);
                mover.prefetchEntry(record.aliases[record.aliasCount], queue);
            }
            record.isContinuation = mover.hasAlias(order);
            if (!record.isContinuation) {
                order = sessionOrders.removeLastFinishedOrder(sessionId);
            }
        }
    }

    /** Returns by how many bytes the session's memory falls. */
    private int freeRecord(int sessionId, HistoryRecord record, int order) {
        int freedBytes = 0;
        for (int index = 0; index < record.aliasCount; index++) {
            freedBytes += evictClOrdId(sessionId, record.aliases[index]);
        }
        if (record.isContinuation) {
            record.accepted.use = Use.HIDDEN;
            record.accepted.position = 0;
            return freedBytes;
        }
        freedBytes += (record.isPlaceholder ? 0 : orders.measureBytes(order)) - INDEX_BYTES_PER_ORDER;
        state.depthIndex().removeClosedOrder(sessionId, order);
        orders.freeOrder(order);
        return freedBytes + evictClOrdId(sessionId, record.accepted);
    }

    private int evictClOrdId(int sessionId, EvictedClOrdId clOrdId) {
        mover.evictClOrdId(sessionId, clOrdId);
        return ClOrdIds.OVERHEAD_BYTES + clOrdId.text.getLength() - INDEX_BYTES_PER_CL_ORD_ID;
    }
}
