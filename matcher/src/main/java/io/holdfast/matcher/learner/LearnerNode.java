package io.holdfast.matcher.learner;

import io.holdfast.admin.GenerationRequests;
import io.holdfast.admin.History;
import io.holdfast.admin.OperatorGuard;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.HostShare;
import io.holdfast.config.Metrics;
import io.holdfast.config.VenueSettings;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineListener;
import io.holdfast.matcher.EngineMetrics;
import io.holdfast.matcher.LinkRouter;
import io.holdfast.matcher.MatcherLinks;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.matcher.log.MemberLinks;
import io.holdfast.matcher.log.UtilizationMeter;
import io.holdfast.matcher.operator.LearnerOperatorService;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import io.holdfast.matcher.quarantine.QuarantineRequests;
import io.holdfast.matcher.repair.RecordExchange;
import io.holdfast.matcher.repair.ScrubMetrics;
import io.holdfast.matcher.replica.ChecksumGuard;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.matcher.replica.LearnerChecksumGuard;
import io.holdfast.matcher.replica.MetricSamplers;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.BookListener;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** One learner: its links, its copy of the log and the engine, on one event loop, and its market data. See journal/decisions/learners.md. */
public final class LearnerNode implements Agent {
    /** A learner whose state is older is shown as recovering. */
    private static final long MAX_STALENESS_NS = TimeUnit.SECONDS.toNanos(1);

    /** Above this share of the time in the engine, a snapshot makes the feeds lag. See journal/measurements/market-data.md. */
    private static final int MAX_SNAPSHOT_UTILIZATION_PERCENT = 40;

    private static final long UTILIZATION_PERIOD_NS = TimeUnit.SECONDS.toNanos(2);

    private final Metrics metrics = new Metrics();
    private final MetricSamplers samplers = new MetricSamplers(metrics);
    private final LearnerFeeds feeds;
    private final Engine engine;
    private final Replica replica;
    private final LearnerChecksumGuard checksumGuard;
    private final QuarantineGuard quarantine;
    private final LearnerLog log;
    private final RecordExchange recordExchange;
    private final ArchiveService archive;
    private final LinkTransport transport;
    private final UtilizationMeter utilization;

    /** Opens the data directory and binds the admin port. {@code replicaDecorator} lets a test observe the applied entries. */
    public LearnerNode(
            ClusterConfig config,
            int id,
            Environment environment,
            MatcherOptions options,
            Supplier<FeedSubscribers> subscribers,
            UnaryOperator<StateMachine> replicaDecorator) {
        NodeId nodeId = NodeId.ofLearner(id);
        int matcherCount = config.matchers().size();
        DataDirectory directory = config.getDataDirectory(environment.getDisk(), nodeId);
        boolean isFormatted = directory.open(() -> {}) == DataDirectory.Origin.FORMATTED;
        ClusterBinding binding = new ClusterBinding(environment, directory, nodeId);
        ClusterCredentials credentials = config.createCredentials(nodeId);
        transport = new LinkTransport(environment, nodeId, credentials, options.linkOptions(), binding);

        feeds = new LearnerFeeds(
                config, id, environment, subscribers, options.threading().ringBytes(), metrics);
        engine = new Engine(
                environment,
                options.engineConfig().withMaxClusterVersion(config.maxClusterVersion()),
                new EngineEvents());
        engine.setDiskBudget(new HostShare(
                        /* matcherCount= */ 1,
                        /* gatewayCount= */ 0,
                        config.matcherSettings().storage())
                .measureDiskBudget(environment.getDisk()));
        replica = new Replica(engine, new ReplicaEvents());
        replica.onRoleChanged(Role.FOLLOWER, 0);
        quarantine = new QuarantineGuard(environment, environment, config.getMembership(), engine, replica);
        checksumGuard = new LearnerChecksumGuard(replica, environment::stopNode);
        RaftConfig.Sizes sizes = options.logSizes();
        log = new LearnerLog(
                new LearnerLog.Config(
                        id,
                        new Membership(matcherCount),
                        isFormatted,
                        sizes.getStorageLimits(),
                        sizes.snapshotThresholdBytes(),
                        sizes.snapshotBytesPerSecond()),
                environment,
                new ExpandingStateMachine(replicaDecorator.apply(replica)));
        log.setSnapshotTurn(
                (int) config.learners().stream()
                        .filter(other -> other.id() < id)
                        .count(),
                config.learners().size());
        log.enablePreviews(options.threading().ringBytes() / 8);
        recordExchange = new RecordExchange(
                environment,
                engine,
                /* selfIndex= */ matcherCount,
                matcherCount,
                binding::getRetiredSet,
                /* stopsOnLoss= */ false,
                environment::stopNode,
                log::requestStateReplacement);
        archive = new ArchiveService(config, matcherCount, binding::getRetiredSet, environment, engine, replica);
        utilization = new UtilizationMeter(
                UTILIZATION_PERIOD_NS, environment.getClock().getNanoTime());
        addMetrics(environment.getClock());

        MatcherLinks services = new MatcherLinks();
        services.addService(recordExchange, RecordExchange.getMessageTypes());
        services.addService(archive.getPeerHandler(), ResultPageDecoder.class);
        LinkRouter router = new LinkRouter(
                config, ReplicatedLog.NO_NODE, new KnownGateways(GatewaySet.EMPTY), environment.getClock());
        router.setHandler(
                NodeId.Kind.MATCHER, quarantine.getExchange().observeLinks(new MemberLinks(() -> log, services)));
        LinkHandler operators = new LearnerOperatorService(
                environment, engine, replica, archive, log, transport, metrics::getNodeState, this::findNote, config);
        router.setHandler(
                NodeId.Kind.OPERATOR,
                new OperatorGuard(
                        nodeId,
                        environment.getClock(),
                        new History(environment),
                        credentials.keyring(),
                        VenueSettings.fromConfig(config).encodeBytes(),
                        engine::getActiveVersion,
                        new GenerationRequests(environment, binding, new QuarantineRequests(quarantine, operators))));
        transport.listen(config.getLearner(id).getAdminBindAddress(), router);
        for (NodeId matcher : config.listNodes(NodeId.Kind.MATCHER)) {
            transport.dial(matcher, config.getOperatorAddress(matcher), router);
        }
    }

