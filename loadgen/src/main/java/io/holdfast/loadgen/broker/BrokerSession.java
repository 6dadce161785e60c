package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.DisconnectReason;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.workload.Trader;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;

/** The initiator side of one FIX 4.4 session. It records protocol errors of the venue for the checker, and goes on. */
final class BrokerSession implements SessionSocket.Listener, Trader.RequestQueue {
    private static final long RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A little more than the 2 s that the venue may take to answer a Logon. */
    private static final long HANDSHAKE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** The Text(58) of the venue's Logout at a scheduled reset. */
    private static final String NEW_LOGON_TEXT = "The venue requires a new Logon";

    private static final String RESET_DUE_PREFIX = "A scheduled reset is due";
    private static final String TOO_LOW_PREFIX = "MsgSeqNum too low";

    private enum State {
        DISCONNECTED,
        LOGGING_ON,
        ACTIVE,
        LOGGING_OUT
    }

    /** What follows a Logout of the broker. */
    enum LogoutPurpose {
        FAIL_BACK,
        RESET,
        STOP
    }

    private final SessionPlan plan;
    private final SessionHistory history;
    private final GroupContext context;
    private final SessionSettings settings;
    private final Trader trader;
    private final SessionSocket socket;
    private final OutboundStream outbound;
    private final InboundSequence inbound = new InboundSequence();
    private final ReportHandler reports;
    private final GatewaySelector gateways;
    private final HeartbeatTimers heartbeats;

    private State state = State.DISCONNECTED;
    private long stateStartNs = Long.MIN_VALUE / 2;
    private LogoutPurpose logoutPurpose = LogoutPurpose.FAIL_BACK;
    private int logonCount;
    private boolean resetsAtLogon = true;
    private boolean isResetScheduled;
    private boolean isStopped;
    private boolean isDirty;
    private boolean wasSynchronized;

    BrokerSession(SessionPlan plan, SessionHistory history, GroupContext context) {
        this.plan = plan;
        this.history = history;
        this.context = context;
        this.settings = context.options.sessions();
        int expectedOrderCount = (int) (plan.flowShare() * context.options.restingOrderCount() * 2) + 64;
        this.trader = new Trader(
                history,
                new IntArrayList(expectedOrderCount, -1),
                new IntArrayList(),
                this,
                plan.version() != FixVersion.FIX_4_2);
        this.socket = new SessionSocket(context, this);
        this.outbound = new OutboundStream(plan, history, context);
        this.reports = new ReportHandler(plan.profile(), trader, outbound, context);
        this.gateways = new GatewaySelector(plan.entry(), settings);
        this.heartbeats = new HeartbeatTimers(context.options);
    }

    SessionPlan getPlan() {
        return plan;
    }

    Trader getTrader() {
        return trader;
    }

    boolean isActive() {
        return state == State.ACTIVE;
    }

    boolean isDisconnected() {
        return state == State.DISCONNECTED;
    }

    boolean isStopped() {
        return isStopped;
    }

    int getLogonCount() {
        return logonCount;
    }

    /** Returns true if the session is logged on and has all messages that it asked for. */
    boolean isSynchronized() {
        return isActive() && !inbound.hasGap() && !inbound.isReplaying();
    }

    int getUnsettledCount() {
        return outbound.getUnsettledCount();
    }

    @Override
    public Event appendRequest(EventType type, long intendedNs) {
        return sendMessage(type, intendedNs);
    }

    /** Asks again for the last {@code messageCount} messages. Requires {@link #isSynchronized}. */
    void requestReplay(int messageCount, long nowNs) {
        int beginSeqNum = Math.max(1, inbound.getNextExpected() - messageCount);
        inbound.startReplay(beginSeqNum);
        sendMessage(EventType.SENT_RESEND_REQUEST, nowNs).setRangeBegin(beginSeqNum);
    }

    void startLogout(LogoutPurpose purpose, long nowNs) {
        logoutPurpose = purpose;
        sendMessage(EventType.SENT_LOGOUT, nowNs);
        setState(State.LOGGING_OUT, nowNs);
    }

    /** A fail-back interrupts the audit's resend, which then starts again, for ever if the primary stays down. */
    void disableFailBack() {
        gateways.disableFailBack();
    }

