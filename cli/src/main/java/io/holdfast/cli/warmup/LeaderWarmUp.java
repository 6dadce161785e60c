package io.holdfast.cli.warmup;

import static java.util.Objects.requireNonNull;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.engine.WarmUpRequestGenerator;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Trades through many leader changes on three simulated matchers, so that the JIT compiles the code of an election and
 * of a leader. A real follower runs neither until a failover waits for both. See journal/failover.md.
 */
public final class LeaderWarmUp {
    private static final int MATCHER_COUNT = 3;
    private static final int SESSION_COUNT = 48;
    private static final int SYMBOL_COUNT = 16;
    private static final int LEADER_CHANGE_COUNT = 30;
    private static final int REQUESTS_PER_TERM = 600;
    private static final long STEP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
    private static final Simulator.Options SIMULATOR_OPTIONS = new Simulator.Options(
            new Simulator.Delay(20_000, 50_000),
            new Simulator.Delay(50_000, 150_000),
            new Simulator.Delay(5_000, 20_000),
            256 * 1024,
            /* shortTransferProbability= */ 0);

    private final Simulator simulator = new Simulator(1, SIMULATOR_OPTIONS);
    private final ClusterConfig config = createConfig();
    private final MatcherNode[] matchers = new MatcherNode[MATCHER_COUNT];
    private @Nullable WarmUpClient client;

    /** What a warm-up has exercised. */
    public record Result(long term, long reportCount) {}

    private LeaderWarmUp() {}

    /** Runs on the calling thread, and opens no socket and no file. */
    public static Result runWarmUp() {
        return new LeaderWarmUp().run();
    }

    private Result run() {
        IntStream.range(0, MATCHER_COUNT).forEach(this::startMatcher);
        simulator
                .addNode("client", environment -> client = new WarmUpClient(config, environment, simulator.getRandom()))
                .start();
        runRequests();
        for (int count = 0; count < LEADER_CHANGE_COUNT; count++) {
            changeLeader(/* isHandover= */ count % 2 == 0);
            runRequests();
        }
        return new Result(requireNonNull(client).getTerm(), getReportCount());
    }

    private void startMatcher(int index) {
        NodeId nodeId = NodeId.ofMatcher(index);
        SimulatedNode node = simulator.addNode(nodeId.toString(), environment -> {
            matchers[index] =
                    new MatcherNode(config, index, environment, MatcherOptions.createForWarmUp(), RaftLog::new);
            return matchers[index];
        });
        DataDirectory.format(node.getDisk(), config.clusterId(), nodeId);
        node.start();
    }

    private void changeLeader(boolean isHandover) {
        runUntil(() -> findLeaderExcept(-1) >= 0);
        int oldIndex = findLeaderExcept(-1);
        SimulatedNode oldLeader = simulator.getNodes().get(oldIndex);
        if (isHandover) {
            oldLeader.execute(() -> matchers[oldIndex].requestShutdown(() -> {}));
        } else {
            oldLeader.pause();
        }
        runUntil(() -> findLeaderExcept(oldIndex) >= 0);
        oldLeader.resume();
    }

    private int findLeaderExcept(int excludedIndex) {
        for (int index = 0; index < MATCHER_COUNT; index++) {
            if (index != excludedIndex && matchers[index].getMetrics().getNodeState() == NodeState.LEADER) {
                return index;
            }
        }
        return -1;
    }

    private long getReportCount() {
        return requireNonNull(client).getReportCount();
    }

    private void runRequests() {
        long endCount = getReportCount() + REQUESTS_PER_TERM;
        runUntil(() -> getReportCount() >= endCount);
    }

    private void runUntil(BooleanSupplier condition) {
        if (!simulator.runUntil(condition, STEP_TIMEOUT_NS)) {
            throw new IllegalStateException("the warm-up makes no progress at reportCount=" + getReportCount());
        }
    }

    private ClusterConfig createConfig() {
        String host = ClusterConfig.LOOPBACK_HOST;
        PasswordHash passwordHash = PasswordHash.hashPassword("warm-up", simulator.getRandom());
        List<InstrumentDefinition> instruments = IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new InstrumentDefinition("SYMBOL" + index, WarmUpRequestGenerator.TICK_SIZE, 1))
                .toList();
        return new ClusterConfig(
                "warm-up",
                new Secret("warm-up"),
                IntStream.rangeClosed(1, MATCHER_COUNT)
                        .mapToObj(port -> new MatcherConfig(host, port, 0))
                        .toList(),
                List.of(new GatewayConfig(host, 0, 0, 0)),
                MatcherSettings.DEFAULT,
                GatewaySettings.DEFAULT,
                IntStream.range(0, SESSION_COUNT)
                        .mapToObj(index ->
                                new SessionDefinition("SESSION" + index, "VENUE", "FIRM" + index, passwordHash))
                        .toList(),
                instruments);
    }
}
