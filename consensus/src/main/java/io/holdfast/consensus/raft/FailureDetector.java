package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import java.util.function.LongConsumer;

/**
 * Measures the leader's silence against a timeout that follows the observed jitter. Time during which this replica's
 * own event loop was late does not count as silence. See journal/failure-detector.md.
 */
final class FailureDetector {
    private static final double JITTER_MARGIN = 2;
    private static final double JITTER_HALF_LIFE_NS = 5e9;
    private static final double BACKOFF_FACTOR = 1.5;
    private static final double BACKOFF_HALF_LIFE_NS = 300e9;
    private static final long DECAY_INTERVAL_NS = 100_000_000;

    /** A silence of more timeouts than this is a fault and says nothing about jitter. */
    private static final int MAX_JITTER_TIMEOUTS = 4;

    private static final int MAX_ELECTION_DOUBLINGS = 7;

    private final RaftConfig.Timing timing;
    private final LongConsumer gapListener;
    private double jitterTimeoutNs;
    private double backoffTimeoutNs;
    private long lastDecayNs;
    private long expectedTickNs;
    private long silenceStartNs;
    private int electionCount;
    private int suspectedIndex = ReplicatedLog.NO_NODE;
    private long suspectedTerm;
    private long suspectedSilenceStartNs;
    private long stalledNs;

    FailureDetector(RaftConfig.Timing timing, long nowNs, LongConsumer gapListener) {
        this.timing = timing;
        this.gapListener = gapListener;
        lastDecayNs = nowNs;
        expectedTickNs = nowNs;
        silenceStartNs = nowNs;
    }

    long getTimeoutNs() {
        return Math.clamp(
                (long) Math.max(jitterTimeoutNs, backoffTimeoutNs), timing.minTimeoutNs(), timing.maxTimeoutNs());
    }

    /** Returns the total time that this replica's event loop was late. */
    long getStalledNs() {
        return stalledNs;
    }

    long getSilenceNs(long nowNs) {
        return nowNs - silenceStartNs;
    }

    long getDeadlineNs() {
        return silenceStartNs + (getTimeoutNs() << electionCount);
    }

    /** Returns the time by which {@link #advanceTime} must run again, for a stall to be told from sleep. */
    long getNextTickNs() {
        return expectedTickNs;
    }

    /** Accounts for the time since the last call. It precedes every other call that takes {@code nowNs}. */
    void advanceTime(long nowNs) {
        long latenessNs = nowNs - expectedTickNs;
        if (latenessNs > timing.heartbeatIntervalNs()) {
            silenceStartNs += latenessNs;
            suspectedSilenceStartNs += latenessNs;
            stalledNs += latenessNs;
        }
        expectedTickNs = nowNs + timing.heartbeatIntervalNs() * 3 / 2;
        if (nowNs - lastDecayNs >= DECAY_INTERVAL_NS) {
            double elapsedNs = (double) (nowNs - lastDecayNs);
            jitterTimeoutNs *= StrictMath.pow(0.5, elapsedNs / JITTER_HALF_LIFE_NS);
            backoffTimeoutNs *= StrictMath.pow(0.5, elapsedNs / BACKOFF_HALF_LIFE_NS);
            lastDecayNs = nowNs;
        }
    }

    /** Restarts the timer for a leader that this replica did not follow until now. */
    void onLeaderFound(long nowNs) {
        electionCount = 0;
        silenceStartNs = nowNs;
    }

    void onHeartbeat(long nowNs) {
        recordGap(getSilenceNs(nowNs));
        silenceStartNs = nowNs;
    }

    /** Allows an election twice the time of the one before, so that slow disks cannot prevent every one. */
    void startElectionTimer(long nowNs) {
        electionCount = Math.min(electionCount + 1, MAX_ELECTION_DOUBLINGS);
        silenceStartNs = nowNs;
    }

    void restartTimer(long nowNs) {
        silenceStartNs = nowNs;
    }

    void suspectLeader(int leaderIndex, long term) {
        suspectedIndex = leaderIndex;
        suspectedTerm = term;
        suspectedSilenceStartNs = silenceStartNs;
    }

    /** A prompt message from the suspected leader shows a false alarm, which cost an election if the term has moved. */
    void onMessage(int member, long currentTerm, long nowNs) {
        if (member != suspectedIndex) {
            return;
        }
        suspectedIndex = ReplicatedLog.NO_NODE;
        if (recordGap(nowNs - suspectedSilenceStartNs) && currentTerm > suspectedTerm) {
            // Not from the jitter's timeout: one slow start-up would then lengthen every failover for twenty minutes.
            backoffTimeoutNs =
                    Math.min(BACKOFF_FACTOR * Math.max(backoffTimeoutNs, (double) timing.minTimeoutNs()), (double)
                            timing.maxTimeoutNs());
        }
    }

    private boolean recordGap(long gapNs) {
        gapListener.accept(gapNs);
        if (gapNs > MAX_JITTER_TIMEOUTS * getTimeoutNs()) {
            return false;
        }
        jitterTimeoutNs = Math.max(jitterTimeoutNs, JITTER_MARGIN * (double) gapNs);
        return true;
    }
}
