package io.holdfast.gateway.session;

import java.util.concurrent.TimeUnit;

/**
 * A Logout after which the broker is expected at its other address.
 *
 * @param reconnectTimeoutS how long cancel-on-disconnect waits for that Logon
 * @param maxLogoutWaitNs for how long after the Logout the broker's requests are read at most
 */
public record SessionMove(String logoutText, int reconnectTimeoutS, long maxLogoutWaitNs) {
    /** Below the minute for which {@code drain-gateway} waits. */
    private static final long DEFAULT_MAX_LOGOUT_WAIT_NS = 40_000_000_000L;

    public SessionMove(String logoutText, int reconnectTimeoutS) {
        this(
                logoutText,
                reconnectTimeoutS,
                Math.min(DEFAULT_MAX_LOGOUT_WAIT_NS, TimeUnit.SECONDS.toNanos(Math.max(1, reconnectTimeoutS))));
    }
}
