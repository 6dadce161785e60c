package io.holdfast.platform.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.ScriptedPeer;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.platform.simulation.Simulator.Options;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TlsNetworkTest {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 9000);

    @ParameterizedTest
    @CsvSource({"TLSv1.3, 100", "TLSv1.3, 65536", "TLSv1.2, 100", "TLSv1.2, 65536"})
    void deliversEveryAcceptedByteBeforeTheClose(String protocol, int socketBufferBytes) {
        Options base = Options.DEFAULT;
        Simulator simulator = new Simulator(
                1, new Options(base.networkDelay(), base.taskDelay(), base.iterationDelay(), socketBufferBytes, 0.3));
        SSLContext context = TestCertificates.createTrustedContext(protocol);
        ScriptedPeer server = new ScriptedPeer();
        ScriptedPeer client = new ScriptedPeer();
        simulator
                .addNode("server", environment -> {
                    new TlsNetwork(environment, context, false).listen(ADDRESS, server::attachConnection);
                    return _ -> 0;
                })
                .start();
        simulator
                .addNode("client", environment -> {
                    client.attachConnection(new TlsNetwork(environment, context, false).connect(ADDRESS, client));
                    return _ -> 0;
                })
                .start();
        byte[] payload = new byte[100_000];
        simulator.getRandom().nextBytes(payload);

        server.sendBytesAndClose(payload);

        assertThat(simulator.runUntil(client::hasReachedEnd, 10_000_000_000L)).isTrue();
        assertThat(client.getReceivedBytes()).isEqualTo(payload);
    }
}
