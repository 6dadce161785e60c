package io.holdfast.consensus.raft;

import io.holdfast.consensus.ElectionCause;
import io.holdfast.consensus.LeaderChange;
import io.holdfast.consensus.LogTimers;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.TransferReason;
import io.holdfast.consensus.leadership.LeadershipPolicy;
import io.holdfast.consensus.learner.LearnerServer;
import io.holdfast.consensus.recovery.ClientWitnesses;
import io.holdfast.consensus.recovery.RecoveryGate;
import io.holdfast.consensus.repair.StorageRepair;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.snapshot.SnapshotInstaller;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.consensus.snapshot.SnapshotServer;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.platform.link.Transport;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A single-threaded Raft. It connects the protocol's parts and runs them on the owner's event loop. */
public final class RaftLog implements ReplicatedLog {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

    private final RaftConfig config;
    private final Environment environment;
    private final Clock clock;
    private final StateMachine stateMachine;
    private final LogStore log;
    private final Outbox outbox;
    private final FailureDetector detector;
    private final Replica replica;
    private final Applier applier;
    private final SnapshotManager snapshots;
    private final SnapshotServer server;
    private final SnapshotInstaller installer;
    private final StorageRepair repair;
    private final ClientWitnesses witnesses;
    private final RecoveryGate gate;
    private final LogClock logClock;
    private final ConsensusInvariants invariants;
    private final LatencyMonitor latencyMonitor;
    private final LeadershipPolicy policy;
    private final Leader leader;
    private final Follower follower;
    private final Election election;
    private final StatusBroadcaster broadcaster;
    private final MessageDispatcher dispatcher;
    private final ConfirmationTracker confirmations;
    private @Nullable LearnerServer learners;
    private LogTimers timers = LogTimers.NONE;
    private Role role = Role.RECOVERING;
    private long publishedTerm = -1;

    /**
     * Recovers the log from disk, which blocks, and dials the members with a lower index. The state machine is first
     * called after the constructor has returned.
     *
     * @throws io.holdfast.platform.UnsupportedVersionException if a file has an unknown format version
     * @throws io.holdfast.platform.DataDirectoryException if the log is damaged and there is no other member
     */
    public RaftLog(RaftConfig config, Environment environment, Transport transport, StateMachine stateMachine) {
        this.config = config;
        this.environment = environment;
        this.stateMachine = stateMachine;
        clock = environment.getClock();
        RaftConfig.Sizes sizes = config.sizes();
        StorageLimits limits = sizes.getStorageLimits();
        int memberCount = config.getMembership().memberCount();
        log = new LogStore(environment, limits, config.isFormatted(), memberCount > 1);
        log.setWriteListener(this::onWriteCompleted);
        outbox = new Outbox(memberCount);
        applier = new Applier(log, stateMachine, clock);

        Worker worker = environment.createWorker("raft-snapshot");
        snapshots = new SnapshotManager(
                log, applier, stateMachine, environment, worker, sizes.snapshotThresholdBytes(), sizes.segmentBytes());
        server = new SnapshotServer(log, snapshots, outbox, environment.getDisk(), worker, limits, memberCount);
        installer = new SnapshotInstaller(
                environment, log, snapshots, outbox, worker, limits, memberCount, sizes.snapshotBytesPerSecond());
        repair = new StorageRepair(
                environment,
                log,
                snapshots,
                installer,
                outbox,
                limits,
                config.selfIndex(),
                config::getCurrentMembership);

        long nowNs = clock.getNanoTime();
        detector = new FailureDetector(
                config.timing(), nowNs, gapNs -> timers.leaderSilence().accept(gapNs));
        replica = new Replica(config, log, outbox, detector, nowNs);
        witnesses = new ClientWitnesses(config.gatewayCount());
        gate = new RecoveryGate(replica, witnesses, nowNs);
        logClock = new LogClock(replica, clock);
        invariants = new ConsensusInvariants(log, config.selfIndex());
        leader = new Leader(
                replica,
                applier,
                clock,
                logClock,
                limits.getChunkBytes(),
                durationNs -> timers.replication().accept(durationNs));
        policy = new LeadershipPolicy(new LeadershipInput(replica, leader, snapshots), leader, nowNs);
        latencyMonitor = new LatencyMonitor(
                replica, applier, policy, durationNs -> timers.apply().accept(durationNs), nowNs);
        follower = new Follower(replica, gate, installer, environment::stopNode);
        election = new Election(replica, gate, leader, policy, environment.getRandom(), nowNs);
        broadcaster = new StatusBroadcaster(replica, gate, election, applier, snapshots, logClock);
        confirmations = new ConfirmationTracker(replica, gate, witnesses, leader);
        dispatcher = new MessageDispatcher(
                replica, logClock, latencyMonitor, election, leader, follower, server, installer, repair);
        for (int member = 0; member < config.selfIndex(); member++) {
            transport.dial(NodeId.ofMatcher(member), config.matcherAddresses().get(member), this);
        }
    }

