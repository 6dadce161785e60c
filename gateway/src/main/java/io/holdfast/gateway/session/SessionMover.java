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

    /** For how long a move waits for the resends of both sides, outages excluded. With the 40 s after a Logout, it is below the minute of {@code drain-gateway}. */
    private static final long RESEND_TIMEOUT_NS = 15_000_000_000L;

    private final SequencedMap<ActiveSession, PendingMove> pendingMoves = new LinkedHashMap<>();
    private final ArrayDeque<AnnouncedMove> announcedMoves = new ArrayDeque<>();
    private final RecordStream records;
    private long nextLogoutNs = Long.MIN_VALUE;
    private long lastPollNs;

    /** A clock that advances only while the gateway has a leader. */
    private long leaderTimeNs;

    /** {@code resendDeadlineNs} is a value of {@code leaderTimeNs}. */
    private record PendingMove(SessionMove move, long resendDeadlineNs) {}

    private record AnnouncedMove(ActiveSession session, SessionMove move, long recordPosition) {}

    SessionMover(RecordStream records) {
        this.records = records;
    }

    public void scheduleMove(ActiveSession session, SessionMove move) {
        pendingMoves.put(session, new PendingMove(move, leaderTimeNs + RESEND_TIMEOUT_NS));
    }

    void cancelMoves() {
        pendingMoves.clear();
    }

    boolean hasPendingMoves() {
        return !pendingMoves.isEmpty();
    }

    void logOutNextIfDue(boolean hasLeader, long nowNs) {
        logOutThrough(records.getCommittedPosition());
        leaderTimeNs += hasLeader ? nowNs - lastPollNs : 0;
        lastPollNs = nowNs;
        if (hasLeader && hasPendingMoves() && nowNs >= nextLogoutNs) {
            nextLogoutNs = nowNs + LOGOUT_INTERVAL_NS;
            Map.Entry<ActiveSession, PendingMove> next = pendingMoves.pollFirstEntry();
            boolean awaitsResend = leaderTimeNs - next.getValue().resendDeadlineNs() < 0
                    && next.getKey().pollResendNeed();
            if (!awaitsResend && next.getKey().tryAnnounceMove(next.getValue().move())) {
                announcedMoves.add(new AnnouncedMove(
                        next.getKey(),
                        next.getValue().move(),
                        records.getCommittedPosition() + records.getUncommittedBytes()));
            } else {
                pendingMoves.put(next.getKey(), next.getValue());
            }
        }
    }

    /** Requires a pending move for every session. It replaces an announced one whose reconnect timeout is not committed. */
    public void logOutAll() {
        logOutThrough(records.getCommittedPosition());
        announcedMoves.clear();
        pendingMoves.forEach((session, pending) -> session.logOutForMove(pending.move()));
        pendingMoves.clear();
    }

    private void logOutThrough(long recordPosition) {
        while (!announcedMoves.isEmpty() && announcedMoves.element().recordPosition() <= recordPosition) {
            AnnouncedMove next = announcedMoves.remove();
            next.session().logOutForMove(next.move());
        }
    }
}
