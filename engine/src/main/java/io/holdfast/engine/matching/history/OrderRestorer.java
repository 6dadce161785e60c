package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.table.Text;
import org.agrona.collections.IntArrayList;

/**
 * Brings the records that hold a key back into the state, where they are as if they had never left. A method that returns false
 * waits for a block, and must be called again. It restores records in a fixed order and a false positive changes nothing, so the
 * state does not depend on when blocks arrive.
 */
final class OrderRestorer {
    private final OrderTables state;
    private final Orders orders;
    private final ClOrdIds clOrdIds;
    private final HistoryTables tables;
    private final HistoryIndex index;
    private final BlockCache blocks;

    /** Finds any record of a key. */
    private final Lookup lookup = new Lookup();

    /** Finds the order of a continuation that {@link #lookup} has found. */
    private final Lookup orderLookup = new Lookup();

    OrderRestorer(OrderTables state, HistoryTables tables, HistoryIndex index, BlockCache blocks) {
        this.state = state;
        this.orders = state.orders();
        this.clOrdIds = state.clOrdIds();
        this.tables = tables;
        this.index = index;
        this.blocks = blocks;
    }

    /** Restores what the text is or was to {@code sessionId}, and charges the reads to {@code requesterId}. */
    boolean restoreClOrdId(int sessionId, Text text, int requesterId) {
        return lookup.restoreClOrdId(sessionId, text, requesterId);
    }

    /** Restores the order of any session. */
    boolean restoreOrderId(long orderId, int requesterId) {
        return lookup.restoreOrderId(orderId, requesterId);
    }

    /** Starts the reads that {@link #restoreClOrdId} would need, and changes no state. */
    void prefetchClOrdId(int sessionId, Text text, int requesterId) {
        index.findRecords(clOrdIds.computeLongHash(sessionId, text), lookup.candidates);
        prefetchCandidates(requesterId);
    }

    /** Like {@link #prefetchClOrdId}, for {@link #restoreOrderId}. */
    void prefetchOrderId(long orderId, int requesterId) {
        index.findRecordsByOrderId(orderId, lookup.candidates);
        prefetchCandidates(requesterId);
    }

    private void prefetchCandidates(int requesterId) {
        lookup.candidates.forEachInt(record -> blocks.pollBlock(index.findBlock(record), requesterId));
    }

    private final class Lookup {
        final IntArrayList candidates = new IntArrayList();
        private final HistoryRecord record = new HistoryRecord();
        private int recordSessionId;

        boolean restoreClOrdId(int sessionId, Text text, int requesterId) {
            index.findRecords(clOrdIds.computeLongHash(sessionId, text), candidates);
            for (int position = 0; position < candidates.size(); position++) {
                if (!tryLoadRecord(candidates.getInt(position), requesterId)
                        || (recordSessionId == sessionId
                                && holdsText(text)
                                && !tryRestoreRecord(candidates.getInt(position), requesterId))) {
                    return false;
                }
            }
            return true;
        }

        boolean restoreOrderId(long orderId, int requesterId) {
            index.findRecordsByOrderId(orderId, candidates);
            for (int position = 0; position < candidates.size(); position++) {
                if (!tryLoadRecord(candidates.getInt(position), requesterId)) {
                    return false;
                }
                if (record.order.orderId == orderId && !record.isContinuation) {
                    restoreRecord(candidates.getInt(position), restoreOrder());
                }
            }
            return true;
        }

        private boolean tryLoadRecord(int number, int requesterId) {
            int blockNumber = index.findBlock(number);
            HistoryBlock block = blocks.pollBlock(blockNumber, requesterId);
            if (block != null) {
                recordSessionId = block.sessionId;
                block.decodeRecord(number - index.getFirstRecord(blockNumber), record);
            }
            return block != null;
        }

        private boolean holdsText(Text text) {
            boolean isHeld = holdsText(record.accepted, text);
            for (int position = 0; this == lookup && position < record.aliasCount; position++) {
                isHeld |= holdsText(record.aliases[position], text);
            }
            return isHeld;
        }

        private static boolean holdsText(EvictedClOrdId clOrdId, Text text) {
            return clOrdId.use != Use.HIDDEN && clOrdId.text.equals(text);
        }

        private boolean tryRestoreRecord(int number, int requesterId) {
            // An earlier candidate may have restored it, as the same record or as the order of a continuation.
            if (tables.isRestored(number)) {
                return true;
            }
            int order = record.isContinuation ? pollContinuedOrder(requesterId) : restoreOrder();
            if (order != 0) {
                restoreRecord(number, order);
            }
            return order != 0;
        }

        /** Returns 0 while it waits. A rejected order has no OrderID, but keeps its first ClOrdID as the accepted one. */
        private int pollContinuedOrder(int requesterId) {
            long orderId = record.order.orderId;
            Text accepted = record.accepted.text;
            if (!(orderId != 0
                    ? orderLookup.restoreOrderId(orderId, requesterId)
                    : orderLookup.restoreClOrdId(recordSessionId, accepted, requesterId))) {
                return 0;
            }
            int order = orderId != 0
                    ? state.heldCancelTargets().findOrder(recordSessionId, orderId)
                    : clOrdIds.getOrder(clOrdIds.findClOrdId(
                            recordSessionId, accepted, clOrdIds.computeHash(recordSessionId, accepted)));
            if (order == 0) {
                throw new IllegalStateException("the history of session " + recordSessionId
                        + " has aliases but no order for orderId=" + orderId);
            }
            return order;
        }

        private int restoreOrder() {
            int order = orders.createFinishedOrder(
                    recordSessionId, record.order, state.counters().getDay());
            orders.setClOrdId(
                    order,
                    state.clOrdIdMover()
                            .restoreClOrdId(recordSessionId, record.accepted, record.isPlaceholder ? 0 : order));
            state.sessionOrders().addFinishedOrder(recordSessionId, order);
            state.heldCancelTargets().onOrderRestored(recordSessionId, order);
            return order;
        }

        private void restoreRecord(int number, int order) {
            tables.markRestored(number);
            for (int position = record.aliasCount - 1; position >= 0; position--) {
                if (record.aliases[position].use != Use.HIDDEN) {
                    state.clOrdIdMover().restoreClOrdId(recordSessionId, record.aliases[position], order);
                }
            }
        }
    }
}
