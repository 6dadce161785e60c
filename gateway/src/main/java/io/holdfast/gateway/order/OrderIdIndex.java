package io.holdfast.gateway.order;

import static io.holdfast.gateway.order.OrderRecords.NO_RECORD;

import org.agrona.collections.Hashing;

/**
 * Finds the {@link OrderRecords} by OrderID. Only a late response to a request without an OrigClOrdID needs that, so the
 * index is built at the first lookup, and dropped once later orders have filled it. A lookup skips its obsolete entries.
 */
final class OrderIdIndex {
    private static final int[] NOT_BUILT = {};
    private static final int SLOTS_PER_RECORD = 2;

    private final OrderRecords records;
    private int[] slots = NOT_BUILT;
    private int entryCount;

    OrderIdIndex(OrderRecords records) {
        this.records = records;
    }

    /** Returns NO_RECORD if {@code owner} has no such order. */
    int findOrder(int owner, long orderId) {
        if (slots.length == 0) {
            buildIndex();
        }
        int slot = toHomeSlot(orderId);
        while (slots[slot] != NO_RECORD && !isOrder(slots[slot], owner, orderId)) {
            slot = (slot + 1) % slots.length;
        }
        return slots[slot];
    }

    /** Takes note that {@code order} may have got its OrderID. */
    void onOrderWritten(int order) {
        if (entryCount < slots.length - slots.length / 4) {
            addOrder(order);
        } else if (slots.length != 0) {
            slots = NOT_BUILT;
        }
    }

    private void buildIndex() {
        slots = new int[SLOTS_PER_RECORD * records.getCapacity()];
        entryCount = 0;
        for (int record = NO_RECORD + 1; record < records.getCapacity(); record++) {
            if (records.holdsOrder(record)) {
                addOrder(record);
            }
        }
    }

    private void addOrder(int order) {
        if (records.getOrderId(order) == 0) {
            return;
        }
        int slot = toHomeSlot(records.getOrderId(order));
        while (slots[slot] != NO_RECORD && slots[slot] != order) {
            slot = (slot + 1) % slots.length;
        }
        entryCount += slots[slot] == NO_RECORD ? 1 : 0;
        slots[slot] = order;
    }

    private boolean isOrder(int record, int owner, long orderId) {
        return records.holdsOrder(record) && records.getOrderId(record) == orderId && records.getOwner(record) == owner;
    }

    private int toHomeSlot(long orderId) {
        return Math.floorMod(Hashing.hash(orderId), slots.length);
    }
}
