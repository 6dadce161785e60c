package io.holdfast.matcher.channel;

import io.holdfast.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * What the consensus loop publishes every few milliseconds, and at once when the leader changes.
 *
 * @param sampleTimeNs the monotonic time of the sample
 * @param applyBacklogNs for how long a leader's oldest committed entry has waited for the engine, extended by the commands that
 *     it does not propose meanwhile
 * @param headroomPercent the part of about the last second in which the engine had no entry to apply
 * @param stallReason why the replica has a role but does none of its work, or null
 */
public record LogStatus(
        long sampleTimeNs,
        int leaderIndex,
        long commitIndex,
        long appliedIndex,
        long durableIndex,
        long applyBacklogNs,
        int headroomPercent,
        long agreedTimeNs,
        long clockSkewNs,
        int healthySet,
        boolean isSuccessor,
        @Nullable String damage,
        @Nullable String waitReason,
        @Nullable String stallReason) {
    static final LogStatus INITIAL = new LogStatus(
            0,
            ReplicatedLog.NO_NODE,
            0,
            0,
            0,
            0,
            0,
            ReplicatedLog.NO_TIME,
            0,
            0,
            /* isSuccessor= */ false,
            null,
            null,
            null);

    public static LogStatus sampleLog(
            ReplicatedLog log, long applyBacklogNs, int headroomPercent, @Nullable String stallReason, long nowNs) {
        return new LogStatus(
                nowNs,
                log.getLeaderIndex(),
                log.getCommitIndex(),
                log.getAppliedIndex(),
                log.getDurableIndex(),
                applyBacklogNs,
                headroomPercent,
                log.getAgreedTimeNs(),
                log.getClockSkewNs(),
                log.getHealthySet(),
                log.isSuccessor(),
                log.getDamage(),
                log.findWaitReason(),
                stallReason);
    }
}
