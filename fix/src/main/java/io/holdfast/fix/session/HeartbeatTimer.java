package io.holdfast.fix.session;

/** Decides when a session sends a Heartbeat or a TestRequest, and when its broker counts as gone. */
final class HeartbeatTimer {
    private static final long SECOND_NS = 1_000_000_000L;

    /** Engines with a one-second timer need this long to answer, whatever HeartBtInt is. */
    private static final long MIN_RESPONSE_TIMEOUT_NS = 2 * SECOND_NS;

    private final long intervalNs;
    private long sentNs;
    private long receivedNs;
    private long testRequestNs;
    private boolean testRequestSent;

    /** What is due. */
    enum Action {
        NONE,
        HEARTBEAT,
        TEST_REQUEST,
        DISCONNECT
    }

    HeartbeatTimer(int heartbeatSeconds, long nowNs) {
        intervalNs = heartbeatSeconds * SECOND_NS;
        sentNs = nowNs;
        receivedNs = nowNs;
    }

    void onSent(long nowNs) {
        sentNs = nowNs;
    }

    void onReceived(long nowNs) {
        receivedNs = nowNs;
        testRequestSent = false;
    }

    /** The timeout of {@link #pollAction}, for a session that can send no TestRequest any more. */
    boolean hasInputTimedOut(long nowNs) {
        return nowNs - receivedNs >= getTestRequestDelayNs() + getResponseTimeoutNs();
    }

    Action pollAction(long nowNs) {
        if (testRequestSent && nowNs - testRequestNs >= getResponseTimeoutNs()) {
            return Action.DISCONNECT;
        }
        if (!testRequestSent && nowNs - receivedNs >= getTestRequestDelayNs()) {
            testRequestSent = true;
            testRequestNs = nowNs;
            return Action.TEST_REQUEST;
        }
        return nowNs - sentNs >= intervalNs ? Action.HEARTBEAT : Action.NONE;
    }

    private long getTestRequestDelayNs() {
        return intervalNs * 3 / 2;
    }

    private long getResponseTimeoutNs() {
        return Math.max(intervalNs * 9 / 10, MIN_RESPONSE_TIMEOUT_NS);
    }
}
