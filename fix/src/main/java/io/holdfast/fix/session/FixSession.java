package io.holdfast.fix.session;

import static io.holdfast.fix.codec.SessionRejectReason.COMP_ID_PROBLEM;
import static io.holdfast.fix.codec.SessionRejectReason.REQUIRED_TAG_MISSING;
import static io.holdfast.fix.codec.SessionRejectReason.SENDING_TIME_ACCURACY_PROBLEM;
import static io.holdfast.fix.codec.SessionRejectReason.VALUE_IS_INCORRECT;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionRejectReason;
import io.holdfast.fix.codec.Tags;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The session protocol of one connection, from the reply to its Logon until it is closed. */
public final class FixSession {
    private static final long LOGOUT_REPLY_TIMEOUT_NS = 1_000_000_000L;

    /** After this long without input, a resend that has filled its gap will not bring the messages dropped behind it. */
    private static final long RESEND_IDLE_TIMEOUT_NS = 250_000_000L;

    /** For how long the broker's Logout or reset waits for the remaining reports of its requests. */
    private static final long MASS_ANSWER_TIMEOUT_NS = 5_000_000_000L;

    /** For how long a Logout waits for the broker to show that it has no gap. */
    private static final long GAP_PROBE_TIMEOUT_NS = 500_000_000L;

    /** For how long a Logout waits for the answer to a TestRequest. Stock engines disconnect 2 s after their own Logout. */
    private static final long CONFIRMATION_TIMEOUT_NS = 1_000_000_000L;

    /** A request that its engine has stored for this long would execute late. */
    private static final long MAX_STORED_REQUEST_AGE_NS = 2_000_000_000L;

    private static final long NEVER = Long.MAX_VALUE;

    private final SessionHost host;
    private final SessionIdentity identity;
    private final SessionRules rules;
    private final LogonRequest logon;
    private final DeferredAnswers deferredAnswers;
    private final SessionMessages messages;
    private final InboundSequence inbound;
    private final HeartbeatTimer timer;
    private final OutstandingResendRequest resendRequest = new OutstandingResendRequest();
    private State state = State.ACTIVE;
    private DisconnectReason endReason = DisconnectReason.LOGOUT_BY_BROKER;
    private @Nullable String logoutText;
    private @Nullable LogonRequest resetLogon;
    private byte[] resetLogonBytes = {};
    private boolean isSkippingGaps;
    private boolean acceptsRequestsAfterLogout;
    private boolean isResetDue;

    /** A resend must not gap-fill the TestRequest and the Logout of a scheduled reset, which the broker has yet to handle. */
    private long maxResendSeqNum = Long.MAX_VALUE;

    private long lastResponseNs = NEVER;
    private long confirmationRequestNs = NEVER;
    private long logoutSentNs;

    /** The first message after the Logon that is no resend. The broker's engine has numbered the earlier ones without sending them. */
    private long firstLiveSeqNum = Long.MAX_VALUE;

    /** From when the broker could have answered the Logout, and the venue would have read that answer. */
    private long logoutAnswerableNs;

    private long maxLogoutWaitNs = LOGOUT_REPLY_TIMEOUT_NS;
    private long lastInputNs;
    private long nowNs;

    private enum State {
        ACTIVE,
        /** Input has stopped; the Logout or the reset follows once every request is answered. */
        ENDING,
        /** The Logout waits for the answer to a TestRequest, and only that is still handled. */
        CONFIRMING_OUTPUT,
        AWAITING_LOGOUT,
        ENDED
    }

    public FixSession(
            SessionHost host,
            SessionIdentity identity,
            SessionRules rules,
            LogonRequest logon,
            long nextInboundSeqNum,
            long nowNs) {
        this.host = host;
        this.identity = identity;
        this.rules = rules;
        this.logon = logon;
        this.nowNs = nowNs;
        deferredAnswers = new DeferredAnswers(host);
        messages = new SessionMessages(host, identity.getVersion(), deferredAnswers);
        inbound = new InboundSequence(nextInboundSeqNum, host);
        timer = new HeartbeatTimer(logon.heartbeatSeconds(), nowNs);
    }

