package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.config.StorageSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Three matchers on the simulator. Every session has cancel-on-disconnect. */
final class TestCluster {
    static final int MATCHER_COUNT = 3;
    static final int SESSION_COUNT = 100;
    static final long MILLISECOND_NS = 1_000_000;
    static final long SECOND_NS = 1_000_000_000;

    /** Virtual time after which any wait of a test fails. */
    private static final long DEADLINE_NS = 60 * SECOND_NS;

    final Simulator simulator = new Simulator(1);
    final ClusterConfig config;

    /** Of the processes that start from now on. */
    int maxClusterVersion;

    private ClusterConfig startConfig;
    private final MatcherNode[] matchers = new MatcherNode[MATCHER_COUNT];
    private final List<SimulatedNode> nodes = new ArrayList<>();

    TestCluster() {
        this(null, RaftLog::new);
    }

    TestCluster(TradingDay tradingDay, LogFactory logFactory) {
        this(tradingDay, logFactory, StorageSettings.DEFAULT);
    }

    TestCluster(TradingDay tradingDay, LogFactory logFactory, StorageSettings storage) {
        this(tradingDay, logFactory, storage, ClusterVersion.LATEST);
    }

    TestCluster(TradingDay tradingDay, LogFactory logFactory, StorageSettings storage, int firstClusterVersion) {
        maxClusterVersion = firstClusterVersion;
        config = createConfig(tradingDay, storage);
        startConfig = config;
        for (int index = 0; index < MATCHER_COUNT; index++) {
            int matcherIndex = index;
            SimulatedNode node = simulator.addNode(
                    "matcher-" + index,
                    environment -> matchers[matcherIndex] = new MatcherNode(
                            startConfig.withMaxClusterVersion(maxClusterVersion),
                            matcherIndex,
                            environment,
                            MatcherOptions.createForSimulation(),
                            logFactory));
            DataDirectories.formatDirectory(
                    config, NodeId.ofMatcher(index), node.getDisk(), FormatIds.generateId(simulator.getRandom()));
            node.start();
            nodes.add(node);
        }
    }

    /** Applies to the processes that start from now on. */
    void setTradingDay(TradingDay tradingDay) {
        startConfig = createConfig(tradingDay, config.matcherSettings().storage());
    }

    SimulatedNode getNode(int matcherIndex) {
        return nodes.get(matcherIndex);
    }

    List<SimulatedNode> getNodes() {
        return nodes;
    }

    MatcherNode getMatcher(int matcherIndex) {
        return matchers[matcherIndex];
    }

    ScriptedGateway addRegisteredGateway(int clientId) {
        ScriptedGateway gateway = new ScriptedGateway(this, clientId);
        gateway.register(1);
        return gateway;
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(simulator.runUntil(condition, DEADLINE_NS - simulator.getNowNs()))
                .as("the condition holds before the deadline")
                .isTrue();
    }

    int waitForLeader() {
        return waitForState(NodeState.LEADER);
    }

    int waitForFollower() {
        waitForLeader();
        return waitForState(NodeState.FOLLOWER);
    }

    static List<Long> listRange(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private int waitForState(NodeState state) {
        waitUntil(() -> findMatcher(state) >= 0);
        return findMatcher(state);
    }

    private int findMatcher(NodeState state) {
        return IntStream.range(0, MATCHER_COUNT)
                .filter(index -> getNode(index).isRunning() && !getNode(index).isPaused())
                .filter(index -> matchers[index].getMetrics().getNodeState() == state)
                .findFirst()
                .orElse(-1);
    }

    private static ClusterConfig createConfig(TradingDay tradingDay, StorageSettings storage) {
        String host = ClusterConfig.LOOPBACK_HOST;
        PasswordHash passwordHash = PasswordHash.hashPassword("password", new SplittableRandom(1));
        return new ClusterConfig(
                "test",
                new Secret("secret"),
                IntStream.range(0, MATCHER_COUNT)
                        .mapToObj(index -> new MatcherConfig(host, 100 + index, 200 + index))
                        .toList(),
                List.of(new GatewayConfig(host, 300, 301, 302), new GatewayConfig(host, 310, 311, 312)),
                new MatcherSettings(1000, Duration.ofSeconds(1), Duration.ofMillis(10), 1 << 20, tradingDay, storage),
                GatewaySettings.DEFAULT,
                IntStream.range(0, SESSION_COUNT)
                        .mapToObj(index -> createSession("S" + index, passwordHash))
                        .toList(),
                List.of(new InstrumentDefinition(TestMessages.SYMBOL, Messages.PRICE_SCALE / 100, 1)));
    }

    private static SessionDefinition createSession(String senderCompId, PasswordHash passwordHash) {
        return new SessionDefinition(
                senderCompId,
                "VENUE",
                senderCompId.equals("S" + (SESSION_COUNT - 1)) ? "OTHER" : "FIRM",
                senderCompId,
                passwordHash,
                FixVersion.FIX_4_4,
                /* enabled= */ true,
                /* dropCopy= */ false,
                /* cancelOnDisconnect= */ true,
                /* resetAtEndOfDay= */ false,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE,
                /* statusMessages= */ false);
    }
}
