package io.holdfast.gateway.order;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The last reported state of one session's orders, by a seeded 64-bit hash of the ClOrdID, for pending notices. Finished
 * orders stay for two seconds, because a cancel may have crossed their last report. The table is sharded so that no
 * rebuild stalls the event loop, and a rebuild is also the only way in which entries are removed.
 */
public final class OrderCache {
    private static final int SHARD_BITS = 6;
    private static final int ENTRY_LONGS = 5;
    private static final int MIN_SHARD_ENTRIES = 8;
    private static final long RETENTION_TICKS = 2_000;
    private static final int TICK_SHIFT = 20;
    private static final long TICK_MASK = 0xFF_FFFF;
    private static final long FINISHED_BIT = 1L << 31;
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final long[][] shards = new long[1 << SHARD_BITS][];
    private final int[] entryCounts = new int[1 << SHARD_BITS];
    private final Shared shared;

    /** The hash seed and the rebuild space that all caches of an event loop share. */
    public static final class Shared {
        private final long seed;
        private long[] scratch = new long[0];

        public Shared(long seed) {
            this.seed = seed;
        }
    }

    public OrderCache(Shared shared) {
        this.shared = shared;
        Arrays.fill(shards, new long[0]);
    }

    /** Returns the key of a ClOrdID, which is never 0. */
    public long computeKey(DirectBuffer buffer, int offset, int length) {
        long hash = shared.seed + length;
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            hash = mixWord(hash, buffer.getLong(offset + index));
        }
        long rest = 0;
        for (; index < length; index++) {
            rest = rest << Byte.SIZE | (buffer.getByte(offset + index) & 0xFF);
        }
        return mixWord(mixWord(hash, rest), shared.seed) | 1;
    }

    public boolean containsOrder(long key) {
        long[] shard = shards[getShardIndex(key)];
        return shard.length > 0 && shard[findSlot(shard, key)] == key;
    }

    /** Fills {@code state} and returns true if {@code key} is known. */
    public boolean findOrder(long key, OrderState state) {
        if (!containsOrder(key)) {
            return false;
        }
        long[] shard = shards[getShardIndex(key)];
        int slot = findSlot(shard, key);
        state.orderId = shard[slot + 1];
        state.averagePrice = shard[slot + 2];
        state.orderQuantity = (int) (shard[slot + 3] >>> Integer.SIZE);
        state.cumulativeQuantity = (int) shard[slot + 3];
        state.leavesQuantity = (int) (shard[slot + 4] & (FINISHED_BIT - 1));
        state.ordStatus = (byte) (shard[slot + 4] >>> Integer.SIZE);
        return true;
    }

    /** Stores {@code state}. A {@code finished} entry is dropped some time after its retention. */
    public void putOrder(long key, OrderState state, boolean finished, long nowNs) {
        int shardIndex = getShardIndex(key);
        long tick = nowNs >>> TICK_SHIFT & TICK_MASK;
        if (entryCounts[shardIndex] * ENTRY_LONGS >= shards[shardIndex].length / 4 * 3) {
            rebuildShard(shardIndex, tick);
        }
        long[] shard = shards[shardIndex];
        int slot = findSlot(shard, key);
        if (shard[slot] == 0) {
            entryCounts[shardIndex]++;
        }
        shard[slot] = key;
        shard[slot + 1] = state.orderId;
        shard[slot + 2] = state.averagePrice;
        shard[slot + 3] = (long) state.orderQuantity << Integer.SIZE | state.cumulativeQuantity;
        shard[slot + 4] =
                tick << 40 | (state.ordStatus & 0xFFL) << 32 | (finished ? FINISHED_BIT : 0) | state.leavesQuantity;
    }

    private void rebuildShard(int shardIndex, long tick) {
        long[] shard = shards[shardIndex];
        if (shared.scratch.length < shard.length) {
            shared.scratch = new long[shard.length];
        }
        int keptLongs = 0;
        for (int slot = 0; slot < shard.length; slot += ENTRY_LONGS) {
            if (shard[slot] != 0 && !isExpired(shard[slot + 4], tick)) {
                System.arraycopy(shard, slot, shared.scratch, keptLongs, ENTRY_LONGS);
                keptLongs += ENTRY_LONGS;
            }
        }
        if (keptLongs >= shard.length / 2) {
            shard = new long[Math.max(MIN_SHARD_ENTRIES * ENTRY_LONGS, shard.length * 2)];
            shards[shardIndex] = shard;
        } else {
            Arrays.fill(shard, 0);
        }
        for (int source = 0; source < keptLongs; source += ENTRY_LONGS) {
            System.arraycopy(shared.scratch, source, shard, findSlot(shard, shared.scratch[source]), ENTRY_LONGS);
        }
        entryCounts[shardIndex] = keptLongs / ENTRY_LONGS;
    }

    private static boolean isExpired(long word, long tick) {
        return (word & FINISHED_BIT) != 0 && ((tick - (word >>> 40)) & TICK_MASK) > RETENTION_TICKS;
    }

    /** Returns the slot that holds {@code key}, or the free one where it belongs. */
    private static int findSlot(long[] shard, long key) {
        int slot = ((int) (key >>> 1) & (shard.length / ENTRY_LONGS - 1)) * ENTRY_LONGS;
        while (shard[slot] != 0 && shard[slot] != key) {
            slot = slot + ENTRY_LONGS == shard.length ? 0 : slot + ENTRY_LONGS;
        }
        return slot;
    }

    private static int getShardIndex(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }

    private static long mixWord(long hash, long word) {
        long value = hash ^ word;
        return value * MULTIPLIER ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}