    public long getNextInboundSeqNum() {
        return inbound.getNextSeqNum();
    }

    /** Tells whether a received message waits for the broker's resend of earlier ones. */
    public boolean hasInboundGap() {
        return inbound.getNextSeqNum() <= inbound.getHighestEarlySeqNum();
    }

    public boolean canAcceptMessage() {
        return state == State.ACTIVE || state == State.AWAITING_LOGOUT || state == State.CONFIRMING_OUTPUT;
    }

    /** Tells whether application messages may still be sent, which is until the venue's Logout. */
    public boolean canSendMessage() {
        return state == State.ACTIVE || state == State.ENDING || state == State.CONFIRMING_OUTPUT;
    }

    /** Tells whether the broker's Logout is unanswered only because a TestRequest is. */
    public boolean isConfirmingOutput() {
        return state == State.CONFIRMING_OUTPUT && endReason == DisconnectReason.LOGOUT_BY_BROKER;
    }

    /**
     * Tells whether the broker may have given up on {@code message}: it is a resend that fills the gap around this
     * connection's Logon, or it waited behind a gap that a sequence reset has ended.
     */
    public boolean isStaleRequest(FixMessage message) {
        return isSkippingGaps
                || (message.getFlag(Tags.POSS_DUP_FLAG)
                        && (message.getLong(Tags.MSG_SEQ_NUM) < logon.seqNum() || wasStoredDuringLogon(message)));
    }

    /** An engine only stores what it numbers between its Logon and the reply, until its next message reveals the gap. */
    private boolean wasStoredDuringLogon(FixMessage resent) {
        long origSendingTimeNs = resent.getTimestampNs(Tags.ORIG_SENDING_TIME);
        return resent.getLong(Tags.MSG_SEQ_NUM) < firstLiveSeqNum
                && origSendingTimeNs >= logon.sendingTimeNs()
                && resent.getTimestampNs(Tags.SENDING_TIME) - origSendingTimeNs >= MAX_STORED_REQUEST_AGE_NS;
    }

    /** Answers the Logon, with a Logout if it cannot be accepted, and starts the recovery of both directions. */
    public void answerLogon() {
        long replySeqNum = host.getNextOutboundSeqNum();
        String problem = logon.findProblem(inbound.getNextSeqNum(), replySeqNum);
        if (problem != null) {
            endReason = DisconnectReason.INVALID_LOGON;
            messages.sendLogout(problem);
            endSession();
            return;
        }
        boolean hasGap = logon.seqNum() > inbound.getNextSeqNum();
        if (!hasGap) {
            inbound.advanceTo(logon.seqNum() + 1);
        }
        messages.sendLogon(logon, inbound.getNextSeqNum());
        if (logon.nextExpectedSeqNum() != 0 && logon.nextExpectedSeqNum() < replySeqNum) {
            host.resendMessages(logon.nextExpectedSeqNum(), replySeqNum, /* isOpenEnded= */ false);
        }
        if (hasGap) {
            inbound.queueHandled(logon.seqNum());
            inbound.startRecovery(logon.seqNum(), nowNs);
            // Tag 789 in the reply is itself the request for a resend.
            if (messages.repliesWithNextExpectedSeqNum(logon)) {
                resendRequest.onSent(replySeqNum, inbound.getNextSeqNum());
            } else {
                sendResendRequest();
            }
        }
    }