    @Override
    public long getFailureTimeoutNs() {
        return detector.getTimeoutNs();
    }

    @Override
    public long getRoundTripNs(int member) {
        return member == config.selfIndex()
                ? 0
                : replica.getPeer(member).roundTrip.getDelayNs(clock.getNanoTime());
    }

    @Override
    public long getTransferCount(TransferReason reason) {
        return replica.getTransferCount(reason);
    }

    @Override
    public long getLeaderChangeCount(ElectionCause cause) {
        return election.getWonCount(cause);
    }

    @Override
    public boolean isWritingSnapshot() {
        return snapshots.isWritingSnapshot();
    }

    @Override
    public long getLastIndex() {
        return log.getLastIndex();
    }

    /** Returns the last entry of the current snapshot, or 0. */
    public long getSnapshotIndex() {
        return log.getSnapshot().index();
    }

    /** Describes damage to the log or the snapshot that is not yet repaired, or returns null. */
    @Override
    public @Nullable String getDamage() {
        return repair.getDamage();
    }

    @Override
    public ScrubCounters getScrubCounters() {
        return log.getCounters();
    }

    @Override
    public boolean propose(DirectBuffer buffer, int offset, int length) {
        if (length > config.sizes().maxEntryLength()) {
            throw new IllegalArgumentException("length " + length + " exceeds maxEntryLength "
                    + config.sizes().maxEntryLength());
        }
        return replica.isLeading() && leader.propose(buffer, offset, length);
    }

    @Override
    public Role getRole() {
        return role;
    }

    @Override
    public long getTerm() {
        return replica.getTerm();
    }

    @Override
    public int getLeaderIndex() {
        return replica.getLeaderIndex();
    }

    @Override
    public long getCommitIndex() {
        return log.getCommitIndex();
    }

    @Override
    public long getCommitTerm() {
        return log.getEntryTerm(log.getCommitIndex());
    }

    @Override
    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    @Override
    public long getDurableIndex() {
        return log.getDurableIndex();
    }

    @Override
    public long getWriteAgeNs() {
        return replica.diskMonitor.getWriteAgeNs(detector.getRunningTimeNs(clock.getNanoTime()));
    }

    @Override
    public long getAgreedTimeNs() {
        return logClock.getAgreedTimeNs(clock.getNanoTime());
    }

    @Override
    public void announceClockStep(SkippedInterval step) {
        broadcaster.setClockStep(step);
    }

    @Override
    public SkippedInterval findPeerClockStep() {
        return logClock.findPeerClockStep();
    }

    @Override
    public long getClockSkewNs() {
        return logClock.getSkewNs(clock.getNanoTime());
    }

    @Override
    public @Nullable String findWaitReason() {
        long nowNs = clock.getNanoTime();
        int writingSet = replica.getReachableSet(nowNs) & ~replica.getStalledSet(nowNs);
        if (replica.membership.isQuorum(writingSet)) {
            return gate.findWaitReason();
        }
        return "No majority is reachable and able to write: start or repair "
                + Membership.formatSet(replica.getMembership().getComplement(writingSet)) + ".";
    }

    @Override
    public boolean transferLeadership(int targetIndex) {
        long nowNs = clock.getNanoTime();
        environment.requestWakeUp(nowNs);
        return leader.isEstablished() && (targetIndex == config.selfIndex() || requestTransfer(targetIndex, nowNs));
    }

    @Override
    public void setReachableClientCount(int clientCount) {
        replica.clientCount = clientCount;
    }

    @Override
    public void setLeaderChangeListener(Consumer<LeaderChange> listener) {
        replica.changeListener = listener;
    }

    @Override
    public long getQuorumAppliedIndex() {
        return leader.getQuorumAppliedIndex(clock.getNanoTime());
    }

    @Override
    public int getHealthySet() {
        return role == Role.LEADER ? leader.getHealthySet(clock.getNanoTime()) : 0;
    }

    @Override
    public boolean isSuccessor() {
        return replica.successorIndex == config.selfIndex();
    }

    @Override
    public void setClients(int idCount, BitSet retiredIds) {
        witnesses.setClients(idCount, retiredIds);
    }

