package io.holdfast.gateway;

import io.holdfast.admin.GenerationRequests;
import io.holdfast.admin.History;
import io.holdfast.admin.HistoryReplicator;
import io.holdfast.admin.OperatorGuard;
import io.holdfast.config.Certificates;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.VenueSettings;
import io.holdfast.gateway.admission.HeapBudget;
import io.holdfast.gateway.broker.InputScheduler;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.cancel.CopyLinks;
import io.holdfast.gateway.cancel.CopySender;
import io.holdfast.gateway.cancel.HeldReserve;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.ClusterListener;
import io.holdfast.gateway.cluster.ReplicaFetches;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.logon.LogonService;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.gateway.session.ActiveSession;
import io.holdfast.gateway.session.LoopClock;
import io.holdfast.gateway.session.RecordWriter;
import io.holdfast.gateway.session.SessionDirectory;
import io.holdfast.gateway.session.SessionFactory;
import io.holdfast.gateway.session.SessionScheduler;
import io.holdfast.platform.Agent;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.tls.TlsNetwork;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.NodeState;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway. */
public final class GatewayNode implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);
    public static final int DEFAULT_MAX_IN_FLIGHT_COUNT = 8192;
    private static final long POLL_INTERVAL_NS = 1_000_000L;
    private static final long SHUTDOWN_TIMEOUT_NS = 3_000_000_000L;
    private static final long HISTORY_COPY_TIMEOUT_NS = 1_000_000_000L;

    /** Leaves the rest of {@link #SHUTDOWN_TIMEOUT_NS} for the closing records of sessions whose brokers are behind with reading. */
    private static final long SHUTDOWN_DISCONNECT_TIMEOUT_NS = 2_500_000_000L;

    /** A smaller venue's first load is light enough for cold code, and should not wait for the warm-up. */
    private static final int MIN_WARM_UP_SESSION_COUNT = 1000;

    private final Environment environment;
    private final LinkTransport transport;
    private final RecordStream records;
    private final ClusterClient client;
    private final GatewayMetrics metrics;
    private final SessionDirectory directory = new SessionDirectory();
    private final LoopClock clock;
    private final ByteBudget bufferBudget;
    private final OrderTable orderTable;
    private final InputScheduler inputScheduler;
    private final ReplicaFetches fetches;
    private final CopySender copySender;
    private final CopyLinks copyLinks;
    private final SessionFactory sessions;
    private final LogonService logons;
    private final FixPort fixPort;
    private final SessionScheduler scheduler;
    private final MatcherMessageRouter router;
    private final IncidentRecorder incidents;
    private final SheddingReporter shedding;
    private final HistoryReplicator historyReplicator;
    private final MembershipView membership;
    private final PeerLossReporter peerLinks;
    private final IsolationDetector isolation;
    private @Nullable Runnable onShutdown;
    private long shutdownStartNs;

    private boolean isWarmingUp;

    public GatewayNode(ClusterConfig config, int index, Environment environment) {
        this(
                config,
                index,
                environment,
                DEFAULT_MAX_IN_FLIGHT_COUNT,
                Messages.MAX_BATCH_LENGTH,
                HeldReserve.DEFAULT_CAPACITY);
    }

    /**
     * Creates a gateway with at most {@code maxInFlightCount} uncommitted requests, a power of two from 256. A batch of
     * {@code maxBatchLength} bytes must fit in one log entry. It preallocates {@code reserveBytes} for held requests.
     */
    public GatewayNode(
            ClusterConfig config,
            int index,
            Environment environment,
            int maxInFlightCount,
            int maxBatchLength,
            int reserveBytes) {
        this.environment = environment;
        NodeId nodeId = NodeId.ofGateway(index);
        DataDirectory dataDirectory = config.getDataDirectory(environment.getDisk(), nodeId);
        dataDirectory.open(() -> {});
        int matcherCount = config.matchers().size();
        metrics = new GatewayMetrics(environment.getClock());
        records = new RecordStream(environment);
        ClusterClient.Options options = new ClusterClient.Options(
                index, matcherCount, maxInFlightCount, maxBatchLength, config.maxClusterVersion());
        client = new ClusterClient(options, environment, records, new Listener(), metrics);
        GatewaySettings settings = config.gatewaySettings();
        clock = new LoopClock(environment.getClock());
        HeapBudget heap = new HeapBudget(environment.getMaxHeapBytes());
        bufferBudget = new ByteBudget(heap.getBufferBytes());
        inputScheduler = new InputScheduler(clock::getNowNs, bufferBudget);
        fetches = new ReplicaFetches(client, environment.getClock().getNanoTime());
        orderTable = new OrderTable(environment.getRandom().nextLong(), heap.getOrderTableBytes());
        metrics.bufferBudgetBytes.setValue(heap.getBufferBytes());
        metrics.openOrderBudget.setValue(orderTable.getMaxOpenOrderCount());

        copySender = new CopySender(
                records,
                new HeldReserve(environment, records, reserveBytes),
                environment.getRandom().nextLong(),
                environment.getClock().getNanoTime());
        ClusterBinding binding = new ClusterBinding(environment, dataDirectory, nodeId);
        copyLinks = new CopyLinks(
                environment, config, binding::getRetiredSet, client, records, copySender, this::pollUnansweredInput);
        isolation = new IsolationDetector(config, client, environment.getClock(), copyLinks);
        peerLinks = new PeerLossReporter(
                isolation, environment.getClock(), config.matcherSettings().gatewayLostTimeout());
        membership =
                new MembershipView(nodeId, config.getGatewaySet(), this::onMembershipChanged, environment::stopNode);
        sessions = new SessionFactory(
                settings, clock, client, records, copySender, fetches, directory, orderTable, bufferBudget, metrics);
        logons = new LogonService(
                clock,
                client,
                copyLinks::pollNodes,
                new RecordWriter(records),
                directory,
                inputScheduler,
                metrics,
                settings,
                environment.getRandom(),
                restarter -> new SessionScheduler(sessions, client, records, environment.getClock(), restarter));
        scheduler = logons.getScheduler();
        router = new MatcherMessageRouter(clock, directory, fetches, logons, sessions.getPreloader());
        ClusterCredentials credentials = config.createCredentials(nodeId);

        transport = new LinkTransport(
                environment,
                nodeId,
                credentials,
                LinkTransport.Options.DEFAULT.withCompression(config.compressesLinks()),
                binding);

        GatewayConfig addresses = config.gateways().get(index);
        fixPort = new FixPort(
                createFixNetwork(config.fixTls(), environment),
                addresses.getFixBindAddress(),
                logons,
                () -> environment
                        .getDescriptorBudget()
                        .getMaxBrokerConnectionCount(config.listNodes().size()));
        History history = new History(environment);
        incidents = new IncidentRecorder(environment.getClock(), history, client, metrics);
        shedding = new SheddingReporter(environment.getClock(), history, directory, metrics);
        client.setFailoverListener(incidents::recordFailover);
        historyReplicator = new HistoryReplicator(history, environment.getClock());
        LinkHandler matcherHandler = historyReplicator.observeLinks(client);
        Certificates certificates = Certificates.readCertificates(config, nodeId);
        OperatorService operators = new OperatorService(
                client,
                matcherHandler,
                metrics,
                fixPort,
                sessions.getPreloader(),
                transport,
                matcherCount,
                router::getHighestExecId,
                () -> certificates.findProblem(environment.getClock()).or(shedding::findNote));
        transport.listen(
                addresses.getAdminBindAddress(),
                new AdminLinks(
                        peerLinks,
                        new OperatorGuard(
                                nodeId,
                                environment.getClock(),
                                history,
                                credentials.keyring(),
                                VenueSettings.fromConfig(config).encodeBytes(),
                                client::getActiveVersion,
                                new GenerationRequests(environment, binding, operators))));
        config.getGatewaySet().streamMembers().mapToObj(NodeId::ofGateway).forEach(peer -> {
            if (peer.index() != index) {
                peerLinks.expectPeer(peer);
            }
            if (peer.index() < index) {
                transport.dial(peer, config.getOperatorAddress(peer), peerLinks);
            } else if (peer.index() > index) {
                transport.dialUntilAccepted(peer, config.getOperatorAddress(peer), peerLinks);
            }
        });
        for (int matcherIndex = 0; matcherIndex < matcherCount; matcherIndex++) {
            transport.dial(
                    NodeId.ofMatcher(matcherIndex),
                    config.matchers().get(matcherIndex).getAddress(),
                    matcherHandler);
        }
    }

    public GatewayMetrics getMetrics() {
        return metrics;
    }

    /** Until {@link #onWarmUpEnded}, a large venue's gateway accepts Logons but does not report that it is ready. */
    public void onWarmUpStarted() {
        isWarmingUp = true;
    }

    /** Unless brokers would wait for it, the order table takes the heap that the warm-up has freed. */
    public void onWarmUpEnded(int gatewayCount) {
        isWarmingUp = false;
        if (!scheduler.hasSessions()) {
            orderTable.reserveCapacity(directory.getSessionCount() / gatewayCount);
        }
    }

    /** Logs every session out, and runs {@code onDone} once their closing records and the witness are durable, or time is up. */
    public void requestShutdown(Runnable onDone) {
        onShutdown = onDone;
        shutdownStartNs = environment.getClock().getNanoTime();
        fixPort.stopServing();
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        directory.getLimits().setFirmWorkRate(client.getFirmWorkRate(), client.getLeaderlessNs());
        directory.getLimits().setHistoryOnDisk(client.hasHistoryOnDisk());
        directory.getLimits().updateShedding(client.acceptsResponseBlocks(), client.getCommittingNs(), nowNs);
        directory.getLimits().updateRestrictions(records.getUnreservedBytes(), client.getLeaderlessNs(), nowNs);
        directory.getLimits().setRecordPositions(records.getCommittedPosition(), records.getEndPosition());
        workCount += inputScheduler.doWork();
        logons.doWork(nowNs);
        if (onShutdown != null && nowNs - shutdownStartNs >= SHUTDOWN_DISCONNECT_TIMEOUT_NS) {
            scheduler.disconnectSessions();
        }
        records.doWork(nowNs);
        client.setMayHaveCancels(
                copySender.hasUrgentRequests() || scheduler.hasUncommittedCloses() || scheduler.hasSettlingSessions(),
                scheduler.pollOverdueSessions(client.isLimitedToRecords() && client.getLeaderlessNs() == 0));
        // Requests leave before reports are written, because the commit is the longer path.
        workCount += client.doWork(nowNs);
        workCount += scheduler.doWork(nowNs);
        workCount += client.transmitRequests();
        sessions.getPreloader().doWork(nowNs);
        fetches.doWork(nowNs);
        copyLinks.doWork(nowNs);
        peerLinks.sendDueReports(nowNs);
        isolation.pollTimer(nowNs);
        fixPort.updateIsolation(isolation.getCause(), nowNs);
        records.doWork(nowNs);
        transport.flushLinks();
        if (scheduler.hasWaitingSessions() || fetches.hasWaitingFetches()) {
            environment.requestWakeUp(nowNs + POLL_INTERVAL_NS);
        }
        incidents.pollClient(nowNs);
        shedding.pollTimer(scheduler.hasOverloadBacklog(), nowNs);
        historyReplicator.pollTimer(nowNs);
        publishState(nowNs);
        finishShutdownIfDue(nowNs);
        clock.expireTime();
        return workCount;
    }

    private static Network createFixNetwork(@Nullable TlsSettings tls, Environment environment) {
        return tls == null ? environment.getNetwork() : new TlsNetwork(environment, tls.createContext(), false);
    }

    private void onMembershipChanged(GatewaySet gateways) {
        copyLinks.onMembershipChanged(gateways);
        isolation.setGateways(gateways);
    }

    private boolean pollUnansweredInput(int sessionId, boolean mustDisconnect) {
        ActiveSession session = directory.findActive(sessionId);
        return session != null && session.pollUnansweredInput(mustDisconnect);
    }

    private void publishState(long nowNs) {
        metrics.updateWindow(nowNs);
        metrics.journalBypassed.setValue(records.isJournalBypassed() ? 1 : 0);
        metrics.isolated.setValue(fixPort.getIsolationCause() == null ? 0 : 1);
        metrics.registry.setServing(!logons.isDraining());
        metrics.loggedOnSessions.setValue(scheduler.getConnectedCount());
        metrics.firmWorkRate.setValue(client.getFirmWorkRate());
        metrics.bufferBytes.setValue(bufferBudget.getUsedBytes());
        metrics.openOrders.setValue(orderTable.getOpenOrderCount());
        metrics.queuedBytes.setValue(sessions.getQueuedBytes());
        metrics.uncommittedBytes.setValue(records.getUncommittedBytes());
        NodeState state = NodeState.NO_LEADER;
        if (client.getLeaderLink() != null) {
            boolean isCold = isWarmingUp && directory.getSessionCount() >= MIN_WARM_UP_SESSION_COUNT;
            state = client.isReady() && !client.isLimitedToRecords() && !isCold && fixPort.getIsolationCause() == null
                    ? NodeState.READY
                    : NodeState.RECOVERING;
        }
        if (state != metrics.registry.getNodeState()) {
            metrics.registry.setNodeState(state);
            LOG.info("The gateway is {}", state);
        }
    }

    private void finishShutdownIfDue(long nowNs) {
        Runnable onDone = onShutdown;
        if (onDone != null
                && !isAwaitingHistoryCopy(nowNs)
                && (nowNs - shutdownStartNs >= SHUTDOWN_TIMEOUT_NS
                        || (!scheduler.hasSessions() && records.isReleased() && client.storeFinalWitness()))) {
            onShutdown = null;
            onDone.run();
        }
    }

    /** A retired gateway never returns, so only a copy keeps its last commands. */
    private boolean isAwaitingHistoryCopy(long nowNs) {
        return nowNs - shutdownStartNs < HISTORY_COPY_TIMEOUT_NS && historyReplicator.isAwaitingFirstCopy();
    }

    private final class Listener implements ClusterListener {
        @Override
        public void onCommittedInDoubt(int sessionId) {
            ActiveSession session = directory.findActive(sessionId);
            if (session != null) {
                session.confirmSubscription();
            }
        }

        @Override
        public void onMatcherLinkOpened(Link link) {
            copyLinks.onLinkOpened(link);
            membership.onMatcherLinkOpened(link);
            peerLinks.onMatcherLinkOpened(link);
            isolation.observeLink(link);
        }

        @Override
        public void onCopyReply(Link link, DirectBuffer buffer, int offset, int length) {
            copyLinks.onMessage(link, buffer, offset, length);
        }

        @Override
        public void onMatcherMessage(Link link, DirectBuffer buffer, int offset) {
            if (!router.routeMessage(buffer, offset) && !membership.tryHandleMessage(buffer, offset)) {
                link.close("unexpected message template " + Messages.getTemplateId(buffer, offset));
            }
        }

        @Override
        public void onLocalMessagesCommitted(int sessionId, int sessionEpoch, int messageCount) {
            ActiveSession session = directory.findActive(sessionId);
            if (session != null && session.getEpoch() == sessionEpoch) {
                session.onLocalMessagesCommitted(messageCount);
            }
        }

        @Override
        public void transmitRequests() {
            logons.transmitLogons();
            scheduler.transmitRequests();
        }

        @Override
        public long getDirectoryVersion() {
            return directory.getVersion();
        }
    }
}
