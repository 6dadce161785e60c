package io.holdfast.engine.matching.order;

import io.holdfast.engine.memory.PrefetchQueue;
import java.util.Arrays;

/** The last handles that joined each session's finished list. Only prefetching uses them, so they may be stale or incomplete. */
final class RecentOrders {
    /** A power of two. */
    private static final int ORDERS_PER_SESSION = 128;

    /** Later sessions share the slots of earlier ones. A power of two. */
    private static final int MAX_SESSION_COUNT = 32_768;

    private int[] counts = {};
    private int[] handles = {};

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    void addOrder(int sessionId, int order) {
        int row = sessionId & (MAX_SESSION_COUNT - 1);
        if (row >= counts.length) {
            counts = Arrays.copyOf(counts, Integer.highestOneBit(2 * row + 1));
            handles = Arrays.copyOf(handles, counts.length * ORDERS_PER_SESSION);
        }
        handles[row * ORDERS_PER_SESSION + (counts[row]++ & (ORDERS_PER_SESSION - 1))] = order;
    }

    void prefetchSessions(int[] sessionIds, int sessionCount) {
        int sum = 0;
        for (int index = 0; index < sessionCount && counts.length > 0; index++) {
            int row = sessionIds[index] & (counts.length - 1);
            sum += handles[row * ORDERS_PER_SESSION + (counts[row] & (ORDERS_PER_SESSION - 1))];
        }
        checksum += sum;
    }

    /** Queues the records of the session's orders, and forgets those. */
    void drainOrders(int sessionId, Orders orders, PrefetchQueue queue) {
        int row = sessionId & (MAX_SESSION_COUNT - 1);
        if (row < counts.length) {
            for (int index = Math.min(counts[row], ORDERS_PER_SESSION) - 1; index >= 0; index--) {
                orders.prefetchRecord(handles[row * ORDERS_PER_SESSION + index], queue);
            }
            counts[row] = 0;
        }
    }
}
