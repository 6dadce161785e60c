package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * A direct-mapped cache from a book and a key to a level in that book, which replaces the walk through the trie with one
 * cache line. Adjacent keys share that line. The caller compares the level's key.
 */
final class LevelCache extends RegionView {
    private final int slotMask;

    /** {@code slotCount} is a power of two. */
    LevelCache(StateMemory cacheMemory, String name, int slotCount) {
        super(cacheMemory, name);
        slotMask = slotCount - 1;
    }

    /** Returns 0 if the slot holds no level of {@code book}. */
    int findLevel(int book, long key) {
        long slot = getLong(toAddress(book, key));
        return (int) (slot >>> Integer.SIZE) == book ? (int) slot : 0;
    }

    void putLevel(int book, long key, int level) {
        putLong(toAddress(book, key), (long) book << Integer.SIZE | level);
    }

    /** Must be called whenever a level leaves its book. */
    void removeLevel(int book, long key) {
        putLong(toAddress(book, key), 0);
    }

    void prefetchSlot(int book, long key, PrefetchQueue queue) {
        prefetchLine(toAddress(book, key), queue);
    }

    private long toAddress(int book, long key) {
        return ((((book * 0x9E37_79B9) >>> Integer.numberOfLeadingZeros(slotMask)) + key) & slotMask) * Long.BYTES;
    }
}
