package io.holdfast.gateway.session;

import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.platform.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.PriorityQueue;
import org.agrona.collections.ArrayListUtil;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Gives the active sessions their turns: at the cluster client's window, at their sockets and at their timers. */
public final class SessionScheduler {
    /** A response leaves only after the journal has had its turn, so one step must not run through a whole backlog. */
    private static final long MAX_STEP_NS = 5_000_000L;

    private static final long TIMER_SCAN_PERIOD_NS = 50_000_000L;
    private static final long TIMER_STEP_NS = 1_000_000L;

    private final SessionFactory factory;
    private final ClusterClient client;
    private final RecordStream records;
    private final Clock clock;
    private final LogonRestarter restarter;
    private final ArrayList<ActiveSession> sessions = new ArrayList<>();
    private final TransmitScheduler transmitScheduler;
    private final SheddingPolicy shedding;
    private final ArrayDeque<ActiveSession> workQueue = new ArrayDeque<>();
    private final PriorityQueue<ActiveSession> releaseQueue =
            new PriorityQueue<>((first, second) -> Long.compare(first.awaitedPosition, second.awaitedPosition));
    private final SessionMover mover;

    /** For each finished session, a position of the record stream at or after its closing record, until that is committed. */
    private final LongArrayQueue closingPositions = new LongArrayQueue();

    /** The unfinished ones of the sessions that were settling when the leader began to wait for records. Null outside that wait. */
    private @Nullable ArrayList<ActiveSession> overdueSessions;

    private @Nullable SessionMove drain;
    private long lastClosingPosition;
    private int connectedCount;
    private int timerCursor;
    private long timerCredit;
    private long lastTimerNs;

    /** Takes over a connection whose broker has asked for a sequence reset while logged on. */
    public interface LogonRestarter {
        void restartLogon(BrokerSocket socket, SessionEntry entry, LogonRequest logon, byte[] logonBytes);
    }

    public SessionScheduler(
            SessionFactory factory, ClusterClient client, RecordStream records, Clock clock, LogonRestarter restarter) {
        this.factory = factory;
        this.client = client;
        this.records = records;
        transmitScheduler = factory.createTransmitScheduler();
        shedding = factory.createSheddingPolicy(transmitScheduler);
        mover = new SessionMover(records);
        this.clock = clock;
        this.restarter = restarter;
    }

    /** Starts the epoch that a committed Logon has granted, and answers that Logon. */
    public void startSession(AcceptedLogon logon) {
        ActiveSession session = factory.createSession(this, logon);
        logon.entry().setActive(session);
        sessions.add(session);
        connectedCount++;
        session.start();
        if (drain != null) {
            mover.scheduleMove(session, drain);
        }
    }

    public int getConnectedCount() {
        return connectedCount;
    }

    /** Counts the sessions that the matchers may still take for logged on here. */
    public int countUnclosedSessions() {
        return sessions.size() + closingPositions.size();
    }

    public boolean hasUncommittedCloses() {
        return lastClosingPosition > records.getUrgentCommittedPosition();
    }

    /** Tells whether a connection has ended whose closing record {@link #hasUncommittedCloses} does not cover yet. */
    public boolean hasSettlingSessions() {
        return sessions.size() > connectedCount;
    }

    /**
     * Like {@link #hasSettlingSessions}, but without the connections that have ended since {@code isLeaderWaiting} became true.
     * That wait delays their requests, so each of them could otherwise prolong it until the next one ends.
     */
    public boolean pollOverdueSessions(boolean isLeaderWaiting) {
        if (!isLeaderWaiting) {
            overdueSessions = null;
            return hasSettlingSessions();
        }
        if (overdueSessions == null) {
            overdueSessions = new ArrayList<>(sessions);
            overdueSessions.removeIf(ActiveSession::isConnected);
        }
        overdueSessions.removeIf(ActiveSession::isFinished);
        return !overdueSessions.isEmpty();
    }

    /** Tells whether requests wait for an overload, unread or untransmitted. */
    public boolean hasOverloadBacklog() {
        return factory.getCredit().hasRecentDenial() || shedding.hasLongWait();
    }

    public boolean hasSessions() {
        return !sessions.isEmpty();
    }

    public SessionMover getMover() {
        return mover;
    }

    /** Returns the move that every session gets, also one that starts later, or null if the gateway is not draining. */
    public @Nullable SessionMove getDrain() {
        return drain;
    }

