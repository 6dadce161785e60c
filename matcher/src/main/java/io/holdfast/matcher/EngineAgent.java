package io.holdfast.matcher;

import io.holdfast.admin.CommandRecorder;
import io.holdfast.admin.GenerationRequests;
import io.holdfast.admin.History;
import io.holdfast.admin.HistoryReplicator;
import io.holdfast.admin.OperatorGuard;
import io.holdfast.config.Certificates;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayBackups;
import io.holdfast.config.Metrics;
import io.holdfast.config.VenueSettings;
import io.holdfast.consensus.LeaderChange;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineListener;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.matcher.budget.BudgetMonitor;
import io.holdfast.matcher.cancel.HeldCopyService;
import io.holdfast.matcher.channel.EngineProxy;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.delivery.GatewayInput;
import io.holdfast.matcher.delivery.GatewayOutput;
import io.holdfast.matcher.delivery.TakeoverAnnouncer;
import io.holdfast.matcher.leader.LeaderTasks;
import io.holdfast.matcher.operator.NodeControl;
import io.holdfast.matcher.operator.OperatorService;
import io.holdfast.matcher.operator.StatusReporter;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import io.holdfast.matcher.quarantine.QuarantineRequests;
import io.holdfast.matcher.repair.RecordExchange;
import io.holdfast.matcher.repair.RecordServer;
import io.holdfast.matcher.replica.ChecksumGuard;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.GatewayLossGate;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.Keyring;
import io.holdfast.platform.link.LinkBridge;
import io.holdfast.platform.link.LinkForwarder;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.sbe.ChecksumVoteDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.FetchRecordsDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.MatcherBudgetDecoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The engine and the services that read its state: delivery, operators, the leader's tasks, budgets and repair. */
final class EngineAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(EngineAgent.class);

    private final NodeId nodeId;
    private final Environment environment;
    private final Consumer<NodeState> stateListener;
    private final LinkBridge clientBridge;
    private final LinkBridge memberBridge;
    private final Engine engine;
    private final Replica replica;
    private final QuarantineGuard quarantine;
    private final LogProxy log;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final LongSupplier inputPollTime;
    private final GatewayLossGate lossGate;
    private final ChecksumGuard checksumGuard;
    private final RecordExchange recordExchange;
    private final ArchiveService archive;
    private final LeaderTasks leaderTasks;
    private final GatewayInput gatewayInput;
    private final GatewayOutput gatewayOutput;
    private final TakeoverAnnouncer takeovers;
    private final HeldCopyService heldCopies;
    private final OperatorService operators;
    private final CommandRecorder commandRecorder;
    private final IncidentRecorder incidents;
    private final GatewayOutageRecorder gatewayOutages;
    private final HistoryReplicator historyReplicator;
    private final MembershipPublisher membership;
    private final SiteMonitor siteMonitor;
    private final EngineMetrics engineMetrics;
    private final BudgetMonitor budgetMonitor;
    private long lastLeaderTerm = -1;
    private long appendedReportCount;

    /** What this loop reaches on the others. {@code replicaDecorator} is that of {@link LogFactory#decorateReplica}. */
    record Connections(
            Environment ioLoop,
            LongSupplier inputPollTime,
            Environment consensusLoop,
            UnaryOperator<StateMachine> replicaDecorator,
            NodeControl.AddressBook addressBook,
            Supplier<Keyring> keyring,
            ClusterBinding binding,
            KnownGateways knownGateways,
            Consumer<NodeState> stateListener) {}

    EngineAgent(
            ClusterConfig config,
            int index,
            Environment environment,
            MatcherOptions options,
            long hostMemoryBytes,
            Connections connections,
            Metrics metrics) {
        this.environment = environment;
        nodeId = NodeId.ofMatcher(index);
        stateListener = connections.stateListener();
        inputPollTime = connections.inputPollTime();
        int matcherCount = config.matchers().size();
        int gatewayCount = config.gateways().size();
        IntSupplier retiredSet = connections.binding()::getRetiredSet;
        PeerVersions peerVersions = new PeerVersions(config, index, retiredSet);
        siteMonitor = new SiteMonitor(
                config.createSites(), nodeId, peerVersions::isLinked, connections.knownGateways(), retiredSet, metrics);
        engine = new Engine(
                environment,
                options.engineConfig().withMaxClusterVersion(config.maxClusterVersion()),
                new EngineEvents());
        replica = new Replica(engine, new ReplicaEvents());
        quarantine =
                new QuarantineGuard(environment, connections.consensusLoop(), config.getMembership(), engine, replica);
        int ringBytes = options.threading().ringBytes();
        LinkRouter router = new LinkRouter(config, index, connections.knownGateways(), environment.getClock());
        clientBridge = new LinkBridge(connections.ioLoop(), environment, ringBytes, options.linkOptions(), router);
        memberBridge =
                new LinkBridge(connections.consensusLoop(), environment, ringBytes, options.linkOptions(), router);
        log = new LogProxy(
                connections.consensusLoop(),
                environment,
                ringBytes,
                options.logSizes().maxEntryLength(),
                connections.replicaDecorator().apply(replica));
        proposer = new Proposer(log, options.logSizes().maxEntryLength(), engine::isVersionServed);
        liveness = new GatewayLiveness(gatewayCount, environment.getClock().getNanoTime());
        lossGate = new GatewayLossGate(
                config.matcherSettings().gatewayLostTimeout(), engine, replica, liveness, environment.getClock());
        recordExchange = new RecordExchange(
                environment,
                engine,
                index,
                matcherCount,
                retiredSet,
                config.matcherSettings().storage().stopsOnLostReport(),
                reason -> memberBridge.executeAfterFlush(() -> environment.stopNode(reason)),
                member -> log.executeCommand(replicatedLog -> replicatedLog.requestStateReplacement(member)));
        checksumGuard = new ChecksumGuard(index, matcherCount, replica, environment::stopNode);
        leaderTasks = new LeaderTasks(
                config,
                environment,
                engine,
                proposer,
                liveness,
                this::mayCauseReports,
                lossGate::admitsOrders,
                // A new cluster has no earlier release with which an absent node could return.
                () -> engine.getVenue().isVenueDefined()
                        ? peerVersions.getCommonVersion()
                        : peerVersions.getLinkedVersion(),
                () -> log.getStatus().agreedTimeNs());
        archive = new ArchiveService(config, index, retiredSet, environment, engine, replica);
        leaderTasks.addArchiveTask(archive::getMajorityDayCount, archive::findDate, proposer);
        gatewayOutput = new GatewayOutput(gatewayCount, options.deliveryLimits(), environment, engine, replica);
        takeovers = new TakeoverAnnouncer(
                new GatewayBackups(config.gateways()),
                engine,
                liveness,
                gatewayOutput,
                environment.getClock().getNanoTime());
        NodeControl control = new NodeControl(matcherCount, replica, log, connections.addressBook());
        StatusReporter status = new StatusReporter(engine, replica, log, config.maxClusterVersion());
        status.addNoteSource(quarantine::findNote);
        status.addNoteSource(recordExchange::getWaitReason);
        status.addNoteSource(archive::findNote);
        Certificates certificates = Certificates.readCertificates(config, NodeId.ofMatcher(index));
        status.addNoteSource(
                () -> certificates.findProblem(environment.getClock()).orElse(null));
        status.addNoteSource(() -> log.getStatus().damage());
        status.addNoteSource(() -> log.getStatus().waitReason());
        status.addNoteSource(() -> replica.isServing() ? log.getStatus().stallReason() : null);
        budgetMonitor = new BudgetMonitor(
                config,
                index,
                new BudgetMonitor.Limits(
                        hostMemoryBytes, options.logSizes(), archive::getRequiredBytes, archive::getOpenDayBytes),
                environment,
                engine,
                replica,
                proposer,
                gatewayOutput::sendToEachGateway,
                metrics);
        status.addNoteSource(budgetMonitor::findNote);
        operators = new OperatorService(engine, replica, status, log, proposer, control, archive, environment);
        status.addNoteSource(this::describeDeferredExpiries);
        engineMetrics = new EngineMetrics(metrics, engine, replica, archive, log, environment.getClock());

        MatcherLinks matcherLinks = new MatcherLinks();
        matcherLinks.addService(recordExchange, RecordExchange.getMessageTypes());
        matcherLinks.addService(archive.getPeerHandler(), ArchiveService.getPeerMessageTypes());
        matcherLinks.addService(checksumGuard, ChecksumVoteDecoder.class);
        matcherLinks.addService(budgetMonitor.getPeerHandler(), MatcherBudgetDecoder.class);
        heldCopies = new HeldCopyService(
                environment,
                gatewayCount,
                engine,
                replica,
                proposer,
                liveness,
                this::mayCauseReports,
                () -> log.getStatus().leaderIndex());
        budgetMonitor.setFreeDiskListener(heldCopies::setFreeBudgetBytes);
        matcherLinks.addService(heldCopies, CommitHeldCopiesDecoder.class, HeldCopiesCommittedDecoder.class);
        Consumer<GatewaySet> setGateways = gateways -> {
            connections.knownGateways().mergeWith(gateways);
            peerVersions.setGateways(gateways);
            liveness.setGateways(gateways);
            gatewayOutput.setGatewayCount(gateways.countMembers());
        };
        setGateways.accept(config.getGatewaySet());
        membership = new MembershipPublisher(config.getGatewaySet(), engine, setGateways);
        gatewayInput = new GatewayInput(gatewayOutput, log, liveness, heldCopies, replica::isServing);
        History history = new History(environment);
        historyReplicator = new HistoryReplicator(history, environment.getClock());
        status.addRecoveryCondition(historyReplicator::isRecovering);
        router.setHandler(
                NodeId.Kind.MATCHER, peerVersions.observeLinks(historyReplicator.observeLinks(matcherLinks), _ -> {}));
        router.setHandler(
                NodeId.Kind.GATEWAY,
                peerVersions.observeLinks(historyReplicator.observeLinks(gatewayInput), membership::onLinkOpened));
        MatcherLinks learnerLinks = new MatcherLinks();
        learnerLinks.addService(new RecordServer(engine, (_, _, _) -> {}), FetchRecordsDecoder.class);
        learnerLinks.addService(archive.createLearnerHandler(), ReadArchiveBlockDecoder.class);
        router.setHandler(NodeId.Kind.LEARNER, learnerLinks);
        gatewayOutages = new GatewayOutageRecorder(environment.getClock(), history, engine, liveness);
        commandRecorder = new CommandRecorder(history);
        incidents = new IncidentRecorder(nodeId, environment.getClock(), history);
        router.setHandler(
                NodeId.Kind.OPERATOR,
                new OperatorGuard(
                        nodeId,
                        environment.getClock(),
                        history,
                        connections.keyring(),
                        VenueSettings.fromConfig(config).encodeBytes(),
                        engine::getActiveVersion,
                        new GenerationRequests(
                                environment, connections.binding(), new QuarantineRequests(quarantine, operators))));
    }

    /** Any loop may call it. */
    void recordLeaderChange(LeaderChange change) {
        environment.execute(() -> incidents.recordLeaderChange(change));
    }

    QuarantineGuard getQuarantineGuard() {
        return quarantine;
    }

    EngineProxy getProxy() {
        return log.getEngineProxy();
    }

    long getAppendedReportCount() {
        return appendedReportCount;
    }

    boolean isSuccessor() {
        return log.getStatus().isSuccessor();
    }

    /** Returns the handler through which the I/O loop passes the links of gateways and operators. */
    LinkForwarder getClientForwarder() {
        return clientBridge.getForwarder();
    }

    /** Returns the handler through which the consensus loop passes the links to other matchers. */
    LinkForwarder getMemberForwarder() {
        return memberBridge.getForwarder();
    }

    /** The steps are in the order of an order's path, so that nothing else delays it. */
    @Override
    public int doWork(long nowNs) {
        liveness.advanceClock(inputPollTime.getAsLong(), nowNs);
        lossGate.pollTimer(heldCopies.hasLeader(), heldCopies.isCommittingCopies(), nowNs);
        gatewayOutput.setMaxWindowBytes(lossGate.getMaxWindowBytes());
        gatewayOutput.setApplyBacklogNs(log.getStatus().applyBacklogNs(), nowNs);
        incidents.pollStatus(log.getStatus(), nowNs);
        int workCount = log.readEvents();
        quarantine.pollTimer(nowNs);
        workCount += proposer.proposeEntry(replica.getTerm());
        if (replica.isLeader()) {
            // Before the stalled links refill the entry, so that a saturated leader still runs its tasks.
            leaderTasks.pollTasks(nowNs);
            takeovers.pollTimer(nowNs);
        }
        budgetMonitor.pollTimer(nowNs);
        workCount += clientBridge.doWork(nowNs) + memberBridge.doWork(nowNs);
        workCount += log.applyEntries();
        if (quarantine.isStopped()) {
            return 0;
        }
        log.publishEngineState(
                engine.isVersionServed() && !replica.isDisputed() && !replica.isBlocked(),
                engine.getActiveVersion(),
                measureReadStallNs(nowNs));
        log.flush();
        membership.publishChanges();
        workCount += gatewayOutput.doWork(nowNs);
        workCount += engine.doWork(nowNs);
        recordExchange.doWork(nowNs);
        archive.doWork(nowNs);
        gatewayOutages.pollGateways(replica.isLeader());
        historyReplicator.pollTimer(nowNs);
        operators.sendResults();
        heldCopies.doWork(nowNs);
        checksumGuard.pollTimer(nowNs);
        siteMonitor.pollTimer(nowNs);
        engineMetrics.pollTimer(nowNs);
        clientBridge.flushLinks();
        memberBridge.flushLinks();
        log.flush();
        return proposer.isReadyToPropose() ? workCount + 1 : workCount;
    }

    /** Restored disks can elect a leader, which must issue no ExecID before the operator has recorded their loss. */
    private boolean mayCauseReports() {
        return gatewayInput.hasHeardGateway() || operators.hasReceivedSweepCommand();
    }

    private @Nullable String describeDeferredExpiries() {
        return replica.isLeader() && !mayCauseReports() && engine.getArchive().hasUnreportedExpiries()
                ? "the expiries and the archive of the closed day are deferred until a gateway starts"
                : null;
    }

    /** Only a leader's damage blocks a session, and a follower must keep its part in elections meanwhile. */
    private long measureReadStallNs(long nowNs) {
        long damageStallNs = replica.isLeader() ? engine.measureDamageStallNs(nowNs) : 0;
        return Math.max(engine.getReports().measureReadStallNs(nowNs), damageStallNs);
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
            engineMetrics.onStateChanged(previousState);
            stateListener.accept(replica.getState());
            LOG.debug("{} is {} in term {}", nodeId, replica.getState(), replica.getTerm());
        }

        @Override
        public void onEntryApplied(long index, long term, DirectBuffer buffer, int offset, int length) {
            proposer.onEntryApplied(index);
            operators.onEntryApplied(term);
            incidents.onEntryApplied(index, replica.getLastEntryTimeNs());
            checksumGuard.onEntryApplied(index, term, log.getCommitIndex());
            if (ChecksumGuard.isCheckpoint(buffer, offset, length)) {
                checksumGuard.onCheckpointApplied(index, engine.getChecksum());
            }
        }
    }

    private final class EngineEvents implements EngineListener {
        @Override
        public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
            appendedReportCount++;
            gatewayOutput.onReportAppended(sessionId, reportIndex, buffer, offset, length);
            budgetMonitor.onReportAppended(sessionId, buffer, offset, length);
        }

        @Override
        public void onGatewayResponse(int sessionId, int responseCount, int length) {
            gatewayOutput.onGatewayResponses(sessionId, responseCount);
            budgetMonitor.onGatewayResponse(sessionId, length);
        }

        @Override
        public void onFirmSuspended(int firmId) {
            budgetMonitor.onFirmSuspended(firmId);
        }

        @Override
        public void onUnstoredAnswer(int sessionId, DirectBuffer buffer, int offset, int length) {
            gatewayOutput.onUnstoredAnswer(sessionId, buffer, offset, length);
        }

        @Override
        public void onDayStartChanged() {
            gatewayOutput.onDayStartChanged();
        }

        @Override
        public void onHeldRefusal(int sessionId, boolean isLate) {
            gatewayOutput.onHeldRefusal(sessionId, isLate);
            budgetMonitor.onHeldRefusal(sessionId);
        }

        @Override
        public void onHistoryRead(int sessionId) {
            gatewayOutput.onHistoryRead(sessionId);
        }

        @Override
        public void onLocalMessage(int sessionId) {
            gatewayOutput.onLocalMessage(sessionId);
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
        public void onCopyApplied(long ageNs) {
            lossGate.onCopyApplied(ageNs);
        }

        @Override
        public void onBatchApplied(int clientId) {
            lossGate.onGatewayProgress(clientId);
            gatewayOutput.onClientChanged(clientId);
        }

        @Override
        public void onCommandApplied(long commandId, CommandOutcome outcome, long affectedCount) {
            operators.onCommandApplied(commandId, outcome, affectedCount);
        }

        @Override
        public void onOperatorCommand(
                long timestampNs, DirectBuffer buffer, int offset, CommandOutcome outcome, String change) {
            commandRecorder.recordAppliedCommand(timestampNs, buffer, offset, outcome, change);
        }

        @Override
        public void onChecksumMismatch(long logIndex, long expected, long actual) {
            checksumGuard.onChecksumMismatch(logIndex, expected, actual);
        }

        @Override
        public void onDataLossRecorded() {
            checksumGuard.onDataLossRecorded();
        }

        @Override
        public void onSnapshotDamaged() {
            log.executeCommand(ReplicatedLog::requestSnapshot);
        }

        @Override
        public void onReportsFreed() {
            log.executeCommand(ReplicatedLog::requestSnapshot);
        }
    }
}
