package io.holdfast.gateway.logon;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.config.GatewaySettings;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.fix.session.SessionRules;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.InputScheduler;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.session.AcceptedLogon;
import io.holdfast.gateway.session.ActiveSession;
import io.holdfast.gateway.session.LogonGrant;
import io.holdfast.gateway.session.LoopClock;
import io.holdfast.gateway.session.RecordWriter;
import io.holdfast.gateway.session.SessionDirectory;
import io.holdfast.gateway.session.SessionEntry;
import io.holdfast.gateway.session.SessionMove;
import io.holdfast.gateway.session.SessionScheduler;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonResolution;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each connection from accept to a committed Logon. Reconnect, restart, reset, takeover and fail-back all take
 * this one path: the cluster decides how the numbering continues.
 */
public final class LogonService {
    private static final Logger LOG = LoggerFactory.getLogger(LogonService.class);
    private static final long COMMIT_TIMEOUT_NS = 2_000_000_000L;

    /** How long a Logon waits behind others that are being accepted. With its commit, that is a stock engine's logon timeout. */
    private static final long MAX_QUEUE_WAIT_NS = 7_500_000_000L;

    /** How long a second Logon waits for the end of the first connection, which its broker may just have closed. */
    private static final long DUPLICATE_TIMEOUT_NS = 250_000_000L;

    /** How long a Logon waits for a reachable gateway to close the session, before it skips that gateway's lease. */
    private static final long HANDOVER_TIMEOUT_NS = 1_500_000_000L;

    /** A later Logon is accepted, because its broker has had the time to try its other address. */
    private static final long MOVE_REFUSAL_NS = 10_000_000_000L;

    /** Leaves a stopping gateway the time to store its closing records. */
    private static final long MAX_STOP_LOGOUT_WAIT_NS = 1_250_000_000L;

    private static final long SCAN_INTERVAL_NS = 10_000_000L;

    /** Bounds the sessions that one commit starts, and so what a logon storm costs the other sessions. */
    private static final int MAX_LOGONS_IN_FLIGHT = 64;

    private static final int MAX_LOGGED_REFUSALS_PER_SCAN = 4;

