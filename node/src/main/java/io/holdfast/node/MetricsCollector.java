package io.holdfast.node;

import io.holdfast.config.Metrics;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.protocol.sbe.NodeState;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.stream.Collectors;

/** Copies a node's {@link Metrics} into Prometheus snapshots, on the thread of each scrape. */
record MetricsCollector(Metrics metrics) implements MultiCollector {
    private static final String NAME_PREFIX = "holdfast_";
    private static final double NANOS_PER_SECOND = 1e9;

    @Override
    public MetricSnapshots collect() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder().metricSnapshot(createStateSnapshot());
        metrics.listMetrics().stream()
                .collect(Collectors.groupingBy(metric -> metric.getDescriptor().name()))
                .values()
                .forEach(series -> snapshots.metricSnapshot(createSnapshot(series)));
        return snapshots.build();
    }

    private MetricSnapshot createStateSnapshot() {
        NodeState currentState = metrics.getNodeState();
        GaugeSnapshot.Builder snapshot =
                GaugeSnapshot.builder().name(NAME_PREFIX + "node_state").help("1 for the node's current state");
        for (NodeState state : NodeStatus.STATES) {
            snapshot.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("state", NodeStatus.formatState(state)))
                    .value(state == currentState ? 1 : 0)
                    .build());
        }
        return snapshot.build();
    }

    /** A histogram has one series. */
    private static MetricSnapshot createSnapshot(List<Metrics.Metric> series) {
        Metrics.Descriptor descriptor = series.getFirst().getDescriptor();
        String name = NAME_PREFIX + descriptor.name();
        return switch (series.getFirst()) {
            case Metrics.Counter _ -> {
                CounterSnapshot.Builder snapshot =
                        CounterSnapshot.builder().name(name).help(descriptor.help());
                series.forEach(counter -> snapshot.dataPoint(createDataPoint((Metrics.Counter) counter)));
                yield snapshot.build();
            }
            case Metrics.Gauge _ -> {
                GaugeSnapshot.Builder snapshot =
                        GaugeSnapshot.builder().name(name).help(descriptor.help());
                series.forEach(gauge -> snapshot.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(getLabels(gauge))
                        .value((double) ((Metrics.Gauge) gauge).getValue())
                        .build()));
                yield snapshot.build();
            }
            case Metrics.Histogram histogram ->
                HistogramSnapshot.builder()
                        .name(name)
                        .help(descriptor.help())
                        .dataPoint(createDataPoint(histogram))
                        .build();
        };
    }

    private static Labels getLabels(Metrics.Metric metric) {
        Labels.Builder labels = Labels.builder();
        metric.getDescriptor().labels().forEach(labels::label);
        return labels.build();
    }

    private static CounterDataPointSnapshot createDataPoint(Metrics.Counter counter) {
        return CounterDataPointSnapshot.builder()
                .labels(getLabels(counter))
                .value((double) counter.getValue())
                .build();
    }

    private static HistogramDataPointSnapshot createDataPoint(Metrics.Histogram histogram) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        int lastIndex = Metrics.Histogram.BUCKET_COUNT - 1;
        for (int index = 0; index < lastIndex; index++) {
            buckets.bucket(
                    Metrics.Histogram.getUpperBoundNs(index) / NANOS_PER_SECOND, histogram.getBucketCount(index));
        }
        buckets.bucket(Double.POSITIVE_INFINITY, histogram.getBucketCount(lastIndex));
        return HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets.build())
                .sum(histogram.getSumNs() / NANOS_PER_SECOND)
                .build();
    }
}
