package io.holdfast.engine.matching;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** A token bucket for each session. It runs on log time, so every replica computes the same credit. */
final class WorkCredits {
    /** The time at which the session's bucket is full again. */
    private final LongTable refillTimes;

    private final long refillIntervalNs;

    /** A session regains one unit of work per {@code refillIntervalNs}. */
    WorkCredits(StateMemory memory, String name, long refillIntervalNs) {
        this.refillTimes = new LongTable(memory, name, 1);
        this.refillIntervalNs = refillIntervalNs;
    }

    /** Returns how many units of a bucket of size {@code capacity} remain, which is negative after an overdraft. */
    long getCredit(int sessionId, long capacity, long timestampNs) {
        return capacity - Math.ceilDiv(Math.max(0, refillTimes.getValue(sessionId, 0) - timestampNs), refillIntervalNs);
    }

    void chargeWork(int sessionId, long unitCount, long timestampNs) {
        long startNs = Math.max(refillTimes.getValue(sessionId, 0), timestampNs);
        refillTimes.setValue(sessionId, 0, startNs + unitCount * refillIntervalNs);
    }
}
