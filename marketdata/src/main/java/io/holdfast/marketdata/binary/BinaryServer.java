package io.holdfast.marketdata.binary;

import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.Metrics;
import io.holdfast.marketdata.builder.BookSnapshot;
import io.holdfast.marketdata.port.Availability;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.PortSettings;
import io.holdfast.marketdata.port.SubscriberPort;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.LoginRequest;
import io.holdfast.marketdata.wire.SoupPackets;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves the order-by-order feed and its snapshots over SoupBinTCP 3.0. It runs on the builder's event loop. */
public final class BinaryServer implements Agent {
    /** For how long a login waits for this learner to become current, or to reach a number that another has published. */
    private static final long LOGIN_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_INBOUND_PACKET_LENGTH = 1024;
    private static final int MAX_UNSHARED_SNAPSHOT_COUNT = 2;

    private final long replayBytes;
    private final Supplier<FeedSubscribers> subscriberSource;
    private final Supplier<@Nullable BookSnapshot> snapshotSource;
    private final Worker snapshotWorker;
    private final SubscriberPort<BinaryConnection> port;
    private final List<BinaryConnection> connections;
    private FeedSubscribers subscribers = FeedSubscribers.NONE;
    private Availability availability = Availability.STALE;
    private @Nullable ReplayBuffer replayBuffer;
    private int nextSnapshotIndex;

    /** {@code snapshotSource} returns null while no snapshot can be captured. */
    public BinaryServer(
            Environment environment,
            PortSettings settings,
            long replayBytes,
            Supplier<FeedSubscribers> subscriberSource,
            Supplier<@Nullable BookSnapshot> snapshotSource,
            Metrics metrics) {
        this.replayBytes = replayBytes;
        this.subscriberSource = subscriberSource;
        this.snapshotSource = snapshotSource;
        snapshotWorker = environment.createWorker("feed-snapshot");
        port = new SubscriberPort<>(
                "binary",
                environment,
                settings,
                MAX_INBOUND_PACKET_LENGTH,
                socket -> new BinaryConnection(socket, environment.getClock()),
                metrics);
        connections = port.getHandlers();
    }

    public void openSession(FeedPosition position) {
        replayBuffer = new ReplayBuffer(position, replayBytes);
    }

    public void closeSession() {
        replayBuffer = null;
        closeSubscribers();
    }

    public void appendMessage(DirectBuffer message, int length) {
        Objects.requireNonNull(replayBuffer).appendMessage(message, length);
    }

    public void setAvailability(Availability newAvailability) {
        availability = newAvailability;
        if (availability == Availability.UNAVAILABLE) {
            closeSubscribers();
        }
    }

    @Override
    public int doWork(long nowNs) {
        updateSubscribers();
        int workCount = 0;
        for (int index = 0; index < connections.size(); index++) {
            BinaryConnection connection = connections.get(index);
            LoginRequest login = connection.getPendingLogin();
            if (login != null) {
                handleLogin(connection, login, nowNs);
            }
            workCount += connection.sendFeed(availability == Availability.CURRENT, nowNs) ? 1 : 0;
        }
        workCount += sendSnapshotStep() ? 1 : 0;
        port.checkConnections(nowNs);
        return workCount;
    }

    private void updateSubscribers() {
        FeedSubscribers latest = subscriberSource.get();
        if (!latest.equals(subscribers)) {
            connections.forEach(connection -> connection.closeIfRevoked(latest));
        }
        subscribers = latest;
    }

    private void handleLogin(BinaryConnection connection, LoginRequest login, long nowNs) {
        boolean mayWait = nowNs - connection.getLoginTimeNs() < LOGIN_WAIT_NS;
        ReplayBuffer buffer = replayBuffer;
        CloseReason failure = subscribers.hasSubscriber(login.username())
                ? port.findCredentialFailure(
                        connection.socket,
                        connection.getSubscriberName(),
                        () -> subscribers.verifyLogin(login.username(), login.password()))
                : CloseReason.BAD_CREDENTIALS;
        if (failure != null) {
            connection.rejectCredentials(failure);
        } else if (buffer == null || availability != Availability.CURRENT) {
            if (!mayWait || availability == Availability.UNAVAILABLE) {
                connection.refuseAsStale();
            }
        } else if (!port.tryReserveConnection(connection.getSubscriberName())) {
            connection.refuseAsExcess();
        } else if (login.position().session().equals(SoupPackets.SNAPSHOT_SESSION)) {
            BookSnapshot snapshot = findOrCaptureSnapshot(buffer);
            if (snapshot != null) {
                connection.startSnapshot(snapshot, snapshotWorker);
            }
        } else {
            handleFeedLogin(connection, login.position(), buffer, mayWait);
        }
    }

    private static void handleFeedLogin(
            BinaryConnection connection, FeedPosition position, ReplayBuffer buffer, boolean mayWait) {
        long sequenceNumber =
                position.sequenceNumber() == 0 ? buffer.getNextSequenceNumber() : position.sequenceNumber();
        boolean isOtherSession =
                !position.session().isEmpty() && !position.session().equals(buffer.getSession());
        if (isOtherSession || sequenceNumber < buffer.getFirstSequenceNumber()) {
            connection.rejectPosition();
        } else if (sequenceNumber <= buffer.getNextSequenceNumber()) {
            connection.startFeed(buffer, sequenceNumber);
        } else if (!mayWait) {
            connection.rejectPosition();
        }
    }

    /**
     * A snapshot can come to hold a copy of every order. Once {@link #MAX_UNSHARED_SNAPSHOT_COUNT} exist, readers share the newest
     * while the replay buffer has ample room behind it, and lose theirs once they could not continue from it, so at most four exist.
     */
    private @Nullable BookSnapshot findOrCaptureSnapshot(ReplayBuffer buffer) {
        NavigableMap<Long, BookSnapshot> snapshotsByNumber = new TreeMap<>();
        for (BinaryConnection connection : connections) {
            BookSnapshot snapshot = connection.getSnapshot();
            if (snapshot != null && snapshot.getNextSequenceNumber() < buffer.getFirstSequenceNumber()) {
                connection.closeIfLoggedIn(CloseReason.SLOW_READER);
            } else if (snapshot != null) {
                snapshotsByNumber.put(snapshot.getNextSequenceNumber(), snapshot);
            }
        }
        Map.Entry<Long, BookSnapshot> newest = snapshotsByNumber.lastEntry();
        boolean mustShare = snapshotsByNumber.size() >= MAX_UNSHARED_SNAPSHOT_COUNT;
        return newest != null
                        && (newest.getKey() == buffer.getNextSequenceNumber()
                                || (mustShare && buffer.isInNewerHalf(newest.getKey())))
                ? newest.getValue()
                : snapshotSource.get();
    }

    /** Serves the readers in turn, one in each iteration, so that their number does not delay the live feed. */
    private boolean sendSnapshotStep() {
        for (int count = 0; count < connections.size(); count++) {
            nextSnapshotIndex = (nextSnapshotIndex + 1) % connections.size();
            if (connections.get(nextSnapshotIndex).sendSnapshotStep()) {
                return true;
            }
        }
        return false;
    }

    private void closeSubscribers() {
        connections.forEach(connection -> connection.closeIfLoggedIn(CloseReason.FEED_UNAVAILABLE));
    }
}