    public void setDrain(@Nullable SessionMove move) {
        drain = move;
        mover.cancelMoves();
        if (move != null) {
            sessions.forEach(session -> mover.scheduleMove(session, move));
        }
    }

    /** Closes every connection without waiting for its queued output. */
    public void disconnectSessions() {
        for (ActiveSession session : sessions) {
            if (session.isConnected()) {
                session.disconnect(DisconnectReason.LOGOUT_BY_VENUE, /* afterOutput= */ false);
            }
        }
    }

    /** Drains the sessions' queues into the cluster client's window. */
    public void transmitRequests() {
        shedding.transmitRequests();
    }

    /** Tells whether a session waits for something that sends it no event. */
    public boolean hasWaitingSessions() {
        return !workQueue.isEmpty() || hasReleasedSession() || mover.hasPendingMoves() || shedding.hasWaitingRequests();
    }

    /** Runs the timers that are due, then the sessions that have work. Returns how many of them had no turn. */
    public int doWork(long nowNs) {
        mover.logOutNextIfDue(client.getLeaderLink() != null, nowNs);
        factory.getCredit().pollTimer(nowNs);
        shedding.shedRequests();
        runTimers(nowNs);
        while (!closingPositions.isEmpty() && closingPositions.peekLong() <= records.getCommittedPosition()) {
            closingPositions.pollLong();
        }
        scheduleReleasedSessions();
        long endNs = clock.getNanoTime() + MAX_STEP_NS;
        int remaining = workQueue.size();
        for (; remaining > 0 && clock.getNanoTime() - endNs < 0; remaining--) {
            ActiveSession session = workQueue.remove();
            session.queuedForWork = false;
            if (session.doWork()) {
                scheduleWork(session);
            }
        }
        return remaining;
    }

    void onSessionDisconnected() {
        connectedCount--;
    }

    void scheduleWork(ActiveSession session) {
        if (!session.queuedForWork) {
            session.queuedForWork = true;
            workQueue.add(session);
        }
    }

    /** Gives {@code session} a turn once the record stream has released {@code position}, unless it awaits an earlier one. */
    void scheduleAtRelease(ActiveSession session, long position) {
        if (position != OutputQueue.NO_HOLD && session.awaitedPosition == OutputQueue.NO_HOLD) {
            session.awaitedPosition = position;
            releaseQueue.add(session);
        }
    }

    void resumeTransmit(ActiveSession session) {
        transmitScheduler.scheduleSession(session);
    }

    void scheduleTransmit(ActiveSession session, boolean isRequestExcess) {
        shedding.onRequestQueued(session, isRequestExcess);
        transmitScheduler.scheduleSession(session);
    }

    void restartLogon(BrokerSocket socket, SessionEntry entry, LogonRequest logon, byte[] logonBytes) {
        restarter.restartLogon(socket, entry, logon, logonBytes);
    }

    private boolean hasReleasedSession() {
        return !releaseQueue.isEmpty() && releaseQueue.element().awaitedPosition <= records.getReleasedPosition();
    }

    private void scheduleReleasedSessions() {
        while (hasReleasedSession()) {
            ActiveSession session = releaseQueue.remove();
            session.awaitedPosition = OutputQueue.NO_HOLD;
            scheduleWork(session);
        }
    }

    /** Visits each session once per scan period, spread evenly so that their heartbeats do not come in one burst. */
    private void runTimers(long nowNs) {
        if (nowNs - lastTimerNs < TIMER_STEP_NS) {
            return;
        }
        timerCredit += Math.min(nowNs - lastTimerNs, TIMER_SCAN_PERIOD_NS) * sessions.size();
        lastTimerNs = nowNs;
        for (; timerCredit >= TIMER_SCAN_PERIOD_NS && !sessions.isEmpty(); timerCredit -= TIMER_SCAN_PERIOD_NS) {
            timerCursor = timerCursor < sessions.size() ? timerCursor : 0;
            ActiveSession session = sessions.get(timerCursor);
            if (session.isFinished()) {
                ArrayListUtil.fastUnorderedRemove(sessions, timerCursor);
                lastClosingPosition = records.getEndPosition();
                closingPositions.addLong(lastClosingPosition);
            } else {
                session.onTimer(nowNs);
                timerCursor++;
            }
        }
    }
}
