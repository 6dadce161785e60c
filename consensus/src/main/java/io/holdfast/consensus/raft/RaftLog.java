package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.Transport;
import org.agrona.DirectBuffer;

/** Constructor and method signatures only: the protocol follows in the next commit. */
@SuppressWarnings("all")
public final class RaftLog implements ReplicatedLog {
    /** Reads the log's files and dials the members with a lower index. The first state machine call is in doWork. */
    public RaftLog(RaftConfig config, Environment environment, Transport transport, StateMachine stateMachine) {}

    public long getFailureTimeoutNs() {
        return 0;
    }

    @Override
    public boolean propose(DirectBuffer buffer, int offset, int length) {
        return false;
    }

    @Override
    public Role getRole() {
        return Role.RECOVERING;
    }

    @Override
    public long getTerm() {
        return 0;
    }

    @Override
    public int getLeaderIndex() {
        return NO_NODE;
    }

    @Override
    public long getCommitIndex() {
        return 0;
    }

    @Override
    public long getAppliedIndex() {
        return 0;
    }

    @Override
    public boolean transferLeadership(int targetIndex) {
        return false;
    }

    @Override
    public void setReachableClientCount(int clientCount) {}

    @Override
    public void onClientWitness(int clientIndex, long term, long index) {}

    @Override
    public void forceRecovery() {}

    @Override
    public void requestSnapshot() {}

    @Override
    public int doWork(long nowNs) {
        return 0;
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {}
}