    @Override
    public void setClientDelayNs(long delayNs) {
        replica.latency.gatewayDelayNs = delayNs;
    }

    @Override
    public void setUtilizationPercent(int percent) {
        replica.latency.utilizationPercent = percent;
    }

    @Override
    public void setReadStallNs(long stallNs) {
        replica.diskMonitor.setStateReadStallNs(stallNs);
    }

    @Override
    public void onClientWitness(int clientIndex, long term, long index, long fenceTerm, boolean isRegistered) {
        witnesses.onReport(clientIndex, term, index, fenceTerm, isRegistered);
        // That gateway ignores a leader of a lower term, even if the member that raised the term is gone.
        replica.observeTerm(Math.max(term, fenceTerm), clock.getNanoTime());
        publishRole();
    }

    @Override
    public boolean isConfirmable(long index) {
        confirmations.updateIndex();
        return index <= confirmations.getConfirmableIndex();
    }

    @Override
    public LinkHandler getLearnerHandler() {
        // A cluster without learners needs neither their worker nor their buffers.
        if (learners == null) {
            learners = new LearnerServer(
                    environment, log, snapshots, config.sizes().getStorageLimits(), confirmations);
        }
        return learners;
    }

    @Override
    public void confirmDisk() {
        gate.confirmDisk();
    }

    @Override
    public void forceRecovery(int reachedSet) {
        forceRecovery(reachedSet, /* commandId= */ 0);
    }

    @Override
    public void forceRecovery(int reachedSet, long commandId) {
        repair.acceptDataLoss();
        gate.forceRecovery(reachedSet, commandId);
    }

    @Override
    public void raiseRecoveryTerm(long minTerm) {
        if (minTerm > replica.getTerm() && (gate.isClosed() || isLeaderWithoutClients())) {
            election.observeFence(minTerm, clock.getNanoTime());
            publishRole();
        }
    }

    @Override
    public void recordDataLoss(long lastClientEntryTimeNs) {
        if (isLeaderWithoutClients()) {
            leader.recordLoss(lastClientEntryTimeNs);
        }
    }

    @Override
    public Optional<Snapshot> leaseSnapshot(long minIndex) {
        return server.leaseSnapshot(minIndex, clock.getNanoTime());
    }

    @Override
    public void requestSnapshot() {
        snapshots.requestSnapshot();
    }

    @Override
    public void requestStateReplacement(int member) {
        repair.requestStateReplacement(member, clock.getNanoTime());
    }

    @Override
    public boolean isClusterRestarting() {
        long nowNs = clock.getNanoTime();
        for (Peer peer : replica.peers) {
            if (peer.isReachable(nowNs) && !peer.isRecovering) {
                return false;
            }
        }
        return gate.isClosed() && getSnapshotIndex() > 0;
    }

    @Override
    public void setTimers(LogTimers newTimers) {
        timers = newTimers;
    }

