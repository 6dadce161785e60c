package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import java.util.function.LongConsumer;

/**
 * Measures the leader's silence against a timeout that lies just above the usual jitter. Time during which this
 * replica's own event loop was late does not count as silence. See journal/decisions/failure-detector.md.
 */
final class FailureDetector {
    private static final double JITTER_MARGIN = 1.5;
    private static final int MAX_ELECTION_DOUBLINGS = 7;

    private final RaftConfig.Timing timing;
    private final LongConsumer gapListener;
    private final GapQuantile gaps;
    private LeaderLoad leaderLoad = LeaderLoad.IDLE;
    private long heartbeatIntervalNs;
    private long sharedJitterNs;
    private long expectedTickNs;
    private long silenceStartNs;
    private int electionCount;
    private long voteDelayNs;
    private int suspectedIndex = ReplicatedLog.NO_NODE;
    private long suspectedSilenceStartNs;
    private long stalledNs;
    private long resumeEndNs = Long.MIN_VALUE;

    FailureDetector(RaftConfig.Timing timing, long nowNs, LongConsumer gapListener) {
        this.timing = timing;
        this.gapListener = gapListener;
        gaps = new GapQuantile(nowNs);
        heartbeatIntervalNs = timing.getHeartbeatIntervalNs(LeaderLoad.IDLE);
        expectedTickNs = nowNs;
        silenceStartNs = nowNs;
    }

    long getTimeoutNs() {
        long minTimeoutNs = RaftConfig.Timing.HEARTBEATS_PER_TIMEOUT * heartbeatIntervalNs;
        return Math.clamp((long) (JITTER_MARGIN * (double) sharedJitterNs), minTimeoutNs, timing.maxTimeoutNs());
    }

    long getOwnJitterNs() {
        return gaps.getQuantileNs();
    }

    void setSharedJitterNs(long jitterNs) {
        sharedJitterNs = jitterNs;
    }

    /** Returns the time on a clock that stands still while this replica's event loop is late. */
    long getRunningTimeNs(long nowNs) {
        return nowNs - stalledNs;
    }

    /** Tells whether a pause of this replica has ended so recently that its measurements still contain it. */
    boolean isResuming(long nowNs) {
        return nowNs < resumeEndNs;
    }

    long getSilenceNs(long nowNs) {
        return nowNs - silenceStartNs;
    }

    long getDeadlineNs() {
        return silenceStartNs + ((getTimeoutNs() + voteDelayNs) << electionCount);
    }

    /** Returns the time by which {@link #advanceTime} must run again, for a stall to be told from sleep. */
    long getNextTickNs() {
        return expectedTickNs;
    }

    /** Accounts for the time since the last call. It precedes every other call that takes {@code nowNs}. */
    void advanceTime(long nowNs) {
        long latenessNs = nowNs - expectedTickNs;
        if (latenessNs > heartbeatIntervalNs) {
            silenceStartNs += latenessNs;
            suspectedSilenceStartNs += latenessNs;
            stalledNs += latenessNs;
        }
        if (latenessNs > timing.getContactTimeoutNs()) {
            resumeEndNs = nowNs + timing.getContactTimeoutNs();
        }
        expectedTickNs = nowNs + heartbeatIntervalNs * 3 / 2;
        gaps.advanceTime(nowNs);
    }

    /** Restarts the timer for a leader that this replica did not follow until now. */
    void onLeaderFound(long nowNs) {
        electionCount = 0;
        voteDelayNs = 0;
        silenceStartNs = nowNs;
    }

    void onHeartbeat(long nowNs) {
        recordGap(getSilenceNs(nowNs));
        silenceStartNs = nowNs;
    }

    /** A busier leader promises its next message sooner. */
    void setLeaderLoad(LeaderLoad load) {
        leaderLoad = load;
        heartbeatIntervalNs = timing.getHeartbeatIntervalNs(load);
    }

    LeaderLoad getLeaderLoad() {
        return leaderLoad;
    }

    long getHeartbeatIntervalNs() {
        return heartbeatIntervalNs;
    }

    boolean isLeaderBusy() {
        return leaderLoad != LeaderLoad.IDLE;
    }

    /** Allows an election twice the time of the one before, so that slow disks cannot prevent every one. */
    void startElectionTimer(long expectedVoteDelayNs, long nowNs) {
        electionCount = Math.min(electionCount + 1, MAX_ELECTION_DOUBLINGS);
        voteDelayNs = expectedVoteDelayNs;
        silenceStartNs = nowNs;
    }

    void restartTimer(long nowNs) {
        silenceStartNs = nowNs;
    }

    void suspectLeader(int leaderIndex) {
        suspectedIndex = leaderIndex;
        suspectedSilenceStartNs = silenceStartNs;
    }

    /** A message from the suspected leader ends the gap that caused the suspicion. */
    void onMessage(int member, long nowNs) {
        if (member == suspectedIndex) {
            suspectedIndex = ReplicatedLog.NO_NODE;
            recordGap(nowNs - suspectedSilenceStartNs);
        }
    }

    private void recordGap(long gapNs) {
        gapListener.accept(gapNs);
        // A longer gap is a fault. An idle leader's is reduced to what a busy one's would have been.
        if (gapNs < timing.getContactTimeoutNs()) {
            gaps.recordGap(gapNs - (heartbeatIntervalNs - timing.getHeartbeatIntervalNs(LeaderLoad.HIGH)));
        }
    }
}
