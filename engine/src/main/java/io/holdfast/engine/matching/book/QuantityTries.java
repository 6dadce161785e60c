package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.collections.IntArrayList;

/**
 * Ordered maps from a key to a positive quantity, with prefix sums: tries of {@link PriceLevels} in which each node
 * holds the sum below it. An entry may have a nested trie, which splits its quantity by a second key, the position.
 */
public final class QuantityTries {
    private static final int NODE_SUM = PriceLevels.UNUSED_NODE_OFFSET;
    private static final int ENTRY_QUANTITY = 8;
    private static final int ENTRY_NESTED_TRIE = 16;

    /** More than one, so that discarded entries are freed faster than new ones are created. */
    private static final int FREED_ENTRIES_PER_NEW_ENTRY = 2;

    private final PriceLevels tries;
    private final RecordPool entries;
    private final RecordPool nodes;
    private final IntArrayList discardedTries = new IntArrayList();

    QuantityTries(StateMemory memory) {
        tries = new PriceLevels(memory);
        entries = tries.getLevelRecords();
        nodes = tries.getNodeRecords();
    }

    public int createTrie() {
        freeDiscardedEntries();
        return tries.createBook();
    }

    /** Takes constant time. Later insertions free the entries. */
    void discardTrie(int trie) {
        discardedTries.addInt(trie);
    }

    void addQuantity(int trie, long key, long delta) {
        addQuantity(trie, key, delta, 0, 0, false);
    }

    /**
     * Adds a {@code delta} that is not 0, and tells whether the entry has a nested trie.
     *
     * @param positionDelta the part of {@code delta} that the nested trie gets, under {@code position}
     * @param nestsNewEntry whether the entry gets a nested trie if it does not exist yet
     */
    boolean addQuantity(int trie, long key, long delta, int position, long positionDelta, boolean nestsNewEntry) {
        int entry = tries.findOrCreateLevel(trie, key);
        if (nestsNewEntry && getSum(-entry) == 0) {
            entries.putInt(entry, ENTRY_NESTED_TRIE, createTrie());
        }
        for (int node = tries.getRoot(trie); node > 0; node = tries.getChild(node, key)) {
            // Only a node that was just created has no sum.
            long sum = nodes.getLong(node, NODE_SUM);
            nodes.putLong(node, NODE_SUM, (sum != 0 ? sum : sumChildren(node, PriceLevels.CHILDREN_SIZE)) + delta);
        }
        int nestedTrie = entries.getInt(entry, ENTRY_NESTED_TRIE);
        if (nestedTrie != 0 && positionDelta != 0) {
            addQuantity(nestedTrie, position, positionDelta);
        }
        long quantity = entries.getLong(entry, ENTRY_QUANTITY) + delta;
        if (quantity < 0) {
            throw new IllegalStateException("delta " + delta + " leaves quantity " + quantity + " at key " + key);
        }
        entries.putLong(entry, ENTRY_QUANTITY, quantity);
        if (quantity == 0) {
            freeEntry(trie, entry);
        } else if (quantity == delta) {
            freeDiscardedEntries();
        }
        return nestedTrie != 0;
    }

    /** Returns the total quantity of the keys up to {@code maxKey}, which may be negative. */
    public long sumQuantities(int trie, long maxKey) {
        if (!tries.hasLevelUpTo(trie, maxKey)) {
            return 0;
        }
        long sum = 0;
        int child = tries.getRoot(trie);
        for (; child > 0; child = tries.getChild(child, maxKey)) {
            int comparison = tries.comparePrefix(child, maxKey);
            if (comparison != 0) {
                return comparison < 0 ? sum + getSum(child) : sum;
            }
            sum += sumChildren(child, tries.getSlot(child, maxKey));
        }
        return child != 0 && tries.getKey(-child) <= maxKey ? sum + getSum(child) : sum;
    }

    /** Returns the lowest key from {@code minKey} to {@code maxKey}, or -1. */
    public long findFirstKey(int trie, long minKey, long maxKey) {
        int entry = minKey == 0 ? tries.getBestLevel(trie) : tries.findLevelAbove(trie, minKey - 1);
        return entry != 0 && tries.getKey(entry) <= maxKey ? tries.getKey(entry) : -1;
    }

    /** Returns 0 if the entry of {@code key}, which must exist, has no nested trie. */
    public int getNestedTrie(int trie, long key) {
        return entries.getInt(tries.findOrCreateLevel(trie, key), ENTRY_NESTED_TRIE);
    }

    /** The caller fills the result with the quantities that the existing entry of {@code key} holds so far. */
    public int createNestedTrie(int trie, long key) {
        int nestedTrie = createTrie();
        entries.putInt(tries.findOrCreateLevel(trie, key), ENTRY_NESTED_TRIE, nestedTrie);
        return nestedTrie;
    }

    private long sumChildren(int node, int endSlot) {
        long sum = 0;
        for (int slot = 0; slot < endSlot; slot += Integer.BYTES) {
            sum += getSum(nodes.getInt(node, slot));
        }
        return sum;
    }

    private long getSum(int child) {
        if (child == 0) {
            return 0;
        }
        return child > 0 ? nodes.getLong(child, NODE_SUM) : entries.getLong(-child, ENTRY_QUANTITY);
    }

    private void freeEntry(int trie, int entry) {
        int nestedTrie = entries.getInt(entry, ENTRY_NESTED_TRIE);
        if (nestedTrie != 0) {
            discardTrie(nestedTrie);
        }
        tries.removeLevel(trie, entry);
        entries.freeRecord(entry);
    }

    private void freeDiscardedEntries() {
        for (int count = 0; count < FREED_ENTRIES_PER_NEW_ENTRY && !discardedTries.isEmpty(); count++) {
            int trie = discardedTries.getInt(discardedTries.size() - 1);
            int entry = tries.getBestLevel(trie);
            if (entry == 0) {
                nodes.freeRecord(discardedTries.popInt());
            } else {
                freeEntry(trie, entry);
            }
        }
    }
}