    /** Handles {@code message}, parsed from the {@code length} bytes at {@code offset} of its buffer. */
    public void onMessage(FixMessage message, int offset, int length, long nowNs, long epochNs) {
        this.nowNs = nowNs;
        lastInputNs = nowNs;
        timer.onReceived(nowNs);
        if (state == State.AWAITING_LOGOUT) {
            onMessageAfterLogout(message, offset, length, epochNs);
        } else if (state == State.CONFIRMING_OUTPUT) {
            if (message.getMsgType() == MsgTypes.HEARTBEAT) {
                consumeIfExpected(message);
            }
        } else if (checkHeader(message, epochNs)) {
            if (firstLiveSeqNum == Long.MAX_VALUE && !message.getFlag(Tags.POSS_DUP_FLAG)) {
                firstLiveSeqNum = message.getLong(Tags.MSG_SEQ_NUM);
            }
            sequenceMessage(message, offset, length, epochNs);
            processQueuedMessages();
        }
    }

    public void onOversizedMessage() {
        logOut(
                "BodyLength exceeds the limit of " + FixFramer.MAX_MESSAGE_LENGTH + " bytes",
                DisconnectReason.PROTOCOL_ERROR);
    }

    public void onMessageSent(long nowNs) {
        timer.onSent(nowNs);
    }

    /** Runs the timers. The inbound ones stand still while the gateway holds back reads. */
    public void onTimer(long nowNs, boolean inputSuspended) {
        this.nowNs = nowNs;
        if (state == State.AWAITING_LOGOUT) {
            awaitLogout(inputSuspended);
        }
        if (state != State.ACTIVE) {
            return;
        }
        if (inputSuspended) {
            timer.onReceived(nowNs);
        }
        if (!continueRecovery(inputSuspended)) {
            return;
        }
        switch (timer.pollAction(nowNs)) {
            case NONE -> {}
            case HEARTBEAT -> messages.sendHeartbeat();
            case TEST_REQUEST -> messages.sendTestRequest();
            case DISCONNECT -> host.disconnect(DisconnectReason.HEARTBEAT_TIMEOUT, false);
        }
    }

    /** Logs the broker out once its requests are answered. A session that is already ending accepts no further request. */
    public void logOut(@Nullable String text, DisconnectReason reason) {
        if (state == State.ACTIVE) {
            logoutText = text;
            endReason = reason;
            state = State.ENDING;
        } else {
            acceptsRequestsAfterLogout = false;
            maxLogoutWaitNs = Math.min(maxLogoutWaitNs, LOGOUT_REPLY_TIMEOUT_NS);
        }
    }

    /**
     * Like {@link #logOut}, but the requests that cross the Logout still execute, and the next connection gets their
     * reports. Returns false if the session is already ending.
     *
     * @param maxWaitNs bounds the wait for the broker's Logout, which lasts while either side is behind with reading
     */
    public boolean logOutForMove(String text, long maxWaitNs) {
        if (state != State.ACTIVE) {
            maxLogoutWaitNs = Math.min(maxLogoutWaitNs, maxWaitNs);
            return false;
        }
        maxLogoutWaitNs = maxWaitNs;
        acceptsRequestsAfterLogout = true;
        logOut(text, DisconnectReason.LOGOUT_BY_VENUE);
        return true;
    }

    /** Like {@link #logOutForMove}. No later connection can fill a gap, so the requests behind one are handled at the end. */
    public void logOutForReset(String text, long maxWaitNs) {
        isResetDue = true;
        logOutForMove(text, maxWaitNs);
    }

    /** Must be called as the connection ends. */
    public void skipGapsIfResetDue() {
        if (isResetDue && acceptsRequestsAfterLogout) {
            skipGaps();
        }
    }

