package io.holdfast.platform.link;

import static io.holdfast.platform.link.LinkFixture.ADDRESS;
import static io.holdfast.platform.link.LinkFixture.CREDENTIALS;
import static io.holdfast.platform.link.LinkFixture.GATEWAY;
import static io.holdfast.platform.link.LinkFixture.MATCHER;
import static io.holdfast.platform.link.LinkFixture.MILLISECOND_NS;
import static io.holdfast.platform.link.LinkFixture.SECOND_NS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.Simulator;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class LinkTransportTest {
    private final LinkFixture fixture = new LinkFixture(1);
    private final Simulator simulator = fixture.simulator;

    static LongStream createSeeds() {
        return LongStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void deliversMessagesIntactAndInOrder(long seed) {
        LinkFixture seeded = new LinkFixture(seed);
        seeded.startNodes();
        seeded.waitForLink(10 * MILLISECOND_NS);
        seeded.verifyExchange(1000);
        assertThat(seeded.matcher.events).containsExactly("opened gateway-1");
        assertThat(seeded.gateway.events).containsExactly("opened matcher-0");
    }

    @Test
    void keepsAnIdleLinkOpen() {
        openLink();
        simulator.runFor(60 * SECOND_NS);
        assertThat(fixture.gateway.events).containsExactly("opened matcher-0");
    }

    @Test
    void holdsUnconsumedMessagesBeyondTheLivenessTimeoutAndBoundsTheSendBuffer() {
        openLink();
        fixture.matcher.isConsuming = false;
        List<byte[]> messages =
                Stream.generate(() -> fixture.createBytes(100_000)).limit(60).toList();
        fixture.gateway.unsentMessages.addAll(messages);
        simulator.runFor(10 * SECOND_NS);
        assertThat(fixture.gateway.unsentMessages).isNotEmpty();
        assertThat(fixture.gateway.link.getQueuedBytes()).isBetween(2 << 20, 4 << 20);

        fixture.matcher.isConsuming = true;
        fixture.verifyDelivery(fixture.matcher, messages);
        assertThat(fixture.matcher.events).containsExactly("opened gateway-1");
    }

    @Test
    void closesASilentLinkAndRedialsSoonAfterThePartitionHeals() {
        openLink();
        simulator.getNetwork().partition(fixture.matcherNode, fixture.gatewayNode);
        simulator.runFor(2100 * MILLISECOND_NS);
        assertThat(fixture.gateway.events.getLast()).startsWith("closed matcher-0: nothing received");
        simulator.runFor(30 * SECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(MATCHER)).contains("connect timed out");

        simulator.getNetwork().healAll();
        fixture.waitForLink(300 * MILLISECOND_NS);
        fixture.verifyExchange(10);
    }

    @Test
    void redialsARestartedPeer() {
        openLink();
        fixture.matcherNode.kill();
        simulator.runFor(SECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(MATCHER)).contains("cannot connect");
        fixture.matcherNode.start();
        fixture.waitForLink(50 * MILLISECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(MATCHER)).isEmpty();
    }

    @Test
    void reportsTheOlderLinkClosedBeforeItsReplacementOpens() {
        openLink();
        fixture.gatewayNode.powerOff();
        fixture.gatewayNode.start();
        fixture.waitForLink(10 * MILLISECOND_NS);
        assertThat(fixture.matcher.events)
                .containsExactly("opened gateway-1", "closed gateway-1: replaced by a new link", "opened gateway-1");
    }

    @Test
    void readsTheSocketBeforeJudgingAfterItsOwnPause() {
        openLink();
        simulator.runFor(20 * MILLISECOND_NS);
        fixture.matcherNode.pause();
        simulator.runFor(SECOND_NS);
        fixture.gatewayNode.pause();
        simulator.runFor(5 * SECOND_NS);
        fixture.matcherNode.resume();
        simulator.runFor(20 * MILLISECOND_NS);
        assertThat(fixture.matcher.events).containsExactly("opened gateway-1");
    }

    @Test
    void reportsALocalCloseOutsideTheCall() {
        openLink();
        fixture.gateway.link.close("done");
        assertThat(fixture.gateway.events).hasSize(1);
        simulator.runFor(MILLISECOND_NS);
        assertThat(fixture.gateway.events).endsWith("closed matcher-0: done");
        assertThat(fixture.matcher.events).endsWith("closed gateway-1: connection closed by the peer");
    }

    @Test
    void followsAChangedAddress() {
        openLink();
        InetSocketAddress newAddress = InetSocketAddress.createUnresolved("matcher", 9001);
        fixture.gateway.transport.dial(MATCHER, newAddress, fixture.gateway);
        simulator.runFor(SECOND_NS);
        assertThat(fixture.gateway.events).containsExactly("opened matcher-0", "closed matcher-0: address changed");
        fixture.matcher.transport.listen(newAddress, fixture.matcher);
        fixture.waitForLink(50 * MILLISECOND_NS);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void settlesOnOneLinkWhenBothEndsDial(long seed) {
        LinkFixture seeded = new LinkFixture(seed);
        InetSocketAddress gatewayAddress = InetSocketAddress.createUnresolved("gateway", 9000);
        seeded.startNodes();
        seeded.gateway.transport.listen(gatewayAddress, seeded.gateway);
        seeded.matcher.transport.dial(GATEWAY, gatewayAddress, seeded.matcher);
        seeded.simulator.runFor(SECOND_NS);
        seeded.verifyExchange(100);
    }

    @Test
    void keepsSeveralLinksOfOneOperatorId() {
        fixture.matcherNode.start();
        for (int i = 0; i < 2; i++) {
            simulator
                    .addNode("operator-" + i, environment -> {
                        NodeId id = new NodeId(NodeId.Kind.OPERATOR, 0);
                        LinkPeer operator = new LinkPeer(new LinkTransport(environment, id, CREDENTIALS));
                        operator.transport.dial(MATCHER, ADDRESS, operator);
                        return operator;
                    })
                    .start();
        }
        simulator.runFor(SECOND_NS);
        assertThat(fixture.matcher.events).containsExactly("opened operator-0", "opened operator-0");
    }

    @Test
    void refusesAWrongSecret() {
        fixture.gatewayCredentials = new ClusterCredentials("venue", "other".getBytes(UTF_8));
        verifyRefusal("authentication failed: matcher-0 has a different cluster secret, or accepts none");
    }

    @Test
    void refusesAnotherCluster() {
        fixture.gatewayCredentials = new ClusterCredentials("staging", CREDENTIALS.keyring(), 0, 1, 1, null);
        verifyRefusal("the peer belongs to cluster venue, expected staging");
    }

    @Test
    void refusesDisjointClusterVersions() {
        fixture.matcherCredentials = new ClusterCredentials("venue", CREDENTIALS.keyring(), 0, 2, 3, null);
        verifyRefusal("the peer supports cluster versions 2 to 3, expected one of 1 to 1");
    }

    @Test
    void linksOverlappingClusterVersions() {
        fixture.matcherCredentials = new ClusterCredentials("venue", CREDENTIALS.keyring(), 0, 1, 3, null);
        openLink();
        assertThat(fixture.gateway.link.getPeerMaxVersion()).isEqualTo(3);
        assertThat(fixture.matcher.link.getPeerMaxVersion()).isEqualTo(1);
    }

    @Test
    void refusesAnotherMatcherCount() {
        fixture.matcherCredentials = new ClusterCredentials("venue", CREDENTIALS.keyring(), 3, 1, 1, null);
        fixture.gatewayCredentials = new ClusterCredentials("venue", CREDENTIALS.keyring(), 1, 1, 1, null);
        verifyRefusal("the cluster.toml of matcher-0 has a matcher count of 3, expected 1");
    }

    @Test
    void refusesAnotherNodeAtTheDialedAddress() {
        fixture.listeningId = NodeId.ofMatcher(2);
        verifyRefusal("the peer is matcher-2, expected matcher-0");
    }

    @Test
    void replaysASeedExactly() {
        assertThat(runWithFaults(7)).isEqualTo(runWithFaults(7)).isNotEqualTo(runWithFaults(8));
    }

    private static long runWithFaults(long seed) {
        LinkFixture seeded = new LinkFixture(seed);
        List<Runnable> faults = List.of(
                () -> seeded.simulator.getNetwork().resetConnections(seeded.matcherNode, seeded.gatewayNode),
                () -> seeded.simulator.getNetwork().silenceConnections(seeded.matcherNode, seeded.gatewayNode),
                () -> seeded.simulator.getNetwork().blockDirection(seeded.matcherNode, seeded.gatewayNode),
                () -> seeded.simulator.getNetwork().isolate(seeded.gatewayNode),
                seeded.matcherNode::pause);
        seeded.startNodes();
        for (Runnable fault : faults) {
            seeded.waitForLink(SECOND_NS);
            seeded.verifyExchange(20);
            fault.run();
            seeded.simulator.runFor(3 * SECOND_NS);
            seeded.simulator.getNetwork().heal(seeded.matcherNode, seeded.gatewayNode);
            seeded.matcherNode.resume();
            seeded.simulator.runFor(SECOND_NS);
        }
        assertThat(seeded.gateway.events).hasSize(2 * faults.size() + 1);
        return seeded.simulator.getTraceHash();
    }

    private void openLink() {
        fixture.startNodes();
        fixture.waitForLink(10 * MILLISECOND_NS);
    }

    private void verifyRefusal(String expectedReason) {
        fixture.startNodes();
        simulator.runFor(100 * MILLISECOND_NS);
        assertThat(fixture.gateway.transport.getDialFailure(MATCHER)).contains(expectedReason);
        assertThat(fixture.gateway.events).isEmpty();
        assertThat(fixture.matcher.events).isEmpty();
    }
}
