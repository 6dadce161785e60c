package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PagedRegion;

/** The venue-wide replicated counters. No ID is ever reset, so IDs are unique across days. */
final class Counters {
    private static final int LAST_ORDER_ID = 0;
    private static final int LAST_EXEC_ID = 8;
    private static final int LAST_TRADE_ID = 16;
    private static final int END_OF_DAY_BARRIER = 24;
    private static final int RESTING_ORDER_COUNT = 32;
    private static final int DAY = 40;

    private final PagedRegion region;

    Counters(PagedRegion region) {
        this.region = region;
    }

    /** The result exceeds the ID of every existing order, so it also serves as a barrier. */
    long allocateOrderId() {
        return region.addLong(LAST_ORDER_ID, 1);
    }

    long allocateExecId() {
        return region.addLong(LAST_EXEC_ID, 1);
    }

    long allocateTradeId() {
        return region.addLong(LAST_TRADE_ID, 1);
    }

    /** Returns how many trading days have been closed. */
    int getDay() {
        return region.getInt(DAY);
    }

    /** Orders with a lower ID were entered on an earlier day. */
    long getEndOfDayBarrier() {
        return region.getLong(END_OF_DAY_BARRIER);
    }

    void startNextDay() {
        region.putInt(DAY, getDay() + 1);
        region.putLong(END_OF_DAY_BARRIER, allocateOrderId());
    }

    long getRestingOrderCount() {
        return region.getLong(RESTING_ORDER_COUNT);
    }

    void addRestingOrders(int delta) {
        region.addLong(RESTING_ORDER_COUNT, delta);
    }
}