    /** Ends the session for good, with a Logout if it is logged on. */
    void stopSession(long nowNs) {
        isStopped = true;
        if (isActive()) {
            startLogout(LogoutPurpose.STOP, nowNs);
        } else if (state == State.LOGGING_ON) {
            disconnect(DisconnectReason.DELIBERATE, nowNs);
        }
    }

    /** Gives up on a session that does not finish its phase. */
    void abandonSession(long nowNs) {
        history.appendEvent(EventType.TIMED_OUT, nowNs, context.appendedEvent);
        isStopped = true;
        disconnect(DisconnectReason.DELIBERATE, nowNs);
    }

    /** Limits reading. A broker that does so on purpose does not hold the silence against the venue. */
    void setReadBudget(int byteCount, long nowNs) {
        if (state != State.LOGGING_ON) {
            socket.setReadBudget(byteCount);
            heartbeats.restartInboundTimer(nowNs);
        }
    }

    void checkTimers(long nowNs) {
        publishSynchronization();
        long elapsedNs = nowNs - stateStartNs;
        switch (state) {
            case DISCONNECTED -> {
                if (!isStopped && elapsedNs >= RECONNECT_DELAY_NS) {
                    setState(State.LOGGING_ON, nowNs);
                    socket.connect(gateways.getAddress());
                }
            }
            case LOGGING_ON -> {
                if (elapsedNs >= HANDSHAKE_TIMEOUT_NS) {
                    disconnect(DisconnectReason.LOGON_FAILED, nowNs);
                }
            }
            case ACTIVE -> checkActiveTimers(elapsedNs, nowNs);
            case LOGGING_OUT -> {
                if (elapsedNs >= HANDSHAKE_TIMEOUT_NS) {
                    disconnect(DisconnectReason.DELIBERATE, nowNs);
                }
            }
        }
    }

    /** Makes one write, unless the output exceeds a buffer. The session queues itself again if more output is ready. */
    void flushOutput(long nowNs) {
        isDirty = false;
        writeOutput(nowNs);
        if (socket.canWrite()) {
            scheduleFlush();
        }
    }

    void disconnect(DisconnectReason reason, long nowNs) {
        if (state == State.DISCONNECTED) {
            return;
        }
        socket.close();
        outbound.endConnection();
        inbound.endConnection();
        history.appendEvent(EventType.DISCONNECTED, nowNs, context.appendedEvent)
                .setDisconnectReason(reason);
        if (state != State.LOGGING_ON) {
            context.metrics.onLoggedOff(
                    reason == DisconnectReason.DELIBERATE || reason == DisconnectReason.LOGOUT_BY_BROKER);
        }
        if (reason == DisconnectReason.LOGON_FAILED || reason == DisconnectReason.SILENCE_TIMEOUT) {
            gateways.selectNext();
        } else if (state == State.LOGGING_OUT && logoutPurpose == LogoutPurpose.FAIL_BACK) {
            gateways.selectPrimary();
        }
        setState(State.DISCONNECTED, nowNs);
        publishSynchronization();
    }

    @Override
    public void onConnected(long nowNs) {
        history.appendEvent(EventType.CONNECTED, nowNs, context.appendedEvent)
                .setCode((byte) gateways.getAddressIndex());
        boolean hasResetFlag = resetsAtLogon && !isResetScheduled;
        if (hasResetFlag) {
            outbound.resetNumbers();
            inbound.resetNumbers();
        }
        Event logon = sendMessage(EventType.SENT_LOGON, nowNs);
        logon.addFlag(hasResetFlag ? Event.RESET : 0);
        logon.setCode((byte) (!hasResetFlag && settings.quirks().drawInvalidLogon(context.random) ? 1 : 0));
        logon.setRangeBegin(plan.sendsNextExpected() ? inbound.getNextExpected() : 0);
    }