    /**
     * Completes a logout or a reset that waited for answers. Returns true while it still waits. A Logout also waits for a resend; a move
     * or a disabled session cannot, and half-closes the connection instead.
     */
    public boolean continueEnding(long nowNs) {
        if (state == State.CONFIRMING_OUTPUT) {
            if (host.needsConfirmation(endReason) && nowNs - confirmationRequestNs < CONFIRMATION_TIMEOUT_NS) {
                return true;
            }
            state = State.ENDING;
        }
        if (state != State.ENDING || host.hasUnansweredRequests()) {
            return state == State.ENDING;
        }
        lastResponseNs = Math.min(lastResponseNs, nowNs);
        boolean mayWait = nowNs - lastResponseNs < getMassAnswerTimeoutNs();
        // The answer to the broker's Logout says that every request has had a response.
        boolean lacksResponse = resetLogon == null
                && endReason == DisconnectReason.LOGOUT_BY_BROKER
                && host.hasHeldRequestWithoutResponse();
        if (mayWait && (lacksResponse || host.pollUnfinishedAnswers())) {
            return true;
        }
        if (resetLogon != null) {
            state = State.ENDED;
            host.restartSession(resetLogon, resetLogonBytes);
            return false;
        }
        // An engine that counts a Logout ahead of its gap, such as QuickFIX C++, never asks for the gap's first message
        // again.
        if (!isResetDue && host.mayBrokerHaveGap()) {
            if (host.isResending() && (mayWait || endReason != DisconnectReason.LOGOUT_BY_VENUE)) {
                return true;
            }
            if (nowNs - lastResponseNs < GAP_PROBE_TIMEOUT_NS && host.probeBrokerGap()) {
                return true;
            }
            host.endOutputWithoutLogout();
        } else if (lacksResponse) {
            host.endOutputWithoutLogout();
        } else if (tryRequestConfirmation(nowNs)) {
            return true;
        } else {
            sendLogout();
        }
        deferredAnswers.onOutputEnded();
        if (endReason == DisconnectReason.LOGOUT_BY_BROKER) {
            endSession();
        } else {
            state = State.AWAITING_LOGOUT;
            logoutSentNs = nowNs;
            logoutAnswerableNs = nowNs;
        }
        return false;
    }

    /** Returns for how long the session has waited for the answer to the venue's Logout. */
    public long getLogoutWaitNs() {
        return nowNs - logoutSentNs;
    }

    public void sendHeartbeat() {
        messages.sendHeartbeat();
    }

    public void sendTestRequest() {
        messages.sendTestRequest();
    }

    public void rejectMessage(FixMessage message, SessionRejectReason reason, int refTag) {
        messages.sendReject(message, reason, refTag);
    }

    public boolean hasDeferredAnswers() {
        return !deferredAnswers.isEmpty();
    }

    /** Must be called before the connection is closed, so that the next one can recover the answers to malformed requests. */
    public void replaceDeferredRejects() {
        deferredAnswers.replaceWithBusinessRejects();
    }

    /** Must be called when {@link SessionHost#mayBrokerHaveGap} may have become false. */
    public void sendDeferredAnswers() {
        if (canSendMessage()) {
            deferredAnswers.sendAllIfDue();
        }
    }

    /** Lets the answers to TestRequests pass the deferred Rejects, whose resend an outage can stall indefinitely. */
    public void sendDeferredHeartbeats() {
        if (state == State.ACTIVE) {
            deferredAnswers.sendHeartbeats();
        }
    }

    /** An engine reads nothing after the answer to its Logout, so the TestRequest is answered first. */
    private boolean tryRequestConfirmation(long nowNs) {
        if (confirmationRequestNs != NEVER || !host.needsConfirmation(endReason)) {
            return false;
        }
        confirmationRequestNs = nowNs;
        state = State.CONFIRMING_OUTPUT;
        deferredAnswers.sendAll();
        messages.sendTestRequest();
        return true;
    }

    private void sendLogout() {
        deferredAnswers.sendAll();
        if (isResetDue && endReason == DisconnectReason.LOGOUT_BY_VENUE) {
            maxResendSeqNum = host.getNextOutboundSeqNum() - 1;
            // Its answer confirms the output that the reset will waive.
            messages.sendTestRequest();
        } else if (acceptsRequestsAfterLogout && host.hasUnconfirmedOutput()) {
            messages.sendTestRequest();
        }
        messages.sendLogout(logoutText);
    }

