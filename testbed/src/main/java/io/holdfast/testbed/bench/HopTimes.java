package io.holdfast.testbed.bench;

import io.holdfast.config.Metrics;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Breaks an order's time in the venue down by hop, from the nodes' histograms. It uses means, because they add up. */
final class HopTimes {
    private static final String SILENCE = "holdfast_leader_silence_seconds";

    /** The buckets that end at 2, 4, 8, 16 and 33 ms. */
    private static final List<Integer> SILENCE_BUCKETS = List.of(6, 7, 8, 9, 10);

    private final TemporaryCluster cluster;
    private final List<NodeId> nodes;
    private final Map<NodeId, Map<String, Double>> deltas = new HashMap<>();

    HopTimes(TemporaryCluster cluster, List<NodeId> nodes) {
        this.nodes = nodes;
        this.cluster = cluster;
    }

    void measureDuring(Runnable action) {
        startMeasuring();
        action.run();
        stopMeasuring();
    }

    void startMeasuring() {
        ResourceUsage usage = new ResourceUsage(cluster);
        nodes.forEach(node -> deltas.put(node, usage.readMetrics(node)));
    }

    void stopMeasuring() {
        ResourceUsage usage = new ResourceUsage(cluster);
        deltas.forEach((node, values) -> {
            Map<String, Double> endValues = usage.readMetrics(node);
            values.replaceAll((name, startValue) -> endValues.getOrDefault(name, startValue) - startValue);
        });
    }

    void addFigures(Figures figures) {
        double responseMs = getMeanMs("gateway_response");
        double roundTripMs = getMeanMs("gateway_commit");
        double appliedMs = getMeanMs("commit_latency");
        Figures hops = figures.createGroup("hop");
        hops.addFigure("gateway_queue_ms", responseMs - roundTripMs);
        hops.addFigure("gateway_links_ms", roundTripMs - appliedMs);
        addMatcherFigures(figures);
        hops.addFigure("total_ms", responseMs);
        for (int bucketIndex : SILENCE_BUCKETS) {
            long boundNs = Metrics.Histogram.getUpperBoundNs(bucketIndex);
            figures.addFigure("silences_over_" + Math.round(boundNs / 1e6) + "ms", countSilencesOver(boundNs));
        }
    }

    void addMatcherFigures(Figures figures) {
        double replicationMs = getMeanMs("replication");
        figures.addFigure("log_write_ms", getMeanMs("log_write"));
        figures.addFigure("hop.replication_ms", replicationMs);
        figures.addFigure("hop.apply_ms", getMeanMs("commit_latency") - replicationMs);
    }

    /** An election needs a majority of the members, so this is the count that a majority of them has reached. */
    private double countSilencesOver(long boundNs) {
        String bucket = SILENCE + "_bucket{le=\"" + boundNs / 1e9 + "\"}";
        List<NodeId> matchers = cluster.listMatchers();
        double[] counts = matchers.stream()
                .mapToDouble(node -> getDelta(node, SILENCE + "_count") - getDelta(node, bucket))
                .sorted()
                .toArray();
        return counts[counts.length / 2];
    }

    private double getMeanMs(String histogram) {
        String prefix = "holdfast_" + histogram + "_seconds";
        return 1e3 * sumDeltas(prefix + "_sum") / Math.max(1, sumDeltas(prefix + "_count"));
    }

    private double sumDeltas(String name) {
        return deltas.keySet().stream()
                .mapToDouble(node -> getDelta(node, name))
                .sum();
    }

    private double getDelta(NodeId node, String name) {
        return deltas.getOrDefault(node, Map.of()).getOrDefault(name, 0.0);
    }
}
