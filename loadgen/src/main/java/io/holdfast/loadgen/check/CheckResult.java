package io.holdfast.loadgen.check;

import java.util.List;
import java.util.Map;

/**
 * The checker's verdict.
 *
 * @param examples the first few violations of each kind
 * @param allSessionsRecorded false if the record covers a part of the venue, so that a trade may show one side only
 */
public record CheckResult(
        Map<ViolationKind, Long> violationCounts,
        List<Violation> examples,
        Map<Counter, Long> counts,
        boolean allSessionsRecorded) {
    public boolean hasViolations() {
        return !violationCounts.isEmpty();
    }

    public long getCount(Counter counter) {
        return counts.getOrDefault(counter, 0L);
    }

    /** Returns how many requests had no outcome, plus how many accepted orders the venue forgot. */
    public long getLostCount() {
        return getViolationCount(ViolationKind.REQUEST_LOST) + getViolationCount(ViolationKind.ORDER_LOST);
    }

    /** Returns how many requests executed twice, plus how many ExecIDs were used twice. */
    public long getDuplicatedCount() {
        return getViolationCount(ViolationKind.DUPLICATE_OUTCOME) + getViolationCount(ViolationKind.DUPLICATE_EXEC_ID);
    }

    private long getViolationCount(ViolationKind kind) {
        return violationCounts.getOrDefault(kind, 0L);
    }
}
