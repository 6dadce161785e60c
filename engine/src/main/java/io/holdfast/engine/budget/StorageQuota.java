package io.holdfast.engine.budget;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.IntToLongFunction;

/** How many retained reports a session may have before its new orders are refused. A SetStorageQuota changes it. */
public final class StorageQuota {
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** The distance from UNLIMITED, so that a region of zeros means no quota. */
    private final LongTable reduction;

    private final IntToLongFunction retainedReportCounts;

    public StorageQuota(StateMemory memory, IntToLongFunction retainedReportCounts) {
        this.reduction = new LongTable(memory, "budget.quota", 1);
        this.retainedReportCounts = retainedReportCounts;
    }

    public long getMaxReportCount() {
        return UNLIMITED - reduction.getValue(0, 0);
    }

    /** Only a committed command may call it. */
    public void setMaxReportCount(long maxReportCount) {
        reduction.setValue(0, 0, UNLIMITED - Math.max(0, maxReportCount));
    }

    public boolean isRestricted(int sessionId) {
        long maxReportCount = getMaxReportCount();
        return maxReportCount != UNLIMITED && retainedReportCounts.applyAsLong(sessionId) >= maxReportCount;
    }
}
