package io.holdfast.node.local;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.SitePlan;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code holdfast init}. */
@Command(name = "init", description = "Write the configuration files and secrets of a new cluster.")
public final class InitCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--matchers", defaultValue = "3", paramLabel = "N", description = "1, 3, 5 or 7.")
    private int matcherCount;

    @Option(names = "--gateways", defaultValue = "2", paramLabel = "N", description = "Number of gateways.")
    private int gatewayCount;

    @Option(names = "--learners", defaultValue = "0", paramLabel = "N", description = "Replicas that never vote.")
    private int learnerCount;

    @Option(names = "--sessions", defaultValue = "20", paramLabel = "N", description = "Number of FIX sessions.")
    private int sessionCount;

    @Option(names = "--firms", defaultValue = "10", paramLabel = "N", description = "Firms that share the sessions.")
    private int firmCount;

    @Option(names = "--symbols", defaultValue = "100", paramLabel = "N", description = "Number of instruments.")
    private int symbolCount;

    @Option(names = "--base-port", defaultValue = "9000", paramLabel = "PORT", description = "First of 500 ports.")
    private int basePort;

    @Option(names = "--matcher-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
    private List<String> matcherHosts = List.of(ClusterConfig.LOOPBACK_HOST);

    @Option(names = "--gateway-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
    private List<String> gatewayHosts = List.of(ClusterConfig.LOOPBACK_HOST);

    @Option(names = "--learner-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
    private List<String> learnerHosts = List.of(ClusterConfig.LOOPBACK_HOST);

    @Option(
            names = "--matcher-sites",
            split = ",",
            paramLabel = "SITE",
            description = "Assigned round-robin.",
            showDefaultValue = Visibility.NEVER)
    private List<String> matcherSites = List.of();

    @Option(
            names = "--gateway-sites",
            split = ",",
            paramLabel = "SITE",
            description = "Assigned round-robin.",
            showDefaultValue = Visibility.NEVER)
    private List<String> gatewaySites = List.of();

    @Option(
            names = "--learner-sites",
            split = ",",
            paramLabel = "SITE",
            description = "Assigned round-robin.",
            showDefaultValue = Visibility.NEVER)
    private List<String> learnerSites = List.of();

    @Override
    public void run() {
        ClusterPlan plan = new ClusterPlan(
                matcherCount,
                gatewayCount,
                sessionCount,
                firmCount,
                symbolCount,
                basePort,
                matcherHosts,
                gatewayHosts,
                learnerCount,
                learnerHosts,
                new SitePlan(matcherSites, gatewaySites, learnerSites));
        Path configPath = ClusterGenerator.generateCluster(directoryOption.getPath(), plan);
        boolean isLocal = Stream.of(matcherHosts, gatewayHosts, learnerHosts)
                .flatMap(List::stream)
                .allMatch(ClusterConfig.LOOPBACK_HOST::equals);
        String nextStep = isLocal
                ? "Start the cluster on this machine with: holdfast local up --dir " + directoryOption.getPath()
                : "See docs/operations.md for its deployment on several hosts.";
        System.out.println("Wrote " + configPath + ". " + nextStep);
        ClusterFile.readFile(configPath)
                .config()
                .createSites()
                .findMajorityWarning()
                .ifPresent(System.out::println);
    }
}
