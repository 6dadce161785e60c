package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.Flag;

/**
 * Keeps the copies in a session's stream within its scope. A drop copy that holds copies cannot narrow or move its scope. It
 * can only be retired, by clearing {@code drop_copy}, which discards them. Both rules start with cluster version 4. From
 * version 6, a session that moves to another firm discards its delivered reports likewise.
 */
public final class DropCopyScopes {
    /** The session's last report index when it became a drop copy. */
    private static final int LAST_OWN_INDEX = 0;

    private static final int COLUMN_COUNT = 1;

    // No resend has the reports after a range's first index, through its second. The audit trail keeps those that were
    // sent.
    private static final int DISCARDED_START_INDEX = 0;
    private static final int DISCARDED_END_INDEX = 1;
    private static final int RANGE_SIZE = 2;

    private final LongTable rows;

    /** One range for each retirement or move of a session. Their ends rise. */
    private final LongListPool discardedRanges;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final ReportStreams streams;

    public DropCopyScopes(StateMemory memory, SessionDirectory directory, SessionTable table, ReportStreams streams) {
        this.rows = new LongTable(memory, "drop-copies.own-reports", COLUMN_COUNT);
        this.discardedRanges = new LongListPool(memory, "drop-copies.discarded");
        this.directory = directory;
        this.table = table;
        this.streams = streams;
    }

    /** Checks the new {@code definition} of an existing session, whose firm is {@code firm}. */
    public DefinitionConflict findConflict(int sessionId, DefineSessionDecoder definition, String firm) {
        if (leavesReportsBehind(sessionId, definition, firm)
                && (mayStillNumberReports(sessionId)
                        || table.getWaivableReportIndex(sessionId) < getLastOwnIndex(sessionId))) {
            return DefinitionConflict.FIRM_WITH_REPORTS;
        }
        if (!hasCopies(sessionId)) {
            return DefinitionConflict.NONE;
        }
        if (definition.dropCopy() == Flag.TRUE) {
            boolean coversCopies = definition.venueWide() == Flag.TRUE
                    || (!directory.getVenueDropCopies().containsInt(sessionId)
                            && directory.findFirmId(firm) == directory.getFirmId(sessionId));
            return coversCopies ? DefinitionConflict.NONE : DefinitionConflict.SCOPE_WITH_COPIES;
        }
        if (mayStillNumberReports(sessionId)) {
            return DefinitionConflict.DROP_COPY_LOGGED_ON;
        }
        return table.getWaivableReportIndex(sessionId) < rows.getValue(sessionId, LAST_OWN_INDEX)
                ? DefinitionConflict.DROP_COPY_WITH_OWN_REPORTS
                : DefinitionConflict.NONE;
    }

    /** Must precede the directory's update with a {@code definition} that has no conflict. */
    public void prepareRedefinition(int sessionId, DefineSessionDecoder definition, String firm) {
        long lastReportIndex = streams.getLastReportIndex(sessionId);
        boolean discardsAll = leavesReportsBehind(sessionId, definition, firm);
        if (discardsAll || (definition.dropCopy() != Flag.TRUE && hasCopies(sessionId))) {
            if (table.getEpoch(sessionId) > 0) {
                // A gateway that crashed may have sent these reports, so their numbers stay used.
                table.rows.takeSeqNums(
                        sessionId, table.getNextOutboundSeqNum(sessionId) - table.getNextSeqNum(sessionId));
            }
            table.waiveReports(sessionId, lastReportIndex);
            discardedRanges.appendElement(sessionId, discardsAll ? 0 : rows.getValue(sessionId, LAST_OWN_INDEX));
            discardedRanges.appendElement(sessionId, lastReportIndex);
        }
        if (definition.dropCopy() == Flag.TRUE && !directory.isDropCopy(sessionId) && isActive()) {
            rows.setValue(sessionId, LAST_OWN_INDEX, lastReportIndex);
        }
    }

    /** {@code reportIndex} is 0 for a local message. */
    public boolean isDiscarded(int sessionId, long reportIndex) {
        for (long index = discardedRanges.getEndIndex(sessionId) - RANGE_SIZE; index >= 0; index -= RANGE_SIZE) {
            if (reportIndex > discardedRanges.getElement(sessionId, index + DISCARDED_START_INDEX)) {
                return reportIndex <= discardedRanges.getElement(sessionId, index + DISCARDED_END_INDEX);
            }
        }
        return false;
    }

    /** A drop copy that keeps its copies either covers them in its new scope, or has a conflict. */
    private boolean leavesReportsBehind(int sessionId, DefineSessionDecoder definition, String firm) {
        return table.version.isAtLeast(ClusterVersion.V6)
                && directory.findFirmId(firm) != directory.getFirmId(sessionId)
                && streams.countReports(sessionId) > 0
                && !(definition.dropCopy() == Flag.TRUE && hasCopies(sessionId));
    }

    private long getLastOwnIndex(int sessionId) {
        return hasCopies(sessionId) ? rows.getValue(sessionId, LAST_OWN_INDEX) : streams.getLastReportIndex(sessionId);
    }

    private boolean hasCopies(int sessionId) {
        return isActive()
                && directory.isDropCopy(sessionId)
                && streams.countReports(sessionId) > 0
                && streams.getLastReportIndex(sessionId) > rows.getValue(sessionId, LAST_OWN_INDEX);
    }

    /** The records of an untrusted session's gateway are lost, and its next Logon skips their numbers. */
    private boolean mayStillNumberReports(int sessionId) {
        return table.isLoggedOn(sessionId)
                || table.provisionalLogons.isProvisional(sessionId)
                || (table.mayHaveUncommittedRecords(sessionId) && !table.rows.isUntrusted(sessionId));
    }

    private boolean isActive() {
        return table.version.isAtLeast(ClusterVersion.V4);
    }
}
