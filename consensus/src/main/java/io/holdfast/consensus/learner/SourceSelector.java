package io.holdfast.consensus.learner;

import io.holdfast.consensus.ReplicatedLog;
import java.util.Arrays;

/** Chooses the voter from which a learner reads: one that keeps up, and if possible neither the leader nor its successor. */
final class SourceSelector {
    private static final long REVIEW_INTERVAL_NS = 100_000_000;
    private static final long MIN_PROGRESS_TIMEOUT_NS = 250_000_000;
    private static final long MAX_PROGRESS_TIMEOUT_NS = 4_000_000_000L;
    /** A source is slow if the learner's lag has grown over this time. */
    private static final long TRIAL_NS = 2_000_000_000L;

    // A voter's cost includes the remaining time of its penalty. A slow learner makes every source seem slow, and so
    // must not
    // end up at the leader.
    private static final long SLOW_PENALTY_NS = 10_000_000_000L;
    private static final long LEADER_COST = SLOW_PENALTY_NS + 2;
    private static final long SNAPSHOT_COST = LEADER_COST + SLOW_PENALTY_NS + 1;
    private static final long STALL_PENALTY_NS = 4 * SLOW_PENALTY_NS;

    private static final long UNKNOWN = -1;

    /** A voter's latest update on its current link. */
    private static final class Voter {
        long confirmableIndex = UNKNOWN;
        long baseIndex;
        int rank;
        long penaltyEndNs = Long.MIN_VALUE;
    }

    private final Voter[] voters;
    private final int learnerId;
    private int source = ReplicatedLog.NO_NODE;
    private long reviewDueNs = Long.MIN_VALUE;
    /** The highest confirmable index at the previous review. A voter that has not reached it lags, or is dead. */
    private long requiredIndex;

    private long trialEndNs;
    private long trialStartLag;
    private long progressNs;
    /** It grows on a link so slow that no source meets it. */
    private long progressTimeoutNs = MIN_PROGRESS_TIMEOUT_NS;

    SourceSelector(int voterCount, int learnerId) {
        this.learnerId = learnerId;
        voters = new Voter[voterCount];
        Arrays.setAll(voters, _ -> new Voter());
    }

    void onUpdate(int member, long confirmableIndex, long baseIndex, int rank) {
        voters[member].confirmableIndex = confirmableIndex;
        voters[member].baseIndex = baseIndex;
        voters[member].rank = rank;
    }

    void onEntriesReceived(long nowNs) {
        progressTimeoutNs = Math.clamp(
                2 * (nowNs - progressNs),
                Math.max(MIN_PROGRESS_TIMEOUT_NS, progressTimeoutNs * 7 / 8),
                MAX_PROGRESS_TIMEOUT_NS);
        progressNs = nowNs;
    }

    void onLinkReset(int member) {
        voters[member].confirmableIndex = UNKNOWN;
    }

    long findHighestConfirmableIndex() {
        long highestIndex = UNKNOWN;
        for (Voter voter : voters) {
            highestIndex = Math.max(highestIndex, voter.confirmableIndex);
        }
        return highestIndex;
    }

    /** Tells whether the log of {@code member} reaches back to a log that ends at {@code lastIndex}. */
    boolean canSendEntries(int member, long lastIndex) {
        return voters[member].baseIndex <= lastIndex;
    }

    private boolean isLagging(int member) {
        return voters[member].confirmableIndex < requiredIndex;
    }

    /** Returns the source for a log that ends at {@code lastIndex}, or NO_NODE. It may have only a snapshot to offer. */
    int selectSource(long lastIndex, long nowNs) {
        boolean isLost = source == ReplicatedLog.NO_NODE || voters[source].confirmableIndex == UNKNOWN;
        if (isLost || lastIndex >= voters[source].confirmableIndex || !canSendEntries(source, lastIndex)) {
            progressNs = nowNs;
            startTrial(lastIndex, nowNs);
        }
        if (!isLost && nowNs < reviewDueNs) {
            return source;
        }
        reviewDueNs = nowNs + REVIEW_INTERVAL_NS;
        if (nowNs - progressNs >= progressTimeoutNs) {
            voters[source].penaltyEndNs = nowNs + STALL_PENALTY_NS;
            progressTimeoutNs = Math.min(2 * progressTimeoutNs, MAX_PROGRESS_TIMEOUT_NS);
            progressNs = nowNs;
            startTrial(lastIndex, nowNs);
        } else if (nowNs >= trialEndNs) {
            if (findHighestConfirmableIndex() - lastIndex > trialStartLag) {
                voters[source].penaltyEndNs = nowNs + SLOW_PENALTY_NS;
                progressNs = nowNs;
            }
            startTrial(lastIndex, nowNs);
        }
        // The updates of a source that is still sending wait behind its entries, so it only seems to lag.
        if (progressNs == nowNs) {
            requiredIndex = Math.clamp(findHighestConfirmableIndex(), 0, requiredIndex);
            source = findBestVoter(lastIndex, nowNs);
        }
        requiredIndex = Math.max(0, findHighestConfirmableIndex());
        return source;
    }

    private void startTrial(long lastIndex, long nowNs) {
        trialEndNs = nowNs + TRIAL_NS;
        trialStartLag = findHighestConfirmableIndex() - lastIndex;
    }

    /** The current source wins a tie. Otherwise the learners start their search at different voters. */
    private int findBestVoter(long lastIndex, long nowNs) {
        int firstMember = source == ReplicatedLog.NO_NODE ? learnerId : source;
        int best = ReplicatedLog.NO_NODE;
        long bestCost = Long.MAX_VALUE;
        for (int offset = 0; offset < voters.length; offset++) {
            int member = (firstMember + offset) % voters.length;
            Voter voter = voters[member];
            long cost = (voter.rank == VoterView.LEADER_RANK ? LEADER_COST : voter.rank)
                    + (canSendEntries(member, lastIndex) ? 0 : SNAPSHOT_COST)
                    + (nowNs < voter.penaltyEndNs ? voter.penaltyEndNs - nowNs : 0);
            if (!isLagging(member) && cost < bestCost) {
                best = member;
                bestCost = cost;
            }
        }
        return best;
    }
}