    /** Returns false if the session ends because the broker does not fill its gap. */
    private boolean continueRecovery(boolean inputSuspended) {
        long nextSeqNum = inbound.getNextSeqNum();
        // A broker that discards messages above its gap can see no request until the venue's resend has ended.
        boolean isSuspended = inputSuspended || (resendRequest.mayBeLost(nextSeqNum) && host.isResending());
        if (inbound.hasRecoveryTimedOut(nowNs, isSuspended)) {
            logOut("Timed out waiting for the resend of MsgSeqNum " + nextSeqNum, DisconnectReason.PROTOCOL_ERROR);
            return false;
        }
        if (resendRequest.isRetryDue(nextSeqNum, nowNs, isSuspended)) {
            sendResendRequest();
        } else if (hasInboundGap() && !inputSuspended && nowNs - lastInputNs >= RESEND_IDLE_TIMEOUT_NS) {
            requestResend(inbound.getHighestEarlySeqNum() + 1);
        }
        return true;
    }

    /** Before the Logout of a move, the broker's further requests wait unread, so that timeout is short. */
    private long getMassAnswerTimeoutNs() {
        if (endReason == DisconnectReason.LOGOUT_BY_BROKER) {
            return MASS_ANSWER_TIMEOUT_NS;
        }
        return acceptsRequestsAfterLogout ? LOGOUT_REPLY_TIMEOUT_NS / 2 : 0;
    }

    private void awaitLogout(boolean inputSuspended) {
        if (inputSuspended) {
            timer.onReceived(nowNs);
        }
        if (inputSuspended || host.mayHaveUnreadOutput()) {
            logoutAnswerableNs = nowNs;
        }
        // After a reset no resend recovers a request that the network has delayed.
        if ((!isResetDue && nowNs - logoutAnswerableNs >= LOGOUT_REPLY_TIMEOUT_NS)
                || getLogoutWaitNs() >= maxLogoutWaitNs
                || timer.hasInputTimedOut(nowNs)) {
            endSession();
        }
    }

    private void onMessageAfterLogout(FixMessage message, int offset, int length, long epochNs) {
        int msgType = message.getMsgType();
        if (msgType == MsgTypes.LOGOUT) {
            consumeIfExpected(message);
            endSession();
        } else if (acceptsRequestsAfterLogout && hasValidHeader(message, epochNs)) {
            if (isResetDue && isNewResendRequest(message) && validateMessage(message)) {
                // An engine may answer the Logout only once its gap is filled, and no later connection can do that.
                serveResendRequest(message);
            }
            if (!isNextMessage(message) || (isResetDue && inbound.getFirstQueuedSeqNum() != 0)) {
                queueRequestUntilReset(message, offset, length);
            } else if (MsgTypes.isSessionMessage(msgType)) {
                // The broker reads nothing after the Logout, and asks again for any gap at its next Logon.
                consumeIfExpected(message);
            } else {
                logoutAnswerableNs = nowNs;
                processMessage(message);
            }
        }
    }

    private boolean isNewResendRequest(FixMessage message) {
        return message.getMsgType() == MsgTypes.RESEND_REQUEST
                && message.getLong(Tags.MSG_SEQ_NUM) >= inbound.getNextSeqNum();
    }

    /** Any other message, and so all that follow it, is left to the next connection's ResendRequest. */
    private boolean isNextMessage(FixMessage message) {
        return message.getLong(Tags.MSG_SEQ_NUM) == inbound.getNextSeqNum()
                && message.getMsgType() != MsgTypes.SEQUENCE_RESET
                && !message.getFlag(Tags.POSS_DUP_FLAG);
    }

