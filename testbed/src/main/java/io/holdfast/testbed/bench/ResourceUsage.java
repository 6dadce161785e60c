package io.holdfast.testbed.bench;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Reads what the nodes use of the machine, from the operating system and from their metrics. */
final class ResourceUsage {
    private static final String PEAK_RSS_FIELD = "VmHWM:";
    private static final int SCRAPE_TIMEOUT_MS = 10_000;
    private static final double BYTES_PER_MB = 1e6;

    private final TemporaryCluster cluster;

    /** Measures how much a counter of each node rises during an action. */
    final class Meter {
        private final List<NodeId> nodes;
        private final ToDoubleFunction<NodeId> counter;
        private final Map<NodeId, Double> deltas = new HashMap<>();

        private Meter(List<NodeId> nodes, ToDoubleFunction<NodeId> counter) {
            this.nodes = nodes;
            this.counter = counter;
        }

        void measureDuring(Runnable action) {
            // The first reading can be slow, which would lengthen the interval of the nodes before it.
            nodes.forEach(node -> deltas.put(node, counter.applyAsDouble(node)));
            nodes.forEach(node -> deltas.put(node, counter.applyAsDouble(node)));
            action.run();
            deltas.replaceAll((node, start) -> counter.applyAsDouble(node) - start);
        }

        DoubleStream getMatcherDeltas() {
            return cluster.listMatchers().stream().mapToDouble(deltas::get);
        }

        DoubleStream getGatewayDeltas() {
            return cluster.listGateways().stream().mapToDouble(deltas::get);
        }
    }

    ResourceUsage(TemporaryCluster cluster) {
        this.cluster = cluster;
    }

    /** Counts nanoseconds of CPU time, over all threads. */
    Meter createCpuMeter() {
        return createCpuMeter(cluster.getNodes().getConfig().listNodes());
    }

    Meter createCpuMeter(List<NodeId> nodes) {
        return new Meter(
                nodes,
                node -> cluster.getProcess(node)
                        .info()
                        .totalCpuDuration()
                        .map(Duration::toNanos)
                        .orElseThrow(() -> new CommandException("the system does not report the CPU time of " + node)));
    }

    /** Counts the heap bytes that each event loop allocates. */
    Meter createAllocationMeter() {
        return new Meter(
                cluster.getNodes().getConfig().listNodes(),
                node -> readMetric(node, "holdfast_event_loop_allocated_bytes_total"));
    }

    /** Adds the highest peak resident size of each kind of node. The matchers' target grows with the day's size. */
    void addMemoryFigures(Figures figures, int dayFactor) {
        addMemoryFigures(figures, Target.atMost(3000.0 * dayFactor), Target.atMost(512));
    }

    void addMemoryFigures(Figures figures, @Nullable Target matcherTarget, @Nullable Target gatewayTarget) {
        addMatcherMemoryFigure(figures, matcherTarget);
        figures.addMaximum("gateway_rss_mb", readPeakRssMb(cluster.listGateways()), gatewayTarget);
    }

    void addMatcherMemoryFigure(Figures figures, @Nullable Target target) {
        figures.addMaximum("matcher_rss_mb", readPeakRssMb(cluster.listMatchers()), target);
    }

    /** Adds the size of the leader's state. */
    void addStateFigures(Figures figures) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        figures.addFigure("resting_orders", readMetric(leader, "holdfast_resting_orders"));
        figures.addFigure("cl_ord_ids", readMetric(leader, "holdfast_cl_ord_ids"));
        figures.addFigure("reports", readMetric(leader, "holdfast_reports_total"));
        figures.addFigure("matcher_disk_mb", measureDataMb(leader));
    }

    double measureDataMb(NodeId node) {
        long diskBytes = cluster.listDataFiles(node).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        return Math.rint(diskBytes / BYTES_PER_MB);
    }

    /** Returns the value of each series of the node, by its name and labels. */
    Map<String, Double> readMetrics(NodeId node) {
        int port = cluster.getNodes().getConfig().getMetricsPort(node);
        try {
            URLConnection connection = URI.create("http://" + ClusterConfig.LOOPBACK_HOST + ":" + port + "/metrics")
                    .toURL()
                    .openConnection();
            connection.setReadTimeout(SCRAPE_TIMEOUT_MS);
            try (InputStream input = connection.getInputStream()) {
                return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("holdfast_"))
                        .collect(Collectors.toMap(
                                line -> line.substring(0, line.lastIndexOf(' ')),
                                line -> Double.valueOf(line.substring(line.lastIndexOf(' ')))));
            }
        } catch (IOException e) {
            throw new CommandException("cannot read the metrics of " + node + ": " + e);
        }
    }

    double readMetric(NodeId node, String name) {
        Double value = readMetrics(node).get(name);
        if (value == null) {
            throw new CommandException(node + " has no metric " + name);
        }
        return value;
    }

    private DoubleStream readPeakRssMb(List<NodeId> nodes) {
        return nodes.stream().map(cluster::getProcess).flatMapToDouble(ResourceUsage::readPeakRssMb);
    }

    /** Returns no value on a system without /proc. */
    private static DoubleStream readPeakRssMb(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1)
                    .stream()
                    .filter(line -> line.startsWith(PEAK_RSS_FIELD))
                    .mapToDouble(line -> Math.rint(Long.parseLong(line.replaceAll("\\D", "")) * 1024 / BYTES_PER_MB));
        } catch (IOException e) {
            return DoubleStream.empty();
        }
    }
}
