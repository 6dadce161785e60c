package io.holdfast.platform.link;

import static io.holdfast.platform.link.LinkFixture.ADDRESS;
import static io.holdfast.platform.link.LinkFixture.CREDENTIALS;
import static io.holdfast.platform.link.LinkFixture.MATCHER;
import static io.holdfast.platform.link.LinkFixture.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.ScriptedPeer;
import io.holdfast.platform.tls.TestCertificates;
import io.holdfast.platform.tls.TlsNetwork;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

final class LinkTlsTest {
    private final LinkFixture fixture = new LinkFixture(1);

    @Test
    void deliversMessagesThatWereHeldBack() {
        fixture.matcherCredentials = createCredentials(TestCertificates.createTrustedContext("TLSv1.3"));
        fixture.gatewayCredentials = fixture.matcherCredentials;
        fixture.startNodes();
        fixture.waitForLink(SECOND_NS);
        fixture.verifyExchange(300);

        fixture.matcher.isConsuming = false;
        List<byte[]> messages =
                Stream.generate(() -> fixture.createBytes(100)).limit(100).toList();
        fixture.gateway.unsentMessages.addAll(messages);
        fixture.simulator.runFor(5 * SECOND_NS);
        fixture.matcher.isConsuming = true;
        fixture.verifyDelivery(fixture.matcher, messages);
        assertThat(fixture.matcher.events).containsExactly("opened gateway-1");
    }

    @Test
    void refusesADialerWithoutACertificate() {
        fixture.gatewayCredentials = createCredentials(TestCertificates.createAnonymousContext());
        verifyNoLinkOpens();
    }

    @Test
    void refusesADialerWithoutTls() {
        verifyNoLinkOpens();
    }

    @Test
    void closesAConnectionThatSendsRandomBytes() {
        fixture.matcherCredentials = createCredentials(TestCertificates.createTrustedContext("TLSv1.3"));
        fixture.matcherNode.start();
        List<ScriptedPeer> peers = Stream.generate(() -> ScriptedPeer.connect(fixture.simulator, ADDRESS))
                .limit(50)
                .toList();
        for (ScriptedPeer peer : peers) {
            peer.sendBytes(new byte[] {22, 3, 3, 0, 100, 1, 0, 0, 96});
            peer.sendBytes(fixture.createBytes(96));
        }
        fixture.waitUntil(() -> peers.stream().allMatch(ScriptedPeer::hasReachedEnd), SECOND_NS);
    }

    @Test
    void refusesHandshakeThatPassesThroughTwoTlsConnections() {
        SSLContext context = TestCertificates.createTrustedContext("TLSv1.3");
        fixture.matcherCredentials = createCredentials(context);
        fixture.gatewayCredentials = fixture.matcherCredentials;
        InetSocketAddress proxyAddress = InetSocketAddress.createUnresolved("proxy", 9001);
        ScriptedPeer gatewaySide = new ScriptedPeer();
        ScriptedPeer matcherSide = new ScriptedPeer();
        Map<ScriptedPeer, Integer> forwardedCounts = new HashMap<>();
        fixture.simulator
                .addNode("proxy", environment -> {
                    TlsNetwork network = new TlsNetwork(environment, context, true);
                    network.listen(proxyAddress, inbound -> {
                        matcherSide.attachConnection(network.connect(ADDRESS, matcherSide));
                        return gatewaySide.attachConnection(inbound);
                    });
                    return _ -> forwardBytes(gatewaySide, matcherSide, forwardedCounts)
                            + forwardBytes(matcherSide, gatewaySide, forwardedCounts);
                })
                .start();
        fixture.gatewayNode.start();
        fixture.gatewayNode.execute(() -> fixture.gateway.transport.changeAddress(MATCHER, proxyAddress));
        fixture.matcherNode.start();

        fixture.waitUntil(
                () -> fixture.gateway
                        .transport
                        .getDialFailure(MATCHER)
                        .orElse("")
                        .startsWith("authentication failed"),
                4 * SECOND_NS);

        assertThat(fixture.matcher.events).isEmpty();
    }

    private static ClusterCredentials createCredentials(SSLContext context) {
        return new ClusterCredentials(CREDENTIALS.clusterId(), CREDENTIALS.keyring(), 0, 1, 1, context);
    }

    private void verifyNoLinkOpens() {
        fixture.matcherCredentials = createCredentials(TestCertificates.createTrustedContext("TLSv1.3"));
        fixture.startNodes();
        fixture.waitUntil(
                () -> fixture.gateway.transport.getDialFailure(MATCHER).isPresent(), 4 * SECOND_NS);
        assertThat(fixture.matcher.events).isEmpty();
    }

    private static int forwardBytes(
            ScriptedPeer source, ScriptedPeer target, Map<ScriptedPeer, Integer> forwardedCounts) {
        byte[] bytes = Arrays.copyOfRange(
                source.getReceivedBytes(), forwardedCounts.getOrDefault(source, 0), source.getReceivedByteCount());
        forwardedCounts.put(source, source.getReceivedByteCount());
        target.sendBytes(bytes);
        return bytes.length;
    }
}
