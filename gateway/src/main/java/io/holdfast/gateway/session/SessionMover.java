package io.holdfast.gateway.session;

import io.holdfast.gateway.journal.RecordStream;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Logs sessions out one by one, so that none waits at its new gateway while the orders of hundreds of others are loaded. A Logout
 * promises the reconnect timeout, so it waits until the matchers have committed that.
 */
public final class SessionMover {
    private static final long LOGOUT_INTERVAL_NS = 4_000_000L;

    /** For how long the moves wait for their brokers' resends. With the 40 s after a Logout, it is below the minute of {@code drain-gateway}. */
    private static final long RESEND_TIMEOUT_NS = 15_000_000_000L;

    private final SequencedMap<ActiveSession, SessionMove> pendingMoves = new LinkedHashMap<>();
    private final ArrayDeque<AnnouncedMove> announcedMoves = new ArrayDeque<>();
    private final RecordStream records;
    private long nextLogoutNs = Long.MIN_VALUE;
    private long resendDeadlineNs;

    private record AnnouncedMove(ActiveSession session, SessionMove move, long recordPosition) {}

    SessionMover(RecordStream records) {
        this.records = records;
    }

    public void scheduleMove(ActiveSession session, SessionMove move) {
        pendingMoves.put(session, move);
    }

    void cancelMoves() {
        pendingMoves.clear();
    }

    boolean hasPendingMoves() {
        return !pendingMoves.isEmpty();
    }

    void logOutNextIfDue(boolean hasLeader, long nowNs) {
        logOutThrough(records.getCommittedPosition());
        if (!hasPendingMoves()) {
            resendDeadlineNs = nowNs + RESEND_TIMEOUT_NS;
        }
        if (hasLeader && hasPendingMoves() && nowNs >= nextLogoutNs) {
            nextLogoutNs = nowNs + LOGOUT_INTERVAL_NS;
            Map.Entry<ActiveSession, SessionMove> next = pendingMoves.pollFirstEntry();
            boolean awaitsResend = nowNs - resendDeadlineNs < 0 && next.getKey().mayNeedResend();
            if (!awaitsResend && next.getKey().tryAnnounceMove(next.getValue())) {
                announcedMoves.add(new AnnouncedMove(
                        next.getKey(),
                        next.getValue(),
                        records.getCommittedPosition() + records.getUncommittedBytes()));
            } else {
                scheduleMove(next.getKey(), next.getValue());
            }
        }
    }

    /** Requires a pending move for every session. It replaces an announced one whose reconnect timeout is not committed. */
    public void logOutAll() {
        logOutThrough(records.getCommittedPosition());
        announcedMoves.clear();
        pendingMoves.forEach(ActiveSession::logOutForMove);
        pendingMoves.clear();
    }

    private void logOutThrough(long recordPosition) {
        while (!announcedMoves.isEmpty() && announcedMoves.element().recordPosition() <= recordPosition) {
            AnnouncedMove next = announcedMoves.remove();
            next.session().logOutForMove(next.move());
        }
    }
}
