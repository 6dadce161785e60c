package io.holdfast.marketdata.fix;

import io.holdfast.config.Metrics;
import io.holdfast.config.SessionDefinition;
import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.session.LogonRequest;
import io.holdfast.fix.session.SessionRules;
import io.holdfast.marketdata.port.Availability;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.PortSettings;
import io.holdfast.marketdata.port.SubscriberPort;
import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves price levels and trades over FIX, from the messages of the order-by-order feed. It has an event loop of its own. */
public final class FixServer implements Agent {
    /** Above this sum of all sockets' output buffers, the subscriber with the largest is disconnected. */
    private static final long MAX_TOTAL_BACKLOG_BYTES = 256L * 1024 * 1024;

    /** Bounds the work of one iteration for snapshots, in levels. */
    private static final int SNAPSHOT_BUDGET = 8192;

    /** What a snapshot costs beside its levels. */
    private static final int SNAPSHOT_BASE_COST = 8;

    private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final String UNAVAILABLE_TEXT = "Market data is unavailable; log on at another learner";

    private final Environment environment;
    private final Clock clock;
    private final SessionRules rules;
    private final FixWriter writer = new FixWriter();
    private final LogonAuthenticator authenticator = new LogonAuthenticator();
    private final OutputScheduler scheduler = new OutputScheduler();
    private final LevelPublisher publisher;
    private final SubscriberPort<FixConnection> port;
    private final List<SubscriberSession> sessions = new ArrayList<>();
    private final Map<String, SubscriberSession> sessionsByCompId = new HashMap<>();
    private Availability availability = Availability.STALE;
    private int snapshotBudget = SNAPSHOT_BUDGET;
    private int nextSnapshotIndex;
    private long nextTimerNs = Long.MIN_VALUE;

    public FixServer(Environment environment, PortSettings settings, Duration sendingTimeTolerance, Metrics metrics) {
        this.environment = environment;
        clock = environment.getClock();
        rules = new SessionRules(sendingTimeTolerance.toNanos());
        publisher = new LevelPublisher(clock, writer, scheduler);
        FixMessage message = new FixMessage();
        Logons logons = new Logons();
        port = new SubscriberPort<>(
                "fix",
                environment,
                settings,
                2 * FixFramer.MAX_FRAME_LENGTH,
                socket -> new FixConnection(socket, message, logons),
                metrics);
    }

    public void defineSession(SessionDefinition definition) {
        authenticator.defineSession(definition);
        SubscriberSession session = sessionsByCompId.get(definition.senderCompId());
        if (session != null && LogonAuthenticator.isRevoked(session.getDefinition(), definition)) {
            session.logOut("The session's credentials were revoked", CloseReason.REVOKED);
        }
    }

    public void removeSessions() {
        authenticator.removeSessions();
    }

    /** Under load an iteration may never end between two batches, so a refresh that is due is sent from here. */
    public void applyMessage(DirectBuffer buffer, int offset) {
        publisher.applyMessage(buffer, offset);
        if (trySendRefreshes()) {
            sendSnapshots();
        }
    }

    public void discardBooks() {
        logOutSessions();
        publisher.discardBooks();
    }

    public void setAvailability(Availability newAvailability) {
        availability = newAvailability;
        if (availability == Availability.UNAVAILABLE) {
            logOutSessions();
            port.getHandlers().forEach(connection -> connection.socket.closeAfterOutput(CloseReason.FEED_UNAVAILABLE));
        } else {
            sessions.forEach(session -> session.sendAvailability(newAvailability));
            port.getHandlers().forEach(connection -> connection.socket.processInput());
        }
    }

    @Override
    public int doWork(long nowNs) {
        trySendRefreshes();
        sendSnapshots();
        if (nowNs >= nextTimerNs) {
            nextTimerNs = nowNs + TIMER_INTERVAL_NS;
            runTimers(nowNs);
        }
        int writtenBytes = scheduler.writeMessages();
        flushConnections();
        // QuickFIX/J tries its next address only after a failed connection attempt.
        port.setListening(availability != Availability.UNAVAILABLE, nowNs);
        if (publisher.isBetweenBatches() && publisher.hasChanges()) {
            environment.requestWakeUp(publisher.getNextRefreshNs());
        }
        int workCount = SNAPSHOT_BUDGET - snapshotBudget + Integer.signum(writtenBytes);
        snapshotBudget = SNAPSHOT_BUDGET;
        return workCount;
    }

