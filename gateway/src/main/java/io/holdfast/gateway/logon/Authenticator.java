package io.holdfast.gateway.logon;

import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.gateway.session.SessionEntry;
import io.holdfast.platform.FailedLogonLimiter;
import org.jspecify.annotations.Nullable;

/** Checks a Logon's identity and credentials, and limits failures by remote host and session. */
final class Authenticator {
    private final FailedLogonLimiter limiter;

    Authenticator(int maxFailuresPerMinute) {
        limiter = new FailedLogonLimiter(maxFailuresPerMinute);
    }

    /** Returns why {@code logon} must be refused, or null. */
    @Nullable
    DisconnectReason findRefusal(FixMessage logon, SessionEntry entry, String host, long nowNs) {
        SessionDefinition definition = entry.getDefinition();
        if (!logon.hasBeginString(definition.fixVersion())
                || !entry.createIdentity().matchesCompIds(logon)) {
            return DisconnectReason.INVALID_LOGON;
        }
        if (limiter.isLimitReached(host, definition.senderCompId(), nowNs)) {
            return DisconnectReason.TOO_MANY_FAILED_LOGONS;
        }
        if (!entry.hasCredentials(logon)) {
            limiter.recordFailure(host, definition.senderCompId());
            return DisconnectReason.BAD_CREDENTIALS;
        }
        return definition.enabled() ? null : DisconnectReason.SESSION_DISABLED;
    }
}
