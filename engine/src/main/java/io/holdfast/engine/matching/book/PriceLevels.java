package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * The non-empty price levels of every book, ordered by a non-negative key. A book is a path-compressed trie with 8
 * children per node: it needs no rebalancing, and no choice of prices makes it deeper than one node per 3 key bits.
 * A child is a node if positive, the negation of a level if negative, and absent if 0. Every node has 2 or more.
 */
public final class PriceLevels {
    public static final int FIRST_ORDER = 8;
    public static final int LAST_ORDER = 12;

    /** The second half belongs to {@link LevelRuns}. */
    private static final int LEVEL_SIZE = 32;

    private static final int LEVEL_KEY = 0;

    private static final int NODE_SIZE = 64;
    private static final int DIGIT_BITS = 3;
    static final int CHILDREN_SIZE = Integer.BYTES << DIGIT_BITS;
    /** Any key that was below the node. Only its bits above the node's digit are used. */
    private static final int PREFIX = 32;

    private static final int DIGIT_SHIFT = 40;
    private static final int CHILD_MASK = 44;

    /** From here on, a new node is zero and belongs to the user of this class. */
    static final int UNUSED_NODE_OFFSET = 48;

    // A book is a record of the node pool, so that its root is updated like any child.
    private static final int ROOT = 0;
    private static final int BEST_LEVEL = 4;
    private static final int BEST_KEY = 8;

    /** See {@link Counters#getSkippedOrderIdCount}. */
    final LongSupplier skippedOrderIdCount;

    private final RecordPool levels;
    private final RecordPool nodes;
    private final PrefetchQueue childLines = new PrefetchQueue(1 << DIGIT_BITS);
    private boolean isRemovalStopped;

    public PriceLevels(StateMemory memory) {
        skippedOrderIdCount = new Counters(memory)::getSkippedOrderIdCount;
        levels = new RecordPool(memory, "matching.levels", LEVEL_SIZE);
        nodes = new RecordPool(memory, "matching.levelNodes", NODE_SIZE);
    }

    public RecordPool getLevelRecords() {
        return levels;
    }

    public RecordPool getNodeRecords() {
        return nodes;
    }

    /** Returns a level that is in no book. */
    int allocateLevel(long key) {
        int level = levels.allocateRecord();
        levels.putLong(level, LEVEL_KEY, key);
        return level;
    }

    int createBook() {
        return nodes.allocateRecord();
    }

    /** Returns the level with the lowest key, or 0 if the book is empty. */
    public int getBestLevel(int book) {
        return nodes.getInt(book, BEST_LEVEL);
    }

    public boolean hasLevelUpTo(int book, long maxKey) {
        return getBestLevel(book) != 0 && nodes.getLong(book, BEST_KEY) <= maxKey;
    }

    public long getKey(int level) {
        return levels.getLong(level, LEVEL_KEY);
    }

    /** {@code end} is {@link #FIRST_ORDER} or {@link #LAST_ORDER}. */
    public int getOrder(int level, int end) {
        return levels.getInt(level, end);
    }

    void setOrder(int level, int end, int order) {
        levels.putInt(level, end, order);
    }

    /** Returns the level with the lowest key above {@code key}, or 0. */
    int findLevelAbove(int book, long key) {
        return findLevelInSubtreeAbove(getRoot(book), key);
    }

    int findOrCreateLevel(int book, long key) {
        int parent = book;
        int slot = ROOT;
        int child = getRoot(book);
        while (child > 0 && comparePrefix(child, key) == 0) {
            parent = child;
            slot = getSlot(child, key);
            child = nodes.getInt(parent, slot);
        }
        if (child < 0 && getKey(-child) == key) {
            return -child;
        }
        int level = allocateLevel(key);
        if (child != 0) {
            int node = createParentNode(child, key);
            nodes.putInt(parent, slot, node);
            addChild(node, key, -level);
        } else if (parent == book) {
            nodes.putInt(book, ROOT, -level);
        } else {
            addChild(parent, key, -level);
        }
        if (!hasLevelUpTo(book, key)) {
            setBestLevel(book, level);
        }
        return level;
    }

    /** Puts {@code successor}, which has the same key, where {@code level} is. */
    void replaceLevel(int book, int level, int successor) {
        int parent = book;
        int slot = ROOT;
        for (int child; (child = nodes.getInt(parent, slot)) != -level; parent = child) {
            slot = getSlot(child, getKey(level));
        }
        nodes.putInt(parent, slot, -successor);
        if (getBestLevel(book) == level) {
            setBestLevel(book, successor);
        }
    }

    /** The caller frees the level's record. */
    void removeLevel(int book, int level) {
        long key = getKey(level);
        int parent = book;
        int slot = ROOT;
        int node = getRoot(book);
        if (node == -level) {
            nodes.putInt(book, ROOT, 0);
        } else {
            for (int child; (child = getChild(node, key)) != -level; node = child) {
                parent = node;
                slot = getSlot(node, key);
            }
            nodes.putInt(parent, slot, removeChild(node, key));
        }
        if (getBestLevel(book) == level) {
            setBestLevel(book, findFirstLevel(getRoot(book)));
        }
    }

    /**
     * Removes the levels from {@code minKey} upwards until {@code isRemovable} refuses one. The caller frees their
     * records.
     */
    public void removeLevelsWhile(int book, long minKey, IntPredicate isRemovable) {
        int root = getRoot(book);
        if (root != 0) {
            isRemovalStopped = false;
            root = removeFromSubtree(root, minKey, isRemovable);
            nodes.putInt(book, ROOT, root);
            setBestLevel(book, findFirstLevel(root));
        }
    }

