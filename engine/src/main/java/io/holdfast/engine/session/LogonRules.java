package io.holdfast.engine.session;

import io.holdfast.engine.session.LogonDecision.Numbering;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonStep;

/** Decides a Logon, as a pure function. docs/sequence-numbers.md explains the cases. */
final class LogonRules {
    /** An engine sends a Reject and a Logout for a message with an old SendingTime. */
    private static final int REJECTION_MESSAGE_COUNT = 2;

    /**
     * @param nextExpectedSeqNum NextExpectedMsgSeqNum(789), or 0
     * @param expectsFirstMessage whether its NextExpectedMsgSeqNum(789) is 1, from cluster version 6
     * @param isOlder whether it was sent before the accepted Logon
     * @param isAuthenticationOutdated whether the session's definition has changed since the gateway authenticated it
     */
    record Attempt(
            LogonStep step,
            long inboundSeqNum,
            long nextExpectedSeqNum,
            boolean expectsFirstMessage,
            boolean hasResetFlag,
            boolean hasInvalidField,
            boolean isOlder,
            boolean isAuthenticationOutdated) {}

    /**
     * The session, as the gateway of the attempt sees it.
     *
     * @param isServed whether it is logged on at a gateway that is not lost
     * @param needsHandover whether the attempt must first wait for the last connection's closing record or held requests
     * @param numbering PRESET, EXACT or TAKEOVER, whichever applies unless the Logon resets or follows a refused one
     * @param replySeqNum the number of the reply with that {@code numbering}
     * @param unusedSeqNum the first number that no connection can have written
     * @param lastLogoutSeqNum the highest of the {@code logoutCount} Logouts since the last accepted Logon, or 0
     * @param mayHaveExpiredMessage whether an unconfirmed message is so old that a stock engine may have rejected it
     */
    record Session(
            boolean isEnabled,
            boolean isOpenAtOtherGateway,
            boolean isServed,
            boolean needsHandover,
            boolean isResetDue,
            long nextInboundSeqNum,
            Numbering numbering,
            long replySeqNum,
            long unusedSeqNum,
            long lastLogoutSeqNum,
            long logoutCount,
            boolean mayHaveExpiredMessage) {}

    private LogonRules() {}

    static LogonDecision decideLogon(Attempt attempt, Session session) {
        // Each Logout since the broker's own reset has answered one of its lower numbers.
        long seqNumAfterReset = 1 + Math.clamp(attempt.inboundSeqNum() - 1, 0, session.logoutCount());
        long seqNumAfterLogouts = Math.max(session.unusedSeqNum(), session.lastLogoutSeqNum() + 1);
        Numbering numbering = selectNumbering(attempt, session);
        long replySeqNum = switch (numbering) {
            case RESET -> seqNumAfterReset;
            case REPEAT -> seqNumAfterLogouts;
            case PRESET, EXACT, TAKEOVER -> session.replySeqNum();
        };
        LogonDecision decision =
                new LogonDecision(decideOutcome(attempt, session, numbering, replySeqNum), numbering, replySeqNum);
        if (!decision.isRefusedWithCause()) {
            return decision;
        }
        long logoutSeqNum = numbering == Numbering.RESET ? seqNumAfterReset : seqNumAfterLogouts;
        // A gateway that serves the session is using its numbers.
        return new LogonDecision(
                decision.outcome(), numbering, session.isServed() ? LogonDecision.NO_LOGOUT : logoutSeqNum);
    }

    private static Numbering selectNumbering(Attempt attempt, Session session) {
        // Failed Logons raise the number of a broker that has reset, so any number that cannot be the old one counts.
        boolean hasRestarted = attempt.inboundSeqNum() == 1
                || attempt.expectsFirstMessage()
                || attempt.inboundSeqNum() < session.nextInboundSeqNum()
                || (session.nextInboundSeqNum() == 1 && session.unusedSeqNum() == 1);
        if (attempt.hasResetFlag() || (session.isResetDue() && hasRestarted)) {
            return Numbering.RESET;
        }
        // An engine gap-fills a lost Reject, so nothing shows what the missing inbound messages were.
        boolean mayLackReject = session.mayHaveExpiredMessage()
                && session.numbering() != Numbering.PRESET
                && attempt.inboundSeqNum() - session.nextInboundSeqNum() >= REJECTION_MESSAGE_COUNT;
        return session.lastLogoutSeqNum() > 0 || mayLackReject ? Numbering.REPEAT : session.numbering();
    }

    private static LogonOutcome decideOutcome(Attempt attempt, Session session, Numbering numbering, long replySeqNum) {
        boolean isReset = numbering == Numbering.RESET;
        if (!session.isEnabled()) {
            return LogonOutcome.REFUSED_DISABLED;
        }
        if (attempt.isAuthenticationOutdated()) {
            return LogonOutcome.RESUBMIT;
        }
        // A reset drops the numbering of the later connection, whether or not that is still open.
        if (attempt.isOlder() && (attempt.hasResetFlag() || session.isOpenAtOtherGateway())) {
            return LogonOutcome.REFUSED_STALE;
        }
        if (attempt.hasInvalidField()
                || (!isReset && attempt.inboundSeqNum() < session.nextInboundSeqNum())
                || attempt.nextExpectedSeqNum() > replySeqNum) {
            return LogonOutcome.REFUSED_INVALID;
        }
        if (session.isResetDue() && !isReset) {
            return LogonOutcome.REFUSED_RESET_DUE;
        }
        if (attempt.step() == LogonStep.CHECK) {
            return LogonOutcome.RESUBMIT;
        }
        return session.needsHandover() ? LogonOutcome.HANDOVER_PENDING : LogonOutcome.ACCEPTED;
    }
}
