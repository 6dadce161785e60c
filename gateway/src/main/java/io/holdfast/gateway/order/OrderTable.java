package io.holdfast.gateway.order;

import static io.holdfast.gateway.order.OrderRecords.NO_RECORD;

import java.util.function.LongSupplier;

/**
 * The entries of every {@link OrderCache} of a gateway: one record for each order, to which the keys of all its ClOrdIDs refer.
 * One table has a steady size, whereas thousands of small ones would each grow with every new peak of their own. See
 * journal/measurements/order-path.md and journal/decisions/clordid-aliases.md.
 */
public final class OrderTable {
    /** Even, so that a stored key stays odd. */
    private static final long OWNER_MULTIPLIER = 0xD6E8_FEB8_6659_FD92L;

    private final OrderRecords records = new OrderRecords();
    private final OrderIdIndex orderIds = new OrderIdIndex(records);
    private final OrderStorage storage;
    private final long seed;
    private long openOrderCount;
    // The entry of the last selectOrder.
    private long selectedKey;
    private long[] selectedShard = new long[0];
    private int selectedSlot;

    /** Creates a table that takes about {@code maxBytes} at most. */
    public OrderTable(long seed, long maxBytes) {
        this.seed = seed;
        storage = new OrderStorage(records, maxBytes);
    }

    /** {@code dayStartNs} supplies the time of the last reported close, which has freed the ClOrdIDs of finished orders. */
    public void setDayStartSupplier(LongSupplier dayStartNs) {
        storage.setDayStartSupplier(dayStartNs);
    }

    public long getOpenOrderCount() {
        return openOrderCount;
    }

    public long getMaxOpenOrderCount() {
        return storage.getMaxOpenOrderCount();
    }

    /** Allocates now what the first orders of {@code sessionCount} sessions would. It can take tens of milliseconds. */
    public void reserveCapacity(int sessionCount) {
        storage.reserveCapacity(sessionCount);
    }

    long getEvictedFinishTimeNs() {
        return storage.getEvictedFinishTimeNs();
    }

    long getSeed() {
        return seed;
    }

    long getSizeBytes() {
        return storage.getSizeBytes();
    }

    OrderOwner addOwner() {
        return storage.addOwner();
    }

    void removeOwner(OrderOwner owner) {
        changeOpenOrderCount(owner, -owner.openOrderCount);
        storage.removeOwner(owner);
    }

    boolean findOrder(OrderOwner owner, long key, OrderState state) {
        int order = getOrderHandle(owner, key);
        if (order != NO_RECORD) {
            records.readState(order, state);
        }
        return order != NO_RECORD;
    }

    /** Returns a number that all keys of one order share, or 0 if {@code key} leads to none. */
    int getOrderHandle(OrderOwner owner, long key) {
        return isOrderIdKey(key) ? orderIds.findOrder(owner.id, key >>> 1) : selectOrder(owner, key);
    }

    boolean hasSeveralKeys(OrderOwner owner, long key) {
        return records.getReferenceCount(getOrderHandle(owner, key)) > 1;
    }

    void addMissingKey(OrderOwner owner, long key) {
        storage.addMissingKey(owner, toStoredKey(owner, key));
    }

    boolean mayBeMissing(OrderOwner owner, long key) {
        return storage.mayBeMissing(owner, toStoredKey(owner, key));
    }

    AliasType getAliasType(OrderOwner owner, long key) {
        selectOrder(owner, key);
        return getSelectedType();
    }

    /** Updates the order of {@code key} if that has the same OrderID or awaits its own. Otherwise adds an order. */
    void putOrder(OrderOwner owner, long key, OrderState state, boolean isFinished, long nowNs) {
        int order = selectOrderForUpdate(owner, key, nowNs);
        if (!isSelectedKeyPendingOrder(order) && !hasOrderId(order, state.orderId)) {
            boolean hasFinishedEarlier = !records.isOpen(order) && records.getFinishTimeNs(order) <= state.finishTimeNs;
            if (order != NO_RECORD && hasFinishedEarlier && getSelectedType() == AliasType.NONE) {
                // The close that has freed this ClOrdID has freed the others of its order too.
                records.redirectRecord(order, NO_RECORD);
            }
            order = records.addRecord(owner.id);
        }
        changeOpenOrderCount(owner, (isFinished ? 0 : 1) - (records.isOpen(order) ? 1 : 0));
        records.writeState(order, state, isFinished);
        orderIds.onOrderWritten(order);
        linkSelectedKey(owner, AliasType.NONE, order, nowNs);
    }