    @Override
    public void onMessage(FixMessage message, long nowNs) {
        if (state == State.LOGGING_ON && message.getMsgType() != MsgTypes.LOGON) {
            if (message.getMsgType() == MsgTypes.LOGOUT) {
                onLogonRefused(message, nowNs);
            } else {
                onGarbledInput(nowNs);
            }
            disconnect(DisconnectReason.LOGON_FAILED, nowNs);
            return;
        }
        heartbeats.onMessageReceived(nowNs);
        if (isKeepAlive(message)) {
            return;
        }
        Event event = context.recorder.recordMessage(message, history, nowNs);
        int seqNum = event.getSeqNum();
        if (seqNum > inbound.getNextExpected() && event.getType() != EventType.LOGON) {
            if (event.getType() == EventType.LOGOUT && plan.countsLogouts()) {
                inbound.skipNumber();
            } else if (event.getType() != EventType.LOGOUT && plan.discardsAboveGap()) {
                inbound.discardNumber(seqNum);
                if (event.getType() == EventType.RESEND_REQUEST) {
                    event.setCode(Codes.DISCARDED_RESEND_REQUEST);
                }
                sendResendRequest(/* endSeqNum= */ 0, nowNs);
                return;
            }
        }
        inbound.addNumbers(seqNum, event.getType() == EventType.GAP_FILL ? event.getRangeEnd() : seqNum + 1);
        if (event.hasFlag(Event.POSS_DUP)) {
            context.metrics.onVenueProgress();
        }
        if (event.getType().isReceivedApplicationMessage()) {
            reports.applyReport(event, nowNs);
        } else {
            onSessionMessage(event, message, nowNs);
        }
        if (inbound.needsResendRequest() && !plan.discardsAboveGap()) {
            requestGap(nowNs);
        }
    }

    @Override
    public void onGarbledInput(long nowNs) {
        history.appendEvent(EventType.GARBLED_INPUT, nowNs, context.appendedEvent);
    }

    @Override
    public void onWritable() {
        scheduleFlush();
    }

    @Override
    public void onConnectionLost(long nowNs) {
        disconnect(
                switch (state) {
                    case LOGGING_ON -> DisconnectReason.LOGON_FAILED;
                    case LOGGING_OUT -> DisconnectReason.DELIBERATE;
                    default -> DisconnectReason.CLOSED_BY_VENUE;
                },
                nowNs);
    }

    /** A SequenceReset without GapFillFlag that changes the expected number is recorded as unexpected. */
    private boolean isKeepAlive(FixMessage message) {
        return message.getMsgType() == MsgTypes.SEQUENCE_RESET
                && !message.getFlag(Tags.GAP_FILL_FLAG)
                && message.getLong(Tags.NEW_SEQ_NO) == inbound.getNextExpected();
    }

    private void checkActiveTimers(long activeNs, long nowNs) {
        if (heartbeats.hasTimedOut(nowNs)) {
            disconnect(DisconnectReason.SILENCE_TIMEOUT, nowNs);
        } else if (heartbeats.isTestRequestDue(nowNs)) {
            heartbeats.onTestRequestSent(nowNs);
            sendMessage(EventType.SENT_TEST_REQUEST, nowNs);
        } else if (gateways.isFailBackDue(activeNs)) {
            startLogout(LogoutPurpose.FAIL_BACK, nowNs);
        } else if (heartbeats.isHeartbeatDue(nowNs) && !outbound.hasOutput()) {
            sendMessage(EventType.SENT_HEARTBEAT, nowNs);
        }
    }

    private void onSessionMessage(Event event, FixMessage message, long nowNs) {
        switch (event.getType()) {
            case LOGON -> onLogon(event, nowNs);
            case TEST_REQUEST ->
                outbound.setTestResponse(
                        sendMessage(EventType.SENT_HEARTBEAT, nowNs), message.getString(Tags.TEST_REQ_ID));
            case RESEND_REQUEST -> startResend(event.getRangeBegin(), event.getRangeEnd());
            case LOGOUT -> onLogout(message, nowNs);
            default -> {}
        }
    }

