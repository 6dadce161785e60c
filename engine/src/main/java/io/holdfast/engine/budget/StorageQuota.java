package io.holdfast.engine.budget;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.ReportStreams;

/** How many retained reports a session may have before its new orders are refused. A SetStorageQuota changes it. */
public final class StorageQuota {
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** The distance from UNLIMITED, so that a region of zeros means no quota. */
    private final LongTable reduction;

    private final ReportStreams streams;

    public StorageQuota(StateMemory memory, ReportStreams streams) {
        this.reduction = new LongTable(memory, "budget.quota", 1);
        this.streams = streams;
    }

    public long getMaxReportCount() {
        return UNLIMITED - reduction.getValue(0, 0);
    }

    /** Only a committed command may call it. */
    public void setMaxReportCount(long maxReportCount) {
        reduction.setValue(0, 0, UNLIMITED - Math.max(0, maxReportCount));
    }

    /** Each request causes at least one report, so this measures the memory and the disk that a session takes. */
    public long countRetainedReports(int sessionId) {
        return streams.getLastReportIndex(sessionId) + 1 - streams.getFirstReportIndex(sessionId);
    }

    public boolean isRestricted(int sessionId) {
        long maxReportCount = getMaxReportCount();
        return maxReportCount != UNLIMITED && countRetainedReports(sessionId) >= maxReportCount;
    }
}
