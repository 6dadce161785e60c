package io.holdfast.engine.matching.order;

import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/** The venue-wide replicated counters. No ID is ever reset, so IDs are unique across days. */
public final class Counters extends RegionView {
    private static final int LAST_ORDER_ID = 0;
    private static final int LAST_EXEC_ID = 8;
    private static final int LAST_TRADE_ID = 16;
    private static final int END_OF_DAY_BARRIER = 24;
    private static final int RESTING_ORDER_COUNT = 32;
    private static final int DAY = 40;
    private static final int SKIPPED_ORDER_ID_COUNT = 48;
    private static final int LAST_SKIPPED_ORDER_ID = 56;

    public Counters(StateMemory memory) {
        super(memory, "matching.counters");
    }

    /** The result exceeds the ID of every existing order, so it also serves as a barrier. */
    public long allocateOrderId() {
        return addLong(LAST_ORDER_ID, 1);
    }

    public long getLastOrderId() {
        return getLong(LAST_ORDER_ID);
    }

    public void raiseIds(long lastUsedId) {
        addLong(SKIPPED_ORDER_ID_COUNT, Math.max(0, lastUsedId - getLastOrderId()));
        for (int counter : new int[] {LAST_ORDER_ID, LAST_EXEC_ID, LAST_TRADE_ID}) {
            putLong(counter, Math.max(getLong(counter), lastUsedId));
        }
        putLong(LAST_SKIPPED_ORDER_ID, getLastOrderId());
    }

    /** Returns the OrderID after which today's are consecutive. */
    public long getDenseOrderIdBase() {
        return Math.max(getEndOfDayBarrier(), getLastSkippedOrderId());
    }

    public long getLastSkippedOrderId() {
        return getLong(LAST_SKIPPED_ORDER_ID);
    }

    /** Returns how many OrderIDs {@link #raiseIds} has left out. */
    public long getSkippedOrderIdCount() {
        return getLong(SKIPPED_ORDER_ID_COUNT);
    }

    public long getLastExecId() {
        return getLong(LAST_EXEC_ID);
    }

    public long allocateExecId() {
        return addLong(LAST_EXEC_ID, 1);
    }

    public long getLastTradeId() {
        return getLong(LAST_TRADE_ID);
    }

    public long allocateTradeId() {
        return addLong(LAST_TRADE_ID, 1);
    }

    /** Returns how many trading days have been closed. */
    public int getDay() {
        return getInt(DAY);
    }

    /** Orders with a lower ID were entered on an earlier day. */
    public long getEndOfDayBarrier() {
        return getLong(END_OF_DAY_BARRIER);
    }

    public void startNextDay() {
        putInt(DAY, getDay() + 1);
        putLong(END_OF_DAY_BARRIER, allocateOrderId());
    }

    public long getRestingOrderCount() {
        return getLong(RESTING_ORDER_COUNT);
    }

    void addRestingOrders(int delta) {
        addLong(RESTING_ORDER_COUNT, delta);
    }
}