    private void queueRequestUntilReset(FixMessage message, int offset, int length) {
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (isResetDue
                && seqNum >= inbound.getNextSeqNum()
                && InboundSequence.isInRange(seqNum + 1)
                && !MsgTypes.isSessionMessage(message.getMsgType())) {
            logoutAnswerableNs = nowNs;
            inbound.queueMessage(seqNum, message.getBuffer(), offset, length);
        }
    }

    private boolean hasValidHeader(FixMessage message, long epochNs) {
        return message.hasBeginString(identity.getVersion())
                && identity.matchesCompIds(message)
                && !rules.isInaccurate(message.getTimestampNs(Tags.SENDING_TIME), epochNs, host.getInputDelayNs());
    }

    /** Checks what must hold whatever the message's number is. Returns false if the session ends over it. */
    private boolean checkHeader(FixMessage message, long epochNs) {
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (!message.hasBeginString(identity.getVersion())) {
            logOut("Incorrect BeginString", DisconnectReason.PROTOCOL_ERROR);
        } else if (seqNum < 0 || seqNum > InboundSequence.MAX_SEQ_NUM) {
            logOut(InboundSequence.OUT_OF_RANGE_TEXT, DisconnectReason.PROTOCOL_ERROR);
        } else if (!identity.matchesCompIds(message) && hasCompIds(message)) {
            rejectAndLogOut(message, COMP_ID_PROBLEM, SessionMessages.NO_TAG, consumeIfExpected(message));
        } else if (rules.isInaccurate(message.getTimestampNs(Tags.SENDING_TIME), epochNs, host.getInputDelayNs())) {
            rejectAndLogOut(message, SENDING_TIME_ACCURACY_PROBLEM, Tags.SENDING_TIME, consumeIfExpected(message));
        }
        return state == State.ACTIVE;
    }

    private static boolean hasCompIds(FixMessage message) {
        return message.getLength(Tags.SENDER_COMP_ID) > 0 && message.getLength(Tags.TARGET_COMP_ID) > 0;
    }

    private void sequenceMessage(FixMessage message, int offset, int length, long epochNs) {
        int msgType = message.getMsgType();
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (msgType == MsgTypes.LOGON && message.getFlag(Tags.RESET_SEQ_NUM_FLAG)) {
            resetLogonBytes = new byte[length];
            message.getBuffer().getBytes(offset, resetLogonBytes);
            onResetLogon(
                    LogonRequest.decodeLogon(message, identity.getVersion(), rules, epochNs),
                    host.hasCredentials(message));
        } else if (msgType == MsgTypes.SEQUENCE_RESET && !message.getFlag(Tags.GAP_FILL_FLAG)) {
            if (validateMessage(message)) {
                applySequenceReset(message);
            }
        } else if (seqNum == inbound.getNextSeqNum()) {
            processMessage(message);
        } else if (msgType == MsgTypes.LOGOUT && !message.getFlag(Tags.POSS_DUP_FLAG)) {
            logOut(null, DisconnectReason.LOGOUT_BY_BROKER);
        } else if (seqNum > inbound.getNextSeqNum()) {
            onHighSeqNum(message, offset, length);
        } else if (message.getFlag(Tags.POSS_DUP_FLAG)) {
            checkOrigSendingTime(message, /* isInSequence= */ false);
        } else {
            logOut(InboundSequence.describeLowSeqNum(seqNum, inbound.getNextSeqNum()), DisconnectReason.PROTOCOL_ERROR);
        }
    }

    private void onResetLogon(LogonRequest request, boolean hasCredentials) {
        if (request.problem() != null) {
            logOut(request.problem(), DisconnectReason.INVALID_LOGON);
            return;
        }
        if (hasCredentials) {
            skipGaps();
        }
        if (state == State.ACTIVE) {
            resetLogon = request;
            state = State.ENDING;
        }
    }