    /** Does nothing if {@code targetKey} leads to no order. */
    void putAlias(OrderOwner owner, long key, AliasType type, long targetKey, long nowNs) {
        storage.reserveEntry(toStoredKey(owner, key), nowNs);
        int order = getOrderHandle(owner, targetKey);
        if (order != NO_RECORD) {
            selectOrder(owner, key);
            linkSelectedKey(owner, type, order, nowNs);
        }
    }

    void removeKey(OrderOwner owner, long key, long nowNs) {
        if (selectOrder(owner, key) != NO_RECORD) {
            linkSelectedKey(owner, AliasType.COMMITTED, NO_RECORD, nowNs);
        }
    }

    private void linkSelectedKey(OrderOwner owner, AliasType type, int order, long nowNs) {
        int oldOrder = records.resolveOrder(getSelectedRecord());
        // A report and a page of the Logon's load may each have added the order, under different ClOrdIDs.
        boolean isSameOrder = hasOrderId(oldOrder, records.getOrderId(order));
        if (oldOrder != order && (isSameOrder || isSelectedKeyPendingOrder(oldOrder))) {
            changeOpenOrderCount(owner, records.isOpen(oldOrder) ? -1 : 0);
            records.redirectRecord(oldOrder, isSameOrder ? order : NO_RECORD);
        }
        writeSelectedEntry(type, order, nowNs);
    }

    /** Tells whether the selected key is the ClOrdID of {@code order}, which awaits its acknowledgement. */
    private boolean isSelectedKeyPendingOrder(int order) {
        return records.getOrderId(order) == 0 && records.isOpen(order) && getSelectedType() == AliasType.NONE;
    }

    private boolean hasOrderId(int order, long orderId) {
        return orderId != 0 && records.getOrderId(order) == orderId;
    }

    private void changeOpenOrderCount(OrderOwner owner, long change) {
        owner.openOrderCount += change;
        openOrderCount += change;
    }

    /** Like {@link #selectOrder}, after making room for one entry and one record. */
    private int selectOrderForUpdate(OrderOwner owner, long key, long nowNs) {
        storage.reserveEntry(toStoredKey(owner, key), nowNs);
        return selectOrder(owner, key);
    }

    /** Selects the slot that holds {@code key}, or the free one where it belongs. Returns its order, or NO_RECORD. */
    private int selectOrder(OrderOwner owner, long key) {
        selectedKey = toStoredKey(owner, key);
        selectedShard = storage.getShard(selectedKey);
        selectedSlot = KeyEntries.findSlot(selectedShard, selectedKey);
        int order = records.resolveOrder(getSelectedRecord());
        return records.getOwner(order) == owner.id ? order : NO_RECORD;
    }

    private int getSelectedRecord() {
        return KeyEntries.getRecord(selectedShard, selectedSlot);
    }

    private AliasType getSelectedType() {
        return KeyEntries.getAliasType(selectedShard, selectedSlot);
    }

    private void writeSelectedEntry(AliasType type, int record, long nowNs) {
        if (KeyEntries.getKey(selectedShard, selectedSlot) == 0) {
            storage.onEntryAdded(selectedKey);
        }
        records.addReference(record);
        records.removeReference(getSelectedRecord());
        KeyEntries.writeEntry(selectedShard, selectedSlot, selectedKey, type, record, nowNs);
    }

    /** Returns a key that can be looked up and be the target of an alias. It is even, unlike that of a ClOrdID. */
    static long toOrderIdKey(long orderId) {
        return orderId << 1;
    }

    private static boolean isOrderIdKey(long key) {
        return (key & 1) == 0;
    }

    private static long toStoredKey(OrderOwner owner, long key) {
        return key ^ (owner.id * OWNER_MULTIPLIER);
    }
}
