package io.holdfast.consensus.raft;

import io.holdfast.consensus.LeaderChange;
import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.TransferReason;
import io.holdfast.consensus.leadership.MemberView;
import io.holdfast.consensus.recovery.LocalReplica;
import io.holdfast.consensus.recovery.PeerStatus;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Membership;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that all parts of the protocol share, and its transitions. */
final class Replica implements LocalReplica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    enum State {
        FOLLOWING,
        /** Without a leader, and waiting for the outcome of an election. */
        WAITING,
        /** Without a leader, and ready for an election. */
        SUSPECTING,
        CAMPAIGNING,
        LEADING
    }

    final RaftConfig config;
    final Membership membership;

    /** The member set of this replica alone. */
    final int selfSet;

    final LogStore log;
    final DiskMonitor diskMonitor;
    final Outbox outbox;
    final FailureDetector detector;

    /** The other members, in index order. */
    final Peer[] peers;

    final MeasuredLatency latency = new MeasuredLatency();

    /** How many gateways this replica reaches both ways. */
    int clientCount;

    Consumer<LeaderChange> changeListener = _ -> {};
    /** The member that the latest leader has designated to follow it. */
    int successorIndex = ReplicatedLog.NO_NODE;

    /** See {@link ConfirmationTracker}. */
    long confirmableIndex;

    /** From the latest Append. This replica's log may not reach it. */
    long leaderConfirmableIndex;

    /** That Append was sent after this time of this replica's monotonic clock. The minimum if no such time is known. */
    long leaderConfirmableAsOfNs = Long.MIN_VALUE;

    private final LogPosition lastPosition = new LogPosition();
    private final Map<TransferReason, Long> transferCounts = new EnumMap<>(TransferReason.class);
    private State state = State.SUSPECTING;
    private int leaderIndex = ReplicatedLog.NO_NODE;
    private int linkEpoch;
    private long fenceTerm = -1;

    Replica(RaftConfig config, LogStore log, Outbox outbox, FailureDetector detector, long nowNs) {
        this.config = config;
        this.log = log;
        this.outbox = outbox;
        this.detector = detector;
        membership = config.getMembership();
        selfSet = Membership.toSet(config.selfIndex());
        diskMonitor = new DiskMonitor(log, config.timing().getStallTimeoutNs());
        peers = IntStream.range(0, membership.memberCount())
                .filter(member -> member != config.selfIndex())
                .mapToObj(member -> new Peer(member, config.timing().getContactTimeoutNs(), nowNs))
                .toArray(Peer[]::new);
    }

    /** Returns the index of {@code member} in {@link #peers}. */
    int toPeerSlot(int member) {
        return member < config.selfIndex() ? member : member - 1;
    }

    Peer getPeer(int member) {
        return peers[toPeerSlot(member)];
    }

    /** Returns this replica and the members whose Status is recent. */
    @Override
    public int getReachableSet(long nowNs) {
        int heardSet = selfSet;
        for (Peer peer : peers) {
            heardSet |= peer.isReachable(nowNs) ? Membership.toSet(peer.index) : 0;
        }
        return heardSet;
    }

    /** Returns this replica and the members that follow it. */
    int getFollowingSet(long nowNs) {
        int followingSet = selfSet;
        for (Peer peer : peers) {
            followingSet |= peer.isReachable(nowNs) && peer.leaderIndex == config.selfIndex()
                    ? Membership.toSet(peer.index)
                    : 0;
        }
        return followingSet;
    }

    /** Counts the members that this replica reaches both ways. One with a stalled disk stops reading any leader. */
    int countReachedMembers(long nowNs) {
        int memberCount = 0;
        for (Peer peer : peers) {
            memberCount += peer.isReachable(nowNs) && peer.hearsThisReplica && !peer.isDiskStalled ? 1 : 0;
        }
        return memberCount;
    }

    /**
     * A member's Probes may be late, so its round trip is a lower bound. That leaves out what this replica causes itself,
     * and a leader's silence within the timeout.
     */
    long getLatencyNs(MemberView peer, long nowNs) {
        long excusedNs =
                Math.max(latency.majorityDelayNs, peer.getIndex() == leaderIndex ? detector.getTimeoutNs() : 0);
        return Math.max(peer.getLatency().getTotalNs(), peer.getRoundTripNs(nowNs) - excusedNs);
    }

    /** Returns how long a round of votes is expected to take. */
    long getVoteDelayNs() {
        return Math.min(latency.majorityDelayNs, config.timing().getBaseTimeoutNs());
    }

    /** Returns the members of {@link #getReachableSet} whose disks have stalled. */
    int getStalledSet(long nowNs) {
        int stalledSet = diskMonitor.isStalled() ? selfSet : 0;
        for (Peer peer : peers) {
            stalledSet |= peer.isReachable(nowNs) && peer.isDiskStalled ? Membership.toSet(peer.index) : 0;
        }
        return stalledSet;
    }

    /** Tells whether a restarted member needs entries that this replica has dropped, and so downloads a snapshot. */
    boolean isPeerDownloading(long nowNs) {
        for (Peer peer : peers) {
            if (peer.isRecovering && peer.isReachable(nowNs) && peer.last.getIndex() < log.getBaseIndex()) {
                return true;
            }
        }
        return false;
    }

    void recordTransfer(TransferReason reason) {
        transferCounts.put(reason, getTransferCount(reason) + 1);
        changeListener.accept(new LeaderChange(getTerm() + 1, reason.getDescription(), null));
    }

    long getTransferCount(TransferReason reason) {
        return transferCounts.getOrDefault(reason, 0L);
    }

    State getState() {
        return state;
    }

    boolean isLeading() {
        return state == State.LEADING;
    }

    @Override
    public int getLeaderIndex() {
        return leaderIndex;
    }

    /**
     * Returns how many member links have opened. Each may come from a process that has forgotten its votes and
     * acknowledgements and now relies on this replica's status, so those must not form a majority with later ones from here.
     */
    int getLinkEpoch() {
        return linkEpoch;
    }

    void advanceLinkEpoch() {
        linkEpoch++;
    }

    @Override
    public long getTerm() {
        return log.getHardState().term();
    }

    @Override
    public LogPosition getLastPosition() {
        return lastPosition.set(log.getLastTerm(), log.getLastIndex());
    }

    /** Adopts {@code term} if it is higher. Returns whether it is the current term afterwards. */
    boolean observeTerm(long term, long nowNs) {
        if (term > getTerm()) {
            log.advanceTerm(term);
            detector.startElectionTimer(getVoteDelayNs(), nowNs);
            changeState(State.WAITING, ReplicatedLog.NO_NODE, "a member has a higher term");
        }
        return term == getTerm();
    }

    /** Adopts a term that a fence began. It has no election whose outcome would be worth a timeout. */
    @Override
    public void observeFence(long term) {
        if (term > getTerm()) {
            log.advanceTerm(term);
        } else if (term < getTerm() || state != State.WAITING) {
            return;
        }
        fenceTerm = term;
        suspectLeader("its term is fenced");
    }

    boolean isFenceTerm() {
        return fenceTerm == getTerm();
    }

    void suspectLeader(String reason) {
        changeState(State.SUSPECTING, ReplicatedLog.NO_NODE, reason);
    }

    void changeState(State newState, int newLeaderIndex, String reason) {
        if (state == State.LEADING) {
            LOG.info("matcher-{} stops leading: {}", config.selfIndex(), reason);
        } else if (LOG.isDebugEnabled()) {
            LOG.debug("matcher-{} is {} in term {}: {}", config.selfIndex(), newState, getTerm(), reason);
        }
        state = newState;
        leaderIndex = newLeaderIndex;
    }

    @Override
    public int getIndex() {
        return config.selfIndex();
    }

    @Override
    public Membership getMembership() {
        return config.getCurrentMembership();
    }

    @Override
    public LogStore getLog() {
        return log;
    }

    @Override
    public PeerStatus[] getPeers() {
        return peers;
    }

    @Override
    public int getClientCount() {
        return clientCount;
    }

    @Override
    public long getAbsenceTimeoutNs() {
        return config.timing().getAbsenceTimeoutNs();
    }
}