    private void onHighSeqNum(FixMessage message, int offset, int length) {
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (message.getMsgType() == MsgTypes.RESEND_REQUEST) {
            // Served at once: a broker that waits for it before filling its own gap would otherwise deadlock.
            if (validateMessage(message)) {
                serveResendRequest(message);
            }
            inbound.queueHandled(seqNum);
        } else {
            inbound.queueMessage(seqNum, message.getBuffer(), offset, length);
        }
        requestResend(seqNum);
    }

    private void requestResend(long receivedSeqNum) {
        if (!inbound.isRecovering()) {
            inbound.startRecovery(receivedSeqNum, nowNs);
            sendResendRequest();
        }
    }

    private void sendResendRequest() {
        resendRequest.onSent(host.getNextOutboundSeqNum(), inbound.getNextSeqNum());
        messages.sendResendRequest(inbound.getNextSeqNum());
    }

    private void processQueuedMessages() {
        while (state == State.ACTIVE && inbound.getFirstQueuedSeqNum() != 0) {
            byte[] queued = inbound.pollExpected();
            if (queued == null) {
                if (inbound.getFirstQueuedSeqNum() != 0) {
                    requestResend(inbound.getFirstQueuedSeqNum());
                }
                return;
            }
            if (parseQueuedMessage(queued)) {
                processMessage(rules.queuedMessage());
            } else {
                inbound.advanceTo(inbound.getNextSeqNum() + 1);
            }
        }
    }

    private boolean parseQueuedMessage(byte[] queued) {
        return queued.length > 0 && rules.queuedMessage().parse(new UnsafeBuffer(queued), 0, queued.length);
    }

    private void processMessage(FixMessage message) {
        if (message.getMsgType() == MsgTypes.SEQUENCE_RESET
                && message.getLong(Tags.NEW_SEQ_NO) == inbound.getNextSeqNum()) {
            // The gap fill says that its own number is still to come, and QuickFIX/J gives that to its next request.
            messages.sendReject(message, VALUE_IS_INCORRECT, Tags.NEW_SEQ_NO);
            return;
        }
        inbound.advanceTo(inbound.getNextSeqNum() + 1);
        if (!validateMessage(message)
                || (message.getFlag(Tags.POSS_DUP_FLAG) && !checkOrigSendingTime(message, /* isInSequence= */ true))) {
            return;
        }
        int msgType = message.getMsgType();
        if ((msgType == MsgTypes.LOGON || msgType == MsgTypes.LOGOUT) && isStaleRequest(message)) {
            // It belongs to an earlier connection, and the broker's engine has resent it instead of gap-filling it.
            return;
        }
        switch (msgType) {
            case MsgTypes.HEARTBEAT, MsgTypes.REJECT, MsgTypes.BUSINESS_MESSAGE_REJECT -> {}
            case MsgTypes.TEST_REQUEST -> messages.answerTestRequest(message);
            case MsgTypes.RESEND_REQUEST -> serveResendRequest(message);
            case MsgTypes.SEQUENCE_RESET -> applySequenceReset(message);
            case MsgTypes.LOGOUT -> logOut(null, DisconnectReason.LOGOUT_BY_BROKER);
            case MsgTypes.LOGON -> logOut("Already logged on", DisconnectReason.PROTOCOL_ERROR);
            default -> host.onApplicationMessage(message);
        }
    }

    private boolean validateMessage(FixMessage message) {
        SessionRejectReason reason = rules.validator().validate(message, identity.getVersion());
        if (reason != null) {
            messages.sendReject(message, reason, rules.validator().getRefTag());
        }
        return reason == null;
    }

    private boolean checkOrigSendingTime(FixMessage message, boolean isInSequence) {
        if (message.getMsgType() == MsgTypes.SEQUENCE_RESET) {
            return true;
        }
        if (!message.hasField(Tags.ORIG_SENDING_TIME)) {
            messages.sendReject(message, REQUIRED_TAG_MISSING, Tags.ORIG_SENDING_TIME, isInSequence);
            return false;
        }
        if (message.getTimestampNs(Tags.ORIG_SENDING_TIME) > message.getTimestampNs(Tags.SENDING_TIME)) {
            rejectAndLogOut(message, SENDING_TIME_ACCURACY_PROBLEM, Tags.ORIG_SENDING_TIME, isInSequence);
            return false;
        }
        return true;
    }

