package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.CLOSED;
import static io.holdfast.engine.session.SessionColumns.COLUMN_COUNT;
import static io.holdfast.engine.session.SessionColumns.CONNECTION;
import static io.holdfast.engine.session.SessionColumns.DELIVERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.EPOCH;
import static io.holdfast.engine.session.SessionColumns.IS_FROZEN;
import static io.holdfast.engine.session.SessionColumns.IS_HANDOVER_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_JOURNAL_REPLAYED;
import static io.holdfast.engine.session.SessionColumns.IS_REPLY_PRESET;
import static io.holdfast.engine.session.SessionColumns.IS_RESET_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_UNTRUSTED;
import static io.holdfast.engine.session.SessionColumns.LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.NEXT_INBOUND_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NEXT_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NUMBERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.OPEN;
import static io.holdfast.engine.session.SessionColumns.OWNER_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.POSS_RESEND_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REFUSED_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_OUTCOME;
import static io.holdfast.engine.session.SessionColumns.REFUSED_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.REPLY_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REPLY_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.WAS_DELIVERY_UNCERTAIN;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;

/** The numbering rows and their read-only views. {@link SessionNumbering} changes them. */
public final class SessionTable {
    /** Exceeds a week of Heartbeats, so only skipped or reclaimed numbers form such a gap. */
    private static final long MIN_SKIPPED_COUNT = 1_000_000;

    final LongTable rows;

    /** One cell: every later Logon gets a higher epoch. */
    final LongTable epochFloor;

    /** By session: the Logouts of refused Logons that took numbers ahead of a reset or a skipped lease. */
    final LongTable logoutCounts;

    final ProvisionalLogons provisionalLogons;
    final HandoverRequests handoverRequests;
    final BrokerClocks brokerClocks;
    final OutagePhases outagePhases;
    final EarlyLogoutCounts earlyLogoutCounts;
    final OutOfSequenceLogouts outOfSequenceLogouts;
    final FailedLogons failedLogons;

    /** By orphaned session: its first report index after its gateway's restart, or 0 if that preceded cluster version 4. */
    final LongTable restartReportIndexes;

    final ActiveVersion version;

    /** By client: whether it has committed nothing since its ClientLost. */
    private final LongTable lostClients;

    private final SequenceRuns runs;
    private final SessionDirectory directory;
    private final ReportStreams streams;
    private final IntPredicate hasUnreportedExpiries;
    private final SessionStateEncoder encoder = new SessionStateEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    public SessionTable(
            StateMemory memory,
            SessionDirectory directory,
            ReportStreams streams,
            SequenceRuns runs,
            IntPredicate hasUnreportedExpiries) {
        this.hasUnreportedExpiries = hasUnreportedExpiries;
        this.version = new ActiveVersion(memory);
        this.rows = new LongTable(memory, "sessions", COLUMN_COUNT);
        this.epochFloor = new LongTable(memory, "sessions.epoch-floor", 1);
        this.directory = directory;
        this.streams = streams;
        this.runs = runs;
        this.logoutCounts = new LongTable(memory, "sessions.logout-counts", 1);
        this.lostClients = new LongTable(memory, "sessions.lost-clients", 1);
        this.provisionalLogons = new ProvisionalLogons(memory, rows);
        this.handoverRequests = new HandoverRequests(memory);
        this.brokerClocks = new BrokerClocks(memory, rows);
        this.outagePhases = new OutagePhases(memory);
        this.earlyLogoutCounts = new EarlyLogoutCounts(memory);
        this.failedLogons = new FailedLogons(memory, rows);
        this.restartReportIndexes = new LongTable(memory, "sessions.restart-report-indexes", 1);
        this.outOfSequenceLogouts = new OutOfSequenceLogouts(memory);
    }

    public void setClientLost(int clientId, boolean isLost) {
        if (lostClients.getFlag(clientId, 0) != isLost && version.isAtLeast(ClusterVersion.V4)) {
            lostClients.setFlag(clientId, 0, isLost);
        }
    }

    /** Tells whether the runs still have the numbering from before the current epoch's reset. */
    public boolean isResetDeferred(int sessionId) {
        return provisionalLogons.isResetDeferred(sessionId);
    }

    /** Returns 0 for a session that is unknown or has never logged on. */
    public int getEpoch(int sessionId) {
        return directory.hasSession(sessionId) ? (int) rows.getValue(sessionId, EPOCH) : 0;
    }

    /** Returns the number after the committed frontier. */
    public long getNextSeqNum(int sessionId) {
        return rows.getValue(sessionId, NEXT_SEQ_NUM);
    }

    /**
     * Returns the number at which a resend ends that has reached {@code endSeqNum}. A final gap fill passes all skipped
     * numbers, for which a broker that asks in chunks would need thousands of round trips.
     */
    public long extendResendEnd(int sessionId, long endSeqNum) {
        long gapEndSeqNum =
                Math.min(runs.findNextStoredSeqNum(sessionId, endSeqNum - 1), rows.getValue(sessionId, REPLY_SEQ_NUM));
        return gapEndSeqNum - endSeqNum >= MIN_SKIPPED_COUNT ? gapEndSeqNum : endSeqNum;
    }

