package io.holdfast.systemtests.clients;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXConnectionStatusListener;
import com.paritytrading.philadelphia.FIXException;
import com.paritytrading.philadelphia.FIXMessage;
import io.holdfast.systemtests.fixture.FixText;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * A Philadelphia initiator with default settings. The library leaves connecting to its application, so this class tries
 * each address in turn and carries the sequence numbers over.
 */
final class PhiladelphiaEngine extends StockEngine {
    private static final long POLL_INTERVAL_NS = 1_000_000;
    private static final long RECONNECT_INTERVAL_NS = 500_000_000;

    private final TestSession session;
    private final List<InetSocketAddress> addresses;
    private final FIXConfig.Builder config;
    private volatile boolean isClosed;
    private FIXConnection connection;
    private boolean isLoggedOn;

    PhiladelphiaEngine(TestSession session, InetSocketAddress... addresses) {
        this.session = session;
        this.addresses = List.of(addresses);
        config = FIXConfig.newBuilder()
                .setBeginString(session.beginString())
                .setSenderCompID(session.senderCompId())
                .setTargetCompID(session.targetCompId());
        Thread.ofPlatform().daemon().start(this::runConnections);
    }

    @Override
    public synchronized void sendMessage(String fields) {
        Map<Integer, String> values = FixText.parseFields(fields);
        FIXMessage message = connection.create();
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        connection.prepare(message, values.remove(35));
        values.forEach((tag, value) -> message.addField(tag).setString(value));
        try {
            connection.send(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Uses up an outbound number, as a message does that is written to a dead gateway. */
    synchronized void loseMessage() {
        connection.setOutMsgSeqNum(connection.getOutMsgSeqNum() + 1);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void runConnections() {
        for (int attemptCount = 0; !isClosed; attemptCount++) {
            try (SocketChannel channel = SocketChannel.open(addresses.get(attemptCount % addresses.size()))) {
                logOn(channel);
                while (!isClosed && pollConnection()) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
            } catch (FIXException e) {
                onEngineError(e.toString());
            } catch (IOException | UncheckedIOException _) {
                // The gateway is down, so the next address follows.
            }
            if (isLoggedOn) {
                isLoggedOn = false;
                onLogonState(false);
            }
            LockSupport.parkNanos(RECONNECT_INTERVAL_NS);
        }
    }

    private synchronized void logOn(SocketChannel channel) throws IOException {
        channel.configureBlocking(false);
        if (connection != null) {
            config.setInMsgSeqNum(connection.getInMsgSeqNum()).setOutMsgSeqNum(connection.getOutMsgSeqNum());
        }
        connection = new FIXConnection(
                channel,
                config.build(),
                message -> onApplicationMessage(message.toString()),
                new StatusListener(),
                System.currentTimeMillis());
        sendMessage("35=A|98=0|108=" + FIXConfig.DEFAULT_HEART_BT_INT + "|" + session.formatCredentials()
                + (session.beginString().equals("FIXT.1.1") ? "|1137=9" : ""));
    }

    private synchronized boolean pollConnection() throws IOException {
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        connection.keepAlive();
        return connection.receive() >= 0;
    }

    /** Records the Logout that an application would send, which fails the test. */
    private void onEngineError(String description) {
        onSessionMessage("35=5|58=" + description);
    }

    private final class StatusListener implements FIXConnectionStatusListener {
        @Override
        public void logon(FIXConnection source, FIXMessage message) {
            // The library notices a gap only at the message after the Logon, which would otherwise be a late Heartbeat.
            sendMessage("35=1|112=LOGON");
            isLoggedOn = true;
            onLogonState(true);
        }

        @Override
        public void logout(FIXConnection source, FIXMessage message) {
            onSessionMessage(message.toString());
        }

        @Override
        public void reject(FIXConnection source, FIXMessage message) {
            onSessionMessage(message.toString());
        }

        @Override
        public void close(FIXConnection source, String description) {
            onEngineError(description);
        }

        @Override
        public void sequenceReset(FIXConnection source) {
            onEngineError("SequenceReset without GapFillFlag");
        }

        @Override
        public void tooLowMsgSeqNum(FIXConnection source, long receivedSeqNum, long expectedSeqNum) {
            onEngineError("MsgSeqNum " + receivedSeqNum + " is below " + expectedSeqNum);
        }
    }
}
