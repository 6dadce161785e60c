package io.holdfast.matcher.channel;

import io.holdfast.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * What the consensus loop publishes every few milliseconds, and at once when the leader changes.
 *
 * @param sampleTimeNs the monotonic time of the sample
 * @param stallReason why the replica has a role but does none of its work, or null
 */
public record LogStatus(
        long sampleTimeNs,
        int leaderIndex,
        long commitIndex,
        long appliedIndex,
        long durableIndex,
        long agreedTimeNs,
        long clockSkewNs,
        int healthySet,
        boolean isSuccessor,
        @Nullable String damage,
        @Nullable String waitReason,
        @Nullable String stallReason) {
    static final LogStatus INITIAL = new LogStatus(
            0, ReplicatedLog.NO_NODE, 0, 0, 0, ReplicatedLog.NO_TIME, 0, 0, /* isSuccessor= */ false, null, null, null);

    public static LogStatus sampleLog(ReplicatedLog log, @Nullable String stallReason, long nowNs) {
        return new LogStatus(
                nowNs,
                log.getLeaderIndex(),
                log.getCommitIndex(),
                log.getAppliedIndex(),
                log.getDurableIndex(),
                log.getAgreedTimeNs(),
                log.getClockSkewNs(),
                log.getHealthySet(),
                log.isSuccessor(),
                log.getDamage(),
                log.findWaitReason(),
                stallReason);
    }
}
