package io.holdfast.gateway.session;

/**
 * A Logout after which the broker is expected at its other address.
 *
 * @param reconnectTimeoutS how long cancel-on-disconnect waits for that Logon
 */
public record SessionMove(String logoutText, int reconnectTimeoutS) {}
