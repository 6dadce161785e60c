package io.holdfast.engine.matching;

import io.holdfast.engine.matching.bulk.WorkCredits;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.memory.StateMemory;

/**
 * Bounds the refills of icebergs that one firm's incoming orders trade through. Any other trade completes one of its orders or is the last
 * of its taker, so the storage reserve covers it. See journal/decisions/refill-credits.md.
 */
final class RefillCredits {
    static final int BURST_REFILL_COUNT = 10_000;
    static final long REFILL_INTERVAL_NS = 100_000;

    private final WorkCredits credits;
    private final MatchingRules rules;

    RefillCredits(StateMemory memory, MatchingRules rules) {
        this.credits = new WorkCredits(memory, "matching.refillCredits", REFILL_INTERVAL_NS, rules);
        this.rules = rules;
    }

    /** Returns false, and charges nothing, if the firm has no credit. */
    boolean tryChargeRefill(int firmId, long timestampNs) {
        if (!rules.limitsRefillRate()) {
            return true;
        }
        boolean hasCredit = credits.getCredit(firmId, BURST_REFILL_COUNT, timestampNs) > 0;
        if (hasCredit) {
            credits.chargeWork(firmId, 1, timestampNs);
        }
        return hasCredit;
    }
}
