package io.holdfast.matcher.log;

import io.holdfast.consensus.ReplicatedLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds a replica that has a role in the cluster but does none of its work. */
final class StallDetector {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicatedLog log;
    private long sampledCommitIndex;
    private long sampleTimeNs;
    private boolean isEngineBehind;
    private long leaderKnownNs;
    private @Nullable String stallReason;

    StallDetector(ReplicatedLog log, long nowNs) {
        this.log = log;
        leaderKnownNs = nowNs;
    }

    /** Returns null while the replica makes progress. */
    @Nullable
    String getStallReason() {
        return stallReason;
    }

    void pollLog(long nowNs) {
        boolean isSampleLate = nowNs - sampleTimeNs > TIMEOUT_NS;
        isEngineBehind |= isSampleLate;
        if (log.getAppliedIndex() >= sampledCommitIndex) {
            isEngineBehind = isSampleLate;
            sampledCommitIndex = log.getCommitIndex();
            sampleTimeNs = nowNs;
        }
        if (log.getLeaderIndex() != ReplicatedLog.NO_NODE) {
            leaderKnownNs = nowNs;
        }
        if (log.getWriteAgeNs() > TIMEOUT_NS) {
            stallReason = "a log write has taken over 1 s";
        } else if (isEngineBehind) {
            stallReason = "matching is over 1 s behind the log";
        } else if (nowNs - leaderKnownNs > TIMEOUT_NS) {
            stallReason = "no leader for over 1 s";
        } else {
            stallReason = null;
        }
    }
}