    private boolean trySendRefreshes() {
        boolean isDue = publisher.isBetweenBatches()
                && publisher.hasChanges()
                && clock.getNanoTime() >= publisher.getNextRefreshNs();
        if (isDue) {
            publisher.sendRefreshes();
        }
        return isDue;
    }

    /** Serves the sessions in turn. */
    private void sendSnapshots() {
        if (!publisher.isBetweenBatches() || publisher.hasChanges()) {
            return;
        }
        for (int count = 0; count < sessions.size() && snapshotBudget > 0; count++) {
            nextSnapshotIndex = (nextSnapshotIndex + 1) % sessions.size();
            SubscriberSession session = sessions.get(nextSnapshotIndex);
            while (snapshotBudget > 0 && session.canSendSnapshot()) {
                snapshotBudget -= SNAPSHOT_BASE_COST + session.sendNextSnapshot();
            }
        }
    }

    private void runTimers(long nowNs) {
        port.checkConnections(nowNs);
        for (int index = sessions.size() - 1; index >= 0; index--) {
            SubscriberSession session = sessions.get(index);
            session.runTimers(nowNs);
            if (session.isClosed()) {
                sessions.remove(index);
                sessionsByCompId.remove(session.getDefinition().senderCompId(), session);
            }
        }
    }

    private void flushConnections() {
        List<FixConnection> connections = port.getHandlers();
        SubscriberSocket slowest = null;
        long totalBacklogBytes = 0;
        for (int index = 0; index < connections.size(); index++) {
            SubscriberSocket socket = connections.get(index).socket;
            socket.flushOutput();
            totalBacklogBytes += socket.getQueuedBytes();
            if (slowest == null || socket.getQueuedBytes() > slowest.getQueuedBytes()) {
                slowest = socket;
            }
        }
        if (slowest != null && totalBacklogBytes > MAX_TOTAL_BACKLOG_BYTES) {
            slowest.closeNow(CloseReason.SLOW_READER);
        }
    }

    private void logOutSessions() {
        sessions.forEach(session -> session.logOut(UNAVAILABLE_TEXT, CloseReason.FEED_UNAVAILABLE));
    }

    private final class Logons implements FixConnection.LogonHandler {
        @Override
        public boolean canHandleLogon() {
            return availability == Availability.CURRENT;
        }

        @Override
        public @Nullable SubscriberSession handleLogon(SubscriberSocket socket, FixMessage logon) {
            SessionDefinition definition = authenticator.findSession(logon);
            if (definition == null) {
                socket.closeNow(CloseReason.BAD_CREDENTIALS);
                return null;
            }
            CloseReason failure = port.findCredentialFailure(
                    socket, definition.senderCompId(), () -> LogonAuthenticator.hasCredentials(logon, definition));
            if (failure != null) {
                socket.closeNow(failure);
                return null;
            }
            SubscriberSession previous = sessionsByCompId.get(definition.senderCompId());
            if (previous != null && previous.isActive()) {
                socket.closeNow(CloseReason.ALREADY_LOGGED_ON);
                return null;
            }
            if (!socket.isLoggedIn() && !port.tryReserveConnection(definition.senderCompId())) {
                socket.closeNow(CloseReason.TOO_MANY_CONNECTIONS);
                return null;
            }
            socket.setLoggedIn(definition.senderCompId());
            SubscriberSession session = new SubscriberSession(
                    socket, definition, decodeLogon(logon, definition), rules, writer, publisher, scheduler, clock);
            sessions.add(session);
            sessionsByCompId.put(definition.senderCompId(), session);
            session.answerLogon();
            return session;
        }

        private LogonRequest decodeLogon(FixMessage message, SessionDefinition definition) {
            LogonRequest logon =
                    LogonRequest.decodeLogon(message, definition.fixVersion(), rules, clock.getEpochNanos());
            return logon.reset() || logon.problem() != null
                    ? logon
                    : logon.withProblem("Market data requires ResetSeqNumFlag(141)=Y");
        }
    }
}