    public int getRoot(int book) {
        return nodes.getInt(book, ROOT);
    }

    /** Returns the child for the digit of {@code key}, whether or not the node's prefix matches. */
    public int getChild(int node, long key) {
        return nodes.getInt(node, getSlot(node, key));
    }

    /** {@code child} may also be a book. */
    public void prefetchChild(int child, PrefetchQueue queue) {
        // A branch would be mispredicted once in each chain.
        long nodePointer = nodes.getRecordReadPointer(Math.max(0, child));
        long levelPointer = levels.getRecordReadPointer(Math.max(0, -child));
        queue.addPointer(nodePointer ^ ((nodePointer ^ levelPointer) & (child >> (Integer.SIZE - 1))));
    }

    /** Returns a node above {@code child} that branches at the highest digit in which {@code key} differs from it. */
    private int createParentNode(int child, long key) {
        long childKey = child < 0 ? getKey(-child) : nodes.getLong(child, PREFIX);
        int highestDifferingBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(childKey ^ key);
        int node = nodes.allocateRecord();
        nodes.putLong(node, PREFIX, key);
        nodes.putInt(node, DIGIT_SHIFT, highestDifferingBit / DIGIT_BITS * DIGIT_BITS);
        addChild(node, childKey, child);
        return node;
    }

    private void addChild(int node, long key, int child) {
        int slot = getSlot(node, key);
        nodes.putInt(node, slot, child);
        nodes.addInt(node, CHILD_MASK, 1 << slot);
    }

    /** Returns what replaces {@code node} in its parent: itself, or its only remaining child. */
    private int removeChild(int node, long key) {
        int slot = getSlot(node, key);
        nodes.putInt(node, slot, 0);
        return collapseNode(node, nodes.addInt(node, CHILD_MASK, -(1 << slot)));
    }

    /** Returns what replaces {@code subtree} in its parent, which is 0 if no level remains. */
    private int removeFromSubtree(int subtree, long minKey, IntPredicate isRemovable) {
        if (subtree < 0) {
            if (getKey(-subtree) < minKey) {
                return subtree;
            }
            isRemovalStopped = !isRemovable.test(-subtree);
            return isRemovalStopped ? subtree : 0;
        }
        int comparison = comparePrefix(subtree, minKey);
        if (comparison < 0) {
            return subtree;
        }
        int childMask = nodes.getInt(subtree, CHILD_MASK);
        int pendingMask = comparison > 0 ? childMask : childMask & (-1 << getSlot(subtree, minKey));
        prefetchChildren(subtree, pendingMask);
        for (; pendingMask != 0 && !isRemovalStopped; pendingMask &= pendingMask - 1) {
            int slot = Integer.numberOfTrailingZeros(pendingMask);
            int child = removeFromSubtree(nodes.getInt(subtree, slot), minKey, isRemovable);
            nodes.putInt(subtree, slot, child);
            if (child == 0) {
                childMask -= 1 << slot;
            }
        }
        nodes.putInt(subtree, CHILD_MASK, childMask);
        return collapseNode(subtree, childMask);
    }

    private void prefetchChildren(int node, int childMask) {
        for (int mask = childMask; mask != 0; mask &= mask - 1) {
            prefetchChild(nodes.getInt(node, Integer.numberOfTrailingZeros(mask)), childLines);
        }
        childLines.readLines();
    }

    /** Frees a node with fewer than 2 children. Returns what replaces it in its parent. */
    private int collapseNode(int node, int childMask) {
        if (Integer.bitCount(childMask) > 1) {
            return node;
        }
        int remainingChild = childMask == 0 ? 0 : getFirstChild(node);
        nodes.freeRecord(node);
        return remainingChild;
    }

    private int findFirstLevel(int subtree) {
        int child = subtree;
        while (child > 0) {
            child = getFirstChild(child);
        }
        return -child;
    }

    private int findLevelInSubtreeAbove(int subtree, long key) {
        if (subtree <= 0) {
            return subtree != 0 && getKey(-subtree) > key ? -subtree : 0;
        }
        int comparison = comparePrefix(subtree, key);
        if (comparison != 0) {
            return comparison > 0 ? findFirstLevel(subtree) : 0;
        }
        int level = 0;
        for (int slot = getSlot(subtree, key); level == 0 && slot < CHILDREN_SIZE; slot += Integer.BYTES) {
            level = findLevelInSubtreeAbove(nodes.getInt(subtree, slot), key);
        }
        return level;
    }

    private void setBestLevel(int book, int level) {
        nodes.putInt(book, BEST_LEVEL, level);
        nodes.putLong(book, BEST_KEY, level == 0 ? 0 : getKey(level));
    }

    /** Bit n of the child mask stands for the child at byte offset n. */
    private int getFirstChild(int node) {
        return nodes.getInt(node, Integer.numberOfTrailingZeros(nodes.getInt(node, CHILD_MASK)));
    }

    /** Returns 0 if {@code key} belongs below {@code node}, and a negative value if all keys there are lower. */
    int comparePrefix(int node, long key) {
        int shift = nodes.getInt(node, DIGIT_SHIFT) + DIGIT_BITS;
        return Long.compare(nodes.getLong(node, PREFIX) >>> shift, key >>> shift);
    }

    /** Returns the byte offset of the child that holds {@code key}. */
    int getSlot(int node, long key) {
        return ((int) (key >>> nodes.getInt(node, DIGIT_SHIFT)) * Integer.BYTES) & (CHILDREN_SIZE - 1);
    }
}