    public boolean isLoggedOn(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) == OPEN;
    }

    public void prefetchRows(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        rows.prefetchRows(sessionIds, sessionCount, queue);
    }

    public int findConnectedClientId(int sessionId) {
        return isLoggedOn(sessionId) ? getOwnerClientId(sessionId) : SessionListener.NO_CLIENT;
    }

    public SessionSummary getSummary(int sessionId, long sequenceLease) {
        return new SessionSummary(
                sessionId,
                directory.getSenderCompId(sessionId),
                directory.getFirm(sessionId),
                isLoggedOn(sessionId),
                getOwnerClientId(sessionId),
                getEpoch(sessionId),
                rows.getValue(sessionId, NEXT_INBOUND_SEQ_NUM),
                getNextOutboundSeqNum(sessionId) + countSkippedNumbers(sessionId, sequenceLease),
                streams.getLastReportIndex(sessionId),
                getDeliveredReportIndex(sessionId));
    }

    /** Writes the fixed part of the SessionState for {@code clientId} and returns its length. */
    public int encodeState(int sessionId, int clientId, MutableDirectBuffer buffer, int offset) {
        int length = Messages.HEADER_LENGTH + SessionStateEncoder.BLOCK_LENGTH;
        buffer.setMemory(offset, length, (byte) 0);
        encoder.wrapAndApplyHeader(buffer, offset, headerEncoder)
                .sessionId(sessionId)
                .ownerClientId(SessionListener.NO_CLIENT);
        if (directory.hasSession(sessionId)) {

            encoder.sessionEpoch(getEpoch(sessionId))
                    .ownerClientId(getOwnerClientId(sessionId))
                    .logoutRequired(Messages.toFlag(isLogoutRequired(sessionId)))
                    .replySeqNum(rows.getValue(sessionId, REPLY_SEQ_NUM))
                    .replyReportIndex(rows.getValue(sessionId, REPLY_REPORT_INDEX))
                    .lastReportIndex(streams.getLastReportIndex(sessionId))
                    .possResendReportIndex(rows.getValue(sessionId, POSS_RESEND_REPORT_INDEX))
                    .deliveredReportIndex(getDeliveredReportIndex(sessionId))
                    .deliveryUncertain(Messages.toFlag(rows.getFlag(sessionId, WAS_DELIVERY_UNCERTAIN)))
                    .handoverRequired(Messages.toFlag(isHandoverRequired(sessionId)))
                    .expiriesPending(
                            Messages.toFlag(rows.getFlag(sessionId, IS_RESET_DUE) && areExpiriesPending(sessionId)))
                    .mayHaveHeldRequests(Messages.toFlag(mayHaveHeldRequests(sessionId)))
                    .nextOutboundSeqNum(getNextOutboundSeqNum(sessionId))
                    .wasMoving(Messages.toFlag(rows.getFlag(sessionId, SessionColumns.WAS_MOVING)))
                    .nextInboundSeqNum(rows.getValue(sessionId, NEXT_INBOUND_SEQ_NUM));
            encoder.provisional(Messages.toFlag(provisionalLogons.isProvisional(sessionId)))
                    .resetRevocable(Messages.toFlag(provisionalLogons.isResetRevocable(sessionId)))
                    .epochFloor(version.isAtLeast(ClusterVersion.V4) ? (int) epochFloor.getValue(0, 0) : 0);
            handoverRequests.encodeRequest(sessionId, encoder);
            encodeUndeliveredMessages(sessionId);
            encodeLatestAttempt(sessionId, clientId);
        }
        return length;
    }

    int getSessionCount() {
        return directory.getSessionCount();
    }

    int getOwnerClientId(int sessionId) {
        return (int) rows.getValue(sessionId, OWNER_CLIENT_ID);
    }

    /** Tells whether the session is logged on at a gateway that is not lost. */
    public boolean isServed(int sessionId) {
        return isLoggedOn(sessionId) && !lostClients.getFlag(getOwnerClientId(sessionId), 0);
    }

    /** Returns the runs that a deferred reset has yet to number. */
    UndeliveredRuns findRunsToRenumber(int sessionId) {
        return isResetDeferred(sessionId)
                ? runs.findUndeliveredRuns(sessionId, getDeliveredReportIndex(sessionId))
                : UndeliveredRuns.NONE;
    }

    long getDeliveredReportIndex(int sessionId) {
        return rows.getValue(sessionId, DELIVERED_REPORT_INDEX);
    }

    /** Makes a session that has never logged on start after {@code reportIndex}. */
    void waiveReports(int sessionId, long reportIndex) {
        rows.raiseValue(sessionId, NUMBERED_REPORT_INDEX, reportIndex);
        rows.raiseValue(sessionId, DELIVERED_REPORT_INDEX, reportIndex);
    }

    long countUnnumberedReports(int sessionId) {
        return streams.getLastReportIndex(sessionId) - rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
    }

    public long getNumberedReportIndex(int sessionId) {
        return rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
    }

    /** Counts the messages that are not yet numbered. */
    long getNextOutboundSeqNum(int sessionId) {
        return getNextSeqNum(sessionId)
                + findRunsToRenumber(sessionId).localMessageCount()
                + (rows.getFlag(sessionId, IS_REPLY_PRESET) ? 0 : countUnnumberedReports(sessionId));
    }

    /** Tells whether the Logout of a refused Logon at another gateway was numbered above the lease. */
    boolean hasLogoutAboveLease(int sessionId) {
        return logoutCounts.getFlag(sessionId, 0)
                && !rows.getFlag(sessionId, IS_REPLY_PRESET)
                && !rows.getFlag(sessionId, IS_RESET_DUE);
    }

    /** Counts the numbers that the next Logon without a reset skips at any gateway. */
    private long countSkippedNumbers(int sessionId, long sequenceLease) {
        boolean skipsLease = !isLoggedOn(sessionId)
                && !rows.getFlag(sessionId, IS_REPLY_PRESET)
                && (rows.getFlag(sessionId, IS_UNTRUSTED) || hasLogoutAboveLease(sessionId));
        return skipsLease ? sequenceLease + logoutCounts.getValue(sessionId, 0) : 0;
    }

    boolean mayHaveUncommittedRecords(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) != CLOSED && !rows.getFlag(sessionId, IS_JOURNAL_REPLAYED);
    }

    boolean hasReplayedIntactJournal(int sessionId) {
        return rows.getFlag(sessionId, IS_JOURNAL_REPLAYED) && !rows.getFlag(sessionId, IS_UNTRUSTED);
    }

    /** Tells whether some node may have an uncommitted held request of the session's last connection. */
    boolean mayHaveHeldRequests(int sessionId) {
        boolean hasLostJournal = rows.getValue(sessionId, CONNECTION) != CLOSED
                && (rows.getFlag(sessionId, IS_UNTRUSTED) || outagePhases.mayJournalBeIncomplete(sessionId));
        return version.isAtLeast(ClusterVersion.V3) && (hasLostJournal || mayHaveUncommittedRecords(sessionId));
    }

    /** Tells whether the owner must end the connection. */
    public boolean isLogoutRequired(int sessionId) {
        return isLoggedOn(sessionId)
                && (rows.getFlag(sessionId, IS_RESET_DUE)
                        || rows.getFlag(sessionId, IS_FROZEN)
                        || isHandoverRequired(sessionId));
    }

    public boolean isHandoverRequired(int sessionId) {
        return rows.getFlag(sessionId, IS_HANDOVER_DUE) && mayHaveUncommittedRecords(sessionId);
    }

    /** A Logon that waits only for the number of its Logout does not count. */
    public boolean isLogonWaiting(int sessionId) {
        return rows.getFlag(sessionId, IS_HANDOVER_DUE) && !handoverRequests.isRefused(sessionId);
    }

    /** A drop copy gets the expiries of its whole firm, or of the venue. */
    private boolean areExpiriesPending(int sessionId) {
        if (!directory.isDropCopy(sessionId)) {
            return hasUnreportedExpiries.test(sessionId);
        }
        boolean isVenueWide =
                directory.hasVenueDropCopy() && directory.getVenueDropCopies().containsInt(sessionId);
        return IntStream.range(0, directory.getSessionCount())
                .filter(otherId -> isVenueWide || directory.getFirmId(otherId) == directory.getFirmId(sessionId))
                .anyMatch(hasUnreportedExpiries);
    }

    private void encodeUndeliveredMessages(int sessionId) {
        UndeliveredRuns renumbered = findRunsToRenumber(sessionId);
        long firstSeqNum = isResetDeferred(sessionId) ? Long.MAX_VALUE : runs.findFirstUndeliveredSeqNum(sessionId);
        encoder.firstUndeliveredSeqNum(Math.min(firstSeqNum, rows.getValue(sessionId, REPLY_SEQ_NUM)))
                .renumberedCount(renumbered.reportCount() + renumbered.localMessageCount())
                .renumberedReportCount(renumbered.reportCount());
    }

    private void encodeLatestAttempt(int sessionId, int clientId) {
        if (rows.getFlag(sessionId, REFUSED_OUTCOME) && rows.getValue(sessionId, REFUSED_CLIENT_ID) == clientId) {
            encoder.logonId(rows.getValue(sessionId, REFUSED_LOGON_ID))
                    .replySeqNum(rows.getValue(sessionId, REFUSED_SEQ_NUM))
                    .logonOutcome(LogonOutcome.get((short) rows.getValue(sessionId, REFUSED_OUTCOME)));
        } else if (getEpoch(sessionId) > 0 && getOwnerClientId(sessionId) == clientId) {
            encoder.logonId(rows.getValue(sessionId, LOGON_ID)).logonOutcome(LogonOutcome.ACCEPTED);
        }
    }
}
