package io.holdfast.matcher.budget;

import io.holdfast.engine.budget.StorageQuota;
import java.util.function.LongSupplier;

/**
 * Turns the used fraction of the budget into a quota. A session may hold at most four times what is still free, so the
 * heaviest one is restricted first and always leaves room for the others. See journal/storage-budgets.md.
 */
final class QuotaPolicy {
    /** From here on every session is restricted. */
    static final double FULL_FRACTION = 0.9;

    /** From here on the gateways log out sessions that send more than cancels. */
    static final double EXHAUSTED_FRACTION = 0.95;

    private static final int SESSION_TO_FREE_RATIO = 4;

    /** From here on a session is restricted if it holds all reports. */
    static final double FIRST_RESTRICTION_FRACTION =
            FULL_FRACTION * SESSION_TO_FREE_RATIO / (SESSION_TO_FREE_RATIO + 1);

    /** A quota is kept until it is off by this fraction of itself, so that few commands enter the log. */
    private static final int TOLERANCE_DIVISOR = 16;

    private QuotaPolicy() {}

    static long computeQuota(double usedFraction, LongSupplier totalReportCount) {
        if (usedFraction < FIRST_RESTRICTION_FRACTION) {
            return StorageQuota.UNLIMITED;
        }
        if (usedFraction >= FULL_FRACTION) {
            return 0;
        }
        double maxShare = SESSION_TO_FREE_RATIO * (FULL_FRACTION - usedFraction) / usedFraction;
        return Math.max(1, (long) (maxShare * totalReportCount.getAsLong()));
    }

    static boolean isChangeDue(long committedQuota, long quota) {
        return Math.abs(committedQuota - quota) > Math.min(committedQuota, quota) / TOLERANCE_DIVISOR;
    }
}