    private void applySequenceReset(FixMessage message) {
        long newSeqNum = message.getLong(Tags.NEW_SEQ_NO);
        if (newSeqNum < inbound.getNextSeqNum()) {
            messages.sendReject(message, VALUE_IS_INCORRECT, Tags.NEW_SEQ_NO);
        } else if (newSeqNum > InboundSequence.MAX_SEQ_NUM) {
            logOut(InboundSequence.OUT_OF_RANGE_TEXT, DisconnectReason.PROTOCOL_ERROR);
        } else {
            skipTo(newSeqNum);
        }
    }

    /** No resend can fill a gap any more, so the requests behind it are stale. */
    private void skipGaps() {
        isSkippingGaps = true;
        skipTo(Math.max(inbound.getNextSeqNum(), inbound.getHighestEarlySeqNum() + 1));
        isSkippingGaps = false;
    }

    /** A request that has arrived gets an answer, even if the broker's engine gap-fills it with the lost ones. */
    private void skipTo(long newSeqNum) {
        while (canAcceptMessage()
                && inbound.getFirstQueuedSeqNum() != 0
                && inbound.getFirstQueuedSeqNum() < newSeqNum) {
            inbound.advanceTo(inbound.getFirstQueuedSeqNum());
            byte[] queued = inbound.pollExpected();
            if (queued != null
                    && parseQueuedMessage(queued)
                    && !MsgTypes.isSessionMessage(rules.queuedMessage().getMsgType())) {
                processMessage(rules.queuedMessage());
            }
        }
        inbound.advanceTo(newSeqNum);
    }

    private void serveResendRequest(FixMessage message) {
        long lastSeqNum = host.getNextOutboundSeqNum() - 1;
        long beginSeqNum = message.getLong(Tags.BEGIN_SEQ_NO);
        long endSeqNum = message.getLong(Tags.END_SEQ_NO);
        if (beginSeqNum < 1 || beginSeqNum > lastSeqNum) {
            messages.sendReject(message, VALUE_IS_INCORRECT, Tags.BEGIN_SEQ_NO);
        } else if (endSeqNum != 0 && endSeqNum < beginSeqNum) {
            messages.sendReject(message, VALUE_IS_INCORRECT, Tags.END_SEQ_NO);
        } else {
            long lastResentSeqNum = endSeqNum == 0 ? lastSeqNum : Math.min(endSeqNum, lastSeqNum);
            if (beginSeqNum <= maxResendSeqNum) {
                lastResentSeqNum = Math.min(lastResentSeqNum, maxResendSeqNum);
            }
            resendRequest.onResendRequested(beginSeqNum, lastResentSeqNum, nowNs);
            host.resendMessages(
                    beginSeqNum, lastResentSeqNum, endSeqNum != lastResentSeqNum && lastResentSeqNum == lastSeqNum);
        }
    }

    private void rejectAndLogOut(FixMessage message, SessionRejectReason reason, int refTag, boolean isInSequence) {
        messages.sendReject(message, reason, refTag, isInSequence);
        logOut(reason.getText(), DisconnectReason.PROTOCOL_ERROR);
    }

    /** Returns whether {@code message} had the expected MsgSeqNum. */
    private boolean consumeIfExpected(FixMessage message) {
        boolean isExpected = message.getLong(Tags.MSG_SEQ_NUM) == inbound.getNextSeqNum();
        if (isExpected) {
            inbound.advanceTo(inbound.getNextSeqNum() + 1);
        }
        return isExpected;
    }

    private void endSession() {
        skipGapsIfResetDue();
        state = State.ENDED;
        host.disconnect(endReason, true);
    }
}
