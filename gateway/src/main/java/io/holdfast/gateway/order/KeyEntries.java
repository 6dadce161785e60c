package io.holdfast.gateway.order;

/** The layout of a shard of the {@link OrderTable}: a hash table with linear probing from keys to {@link OrderRecords}. */
final class KeyEntries {
    static final int ENTRY_LONGS = 2;
    static final int TICK_BITS = 24;

    private static final int KEY = 0;
    /** The tick of the last update, the AliasType and the record. */
    private static final int VALUE = 1;

    private static final int TYPE_SHIFT = 32;
    private static final int TYPE_MASK = 0x7F;
    private static final int TICK_SHIFT = 20;
    private static final AliasType[] ALIAS_TYPES = AliasType.values();

    private KeyEntries() {}

    /** Returns the index in {@code shard} of the entry with {@code key}, or of the free slot where it belongs. */
    static int findSlot(long[] shard, long key) {
        long slotCount = shard.length / ENTRY_LONGS;
        int slot = (int) ((Integer.toUnsignedLong((int) key) * slotCount) >>> Integer.SIZE) * ENTRY_LONGS;
        while (getKey(shard, slot) != 0 && getKey(shard, slot) != key) {
            slot = slot + ENTRY_LONGS == shard.length ? 0 : slot + ENTRY_LONGS;
        }
        return slot;
    }

    /** Returns 0 for a free slot. */
    static long getKey(long[] shard, int slot) {
        return shard[slot + KEY];
    }

    /** Returns NO_RECORD for a free slot. */
    static int getRecord(long[] shard, int slot) {
        return (int) shard[slot + VALUE];
    }

    static AliasType getAliasType(long[] shard, int slot) {
        return ALIAS_TYPES[(int) (shard[slot + VALUE] >>> TYPE_SHIFT) & TYPE_MASK];
    }

    /** A tick is about a millisecond. The age wraps after five hours. */
    static long getAgeTicks(long[] shard, int slot, long nowNs) {
        return ((nowNs >>> TICK_SHIFT) - (shard[slot + VALUE] >>> (Long.SIZE - TICK_BITS))) & ((1L << TICK_BITS) - 1);
    }

    @SuppressWarnings("EnumOrdinal") // The value never leaves this process.
    static void writeEntry(long[] shard, int slot, long key, AliasType type, int record, long nowNs) {
        shard[slot + KEY] = key;
        shard[slot + VALUE] =
                (nowNs >>> TICK_SHIFT) << (Long.SIZE - TICK_BITS) | (long) type.ordinal() << TYPE_SHIFT | record;
    }
}
