package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.ClOrdIdMover;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.memory.PrefetchQueue;

/** Moves a session's finished orders out of the state, latest first. A first pass overlaps their cache misses. */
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
    private final HistoryRecord record = new HistoryRecord();
    private final int[] acceptedClOrdIds;
    private final int[] chainCursors;
    private final int[] attributeCursors;

    OrderEvictor(OrderTables state, int maxRecordCount) {
        this.state = state;
        orders = state.orders();
        sessionOrders = state.sessionOrders();
        clOrdIds = state.clOrdIds();
        mover = state.clOrdIdMover();
        queue = new PrefetchQueue(8 * maxRecordCount);
        acceptedClOrdIds = new int[maxRecordCount];
        chainCursors = new int[maxRecordCount];
        attributeCursors = new int[maxRecordCount];
    }

    /** Evicts up to {@code maxCount} records. The session must have a finished order, and no cursor may point at one. */
    void evictOrders(int sessionId, int maxCount, BlockWriter writer) {
        prefetchOrders(sessionId, maxCount);
        writer.startBlock(sessionId, state.counters().getLastOrderId());
        int freedBytes = 0;
        int order = sessionOrders.getLastFinishedOrder(sessionId);
        for (int count = 0; order != 0 && count < maxCount; count++) {
            loadRecord(sessionId, order);
            // An order whose aliases exceed the records stays the first.
            int nextOrder = record.isContinuation ? order : sessionOrders.removeLastFinishedOrder(sessionId);
            freedBytes += freeRecord(sessionId, order);
            writer.addRecord(record);
            order = nextOrder;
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
            int accepted = orders.getClOrdId(order);
            acceptedClOrdIds[count] = accepted;
            chainCursors[count++] = accepted;
            mover.prefetchClOrdId(accepted, queue);
            orders.prefetchAccountOrAttributes(order, queue);
            state.orderIds().prefetchOrderId(orders.getOrderId(order), queue);
        }
        for (int round = 1; queue.readLines() && round <= PREFETCHED_CHAIN_LENGTH; round++) {
            for (int index = 0; index < count; index++) {
                if (chainCursors[index] != 0) {
                    mover.prefetchEntry(sessionId, chainCursors[index], queue);
                    int next = mover.getNextClOrdId(chainCursors[index]);
                    chainCursors[index] = next == acceptedClOrdIds[index] ? 0 : next;
                    mover.prefetchClOrdId(next, queue);
                }
                if (attributeCursors[index] != 0) {
                    attributeCursors[index] = orders.prefetchNextAttributes(attributeCursors[index], queue);
                }
            }
        }
    }

    /** Fills {@link #record}. The chain keeps the aliases that do not fit. */
    private void loadRecord(int sessionId, int order) {
        orders.loadFinishedOrder(order, record.order);
        int accepted = orders.getClOrdId(order);
        record.isPlaceholder = clOrdIds.getOrder(accepted) == 0;
        mover.loadClOrdId(sessionId, accepted, record.accepted);
        int aliasLimit = record.computeAliasLimit();
        int aliasCount = 0;
        int alias = mover.getNextClOrdId(accepted);
        for (; alias != accepted && aliasCount < aliasLimit; alias = mover.getNextClOrdId(alias)) {
            mover.loadClOrdId(sessionId, alias, record.aliases[aliasCount++]);
        }
        record.aliasCount = aliasCount;
        record.isContinuation = alias != accepted;
        if (record.isContinuation) {
            mover.detachAliasesBefore(accepted, alias);
        }
    }

    /** Returns by how many bytes the session's memory falls. */
    private int freeRecord(int sessionId, int order) {
        int freedBytes = 0;
        for (int index = 0; index < record.aliasCount; index++) {
            freedBytes += evictClOrdId(sessionId, record.aliases[index]);
        }
        if (record.isContinuation) {
            record.accepted.use = Use.HIDDEN;
            record.accepted.position = 0;
            return freedBytes;
        }
        freedBytes += (record.isPlaceholder ? 0 : orders.measureBytes(order, record.order.attributes))
                - INDEX_BYTES_PER_ORDER;
        state.depthIndex().removeClosedOrder(sessionId, order);
        orders.freeOrder(order);
        return freedBytes + evictClOrdId(sessionId, record.accepted);
    }

    private int evictClOrdId(int sessionId, EvictedClOrdId clOrdId) {
        mover.evictClOrdId(sessionId, clOrdId);
        return ClOrdIds.OVERHEAD_BYTES + clOrdId.text.getLength() - INDEX_BYTES_PER_CL_ORD_ID;
    }
}
