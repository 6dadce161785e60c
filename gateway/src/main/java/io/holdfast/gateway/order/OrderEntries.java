package io.holdfast.gateway.order;

/**
 * The layout of an entry of the {@link OrderTable}, which starts at index {@code slot} of {@code entries}. It holds the state of
 * an order, or is an alias of another entry. Its serial number changes when its key passes to another order, which
 * invalidates its aliases.
 */
final class OrderEntries {
    static final int ENTRY_LONGS = 6;
    static final int TICK_BITS = 24;

    private static final int KEY = 0;
    private static final int SERIAL_AND_OWNER = 1;
    private static final int ORDER_ID = 2;
    private static final int AVERAGE_PRICE = 3;
    private static final int QUANTITIES = 4;

    /** The tick of the last update, OrdStatus, FINISHED_BIT, and LeavesQty or the AliasType. A finished order has its finishTimeNs instead of the tick and LeavesQty. */
    private static final int STATUS = 5;

    private static final int TARGET_KEY = AVERAGE_PRICE;
    private static final int TARGET_SERIAL = QUANTITIES;

    /** In place of an OrdStatus. */
    private static final byte ALIAS = -1;

    private static final int TICK_SHIFT = 20;
    private static final int QUANTITY_BITS = 31;
    private static final long FINISHED_BIT = 1L << QUANTITY_BITS;
    private static final int FINISH_TIME_SHIFT = 8;
    private static final int ORD_STATUS_SHIFT = 32;
    private static final AliasType[] ALIAS_TYPES = AliasType.values();

    private OrderEntries() {}

    /** Returns 0 for a free slot. */
    static long getKey(long[] entries, int slot) {
        return entries[slot + KEY];
    }

    static int getOwner(long[] entries, int slot) {
        return (int) entries[slot + SERIAL_AND_OWNER];
    }

    static int getSerial(long[] entries, int slot) {
        return (int) (entries[slot + SERIAL_AND_OWNER] >>> Integer.SIZE);
    }

    static long getOrderId(long[] entries, int slot) {
        return entries[slot + ORDER_ID];
    }

    static long getTargetKey(long[] entries, int slot) {
        return entries[slot + TARGET_KEY];
    }

    static int getTargetSerial(long[] entries, int slot) {
        return (int) entries[slot + TARGET_SERIAL];
    }

    static AliasType getAliasType(long[] entries, int slot) {
        long status = entries[slot + STATUS];
        return (byte) (status >>> ORD_STATUS_SHIFT) == ALIAS ? ALIAS_TYPES[(byte) status] : AliasType.NONE;
    }

    static boolean isOpenOrder(long[] entries, int slot) {
        return getKey(entries, slot) != 0 && (entries[slot + STATUS] & FINISHED_BIT) == 0;
    }

    /** A tick is about a millisecond. The age wraps after five hours. */
    static long getAgeTicks(long[] entries, int slot, long nowNs) {
        return ((nowNs >>> TICK_SHIFT) - (entries[slot + STATUS] >>> (Long.SIZE - TICK_BITS)))
                & ((1L << TICK_BITS) - 1);
    }

    static long getFinishTimeNs(long[] entries, int slot) {
        long status = entries[slot + STATUS];
        return ((status >>> (Long.SIZE - TICK_BITS)) << QUANTITY_BITS | (status & (FINISHED_BIT - 1)))
                << FINISH_TIME_SHIFT;
    }

    static void readState(long[] entries, int slot, OrderState state) {
        state.orderId = entries[slot + ORDER_ID];
        state.averagePrice = entries[slot + AVERAGE_PRICE];
        state.orderQuantity = (int) (entries[slot + QUANTITIES] >>> Integer.SIZE);
        state.cumulativeQuantity = (int) entries[slot + QUANTITIES];
        boolean isOpen = isOpenOrder(entries, slot);
        state.leavesQuantity = isOpen ? (int) (entries[slot + STATUS] & (FINISHED_BIT - 1)) : 0;
        state.finishTimeNs = isOpen ? 0 : getFinishTimeNs(entries, slot);
        state.ordStatus = (byte) (entries[slot + STATUS] >>> ORD_STATUS_SHIFT);
    }

    /** The entry keeps its serial number if it already belongs to {@code orderId}, or to an order that awaits its OrderID. */
    static void writeIdentity(long[] entries, int slot, int owner, long key, long orderId, int newSerial) {
        long oldOrderId = getOrderId(entries, slot);
        boolean isSameOrder = oldOrderId == 0 ? isOpenOrder(entries, slot) : oldOrderId == orderId;
        long serial = isSameOrder ? getSerial(entries, slot) : newSerial;
        entries[slot + KEY] = key;
        entries[slot + SERIAL_AND_OWNER] = serial << Integer.SIZE | Integer.toUnsignedLong(owner);
        entries[slot + ORDER_ID] = orderId;
    }

    static void writeState(long[] entries, int slot, OrderState state, boolean isFinished, long nowNs) {
        entries[slot + AVERAGE_PRICE] = state.averagePrice;
        entries[slot + QUANTITIES] = (long) state.orderQuantity << Integer.SIZE | state.cumulativeQuantity;
        if (isFinished) {
            long time = Math.ceilDiv(state.finishTimeNs, 1 << FINISH_TIME_SHIFT);
            entries[slot + STATUS] = toStatus(state.ordStatus, (time >>> QUANTITY_BITS) << TICK_SHIFT)
                    | FINISHED_BIT
                    | (time & (FINISHED_BIT - 1));
        } else {
            entries[slot + STATUS] = toStatus(state.ordStatus, nowNs) | state.leavesQuantity;
        }
    }

    @SuppressWarnings("EnumOrdinal") // The value never leaves this process.
    static void writeAlias(long[] entries, int slot, AliasType type, long targetKey, int targetSerial, long nowNs) {
        entries[slot + TARGET_KEY] = targetKey;
        entries[slot + TARGET_SERIAL] = targetSerial;
        entries[slot + STATUS] = toStatus(ALIAS, nowNs) | FINISHED_BIT | type.ordinal();
    }

    private static long toStatus(byte ordStatus, long nowNs) {
        return (nowNs >>> TICK_SHIFT) << (Long.SIZE - TICK_BITS) | (ordStatus & 0xFFL) << ORD_STATUS_SHIFT;
    }
}
