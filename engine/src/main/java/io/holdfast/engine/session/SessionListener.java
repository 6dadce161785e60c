package io.holdfast.engine.session;

/** Receives changes of a session's connection, after they are applied. */
public interface SessionListener {
    int NO_CLIENT = -1;

    /** {@code previousOwnerClientId} is {@link #NO_CLIENT} for a refused Logon and for a session's first one. */
    default void onLogonApplied(int sessionId, int clientId, int previousOwnerClientId) {}

    /** The gateway has sent the session a message that is no report. */
    default void onLocalMessage(int sessionId) {}

    default void onLogoutRequired(int sessionId, int ownerClientId) {}

    /** The owner's record contradicts the committed numbering, which is a gateway bug. */
    default void onSequenceViolation(int sessionId, String description) {}
}
