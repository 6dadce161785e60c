package io.holdfast.systemtests.features;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import io.holdfast.config.FeedEntry;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Nassau's SoupBinTCP client, logged in at one learner. */
final class NassauFeedReader implements SoupBinTCPClientStatusListener, AutoCloseable {
    private final SoupBinTCPClient client;
    private final List<DirectBuffer> messages = new ArrayList<>();
    private long firstSequenceNumber;

    NassauFeedReader(FeedEntry feed, long sequenceNumber) throws IOException {
        SocketChannel channel = SocketChannel.open(new InetSocketAddress(feed.host(), feed.binaryPort()));
        channel.configureBlocking(false);
        client = new SoupBinTCPClient(
                channel,
                message -> messages.add(new UnsafeBuffer(
                        ByteBuffer.allocate(message.remaining()).put(message).array())),
                this);
        SoupBinTCP.LoginRequest request = new SoupBinTCP.LoginRequest();
        request.setUsername(feed.username());
        request.setPassword(feed.password().text());
        request.setRequestedSession("");
        request.setRequestedSequenceNumber(sequenceNumber);
        client.login(request);
        receiveUntil("the login is accepted", () -> firstSequenceNumber > 0);
    }

    long getNextSequenceNumber() {
        return firstSequenceNumber + messages.size();
    }

    /** Returns all messages since the login, once there are {@code messageCount}. */
    List<DirectBuffer> readMessages(int messageCount) {
        receiveUntil(messageCount + " messages have arrived", () -> messages.size() >= messageCount);
        return messages;
    }

    /** Returns the first message since the login that has {@code templateId}, once there is one. */
    DirectBuffer readFirstMessage(int templateId) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        Predicate<DirectBuffer> hasTemplate = message -> header.wrap(message, 0).templateId() == templateId;
        receiveUntil(
                "template " + templateId + " has arrived",
                () -> messages.stream().anyMatch(hasTemplate));
        return messages.stream().filter(hasTemplate).findFirst().orElseThrow();
    }

    void waitForDisconnect() {
        TestCluster.waitUntil("the learner disconnects", () -> !receivePackets());
    }

    @Override
    public void loginAccepted(SoupBinTCPClient session, SoupBinTCP.LoginAccepted accepted) {
        firstSequenceNumber = accepted.getSequenceNumber();
    }

    @Override
    public void loginRejected(SoupBinTCPClient session, SoupBinTCP.LoginRejected rejected) {
        throw new AssertionError("the login is rejected with code " + (char) rejected.getRejectReasonCode());
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient session) {
        throw new AssertionError("the learner has sent no heartbeat");
    }

    @Override
    public void endOfSession(SoupBinTCPClient session) {
        throw new AssertionError("the feed session has ended");
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    private void receiveUntil(String description, BooleanSupplier condition) {
        TestCluster.waitUntil(description, () -> {
            assertThat(receivePackets()).as("the connection is open").isTrue();
            return condition.getAsBoolean();
        });
    }

    /** Returns false once the connection has ended. */
    private boolean receivePackets() {
        try {
            boolean isOpen = client.receive() >= 0;
            client.keepAlive();
            return isOpen;
        } catch (IOException e) {
            return false;
        }
    }
}
