package io.holdfast.marketdata;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import io.holdfast.marketdata.wire.FeedPosition;
import io.holdfast.marketdata.wire.SoupPackets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** One connection of Nassau's SoupBinTCP client. It reads only within {@link #receiveUntil}. */
final class NassauSubscriber implements SoupBinTCPClientStatusListener, AutoCloseable {
    FeedPosition acceptedPosition;
    char rejectCode;
    boolean isSessionEnded;
    boolean isDisconnected;
    long nextSequenceNumber;

    private final RunningLearner learner;
    private final RecordingSubscriber recorder;
    private final SoupBinTCPClient client;

    /** Logs in, and waits for the response or the end of the connection. */
    NassauSubscriber(
            RunningLearner learner,
            String username,
            String password,
            FeedPosition position,
            RecordingSubscriber recorder)
            throws IOException {
        this.learner = learner;
        this.recorder = recorder;
        SocketChannel channel = SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 64 * 1024);
        channel.connect(new InetSocketAddress(learner.feed.host(), learner.feed.binaryPort()));
        channel.configureBlocking(false);
        client = new SoupBinTCPClient(channel, this::onMessage, this);
        SoupBinTCP.LoginRequest request = new SoupBinTCP.LoginRequest();
        request.setUsername(username);
        request.setPassword(password);
        request.setRequestedSession(position.session());
        request.setRequestedSequenceNumber(position.sequenceNumber());
        client.login(request);
        receiveUntil(() -> acceptedPosition != null || isDisconnected);
    }

    void receiveUntil(BooleanSupplier condition) {
        learner.waitUntil(() -> {
            try {
                int byteCount;
                do {
                    byteCount = client.receive();
                } while (byteCount > 0 && !condition.getAsBoolean());
                isDisconnected = byteCount < 0;
                client.keepAlive();
            } catch (SocketException e) {
                isDisconnected = true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return condition.getAsBoolean();
        });
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient session) {
        throw new AssertionError("the learner has sent no heartbeat");
    }

    @Override
    public void loginAccepted(SoupBinTCPClient session, SoupBinTCP.LoginAccepted accepted) {
        acceptedPosition = new FeedPosition(accepted.getSession().strip(), accepted.getSequenceNumber());
        nextSequenceNumber = accepted.getSequenceNumber();
    }

    @Override
    public void loginRejected(SoupBinTCPClient session, SoupBinTCP.LoginRejected rejected) {
        rejectCode = (char) rejected.getRejectReasonCode();
    }

    @Override
    public void endOfSession(SoupBinTCPClient session) {
        isSessionEnded = true;
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    private void onMessage(ByteBuffer message) {
        if (acceptedPosition.session().equals(SoupPackets.SNAPSHOT_SESSION)) {
            recorder.onSnapshotMessage(new UnsafeBuffer(message), message.position(), message.remaining());
        } else {
            recorder.onSequencedMessage(
                    nextSequenceNumber++, new UnsafeBuffer(message), message.position(), message.remaining());
        }
    }
}
