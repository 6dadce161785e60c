package io.holdfast.config;

import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.TradingCalendar;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a node needs to know about its cluster. The ID of a matcher or gateway is its index in its list.
 *
 * @param clusterId tells this cluster's links and data directories from those of any other
 * @param keySource authenticates every link
 * @param metricsBindHost where the HTTP endpoints listen
 * @param matcherSpinTime how long a matcher's event loop polls without blocking after its last work
 * @param gatewaySpinTime the same for a gateway
 * @param isMatcherSingleThreaded whether a matcher runs consensus, the gateways' I/O and the engine on one event loop
 * @param compressesLinks whether a node compresses what it sends to the others
 * @param fixTls TLS on the FIX ports, or null for plain TCP
 * @param linkTls TLS between nodes, or null for plain TCP
 * @param maxClusterVersion {@link ClusterVersion#LATEST}, unless a fault test makes this node stand for another release
 */
public record ClusterConfig(
        String clusterId,
        KeySource keySource,
        List<MatcherConfig> matchers,
        List<GatewayConfig> gateways,
        List<LearnerConfig> learners,
        String metricsBindHost,
        Duration matcherSpinTime,
        Duration gatewaySpinTime,
        boolean isMatcherSingleThreaded,
        boolean compressesLinks,
        @Nullable TlsSettings fixTls,
        @Nullable TlsSettings linkTls,
        MatcherSettings matcherSettings,
        GatewaySettings gatewaySettings,
        List<SessionDefinition> sessions,
        List<InstrumentDefinition> instruments,
        ControlDefinitions controls,
        int maxClusterVersion) {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    public ClusterConfig {
        matchers = List.copyOf(matchers);
        gateways = List.copyOf(gateways);
        learners = List.copyOf(learners);
        sessions = List.copyOf(sessions);
        instruments = List.copyOf(instruments);
    }

    /** Creates a configuration without learners, TLS or spinning, and with metrics on loopback. */
    public ClusterConfig(
            String clusterId,
            Secret secret,
            List<MatcherConfig> matchers,
            List<GatewayConfig> gateways,
            MatcherSettings matcherSettings,
            GatewaySettings gatewaySettings,
            List<SessionDefinition> sessions,
            List<InstrumentDefinition> instruments) {
        this(
                clusterId,
                KeySource.ofSharedSecret(secret),
                matchers,
                gateways,
                List.of(),
                LOOPBACK_HOST,
                Duration.ZERO,
                Duration.ZERO,
                /* isMatcherSingleThreaded= */ false,
                /* compressesLinks= */ false,
                null,
                null,
                matcherSettings,
                gatewaySettings,
                sessions,
                instruments,
                ControlDefinitions.NONE,
                ClusterVersion.LATEST);
    }

    public ClusterConfig withDefinitions(
            List<SessionDefinition> newSessions, List<InstrumentDefinition> newInstruments) {
        return copyWith(keySource, newSessions, newInstruments, controls, maxClusterVersion, compressesLinks);
    }

    public ClusterConfig withControls(ControlDefinitions newControls) {
        return copyWith(keySource, sessions, instruments, newControls, maxClusterVersion, compressesLinks);
    }

    public ClusterConfig withMaxClusterVersion(int version) {
        return copyWith(keySource, sessions, instruments, controls, version, compressesLinks);
    }

    public ClusterConfig withKeySource(KeySource newKeySource) {
        return copyWith(newKeySource, sessions, instruments, controls, maxClusterVersion, compressesLinks);
    }

    public ClusterConfig withLinkCompression(boolean isEnabled) {
        return copyWith(keySource, sessions, instruments, controls, maxClusterVersion, isEnabled);
    }

    public ClusterConfig withNodes(
            List<MatcherConfig> newMatchers, List<GatewayConfig> newGateways, List<LearnerConfig> newLearners) {
        return new ClusterConfig(
                clusterId,
                keySource,
                newMatchers,
                newGateways,
                newLearners,
                metricsBindHost,
                matcherSpinTime,
                gatewaySpinTime,
                isMatcherSingleThreaded,
                compressesLinks,
                fixTls,
                linkTls,
                matcherSettings,
                gatewaySettings,
                sessions,
                instruments,
                controls,
                maxClusterVersion);
    }

    private ClusterConfig copyWith(
            KeySource newKeySource,
            List<SessionDefinition> newSessions,
            List<InstrumentDefinition> newInstruments,
            ControlDefinitions newControls,
            int newMaxClusterVersion,
            boolean newCompressesLinks) {
        return new ClusterConfig(
                clusterId,
                newKeySource,
                matchers,
                gateways,
                learners,
                metricsBindHost,
                matcherSpinTime,
                gatewaySpinTime,
                isMatcherSingleThreaded,
                newCompressesLinks,
                fixTls,
                linkTls,
                matcherSettings,
                gatewaySettings,
                newSessions,
                newInstruments,
                newControls,
                newMaxClusterVersion);
    }

    /** Returns the lowest cluster version that keeps every column of the definitions. */
    public int getRequiredVersion() {
        TradingCalendar calendar = controls.calendar();
        if ((calendar != null && !calendar.auctions().isEmpty())
                || controls.firms().stream().anyMatch(firm -> firm.maxExecutedNotional() != 0)) {
            return ClusterVersion.V5;
        }
        boolean hasVersion5Session =
                sessions.stream().anyMatch(session -> session.mifidFields() || session.tradesOnly());
        return instruments.stream()
                .mapToInt(InstrumentDefinition::getRequiredVersion)
                .reduce(hasVersion5Session ? ClusterVersion.V5 : ClusterVersion.MIN_SERVED, Math::max);
    }

    public Membership getMembership() {
        return new Membership(matchers.size(), getGenerations().findRetiredSet());
    }

    /** A retired matcher stays in {@link #listNodes}, because a replacement can take its ID. */
    public boolean isRetiredMatcher(NodeId node) {
        return node.kind() == NodeId.Kind.MATCHER && matchers.get(node.index()).isRetired();
    }

    public Sites createSites() {
        return new Sites(this);
    }

    public GatewaySet getGatewaySet() {
        return GatewayConfig.toGatewaySet(gateways);
    }

    /** Returns the matchers, then the gateways that are not retired, then the learners. */
    public List<NodeId> listNodes() {
        return Stream.of(
                        IntStream.range(0, matchers.size()).mapToObj(NodeId::ofMatcher),
                        getGatewaySet().streamMembers().mapToObj(NodeId::ofGateway),
                        learners.stream().map(LearnerConfig::getNodeId))
                .flatMap(nodes -> nodes)
                .toList();
    }

    public List<NodeId> listNodes(NodeId.Kind kind) {
        return listNodes().stream().filter(node -> node.kind() == kind).toList();
    }

    /** Returns the address at which {@code node} accepts operator links. It is unresolved, so this never blocks. */
    public InetSocketAddress getOperatorAddress(NodeId node) {
        int index = node.index();
        return switch (node.kind()) {
            case MATCHER -> matchers.get(index).getAddress();
            case GATEWAY ->
                InetSocketAddress.createUnresolved(
                        gateways.get(index).host(), gateways.get(index).adminPort());
            case LEARNER ->
                InetSocketAddress.createUnresolved(
                        getLearner(index).host(), getLearner(index).adminPort());
            case OPERATOR -> throw new IllegalArgumentException("node is " + node + ", which has no address");
        };
    }

    public LearnerConfig getLearner(int id) {
        return learners.stream()
                .filter(learner -> learner.id() == id)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no [[learner]] has the id " + id));
    }

    /** Reads the keys of {@code localId}, and the key stores if links use TLS. */
    public ClusterCredentials createCredentials(NodeId localId) {
        return new ClusterCredentials(
                clusterId,
                keySource.openKeyring(localId),
                matchers.size(),
                ClusterVersion.getMinLinkedVersion(maxClusterVersion),
                maxClusterVersion,
                linkTls == null ? null : linkTls.createContext());
    }

    public DataDirectory getDataDirectory(Disk disk, NodeId node) {
        return new DataDirectory(disk, clusterId, matchers.size(), node, getGenerations());
    }

    public Generations getGenerations() {
        return new Generations(matchers.stream().map(MatcherConfig::generation).toList(), 0, 0);
    }

    public String getBindHost(NodeId node) {
        return switch (node.kind()) {
            case MATCHER -> matchers.get(node.index()).bindHost();
            case GATEWAY -> gateways.get(node.index()).bindHost();
            case LEARNER -> getLearner(node.index()).bindHost();
            case OPERATOR -> throw new IllegalArgumentException("node is " + node + ", which has no address");
        };
    }

    public int getMetricsPort(NodeId node) {
        return switch (node.kind()) {
            case MATCHER -> matchers.get(node.index()).metricsPort();
            case GATEWAY -> gateways.get(node.index()).metricsPort();
            case LEARNER -> getLearner(node.index()).metricsPort();
            case OPERATOR -> 0;
        };
    }
}