    /** The caller runs the engine's warm-up. */
    public static LearnerNode createForProduction(
            ClusterConfig config, int id, Environment environment, Supplier<FeedSubscribers> subscribers) {
        return new LearnerNode(
                config,
                id,
                environment,
                MatcherOptions.createForLearner(config, id),
                subscribers,
                UnaryOperator.identity());
    }

    public Metrics getMetrics() {
        return metrics;
    }

    public QuarantineGuard getQuarantineGuard() {
        return quarantine;
    }

    public LearnerLog getLog() {
        return log;
    }

    /** Returns the latest monotonic time as of which the state is complete and may be published, or {@link LearnerLog#NEVER}. */
    public long getCurrentAsOfNs() {
        return replica.isServing() ? log.getCurrentAsOfNs() : LearnerLog.NEVER;
    }

    /** A learner has no work to hand over. */
    public void requestShutdown(Runnable onDone) {
        onDone.run();
    }

    @Override
    public int doWork(long nowNs) {
        utilization.addSample(engine.getApplyTimeNs(), nowNs);
        log.setEngineBusy(utilization.getPercent() > MAX_SNAPSHOT_UTILIZATION_PERCENT);
        int workCount = transport.doWork(nowNs) + log.doWork(nowNs);
        quarantine.pollTimer(nowNs);
        if (quarantine.isStopped()) {
            return 0;
        }
        workCount += engine.doWork(nowNs);
        feeds.publishChanges(engine.getSessions(), getCurrentAsOfNs());
        recordExchange.doWork(nowNs);
        archive.doWork(nowNs);
        metrics.setNodeState(getCurrentAsOfNs() > nowNs - MAX_STALENESS_NS ? NodeState.LEARNER : NodeState.RECOVERING);
        samplers.pollTimer(nowNs);
        transport.flushLinks();
        return workCount;
    }

    private void addMetrics(Clock clock) {
        long startNs = clock.getNanoTime();
        samplers.addGauge(
                "learner_lag_milliseconds",
                "Time since this learner last had all that the leader had confirmed, or since its start.",
                () -> TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - Math.max(startNs, getCurrentAsOfNs())));
        samplers.addSampler(new ScrubMetrics(metrics, "archive", archive.getCounters())::updateMetrics);
        samplers.addSampler(new ScrubMetrics(metrics, "log", log.getScrubCounters())::updateMetrics);
        samplers.addGauge(
                "learner_lag_entries",
                "Confirmable entries that this learner has not applied.",
                () -> Math.max(0, log.getConfirmableIndex() - log.getAppliedIndex()));
        samplers.addGauge("learner_source", "The ID of the matcher that sends the entries, or -1.", log::getSource);
        EngineMetrics.addStateMetrics(metrics, samplers, engine);
    }

    /** Returns what keeps the state from being current, or an empty text. */
    public String findNote() {
        String staleness = log.getAppliedIndex() < log.getConfirmableIndex()
                ? "catching up to entry " + log.getConfirmableIndex()
                : "no reachable matcher has a leader";
        return Stream.of(
                        replica.isDisputed() ? "its reports differ from the leader's" : null,
                        quarantine.findNote(),
                        log.getDamage(),
                        recordExchange.getWaitReason(),
                        archive.findNote(),
                        metrics.getNodeState() == NodeState.LEARNER || replica.isDisputed() ? null : staleness)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("; "));
    }

    private final class ReplicaEvents implements Replica.Listener {
        @Override
        public void onStateChanged(NodeState previousState) {}

        @Override
        public void onEntryApplied(long index, long term, DirectBuffer buffer, int offset, int length) {
            if (ChecksumGuard.isCheckpoint(buffer, offset, length)) {
                checksumGuard.onCheckpointApplied(index);
            }
        }
    }

    private final class EngineEvents implements EngineListener {
        @Override
        public BookListener getBookListener() {
            return feeds.getBookListener();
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
        public void onReportsFreed() {
            log.requestSnapshot();
        }
    }
}
