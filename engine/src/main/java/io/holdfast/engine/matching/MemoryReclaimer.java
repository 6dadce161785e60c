package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * Frees the ClOrdIDs of earlier days, and then their orders. It must not run while a sweep may still close such an
 * order, or has a cursor that points at one.
 */
final class MemoryReclaimer {
    private static final int PHASE = 0;
    private static final int CURSOR = 4;
    private static final int GENERATION = 8;

    private static final int IDLE = 0;
    private static final int FREEING_CL_ORD_IDS = 1;
    private static final int FREEING_ORDERS = 2;

    private final RegionView region;
    private final MatchingState state;

    MemoryReclaimer(StateMemory memory, MatchingState state) {
        this.region = new RegionView(memory, "matching.reclaimer");
        this.state = state;
    }

    boolean hasWork() {
        return region.getInt(PHASE) != IDLE;
    }

    /** An order that was open in the current generation has not been freed. */
    int getGeneration() {
        return region.getInt(GENERATION);
    }

    /** Starts from the beginning, also if an earlier day is still being reclaimed. */
    void startReclaiming() {
        startPhase(FREEING_CL_ORD_IDS);
    }

    void reclaimRecords(int maxRecordCount) {
        for (int count = 0; count < maxRecordCount && hasWork(); count++) {
            if (region.getInt(PHASE) == FREEING_CL_ORD_IDS) {
                reclaimNextClOrdId();
            } else {
                reclaimNextOrder();
            }
        }
    }

    private void reclaimNextClOrdId() {
        int cursor = state.clOrdIds.reclaimNextClOrdId(region.getInt(CURSOR));
        region.putInt(CURSOR, cursor);
        if (cursor == 0) {
            region.putInt(GENERATION, getGeneration() + 1);
            startPhase(FREEING_ORDERS);
        }
    }

    private void reclaimNextOrder() {
        Orders orders = state.orders;
        int order = region.getInt(CURSOR) + 1;
        region.putInt(CURSOR, order);
        if (order > orders.getHighestOrder()) {
            startPhase(IDLE);
        } else if (orders.isAllocated(order) && orders.wasClosedBefore(order, state.counters.getDay())) {
            orders.freeOrder(order);
        }
    }

    private void startPhase(int phase) {
        region.putInt(PHASE, phase);
        region.putInt(CURSOR, 0);
    }
}
