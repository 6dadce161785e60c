package io.holdfast.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A simulated matcher that listens and a gateway that dials it. Neither runs until it is started. */
final class LinkFixture {
    static final long MILLISECOND_NS = 1_000_000;
    static final long SECOND_NS = 1_000_000_000;
    static final NodeId MATCHER = NodeId.ofMatcher(0);
    static final NodeId GATEWAY = NodeId.ofGateway(1);
    static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("matcher", 9000);
    static final ClusterCredentials CREDENTIALS = new ClusterCredentials("venue", "secret".getBytes(UTF_8));

    final Simulator simulator;
    final SimulatedNode matcherNode;
    final SimulatedNode gatewayNode;
    ClusterCredentials matcherCredentials = CREDENTIALS;
    ClusterCredentials gatewayCredentials = CREDENTIALS;
    LinkTransport.Options gatewayOptions = LinkTransport.Options.DEFAULT;
    NodeId listeningId = MATCHER;
    LinkPeer matcher;
    LinkPeer gateway;

    LinkFixture(long seed) {
        simulator = new Simulator(seed);
        matcherNode = simulator.addNode("matcher", environment -> {
            matcher = new LinkPeer(new LinkTransport(environment, listeningId, matcherCredentials));
            matcher.transport.listen(ADDRESS, matcher);
            return matcher;
        });
        gatewayNode = simulator.addNode("gateway", environment -> {
            gateway = new LinkPeer(new LinkTransport(environment, GATEWAY, gatewayCredentials, gatewayOptions));
            gateway.transport.dial(MATCHER, ADDRESS, gateway);
            return gateway;
        });
    }

    void startNodes() {
        matcherNode.start();
        gatewayNode.start();
    }

    void waitForLink(long timeoutNs) {
        waitUntil(() -> matcher.hasOpenLink() && gateway.hasOpenLink(), timeoutNs);
    }

    void waitUntil(BooleanSupplier condition, long timeoutNs) {
        assertThat(simulator.runUntil(condition, timeoutNs)).isTrue();
    }

    /** Returns random messages, most of them short, after one of the minimum and one of the maximum length. */
    List<byte[]> createMessages(int count) {
        Stream<Integer> lengths = Stream.generate(
                () -> simulator.getRandom().nextInt(1 << simulator.getRandom().nextInt(17)));
        return Stream.concat(Stream.of(0, Link.MAX_MESSAGE_LENGTH), lengths)
                .limit(count)
                .map(this::createBytes)
                .toList();
    }

    byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        simulator.getRandom().nextBytes(bytes);
        return bytes;
    }

    /** Sends random messages in both directions at once, and checks that they arrive intact and in order. */
    void verifyExchange(int messageCount) {
        List<byte[]> requests = createMessages(messageCount);
        List<byte[]> responses = createMessages(messageCount);
        gateway.unsentMessages.addAll(requests);
        matcher.unsentMessages.addAll(responses);
        verifyDelivery(matcher, requests);
        verifyDelivery(gateway, responses);
    }

    void verifyDelivery(LinkPeer receiver, List<byte[]> expectedMessages) {
        waitUntil(() -> receiver.receivedMessages.size() >= expectedMessages.size(), 10 * SECOND_NS);
        assertThat(receiver.receivedMessages).containsExactlyElementsOf(expectedMessages);
        receiver.receivedMessages.clear();
    }
}
