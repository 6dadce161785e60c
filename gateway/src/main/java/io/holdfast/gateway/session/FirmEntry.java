package io.holdfast.gateway.session;

import io.holdfast.config.FairShare;
import io.holdfast.gateway.admission.FirmAccount;
import io.holdfast.gateway.order.OrderTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** A firm's sessions, and what they share at this gateway. {@code firmCount} supplies the number of all firms. */
record FirmEntry(FirmAccount account, FirmQueue queue, List<SessionEntry> sessions, IntSupplier firmCount) {
    FirmEntry(FirmAccount account, IntSupplier firmCount) {
        this(account, new FirmQueue(account), new ArrayList<>(), firmCount);
    }

    /** Tells whether the firm may have another open order in {@code table}. */
    boolean hasOrderCapacity(OrderTable table) {
        double capacity = (double) table.getMaxOpenOrderCount();
        if (table.getOpenOrderCount() < FairShare.FIRST_RESTRICTION_FRACTION * capacity) {
            return true;
        }
        return !FairShare.isExceeded(
                countOpenOrders() / capacity, table.getOpenOrderCount() / capacity, firmCount.getAsInt());
    }

    long countOpenOrders() {
        long orderCount = 0;
        for (int index = 0; index < sessions.size(); index++) {
            ActiveSession active = sessions.get(index).getActive();
            orderCount += active == null ? 0 : active.getOpenOrderCount();
        }
        return orderCount;
    }
}
