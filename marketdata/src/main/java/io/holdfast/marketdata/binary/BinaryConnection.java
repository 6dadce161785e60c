package io.holdfast.marketdata.binary;

import io.holdfast.config.FeedSubscribers;
import io.holdfast.marketdata.builder.BookSnapshot;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.SubscriberSocket;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.LoginRequest;
import io.holdfast.marketdata.wire.SoupPackets;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Worker;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One SoupBinTCP connection, which gets either the feed from some number on, or one snapshot. */
final class BinaryConnection implements SubscriberSocket.InputHandler {
    /** Shorter than SoupBinTCP's second, so that a subscriber can replace a lost learner within 200 ms. */
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** More than one step of the builder appends, so that a subscriber that reads fast enough catches up. */
    private static final int MAX_BLOCKS_PER_STEP = 4;

    private static final DirectBuffer HEARTBEAT = SoupPackets.encodePacket(SoupPackets.SERVER_HEARTBEAT, "");

    final SubscriberSocket socket;

    private final Clock clock;
    private @Nullable LoginRequest login;
    private long loginTimeNs;
    private ReplayBuffer.@Nullable Cursor feedCursor;
    private @Nullable SnapshotSender snapshotSender;
    private long lastOutputNs;
    private boolean hasStaleNotice;
    private boolean hasSentStatus;

    BinaryConnection(SubscriberSocket socket, Clock clock) {
        this.socket = socket;
        this.clock = clock;
    }

    @Override
    public int onInput(DirectBuffer buffer, int length) {
        int offset = 0;
        for (;
                socket.isOpen() && SoupPackets.hasWholePacket(buffer, offset, length);
                offset += SoupPackets.getPacketLength(buffer, offset)) {
            switch (SoupPackets.getType(buffer, offset)) {
                case SoupPackets.CLIENT_HEARTBEAT, SoupPackets.DEBUG -> {}
                case SoupPackets.LOGIN_REQUEST -> onLoginRequest(SoupPackets.getPayloadText(buffer, offset));
                case SoupPackets.LOGOUT_REQUEST -> socket.closeNow(CloseReason.CLOSED_BY_SUBSCRIBER);
                default -> socket.closeNow(CloseReason.PROTOCOL_ERROR);
            }
        }
        return offset;
    }

    /** Returns the Login Request that has no response yet, or null. */
    @Nullable
    LoginRequest getPendingLogin() {
        return socket.isOpen() && !socket.isLoggedIn() ? login : null;
    }

    /** Requires a Login Request. The letter case of its username does not matter. */
    String getSubscriberName() {
        return FeedSubscribers.normalizeCase(Objects.requireNonNull(login).username());
    }

    long getLoginTimeNs() {
        return loginTimeNs;
    }

    /** Returns the snapshot that is being sent, or null. */
    @Nullable
    BookSnapshot getSnapshot() {
        return snapshotSender != null && socket.isOpen() ? snapshotSender.getSnapshot() : null;
    }

    void startFeed(ReplayBuffer buffer, long sequenceNumber) {
        acceptLogin(new FeedPosition(buffer.getSession(), sequenceNumber));
        feedCursor = buffer.createCursor(sequenceNumber);
    }

    void startSnapshot(BookSnapshot snapshot, Worker encoderWorker) {
        acceptLogin(new FeedPosition(SoupPackets.SNAPSHOT_SESSION, 1));
        snapshotSender = new SnapshotSender(snapshot, socket, encoderWorker);
    }

    void rejectCredentials(CloseReason reason) {
        queuePacket(SoupPackets.LOGIN_REJECTED, SoupPackets.NOT_AUTHORIZED);
        socket.closeAfterOutput(reason);
    }

    void rejectPosition() {
        queuePacket(SoupPackets.LOGIN_REJECTED, SoupPackets.SESSION_NOT_AVAILABLE);
        socket.closeAfterOutput(CloseReason.POSITION_UNAVAILABLE);
    }

    /** Sends no Login Rejected, which would tell the subscriber that it needs a snapshot. */
    void refuseAsStale() {
        queuePacket(SoupPackets.DEBUG, SoupPackets.STALE_NOTICE);
        socket.closeAfterOutput(CloseReason.FEED_UNAVAILABLE);
    }

    void refuseAsExcess() {
        queuePacket(SoupPackets.DEBUG, CloseReason.TOO_MANY_CONNECTIONS.name());
        socket.closeAfterOutput(CloseReason.TOO_MANY_CONNECTIONS);
    }

    void closeIfLoggedIn(CloseReason reason) {
        if (socket.isLoggedIn()) {
            socket.closeNow(reason);
        }
    }

    void closeIfRevoked(FeedSubscribers subscribers) {
        if (login != null && !subscribers.verifyLogin(login.username(), login.password())) {
            closeIfLoggedIn(CloseReason.REVOKED);
        }
    }

    /** Returns whether it has written messages. */
    boolean sendFeed(boolean isCurrent, long nowNs) {
        socket.flushOutput();
        if (!socket.isOpen()) {
            // The socket may linger, and must not retain a copy of the orders or of a closed feed session meanwhile.
            snapshotSender = null;
            feedCursor = null;
        }
        ReplayBuffer.Cursor cursor = feedCursor;
        if (cursor == null) {
            return false;
        }
        if (cursor.isOverwritten()) {
            socket.closeNow(CloseReason.SLOW_READER);
            return false;
        }
        int blockCount = 0;
        for (; blockCount < MAX_BLOCKS_PER_STEP && socket.isDrained() && !cursor.isAtEnd(); blockCount++) {
            cursor.writeBlock(socket);
            lastOutputNs = nowNs;
        }
        // Only at the end is the cursor known to be between two packets.
        if (socket.isDrained() && cursor.isAtEnd()) {
            sendStatus(isCurrent, nowNs);
        }
        return blockCount > 0;
    }

    /** Returns whether it has written messages. */
    boolean sendSnapshotStep() {
        return snapshotSender != null && snapshotSender.sendChunk();
    }

    /** A stale feed sends its notice in place of each heartbeat. A change is sent at once, and so is the first status, which marks the end of the replay. */
    private void sendStatus(boolean isCurrent, long nowNs) {
        if (!hasSentStatus || hasStaleNotice == isCurrent || nowNs - lastOutputNs >= HEARTBEAT_INTERVAL_NS) {
            socket.queueOutput(
                    isCurrent ? HEARTBEAT : SoupPackets.encodePacket(SoupPackets.DEBUG, SoupPackets.STALE_NOTICE));
            socket.flushOutput();
            hasStaleNotice = !isCurrent;
            hasSentStatus = true;
            lastOutputNs = nowNs;
        }
    }

    private void onLoginRequest(String payload) {
        Optional<LoginRequest> request = LoginRequest.parsePayload(payload);
        if (login != null || request.isEmpty()) {
            socket.closeNow(CloseReason.PROTOCOL_ERROR);
        } else {
            login = request.get();
            loginTimeNs = clock.getNanoTime();
        }
    }

    private void acceptLogin(FeedPosition position) {
        socket.setLoggedIn(getSubscriberName());
        queuePacket(SoupPackets.LOGIN_ACCEPTED, position.toPayload());
        lastOutputNs = clock.getNanoTime();
    }

    private void queuePacket(byte type, String payload) {
        socket.queueOutput(SoupPackets.encodePacket(type, payload));
    }
}
