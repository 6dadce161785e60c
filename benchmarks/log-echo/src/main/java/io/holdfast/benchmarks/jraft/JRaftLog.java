package io.holdfast.benchmarks.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.Transport;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A JRaft node as a {@link ReplicatedLog}. An entry is the leader's timestamp followed by the proposed bytes. */
public final class JRaftLog implements ReplicatedLog {
    private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 256;
    private static final int MAX_EVENTS_PER_STEP = 64;

    private final UnsafeBuffer entryView = new UnsafeBuffer();

    /** Runs the calls that block on JRaft's node lock or on a connection. */
    private final Executor blockingExecutor = Executors.newSingleThreadExecutor();

    private final Environment environment;
    private final StateMachine stateMachine;
    private final List<PeerId> peers;
    private final int selfIndex;
    private final EventQueue events;
    private final NodeImpl node;
    private final HeartbeatDetector detector;
    private Role role = Role.RECOVERING;
    private boolean restored;
    private long term;
    private int leaderIndex = NO_NODE;
    private long appliedIndex;
    private long lastTimestampNs;
    private int uncommittedEntryCount;

    /** JRaft calls {@code wakeUpEventLoop} from its own threads. */
    public JRaftLog(
            RaftConfig config,
            Environment environment,
            Transport transport,
            StateMachine stateMachine,
            Path directory,
            Runnable wakeUpEventLoop) {
        this.environment = environment;
        this.stateMachine = stateMachine;
        selfIndex = config.selfIndex();
        peers = config.matcherAddresses().stream().map(JRaftNodes::toPeerId).toList();
        events = new EventQueue(peers.get(selfIndex), wakeUpEventLoop);
        node = JRaftNodes.startNode(peers, peers.get(selfIndex), directory, events);
        detector = new HeartbeatDetector(selfIndex, peers.size(), node::getLastLogIndex);
        for (int index = 0; index < selfIndex; index++) {
            transport.dial(NodeId.ofMatcher(index), config.matcherAddresses().get(index), this);
        }
        stateMachine.loadSnapshot(List.of(), check -> restored = check instanceof SnapshotCheck.Intact);
    }

    @Override
    public boolean propose(DirectBuffer buffer, int offset, int length) {
        if (role != Role.LEADER || uncommittedEntryCount >= MAX_UNCOMMITTED_ENTRY_COUNT) {
            return false;
        }
        lastTimestampNs = Math.max(lastTimestampNs, environment.getClock().getEpochNanos());
        byte[] entry = new byte[Long.BYTES + length];
        entryView.wrap(entry);
        entryView.putLong(0, lastTimestampNs);
        entryView.putBytes(Long.BYTES, buffer, offset, length);
        node.apply(new Task(ByteBuffer.wrap(entry), null, term));
        uncommittedEntryCount++;
        return true;
    }

    @Override
    public int doWork(long nowNs) {
        int eventCount = 0;
        while (restored && eventCount < MAX_EVENTS_PER_STEP && handleNextEvent()) {
            events.removeEvent();
            eventCount++;
        }
        if (detector.pollElection(role, term, nowNs)) {
            long silentTerm = detector.getHeartbeatTerm();
            blockingExecutor.execute(() -> startElection(silentTerm));
        }
        environment.requestWakeUp(detector.getNextSendNs());
        return eventCount;
    }

    @Override
    public Role getRole() {
        return role;
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public int getLeaderIndex() {
        return leaderIndex;
    }

    @Override
    public long getCommitIndex() {
        return node.getLastCommittedIndex();
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public boolean transferLeadership(int targetIndex) {
        return node.transferLeadershipTo(targetIndex == NO_NODE ? PeerId.ANY_PEER : peers.get(targetIndex))
                .isOk();
    }

    /** JRaft's elections do not depend on clients. */
    @Override
    public void setReachableClientCount(int clientCount) {}

    /** JRaft has no recovery gate. */
    @Override
    public void onClientWitness(
            int clientIndex, long witnessedTerm, long witnessedIndex, long fenceTerm, boolean isRegistered) {}

    @Override
    public String findWaitReason() {
        throw new UnsupportedOperationException("JRaftLog has no recovery gate");
    }

    @Override
    public long getCommitTerm() {
        throw new UnsupportedOperationException("JRaft does not expose the terms of its entries");
    }

    @Override
    public long getLastIndex() {
        throw new UnsupportedOperationException("JRaft assigns indexes on another thread");
    }

    @Override
    public long getDurableIndex() {
        throw new UnsupportedOperationException("JRaft does not expose its writes");
    }

    @Override
    public long getWriteAgeNs() {
        throw new UnsupportedOperationException("JRaft does not expose its writes");
    }

    @Override
    public long getAgreedTimeNs() {
        throw new UnsupportedOperationException("JRaftLog compares no clocks");
    }

    @Override
    public long getClockSkewNs() {
        throw new UnsupportedOperationException("JRaftLog compares no clocks");
    }

    @Override
    public void forceRecovery(int reachedSet) {
        throw new UnsupportedOperationException("JRaftLog has no recovery gate");
    }

    @Override
    public void requestSnapshot() {
        throw new UnsupportedOperationException("JRaftLog takes no snapshots");
    }

    /** Connects JRaft's RPC now, because in an election it would connect while it holds its node lock. */
    @Override
    public void onLinkOpened(Link link) {
        int peerIndex = link.getPeer().index();
        detector.setLink(peerIndex, link);
        blockingExecutor.execute(
                () -> node.getRpcService().connect(peers.get(peerIndex).getEndpoint()));
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        detector.onMessage(
                link.getPeer().index(), buffer, offset, environment.getClock().getNanoTime());
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        detector.setLink(link.getPeer().index(), null);
    }

    private boolean handleNextEvent() {
        return switch (events.peekEvent()) {
            case null -> false;
            case EventQueue.EntryCommitted entry -> applyEntry(entry);
            case EventQueue.LeaderChanged change -> changeLeader(peers.indexOf(change.leader()), change.term());
            case EventQueue.LeaderLost _ -> changeLeader(NO_NODE, term);
        };
    }

    private boolean applyEntry(EventQueue.EntryCommitted entry) {
        entryView.wrap(entry.data(), 0, entry.data().remaining());
        long timestampNs = entryView.getLong(0);
        int length = entryView.capacity() - Long.BYTES;
        if (!stateMachine.applyEntry(entry.index(), entry.term(), timestampNs, entryView, Long.BYTES, length)) {
            return false;
        }
        appliedIndex = entry.index();
        lastTimestampNs = Math.max(lastTimestampNs, timestampNs);
        uncommittedEntryCount = Math.max(0, uncommittedEntryCount - 1);
        return true;
    }

    private boolean changeLeader(int newLeaderIndex, long newTerm) {
        leaderIndex = newLeaderIndex;
        term = newTerm;
        role = newLeaderIndex == selfIndex ? Role.LEADER : Role.FOLLOWER;
        uncommittedEntryCount = 0;
        stateMachine.onRoleChanged(role, term);
        return true;
    }

    /** A TimeoutNow request skips the pre-vote, which the other followers would refuse during the leader's lease. */
    private void startElection(long silentTerm) {
        String self = peers.get(selfIndex).toString();
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(self)
                .setPeerId(self)
                .setTerm(silentTerm)
                .build();
        node.handleTimeoutNowRequest(request, new RpcRequestClosure(null) {
            // The request is local, so nobody waits for the response.
            @Override
            public void sendResponse(Message response) {}
        });
    }
}
