package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;

/** Joins {@link SessionRows} with the sessions' other tables, and answers the questions that span them. */
public final class SessionTable {
    /** Exceeds a week of Heartbeats, so only skipped or reclaimed numbers form such a gap. */
    private static final long MIN_SKIPPED_COUNT = 1_000_000;

    final SessionRows rows;

    /** One cell: every later Logon gets a higher epoch. */
    final LongTable epochFloor;

    final ProvisionalLogons provisionalLogons;
    final HandoverRequests handoverRequests;
    final BrokerClocks brokerClocks;
    final OutagePhases outagePhases;
    final Confirmations confirmations;
    final KeptRuns keptRuns;
    final LogonHistory logonHistory;
    final LegacyRefusals legacyRefusals;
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
        this.rows = new SessionRows(memory);
        this.epochFloor = new LongTable(memory, "sessions.epoch-floor", 1);
        this.directory = directory;
        this.streams = streams;
        this.runs = runs;
        this.lostClients = new LongTable(memory, "sessions.lost-clients", 1);
        this.provisionalLogons = new ProvisionalLogons(memory, rows);
        this.handoverRequests = new HandoverRequests(memory);
        this.brokerClocks = new BrokerClocks(memory, rows);
        this.outagePhases = new OutagePhases(memory);
        this.confirmations = new Confirmations(memory, rows, runs, streams);
        this.keptRuns = new KeptRuns(memory);
        this.logonHistory = new LogonHistory(memory);
        this.legacyRefusals = new LegacyRefusals(memory, directory, rows);
    }

    public LegacyRefusals getLegacyRefusals() {
        return legacyRefusals;
    }

    /**
     * Called when {@link LogonRules} come into force. On a session with a scheduled reset, delivery has always needed a confirmation,
     * and purged reports cannot be repeated.
     */
    public void startConfirmations(IntPredicate hasPurgedReports) {
        IntStream.range(0, directory.getSessionCount())
                .filter(sessionId -> !directory.resetsAtEndOfDay(sessionId) && !hasPurgedReports.test(sessionId))
                .forEach(confirmations::trackEarlierDelivery);
    }

    /** Tells whether {@link LogonRules} are in force, under which the unconfirmed messages repeat after a refused Logon. */
    boolean repeatsAfterRefusal() {
        return version.isAtLeast(ClusterVersion.V5);
    }

    /** Every Logon before cluster version 4 is a {@link LogonStep#SINGLE}. */
    LogonStep getLogonStep(LogonDecoder logon) {
        return version.isAtLeast(ClusterVersion.V4) && logon.step() != LogonStep.NULL_VAL
                ? logon.step()
                : LogonStep.SINGLE;
    }

    public void setClientLost(int clientId, boolean isLost) {
        if (lostClients.getFlag(clientId, 0) != isLost && version.isAtLeast(ClusterVersion.V4)) {
            lostClients.setFlag(clientId, 0, isLost);
        }
    }

    /** Before cluster version 6, a reset and a close also waive messages that were only written. */
    boolean waivesOnlyConfirmed() {
        return version.isAtLeast(ClusterVersion.V6);
    }

    /** Tells whether the runs still have the numbering from before the current epoch's reset. */
    public boolean isResetDeferred(int sessionId) {
        return provisionalLogons.isResetDeferred(sessionId);
    }

    /** Returns 0 for a session that is unknown or has never logged on. */
    public int getEpoch(int sessionId) {
        return directory.hasSession(sessionId) ? rows.getEpoch(sessionId) : 0;
    }

    /** Returns the number after the committed frontier. */
    public long getNextSeqNum(int sessionId) {
        return rows.getNextSeqNum(sessionId);
    }

    /**
     * Returns the number at which a resend ends that has reached {@code endSeqNum}. A final gap fill passes all skipped
     * numbers, for which a broker that asks in chunks would need thousands of round trips.
     */
    public long extendResendEnd(int sessionId, long endSeqNum) {
        long gapEndSeqNum =
                Math.min(runs.findNextStoredSeqNum(sessionId, endSeqNum - 1), rows.getReplySeqNum(sessionId));
        return gapEndSeqNum - endSeqNum >= MIN_SKIPPED_COUNT ? gapEndSeqNum : endSeqNum;
    }

    public boolean isLoggedOn(int sessionId) {
        return rows.isOpen(sessionId);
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
                rows.getNextInboundSeqNum(sessionId),
                estimateReplySeqNum(sessionId, sequenceLease),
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
                    .lastReportIndex(streams.getLastReportIndex(sessionId))
                    .possResendReportIndex(rows.getPossResendReportIndex(sessionId))
                    .deliveredReportIndex(getDeliveredReportIndex(sessionId))
                    .handoverRequired(Messages.toFlag(isHandoverRequired(sessionId)))
                    .expiriesPending(Messages.toFlag(rows.isResetDue(sessionId) && areExpiriesPending(sessionId)))
                    .mayHaveHeldRequests(Messages.toFlag(mayHaveHeldRequests(sessionId)))
                    .nextOutboundSeqNum(getNextOutboundSeqNum(sessionId))
                    .nextInboundSeqNum(rows.getNextInboundSeqNum(sessionId));
            encoder.provisional(Messages.toFlag(provisionalLogons.isProvisional(sessionId)))
                    .resetRevocable(Messages.toFlag(provisionalLogons.isResetRevocable(sessionId)))
                    .resetLogonSeqNum(logonHistory.getResetLogonSeqNum(sessionId))
                    .epochFloor(version.isAtLeast(ClusterVersion.V4) ? (int) epochFloor.getValue(0, 0) : 0);
            handoverRequests.encodeRequest(sessionId, encoder);
            if (!isResetDeferred(sessionId)) {
                confirmations.encodeRepeatedRange(sessionId, encoder);
            }
            encodeUndeliveredMessages(sessionId);
            rows.encodeLogon(sessionId, clientId, encoder);
        }
        return length;
    }

    int getSessionCount() {
        return directory.getSessionCount();
    }

    int getOwnerClientId(int sessionId) {
        return rows.getOwnerClientId(sessionId);
    }

    /** Tells whether the session is logged on at a gateway that is not lost. */
    public boolean isServed(int sessionId) {
        return isLoggedOn(sessionId) && !lostClients.getFlag(getOwnerClientId(sessionId), 0);
    }

    /** Returns the runs that a deferred reset has yet to number. */
    UndeliveredRuns findRunsToRenumber(int sessionId) {
        if (!isResetDeferred(sessionId)) {
            return UndeliveredRuns.NONE;
        }
        return keptRuns.hasRuns(sessionId)
                ? keptRuns.getRuns(sessionId)
                : runs.findUndeliveredRuns(sessionId, getDeliveredReportIndex(sessionId));
    }

    long getDeliveredReportIndex(int sessionId) {
        return rows.getDeliveredReportIndex(sessionId);
    }

    /** Returns the index through which no connection needs the reports any more. */
    long getWaivableReportIndex(int sessionId) {
        return waivesOnlyConfirmed()
                ? confirmations.getFinalReportIndex(sessionId)
                : getDeliveredReportIndex(sessionId);
    }

    /** Makes a session that has never logged on start after {@code reportIndex}. */
    void waiveReports(int sessionId, long reportIndex) {
        rows.waiveReports(sessionId, reportIndex);
        confirmations.waiveReports(sessionId, reportIndex);
    }

    long countUnnumberedReports(int sessionId) {
        return streams.getLastReportIndex(sessionId) - rows.getNumberedReportIndex(sessionId);
    }

    public long getNumberedReportIndex(int sessionId) {
        return rows.getNumberedReportIndex(sessionId);
    }

    /** Counts the messages that are not yet numbered. */
    long getNextOutboundSeqNum(int sessionId) {
        return getNextSeqNum(sessionId)
                + findRunsToRenumber(sessionId).localMessageCount()
                + (rows.isReplyPreset(sessionId) ? 0 : countUnnumberedReports(sessionId));
    }

    /** Returns the first number that the last connection cannot have written, if its records are complete. */
    long getUnwrittenSeqNum(int sessionId) {
        return rows.isDeliveryUncertain(sessionId) ? getNextOutboundSeqNum(sessionId) : getNextSeqNum(sessionId);
    }

    /** Returns the lowest number that the reply to a Logon without a reset can have, at any gateway. */
    private long estimateReplySeqNum(int sessionId, long sequenceLease) {
        if (isLoggedOn(sessionId)) {
            return getNextOutboundSeqNum(sessionId);
        }
        long skippedCount = rows.isUntrusted(sessionId) && !rows.isReplyPreset(sessionId) ? sequenceLease : 0;
        long logoutSeqNum = logonHistory.getLastLogoutSeqNum(sessionId);
        return logoutSeqNum == 0
                ? getNextOutboundSeqNum(sessionId) + skippedCount
                : Math.max(getUnwrittenSeqNum(sessionId) + skippedCount, logoutSeqNum + 1);
    }

    boolean mayHaveUncommittedRecords(int sessionId) {
        return rows.mayHaveUncommittedRecords(sessionId);
    }

    boolean hasReplayedIntactJournal(int sessionId) {
        return rows.isJournalReplayed(sessionId) && !rows.isUntrusted(sessionId);
    }

    /** Tells whether some node may have an uncommitted held request of the session's last connection. */
    boolean mayHaveHeldRequests(int sessionId) {
        boolean hasLostJournal = !rows.isClosed(sessionId)
                && (rows.isUntrusted(sessionId) || outagePhases.mayJournalBeIncomplete(sessionId));
        return version.isAtLeast(ClusterVersion.V3) && (hasLostJournal || mayHaveUncommittedRecords(sessionId));
    }

    /** Tells whether the owner must end the connection. */
    public boolean isLogoutRequired(int sessionId) {
        return isLoggedOn(sessionId)
                && (rows.isResetDue(sessionId) || rows.isFrozen(sessionId) || isHandoverRequired(sessionId));
    }

    public boolean isHandoverRequired(int sessionId) {
        return rows.isHandoverDue(sessionId) && mayHaveUncommittedRecords(sessionId);
    }

    /** A Logon that waits only for the number of its Logout does not count. */
    public boolean isLogonWaiting(int sessionId) {
        return rows.isHandoverDue(sessionId) && !handoverRequests.isRefused(sessionId);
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
        long firstUnconfirmedSeqNum = isResetDeferred(sessionId)
                ? Long.MAX_VALUE
                : runs.findNextStoredSeqNum(sessionId, confirmations.getFinalSeqNum(sessionId) + 1);
        encoder.firstUndeliveredSeqNum(Math.min(firstSeqNum, rows.getReplySeqNum(sessionId)))
                .firstUnconfirmedSeqNum(Math.min(firstUnconfirmedSeqNum, rows.getReplySeqNum(sessionId)))
                .renumberedCount(renumbered.reportCount() + renumbered.localMessageCount())
                .renumberedReportCount(renumbered.reportCount());
    }
}
