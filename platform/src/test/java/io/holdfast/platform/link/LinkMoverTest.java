package io.holdfast.platform.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Agent;
import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.tls.TestCertificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses real sockets, because the simulator has no selector. */
@Timeout(60)
final class LinkMoverTest {
    private static final int MESSAGE_COUNT = 50;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void exchangesMessagesOnTheTargetLoop(boolean isSameLoop, boolean usesTls) throws IOException {
        ClusterCredentials credentials = new ClusterCredentials(
                "test", new byte[] {1}, 0, 1, 1, usesTls ? TestCertificates.createTrustedContext("TLSv1.3") : null);
        InetSocketAddress address = findFreeAddress();
        List<byte[]> messages = IntStream.range(0, MESSAGE_COUNT)
                .mapToObj(index -> new byte[1000 * index])
                .toList();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            LinkTransport acceptor = new LinkTransport(loop, NodeId.ofMatcher(0), credentials);
            LinkPeer unusedHandler = new LinkPeer(acceptor);
            acceptor.listen(address, unusedHandler);
            LinkPeer dialer = new LinkPeer(new LinkTransport(loop, NodeId.ofMatcher(1), credentials));
            dialer.transport.dial(NodeId.ofMatcher(0), address, dialer);
            dialer.unsentMessages.addAll(messages);
            List<Agent> agents = new ArrayList<>(List.of(acceptor, dialer));
            startEcho(acceptor, isSameLoop ? new ChildLoop(loop, agents::add) : loop.createLoop("target"));

            loop.run(nowNs -> {
                if (dialer.receivedMessages.size() == MESSAGE_COUNT) {
                    loop.stop();
                }
                return agents.stream().mapToInt(agent -> agent.doWork(nowNs)).sum();
            });

            assertThat(dialer.receivedMessages).containsExactlyElementsOf(messages);
            assertThat(unusedHandler.events).isEmpty();
        }
    }

    private static void startEcho(LinkTransport transport, ChildLoop target) {
        LinkPeer echo = new LinkPeer(transport);
        LinkGroup links = transport.moveMatcherLinks(target.environment(), echo);
        target.setAgent(nowNs -> {
            echo.receivedMessages.forEach(message -> echo.link.offer(new UnsafeBuffer(message), 0, message.length));
            echo.receivedMessages.clear();
            links.flushLinks();
            return links.doWork(nowNs);
        });
    }

    private static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) socket.getLocalSocketAddress();
        }
    }
}
