package io.holdfast.engine.session;

import io.holdfast.protocol.sbe.LogonOutcome;

/**
 * @param seqNum for a refusal, that of its Logout or {@link #NO_LOGOUT}; otherwise that of the reply, unless {@link Numbering#REPEAT}
 *     has local messages to put before it
 */
record LogonDecision(LogonOutcome outcome, Numbering numbering, long seqNum) {
    static final long NO_LOGOUT = 0;

    /** How the outbound numbers continue if the Logon is accepted. */
    enum Numbering {
        RESET,
        /** The unconfirmed messages get new numbers, above the Logouts of refused Logons. */
        REPEAT,
        /** An operator has set the number. */
        PRESET,
        EXACT,
        /** The reply skips the reserved sequence range. */
        TAKEOVER
    }

    boolean isRefusedWithCause() {
        return outcome == LogonOutcome.REFUSED_INVALID || outcome == LogonOutcome.REFUSED_RESET_DUE;
    }
}
