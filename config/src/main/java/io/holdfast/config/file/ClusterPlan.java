package io.holdfast.config.file;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.GatewaySet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The size of a new cluster, and the hosts and ports of its nodes. Every port lies in {@code [basePort, basePort +
 * 500)}. The constructor and {@link #listGateways} throw {@link IllegalArgumentException} for an impossible plan.
 */
public record ClusterPlan(
        int matcherCount,
        int gatewayCount,
        int sessionCount,
        int firmCount,
        int symbolCount,
        int basePort,
        List<String> matcherHosts,
        List<String> gatewayHosts,
        int learnerCount,
        List<String> learnerHosts,
        SitePlan sites) {
    public static final int PORT_COUNT = 500;

    private static final int PORT_BLOCK_SIZE = 100;
    private static final int MAX_GATEWAY_COUNT = GatewaySet.MAX_ID_COUNT;
    private static final int PORTS_PER_LEARNER = 4;
    private static final int MAX_ROW_COUNT = 250_000;

    public ClusterPlan {
        if (!ClusterFile.MATCHER_COUNTS.contains(matcherCount)) {
            throw new IllegalArgumentException("--matchers is " + matcherCount + "; expected 1, 3, 5 or 7");
        }
        checkRange("--gateways", gatewayCount, MAX_GATEWAY_COUNT);
        checkRange("--sessions", sessionCount, MAX_ROW_COUNT);
        checkRange("--firms", firmCount, MAX_ROW_COUNT);
        checkRange("--symbols", symbolCount, MAX_ROW_COUNT);
        checkRange("--base-port", basePort, 65_536 - PORT_COUNT);
        matcherHosts = checkHosts("--matcher-hosts", matcherHosts);
        gatewayHosts = checkHosts("--gateway-hosts", gatewayHosts);
        if (learnerCount < 0 || learnerCount > LearnerConfig.MAX_COUNT) {
            throw new IllegalArgumentException(
                    "--learners is " + learnerCount + "; expected 0 to " + LearnerConfig.MAX_COUNT);
        }
        learnerHosts = checkHosts("--learner-hosts", learnerHosts);
    }

    /** Plans a cluster on loopback, without learners. */
    public ClusterPlan(
            int matcherCount, int gatewayCount, int sessionCount, int firmCount, int symbolCount, int basePort) {
        this(
                matcherCount,
                gatewayCount,
                sessionCount,
                firmCount,
                symbolCount,
                basePort,
                List.of(ClusterConfig.LOOPBACK_HOST),
                List.of(ClusterConfig.LOOPBACK_HOST),
                /* learnerCount= */ 0,
                List.of(ClusterConfig.LOOPBACK_HOST),
                SitePlan.NONE);
    }

    public ClusterPlan withLearnerCount(int count) {
        return copyWith(count, sites);
    }

    public ClusterPlan withSites(SitePlan newSites) {
        return copyWith(learnerCount, newSites);
    }

    private ClusterPlan copyWith(int newLearnerCount, SitePlan newSites) {
        return new ClusterPlan(
                matcherCount,
                gatewayCount,
                sessionCount,
                firmCount,
                symbolCount,
                basePort,
                matcherHosts,
                gatewayHosts,
                newLearnerCount,
                learnerHosts,
                newSites);
    }

    /** Returns the ports of a cluster on loopback with {@code gatewayCount} gateways, and the most matchers and learners. */
    public static List<Integer> listLoopbackPorts(int basePort, int gatewayCount) {
        ClusterPlan plan =
                new ClusterPlan(Collections.max(ClusterFile.MATCHER_COUNTS), gatewayCount, 1, 1, 1, basePort);
        int endPort = basePort + PORT_COUNT;
        return Stream.of(
                        IntStream.range(endPort - PORTS_PER_LEARNER * LearnerConfig.MAX_COUNT, endPort)
                                .boxed(),
                        plan.listMatchers().stream()
                                .flatMap(matcher -> Stream.of(matcher.port(), matcher.metricsPort())),
                        plan.listGateways().stream()
                                .flatMap(gateway ->
                                        Stream.of(gateway.fixPort(), gateway.adminPort(), gateway.metricsPort())))
                .flatMap(ports -> ports)
                .filter(port -> port > 0)
                .distinct()
                .toList();
    }

    List<MatcherConfig> listMatchers() {
        return IntStream.range(0, matcherCount)
                .mapToObj(index -> new MatcherConfig(
                                matcherHosts.get(index % matcherHosts.size()),
                                basePort + index,
                                basePort + matcherCount + index)
                        .withSite(sites.selectSite(NodeId.ofMatcher(index))))
                .toList();
    }

    /**
     * Up to 100 gateways get their FIX, admin and metrics ports from offsets 100, 200 and 300. More are packed behind
     * the matchers' ports, reuse ports across hosts, and go without a metrics port where none is left.
     */
    public List<GatewayConfig> listGateways() {
        List<String> hosts = IntStream.range(0, gatewayCount)
                .mapToObj(index -> gatewayHosts.get(index % gatewayHosts.size()))
                .toList();
        List<Integer> slots = gatewayCount <= PORT_BLOCK_SIZE
                ? IntStream.range(0, gatewayCount).boxed().toList()
                : numberPerHost(hosts);
        int blockSize = Math.max(Collections.max(slots) + 1, PORT_BLOCK_SIZE);
        int firstOffset = blockSize == PORT_BLOCK_SIZE ? PORT_BLOCK_SIZE : 2 * matcherCount;
        if (firstOffset + 2 * blockSize > PORT_COUNT) {
            throw new IllegalArgumentException(blockSize + " gateways on one host need more than " + PORT_COUNT
                    + " ports; list more hosts in --gateway-hosts");
        }
        List<GatewayConfig> gateways = new ArrayList<>();
        for (int index = 0; index < gatewayCount; index++) {
            int fixPort = basePort + firstOffset + slots.get(index);
            int metricsPort = fixPort + 2 * blockSize;
            gateways.add(new GatewayConfig(
                            hosts.get(index),
                            fixPort,
                            fixPort + blockSize,
                            metricsPort < basePort + PORT_COUNT - PORTS_PER_LEARNER * learnerCount ? metricsPort : 0)
                    .withSite(sites.selectSite(NodeId.ofGateway(index))));
        }
        return gateways;
    }

    /** The learners' ports count down from the end of the range. */
    List<LearnerConfig> listLearners() {
        int lowestPort = basePort + PORT_COUNT - PORTS_PER_LEARNER * learnerCount;
        if (listGateways().stream().anyMatch(gateway -> gateway.adminPort() >= lowestPort)) {
            throw new IllegalArgumentException(gatewayCount + " gateways and " + learnerCount
                    + " learners need more than " + PORT_COUNT + " ports; list more hosts in --gateway-hosts");
        }
        return IntStream.range(0, learnerCount)
                .mapToObj(id -> planLearner(id, learnerHosts.get(id % learnerHosts.size()), basePort)
                        .withSite(sites.selectSite(NodeId.ofLearner(id))))
                .toList();
    }

    /** Returns the learner {@code id} with its default ports. */
    public static LearnerConfig planLearner(int id, String host, int basePort) {
        int port = basePort + PORT_COUNT - PORTS_PER_LEARNER * (id + 1);
        return new LearnerConfig(id, host, host, port, port + 1, port + 2, port + 3);
    }

    /** Returns, for each element of {@code hosts}, how many earlier elements equal it. */
    private static List<Integer> numberPerHost(List<String> hosts) {
        Map<String, Integer> counts = new HashMap<>();
        List<Integer> slots = new ArrayList<>();
        for (String host : hosts) {
            slots.add(counts.merge(host, 1, Integer::sum) - 1);
        }
        return slots;
    }

    private static void checkRange(String option, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new IllegalArgumentException(option + " is " + value + "; expected 1 to " + maximum);
        }
    }

    private static List<String> checkHosts(String option, List<String> hosts) {
        List<String> strippedHosts = hosts.stream().map(String::strip).toList();
        if (strippedHosts.isEmpty() || !strippedHosts.stream().allMatch(Fields::isHost)) {
            throw new IllegalArgumentException(option + " is " + Fields.quoteText(String.join(",", hosts))
                    + "; expected host names or IP addresses, separated by commas");
        }
        return strippedHosts;
    }
}
