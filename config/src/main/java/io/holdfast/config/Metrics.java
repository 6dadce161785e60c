package io.holdfast.config;

import io.holdfast.platform.PeakDuration;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The metrics of one node. One thread updates each metric, without allocation or fences; any thread may read them.
 * Names are in snake case, without the {@code holdfast_} prefix and the {@code _total} suffix that the exporter adds.
 */
public final class Metrics {
    private final List<Metric> metrics = new CopyOnWriteArrayList<>();
    private volatile NodeState nodeState = NodeState.RECOVERING;
    private volatile boolean isServing = true;

    public Counter addCounter(String name, String help) {
        return addMetric(new Counter(new Descriptor(name, help, Map.of())));
    }

    /** Adds one series of the counter {@code name}. */
    public Counter addCounter(String name, String help, String labelName, String labelValue) {
        return addMetric(new Counter(new Descriptor(name, help, Map.of(labelName, labelValue))));
    }

    public Gauge addGauge(String name, String help) {
        return addMetric(new Gauge(new Descriptor(name, help, Map.of())));
    }

    /** Adds one series of the gauge {@code name}. */
    public Gauge addGauge(String name, String help, String labelName, String labelValue) {
        return addMetric(new Gauge(new Descriptor(name, help, Map.of(labelName, labelValue))));
    }

    /** Adds a histogram of durations, which is exported in seconds, so {@code name} ends in {@code _seconds}. */
    public Histogram addHistogram(String name, String help) {
        return addMetric(new Histogram(new Descriptor(name, help, Map.of())));
    }

    public List<Metric> listMetrics() {
        return List.copyOf(metrics);
    }

    public NodeState getNodeState() {
        return nodeState;
    }

    /** Publishes the state on which the readiness endpoint decides. */
    public void setNodeState(NodeState state) {
        nodeState = state;
    }

    public boolean isServing() {
        return isServing;
    }

    /** False fails the readiness endpoint in any state: the node is drained, or makes no progress. */
    public void setServing(boolean isServing) {
        this.isServing = isServing;
    }

    private <M extends Metric> M addMetric(M metric) {
        metrics.add(metric);
        return metric;
    }

    /** The identity of one series. */
    public record Descriptor(String name, String help, Map<String, String> labels) {}

    /** One series. */
    public sealed interface Metric {
        Descriptor getDescriptor();
    }

    /** A count that only rises. */
    public static final class Counter implements Metric {
        private final Descriptor descriptor;
        private final AtomicLong value = new AtomicLong();

        private Counter(Descriptor descriptor) {
            this.descriptor = descriptor;
        }

        public void increment() {
            add(1);
        }

        public void add(long amount) {
            value.setOpaque(value.getPlain() + amount);
        }

        public long getValue() {
            return value.getOpaque();
        }

        @Override
        public Descriptor getDescriptor() {
            return descriptor;
        }
    }

    /** A current value. */
    public static final class Gauge implements Metric {
        private final Descriptor descriptor;
        private final AtomicLong value = new AtomicLong();

        private Gauge(Descriptor descriptor) {
            this.descriptor = descriptor;
        }

        public void setValue(long newValue) {
            value.setOpaque(newValue);
        }

        public long getValue() {
            return value.getOpaque();
        }

        @Override
        public Descriptor getDescriptor() {
            return descriptor;
        }
    }

    /** Counts durations in buckets whose upper bounds double from 32 µs to 8.4 s. The last bucket has no bound. */
    public static final class Histogram implements Metric {
        public static final int BUCKET_COUNT = 20;
        private static final long FIRST_UPPER_BOUND_NS = 32_000;

        private final Descriptor descriptor;
        private final AtomicLongArray bucketCounts = new AtomicLongArray(BUCKET_COUNT);
        private final AtomicLong sumNs = new AtomicLong();
        private final PeakDuration peak = new PeakDuration();

        private Histogram(Descriptor descriptor) {
            this.descriptor = descriptor;
        }

        /** Returns the inclusive upper bound of a bucket other than the last. */
        public static long getUpperBoundNs(int bucketIndex) {
            return FIRST_UPPER_BOUND_NS << bucketIndex;
        }

        public void recordDuration(long durationNs) {
            long multiple = Math.max(0, durationNs - 1) / FIRST_UPPER_BOUND_NS;
            int bucketIndex = Math.min(Long.SIZE - Long.numberOfLeadingZeros(multiple), BUCKET_COUNT - 1);
            bucketCounts.setOpaque(bucketIndex, bucketCounts.getPlain(bucketIndex) + 1);
            sumNs.setOpaque(sumNs.getPlain() + durationNs);
            peak.recordDuration(durationNs);
        }

        public PeakDuration getPeak() {
            return peak;
        }

        public long getBucketCount(int bucketIndex) {
            return bucketCounts.getOpaque(bucketIndex);
        }

        public long getSumNs() {
            return sumNs.getOpaque();
        }

        @Override
        public Descriptor getDescriptor() {
            return descriptor;
        }
    }
}
