package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;

/** The report index of each session's last trade cancel, after which an order no longer shows that it has changed. From cluster version 6. */
public final class LastTradeCancels {
    private final LongTable reportIndexes;
    private final ActiveVersion version;

    public LastTradeCancels(StateMemory memory) {
        reportIndexes = new LongTable(memory, "sessions.last-trade-cancels", 1);
        version = new ActiveVersion(memory);
    }

    public void onTradeCancel(int sessionId, long reportIndex) {
        if (version.isAtLeast(ClusterVersion.V6)) {
            reportIndexes.setValue(sessionId, 0, reportIndex);
        }
    }

    /** Returns 0 if the session has had none. */
    public long getReportIndex(int sessionId) {
        return reportIndexes.getValue(sessionId, 0);
    }
}
