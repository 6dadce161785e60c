package io.holdfast.marketdata.client;

import io.holdfast.config.FeedEntry;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.LoginRequest;
import io.holdfast.marketdata.wire.SoupPackets;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.tls.TlsNetwork;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the order-by-order feed. It starts with a snapshot, moves to the next learner when one is lost or stale, and fetches
 * another snapshot only if no learner can continue at its position.
 */
public final class FeedClient implements Agent {
    public static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /**
     * A learner sends something every 50 ms. After this silence the client also logs in at the next one, and keeps whichever
     * answers first. A killed process closes its sockets only once its memory is freed, which takes longer.
     */
    private static final long BACKUP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A learner may hold a login for a second. */
    private static final long LOGIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** The pause after every learner has failed in turn. */
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int INPUT_CAPACITY = 128 * 1024;

    /** Receives the feed. A message's bytes are valid during the call. */
    public interface Listener {
        /** A SnapshotStarted voids all earlier messages. */
        default void onSnapshotMessage(DirectBuffer buffer, int offset, int length) {}

        default void onSequencedMessage(long sequenceNumber, DirectBuffer buffer, int offset, int length) {}

        /** {@code feed} has accepted a login at the client's position. */
        default void onFollowing(FeedEntry feed) {}

        /** The learner is current, and has sent all that it has. */
        default void onHeartbeat() {}

        default void onFailure(FeedEntry feed, Failure failure) {}
    }

    /** Why the client has left a learner. */
    public enum Failure {
        DISCONNECTED,
        TIMEOUT,
        STALE,
        NOT_AUTHORIZED,
        POSITION_UNAVAILABLE
    }

    private final Environment environment;
    private final Network network;
    private final List<FeedEntry> feeds;
    private final Listener listener;
    private @Nullable Attempt attempt;
    private @Nullable Attempt backup;
    private int feedIndex;
    private int failureCount;
    private boolean wasPositionRejected;
    private long nextAttemptNs = Long.MIN_VALUE;

    /** Of the snapshot while the client has no position. */
    private String session = SoupPackets.SNAPSHOT_SESSION;

    private long nextSequenceNumber = 1;

    /** {@code tlsContext} is null for plain TCP. */
    public FeedClient(
            Environment environment, @Nullable SSLContext tlsContext, List<FeedEntry> feeds, Listener listener) {
        this.environment = environment;
        this.network = TlsNetwork.selectNetwork(environment, tlsContext);
        this.feeds = List.copyOf(feeds);
        this.listener = listener;
    }

    @Override
    public int doWork(long nowNs) {
        if (attempt != null) {
            attempt.runTimers(nowNs);
        }
        if (backup != null) {
            backup.runTimers(nowNs);
        }
        if (attempt == null && nowNs >= nextAttemptNs) {
            attempt = new Attempt(feeds.get(feedIndex), nowNs);
        }
        return 0;
    }

    private void onAttemptFailed(Failure failure, boolean wasFollowing) {
        listener.onFailure(feeds.get(feedIndex), failure);
        feedIndex = (feedIndex + 1) % feeds.size();
        wasPositionRejected |= failure == Failure.POSITION_UNAVAILABLE;
        // The learner that it was following may be the only one with its position, so that one gets a new attempt too.
        if (!wasFollowing && ++failureCount == feeds.size()) {
            failureCount = 0;
            nextAttemptNs = environment.getClock().getNanoTime() + RETRY_DELAY_NS;
            if (wasPositionRejected) {
                setPosition(new FeedPosition(SoupPackets.SNAPSHOT_SESSION, 1));
            }
        }
    }

    private void closeBackup() {
        if (backup != null) {
            backup.closeConnection();
        }
    }

    private void setPosition(FeedPosition position) {
        session = position.session();
        nextSequenceNumber = position.sequenceNumber();
    }

    /** One connection. */
    private final class Attempt implements ConnectionHandler {
        private final FeedEntry feed;
        private final Connection connection;
        private final boolean isSnapshot = session.equals(SoupPackets.SNAPSHOT_SESSION);
        private final UnsafeBuffer input = new UnsafeBuffer(new byte[INPUT_CAPACITY]);
        private DirectBuffer output;
        private int outputOffset;
        private int inputLength;
        private long deadlineNs;
        private long backupDueNs = Long.MAX_VALUE;
        private long nextHeartbeatNs = Long.MAX_VALUE;
        private @Nullable FeedPosition snapshotPosition;
        private boolean isFollowing;
        private boolean isClosed;

        Attempt(FeedEntry feed, long nowNs) {
            this.feed = feed;
            deadlineNs = nowNs + LOGIN_TIMEOUT_NS;
            LoginRequest login =
                    new LoginRequest(feed.username(), feed.password(), new FeedPosition(session, nextSequenceNumber));
            output = SoupPackets.encodePacket(SoupPackets.LOGIN_REQUEST, login.toPayload());
            connection = network.connect(feed.getBinaryAddress(), this);
        }

