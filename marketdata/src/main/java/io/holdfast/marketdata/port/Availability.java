package io.holdfast.marketdata.port;

/** Whether a learner's feed can be relied on. */
public enum Availability {
    CURRENT,

    /** The learner may lack committed changes. Subscribers are told, and stay connected, because an election may be the cause. */
    STALE,

    /** The feed has been stale for longer than any election takes. Subscribers are disconnected, so that stock clients move. */
    UNAVAILABLE
}
