package io.holdfast.loadgen.report;

import static io.holdfast.loadgen.report.TimelineBucket.WIDTH_MS;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** Finds the outages of a run from the arrival times of its responses. Any thread may add to it. */
final class OutageAnalyzer {
    /** A longer interval without a reject or notice separates two outages. */
    private static final int SEPARATION_BUCKET_COUNT = 3_000 / WIDTH_MS;

    private final AtomicIntegerArray rejectCounts;
    private final AtomicIntegerArray noticeCounts;
    private final boolean[] hasAnswer;

    OutageAnalyzer(long durationNs) {
        int bucketCount = Math.toIntExact(durationNs / 1_000_000 / WIDTH_MS) + 1;
        rejectCounts = new AtomicIntegerArray(bucketCount);
        noticeCounts = new AtomicIntegerArray(bucketCount);
        hasAnswer = new boolean[bucketCount];
    }

    /** Adds a received application message. One outside the timed phase is ignored. */
    void addMessage(Event message, long offsetNs) {
        long bucket = offsetNs / 1_000_000 / WIDTH_MS;
        if (offsetNs < 0 || bucket >= hasAnswer.length || message.hasFlag(Event.POSS_DUP)) {
            return;
        }
        if (message.getType() == EventType.BUSINESS_REJECT) {
            rejectCounts.incrementAndGet((int) bucket);
        } else if (message.isPendingNotice()) {
            noticeCounts.incrementAndGet((int) bucket);
        } else if (!hasAnswer[(int) bucket]) {
            hasAnswer[(int) bucket] = true;
        }
    }

    List<OutageImpact> listOutages() {
        int[] lateBuckets = IntStream.range(0, hasAnswer.length)
                .filter(bucket -> rejectCounts.get(bucket) + noticeCounts.get(bucket) > 0)
                .toArray();
        List<OutageImpact> outages = new ArrayList<>();
        for (int first = 0, last = 0; last < lateBuckets.length; last++) {
            if (last + 1 == lateBuckets.length || lateBuckets[last + 1] - lateBuckets[last] > SEPARATION_BUCKET_COUNT) {
                outages.add(createImpact(lateBuckets[first], lateBuckets[last]));
                first = last + 1;
            }
        }
        return outages;
    }

    private OutageImpact createImpact(int firstBucket, int lastBucket) {
        int gapStart = firstBucket;
        int gapEnd = firstBucket;
        for (int start = Math.max(0, firstBucket - SEPARATION_BUCKET_COUNT); start <= lastBucket; ) {
            int end = start;
            while (end < hasAnswer.length && !hasAnswer[end]) {
                end++;
            }
            if (end - start > gapEnd - gapStart) {
                gapStart = start;
                gapEnd = end;
            }
            start = end + 1;
        }
        return new OutageImpact(
                (long) gapStart * WIDTH_MS,
                (long) gapEnd * WIDTH_MS,
                sumCounts(rejectCounts, firstBucket, lastBucket),
                findEndMs(rejectCounts, gapEnd, lastBucket),
                sumCounts(noticeCounts, firstBucket, lastBucket),
                findEndMs(noticeCounts, gapEnd, lastBucket));
    }

    private static long sumCounts(AtomicIntegerArray counts, int firstBucket, int lastBucket) {
        return IntStream.rangeClosed(firstBucket, lastBucket)
                .mapToLong(counts::get)
                .sum();
    }

    private static long findEndMs(AtomicIntegerArray counts, int firstBucket, int lastBucket) {
        int end = Math.max(firstBucket, lastBucket + 1);
        while (end > firstBucket && counts.get(end - 1) == 0) {
            end--;
        }
        return (long) end * WIDTH_MS;
    }
}
