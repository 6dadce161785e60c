package io.holdfast.testbed;

import io.holdfast.config.TlsSettings;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.SitePlan;
import io.holdfast.loadgen.check.VenueRules;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that size a temporary cluster and its load. The constructor sets a command's defaults. */
public final class TestbedOptions {
    @Option(names = "--matchers", paramLabel = "N", description = "1, 3, 5 or 7.")
    private int matcherCount = 5;

    @Option(names = "--gateways", paramLabel = "N", description = "Number of gateways.")
    private int gatewayCount;

    @Option(names = "--sessions", paramLabel = "N", description = "Number of FIX sessions.")
    private int sessionCount;

    @Option(names = "--firms", paramLabel = "N", description = "Firms that share the sessions.")
    private int firmCount;

    @Option(names = "--symbols", paramLabel = "N", description = "Number of instruments.")
    private int symbolCount;

    @Option(names = "--resting", paramLabel = "N", description = "Orders to place before the load.")
    private int restingOrderCount;

    @Option(names = "--rate", paramLabel = "N", description = "New orders, cancels and replaces per second.")
    private int rate;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload and the faults.")
    private long seed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Broker event loops; 0 chooses by rate and cores.")
    private int threadCount;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to create the cluster's temporary directory.")
    private Path parentDirectory = TemporaryCluster.getDefaultParentDirectory();

    @Option(names = "--base-port", paramLabel = "PORT", description = "First of 500 ports; 0 finds free ones.")
    private int basePort;

    @Option(names = "--output", paramLabel = "DIR", description = "Save the node logs and the latency timeline here.")
    private @Nullable Path outputDirectory;

    @Option(names = "--keep", description = "Leave the cluster's directory on disk.")
    private boolean keepsDirectory;

    @Option(names = "--tls", description = "Use TLS on the FIX ports and between the nodes.")
    private boolean usesTls;

    @Option(
            names = "--controls",
            description = "Use a calendar, price bands, firm limits, status messages and regulatory fields.")
    private boolean usesControls;

    @Option(
            names = "--order-terms",
            paramLabel = "RATIO",
            description = "The part of the orders that are post-only or have a MaxFloor or MinQty.")
    private double orderTermsRatio;

    @Option(
            names = "--mifid-fields",
            description = "Send regulatory fields with those of MiFID II, and check their echo.")
    private boolean usesMifidFields;

    /** The clusters of one command run one after another, and share these ports until the process ends. */
    private @Nullable PortReservation ports;

    public TestbedOptions(
            int gatewayCount, int sessionCount, int firmCount, int symbolCount, int restingOrderCount, int rate) {
        this.gatewayCount = gatewayCount;
        this.sessionCount = sessionCount;
        this.firmCount = firmCount;
        this.symbolCount = symbolCount;
        this.restingOrderCount = restingOrderCount;
        this.rate = rate;
    }

    /** Creates a cluster whose cluster.toml ends with {@code settings}, and starts nothing. */
    public TemporaryCluster createCluster(String settings, int learnerCount) {
        return createCluster(settings, learnerCount, SitePlan.NONE);
    }

    public TemporaryCluster createCluster(String settings, int learnerCount, SitePlan sites) {
        TemporaryCluster cluster = new TemporaryCluster(
                parentDirectory,
                new ClusterPlan(
                                matcherCount,
                                gatewayCount,
                                sessionCount,
                                Math.min(firmCount, sessionCount),
                                symbolCount,
                                selectBasePort())
                        .withLearnerCount(learnerCount)
                        .withSites(sites),
                settings + (usesControls ? ControlFiles.createSettings() : ""),
                usesTls);
        if (usesControls) {
            ControlFiles.writeFiles(cluster.getNodes().getClusterFile());
        }
        if (usesMifidFields) {
            cluster.enableSessionColumn("mifid_fields");
        }
        if (keepsDirectory) {
            cluster.keepDirectory();
        }
        return cluster;
    }

    public boolean usesControls() {
        return usesControls;
    }

    public LoadOptions.Builder planLoad(TemporaryCluster cluster) {
        TlsSettings tls = cluster.getNodes().getConfig().fixTls();
        return LoadOptions.builder(cluster.readVenue())
                .setTlsContext(tls == null ? null : tls.createContext())
                .setUsesRegulatoryFields(usesControls || usesMifidFields)
                .setOrderTermsRatio(orderTermsRatio)
                .setRules(
                        usesControls
                                ? VenueRules.ofConfig(
                                        cluster.getNodes().getClusterFile().readDefinitions(), List.of())
                                : VenueRules.UNKNOWN)
                .setRate(rate)
                .setRestingOrderCount(restingOrderCount)
                .setSeed(seed)
                .setThreadCount(threadCount);
    }

    public int getRate() {
        return rate;
    }

    public int getRestingOrderCount() {
        return restingOrderCount;
    }

    public long getSeed() {
        return seed;
    }

    /** Writes {@code content} under the relative path {@code name} in the output directory, if there is one. */
    public void saveFile(String name, Supplier<String> content) {
        if (outputDirectory == null) {
            return;
        }
        Path file = outputDirectory.toAbsolutePath().resolve(name);
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(file, content.get());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }

    public void saveLogs(TemporaryCluster cluster, String namePrefix) {
        for (NodeId node : cluster.getNodes().getConfig().listNodes()) {
            saveFile(namePrefix + node + ".log", () -> cluster.readLog(node));
            saveFile(namePrefix + node + ".flight", () -> cluster.readFlightLog(node));
        }
    }

    public String describeSize() {
        return "%d matchers, %d gateways, %d sessions, %d symbols, %d resting orders, %d requests/s, %d cores"
                .formatted(
                        matcherCount,
                        gatewayCount,
                        sessionCount,
                        symbolCount,
                        restingOrderCount,
                        rate,
                        Runtime.getRuntime().availableProcessors());
    }

    private int selectBasePort() {
        if (basePort > 0) {
            return basePort;
        }
        if (ports == null) {
            ports = PortReservation.reservePorts(gatewayCount);
        }
        return ports.getBasePort();
    }
}
