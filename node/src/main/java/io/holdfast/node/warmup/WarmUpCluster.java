package io.holdfast.node.warmup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.matcher.learner.LearnerNode;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Three simulated matchers, to which a warm-up adds its clients. */
final class WarmUpCluster {
    static final Secret SECRET = new Secret("warm-up");
    /** Fits in a log entry of {@link MatcherOptions#createForWarmUp}. */
    static final int MAX_BATCH_LENGTH = 16 * 1024;

    private static final int MATCHER_COUNT = 3;
    private static final String FEED_USERNAME = "WARMUP";
    private static final int SESSION_COUNT = 50;
    private static final int SYMBOL_COUNT = 16;
    private static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    private static final long STEP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
    private static final Simulator.Options SIMULATOR_OPTIONS = new Simulator.Options(
            new Simulator.Delay(20_000, 50_000),
            new Simulator.Delay(50_000, 150_000),
            new Simulator.Delay(5_000, 20_000),
            256 * 1024,
            /* shortTransferProbability= */ 0);

    final Simulator simulator = new Simulator(1, SIMULATOR_OPTIONS);
    final ClusterConfig config = createConfig();
    private final MatcherNode[] matchers = new MatcherNode[MATCHER_COUNT];
    private final List<SimulatedNode> matcherNodes;
    private final BooleanSupplier isCancelled;

    /** Every method throws a {@link CancellationException} as soon as {@code isCancelled} holds. */
    WarmUpCluster(BooleanSupplier isCancelled) {
        this.isCancelled = isCancelled;
        checkCancellation();
        matcherNodes =
                IntStream.range(0, MATCHER_COUNT).mapToObj(this::startMatcher).toList();
    }

    /** Starts a node on a formatted disk. */
    SimulatedNode startNode(NodeId nodeId, Function<Environment, Agent> factory) {
        SimulatedNode node = simulator.addNode(nodeId.toString(), factory);
        DataDirectories.formatDirectory(config, nodeId, node.getDisk(), FormatIds.generateId(simulator.getRandom()));
        node.start();
        return node;
    }

    /** Returns the learner's row of feeds.csv. */
    FeedEntry startLearner() {
        LearnerConfig learner = config.learners().getFirst();
        FeedSubscribers subscribers = FeedSubscribers.NONE.withSubscriber(FEED_USERNAME, SECRET, simulator.getRandom());
        startNode(
                learner.getNodeId(),
                environment -> new LearnerNode(
                        config,
                        learner.id(),
                        environment,
                        MatcherOptions.createForWarmUp(),
                        () -> subscribers,
                        UnaryOperator.identity()));
        return new FeedEntry(
                learner.getNodeId().toString(),
                learner.host(),
                learner.fixPort(),
                learner.binaryPort(),
                FEED_USERNAME,
                SECRET);
    }

    void changeLeader(boolean isHandover) {
        runUntil("a leader", () -> findLeaderExcept(-1) >= 0);
        int oldIndex = findLeaderExcept(-1);
        SimulatedNode oldLeader = matcherNodes.get(oldIndex);
        if (isHandover) {
            oldLeader.execute(() -> matchers[oldIndex].requestShutdown(() -> {}));
        } else {
            oldLeader.pause();
        }
        runUntil("a new leader", () -> findLeaderExcept(oldIndex) >= 0);
        oldLeader.resume();
    }

    /** Returns once the leader has committed {@code payload}. */
    void commitCommand(DirectBuffer payload) {
        runUntil("a leader", () -> findLeaderExcept(-1) >= 0);
        NodeId leaderId = NodeId.ofMatcher(findLeaderExcept(-1));
        AtomicBoolean isCommitted = new AtomicBoolean();
        SimulatedNode operator = simulator.addNode(
                "operator",
                environment -> new WarmUpOperator(environment, config, leaderId, payload, () -> isCommitted.set(true)));
        operator.start();
        runUntil("the operator's command", isCommitted::get);
        operator.kill();
    }

    void setDiskLatency(Duration latency) {
        matcherNodes.forEach(node -> node.getDisk().setExtraLatencyNs(latency.toNanos()));
    }

    void pauseMatchers() {
        matcherNodes.forEach(SimulatedNode::pause);
    }

    void resumeMatchers() {
        matcherNodes.forEach(SimulatedNode::resume);
    }

    void runFor(Duration duration) {
        long endNs = simulator.getNowNs() + duration.toNanos();
        runUntil("nowNs=" + endNs, () -> simulator.getNowNs() >= endNs);
    }

    void runUntil(String goal, BooleanSupplier condition) {
        BooleanSupplier isDone = () -> {
            checkCancellation();
            return condition.getAsBoolean();
        };
        if (!simulator.runUntil(isDone, STEP_TIMEOUT_NS)) {
            throw new IllegalStateException("the warm-up timed out while it waited for " + goal);
        }
    }

    private void checkCancellation() {
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException();
        }
    }

    private SimulatedNode startMatcher(int index) {
        return startNode(
                NodeId.ofMatcher(index),
                environment -> matchers[index] =
                        new MatcherNode(config, index, environment, MatcherOptions.createForWarmUp(), RaftLog::new));
    }

    private int findLeaderExcept(int excludedIndex) {
        for (int index = 0; index < MATCHER_COUNT; index++) {
            if (index != excludedIndex && matchers[index].getMetrics().getNodeState() == NodeState.LEADER) {
                return index;
            }
        }
        return -1;
    }

    private ClusterConfig createConfig() {
        String host = ClusterConfig.LOOPBACK_HOST;
        PasswordHash passwordHash = PasswordHash.hashPassword(SECRET.text(), simulator.getRandom());
        List<InstrumentDefinition> instruments = IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new InstrumentDefinition("SYMBOL" + index, TICK_SIZE, 1)
                        .withIdentifiers(
                                index == SYMBOL_COUNT - 1
                                        ? new InstrumentIdentifiers("XS0000000009", "EUR", "XXXX")
                                        : InstrumentIdentifiers.NONE))
                .toList();
        ClusterConfig venue = new ClusterConfig(
                "warm-up",
                SECRET,
                IntStream.rangeClosed(1, MATCHER_COUNT)
                        .mapToObj(port -> new MatcherConfig(host, port, 0))
                        .toList(),
                List.of(new GatewayConfig(host, MATCHER_COUNT + 1, MATCHER_COUNT + 2, 0)),
                MatcherSettings.DEFAULT,
                GatewaySettings.DEFAULT,
                IntStream.range(0, SESSION_COUNT)
                        .mapToObj(index -> SessionsFile.replaceColumn(
                                new SessionDefinition("SESSION" + index, "VENUE", "FIRM" + index, passwordHash),
                                "mifid_fields",
                                Boolean.toString(index == 0)))
                        .toList(),
                instruments);
        return venue.withNodes(
                venue.matchers(),
                venue.gateways(),
                List.of(new LearnerConfig(0, host, host, MATCHER_COUNT + 3, MATCHER_COUNT + 4, MATCHER_COUNT + 5, 0)));
    }
}
