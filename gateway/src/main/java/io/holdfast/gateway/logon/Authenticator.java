package io.holdfast.gateway.logon;

import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.gateway.session.SessionEntry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a Logon's identity and credentials, and limits failures by remote host and session. */
final class Authenticator {
    private static final long WINDOW_NS = 60_000_000_000L;
    private static final int MAX_TRACKED_SOURCES = 65_536;

    private final int maxFailuresPerWindow;
    private final Map<Source, Integer> failureCounts = new HashMap<>();
    private long windowStartNs;

    /** Brokers may share a host, so one's wrong password must not lock out the sessions of another. */
    private record Source(String host, int sessionId) {}

    Authenticator(int maxFailuresPerMinute) {
        maxFailuresPerWindow = maxFailuresPerMinute;
    }

    /** Returns why {@code logon} must be refused, or null. */
    @Nullable
    DisconnectReason findRefusal(FixMessage logon, SessionEntry entry, String host, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS || failureCounts.size() >= MAX_TRACKED_SOURCES) {
            windowStartNs = nowNs;
            failureCounts.clear();
        }
        SessionDefinition definition = entry.getDefinition();
        if (!logon.hasBeginString(definition.fixVersion())
                || !entry.createIdentity().matchesCompIds(logon)) {
            return DisconnectReason.INVALID_LOGON;
        }
        Source source = new Source(host, entry.getSessionId());
        if (failureCounts.getOrDefault(source, 0) >= maxFailuresPerWindow) {
            return DisconnectReason.TOO_MANY_FAILED_LOGONS;
        }
        if (!entry.hasCredentials(logon)) {
            failureCounts.merge(source, 1, Integer::sum);
            return DisconnectReason.BAD_CREDENTIALS;
        }
        return definition.enabled() ? null : DisconnectReason.SESSION_DISABLED;
    }
}
