package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.HostShare;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineListener;
import io.holdfast.matcher.budget.BudgetMonitor;
import io.holdfast.matcher.cancel.HeldCopyService;
import io.holdfast.matcher.delivery.GatewayInput;
import io.holdfast.matcher.delivery.GatewayOutput;
import io.holdfast.matcher.leader.LeaderTasks;
import io.holdfast.matcher.operator.NodeControl;
import io.holdfast.matcher.operator.OperatorService;
import io.holdfast.matcher.operator.StatusReporter;
import io.holdfast.matcher.repair.RecordExchange;
import io.holdfast.matcher.replica.ChecksumGuard;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.matcher.replica.StallDetector;
import io.holdfast.platform.Agent;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import io.holdfast.protocol.sbe.ChecksumVoteDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.MatcherBudgetDecoder;
import io.holdfast.protocol.sbe.NodeState;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One matcher: the replicated log, the engine and the links to gateways, peers and operators, on one event loop. */
public final class MatcherNode implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(MatcherNode.class);

    private final Metrics metrics = new Metrics();
    private final NodeId nodeId;
    private final Environment environment;
    private final ClusterBinding binding;
    private final Transport transport;
    private final Engine engine;
    private final Replica replica;
    private final ReplicatedLog log;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final ChecksumGuard checksumGuard;
    private final RecordExchange recordExchange;
    private final LeaderTasks leaderTasks;
    private final GatewayOutput gatewayOutput;
    private final HeldCopyService heldCopies;
    private final OperatorService operators;
    private final MatcherMetrics matcherMetrics;
    private final StallDetector stallDetector;
    private final BudgetMonitor budgetMonitor;
    private final Shutdown shutdown;
    private long lastLeaderTerm = -1;

    /** Creates a production matcher on the Raft log. It opens the data directory and binds its port. */
    public MatcherNode(ClusterConfig config, int index, Environment environment) {
        this(
                config,
                index,
                environment,
                MatcherOptions.createForMachine(config, index, environment.getDisk()),
                RaftLog::new,
                HostShare.detectMemoryBytes());
    }

    /** Creates a matcher that takes nothing from the real machine's size. */
    public MatcherNode(
            ClusterConfig config, int index, Environment environment, MatcherOptions options, LogFactory logFactory) {
        this(config, index, environment, options, logFactory, Long.MAX_VALUE);
    }

    private MatcherNode(
            ClusterConfig config,
            int index,
            Environment environment,
            MatcherOptions options,
            LogFactory logFactory,
            long hostMemoryBytes) {
        this.environment = environment;
        nodeId = NodeId.ofMatcher(index);
        int matcherCount = config.matchers().size();
        int gatewayCount = config.gateways().size();
        Disk disk = environment.getDisk();
        DataDirectory directory = config.getDataDirectory(disk, nodeId);
        DataDirectory.Origin origin = directory.open(() -> LogDirectory.migrateFormatted(disk));
        RaftConfig logConfig = createLogConfig(config, nodeId, origin, options);
        binding = new ClusterBinding(environment, directory, nodeId);
        transport = new LinkTransport(environment, nodeId, config.createCredentials(), options.linkOptions(), binding);
        PeerVersions peerVersions = new PeerVersions(config);
        LinkRouter router = new LinkRouter(config, index, peerVersions, environment.getClock());
        LogTransport logTransport = new LogTransport(transport, router);

        engine = new Engine(
                environment,
                options.engineConfig().withMaxClusterVersion(config.maxClusterVersion()),
                new EngineEvents());
        replica = new Replica(engine, new ReplicaEvents());
        log = logFactory.createLog(logConfig, environment, logTransport, replica);
        proposer = new Proposer(
                log, options.logSizes().maxEntryLength(), engine::isVersionServed, environment.getClock(), metrics);
        liveness = new GatewayLiveness(gatewayCount, environment.getClock().getNanoTime());
        recordExchange = new RecordExchange(
                environment,
                engine,
                index,
                matcherCount,
                config.matcherSettings().storage().stopsOnLostReport());
        checksumGuard = new ChecksumGuard(index, matcherCount, environment::stopNode);
        leaderTasks = new LeaderTasks(
                config, environment, engine, proposer, liveness, peerVersions::getCommonVersion, log::getAgreedTimeNs);
        gatewayOutput = new GatewayOutput(gatewayCount, options.deliveryLimits(), environment, engine, replica);
        NodeControl control = new NodeControl(index, matcherCount, replica, log, logTransport::setMatcherAddress);
        stallDetector = new StallDetector(log, environment.getClock().getNanoTime());
        StatusReporter status = new StatusReporter(engine, replica, log, config.maxClusterVersion());
        status.addNoteSource(recordExchange::getWaitReason);
        status.addNoteSource(log::getDamage);
        status.addNoteSource(log::findWaitReason);
        status.addNoteSource(() -> replica.isServing() ? stallDetector.getStallReason() : null);
        budgetMonitor = new BudgetMonitor(
                config,
                index,
                new BudgetMonitor.Limits(hostMemoryBytes, options.logSizes()),
                environment,
                engine,
                replica,
                proposer,
                gatewayOutput::broadcastMessage,
                metrics);
        status.addNoteSource(budgetMonitor::findNote);
        operators = new OperatorService(engine, replica, status, log, proposer, control, environment.getRandom());
        matcherMetrics = new MatcherMetrics(metrics, matcherCount, engine, replica, log, liveness, stallDetector);
        shutdown = new Shutdown(log, index, matcherCount);

        MatcherLinks matcherLinks = new MatcherLinks(log);
        matcherLinks.addService(recordExchange, RecordExchange.getMessageTypes());
        matcherLinks.addService(checksumGuard, ChecksumVoteDecoder.class);
        matcherLinks.addService(budgetMonitor.getPeerHandler(), MatcherBudgetDecoder.class);
        heldCopies = new HeldCopyService(
                environment, gatewayCount, engine, replica, proposer, liveness, log::getLeaderIndex);
        matcherLinks.addService(heldCopies, CommitHeldCopiesDecoder.class, HeldCopiesCommittedDecoder.class);
        router.setHandler(NodeId.Kind.MATCHER, matcherLinks);
        router.setHandler(
                NodeId.Kind.GATEWAY, new GatewayInput(gatewayOutput, replica, log, proposer, liveness, heldCopies));
        router.setHandler(NodeId.Kind.OPERATOR, operators);
        transport.listen(config.matchers().get(index).getBindAddress(), router);
    }

    /** Prepares the data directory of a brand-new cluster's node. Only a matcher's has content besides the identity. */
    public static void formatDataDirectory(ClusterConfig config, NodeId node, Disk disk, long formatId) {
        config.getDataDirectory(disk, node).format(formatId, () -> {
            if (node.kind() == NodeId.Kind.MATCHER) {
                LogDirectory.format(disk);
            }
        });
    }

    public Metrics getMetrics() {
        return metrics;
    }

    /** Calls {@code onDone} from a later {@link #doWork}, once the process may exit. Call it on the event loop. */
    public void requestShutdown(Runnable onDone) {
        long nowNs = environment.getClock().getNanoTime();
        shutdown.startShutdown(onDone, nowNs);
        environment.requestWakeUp(nowNs);
    }

    /** The steps are in the order of an order's path, so that nothing else delays it. */
    @Override
    public int doWork(long nowNs) {
        int workCount = proposer.proposeEntry(nowNs);
        liveness.advanceClock(nowNs);
        if (replica.isLeader()) {
            // Before the stalled links refill the entry, so that a saturated leader still runs its tasks.
            leaderTasks.pollTasks(nowNs);
        }
        budgetMonitor.pollTimer(nowNs);
        workCount += transport.doWork(nowNs);
        workCount += log.doWork(nowNs);
        workCount += gatewayOutput.doWork(nowNs);
        workCount += engine.doWork(nowNs);
        log.setReachableClientCount(liveness.countReachableGateways());
        log.setClientDelayNs(liveness.findLongestRoundTripNs());
        // Only a leader's damage blocks a session, and a follower must keep its part in elections meanwhile.
        long damageStallNs = replica.isLeader() ? engine.measureDamageStallNs(nowNs) : 0;
        log.setReadStallNs(Math.max(engine.getReports().measureReadStallNs(nowNs), damageStallNs));
        recordExchange.doWork(nowNs);
        operators.sendResults();
        heldCopies.doWork(nowNs);
        checksumGuard.pollTimer(nowNs, replica.isServing());
        stallDetector.pollLog(nowNs);
        matcherMetrics.pollTimer(nowNs);
        shutdown.pollShutdown(nowNs);
        transport.flushLinks();
        return proposer.isReadyToPropose() ? workCount + 1 : workCount;
    }

    private static RaftConfig createLogConfig(
            ClusterConfig config, NodeId nodeId, DataDirectory.Origin origin, MatcherOptions options) {
        return new RaftConfig(
                nodeId.index(),
                config.matchers().stream().map(MatcherConfig::getAddress).toList(),
                config.gateways().size(),
                origin == DataDirectory.Origin.FORMATTED,
                RaftConfig.Timing.ofMinTimeout(
                        config.matcherSettings().minFailureTimeout().toNanos()),
                options.logSizes());
    }

    private void startLeadership(long nowNs) {
        if (replica.getTerm() == lastLeaderTerm) {
            // Commands may have been dropped in between, and a client resubmits only on a new term or a new link.
            String reason = "the matcher leads again in term " + lastLeaderTerm;
            gatewayOutput.closeLinks(reason);
            operators.abandonCommands(reason);
        }
        lastLeaderTerm = replica.getTerm();
        leaderTasks.restartTasks(nowNs);
    }

    private final class ReplicaEvents implements Replica.Listener {
        @Override
        public void onStateChanged(NodeState previousState) {
            long nowNs = environment.getClock().getNanoTime();
            if (replica.hasLostLeadership(previousState)) {
                proposer.onLeadershipLost();
                heldCopies.onLeadershipLost();
            }
            if (replica.isLeader()) {
                startLeadership(nowNs);
            } else if (!replica.isServing()) {
                operators.abandonCommands("the matcher is recovering");
            }
            gatewayOutput.onStateChanged(previousState, nowNs);
            matcherMetrics.onStateChanged(previousState);
            if (replica.isServing()) {
                binding.bindToAcceptedMatchers();
            }
            LOG.debug("{} is {} in term {}", nodeId, replica.getState(), replica.getTerm());
        }

        @Override
        public void onEntryApplied(long index, long term, DirectBuffer buffer, int offset, int length) {
            if (term == replica.getTerm()) {
                proposer.onEntryApplied(length);
            }
            operators.onEntryApplied(term);
            if (ChecksumGuard.isCheckpoint(buffer, offset, length)) {
                checksumGuard.onCheckpointApplied(index, engine.getChecksum());
            }
        }
    }

    private final class EngineEvents implements EngineListener {
        @Override
        public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
            gatewayOutput.onReportAppended(sessionId, reportIndex, buffer, offset, length);
        }

        @Override
        public void onReportsExpected(int[] sessionIds, int sessionCount) {
            gatewayOutput.prefetchSubscriptions(sessionIds, sessionCount);
        }

        @Override
        public void onLogonApplied(int sessionId, int clientId, int previousOwnerClientId) {
            gatewayOutput.onLogonApplied(sessionId, clientId, previousOwnerClientId);
        }

        @Override
        public void onLogoutRequired(int sessionId, int ownerClientId) {
            gatewayOutput.onLogoutRequired(sessionId, ownerClientId);
        }

        @Override
        public void onSequenceViolation(int sessionId, String description) {
            LOG.error("session {} has an inconsistent sequence record: {}", sessionId, description);
        }

        @Override
        public void onClientRegistered(int clientId) {
            gatewayOutput.onClientChanged(clientId);
        }

        @Override
        public void onBatchApplied(int clientId) {
            gatewayOutput.onClientChanged(clientId);
        }

        @Override
        public void onCommandApplied(long commandId, CommandOutcome outcome) {
            operators.onCommandApplied(commandId, outcome);
        }

        @Override
        public void onChecksumMismatch(long logIndex, long expected, long actual) {
            checksumGuard.onChecksumMismatch(logIndex, expected, actual);
        }

        @Override
        public void onSnapshotDamaged() {
            log.requestSnapshot();
        }

        @Override
        public void onDayReclaimed() {
            log.requestSnapshot();
        }
    }
}
