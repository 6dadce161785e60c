package io.holdfast.engine.matching.table;

/**
 * A copy of the top of a free list, whose links can only be followed one cache miss at a time. Only prefetching uses it, so it may be
 * incomplete.
 */
final class FreedHandles {
    /** A power of two. */
    private static final int CAPACITY = 8192;

    private int[] handles = {};
    private int top;
    private int count;

    void pushHandle(int handle) {
        if (handles.length == 0) {
            handles = new int[CAPACITY];
        }
        handles[++top & (CAPACITY - 1)] = handle;
        count = Math.min(count + 1, CAPACITY);
    }

    void popHandle() {
        top--;
        count = Math.max(count - 1, 0);
    }

    int getCount() {
        return count;
    }

    /** Returns the handle that the allocation after {@code depth} others takes. Requires {@code depth < getCount()}. */
    int peekHandle(int depth) {
        return handles[(top - depth) & (CAPACITY - 1)];
    }
}
