package io.holdfast.consensus.raft;

import io.holdfast.consensus.storage.HardState;
import io.holdfast.consensus.storage.LogStore;

/** Checks a replica's state in every iteration, before any entry is applied. A violation stops the node. */
final class ConsensusInvariants {
    private final LogStore log;
    private final int selfIndex;
    private HardState previous;
    private long commitIndex;
    private long leaderLastIndex;

    ConsensusInvariants(LogStore log, int selfIndex) {
        this.log = log;
        this.selfIndex = selfIndex;
        previous = log.getHardState();
    }

    /** Throws {@link IllegalStateException} if the state, or its change since the last call, is impossible in Raft. */
    void checkState(boolean isLeading, long appliedIndex) {
        HardState current = log.getHardState();
        boolean isSameTerm = current.term() == previous.term();
        requireInvariant(current.term() >= previous.term(), "the term never decreases");
        requireInvariant(
                !isSameTerm || previous.votedFor() == HardState.NO_VOTE || current.votedFor() == previous.votedFor(),
                "a member votes once in a term");
        requireInvariant(log.getLastTerm() <= current.term(), "no entry has a higher term than its replica");
        requireInvariant(log.getDurableIndex() <= log.getLastIndex(), "every durable entry is in the log");
        requireInvariant(log.getCommitIndex() <= log.getLastIndex(), "every committed entry is in the log");
        requireInvariant(appliedIndex <= log.getCommitIndex(), "every applied entry is committed");
        requireInvariant(log.getCommitIndex() >= commitIndex || log.isSuspended(), "the commit index never decreases");
        if (isLeading) {
            requireInvariant(current.votedFor() == selfIndex, "a leader has voted for itself");
            requireInvariant(log.getLastTerm() == current.term(), "a leader's log ends in its own term");
            requireInvariant(!isSameTerm || log.getLastIndex() >= leaderLastIndex, "a leader only appends");
        }
        previous = current;
        commitIndex = log.isSuspended() ? 0 : log.getCommitIndex();
        leaderLastIndex = isLeading ? log.getLastIndex() : 0;
    }

    private void requireInvariant(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("consensus invariant violated: " + invariant + " (" + previous + " became "
                    + log.getHardState() + ", commitIndex " + commitIndex + " became " + log.getCommitIndex()
                    + ", durableIndex " + log.getDurableIndex() + ", lastIndex " + log.getLastIndex() + ", lastTerm "
                    + log.getLastTerm() + ")");
        }
    }
}
