package io.holdfast.loadgen.report;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** A coarse logarithmic histogram for each bucket of the timed phase. Any thread may add to it. */
final class LatencyTimeline {
    private static final long BUCKET_WIDTH_NS = TimelineBucket.WIDTH_MS * 1_000_000L;
    private static final int MANTISSA_BITS = 3;
    private static final int BINS_PER_OCTAVE = 1 << MANTISSA_BITS;

    /** The last bin takes all latencies from about a minute. */
    private static final int BIN_COUNT = 24 * BINS_PER_OCTAVE;

    private final AtomicIntegerArray binCounts;
    private final AtomicLongArray maximaUs;

    LatencyTimeline(long durationNs) {
        int bucketCount = Math.toIntExact(Math.ceilDiv(durationNs, BUCKET_WIDTH_NS));
        binCounts = new AtomicIntegerArray(Math.multiplyExact(bucketCount, BIN_COUNT));
        maximaUs = new AtomicLongArray(bucketCount);
    }

    void addLatency(long offsetNs, long latencyUs) {
        int bucket = (int) (offsetNs / BUCKET_WIDTH_NS);
        binCounts.incrementAndGet(bucket * BIN_COUNT + getBin(latencyUs));
        if (latencyUs > maximaUs.get(bucket)) {
            maximaUs.accumulateAndGet(bucket, latencyUs, Math::max);
        }
    }

    List<TimelineBucket> toBuckets() {
        return IntStream.range(0, maximaUs.length())
                .mapToObj(this::summarizeBucket)
                .toList();
    }

    private TimelineBucket summarizeBucket(int bucket) {
        int firstIndex = bucket * BIN_COUNT;
        long count = IntStream.range(firstIndex, firstIndex + BIN_COUNT)
                .mapToLong(binCounts::get)
                .sum();
        int bin = BIN_COUNT - 1;
        for (long higherCount = binCounts.get(firstIndex + bin); bin > 0 && higherCount <= count / 100; ) {
            higherCount += binCounts.get(firstIndex + --bin);
        }
        long maxUs = maximaUs.get(bucket);
        long p99Us = bin == BIN_COUNT - 1 ? maxUs : Math.min(maxUs, getLowestValue(bin + 1) - 1);
        return new TimelineBucket((long) bucket * TimelineBucket.WIDTH_MS, count, p99Us, maxUs);
    }

    private static int getBin(long valueUs) {
        int shift = Math.max(0, Long.SIZE - 1 - MANTISSA_BITS - Long.numberOfLeadingZeros(valueUs));
        return Math.min(BIN_COUNT - 1, shift * BINS_PER_OCTAVE + (int) (valueUs >> shift));
    }

    private static long getLowestValue(int bin) {
        int shift = Math.max(0, bin / BINS_PER_OCTAVE - 1);
        return (long) (bin - shift * BINS_PER_OCTAVE) << shift;
    }
}
