package io.holdfast.marketdata.fix;

import io.holdfast.config.SessionDefinition;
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
import io.holdfast.fix.session.SessionRules;
import io.holdfast.marketdata.port.Availability;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.platform.Clock;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One subscriber's FIX session, from its Logon on. Nothing of it outlasts the connection or reaches the cluster. */
final class SubscriberSession implements SessionHost {
    private static final int MAX_GAP_QUEUE_BYTES = 64 * 1024;

    /** A snapshot waits while more output than this is unsent, so that a large request does not fill the backlog. */
    private static final int MAX_BACKLOG_BEFORE_SNAPSHOT = 64 * 1024;

    private final SubscriberSocket socket;
    private final SessionDefinition definition;
    private final Clock clock;
    private final FixOutput output;
    private final SessionSubscriptions subscriptions;
    private final FixSession protocol;
    private byte @Nullable [] resetLogon;
    private int gapQueueBytes;

    SubscriberSession(
            SubscriberSocket socket,
            SessionDefinition definition,
            LogonRequest logon,
            SessionRules rules,
            FixWriter writer,
            LevelPublisher publisher,
            OutputScheduler scheduler,
            Clock clock) {
        this.socket = socket;
        this.definition = definition;
        this.clock = clock;
        SessionIdentity identity = LogonAuthenticator.createIdentity(definition);
        output = new FixOutput(socket, identity.getOutboundHeader(), writer, scheduler, clock);
        subscriptions = new SessionSubscriptions(publisher, output);
        protocol = new FixSession(this, identity, rules, logon, /* nextInboundSeqNum= */ 1, clock.getNanoTime());
    }

    SessionDefinition getDefinition() {
        return definition;
    }

    boolean isActive() {
        return socket.isOpen() && protocol.canAcceptMessage() && protocol.canSendMessage();
    }

    boolean isClosed() {
        return !socket.isOpen() || resetLogon != null;
    }

    /** Returns the Logon with which the subscriber has ended this session to start another, or null. */
    byte @Nullable [] getResetLogon() {
        return resetLogon;
    }

    void answerLogon() {
        protocol.answerLogon();
    }

    void onMessage(FixMessage message, int offset, int length) {
        if (protocol.canAcceptMessage()) {
            protocol.onMessage(message, offset, length, clock.getNanoTime(), clock.getEpochNanos());
            continueEnding();
        }
    }

    void onOversizedMessage() {
        protocol.onOversizedMessage();
        continueEnding();
    }

    void runTimers(long nowNs) {
        protocol.onMessageSent(output.getLastSentNs());
        protocol.onTimer(nowNs, /* inputSuspended= */ false);
        continueEnding();
    }

    void sendAvailability(Availability availability) {
        if (isActive()) {
            output.sendAvailability(availability);
        }
    }

    /** Closes the connection behind a Logout. */
    void logOut(String text, CloseReason reason) {
        protocol.logOut(text, DisconnectReason.LOGOUT_BY_VENUE);
        continueEnding();
        socket.closeAfterOutput(reason);
    }

    boolean canSendSnapshot() {
        return subscriptions.needsSnapshot()
                && socket.getQueuedBytes() + output.getQueueLength() <= MAX_BACKLOG_BEFORE_SNAPSHOT;
    }

    /** See {@link LevelPublisher#sendNextSnapshot}. */
    int sendNextSnapshot() {
        return subscriptions.sendNextSnapshot();
    }

    @Override
    public void onApplicationMessage(FixMessage message) {
        int idLength = message.getLength(Tags.MD_REQ_ID);
        if (message.getMsgType() != MsgTypes.MARKET_DATA_REQUEST) {
            output.sendUnsupportedTypeReject(message);
        } else if (idLength == 0) {
            protocol.rejectMessage(message, SessionRejectReason.REQUIRED_TAG_MISSING, Tags.MD_REQ_ID);
        } else if (idLength > MarketDataRequest.MAX_ID_LENGTH) {
            protocol.rejectMessage(message, SessionRejectReason.VALUE_IS_INCORRECT, Tags.MD_REQ_ID);
        } else {
            subscriptions.handleRequest(message);
        }
    }

    @Override
    public FixWriter beginMessage(int msgType) {
        return output.beginMessage(msgType);
    }

    @Override
    public void sendMessage() {
        output.sendMessage();
    }

    @Override
    public long getNextOutboundSeqNum() {
        return output.getNextSeqNum();
    }

    /** A subscriber that has lost a refresh has wrong books, so it must subscribe again. */
    @Override
    public void resendMessages(long beginSeqNum, long endSeqNum, boolean isOpenEnded) {
        output.sendGapFill(beginSeqNum, endSeqNum);
        subscriptions.endSubscriptions("Market data is not resent; subscribe again");
    }

    @Override
    public void restartSession(LogonRequest logon, byte[] logonBytes) {
        resetLogon = logonBytes;
        subscriptions.removeAllSubscriptions();
        output.discardQueue();
    }

    @Override
    public boolean hasCredentials(FixMessage logon) {
        return LogonAuthenticator.hasCredentials(logon, definition);
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean afterOutput) {
        CloseReason closeReason = switch (reason) {
            case LOGOUT_BY_BROKER -> CloseReason.CLOSED_BY_SUBSCRIBER;
            case HEARTBEAT_TIMEOUT -> CloseReason.HEARTBEAT_TIMEOUT;
            default -> CloseReason.PROTOCOL_ERROR;
        };
        if (afterOutput) {
            socket.closeAfterOutput(closeReason);
        } else {
            socket.closeNow(closeReason);
        }
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
        boolean hasRoom = gapQueueBytes + byteCount <= MAX_GAP_QUEUE_BYTES;
        gapQueueBytes += hasRoom ? byteCount : 0;
        return hasRoom;
    }

    @Override
    public boolean tryReserveSpareBytes(int byteCount) {
        return tryReserveBytes(byteCount);
    }

    @Override
    public void releaseBytes(int byteCount) {
        gapQueueBytes -= byteCount;
    }

    @Override
    public boolean mayHaveUnreadOutput() {
        return !socket.isDrained();
    }

    // The remaining calls concern stored messages and requests in flight, which a market data session never has.

    @Override
    public void onInvalidMessage() {}

    @Override
    public @Nullable DirectBuffer encodeBusinessReject(FixMessage rejected) {
        return null;
    }

    @Override
    public void sendBusinessReject(DirectBuffer businessReject) {}

    @Override
    public boolean isResending() {
        return false;
    }

    @Override
    public boolean hasUnansweredRequests() {
        return false;
    }

    @Override
    public boolean pollUnfinishedAnswers() {
        return false;
    }

    @Override
    public boolean mayBrokerHaveGap() {
        return false;
    }

    @Override
    public boolean probeBrokerGap() {
        return false;
    }

    @Override
    public void endOutputWithoutLogout() {}

    @Override
    public long getInputDelayNs() {
        return 0;
    }

    private void continueEnding() {
        if (!isActive()) {
            subscriptions.removeAllSubscriptions();
            output.discardQueue();
            protocol.continueEnding(clock.getNanoTime());
        }
    }
}
