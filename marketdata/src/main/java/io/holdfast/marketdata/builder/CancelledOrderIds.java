package io.holdfast.marketdata.builder;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The OrderIDs of bulk cancels, which leave in ascending order. It merges short sorted runs, so that no step sorts millions. */
final class CancelledOrderIds {
    private static final int MAX_RUN_LENGTH = 8192;

    private static final class Run {
        long[] orderIds = new long[16];
        int length;
        int position;
        long firstOrderId;
    }

    private final ArrayDeque<Run> unsortedRuns = new ArrayDeque<>();
    private final PriorityQueue<Run> sortedRuns =
            new PriorityQueue<>(Comparator.comparingLong(run -> run.firstOrderId));

    boolean isEmpty() {
        return unsortedRuns.isEmpty() && sortedRuns.isEmpty();
    }

    void addOrderId(long orderId) {
        if (unsortedRuns.isEmpty() || unsortedRuns.getLast().length == MAX_RUN_LENGTH) {
            unsortedRuns.add(new Run());
        }
        Run run = unsortedRuns.getLast();
        if (run.length == run.orderIds.length) {
            run.orderIds = Arrays.copyOf(run.orderIds, 2 * run.length);
        }
        run.orderIds[run.length++] = orderId;
    }

    /** Sorts one run and returns its length, or returns 0 once all are sorted. */
    int sortNextRun() {
        Run run = unsortedRuns.poll();
        if (run == null) {
            return 0;
        }
        Arrays.sort(run.orderIds, 0, run.length);
        run.firstOrderId = run.orderIds[0];
        sortedRuns.add(run);
        return run.length;
    }

    /** All runs must be sorted. */
    long removeLowest() {
        Run run = sortedRuns.remove();
        long orderId = run.firstOrderId;
        if (++run.position < run.length) {
            run.firstOrderId = run.orderIds[run.position];
            sortedRuns.add(run);
        }
        return orderId;
    }
}
