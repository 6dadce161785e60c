package io.holdfast.engine.matching.order;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** One range for each forced recovery, of the OrderIDs that its lost entries may have issued. */
public final class LostOrderIds {
    private static final int FIRST_ORDER_ID = 0;
    private static final int LAST_ORDER_ID = 1;
    private static final int COLUMN_COUNT = 2;

    private final LongTable ranges;

    public LostOrderIds(StateMemory memory) {
        ranges = new LongTable(memory, "matching.lostOrderIds", COLUMN_COUNT);
    }

    /** {@code firstOrderId} must be positive. */
    public void addRange(long firstOrderId, long lastOrderId) {
        int row = 0;
        while (ranges.getFlag(row, FIRST_ORDER_ID)) {
            row++;
        }
        ranges.setValue(row, FIRST_ORDER_ID, firstOrderId);
        ranges.setValue(row, LAST_ORDER_ID, lastOrderId);
    }

    public boolean containsOrderId(long orderId) {
        for (int row = 0; ranges.getFlag(row, FIRST_ORDER_ID); row++) {
            if (orderId >= ranges.getValue(row, FIRST_ORDER_ID) && orderId <= ranges.getValue(row, LAST_ORDER_ID)) {
                return true;
            }
        }
        return false;
    }
}
