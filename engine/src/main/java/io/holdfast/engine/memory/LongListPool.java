package io.holdfast.engine.memory;

/**
 * Lists of longs that grow at the end, shrink at the start and never renumber an element. Each list is a radix tree of
 * one-page nodes, so growth copies nothing and an element costs 8.06 bytes.
 */
public final class LongListPool {
    private static final int NODE_SIZE = PagedRegion.PAGE_SIZE;
    private static final int FAN_OUT = NODE_SIZE / Long.BYTES;
    private static final int LEVEL_BITS = Integer.numberOfTrailingZeros(FAN_OUT);

    private static final int START_INDEX = 0;
    private static final int END_INDEX = 1;
    private static final int ROOT = 2;
    private static final int HEIGHT = 3;
    private static final int LAST_LEAF = 4;
    private static final int COLUMN_COUNT = 8;

    // Node 0 means "no node", so its page holds the pool's own counters.
    private static final long NODE_COUNT_ADDRESS = 0;
    private static final long FREE_COUNT_ADDRESS = 8;

    private final LongTable lists;
    private final RegionView nodes;
    private final RegionView freeNodes;

    public LongListPool(StateMemory memory, String name) {
        this.lists = new LongTable(memory, name + ".lists", COLUMN_COUNT);
        this.nodes = new RegionView(memory, name + ".nodes");
        this.freeNodes = new RegionView(memory, name + ".free-nodes");
        memory.addFreeByteSource(() -> nodes.getLong(FREE_COUNT_ADDRESS) * NODE_SIZE);
    }

    public long getStartIndex(int listId) {
        return lists.getValue(listId, START_INDEX);
    }

    /** Returns the index that the next appended element gets. */
    public long getEndIndex(int listId) {
        return lists.getValue(listId, END_INDEX);
    }

    public long getElement(int listId, long index) {
        return nodes.getLong(toSlot(findNode(listId, index, 1), index, 1));
    }

    public void setElement(int listId, long index, long value) {
        nodes.putLong(toSlot(findNode(listId, index, 1), index, 1), value);
    }

    /** Returns the new end index. */
    public long appendElement(int listId, long value) {
        long index = getEndIndex(listId);
        if ((index & (FAN_OUT - 1)) == 0) {
            lists.setValue(listId, LAST_LEAF, addLeaf(listId, index));
        }
        nodes.putLong(toSlot(lists.getValue(listId, LAST_LEAF), index, 1), value);
        lists.setValue(listId, END_INDEX, index + 1);
        return index + 1;
    }

    /** Removes the elements below {@code startIndex}, in time proportional to their count divided by 128. */
    public void trimList(int listId, long startIndex) {
        long height = lists.getValue(listId, HEIGHT);
        for (long end = (getStartIndex(listId) | (FAN_OUT - 1)) + 1; end <= startIndex; end += FAN_OUT) {
            for (int level = 1; level < height && end % (1L << (level * LEVEL_BITS)) == 0; level++) {
                freeNode(findNode(listId, end - 1, level));
            }
        }
        lists.raiseValue(listId, START_INDEX, startIndex);
    }

    /** Queues the list in {@code round} 0, and its end in round 1. Does nothing for a negative {@code listId}. */
    public void prefetchForAppend(int listId, int round, PrefetchQueue queue) {
        if (round == 0) {
            lists.prefetchRow(listId, queue);
        } else if (listId >= 0) {
            prefetchListEnd(listId, queue);
        }
    }

    public void prefetchLists(int[] listIds, int listCount, PrefetchQueue queue) {
        lists.prefetchRows(listIds, listCount, queue);
    }

    /** Queues the slot of each list's next element. It reads the lines of {@link #prefetchLists}. An ID may be negative. */
    public void prefetchListEnds(int[] listIds, int listCount, PrefetchQueue queue) {
        for (int index = 0; index < listCount; index++) {
            prefetchListEnd(Math.max(0, listIds[index]), queue);
        }
    }

    private void prefetchListEnd(int listId, PrefetchQueue queue) {
        nodes.prefetchLine(toSlot(lists.getValue(listId, LAST_LEAF), getEndIndex(listId), 1), queue);
    }

    private long findNode(int listId, long index, int targetLevel) {
        if (targetLevel == 1 && index >> LEVEL_BITS == (getEndIndex(listId) - 1) >> LEVEL_BITS) {
            return lists.getValue(listId, LAST_LEAF);
        }
        long node = lists.getValue(listId, ROOT);
        for (int level = (int) lists.getValue(listId, HEIGHT); level > targetLevel; level--) {
            node = nodes.getLong(toSlot(node, index, level));
        }
        return node;
    }

    private long addLeaf(int listId, long index) {
        long node = lists.getValue(listId, ROOT);
        int height = (int) lists.getValue(listId, HEIGHT);
        if (height == 0 || index >> (height * LEVEL_BITS) != 0) {
            long root = allocateNode();
            nodes.putLong(root, node);
            node = root;
            height++;
            lists.setValue(listId, ROOT, root);
            lists.setValue(listId, HEIGHT, height);
        }
        for (int level = height; level > 1; level--) {
            long slot = toSlot(node, index, level);
            if (nodes.getLong(slot) == 0) {
                nodes.putLong(slot, allocateNode());
            }
            node = nodes.getLong(slot);
        }
        return node;
    }

    private long allocateNode() {
        if (nodes.getLong(FREE_COUNT_ADDRESS) > 0) {
            return freeNodes.getLong(nodes.addLong(FREE_COUNT_ADDRESS, -1) * Long.BYTES);
        }
        return nodes.addLong(NODE_COUNT_ADDRESS, 1) * NODE_SIZE;
    }

    private void freeNode(long node) {
        nodes.clearRange(node, NODE_SIZE);
        freeNodes.putLong((nodes.addLong(FREE_COUNT_ADDRESS, 1) - 1) * Long.BYTES, node);
    }

    private static long toSlot(long node, long index, int level) {
        return node + ((index >> ((level - 1) * LEVEL_BITS)) & (FAN_OUT - 1)) * Long.BYTES;
    }
}
