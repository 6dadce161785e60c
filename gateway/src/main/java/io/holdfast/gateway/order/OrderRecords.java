package io.holdfast.gateway.order;

import java.util.Arrays;

/**
 * The order states of an {@link OrderTable}, in pages of reference-counted records. A <em>redirect</em> is a record that stands
 * for another one, so that all ClOrdIDs that refer to it pass to another order in one step.
 */
final class OrderRecords {
    /** In place of a record's index. */
    static final int NO_RECORD = 0;
    /** The owner of NO_RECORD. */
    static final int NO_OWNER = 0;

    private static final int OWNER_AND_REFERENCE_COUNT = 0;
    private static final int ORDER_ID = 1;
    /** Without an OrderID, pendingSeqNum. */
    private static final int AVERAGE_PRICE = 2;

    private static final int QUANTITIES = 3;
    /** OPEN_BIT, SURVIVES_CLOSE_BIT and LeavesQty, or finishTimeNs. The lowest byte is the OrdStatus. */
    private static final int STATUS = 4;

    private static final int RECORD_LONGS = 5;
    /** The target of a redirect, or the next free record. */
    private static final int NEXT_RECORD = ORDER_ID;

    private static final long OPEN_BIT = Long.MIN_VALUE;
    private static final long SURVIVES_CLOSE_BIT = 1L << 62;
    private static final long ORD_STATUS_MASK = 0xFF;
    /** The STATUS of a redirect. */
    private static final long REDIRECT = ORD_STATUS_MASK;

    private static final int PAGE_BITS = 10;
    private static final int PAGE_RECORDS = 1 << PAGE_BITS;

    private long[][] pages = {new long[PAGE_RECORDS * RECORD_LONGS]};
    private int pageCount = 1;
    private int nextUnusedRecord = NO_RECORD + 1;
    private int firstFreeRecord;
    private int usedCount = 1;

    int getCapacity() {
        return pageCount * PAGE_RECORDS;
    }

    int getFreeCount() {
        return getCapacity() - usedCount;
    }

    long getSizeBytes() {
        return (long) getCapacity() * RECORD_LONGS * Long.BYTES;
    }

    void addPage() {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
        }
        pages[pageCount++] = new long[PAGE_RECORDS * RECORD_LONGS];
    }

    /** Returns a record without references, which counts as a finished order. Requires a free record. */
    int addRecord(int owner) {
        int record = firstFreeRecord == NO_RECORD ? nextUnusedRecord++ : firstFreeRecord;
        firstFreeRecord = (int) getField(record, NEXT_RECORD);
        usedCount++;
        setField(record, OWNER_AND_REFERENCE_COUNT, (long) owner << Integer.SIZE);
        setField(record, STATUS, 0);
        return record;
    }

    void addReference(int record) {
        changeReferenceCount(record, record == NO_RECORD ? 0 : 1);
    }

    /** Frees {@code record} with its last reference. */
    void removeReference(int record) {
        int current = record;
        while (current != NO_RECORD && changeReferenceCount(current, -1) == 0) {
            int target = isRedirect(current) ? (int) getField(current, NEXT_RECORD) : NO_RECORD;
            setField(current, NEXT_RECORD, firstFreeRecord);
            firstFreeRecord = current;
            usedCount--;
            current = target;
        }
    }

    /** Makes {@code record} stand for {@code target}, which must not lead back to it. */
    void redirectRecord(int record, int target) {
        addReference(target);
        if (isRedirect(record)) {
            removeReference((int) getField(record, NEXT_RECORD));
        }
        setField(record, NEXT_RECORD, target);
        setField(record, STATUS, REDIRECT);
    }

    /** Follows the redirects from {@code record}. The methods that take an {@code order} require the result. */
    int resolveOrder(int record) {
        int order = record;
        while (isRedirect(order)) {
            order = (int) getField(order, NEXT_RECORD);
        }
        return order;
    }

    /** Returns false for a free record and for a redirect. */
    boolean holdsOrder(int record) {
        return getReferenceCount(record) != 0 && !isRedirect(record);
    }

    int getReferenceCount(int record) {
        return (int) getField(record, OWNER_AND_REFERENCE_COUNT);
    }

    int getOwner(int order) {
        return (int) (getField(order, OWNER_AND_REFERENCE_COUNT) >>> Integer.SIZE);
    }

    long getOrderId(int order) {
        return getField(order, ORDER_ID);
    }

    boolean isOpen(int order) {
        return (getField(order, STATUS) & OPEN_BIT) != 0;
    }

    /** For a finished order. The time is rounded up to a multiple of 256 ns. */
    long getFinishTimeNs(int order) {
        return getField(order, STATUS) & ~ORD_STATUS_MASK;
    }

    void readState(int order, OrderState state) {
        long status = getField(order, STATUS);
        state.orderId = getOrderId(order);
        state.averagePrice = state.orderId == 0 ? 0 : getField(order, AVERAGE_PRICE);
        state.pendingSeqNum = state.orderId == 0 ? getField(order, AVERAGE_PRICE) : 0;
        state.orderQuantity = (int) (getField(order, QUANTITIES) >>> Integer.SIZE);
        state.cumulativeQuantity = (int) getField(order, QUANTITIES);
        state.leavesQuantity = isOpen(order) ? (int) (status >>> Byte.SIZE) : 0;
        state.finishTimeNs = isOpen(order) ? 0 : getFinishTimeNs(order);
        state.survivesClose = isOpen(order) && (status & SURVIVES_CLOSE_BIT) != 0;
        state.ordStatus = (byte) status;
    }

    void writeState(int order, OrderState state, boolean isFinished) {
        long progress = isFinished
                ? Math.max(0, state.finishTimeNs + ORD_STATUS_MASK) & ~ORD_STATUS_MASK
                : OPEN_BIT | (state.survivesClose ? SURVIVES_CLOSE_BIT : 0) | (long) state.leavesQuantity << Byte.SIZE;
        setField(order, ORDER_ID, state.orderId);
        setField(order, AVERAGE_PRICE, state.orderId == 0 ? state.pendingSeqNum : state.averagePrice);
        setField(order, QUANTITIES, (long) state.orderQuantity << Integer.SIZE | state.cumulativeQuantity);
        setField(order, STATUS, progress | (state.ordStatus & ORD_STATUS_MASK));
    }

    private boolean isRedirect(int record) {
        return getField(record, STATUS) == REDIRECT;
    }

    /** Returns the new count. */
    private int changeReferenceCount(int record, int change) {
        long value = getField(record, OWNER_AND_REFERENCE_COUNT) + change;
        setField(record, OWNER_AND_REFERENCE_COUNT, value);
        return (int) value;
    }

    private long getField(int record, int field) {
        return pages[record >>> PAGE_BITS][(record & (PAGE_RECORDS - 1)) * RECORD_LONGS + field];
    }

    private void setField(int record, int field, long value) {
        pages[record >>> PAGE_BITS][(record & (PAGE_RECORDS - 1)) * RECORD_LONGS + field] = value;
    }
}
