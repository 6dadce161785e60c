package io.holdfast.gateway.session;

import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.session.FixSession;
import io.holdfast.gateway.broker.OutputQueue;

/**
 * Keeps new messages behind a Logon reply until the gaps of both sides are being filled. Some engines discard each message above
 * their gap and ask again for all, and one fails on a report while it prepares its own resend.
 */
final class RecoveryHold {
    /** For a broker that never asks. With the wait behind a resend, it ends before a late response is due. */
    private static final long TIMEOUT_NS = 500_000_000L;

    /** An engine would need 7 s for each of these before the last is too old. */
    private static final int MAX_UNHELD_REPEAT_COUNT = 16;

    private final OutputQueue output;
    private final LogonGrant grant;
    private boolean isActive;
    private boolean awaitsResendRequest;
    private long position;
    private long seqNum;
    private long deadlineNs;

    RecoveryHold(AcceptedLogon logon, OutputQueue output) {
        this.output = output;
        grant = logon.grant();
        awaitsResendRequest = grant.replySeqNum() > 1
                && logon.request().nextExpectedSeqNum() == 0
                && (grant.deliveryUncertain()
                        || grant.firstUndeliveredSeqNum() < grant.replySeqNum()
                        || hasManyRepeats(grant));
    }

    /** The Reject of a repeat that has passed the gap fill confirms nothing, so a slow engine would get them all again and again. */
    private static boolean hasManyRepeats(LogonGrant grant) {
        return grant.repeatedEndSeqNum() == grant.replySeqNum()
                && grant.lastReportIndex() - grant.replyReportIndex() > MAX_UNHELD_REPEAT_COUNT;
    }

    /** Holds what is queued from now on, of which the first message has {@code nextSeqNum}. */
    void startHold(long nextSeqNum) {
        isActive = true;
        position = output.getMessages().getTail();
        seqNum = nextSeqNum;
    }

    void onReplyReleased(long nowNs) {
        deadlineNs = nowNs + TIMEOUT_NS;
    }

    /** An engine asks for its gap before it trades. One that has not yet noticed the gap may send a TestRequest. */
    void onBrokerMessage(int msgType) {
        awaitsResendRequest &= msgType != MsgTypes.RESEND_REQUEST && MsgTypes.isSessionMessage(msgType);
    }

    /** Must precede each write after {@link #onReplyReleased}. */
    void updateHold(FixSession protocol, long nowNs) {
        isActive = isActive
                && (awaitsResendRequest || protocol.hasInboundGap())
                && protocol.canSendMessage()
                && nowNs - deadlineNs < 0;
        if (isActive
                && !protocol.hasInboundGap()
                && seqNum == grant.replySeqNum() + 1
                && output.getMessages().getTail() > position) {
            // Some engines notice their gap only at the message after the reply.
            position = output.findMessageEnd(position);
            seqNum++;
        }
    }

    boolean awaitsResendRequest() {
        return isActive && awaitsResendRequest;
    }

    boolean isActive() {
        return isActive;
    }

    /** Returns the output position of the first held message. */
    long getPosition() {
        return isActive ? position : Long.MAX_VALUE;
    }

    /** Returns the MsgSeqNum of the first held message. */
    long getSeqNum() {
        return seqNum;
    }
}
