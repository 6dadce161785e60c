package io.holdfast.matcher.log;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.matcher.channel.CommandChannel;
import io.holdfast.matcher.channel.EngineProxy;
import io.holdfast.matcher.channel.LogStatus;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.matcher.replica.MetricSamplers;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.ring.MessageRing;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import org.agrona.DirectBuffer;

/** Runs the log between the gateways' I/O and the engine, and waits for neither. */
public final class ConsensusAgent implements Agent {
    private static final long STATUS_INTERVAL_NS = 5_000_000;

    /** A saturated engine shows before its backlog counts as a delay of the leader. */
    private static final long RECENT_UTILIZATION_PERIOD_NS = 40_000_000;

    /** A burst at an idle venue takes the leader's backlog past the hysteresis long before it shows in the recent utilization. */
    private static final long BURST_UTILIZATION_PERIOD_NS = 2_000_000;

    private static final int BURST_UTILIZATION_PERCENT = 90;

    private static final long MEAN_UTILIZATION_PERIOD_NS = 500_000_000;

    private final Environment environment;
    private final ReplicatedLog log;
    private final EngineProxy engine;
    private final EntryProposer proposer;
    private final MessageRing.Reader gatewayReader;
    private final GatewayLiveness liveness;
    private final StallDetector stallDetector;
    private final MetricSamplers samplers;
    private final ApplyBacklogTimer applyBacklog = new ApplyBacklogTimer();
    private final UtilizationMeter recentUtilization;
    private final UtilizationMeter burstUtilization;
    private final UtilizationMeter meanUtilization;
    private final Shutdown shutdown;
    private final KnownGateways knownGateways;
    private GatewaySet witnesses = GatewaySet.EMPTY;
    private long nextStatusNs = Long.MIN_VALUE;
    private int publishedLeaderIndex;

    public ConsensusAgent(
            ClusterConfig config,
            int index,
            KnownGateways knownGateways,
            Environment environment,
            ReplicatedLog log,
            int maxEntryLength,
            EngineProxy engine,
            CommandChannel commands,
            Metrics metrics) {
        this.environment = environment;
        this.log = log;
        this.engine = engine;
        this.knownGateways = knownGateways;
        long nowNs = environment.getClock().getNanoTime();
        proposer = new EntryProposer(
                log,
                new ClockStepDetector(
                        log::getAgreedTimeNs,
                        environment.getClock()::getNanoTime,
                        log::findPeerClockStep,
                        log::announceClockStep,
                        ClockOffsetFile.openStore(environment)),
                maxEntryLength,
                engine::confirmProposal,
                commands::releaseBytes,
                metrics);
        engine.attachLog(log, proposer);
        gatewayReader = commands.createReader(new GatewayEvents());
        liveness = new GatewayLiveness(config.gateways().size(), nowNs);
        recentUtilization = new UtilizationMeter(RECENT_UTILIZATION_PERIOD_NS, nowNs);
        burstUtilization = new UtilizationMeter(BURST_UTILIZATION_PERIOD_NS, nowNs);
        meanUtilization = new UtilizationMeter(MEAN_UTILIZATION_PERIOD_NS, nowNs);
        stallDetector = new StallDetector(log, nowNs);
        samplers = LogMetrics.createSamplers(metrics, config.matchers().size(), log, liveness);
        shutdown = new Shutdown(log, index, config.matchers().size());
    }

    /** Returns the handler of the links between matchers. {@code services} gets the messages that are not the log's. */
    public LinkHandler createLinkHandler(LinkHandler services) {
        return new MemberLinks(() -> log, services);
    }

    /** Like {@link #createLinkHandler}, for the links of learners. */
    public LinkHandler createLearnerHandler(LinkHandler services) {
        return new MemberLinks(log::getLearnerHandler, services);
    }

    /** Calls {@code onDone} from a later {@link #doWork}, once the process may exit. */
    public void requestShutdown(Runnable onDone) {
        shutdown.startShutdown(onDone, environment.getClock().getNanoTime());
    }

    /** Commits go to the engine before a proposal costs its system calls. */
    @Override
    public int doWork(long nowNs) {
        liveness.advanceClock(nowNs);
        int workCount = engine.readEvents() + gatewayReader.readMessages();
        log.setReachableClientCount(liveness.countReachableGateways());
        log.setClientDelayNs(liveness.findLongestRoundTripNs());
        log.setReadStallNs(engine.getReadStallNs());
        workCount += log.doWork(nowNs);
        applyBacklog.recordProgress(log.getRole() == Role.LEADER, log.getCommitIndex(), log.getAppliedIndex(), nowNs);
        publishStatusIfDue(nowNs);
        engine.flush(nowNs);
        workCount += proposer.proposeEntries(engine.isVersionServed(), engine.getActiveVersion(), nowNs);
        environment.requestWakeUp(proposer.getWakeUpNs(nowNs));
        samplers.pollTimer(nowNs);
        shutdown.pollShutdown(nowNs);
        return workCount;
    }

    private void publishStatusIfDue(long nowNs) {
        if (nowNs >= nextStatusNs || log.getLeaderIndex() != publishedLeaderIndex) {
            nextStatusNs = nowNs + STATUS_INTERVAL_NS;
            publishedLeaderIndex = log.getLeaderIndex();
            stallDetector.pollLog(nowNs);
            recentUtilization.addSample(engine.getBusyNs(), nowNs);
            meanUtilization.addSample(engine.getBusyNs(), nowNs);
            burstUtilization.addSample(engine.getBusyNs(), nowNs);
            log.setUtilizationPercent(
                    burstUtilization.getPercent() >= BURST_UTILIZATION_PERCENT
                            ? burstUtilization.getPercent()
                            : recentUtilization.getPercent());
            engine.publishStatus(LogStatus.sampleLog(
                    log,
                    proposer.extendBacklogNs(applyBacklog.getBacklogNs(nowNs), nowNs),
                    100 - meanUtilization.getPercent(),
                    stallDetector.getStallReason(),
                    nowNs));
        }
    }

    private final class GatewayEvents implements CommandChannel.Handler {
        private final MessageHeaderDecoder header = new MessageHeaderDecoder();
        private final GatewayStatusDecoder status = new GatewayStatusDecoder();
        private final RequestBatchDecoder batch = new RequestBatchDecoder();

        @Override
        public void onCommand(DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == RequestBatchDecoder.TEMPLATE_ID) {
                liveness.recordBatch(
                        batch.wrapAndApplyHeader(buffer, offset, header).clientId());
            }
            proposer.addGatewayCommand(buffer, offset, length);
        }

        @Override
        public void onLinkClosed(int clientId) {
            liveness.setReachable(clientId, false);
        }

        @Override
        public void onGatewayStatus(int clientId, DirectBuffer buffer, int offset) {
            liveness.recordStatus(clientId, status.wrapAndApplyHeader(buffer, offset, header));
            // A gateway's GatewayMembership precedes its status, so no gateway that it knows is missing here.
            GatewaySet current = knownGateways.getGateways();
            if (!current.equals(witnesses)) {
                witnesses = current;
                log.setClients(current.idCount(), current.retiredIds());
            }
            log.onClientWitness(
                    clientId,
                    status.witnessedTerm(),
                    status.witnessedIndex(),
                    status.fenceTerm(),
                    status.isRegistered() == Flag.TRUE);
        }
    }
}
