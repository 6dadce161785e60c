package io.holdfast.cli.bench;

import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.DoubleStream;

/** Reads what the nodes' processes use of the machine. */
final class ResourceUsage {
    private static final String PEAK_RSS_FIELD = "VmHWM:";

    private ResourceUsage() {}

    /** Adds the highest peak resident size among the matchers, and among the gateways. */
    static void addMemoryFigures(TemporaryCluster cluster, Figures figures) {
        figures.addMaximum("matcher_rss_mb", readPeakRssMb(cluster, cluster.listMatchers()), Target.atMost(3000));
        figures.addMaximum("gateway_rss_mb", readPeakRssMb(cluster, cluster.listGateways()), Target.atMost(512));
    }

    private static DoubleStream readPeakRssMb(TemporaryCluster cluster, List<NodeId> nodes) {
        return nodes.stream().map(cluster::getProcess).flatMapToDouble(ResourceUsage::readPeakRssMb);
    }

    /** Returns no value on a system without /proc. */
    private static DoubleStream readPeakRssMb(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1)
                    .stream()
                    .filter(line -> line.startsWith(PEAK_RSS_FIELD))
                    .mapToDouble(line -> Math.rint(Long.parseLong(line.replaceAll("\\D", "")) * 1024 / 1e6));
        } catch (IOException e) {
            return DoubleStream.empty();
        }
    }
}