    private void onLogon(Event logon, long nowNs) {
        if (state != State.LOGGING_ON) {
            onGarbledInput(nowNs);
            return;
        }
        logon.addFlag(resetsAtLogon ? Event.RESET : 0);
        resetsAtLogon = false;
        isResetScheduled = false;
        logonCount++;
        context.metrics.onLoggedOn();
        setState(State.ACTIVE, nowNs);
        if (plan.sendsNextExpected()) {
            // NextExpectedMsgSeqNum(789) replaces the ResendRequest in both directions.
            inbound.markGapRequested();
            if (logon.getRangeBegin() != 0) {
                startResend(logon.getRangeBegin(), 0);
            }
        } else if (plan.discardsAboveGap()) {
            // Such an engine notices its gap only at the next message.
            sendMessage(EventType.SENT_TEST_REQUEST, nowNs);
        }
    }

    private void onLogout(FixMessage logout, long nowNs) {
        if (state == State.LOGGING_OUT) {
            // Only after a complete exchange has the broker read all that a reset would waive.
            resetsAtLogon = logoutPurpose == LogoutPurpose.RESET && !inbound.hasGap();
            disconnect(DisconnectReason.LOGOUT_BY_BROKER, nowNs);
        } else {
            sendMessage(EventType.SENT_LOGOUT, nowNs);
            writeOutput(nowNs);
            disconnect(DisconnectReason.LOGOUT_BY_VENUE, nowNs);
            if (plan.resetsAtEndOfDay() && NEW_LOGON_TEXT.equals(logout.getString(Tags.TEXT))) {
                startScheduledReset();
            }
        }
    }

    private void onLogonRefused(FixMessage logout, long nowNs) {
        Event refusal = history.appendEvent(EventType.LOGON_REFUSED, nowNs, context.appendedEvent);
        String text = logout.getString(Tags.TEXT);
        // While a reset may be due, the Logout can belong to either numbering.
        refusal.setSeqNum(resetsAtLogon || plan.resetsAtEndOfDay() ? 0 : (int) logout.getLong(Tags.MSG_SEQ_NUM));
        refusal.setRangeBegin(plan.countsLogouts() ? inbound.skipNumber() : 0);
        if (text.startsWith(RESET_DUE_PREFIX)) {
            startScheduledReset();
        } else if (text.startsWith(TOO_LOW_PREFIX)) {
            // No reset is due, so a broker that has made one needs 141=Y.
            isResetScheduled = false;
        }
    }

    /** The Logons that follow have no 141=Y, and each takes a number. */
    private void startScheduledReset() {
        resetsAtLogon = true;
        isResetScheduled = true;
        outbound.abandonUnsettledRequests();
        outbound.resetNumbers();
        inbound.resetNumbers();
    }

    private void startResend(int beginSeqNum, int endSeqNum) {
        outbound.startResend(beginSeqNum, endSeqNum, context.random.nextDouble() < settings.gapFillRatio());
        scheduleFlush();
    }

    private void requestGap(long nowNs) {
        int lastSeqNum = inbound.markGapRequested();
        sendResendRequest(context.random.nextBoolean() ? lastSeqNum : 0, nowNs);
    }

    private void sendResendRequest(int endSeqNum, long nowNs) {
        Event request = sendMessage(EventType.SENT_RESEND_REQUEST, nowNs);
        request.setCode((byte) 1);
        request.setRangeBegin(inbound.getNextExpected());
        request.setRangeEnd(endSeqNum);
    }

    private Event sendMessage(EventType type, long timeNs) {
        Event message = outbound.appendMessage(type, timeNs);
        scheduleFlush();
        return message;
    }

    private void scheduleFlush() {
        if (!isDirty && outbound.hasOutput()) {
            isDirty = true;
            context.dirtySessions.add(this);
        }
    }

    private void writeOutput(long nowNs) {
        for (int count = 0;
                count < SessionSocket.MAX_BUFFERS_PER_STEP && socket.canWrite() && outbound.hasOutput();
                count++) {
            context.encoder.readClock(context.environment.getClock());
            outbound.encodeBatch(context.encoder);
            socket.writeBatch(context.encoder.getBatch(), context.encoder.getBatchLength());
            heartbeats.onMessageSent(nowNs);
        }
    }

    private void publishSynchronization() {
        if (wasSynchronized != isSynchronized()) {
            wasSynchronized = !wasSynchronized;
            context.metrics.onSynchronizationChanged(wasSynchronized);
        }
    }

    private void setState(State newState, long nowNs) {
        state = newState;
        stateStartNs = nowNs;
    }
}
