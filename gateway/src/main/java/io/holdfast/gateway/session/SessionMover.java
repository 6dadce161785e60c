package io.holdfast.gateway.session;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Logs sessions out one by one, so that none waits at its new gateway while the orders of hundreds of others are loaded. */
public final class SessionMover {
    private static final long LOGOUT_INTERVAL_NS = 4_000_000L;

    private final SequencedMap<ActiveSession, SessionMove> pendingMoves = new LinkedHashMap<>();
    private long nextLogoutNs = Long.MIN_VALUE;

    public void scheduleMove(ActiveSession session, SessionMove move) {
        pendingMoves.put(session, move);
    }

    void cancelMoves() {
        pendingMoves.clear();
    }

    boolean hasPendingMoves() {
        return !pendingMoves.isEmpty();
    }

    void logOutNextIfDue(long nowNs) {
        if (hasPendingMoves() && nowNs >= nextLogoutNs) {
            nextLogoutNs = nowNs + LOGOUT_INTERVAL_NS;
            Map.Entry<ActiveSession, SessionMove> next = pendingMoves.pollFirstEntry();
            next.getKey().logOutForMove(next.getValue());
        }
    }

    public void logOutAll() {
        pendingMoves.forEach(ActiveSession::logOutForMove);
        pendingMoves.clear();
    }
}
