package io.holdfast.marketdata.fix;

import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.fix.session.SessionIdentity;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks Logons against the committed definitions of the order sessions. */
final class LogonAuthenticator {
    private final Map<String, SessionDefinition> definitionsByCompId = new HashMap<>();

    static SessionIdentity createIdentity(SessionDefinition definition) {
        return new SessionIdentity(definition.fixVersion(), definition.senderCompId(), definition.targetCompId());
    }

    static boolean hasCredentials(FixMessage logon, SessionDefinition definition) {
        return LogonRequest.hasCredentials(logon, definition.username(), definition.passwordHash()::verifyPassword);
    }

    /** Tells whether a Logon that {@code previous} has admitted would fail under {@code current}. */
    static boolean isRevoked(SessionDefinition previous, SessionDefinition current) {
        return !current.enabled()
                || !current.username().equals(previous.username())
                || !current.passwordHash().equals(previous.passwordHash());
    }

    void defineSession(SessionDefinition definition) {
        definitionsByCompId.put(definition.senderCompId(), definition);
    }

    void removeSessions() {
        definitionsByCompId.clear();
    }

    /** Returns the enabled session that {@code logon} names, or null. It checks no credentials. */
    @Nullable
    SessionDefinition findSession(FixMessage logon) {
        SessionDefinition definition = definitionsByCompId.get(logon.getString(Tags.SENDER_COMP_ID));
        return definition != null
                        && definition.enabled()
                        && logon.hasBeginString(definition.fixVersion())
                        && createIdentity(definition).matchesCompIds(logon)
                ? definition
                : null;
    }
}