    @Override
    public int doWork(long loopTimeNs) {
        // Messages are stamped with the clock, which has moved since the loop read it.
        long nowNs = clock.getNanoTime();
        detector.advanceTime(nowNs);
        log.doWork(nowNs);
        replica.diskMonitor.doWork(detector.getRunningTimeNs(nowNs));
        follower.acknowledgeEntries();
        gate.doWork(nowNs);
        latencyMonitor.updateLatency(nowNs);
        policy.compareLatencies(nowNs);
        election.doWork(nowNs);
        int workCount = 0;
        if (replica.isLeading()) {
            leader.advanceCommitIndex();
            confirmations.updateIndex();
            workCount += leader.doWork(nowNs);
            policy.reviewLeadership(nowNs);
            leader.checkTransferAndStepDown(policy.isReplacementOverdue(nowNs), nowNs);
            if (!replica.isLeading()) {
                election.onStepDown(nowNs);
            }
        }
        invariants.checkState(replica.isLeading(), applier.getAppliedIndex());
        publishRole();
        workCount += applier.doWork();
        latencyMonitor.updateApplyDelay(nowNs);
        long matchIndex = replica.isLeading() ? log.getDurableIndex() : follower.getDurableMatchIndex();
        gate.onProgress(Math.min(matchIndex, applier.getAppliedIndex()));
        publishRole();
        broadcaster.doWork(nowNs);
        latencyMonitor.sendProbesIfDue(nowNs);
        snapshots.setRecovering(gate.isClosed() || replica.isPeerDownloading(nowNs));
        snapshots.doWork(leader.getNeededIndex(nowNs), server.isServing(nowNs), policy.checkSnapshotTurn(nowNs));
        for (Peer peer : replica.peers) {
            // The leader stays a source at any delay, so that one is left.
            boolean isDelayed = peer.index != replica.getLeaderIndex()
                    && peer.getRoundTripNs(nowNs) > config.timing().getStallTimeoutNs();
            if ((!peer.isReachable(nowNs) || peer.isDiskStalled || isDelayed) && !detector.isResuming(nowNs)) {
                installer.onMemberSuspected(peer.index, nowNs);
            }
        }
        installer.doWork(nowNs);
        repair.doWork(replica.getLeaderIndex(), nowNs);
        if (learners != null) {
            confirmations.updateIndex();
            workCount += learners.doWork();
        }
        requestWakeUp(nowNs);
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        NodeId peer = link.getPeer();
        if (peer.kind() != NodeId.Kind.MATCHER
                || !replica.membership.isMember(peer.index())
                || peer.index() == config.selfIndex()) {
            link.close(peer + " is not another member of this cluster");
            return;
        }
        outbox.setLink(peer.index(), link);
        replica.advanceLinkEpoch();
        resetMember(peer.index());
        broadcaster.requestBroadcast();
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (!outbox.isCurrent(link)) {
            return true;
        }
        int member = link.getPeer().index();
        long nowNs = clock.getNanoTime();
        detector.advanceTime(nowNs);
        detector.onMessage(member, nowNs);
        replica.getPeer(member).roundTrip.onProgress(nowNs);
        boolean isConsumed = true;
        try {
            isConsumed = dispatcher.dispatchMessage(member, buffer, offset, length, nowNs);
        } catch (MalformedMessageException e) {
            LOG.warn("Closing the link to {}: {}", link.getPeer(), e.getMessage());
            link.close("malformed message");
            onLinkClosed(link, "malformed message");
        }
        publishRole();
        return isConsumed;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        if (outbox.isCurrent(link)) {
            outbox.setLink(link.getPeer().index(), null);
            resetMember(link.getPeer().index());
        }
    }

    private boolean isLeaderWithoutClients() {
        return leader.isEstablished() && replica.clientCount == 0;
    }

    private boolean requestTransfer(int targetIndex, long nowNs) {
        if (leader.isTransferring()) {
            return targetIndex == NO_NODE || targetIndex == leader.getTransferTarget();
        }
        int successorIndex = policy.findSuccessor(targetIndex, nowNs);
        if (successorIndex != NO_NODE) {
            leader.startTransfer(successorIndex, TransferReason.REQUEST, nowNs);
        }
        return successorIndex != NO_NODE;
    }

    /** Forgets all that {@code member} has said, since its next link may come from a process with another disk. */
    private void resetMember(int member) {
        replica.getPeer(member).clearStatus();
        election.onLinkReset(member, clock.getNanoTime());
        leader.onLinkReset(member, clock.getNanoTime());
        follower.onLinkReset(member);
        installer.onLinkClosed(member);
        repair.onLinkReset(member);
    }

    private void onWriteCompleted(long durationNs) {
        // A completion that this loop sees late is no delay of the disk.
        long nowNs = clock.getNanoTime();
        detector.advanceTime(nowNs);
        replica.diskMonitor.onWriteCompleted(detector.getRunningTimeNs(nowNs));
        timers.write().accept(durationNs);
    }

    private void publishRole() {
        Role newRole = computeRole();
        if (newRole == role && replica.getTerm() == publishedTerm) {
            return;
        }
        role = newRole;
        publishedTerm = replica.getTerm();
        stateMachine.onRoleChanged(role, publishedTerm);
        if (role == Role.LEADER) {
            election.logElection(clock.getNanoTime());
        }
    }

    private Role computeRole() {
        if (gate.isClosed()) {
            return Role.RECOVERING;
        }
        if (leader.isEstablished()) {
            return Role.LEADER;
        }
        // A campaign does not time out before its vote is durable, and a candidate draws the gateways from the leader.
        boolean mayWin = replica.getState() == Replica.State.CAMPAIGNING && !replica.diskMonitor.isStalled();
        return replica.isLeading() || mayWin ? Role.CANDIDATE : Role.FOLLOWER;
    }

    private void requestWakeUp(long nowNs) {
        long wakeUpNs = detector.getNextTickNs();
        if (replica.isLeading()) {
            wakeUpNs = leader.getNextHeartbeatNs(nowNs);
        } else if (replica.getState() != Replica.State.SUSPECTING) {
            wakeUpNs = Math.min(wakeUpNs, detector.getDeadlineNs());
        }
        environment.requestWakeUp(wakeUpNs);
    }
}
