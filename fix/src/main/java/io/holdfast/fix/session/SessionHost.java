package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What a {@link FixSession} needs from the gateway. */
public interface SessionHost extends GapQueueBudget {
    /** Starts a session message under the next outbound number. {@link #sendMessage} must follow. */
    FixWriter beginMessage(int msgType);

    void sendMessage();

    long getNextOutboundSeqNum();

    /** Handles a valid application message that is next in sequence. */
    void onApplicationMessage(FixMessage message);

    /** Counts a message that gets a Reject, which may be deferred. */
    void onInvalidMessage();

    /** Returns a BusinessMessageReject that can replace the Reject of {@code rejected}, or null if that is no request. */
    @Nullable
    DirectBuffer encodeBusinessReject(FixMessage rejected);

    /** Sends a result of {@link #encodeBusinessReject}. Unlike a Reject, it may pass a gap, and a resend recovers it. */
    void sendBusinessReject(DirectBuffer businessReject);

    /** Like {@link #tryReserveBytes}, but leaves half of the budget to the input and output of all sessions. */
    boolean tryReserveSpareBytes(int byteCount);

    /**
     * Resends numbers that were all assigned, after the output that precedes this call. Output that is held follows the resend instead.
     *
     * @param isOpenEnded whether the broker has asked for everything from {@code beginSeqNum} on
     */
    void resendMessages(long beginSeqNum, long endSeqNum, boolean isOpenEnded);

    /** Tells whether a range given to {@link #resendMessages} is unfinished. */
    boolean isResending();

    /** Tells whether a request still waits for its first response. */
    boolean hasUnansweredRequests();

    /** Tells whether a request has had no response, and can get none before an outage ends. {@link #hasUnansweredRequests} omits those. */
    default boolean hasHeldRequestWithoutResponse() {
        return false;
    }

    /** Ends this session once its output is written, and logs on again over the same connection with the unauthenticated {@code logonBytes}. */
    void restartSession(LogonRequest logon, byte[] logonBytes);

    /** Returns true while a request that has had its first response has further reports to come. */
    boolean pollUnfinishedAnswers();

    /** Tells whether {@code logon} has the session's current username and password. */
    boolean hasCredentials(FixMessage logon);

    /** Tells whether the broker has asked for messages that are not yet resent, or may be about to ask for some. */
    boolean mayBrokerHaveGap();

    /** Prompts a broker that has not shown whether it has a gap. Returns true while its input may still show that it has none. */
    boolean probeBrokerGap();

    /** Tells whether the answer to a TestRequest would confirm a message, which a sequence reset then need not repeat. */
    default boolean hasUnconfirmedOutput() {
        return false;
    }

    /** Tells whether the Logout for {@code reason} should wait for the answer to a TestRequest. */
    default boolean needsConfirmation(DisconnectReason reason) {
        return false;
    }

    /** Cancels the resends, and half-closes the connection after the queued output. Input continues as after a Logout. */
    void endOutputWithoutLogout();

    /** Tells whether a slow reader may not yet have seen the last message. */
    boolean mayHaveUnreadOutput();

    /** Closes the connection. {@code afterOutput} lets the messages already numbered leave first. */
    void disconnect(DisconnectReason reason, boolean afterOutput);

    /** Returns for how long the host may have left the current message unread, which its SendingTime must allow for. */
    long getInputDelayNs();
}
