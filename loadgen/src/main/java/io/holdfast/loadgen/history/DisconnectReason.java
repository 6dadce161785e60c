package io.holdfast.loadgen.history;

/** Why a broker's connection ended. The ordinal is stored. */
public enum DisconnectReason {
    /** The venue closed the socket or answered with a Logout before the session was logged on. */
    LOGON_FAILED,
    CLOSED_BY_VENUE,
    LOGOUT_BY_VENUE,
    /** The venue did not answer a TestRequest. */
    SILENCE_TIMEOUT,
    /** The broker closed the socket on purpose, without a Logout. */
    DELIBERATE,
    LOGOUT_BY_BROKER
}
