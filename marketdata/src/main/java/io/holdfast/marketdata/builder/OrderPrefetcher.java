package io.holdfast.marketdata.builder;

import io.holdfast.platform.ring.MessageQueue;

/**
 * Reads what the next events will touch. An event has about ten dependent cache misses; here those of different events overlap,
 * because each loop is short and takes one step of every chain. See journal/decisions/market-data.md.
 */
final class OrderPrefetcher {
    private static final int GROUP_SIZE = 64;

    private final BookEvent event = new BookEvent();
    private final long[] orderIds = new long[GROUP_SIZE];
    private final int[] sessionIds = new int[GROUP_SIZE];
    private final int[] scopes = new int[GROUP_SIZE];
    private final int[] slots = new int[GROUP_SIZE];

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    /** Returns how many of the first {@code events} it has covered. It changes nothing that a later call can see. */
    int prefetchEvents(MessageQueue events, VisibleOrders orders) {
        int eventCount = 0;
        int changedCount = 0;
        int addedCount = 0;
        int endOffset = events.getHeadOffset() + events.getByteCount();
        for (int offset = events.getHeadOffset(); offset < endOffset && eventCount < GROUP_SIZE; eventCount++) {
            event.decodeEvent(events.getBuffer(), offset + MessageQueue.PREFIX_LENGTH);
            offset += MessageQueue.PREFIX_LENGTH + events.getLengthAt(offset);
            switch (event.type) {
                case BookEvent.ORDER_ADDED -> {
                    sessionIds[addedCount] = event.sessionId;
                    scopes[addedCount++] = Scopes.toScope(event.instrumentId, event.isBuy, event.isGoodTillCancel);
                    orderIds[GROUP_SIZE - addedCount] = event.id;
                }
                case BookEvent.ORDER_REDUCED, BookEvent.ORDER_EXECUTED, BookEvent.ORDER_REMOVED ->
                    orderIds[changedCount++] = event.id;
                default -> {}
            }
        }
        for (int index = 0; index < changedCount; index++) {
            slots[index] = orders.findSlot(orderIds[index]);
        }
        for (int index = 0; index < addedCount; index++) {
            checksum += orders.findSlot(orderIds[GROUP_SIZE - 1 - index]);
        }
        for (int index = 0; index < addedCount; index++) {
            slots[changedCount + index] = orders.findScopeHead(sessionIds[index], scopes[index]);
        }
        for (int index = 0; index < changedCount + addedCount; index++) {
            checksum += readRecord(orders.records, slots[index]);
        }
        prefetchNeighbors(orders, changedCount);
        return eventCount;
    }

    private void prefetchNeighbors(VisibleOrders orders, int slotCount) {
        OrderRecords records = orders.records;
        for (int field = OrderRecords.PREVIOUS_IN_TIME; field <= OrderRecords.NEXT_IN_SCOPE; field++) {
            for (int index = 0; index < slotCount; index++) {
                checksum += records.getInt(records.getInt(slots[index], field), OrderRecords.NEXT_IN_TIME);
            }
        }
        for (int index = 0; index < slotCount; index++) {
            checksum += orders.findScopeHead(
                    records.getInt(slots[index], OrderRecords.SESSION_ID),
                    records.getInt(slots[index], OrderRecords.SCOPE));
        }
    }

    private static int readRecord(OrderRecords records, int slot) {
        return records.getInt(slot, OrderRecords.ORDER_ID) + records.getInt(slot, OrderRecords.NEXT_IN_SCOPE);
    }
}
