package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.fix.session.FixSession;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.fix.session.SessionHost;
import io.holdfast.fix.session.SessionIdentity;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.broker.SocketListener;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.PendingAmendments;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonResolution;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a FIX session: from its committed Logon until its connection is gone, its requests have settled and its
 * closing record is appended. It joins the socket, the session protocol, the order flow and the numbering.
 */
public final class ActiveSession implements SocketListener, SessionHost, FetchOwner, SuspensionLogout.Connection {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveSession.class);
    private static final long WATERMARK_INTERVAL_NS = 500_000_000L;

    /** Keeps the subscriptions of sessions that wait for nothing out of a new leader's first milliseconds. */
    private static final long CONFIRMATION_DELAY_NS = 30_000_000L;

    /** Lets a slow reader reach the Logout of a scheduled reset, after which no resend recovers what it missed. */
    private static final long MAX_RESET_LOGOUT_WAIT_NS = 300_000_000_000L;

    /** Up to this many messages stay unconfirmed at the broker's Logout. More would be costly to keep and to repeat. */
    private static final int MAX_UNCONFIRMED_AT_LOGOUT = 256;

    /** Membership of the scheduler's queues. */
    boolean queuedForWork;

    boolean queuedForTransmit;
    boolean queuedAsOverdue;
    boolean hasExcess;

    /** Its rank among the overdue sessions. */
    long overdueSinceNs;

    /** When load shedding last examined the untransmitted requests. */
    long shedNs = Long.MIN_VALUE;

    long awaitedPosition = OutputQueue.NO_HOLD;

    private final LoopClock clock;
    private final ClusterClient client;
    private final LateResponder lateResponder;
    private final RequestShedder shedder;
    private final GatewayMetrics metrics;
    private final SessionScheduler scheduler;
    private final SessionEntry entry;
    private final SessionAdmission admission;
    private final LogonGrant grant;
    private final SessionIdentity identity;
    private final BrokerSocket socket;
    private final SessionOutput output;
    private final DeliveryTracker delivery;
    private final MessageEncoder encoder;
    private final KeepAliveSender keepAlive;
    private final OutboundSequence outbound;
    private final OrderFlow flow;
    private final InputBacklog inputBacklog;
    private final ReportedOrders orders;
    private final RequestGate gate;
    private final SuspensionLogout suspension;
    private final LogonReplyGate logonGate;
    private final LogonResolver logonResolver;
    private final RecoveryHold recoveryHold;
    private final Resender resender;
    private final BrokerGapDetector gapDetector;
    private final FixSession protocol;
    private final RequiredLogout requiredLogout = new RequiredLogout();
    private final MassAnswerTracker massAnswers = new MassAnswerTracker();
    private State state = State.CONNECTED;
    private @Nullable DisconnectReason closeReason;
    private @Nullable LogonRequest restartLogon;
    private byte[] restartLogonBytes = {};
    private long nextWatermarkNs;
    private int reconnectTimeoutS;
    private boolean hasBrokerLoggedOut;
    private boolean isReadingFinalInput;

    private enum State {
        CONNECTED,
        /** The socket is closed or handed on; requests are still settling. */
        SETTLING,
        FINISHED
    }

    ActiveSession(
            AcceptedLogon logon,
            SessionFactory factory,
            SessionScheduler scheduler,
            LoopClock clock,
            ClusterClient client,
            LateResponder lateResponder,
            GatewayMetrics metrics) {
        this.clock = clock;
        this.client = client;
        this.lateResponder = lateResponder;
        shedder = factory.getShedder();
        this.metrics = metrics;
        this.scheduler = scheduler;
        entry = logon.entry();
        admission = entry.getAdmission();
        socket = logon.socket();
        grant = logon.grant();
        long nowNs = clock.getNowNs();
        identity = entry.createIdentity();
        OutputQueue queue = new OutputQueue(socket, nowNs);
        delivery = factory.createDeliveryTracker(logon);
        flow = factory.createOrderFlow(logon, this::trackRefusal);
        inputBacklog = new InputBacklog(socket, client, nowNs);
        orders = factory.loadOrders(this, logon);
        protocol = factory.createProtocol(this, identity, logon);
        encoder = factory.createEncoder(entry.getSessionId(), identity);
        outbound = factory.createOutbound(logon, encoder, queue, delivery, this::getDurableInboundSeqNum);
        recoveryHold = new RecoveryHold(logon, queue);
        resender = factory.createResender(this, entry, encoder, queue, delivery, recoveryHold);
        keepAlive = factory.createKeepAliveSender(logon, queue, encoder, delivery);
        gate = factory.createGate(entry, orders, flow, outbound);
        suspension = new SuspensionLogout(admission, this, nowNs);
        gapDetector = new BrokerGapDetector(logon);
        logonGate = factory.createLogonGate();
        logonResolver = factory.createLogonResolver(logon, outbound);
        output = factory.createOutput(logon, queue, outbound, delivery, resender, logonGate);
        nextWatermarkNs = nowNs + WATERMARK_INTERVAL_NS;
        if (logon.request().nextExpectedSeqNum() <= grant.replySeqNum()) {
            delivery.onNextExpectedSeqNum(logon.request().nextExpectedSeqNum());
        }
    }

    void start() {
        socket.setListener(this);
        protocol.answerLogon();
        recoveryHold.startHold(outbound.getNextSeqNum());

        socket.processInput();
    }

    @Override
    public int getSessionId() {
        return entry.getSessionId();
    }

    @Override
    public int getEpoch() {
        return grant.sessionEpoch();
    }

    @Override
    public boolean isConnected() {
        return state == State.CONNECTED;
    }

    @Override
    public boolean hasCredit() {
        return admission.hasCredit(clock.getNowNs());
    }

    long getOpenOrderCount() {
        return orders.getCache().getOpenOrderCount();
    }

    boolean isFinished() {
        return state == State.FINISHED;
    }

    /** Ends the resends, and logs the broker out once its requests are answered. */
    public void logOut(String text) {
        resender.cancelResends();
        protocol.logOut(text, DisconnectReason.LOGOUT_BY_VENUE);
        scheduler.scheduleWork(this);
    }

    /** Tells whether either side may be waiting for a resend, and prompts a silent broker to show that. */
    boolean pollResendNeed() {
        return isConnected() && (probeBrokerGap() || mayBrokerHaveGap() || protocol.hasInboundGap());
    }

    /** Records the reconnect timeout. Returns false while the Logon reply is held, because any record completes a reset. */
    boolean tryAnnounceMove(SessionMove move) {
        if (logonGate.isClosed()) {
            return false;
        }
        if (canSendReports() && protocol.canAcceptMessage()) {
            outbound.appendMoveRecord(move.reconnectTimeoutS());
        }
        return true;
    }

    void logOutForMove(SessionMove move) {
        if (isConnected() && protocol.logOutForMove(move.logoutText(), move.maxLogoutWaitNs())) {
            reconnectTimeoutS = move.reconnectTimeoutS();
            outbound.setReconnectTimeoutS(reconnectTimeoutS);
            scheduler.scheduleWork(this);
        }
    }

    /** Ends an epoch that a later Logon has fenced. The new owner asks the broker for whatever was not applied. */
    @Override
    public void onTakenOver() {
        disconnect(DisconnectReason.TAKEN_OVER, false);
        flow.removeAll();
    }

    /** Handles the SessionState of a later epoch. After a reset no resend brings the unanswered requests, so they are held. */
    public void onLaterEpoch(SessionStateDecoder sessionState) {
        if (sessionState.inboundResetEpoch() >= getEpoch()) {
            holdUnansweredRequests();
        }
        onTakenOver();
    }

    private void holdUnansweredRequests() {
        if (client.getActiveVersion() >= ClusterVersion.V6) {
            lateResponder.holdFencedRequests(flow, outbound);
            if (isConnected()) {
                isReadingFinalInput = true;
                socket.processFinalInput(() -> lateResponder.holdFencedRequests(flow, outbound));
                isReadingFinalInput = false;
            }
        }
    }

    /** Handles a SessionState of this epoch. */
    public void onSessionState(SessionStateDecoder sessionState) {
        if (!logonResolver.tryConfirmReset(sessionState)) {
            disconnect(DisconnectReason.TAKEN_OVER, false);
        } else if (sessionState.handoverRequired() != Flag.TRUE) {
            requiredLogout.onSessionState(sessionState);
            massAnswers.onSessionState(sessionState);
            flow.onSessionState(sessionState, outbound.getReportIndex());
        } else if (isConnected() && !logonResolver.tryDeclineHandover(sessionState, protocol.getNextInboundSeqNum())) {
            // The broker has left, and its new Logon waits for this epoch's closing record.
            if (sessionState.handoverInboundSeqNum() == 0) {
                // That Logon is a reset, and may have fenced this epoch while the gateway was paused.
                holdUnansweredRequests();
            }
            disconnect(DisconnectReason.TAKEN_OVER, false);
        }
        scheduler.scheduleWork(this);
    }

    /** Tells whether a received request may yet be held. With {@code mustDisconnect}, the connection is closed instead. */
    public boolean pollUnansweredInput(boolean mustDisconnect) {
        if (!isConnected()) {
            return false;
        }
        socket.onReadable();
        boolean hasInput = !flow.isEmpty() || socket.hasUnparsedInput();
        if (hasInput && mustDisconnect) {
            disconnect(DisconnectReason.TAKEN_OVER, false);
        }
        return hasInput && isConnected();
    }

    public void requestOrderReload() {
        orders.requestReload();
    }

    public void onLocalMessagesCommitted(int messageCount) {
        outbound.onLocalMessagesCommitted(messageCount);
    }

    /** Gives 380=4 to the untransmitted requests that {@code policy} selects, and returns their count. */
    int refuseRequests(RefusalPolicy policy) {
        int refusedCount = canSendReports() ? shedder.refuseRequests(policy, flow, orders, outbound, output) : 0;
        if (refusedCount > 0) {
            onOutputQueued();
        }
        return refusedCount;
    }

    @Override
    public void onOpenOrdersLoaded() {
        scheduler.scheduleWork(this);
    }

    /** Numbers and queues a report if it is the next one. Any other is a repeat, or comes again after a pause. */
    public void onReport(long reportIndex, ReportDecoder report) {
        if (output.isRepeatedReport(reportIndex)) {
            return;
        }
        if (!output.isNextReport(reportIndex) || !canSendReports()) {
            confirmSubscription();
            return;
        }
        if (!encoder.isOwnerKnown(report.buffer(), report.offset() - HEADER_LENGTH)) {
            output.pauseReports();
            return;
        }
        outbound.sendReport(report.buffer(), report.offset() - HEADER_LENGTH, findPendingStatus(reportIndex, report));
        if (report.sessionId() == entry.getSessionId()) {
            orders.trackReport(report);
            metrics.recordOwnReport(report);
        }
        // The refusals that this releases from the queue may name the report's order.
        flow.onReport(reportIndex, report);
        metrics.reports.increment();
        onOutputQueued();
        if (output.isBacklogged()) {
            flushOutput();
            if (output.isBacklogged()) {
                output.pauseReports();
            }
        }
    }

    /** Makes sure that the current leader sends the reports that its predecessor did not deliver. */
    public void confirmSubscription() {
        output.confirmSubscription();
    }

    OrderFlow getFlow() {
        return flow;
    }

    FirmQueue getFirmQueue() {
        return entry.getFirm().queue();
    }

    /** Tells whether a request that has waited {@code queueWaitNs} for the window starts the load shedding of its firm. */
    boolean hasWaitedTooLong(long queueWaitNs) {
        return queueWaitNs + inputBacklog.getWaitNs() >= Deadlines.MAX_QUEUE_WAIT_NS && flow.hasNextWaitedForLeader();
    }

    /** Returns for how long the next message has waited in the socket. */
    long getInputWaitNs() {
        return inputBacklog.getWaitNs();
    }

    /** Does what has become possible. Returns true while the session waits for something that sends it no event. */
    boolean doWork() {
        if (state == State.FINISHED) {
            return false;
        }
        // A broker that has closed the connection gets no notice, so its requests must not be held.
        if (!(flow.isResponseDue() && isConnected() && socket.pollEndOfStream())) {
            lateResponder.respondToLateRequests(flow, orders, outbound, output, isConnected());
        }
        if (state == State.SETTLING) {
            return continueSettling();
        }
        if (requiredLogout.isDue(outbound.getReportIndex())) {
            protocol.logOutForReset("The venue requires a new Logon", MAX_RESET_LOGOUT_WAIT_NS);
        }
        if (logonGate.isClosed()
                && (!protocol.canSendMessage()
                        || logonGate.isReplyDue(
                                orders,
                                outbound.getReportIndex(),
                                output.isBacklogged(),
                                entry.wasLastLogonUnanswered()))
                && logonResolver.announceReply()) {
            logonGate.open();
            recoveryHold.onReplyReleased(clock.getNowNs());
            logonResolver.resolveOwnLogon(LogonResolution.ANSWERED);
        }
        logonResolver.recordDeclineIfDue(protocol, client.getActiveVersion());
        if (socket.isInputSuspended()) {
            socket.processInput();
        }
        boolean isEnding = protocol.continueEnding(clock.getNowNs());
        flushOutput();
        while (output.continueResend()) {
            protocol.sendDeferredAnswers();
            flushOutput();
        }
        if (canSendReports()) {
            output.resumeReportsIfCaughtUp();
        }
        if (state == State.CONNECTED && output.isDrained()) {
            closeIfRequested();
        }
        scheduler.scheduleAtRelease(this, output.getAwaitedPosition());
        return isEnding || state == State.SETTLING || isResending() || flow.isResponseDue();
    }

    void onTimer(long nowNs) {
        if (flow.getDeferrer().pollDeferralEnd()) {
            scheduler.resumeTransmit(this);
        }
        if (flow.isResponseDue()) {
            scheduler.scheduleWork(this);
        }
        if (state != State.CONNECTED) {
            return;
        }
        if (output.hasSlowReader(nowNs)) {
            disconnect(DisconnectReason.SLOW_READER, false);
            return;
        }
        if (logonGate.hasTimedOut(client.getLeaderlessNs())) {
            disconnect(DisconnectReason.NO_MAJORITY, false);
            return;
        }
        if (logonGate.isClosed()) {
            // The record of a Heartbeat would complete a reset whose reply may never leave.
            protocol.onMessageSent(nowNs);
        } else {
            outbound.recordOutage(client.getLeaderlessNs() >= Deadlines.SLOW_ELECTION_NS
                    || client.getStallNs() >= Deadlines.MIN_OUTAGE_NS);
        }
        if (client.getStallNs() >= Deadlines.MIN_OUTAGE_NS) {
            protocol.sendDeferredHeartbeats();
        }
        inputBacklog.measureWait(canRespond(), nowNs);
        if (inputBacklog.getWaitNs() >= Deadlines.MAX_INPUT_WAIT_NS) {
            entry.getFirm().account().startShedding();
        }
        suspension.pollSuspension(nowNs);
        if (client.acceptsResponseBlocks()) {
            flow.getDeferrer().pollBacklog(flow, orders, outbound.getReportIndex());
        }
        protocol.onTimer(nowNs, socket.isInputSuspended() || logonGate.isClosed());
        pollDeferredRejects(nowNs);
        orders.loadOlderOrders();
        if (client.getLeaderLink() != null) {
            orders.reloadIfNeeded(outbound.getReportIndex());
        }
        if (!isResending() && keepAlive.repeatMessageIfDue(nowNs)) {
            scheduler.scheduleWork(this);
        }
        if (requiredLogout.awaitsExpiries()
                || massAnswers.needsSessionState()
                || flow.needsSessionState()
                || logonResolver.needsSessionState()) {
            client.querySession(entry.getSessionId());
        }
        if (nowNs - client.getRecipient().getChangedNs() >= CONFIRMATION_DELAY_NS) {
            confirmSubscription();
        }
        if (!protocol.canAcceptMessage() || output.isPaused() || logonGate.isClosed() || recoveryHold.isActive()) {
            scheduler.scheduleWork(this);
        }
        if (nowNs - nextWatermarkNs >= 0) {
            nextWatermarkNs = nowNs + WATERMARK_INTERVAL_NS;
            delivery.advanceTime(outbound.getLastStoredSeqNum(), clock.getEpochNs());
            if (delivery.pollTestRequestDue(outbound.getLastStoredSeqNum(), nowNs)
                    && client.getLeaderLink() != null
                    && !isResending()
                    && canSendReports()
                    && canRespond()) {
                protocol.sendTestRequest();
            }
            output.recordProgress(client.getLeaderLink() != null, nowNs);
            if (output.allowWriteRetry(nowNs) || isResending()) {
                scheduler.scheduleWork(this);
            }
            flow.shrink();
            socket.shrink();
        }
    }

    @Override
    public boolean canAcceptMessage() {
        if (!canRespond()) {
            return isAwaitedResendRequestNext();
        }
        return isReadingFinalInput || (!flow.isFull() && (hasCredit() || gate.isExempt(socket.peekMessage())));
    }

    /** The output that waits for this message must not suspend the input before it. */
    private boolean isAwaitedResendRequestNext() {
        if (!recoveryHold.awaitsResendRequest() || logonGate.isClosed() || !protocol.canAcceptMessage()) {
            return false;
        }
        FixMessage next = socket.peekMessage();
        return next != null && next.getMsgType() == MsgTypes.RESEND_REQUEST;
    }

    private boolean canRespond() {
        return protocol.canAcceptMessage() && output.canAcceptResponse(client.getSequenceLease());
    }

    @Override
    public void onMessage(FixMessage message, int offset, int length) {
        if (MsgTypes.isSessionMessage(message.getMsgType())) {
            gapDetector.markGapKnown();
        } else {
            gapDetector.onApplicationMessage(clock.getNowNs());
        }
        recoveryHold.onBrokerMessage(message.getMsgType());
        trackDelivery(message);
        socket.endBacklogIfCaughtUp(message, clock.getEpochNs());
        admission.onMessage(length, gate.canShed(message), clock.getNowNs());
        if (MsgTypes.isSessionMessage(message.getMsgType()) || suspension.admitApplicationMessage(clock.getNowNs())) {
            protocol.onMessage(message, offset, length, clock.getNowNs(), clock.getEpochNs());
            if (!protocol.canAcceptMessage()) {
                // The message has a fatal error, whose Logout names the cause.
                gapDetector.markGapKnown();
            } else if (MsgTypes.isSessionMessage(message.getMsgType())) {
                protocol.sendDeferredAnswers();
            }
        }
        if (tryScheduleRepeat(message)) {
            protocol.logOut("Log on again for the messages with an old SendingTime", DisconnectReason.PROTOCOL_ERROR);
        }
        keepAlive.onBrokerMessage(message, clock.getNowNs());
        logOutIfFlooding();
        if (!protocol.canAcceptMessage() || client.getLeaderLink() == null || recoveryHold.isActive()) {
            scheduler.scheduleWork(this);
        }
    }

    @Override
    public void onGarbledInput(boolean oversized) {
        gapDetector.markGapKnown();
        admission.onInvalidInput(/* isGarbled= */ true, clock.getNowNs());
        logOutIfFlooding();
        if (oversized) {
            protocol.onOversizedMessage();
            scheduler.scheduleWork(this);
        }
    }

    @Override
    public void onInputSuspended() {
        scheduler.scheduleWork(this);
    }

    @Override
    public void onWritable() {
        output.onWritable(clock.getNowNs());
        scheduler.scheduleWork(this);
    }

    @Override
    public void onClosedByBroker() {
        if (isConnected()) {
            protocol.skipGapsIfResetDue();
        }
        DisconnectReason reason =
                admission.isFlooding() ? DisconnectReason.FLOODING : DisconnectReason.CLOSED_BY_BROKER;
        if (protocol.isConfirmingOutput()) {
            reason = DisconnectReason.LOGOUT_BY_BROKER;
        }
        disconnect(closeReason == null ? reason : closeReason, false);
    }

    @Override
    public FixWriter beginMessage(int msgType) {
        return outbound.beginSessionMessage(msgType);
    }

    @Override
    public void sendMessage() {
        outbound.finishSessionMessage();
        if (outbound.trySkipRenumberedMessages()) {
            resender.addRange(
                    grant.replySeqNum() + 1,
                    outbound.getNextSeqNum() - 1,
                    /* isOpenEnded= */ false,
                    outbound.getNextSeqNum(),
                    /* watermarkPosition= */ 0,
                    flow.computeResendBarrierEndNs(),
                    clock.getNowNs());
        }
        onOutputQueued();
    }

    @Override
    public long getNextOutboundSeqNum() {
        return outbound.getNextSeqNum();
    }

    @Override
    public void onApplicationMessage(FixMessage message) {
        admission.setInputDelayNs(socket.getReadDelayNs());
        Reason refusal = gate.admitMessage(message, protocol.isStaleRequest(message));
        if (refusal == null) {
            onOutputQueued();
        } else if (flow.addRequest(message, refusal, socket.getArrivalNs(), protocol)) {
            massAnswers.onRequest(message.getMsgType());
            scheduler.scheduleTransmit(this, admission.isMessageExcess());
        }
    }

    @Override
    public void onInvalidMessage() {
        admission.onInvalidInput(/* isGarbled= */ false, clock.getNowNs());
    }

    @Override
    public @Nullable DirectBuffer encodeBusinessReject(FixMessage rejected) {
        return gate.encodeMalformedReject(rejected);
    }

    @Override
    public void sendBusinessReject(DirectBuffer businessReject) {
        if (output.hasLeaseCapacity(client.getSequenceLease())) {
            outbound.sendLocalMessage(businessReject, businessReject.capacity());
            onOutputQueued();
        }
    }

    @Override
    public boolean tryReserveSpareBytes(int byteCount) {
        return !socket.getBudget().isHalfUsed() && tryReserveBytes(byteCount);
    }

    @Override
    public void resendMessages(long beginSeqNum, long endSeqNum, boolean isOpenEnded) {
        resender.addRange(
                beginSeqNum,
                endSeqNum,
                isOpenEnded,
                outbound.getNextSeqNum(),
                outbound.appendWatermark(),
                flow.computeResendBarrierEndNs(),
                clock.getNowNs());
        scheduler.scheduleWork(this);
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
        return socket.tryReserveBytes(byteCount);
    }

    @Override
    public void releaseBytes(int byteCount) {
        socket.releaseBytes(byteCount);
    }

    @Override
    public long getInputDelayNs() {
        return socket.getBackPressureNs();
    }

    @Override
    public boolean isResending() {
        return !resender.isIdle();
    }

    @Override
    public boolean mayBrokerHaveGap() {
        return resender.hasUnservedRequest() || gapDetector.isGapUnknown();
    }

    @Override
    public boolean probeBrokerGap() {
        if (!gapDetector.isGapUnknown()) {
            return false;
        }
        if (!logonGate.isClosed() && protocol.canSendMessage() && gapDetector.tryStartProbe(clock.getNowNs())) {
            protocol.sendTestRequest();
        }
        // A session that is ending leaves the answer unread.
        FixMessage next = protocol.canAcceptMessage() ? null : socket.peekMessage();
        if (next != null && next.getMsgType() == MsgTypes.HEARTBEAT) {
            gapDetector.markGapKnown();
        }
        return true;
    }

    @Override
    public boolean hasUnconfirmedOutput() {
        return delivery.hasUnconfirmedOutput(outbound.getLastStoredSeqNum());
    }

    @Override
    public boolean needsConfirmation(DisconnectReason reason) {
        boolean hasBacklog = reason == DisconnectReason.LOGOUT_BY_BROKER
                && delivery.countUnconfirmedSeqNums(outbound.getLastStoredSeqNum()) > MAX_UNCONFIRMED_AT_LOGOUT;
        // The wait would delay cancel-on-disconnect.
        return (hasBacklog || delivery.hasTentativeReject())
                && !(entry.getDefinition().cancelOnDisconnect() && getOpenOrderCount() > 0);
    }

    @Override
    public void endOutputWithoutLogout() {
        resender.cancelResends();
        outbound.omitLogout();
    }

    @Override
    public boolean hasUnansweredRequests() {
        return !flow.isEmpty();
    }

    @Override
    public boolean hasHeldRequestWithoutResponse() {
        return flow.hasHeldRequestWithoutResponse();
    }

    @Override
    public boolean awaitsFinalReports() {
        return getOpenOrderCount() > 0 && client.getLeaderlessNs() < Deadlines.MIN_OUTAGE_NS;
    }

    @Override
    public void appendSuspension() {
        if (client.getActiveVersion() >= ClusterVersion.V5) {
            outbound.appendSuspension();
        }
    }

    @Override
    public void logOutForSuspension() {
        protocol.logOut(SuspensionLogout.LOGOUT_TEXT, DisconnectReason.STORAGE_LIMIT);
    }

    @Override
    public void restartSession(LogonRequest logon, byte[] logonBytes) {
        restartLogon = logon;
        restartLogonBytes = logonBytes;
    }

    @Override
    public boolean pollUnfinishedAnswers() {
        return massAnswers.pollUnsentReports(outbound.getReportIndex())
                && client.getLeaderlessNs() < Deadlines.MIN_OUTAGE_NS;
    }

    @Override
    public boolean hasCredentials(FixMessage logon) {
        return entry.hasCredentials(logon);
    }

    @Override
    public boolean mayHaveUnreadOutput() {
        return output.mayBeUnread(clock.getNowNs());
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean afterOutput) {
        scheduler.scheduleWork(this);
        if (afterOutput) {
            closeReason = reason;
        } else if (state == State.CONNECTED) {
            protocol.replaceDeferredRejects();
            if (mayRejectOutputLate(reason)) {
                LateRejectReader reader = new LateRejectReader(socket, this::tryScheduleRepeat);
                entry.setLateRejectReader(reader);
                reader.startReading();
            } else if (reason == closeReason && reason != DisconnectReason.FLOODING) {
                socket.closeAfterDelivery();
            } else {
                socket.close();
            }
            metrics.recordDisconnect(reason);
            LOG.info("{} disconnected: {}", entry.getDefinition().senderCompId(), reason);
            startSettling();
        }
    }

    private void trackDelivery(FixMessage message) {
        if (message.getMsgType() == MsgTypes.RESEND_REQUEST) {
            delivery.onResendRequest();
            if (outbound.hasSentLogout()) {
                delivery.stopTracking();
            }
        } else if (message.getMsgType() == MsgTypes.HEARTBEAT) {
            long firstRepeatedSeqNum = delivery.resolveTentativeReject(message.getLong(Tags.TEST_REQ_ID));
            if (firstRepeatedSeqNum != 0) {
                outbound.appendRepeat(firstRepeatedSeqNum);
            }
            delivery.onTestResponse(message.getLong(Tags.TEST_REQ_ID));
        }
        if (message.getMsgType() != MsgTypes.LOGOUT) {
            delivery.onBrokerMessage();
        } else if (!outbound.hasSentLogout()) {
            massAnswers.onBrokerLogout();
        }
        hasBrokerLoggedOut |= message.getMsgType() == MsgTypes.LOGOUT;
    }

    /** An engine counts a message that it rejects for its SendingTime, so only a new MsgSeqNum can bring it again. That takes a Logon. */
    private boolean tryScheduleRepeat(FixMessage message) {
        if (message.getMsgType() != MsgTypes.REJECT
                || message.getLong(Tags.SESSION_REJECT_REASON)
                        != SessionRejectReason.SENDING_TIME_ACCURACY_PROBLEM.getCode()
                || client.getActiveVersion() < ClusterVersion.V6) {
            return false;
        }
        long seqNum = message.getLong(Tags.REF_SEQ_NUM);
        boolean isNewMessage = seqNum > grant.replySeqNum() + grant.renumberedCount();
        long firstSeqNum = seqNum >= 1 && seqNum < outbound.getNextSeqNum()
                ? delivery.onSendingTimeReject(seqNum, isNewMessage && output.hasPassedResend(seqNum))
                : 0;
        if (firstSeqNum == 0) {
            return false;
        }
        if (state != State.FINISHED) {
            outbound.appendWatermark();
        }
        outbound.appendRepeat(firstSeqNum);
        return true;
    }

    /** Tells whether the broker may yet find an unconfirmed message in its socket's buffer, and reject it for its SendingTime. */
    private boolean mayRejectOutputLate(DisconnectReason reason) {
        boolean isLogoutUnanswered =
                reason == DisconnectReason.LOGOUT_BY_VENUE && !hasBrokerLoggedOut && !mayHaveUnreadOutput();
        return (reason == DisconnectReason.SLOW_READER
                        || reason == DisconnectReason.HEARTBEAT_TIMEOUT
                        || isLogoutUnanswered)
                && hasUnconfirmedOutput();
    }

    /** A Reject waits until the broker has shown that it has no gap. If it does not, a BusinessMessageReject replaces that. */
    private void pollDeferredRejects(long nowNs) {
        if (gapDetector.pollDelay(nowNs, socket.isInputSuspended())) {
            protocol.sendDeferredAnswers();
        } else if (gapDetector.isProbeDue() && protocol.hasDeferredAnswers()) {
            probeBrokerGap();
            if (gapDetector.hasProbeTimedOut(nowNs)) {
                protocol.replaceDeferredRejects();
            }
        }
    }

    private byte findPendingStatus(long reportIndex, ReportDecoder report) {
        PendingAmendments amendments = orders.getAmendments();
        if (amendments.isEmpty() || report.sessionId() != entry.getSessionId()) {
            return PendingAmendments.NOT_PENDING;
        }
        return amendments.onReport(reportIndex, report);
    }

    private void trackRefusal(DirectBuffer request) {
        shedder.trackRefusal(request, orders, outbound);
    }

    private long getDurableInboundSeqNum() {
        return flow.getFirstSeqNum(protocol.getNextInboundSeqNum());
    }

    private boolean canSendReports() {
        return state == State.CONNECTED && protocol.canSendMessage();
    }

    private void onOutputQueued() {
        protocol.onMessageSent(clock.getNowNs());
        scheduler.scheduleWork(this);
    }

    private void flushOutput() {
        if (outbound.getUncommittedLocalCount() >= client.getSequenceLease()) {
            disconnect(DisconnectReason.LEASE_EXHAUSTED, false);
        }
        if (!logonGate.isClosed()) {
            recoveryHold.updateHold(protocol, clock.getNowNs());
        }
        if (state == State.CONNECTED && !output.flushQueue(clock.getNowNs())) {
            onClosedByBroker();
        }
    }

    private void closeIfRequested() {
        if (closeReason != null) {
            disconnect(closeReason, false);
        } else if (restartLogon != null) {
            startSettling();
            scheduler.restartLogon(socket, entry, restartLogon, restartLogonBytes);
        }
    }

    private void startSettling() {
        state = State.SETTLING;
        // Cancel-on-disconnect follows them.
        flow.getDeferrer().markRecordsUrgent();
        entry.setDisconnectTimeNs(clock.getNowNs());
        entry.setLastLogonUnanswered(logonGate.isClosed());
        logonResolver.resolveOwnLogon(LogonResolution.ABANDONED);
        logonGate.open();
        output.pauseReports();
        scheduler.onSessionDisconnected();
    }

    /** The closing record must follow every request of the epoch, so that cancel-on-disconnect covers them all. */
    private boolean continueSettling() {
        lateResponder.removeCommitted(flow, orders);
        if (!flow.isEmpty()) {
            return true;
        }
        suspension.pollSuspension(clock.getNowNs());
        if (entry.getDefinition().limits().maxOrdersPerSecond() > 0) {
            outbound.appendOrderRateState(clock.getEpochNs() - admission.getOrderRefillNs(clock.getNowNs()));
        }
        outbound.appendClosingRecord(
                computeRemainingReconnectTimeS(), resender.getFirstResentSeqNum(), resender.getEndResentSeqNum());
        orders.releaseOrders();
        flow.releaseBudget();
        state = State.FINISHED;
        entry.setActive(null);
        return false;
    }

    /** The timeout counts from the venue's Logout. Returns 0 unless that was the Logout of a move. */
    private int computeRemainingReconnectTimeS() {
        return protocol.canSendMessage() || reconnectTimeoutS == 0
                ? 0
                : Math.clamp(
                        reconnectTimeoutS - TimeUnit.NANOSECONDS.toSeconds(protocol.getLogoutWaitNs()),
                        1,
                        reconnectTimeoutS);
    }

    private void logOutIfFlooding() {
        if (admission.isFlooding()) {
            protocol.logOut("Flooding: too much garbled or invalid input", DisconnectReason.FLOODING);
        }
    }
}
