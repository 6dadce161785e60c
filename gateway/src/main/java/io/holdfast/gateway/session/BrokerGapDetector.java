package io.holdfast.gateway.session;

/**
 * Tells whether the broker may yet ask for messages from before the Logon reply. A failed connection can have lost any of them,
 * even one that counts as delivered. An engine asks as it handles the reply, so only its input ends the doubt, and silence never does.
 */
final class BrokerGapDetector {
    /** An application thread can send a request just ahead of its engine's ResendRequest. */
    private static final long RESEND_REQUEST_DELAY_NS = 250_000_000L;

    private State state;
    private long requestNs;

    private enum State {
        SILENT,
        /** The broker is still silent, and has been sent a TestRequest. */
        PROBED,
        /** The broker has sent only application messages. */
        REQUESTING,
        KNOWN
    }

    BrokerGapDetector(AcceptedLogon logon) {
        state = logon.grant().replySeqNum() > 1 && logon.request().nextExpectedSeqNum() == 0
                ? State.SILENT
                : State.KNOWN;
    }

    boolean isGapUnknown() {
        return state != State.KNOWN;
    }

    boolean awaitsFirstInput() {
        return state == State.SILENT || state == State.PROBED;
    }

    /** Returns true at most once, if a TestRequest must make the broker send. */
    boolean tryStartProbe() {
        if (state != State.SILENT) {
            return false;
        }
        state = State.PROBED;
        return true;
    }

    void onApplicationMessage(long nowNs) {
        if (awaitsFirstInput()) {
            state = State.REQUESTING;
            requestNs = nowNs;
        }
    }

    /** For a session message, and for input that no engine sends. */
    void markGapKnown() {
        state = State.KNOWN;
    }

    /** Returns true if the doubt has just ended. The delay restarts while input is suspended, which can hide the ResendRequest. */
    boolean pollDelay(long nowNs, boolean isInputSuspended) {
        if (isInputSuspended) {
            requestNs = nowNs;
        }
        if (state != State.REQUESTING || nowNs - requestNs < RESEND_REQUEST_DELAY_NS) {
            return false;
        }
        markGapKnown();
        return true;
    }
}
