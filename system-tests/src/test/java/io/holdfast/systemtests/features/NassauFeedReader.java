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
import java.util.function.Supplier;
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

    /** Asserts the templates of the messages from the first one with {@code templateIds[0]} on, and returns the last of them. */
    DirectBuffer expectMessages(Integer... templateIds) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        Supplier<List<DirectBuffer>> selection = () -> messages.stream()
                .dropWhile(message -> header.wrap(message, 0).templateId() != templateIds[0])
                .limit(templateIds.length)
                .toList();
        receiveUntil(
                templateIds.length + " messages have arrived",
                () -> selection.get().size() == templateIds.length);
        assertThat(selection.get())
                .map(message -> header.wrap(message, 0).templateId())
                .containsExactly(templateIds);
        return selection.get().getLast();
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
