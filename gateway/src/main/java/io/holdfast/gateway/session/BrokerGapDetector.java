package io.holdfast.gateway.session;

/**
 * Tells whether the broker may yet ask for messages from before the Logon reply. A failed connection can have lost any of them,
 * even one that counts as delivered. An engine asks as it handles the reply, so only its input ends the doubt, and silence never does.
 */
final class BrokerGapDetector {
    /** An application thread can send a request just ahead of its engine's ResendRequest. */
    private static final long RESEND_REQUEST_DELAY_NS = 250_000_000L;

    /** Leaves time for another response within the 2 s of a request. */
    private static final long PROBE_TIMEOUT_NS = 1_000_000_000L;

    private static final long NEVER = Long.MAX_VALUE;

    /** False if a gap can hold only session messages. */
    private final boolean mayLackStoredMessages;

    private State state;
    private long requestNs;
    private long probeNs = NEVER;

    private enum State {
        SILENT,
        /** The broker has sent only application messages. */
        REQUESTING,
        /** The network may have delayed its ResendRequest, so only the answer to a TestRequest shows that there is none. */
        PROBE_DUE,
        KNOWN
    }

    BrokerGapDetector(AcceptedLogon logon) {
        LogonGrant grant = logon.grant();
        state = grant.replySeqNum() > 1 && logon.request().nextExpectedSeqNum() == 0 ? State.SILENT : State.KNOWN;
        mayLackStoredMessages = grant.firstUnconfirmedSeqNum() < grant.replySeqNum();
    }

    boolean isGapUnknown() {
        return state != State.KNOWN;
    }

    boolean isProbeDue() {
        return state == State.PROBE_DUE;
    }

    /** Returns true at most once, if a TestRequest must make the broker send a session message. */
    boolean tryStartProbe(long nowNs) {
        if (probeNs != NEVER || (state != State.SILENT && state != State.PROBE_DUE)) {
            return false;
        }
        probeNs = nowNs;
        return true;
    }

    boolean hasProbeTimedOut(long nowNs) {
        return probeNs != NEVER && nowNs - probeNs >= PROBE_TIMEOUT_NS;
    }

    void onApplicationMessage(long nowNs) {
        if (state == State.SILENT) {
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
        state = mayLackStoredMessages ? State.PROBE_DUE : State.KNOWN;
        return !mayLackStoredMessages;
    }
}
