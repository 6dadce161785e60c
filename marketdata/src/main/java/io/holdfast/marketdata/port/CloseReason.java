package io.holdfast.marketdata.port;

/** Why a subscriber's connection was closed. */
public enum CloseReason {
    CLOSED_BY_SUBSCRIBER,
    SNAPSHOT_SENT,
    PROTOCOL_ERROR,
    HEARTBEAT_TIMEOUT,
    LOGIN_TIMEOUT,
    BAD_CREDENTIALS,
    TOO_MANY_FAILED_LOGONS,
    ALREADY_LOGGED_ON,
    REVOKED,
    TOO_MANY_CONNECTIONS,
    POSITION_UNAVAILABLE,
    FEED_UNAVAILABLE,
    SLOW_READER
}
