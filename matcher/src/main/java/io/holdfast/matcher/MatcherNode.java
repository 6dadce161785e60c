package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.HostShare;
import io.holdfast.config.MachineProfile;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.engine.EngineWarmUp;
import io.holdfast.matcher.channel.CommandChannel;
import io.holdfast.matcher.log.ConsensusAgent;
import io.holdfast.matcher.quarantine.MarkerExchange;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.platform.Agent;
import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.LinkForwarder;
import io.holdfast.platform.link.LinkGroup;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.sbe.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One matcher. It wires three agents, each on an event loop of its own unless the machine is small: the gateways' I/O,
 * consensus, and the engine, whose loop is the one that runs this object. See journal/decisions/matcher-threads.md.
 */
public final class MatcherNode implements Agent {
    /** What a gateway may send beyond its window: its sequence records and one more batch. */
    private static final int MAX_BYTES_BEYOND_WINDOW = 768 * 1024;

    /** A write in every iteration would move the cache line of {@link #inputPollNs} between two spinning cores. */
    private static final long INPUT_POLL_RESOLUTION_NS = 1_000_000;

    private final Metrics metrics = new Metrics();
    private final Environment engineLoop;
    private final Environment consensusLoop;
    private final Environment ioLoop;
    private final List<Agent> localAgents = new ArrayList<>();
    private final SpinController spinController;
    private final EngineAgent engine;
    private final ClusterBinding binding;
    private final LinkTransport transport;
    private final ReplicatedLog log;
    private final ConsensusAgent consensus;

    private final boolean hasStoredLog;

    /** When the gateways' I/O loop last ran. */
    private volatile long inputPollNs;

    /** Creates a matcher that takes nothing from the real machine's size. */
    public MatcherNode(
            ClusterConfig config, int index, Environment environment, MatcherOptions options, LogFactory logFactory) {
        this(config, index, environment, options, logFactory, Long.MAX_VALUE, /* sharesFollowerThread= */ true);
    }

    private MatcherNode(
            ClusterConfig config,
            int index,
            Environment environment,
            MatcherOptions options,
            LogFactory logFactory,
            long hostMemoryBytes,
            boolean sharesFollowerThread) {
        engineLoop = environment;
        inputPollNs = environment.getClock().getNanoTime();
        ChildLoop ioChild = createLoop("gateway-io", options);
        ChildLoop consensusChild = createLoop("consensus", options);
        ioLoop = ioChild.environment();
        consensusLoop = consensusChild.environment();
        spinController = new SpinController(engineLoop, consensusLoop, ioLoop, sharesFollowerThread);
        int ringBytes = options.threading().ringBytes();
        int maxEntryLength = options.logSizes().maxEntryLength();
        int gatewayCount = config.gateways().size();

        NodeId nodeId = NodeId.ofMatcher(index);
        Disk disk = environment.getDisk();
        DataDirectories.requireNoPartialRestore(disk);
        DataDirectory directory = config.getDataDirectory(disk, nodeId);
        DataDirectory.Origin origin = directory.open(() -> LogDirectory.migrateFormatted(disk));
        binding = new ClusterBinding(ioLoop, directory, nodeId);
        ClusterCredentials credentials = config.createCredentials(nodeId);
        transport = new LinkTransport(
                ioLoop, nodeId, credentials, options.linkOptions().withCompression(config.compressesLinks()), binding);

        KnownGateways knownGateways = new KnownGateways(config.getGatewaySet());
        EngineAgent.Connections connections = new EngineAgent.Connections(
                ioLoop,
                () -> inputPollNs,
                consensusLoop,
                replica -> logFactory.decorateReplica(index, replica),
                (member, address) -> ioLoop.execute(() -> transport.changeAddress(NodeId.ofMatcher(member), address)),
                credentials.keyring(),
                binding,
                knownGateways,
                this::onStateChanged);
        engine = new EngineAgent(config, index, engineLoop, options, hostMemoryBytes, connections, metrics);

        CommandChannel commands = new CommandChannel(
                ioLoop,
                consensusLoop,
                ringBytes,
                options.deliveryLimits().totalWindowBytes() + (long) gatewayCount * MAX_BYTES_BEYOND_WINDOW);
        log = logFactory.createLog(
                createLogConfig(config, nodeId, origin, options), consensusLoop, transport, engine.getProxy());
        hasStoredLog = log.getLastIndex() > 0;
        log.setLeaderChangeListener(engine::recordLeaderChange);
        consensus = new ConsensusAgent(
                config, index, knownGateways, consensusLoop, log, maxEntryLength, engine.getProxy(), commands, metrics);

        LinkForwarder clientForwarder = engine.getClientForwarder();
        LinkRouter clientRouter = new LinkRouter(config, index, knownGateways, ioLoop.getClock());
        clientRouter.setHandler(
                NodeId.Kind.GATEWAY,
                new GatewayIngress(knownGateways, maxEntryLength, commands, clientForwarder, ioLoop.getClock()));
        clientRouter.setHandler(NodeId.Kind.OPERATOR, clientForwarder);
        ioChild.setAgent(createIoAgent(commands, clientForwarder));

        LinkForwarder memberForwarder = engine.getMemberForwarder();
        MarkerExchange markers = getQuarantineGuard().getExchange();
        LinkRouter memberRouter = new LinkRouter(config, index, knownGateways, consensusLoop.getClock());
        memberRouter.setHandler(
                NodeId.Kind.MATCHER, markers.observeLinks(consensus.createLinkHandler(memberForwarder)));
        memberRouter.setHandler(
                NodeId.Kind.LEARNER, markers.observeLinks(consensus.createLearnerHandler(memberForwarder)));
        consensusChild.setAgent(
                createConsensusAgent(transport.moveMatcherLinks(consensusLoop, memberRouter), memberForwarder));

        localAgents.add(engine);
        onStateChanged(NodeState.RECOVERING);
        transport.listen(config.matchers().get(index).getBindAddress(), clientRouter);
        for (NodeId peer : config.listNodes(NodeId.Kind.MATCHER)) {
            if (!peer.equals(nodeId)) {
                transport.announceTo(peer, config.getOperatorAddress(peer));
            }
        }
    }

