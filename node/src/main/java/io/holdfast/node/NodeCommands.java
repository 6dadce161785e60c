package io.holdfast.node;

import io.holdfast.admin.History;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.KeySource;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.NodeNames;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineWarmUp;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.gateway.GatewayNode;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.marketdata.MarketDataService;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.matcher.learner.LearnerNode;
import io.holdfast.node.fault.FaultFileOption;
import io.holdfast.node.warmup.ClusterRestart;
import io.holdfast.node.warmup.WarmUpThread;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that work on one node's data directory. */
public final class NodeCommands {

    private NodeCommands() {}

    public static void formatDirectory(ClusterConfig config, NodeId node, Path dataDirectory) {
        try (FileDisk disk = new FileDisk(dataDirectory)) {
            DataDirectories.formatDirectory(config, node, disk, FormatIds.generateId(new SecureRandom()));
        }
    }

    private static KeySource createKeySource(ClusterFile file) {
        return nodeId -> KeyReloader.startReloading(file.keyFiles(), nodeId);
    }

    /** The options of every command here. */
    static final class NodeOptions {
        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Option(names = "--data-dir", required = true, paramLabel = "D", description = "The node's data directory.")
        private Path dataDirectory = Path.of("");
    }

    /** {@code holdfast format}. */
    @Command(name = "format", description = "Prepare a node's data directory, once, for a brand-new cluster.")
    public static final class Format implements Runnable {
        @Mixin
        private final NodeOptions options = new NodeOptions();

        @Option(names = "--node", required = true, paramLabel = "NODE", description = "For example matcher-2.")
        private String nodeName = "";

        @Override
        public void run() {
            ClusterConfig config = options.configOption.readFile().config();
            NodeId node = NodeNames.parseNode(config, nodeName);
            formatDirectory(config, node, options.dataDirectory);
            System.out.println("Formatted " + options.dataDirectory + " for " + node + ".");
        }
    }

    /** {@code holdfast gateway}. */
    @Command(name = "gateway", description = "Run one gateway in the foreground.")
    public static final class Gateway implements Callable<Integer> {
        @Mixin
        private final NodeOptions options = new NodeOptions();

        @Option(names = "--id", required = true, paramLabel = "N", description = "The gateway's ID, from 0.")
        private int index;

        @Mixin
        private final FaultFileOption faults = new FaultFileOption();

        @Override
        public Integer call() {
            ClusterFile file = options.configOption.readFile();
            ClusterConfig config = faults.decorateConfig(file.config().withKeySource(createKeySource(file)));
            NodeId nodeId = NodeNames.parseNode(config, NodeId.Kind.GATEWAY, "gateway-" + index);
            ClassPreloader.loadModules(
                    List.of(Environment.class, Messages.class, History.class, FixMessage.class, GatewayNode.class));
            return NodeRunner.runNode(config, nodeId, options.dataDirectory, environment -> {
                GatewayNode node = new GatewayNode(config, index, faults.decorateEnvironment(environment));
                SoftHeapLimit.startAdjusting();
                GatewayMetrics metrics = node.getMetrics();
                ClusterRestart restart = ClusterRestart.createForGateway(node.getMetrics());
                WarmUpThread.startForGateway(config, node, environment, restart);
                return new NodeRunner.Node(
                        faults.decorateAgent(node),
                        metrics.registry,
                        node::requestShutdown,
                        restart::isInProgress,
                        Optional.empty());
            });
        }
    }

    /** {@code holdfast learner}. */
    @Command(name = "learner", description = "Run one learner, which publishes market data, in the foreground.")
    public static final class Learner implements Callable<Integer> {
        @Mixin
        private final NodeOptions options = new NodeOptions();

        @Option(names = "--id", required = true, paramLabel = "N", description = "The learner's ID, from 0.")
        private int learnerId;

        @Mixin
        private final FaultFileOption faults = new FaultFileOption();

        @Override
        public Integer call() {
            ClusterFile file = options.configOption.readFile();
            ClusterConfig config = faults.decorateConfig(file.config().withKeySource(createKeySource(file)));
            file.requireLearners();
            NodeId nodeId = NodeNames.parseNode(config, NodeId.Kind.LEARNER, "learner-" + learnerId);
            AddressSpaceHolder.startHolding();
            SubscriberReloader subscribers =
                    SubscriberReloader.startReloading(file.getSubscribersPath(), options.dataDirectory);
            ClassPreloader.loadModules(List.of(
                    Environment.class,
                    Messages.class,
                    RaftLog.class,
                    Engine.class,
                    FixMessage.class,
                    MarketDataService.class));
            return NodeRunner.runNode(config, nodeId, options.dataDirectory, environment -> {
                LearnerNode node = LearnerNode.createForProduction(
                        config, learnerId, faults.decorateEnvironment(environment), subscribers);
                SoftHeapLimit.startAdjusting();
                WarmUpThread.startForLearner(config);
                return new NodeRunner.Node(
                        faults.decorateAgent(node),
                        node.getMetrics(),
                        node::requestShutdown,
                        () -> false,
                        Optional.of(node.getQuarantineGuard()));
            });
        }
    }

    /** {@code holdfast matcher}. */
    @Command(name = "matcher", description = "Run one matcher in the foreground.")
    public static final class Matcher implements Callable<Integer> {
        @Mixin
        private final NodeOptions options = new NodeOptions();

        @Option(names = "--id", required = true, paramLabel = "N", description = "The matcher's ID, from 0.")
        private int index;

        @Mixin
        private final FaultFileOption faults = new FaultFileOption();

        @Override
        public Integer call() {
            ClusterFile file = options.configOption.readFile();
            ClusterConfig config = faults.decorateConfig(file.readDefinitions().withKeySource(createKeySource(file)));
            NodeId nodeId = NodeNames.parseNode(config, NodeId.Kind.MATCHER, "matcher-" + index);
            ClassPreloader.loadModules(List.of(
                    Environment.class, Messages.class, History.class, RaftLog.class, Engine.class, MatcherNode.class));
            return NodeRunner.runNode(config, nodeId, options.dataDirectory, environment -> {
                CompletableFuture<Void> engineWarmUp =
                        CompletableFuture.runAsync(() -> EngineWarmUp.runWarmUp(environment));
                MatcherNode node =
                        MatcherNode.createForProduction(config, index, faults.decorateEnvironment(environment));
                engineWarmUp.join();
                ClusterRestart restart = ClusterRestart.createForMatcher(node);
                WarmUpThread.startForMatcher(config, restart, node::isRecoveringStoredLog);
                return new NodeRunner.Node(
                        faults.decorateAgent(node),
                        node.getMetrics(),
                        node::requestShutdown,
                        restart::isInProgress,
                        Optional.of(node.getQuarantineGuard()));
            });
        }
    }
}
