package io.holdfast.engine.matching.bulk;

import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.platform.TokenBucket;

/** A token bucket for each session. It runs on log time, so every replica computes the same credit. */
public final class WorkCredits {
    /** The time at which the session's bucket is full again. */
    private final LongTable refillTimes;

    /** The time of the session's last charge, which shows whether the log time has stepped back since. */
    private final LongTable chargeTimes;

    private final MatchingRules rules;

    /** Holds the row in use. Its capacity is 0, so its overdraft is what the session has used. */
    private final TokenBucket bucket;

    /** A session regains one unit of work per {@code refillIntervalNs}. */
    public WorkCredits(StateMemory memory, String name, long refillIntervalNs, MatchingRules rules) {
        this.rules = rules;
        this.chargeTimes = new LongTable(memory, name + ".chargeTimes", 1);
        this.refillTimes = new LongTable(memory, name, 1);
        this.bucket = new TokenBucket(1_000_000_000L / refillIntervalNs, 0);
    }

    /** Returns how many units of a bucket of size {@code capacity} remain, which is negative after an overdraft. */
    public long getCredit(int sessionId, long capacity, long timestampNs) {
        loadBucket(sessionId, timestampNs);
        return capacity + bucket.countTokens(timestampNs);
    }

    /** Is cheaper than {@link #getCredit}, and false only for a full bucket. */
    public boolean mayLackCredit(int sessionId, long timestampNs) {
        return refillTimes.getValue(sessionId, 0) > timestampNs;
    }

    public void chargeWork(int sessionId, long unitCount, long timestampNs) {
        loadBucket(sessionId, timestampNs);
        bucket.takeTokens(unitCount, timestampNs);
        refillTimes.setValue(sessionId, 0, bucket.getEmptyNs());
        if (rules.keepsCreditAcrossClockSteps()) {
            chargeTimes.setValue(sessionId, 0, timestampNs);
        }
    }

    private void loadBucket(int sessionId, long timestampNs) {
        long backwardStepNs = Math.max(0, chargeTimes.getValue(sessionId, 0) - timestampNs);
        bucket.setEmptyNs(refillTimes.getValue(sessionId, 0) - backwardStepNs);
    }
}