    private final LoopClock clock;
    private final ClusterClient client;
    private final HeldRequestPoller heldRequests;
    private final RecordWriter recordWriter;
    private final SessionDirectory directory;
    private final InputScheduler inputScheduler;
    private final GatewayMetrics metrics;
    private final SessionScheduler scheduler;
    private final GatewaySettings settings;
    private final SessionRules rules;
    private final Authenticator authenticator;
    private final SequencedSet<PendingLogon> unauthenticated = new LinkedHashSet<>();
    private final SequencedSet<PendingLogon> authenticated = new LinkedHashSet<>();
    private final Int2ObjectHashMap<PendingLogon> claims = new Int2ObjectHashMap<>();
    private final ArrayDeque<PendingLogon> transmitQueue = new ArrayDeque<>();
    private final Set<SessionEntry> movedEntries = new HashSet<>();
    private final RefusedLogons refusedLogons = new RefusedLogons();
    private final LogoutWriter logoutWriter = new LogoutWriter();
    private final FixMessage logonMessage = new FixMessage();
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[HEADER_LENGTH + LogonEncoder.BLOCK_LENGTH]);
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final long firstLogonId;
    private long lastLogonId;
    private long lastScanNs;
    private long lastAcceptedNs = Long.MIN_VALUE;
    private int inFlightCount;
    private int loggedRefusalCount;

    public LogonService(
            LoopClock clock,
            ClusterClient client,
            HeldRequestPoller heldRequests,
            RecordWriter recordWriter,
            SessionDirectory directory,
            InputScheduler inputScheduler,
            GatewayMetrics metrics,
            GatewaySettings settings,
            RandomGenerator random,
            Function<SessionScheduler.LogonRestarter, SessionScheduler> createScheduler) {
        this.clock = clock;
        this.client = client;
        this.heldRequests = heldRequests;
        this.recordWriter = recordWriter;
        this.directory = directory;
        this.inputScheduler = inputScheduler;
        this.metrics = metrics;
        this.settings = settings;
        scheduler = createScheduler.apply(this::restartLogon);
        rules = new SessionRules(settings.sendingTimeTolerance().toNanos());
        authenticator = new Authenticator(settings.maxFailedLogonsPerMinute());
        firstLogonId = random.nextLong() >>> 2;
        lastLogonId = firstLogonId;
    }

    public SessionScheduler getScheduler() {
        return scheduler;
    }

    public RefusedLogons getRefusedLogons() {
        return refusedLogons;
    }

    public boolean isDraining() {
        return scheduler.getDrain() != null;
    }

    /** Cancels the pending moves, and accepts every session's next Logon. */
    public void endDrain() {
        scheduler.setDrain(null);
        movedEntries.clear();
    }

    /** Logs every session out at once, and refuses the Logons in progress. */
    public void stopSessions(String logoutText) {
        SessionMove drain = scheduler.getDrain();
        scheduler.setDrain(
                new SessionMove(logoutText, drain == null ? 0 : drain.reconnectTimeoutS(), MAX_STOP_LOGOUT_WAIT_NS));
        List.copyOf(authenticated).forEach(pending -> refuseLogon(pending, DisconnectReason.DRAINING));
        scheduler.getMover().logOutAll();
    }

    /**
     * Logs a session out and refuses its next Logon here, which sends an engine that prefers its last address to the other
     * one. Returns false if the session is not logged on here.
     */
    public boolean moveSession(String senderCompId, SessionMove move) {
        SessionEntry entry = directory.findEntry(senderCompId);
        ActiveSession session = entry == null ? null : entry.getActive();
        if (session == null || !session.isConnected()) {
            return false;
        }
        movedEntries.add(entry);
        scheduler.getMover().scheduleMove(session, move);
        return true;
    }

    /** Keeps the brokers' connections, logged on or not, within {@code maxConnectionCount}. */
    public ConnectionHandler acceptConnection(Connection connection, int maxConnectionCount) {
        PendingLogon pending = new PendingLogon(this, connection, inputScheduler);
        pending.deadlineNs = clock.getNowNs() + settings.logonTimeout().toNanos();
        unauthenticated.add(pending);
        int freeCount = maxConnectionCount - scheduler.getConnectedCount() - authenticated.size();
        inputScheduler.getLingeringSockets().limitCount(freeCount - unauthenticated.size());
        // Evicting the oldest keeps idle connections from locking out a broker that logs on at once.
        if (unauthenticated.size() > Math.min(settings.maxPendingLogons(), freeCount)) {
            refuseLogon(unauthenticated.getFirst(), DisconnectReason.TOO_MANY_PENDING_LOGONS);
        }
        return pending.socket;
    }

    /** Submits the Logons that are ready, within the cluster client's window. */
    public void transmitLogons() {
        int blockedCount = 0;
        while (transmitQueue.size() > blockedCount && inFlightCount < MAX_LOGONS_IN_FLIGHT && client.hasWindow()) {
            PendingLogon pending = transmitQueue.remove();
            if (!pending.done
                    && pending.claim != null
                    && client.isSessionBlocked(pending.claim.entry().getSessionId())) {
                transmitQueue.add(pending);
                blockedCount++;
                continue;
            }
            // A connection that waited in the backlog of a paused gateway is usually closed by now.
            pending.socket.onReadable();
            refuseIfRevoked(pending);
            if (!pending.done && pending.claim != null) {
                submitLogon(pending, pending.claim);
            }
        }
    }

    /** Handles the state of a session that has no newer active epoch here. */
    public void onSessionState(SessionEntry entry, SessionStateDecoder state) {
        PendingLogon pending = claims.get(entry.getSessionId());
        if (pending != null) {
            refuseIfRevoked(pending);
        }
        boolean isOwner = state.ownerClientId() == client.getClientId();
        boolean isAccepted = state.logonOutcome() == LogonOutcome.ACCEPTED && isOwner;
        if (pending == null || pending.done || pending.claim == null || pending.logonId != state.logonId()) {
            if (isAccepted && isOwnLogonId(state.logonId()) && entry.claimEpoch(state.sessionEpoch())) {
                recordWriter.closeUnusedEpoch(entry.getSessionId(), LogonGrant.decodeGrant(state));
            }
        } else if (isAccepted && entry.claimEpoch(state.sessionEpoch())) {
            removePending(pending);
            lastAcceptedNs = clock.getNowNs();
            LOG.info(
                    "{} logged on from {}: epoch={} seq_num={} reply_seq_num={} reset={}",
                    entry.getDefinition().senderCompId(),
                    pending.socket.getRemoteHost(),
                    state.sessionEpoch(),
                    pending.claim.request().seqNum(),
                    state.replySeqNum(),
                    pending.claim.request().reset());
            scheduler.startSession(
                    new AcceptedLogon(entry, pending.socket, pending.claim.request(), LogonGrant.decodeGrant(state)));
        } else if (state.logonOutcome() == LogonOutcome.HANDOVER_PENDING
                || state.logonOutcome() == LogonOutcome.REFUSAL_PENDING) {
            continueHandover(pending, state);
        } else if (state.logonOutcome() == LogonOutcome.RESUBMIT) {
            resubmitLogon(pending, LogonStep.OPEN);
        } else if (state.logonOutcome() == LogonOutcome.REFUSED_INVALID) {
            String problem = pending.claim.request().findProblem(state.nextInboundSeqNum(), state.replySeqNum());
            refuseInvalidLogon(pending, pending.claim, problem, state.replySeqNum());
        } else if (state.logonOutcome() == LogonOutcome.REFUSED_RESET_DUE) {
            refuseInvalidLogon(
                    pending, pending.claim, "A scheduled reset is due; log on with MsgSeqNum=1", state.replySeqNum());
        } else {
            refuseLogon(pending, DisconnectReason.REFUSED_BY_CLUSTER);
        }
    }

    public void doWork(long nowNs) {
        if (nowNs - lastScanNs < SCAN_INTERVAL_NS) {
            return;
        }
        lastScanNs = nowNs;
        loggedRefusalCount = 0;
        if (!unauthenticated.isEmpty() || !authenticated.isEmpty()) {
            List.copyOf(unauthenticated).forEach(pending -> continueLogon(pending, nowNs));
            List.copyOf(authenticated).forEach(pending -> continueLogon(pending, nowNs));
        }
    }

    void onLogonReceived(PendingLogon pending, byte[] logon) {
        metrics.logonAttempts.increment();
        startCommitWait(pending);
        pending.unverifiedLogon = logon;
        logonMessage.parse(new UnsafeBuffer(logon), 0, logon.length);
        identifySender(pending, logonMessage);
        continueLogon(pending, pending.receivedNs);
    }

    /** Returns the session that {@code message} names, or null. */
    @Nullable
    SessionEntry identifySender(PendingLogon pending, FixMessage message) {
        SessionEntry entry = directory.findEntry(message.getString(Tags.SENDER_COMP_ID));
        pending.isSessionKnown = entry != null;
        pending.senderCompId = entry == null
                ? RefusalTexts.formatValue(message, Tags.SENDER_COMP_ID)
                : entry.getDefinition().senderCompId();
        return entry;
    }

    void refuseLogon(PendingLogon pending, DisconnectReason reason) {
        if (pending.done) {
            return;
        }
        removePending(pending);
        if (pending.requestNumber != 0) {
            client.abandonRequest(pending.requestNumber);
        }
        if (pending.step == LogonStep.OPEN) {
            // A transmission that a matcher already has may still commit.
            recordWriter.appendResolution(
                    Objects.requireNonNull(pending.claim).entry().getSessionId(),
                    pending.logonId,
                    LogonResolution.ABANDONED);
        }
        metrics.recordDisconnect(reason);
        if (pending.senderCompId != null) {
            recordRefusal(pending, pending.senderCompId, reason);
        }
        pending.socket.close();
    }

    private void recordRefusal(PendingLogon pending, String senderCompId, DisconnectReason reason) {
        String cause = pending.problem == null ? RefusalTexts.describeReason(reason) : pending.problem;
        String host = pending.socket.getRemoteHost();
        refusedLogons.recordRefusal(senderCompId, pending.isSessionKnown, clock.getEpochNs(), host, cause);
        if (pending.received && loggedRefusalCount++ < MAX_LOGGED_REFUSALS_PER_SCAN) {
            LOG.info(
                    "Refused a Logon of {} from {}: {}: {}",
                    pending.isSessionKnown ? senderCompId : "an unknown session",
                    host,
                    reason,
                    cause);
        }
    }

    private void restartLogon(BrokerSocket socket, SessionEntry entry, LogonRequest logon, byte[] logonBytes) {
        PendingLogon pending = new PendingLogon(this, socket);
        startCommitWait(pending);
        PendingLogon.Claim claim = new PendingLogon.Claim(entry, logon, new UnsafeBuffer(logonBytes));
        if (authenticateLogon(pending, entry, claim.bytes())) {
            claimSession(pending, claim);
        }
    }

    /** Returns false after refusing the Logon. */
    private boolean authenticateLogon(PendingLogon pending, SessionEntry entry, DirectBuffer bytes) {
        logonMessage.parse(bytes, 0, bytes.capacity());
        identifySender(pending, logonMessage);
        pending.directoryVersion = directory.getVersion();
        DisconnectReason refusal =
                authenticator.findRefusal(logonMessage, entry, pending.socket.getRemoteHost(), clock.getNowNs());
        if (refusal != null) {
            pending.problem = RefusalTexts.describeIdentity(refusal, logonMessage, entry.getDefinition());
            refuseLogon(pending, refusal);
        }
        return refusal == null;
    }

    private void refuseIfRevoked(PendingLogon pending) {
        if (!pending.done && pending.claim != null && pending.directoryVersion != directory.getVersion()) {
            authenticateLogon(pending, pending.claim.entry(), pending.claim.bytes());
        }
    }

    private void startCommitWait(PendingLogon pending) {
        pending.received = true;
        pending.receivedNs = clock.getNowNs();
        pending.deadlineNs = pending.receivedNs + COMMIT_TIMEOUT_NS;
        pending.queueDeadlineNs = pending.receivedNs + MAX_QUEUE_WAIT_NS;
    }

    /**
     * Restarts the timeouts of a Logon that waits only for those before it. In a storm, each one would otherwise be submitted
     * just before its timeout, and hardly any would complete.
     */
    private void extendQueueWait(PendingLogon pending, long nowNs) {
        if (pending.logonId == 0 || pending.wasSubmitted) {
            return;
        }
        if (nowNs - pending.queueDeadlineNs >= 0) {
            pending.deadlineNs = nowNs;
        } else if (lastAcceptedNs > pending.receivedNs) {
            pending.receivedNs = lastAcceptedNs;
            pending.deadlineNs = lastAcceptedNs + COMMIT_TIMEOUT_NS;
        }
    }

    private void continueLogon(PendingLogon pending, long nowNs) {
        if (pending.done) {
            return;
        }
        extendQueueWait(pending, nowNs);
        if (nowNs - pending.deadlineNs >= 0) {
            refuseLogon(pending, pending.received ? DisconnectReason.NO_MAJORITY : DisconnectReason.LOGON_TIMEOUT);
        } else if (pending.unverifiedLogon != null) {
            if (client.isReady()) {
                verifyLogon(pending, pending.unverifiedLogon);
            }
        } else if (pending.claim != null && pending.logonId == 0) {
            queueIfSessionIsFree(pending, pending.claim.entry(), nowNs);
        } else if (pending.claim != null && pending.requestNumber != 0 && client.isCommitted(pending.requestNumber)) {
            // The outcome is lost if the leader fails right after the commit, and the end of a handover is not
            // announced.
            client.querySession(pending.claim.entry().getSessionId());
        }
    }

    private void verifyLogon(PendingLogon pending, byte[] bytes) {
        pending.unverifiedLogon = null;
        DirectBuffer buffer = new UnsafeBuffer(bytes);
        logonMessage.parse(buffer, 0, bytes.length);
        SessionEntry entry = identifySender(pending, logonMessage);
        if (entry == null) {
            pending.problem = RefusalTexts.describeMismatch(
                    "SenderCompID", Tags.SENDER_COMP_ID, "that of a session", logonMessage);
            refuseLogon(pending, DisconnectReason.INVALID_LOGON);
            return;
        }
        if (!authenticateLogon(pending, entry, buffer)) {
            return;
        }
        LogonRequest logon =
                LogonRequest.decodeLogon(logonMessage, entry.getDefinition().fixVersion(), rules, clock.getEpochNs());
        PendingLogon.Claim claim = new PendingLogon.Claim(entry, logon, buffer);
        if (logon.problem() != null && logonMessage.getFlag(Tags.RESET_SEQ_NUM_FLAG)) {
            // The broker expects number 1, so its Logout takes none of the session's numbers.
            refuseInvalidLogon(pending, claim, logon.problem(), 1);
        } else {
            claimSession(pending, claim);
        }
    }

    /** {@code logoutSeqNum} is 0 while another gateway serves the session, and so uses its numbers. */
    private void refuseInvalidLogon(
            PendingLogon pending, PendingLogon.Claim claim, @Nullable String problem, long logoutSeqNum) {
        if (logoutSeqNum == 0 && !pending.isRetried) {
            // The broker may have logged out there just before, and the closing record be on its way.
            if (clock.getNowNs() - pending.receivedNs >= DUPLICATE_TIMEOUT_NS
                    && clock.getNowNs() - client.getRecipient().getChangedNs() >= DUPLICATE_TIMEOUT_NS) {
                pending.isRetried = true;
                resubmitLogon(pending, pending.step);
            }
            return;
        }
        if (problem != null) {
            logonMessage.parse(claim.bytes(), 0, claim.bytes().capacity());
            pending.problem = RefusalTexts.describeInvalidLogon(problem, logonMessage);
        }
        if (problem != null && logoutSeqNum != 0) {
            logoutWriter.writeLogout(pending.socket, claim.entry(), logoutSeqNum, problem, clock.getEpochNs());
        }
        refuseLogon(pending, DisconnectReason.INVALID_LOGON);
    }

    /**
     * Submits the Logon again once the owner has closed the session, or will not do so in time, and the reachable held
     * requests are committed. A refused Logon does not poll for those, because the poll can close the owner's connection.
     */
    private void continueHandover(PendingLogon pending, SessionStateDecoder state) {
        boolean isClosed = state.handoverRequired() != Flag.TRUE;
        if (state.logonOutcome() == LogonOutcome.HANDOVER_PENDING
                && pending.awaitsHeldRequests
                && state.mayHaveHeldRequests() == Flag.TRUE) {
            if (!heldRequests.pollNodes(
                    state.sessionId(), state.ownerClientId(), pending.receivedNs, clock.getNowNs())) {
                return;
            }
            pending.awaitsHeldRequests = false;
        }
        if (isClosed
                || state.ownerClientId() == client.getClientId()
                || state.ownerReachable() != Flag.TRUE
                || clock.getNowNs() - pending.receivedNs >= HANDOVER_TIMEOUT_NS) {
            pending.awaitsHandover = isClosed;
            resubmitLogon(pending, LogonStep.OPEN);
        }
    }

    private void resubmitLogon(PendingLogon pending, LogonStep step) {
        pending.step = step;
        pending.requestNumber = 0;
        inFlightCount--;
        pending.logonId = ++lastLogonId;
        transmitQueue.addFirst(pending);
    }

    private void claimSession(PendingLogon pending, PendingLogon.Claim claim) {
        pending.claim = claim;
        unauthenticated.remove(pending);
        authenticated.add(pending);
        boolean wasMoved = movedEntries.remove(claim.entry());
        if (isDraining() || (wasMoved && claim.entry().getDisconnectedNs(clock.getNowNs()) < MOVE_REFUSAL_NS)) {
            refuseLogon(pending, DisconnectReason.DRAINING);
        } else {
            queueIfSessionIsFree(pending, claim.entry(), clock.getNowNs());
        }
    }

    private void queueIfSessionIsFree(PendingLogon pending, SessionEntry entry, long nowNs) {
        ActiveSession active = entry.getActive();
        boolean isClaimed = claims.containsKey(entry.getSessionId());
        if (!entry.getAdmission().canLogOn(nowNs)) {
            return;
        }
        if (active == null && !isClaimed) {
            entry.getAdmission().onLogon(nowNs);
            pending.logonId = ++lastLogonId;
            claims.put(entry.getSessionId(), pending);
            transmitQueue.add(pending);
        } else if ((active == null || active.isConnected()) && nowNs - pending.receivedNs >= DUPLICATE_TIMEOUT_NS) {
            refuseLogon(pending, DisconnectReason.ALREADY_LOGGED_ON);
        }
    }

    private void submitLogon(PendingLogon pending, PendingLogon.Claim claim) {
        boolean isInvalid = claim.request().problem() != null;
        LogonEncoder logon = new LogonEncoder()
                .wrapAndApplyHeader(request, 0, headerEncoder)
                .sessionId(claim.entry().getSessionId())
                .logonId(pending.logonId)
                .inboundSeqNum(claim.request().seqNum())
                .sendingTimeNs(claim.request().sendingTimeNs())
                .nextExpectedSeqNum(claim.request().nextExpectedSeqNum())
                .invalid(Messages.toFlag(isInvalid))
                .awaitsHandover(Messages.toFlag(pending.awaitsHandover))
                .awaitsHeldRequests(Messages.toFlag(pending.awaitsHeldRequests))
                .firstAttemptSeqNum(0)
                .firstAttemptTimeNs(0)
                .step(pending.step)
                .directoryVersion(pending.directoryVersion)
                .reset(Messages.toFlag(claim.request().reset()));
        pending.requestNumber = client.submit(request, 0, HEADER_LENGTH + logon.encodedLength());
        pending.wasSubmitted = true;
        inFlightCount++;
    }

    /** An earlier process of this gateway may have sent numbers in its epoch, so only this process's may be closed. */
    private boolean isOwnLogonId(long logonId) {
        return logonId > firstLogonId && logonId <= lastLogonId;
    }

    private void removePending(PendingLogon pending) {
        pending.done = true;
        unauthenticated.remove(pending);
        authenticated.remove(pending);
        if (pending.claim != null && pending.logonId != 0) {
            claims.remove(pending.claim.entry().getSessionId());
        }
        if (pending.requestNumber != 0) {
            inFlightCount--;
        }
    }
}