        @Override
        public void onConnected() {
            onWritable();
        }

        @Override
        public void onWritable() {
            if (outputOffset < output.capacity()) {
                outputOffset += Math.max(0, connection.write(output, outputOffset, output.capacity() - outputOffset));
            }
        }

        @Override
        public void onReadable() {
            int byteCount = connection.read(input, inputLength, input.capacity() - inputLength);
            if (byteCount < 0) {
                failAttempt(Failure.DISCONNECTED);
            } else if (byteCount > 0) {
                long nowNs = environment.getClock().getNanoTime();
                deadlineNs = nowNs + SILENCE_TIMEOUT_NS;
                backupDueNs = nowNs + BACKUP_DELAY_NS;
                if (this.equals(attempt)) {
                    closeBackup();
                }
                inputLength += byteCount;
                handlePackets();
            }
        }

        void runTimers(long nowNs) {
            if (nowNs >= deadlineNs) {
                failAttempt(Failure.TIMEOUT);
            } else if (nowNs >= backupDueNs && isFollowing && feeds.size() > 1) {
                backupDueNs = Long.MAX_VALUE;
                backup = new Attempt(feeds.get((feedIndex + 1) % feeds.size()), nowNs);
            } else if (nowNs >= nextHeartbeatNs && outputOffset == output.capacity()) {
                nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
                output = SoupPackets.encodePacket(SoupPackets.CLIENT_HEARTBEAT, "");
                outputOffset = 0;
                onWritable();
            }
        }

        private void handlePackets() {
            int offset = 0;
            for (;
                    !isClosed && SoupPackets.hasWholePacket(input, offset, inputLength);
                    offset += SoupPackets.getPacketLength(input, offset)) {
                handlePacket(offset);
            }
            inputLength -= offset;
            System.arraycopy(input.byteArray(), offset, input.byteArray(), 0, inputLength);
        }

        private void handlePacket(int offset) {
            switch (SoupPackets.getType(input, offset)) {
                case SoupPackets.SEQUENCED_DATA ->
                    handleMessage(
                            offset + SoupPackets.HEADER_LENGTH,
                            SoupPackets.getPacketLength(input, offset) - SoupPackets.HEADER_LENGTH);
                case SoupPackets.LOGIN_ACCEPTED -> onLoginAccepted();
                case SoupPackets.LOGIN_REJECTED ->
                    failAttempt(
                            SoupPackets.getPayloadText(input, offset).equals(SoupPackets.NOT_AUTHORIZED)
                                    ? Failure.NOT_AUTHORIZED
                                    : Failure.POSITION_UNAVAILABLE);
                case SoupPackets.DEBUG -> {
                    if (SoupPackets.getPayloadText(input, offset).equals(SoupPackets.STALE_NOTICE)) {
                        failAttempt(Failure.STALE);
                    }
                }
                case SoupPackets.END_OF_SESSION -> {
                    setPosition(Objects.requireNonNull(snapshotPosition));
                    closeConnection();
                }
                case SoupPackets.SERVER_HEARTBEAT -> listener.onHeartbeat();
                default -> failAttempt(Failure.DISCONNECTED);
            }
        }

        private void onLoginAccepted() {
            if (this.equals(backup)) {
                backup = null;
                Objects.requireNonNull(attempt).closeConnection();
                attempt = this;
                feedIndex = (feedIndex + 1) % feeds.size();
            }
            failureCount = 0;
            wasPositionRejected = false;
            nextHeartbeatNs = environment.getClock().getNanoTime() + HEARTBEAT_INTERVAL_NS;
            if (!isSnapshot) {
                isFollowing = true;
                listener.onFollowing(feed);
            }
        }

        private void handleMessage(int offset, int length) {
            if (!isSnapshot) {
                listener.onSequencedMessage(nextSequenceNumber++, input, offset, length);
                return;
            }
            if (FeedMessages.getTemplateId(input, offset) == SnapshotStartedDecoder.TEMPLATE_ID) {
                SnapshotStartedDecoder start =
                        new SnapshotStartedDecoder().wrapAndApplyHeader(input, offset, new MessageHeaderDecoder());
                snapshotPosition = new FeedPosition(start.session(), start.nextSequenceNumber());
            }
            listener.onSnapshotMessage(input, offset, length);
        }

        private void failAttempt(Failure failure) {
            boolean isBackup = this.equals(backup);
            closeConnection();
            if (!isBackup) {
                onAttemptFailed(failure, isFollowing);
            }
        }

        private void closeConnection() {
            isClosed = true;
            if (this.equals(backup)) {
                backup = null;
            } else {
                attempt = null;
                closeBackup();
            }
            connection.close();
        }
    }
}
