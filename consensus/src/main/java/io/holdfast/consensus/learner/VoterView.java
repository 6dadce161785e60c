package io.holdfast.consensus.learner;

/** What a voter tells learners about itself. */
public interface VoterView {
    long NO_LEADER = -1;
    int LEADER_RANK = 2;

    /** Returns the last entry of this log that only a forced recovery can lose. */
    long getConfirmableIndex();

    /** Returns the leader's {@link #getConfirmableIndex}, or {@link #NO_LEADER}. */
    long getLeaderConfirmableIndex();

    /**
     * Returns the latest time of this voter's monotonic clock at which the leader's index was at most {@link
     * #getLeaderConfirmableIndex}: usually in the future on the leader, and {@link LearnerLog#NEVER} if it is unknown.
     */
    long getLeaderConfirmableAsOfNs();

    /** Returns how much work for a learner would delay orders here: 2 on the leader, 1 on its successor, else 0. */
    int getSourceRank();
}
