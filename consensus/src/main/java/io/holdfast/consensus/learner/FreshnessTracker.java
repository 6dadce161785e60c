package io.holdfast.consensus.learner;

/**
 * Tells how old a learner's state is, by its own clock. A leader's position is dated by the probe that preceded it, not by its arrival:
 * it may have waited in a socket throughout a pause.
 */
final class FreshnessTracker {
    private long confirmableIndex;
    private long targetIndex;
    private long targetNs = LearnerLog.NEVER;
    private long currentAsOfNs = LearnerLog.NEVER;

    long getCurrentAsOfNs() {
        return currentAsOfNs;
    }

    long getConfirmableIndex() {
        return confirmableIndex;
    }

    void onUpdate(long voterConfirmableIndex, long leaderConfirmableIndex, long probeTimeNs) {
        confirmableIndex = Math.max(confirmableIndex, Math.max(voterConfirmableIndex, leaderConfirmableIndex));
        if (leaderConfirmableIndex > 0 && probeTimeNs > currentAsOfNs && targetNs == LearnerLog.NEVER) {
            targetIndex = confirmableIndex;
            targetNs = probeTimeNs;
        }
    }

    /** Returns whether the state has become more recent. {@code appliedIndex} is 0 without a state. */
    boolean onApplied(long appliedIndex) {
        if (appliedIndex == 0 || appliedIndex > confirmableIndex) {
            // A voter's snapshot may include committed entries that are not yet confirmable.
            currentAsOfNs = LearnerLog.NEVER;
            return false;
        }
        if (targetNs == LearnerLog.NEVER || appliedIndex < targetIndex) {
            return false;
        }
        currentAsOfNs = targetNs;
        targetNs = LearnerLog.NEVER;
        return true;
    }
}