    /**
     * Creates a matcher on the Raft log, sized for this machine. It opens the data directory and binds its port.
     * The caller runs {@link EngineWarmUp#runWarmUp}.
     */
    public static MatcherNode createForProduction(ClusterConfig config, int index, Environment environment) {
        MatcherOptions options = MatcherOptions.createForMachine(config, index, environment.getDisk());
        boolean sharesFollowerThread = !MachineProfile.detectProfile(config.matchers(), config.gateways())
                .hasCorePerThread();
        return new MatcherNode(
                config, index, environment, options, RaftLog::new, HostShare.detectMemoryBytes(), sharesFollowerThread);
    }

    public QuarantineGuard getQuarantineGuard() {
        return engine.getQuarantineGuard();
    }

    public Metrics getMetrics() {
        return metrics;
    }

    /** Tells whether this matcher has started with a log, and is recovering. Any thread may call it. */
    public boolean isRecoveringStoredLog() {
        return hasStoredLog && metrics.getNodeState() == NodeState.RECOVERING;
    }

    /** Passes {@link ReplicatedLog#isClusterRestarting} to {@code onResult} on the consensus loop. */
    public void queryClusterRestart(Consumer<Boolean> onResult) {
        consensusLoop.execute(() -> onResult.accept(log.isClusterRestarting()));
    }

    /** Calls {@code onDone} on the engine loop, once the process may exit. */
    public void requestShutdown(Runnable onDone) {
        consensusLoop.execute(() -> consensus.requestShutdown(() -> engineLoop.execute(onDone)));
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = 0;
        for (int i = 0; i < localAgents.size(); i++) {
            workCount += localAgents.get(i).doWork(nowNs);
        }
        spinController.setSuccessor(engine.isSuccessor());
        spinController.updateOrderFlow(engine.getAppendedReportCount(), nowNs);
        return workCount;
    }

    private RaftConfig createLogConfig(
            ClusterConfig config, NodeId nodeId, DataDirectory.Origin origin, MatcherOptions options) {
        return new RaftConfig(
                nodeId.index(),
                config.matchers().stream().map(MatcherConfig::getAddress).toList(),
                config.gateways().size(),
                origin == DataDirectory.Origin.FORMATTED,
                RaftConfig.Timing.ofMinTimeout(
                        config.matcherSettings().minFailureTimeout().toNanos()),
                options.logSizes(),
                config.createSites().getPreferredLeaderSet(),
                binding::getRetiredSet);
    }

    private ChildLoop createLoop(String name, MatcherOptions options) {
        return options.threading().isSingleThreaded()
                ? new ChildLoop(engineLoop, localAgents::add)
                : engineLoop.createLoop(name);
    }

    private Agent createIoAgent(CommandChannel commands, LinkForwarder forwarder) {
        return nowNs -> {
            if (nowNs - inputPollNs >= INPUT_POLL_RESOLUTION_NS) {
                inputPollNs = nowNs;
            }
            int workCount = transport.doWork(nowNs);
            commands.flush();
            workCount += forwarder.queueOutput();
            transport.flushLinks();
            forwarder.publishProgress();
            return workCount;
        };
    }

    private Agent createConsensusAgent(LinkGroup links, LinkForwarder forwarder) {
        return nowNs -> {
            int workCount = links.doWork(nowNs) + consensus.doWork(nowNs) + forwarder.queueOutput();
            links.flushLinks();
            forwarder.publishProgress();
            return workCount;
        };
    }

    /** Runs on the engine loop. */
    private void onStateChanged(NodeState state) {
        spinController.onStateChanged(state);
        if (state != NodeState.RECOVERING) {
            ioLoop.execute(binding::bindToAcceptedMatchers);
        }
    }
}
