package io.holdfast.marketdata.builder;

import static io.holdfast.marketdata.builder.OrderRecords.NEXT_IN_SCOPE;
import static io.holdfast.marketdata.builder.OrderRecords.NEXT_IN_TIME;
import static io.holdfast.marketdata.builder.OrderRecords.ORDER_ID;
import static io.holdfast.marketdata.builder.OrderRecords.PREVIOUS_IN_SCOPE;
import static io.holdfast.marketdata.builder.OrderRecords.PREVIOUS_IN_TIME;
import static io.holdfast.marketdata.builder.OrderRecords.PRICE;
import static io.holdfast.marketdata.builder.OrderRecords.QUANTITY;
import static io.holdfast.marketdata.builder.OrderRecords.SCOPE;
import static io.holdfast.marketdata.builder.OrderRecords.SESSION_ID;

import io.holdfast.protocol.BookListener;
import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** The orders that the feed shows: by OrderID, by session and scope, and in one circular list in the order of their arrival. */
final class VisibleOrders {
    /** Stands for no order. Its record is the head of the circular list. */
    static final int NO_SLOT = 0;

    /** One map for millions of orders would stall the feed whenever it grows. */
    private static final int ID_MAP_COUNT = 1021;

    /** A session's map is compacted before a scan of it if fewer than one entry in this many is used. */
    private static final int MAX_CAPACITY_PER_SCOPE = 16;

    final OrderRecords records = new OrderRecords();

    private final Long2LongHashMap[] slotsByOrderId = new Long2LongHashMap[ID_MAP_COUNT];
    private final Int2ObjectHashMap<Int2IntHashMap> scopeHeadsBySession = new Int2ObjectHashMap<>();
    private final Long2LongHashMap expireEpochDaysByOrderId = new Long2LongHashMap(0);
    private int orderCount;
    private int highestSlot;
    private int firstFreeSlot;

    VisibleOrders() {
        Arrays.setAll(slotsByOrderId, _ -> new Long2LongHashMap(NO_SLOT));
        linkInTime(NO_SLOT, NO_SLOT);
    }

    int getOrderCount() {
        return orderCount;
    }

    int findSlot(long orderId) {
        return (int) getIdMap(orderId).get(orderId);
    }

    /** Returns the latest order of the session in that scope, or NO_SLOT. */
    int findScopeHead(int sessionId, int scope) {
        Int2IntHashMap heads = scopeHeadsBySession.get(sessionId);
        return heads == null ? NO_SLOT : heads.get(scope);
    }

    /** Returns the order's slot. */
    int addOrder(long orderId, int sessionId, int scope, long price, int quantity) {
        int slot = allocateSlot();
        records.setLong(slot, ORDER_ID, orderId);
        records.setLong(slot, PRICE, price);
        records.setInt(slot, QUANTITY, quantity);
        records.setInt(slot, SCOPE, scope);
        records.setInt(slot, SESSION_ID, sessionId);
        linkInTime(records.getInt(NO_SLOT, PREVIOUS_IN_TIME), slot);
        linkInTime(slot, NO_SLOT);
        linkInScope(NO_SLOT, slot);
        linkInScope(slot, getScopeHeads(sessionId).put(scope, slot));
        getIdMap(orderId).put(orderId, slot);
        orderCount++;
        return slot;
    }

    void removeOrder(int slot) {
        long orderId = records.getLong(slot, ORDER_ID);
        getIdMap(orderId).remove(orderId);
        if (!expireEpochDaysByOrderId.isEmpty()) {
            expireEpochDaysByOrderId.remove(orderId);
        }
        linkInTime(records.getInt(slot, PREVIOUS_IN_TIME), records.getInt(slot, NEXT_IN_TIME));
        removeFromScope(slot);
        records.setInt(slot, NEXT_IN_TIME, firstFreeSlot);
        records.setInt(slot, QUANTITY, 0);
        firstFreeSlot = slot;
        orderCount--;
    }

    /** Takes the arguments of {@link BookListener#onOrdersCancelled}. */
    void collectSessionOrders(
            int sessionId,
            int instrumentId,
            boolean isBuy,
            boolean includesGoodTillCancel,
            CancelledOrderIds orderIds) {
        Int2IntHashMap heads = getScopeHeads(sessionId);
        if (instrumentId != BookListener.ALL_INSTRUMENTS) {
            collectScope(heads.get(Scopes.toScope(instrumentId, isBuy, false)), orderIds);
            if (includesGoodTillCancel) {
                collectScope(heads.get(Scopes.toScope(instrumentId, isBuy, true)), orderIds);
            }
            return;
        }
        if (heads.capacity() > MAX_CAPACITY_PER_SCOPE * (heads.size() + 1)) {
            heads.compact();
        }
        heads.forEachInt((scope, head) -> {
            if (Scopes.isBuy(scope) == isBuy && (includesGoodTillCancel || !Scopes.isGoodTillCancel(scope))) {
                collectScope(head, orderIds);
            }
        });
    }

    void setExpireEpochDay(long orderId, long epochDay) {
        expireEpochDaysByOrderId.put(orderId, epochDay);
    }

    void collectExpiredOrders(long lastExpiredEpochDay, CancelledOrderIds orderIds) {
        expireEpochDaysByOrderId.forEachLong((orderId, epochDay) -> {
            if (epochDay <= lastExpiredEpochDay) {
                orderIds.addOrderId(orderId);
            }
        });
        for (int slot = 1; slot <= highestSlot; slot++) {
            if (records.getInt(slot, QUANTITY) != 0 && !Scopes.isGoodTillCancel(records.getInt(slot, SCOPE))) {
                orderIds.addOrderId(records.getLong(slot, ORDER_ID));
            }
        }
    }

    private void collectScope(int head, CancelledOrderIds orderIds) {
        for (int slot = head; slot != NO_SLOT; slot = records.getInt(slot, NEXT_IN_SCOPE)) {
            orderIds.addOrderId(records.getLong(slot, ORDER_ID));
        }
    }

    private int allocateSlot() {
        if (firstFreeSlot == NO_SLOT) {
            return ++highestSlot;
        }
        int slot = firstFreeSlot;
        firstFreeSlot = records.getInt(slot, NEXT_IN_TIME);
        return slot;
    }

    private void removeFromScope(int slot) {
        int previous = records.getInt(slot, PREVIOUS_IN_SCOPE);
        int next = records.getInt(slot, NEXT_IN_SCOPE);
        linkInScope(previous, next);
        if (previous == NO_SLOT) {
            Int2IntHashMap heads = getScopeHeads(records.getInt(slot, SESSION_ID));
            if (next == NO_SLOT) {
                heads.remove(records.getInt(slot, SCOPE));
            } else {
                heads.put(records.getInt(slot, SCOPE), next);
            }
        }
    }

    private void linkInTime(int previous, int next) {
        records.setInt(previous, NEXT_IN_TIME, next);
        records.setInt(next, PREVIOUS_IN_TIME, previous);
    }

    /** Nothing reads the scope links of NO_SLOT. */
    private void linkInScope(int previous, int next) {
        records.setInt(previous, NEXT_IN_SCOPE, next);
        records.setInt(next, PREVIOUS_IN_SCOPE, previous);
    }

    private Long2LongHashMap getIdMap(long orderId) {
        return slotsByOrderId[(int) (orderId % ID_MAP_COUNT)];
    }

    private Int2IntHashMap getScopeHeads(int sessionId) {
        return scopeHeadsBySession.computeIfAbsent(sessionId, _ -> new Int2IntHashMap(NO_SLOT));
    }
}
