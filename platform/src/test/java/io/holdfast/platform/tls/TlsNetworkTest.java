package io.holdfast.platform.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Network;
import io.holdfast.platform.simulation.ScriptedPeer;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.platform.simulation.Simulator.Options;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TlsNetworkTest {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 9000);
    private static final int PAYLOAD_BYTES = 100_000;
    private static final long TIMEOUT_NS = 10_000_000_000L;

    /** The connections of each node share one buffer pool, and short transfers leave records incomplete. */
    @ParameterizedTest
    @CsvSource({"TLSv1.3, 100", "TLSv1.3, 65536", "TLSv1.2, 100", "TLSv1.2, 65536"})
    void deliversEveryAcceptedByteOfConcurrentConnectionsBeforeTheClose(String protocol, int socketBufferBytes) {
        Simulator simulator = createSimulator(socketBufferBytes, 0.3);
        SSLContext context = TestCertificates.createTrustedContext(protocol);
        List<byte[]> payloads = new ArrayList<>();
        List<ScriptedPeer> clients = Stream.generate(ScriptedPeer::new).limit(4).toList();
        startNode(
                simulator,
                "server",
                context,
                network -> network.listen(ADDRESS, connection -> {
                    payloads.add(new byte[PAYLOAD_BYTES]);
                    simulator.getRandom().nextBytes(payloads.getLast());
                    ScriptedPeer server = new ScriptedPeer();
                    server.sendBytesAndClose(payloads.getLast());
                    return server.attachConnection(connection);
                }));
        startNode(
                simulator,
                "client",
                context,
                network -> clients.forEach(client -> client.attachConnection(network.connect(ADDRESS, client))));

        assertThat(simulator.runUntil(() -> clients.stream().allMatch(ScriptedPeer::hasReachedEnd), TIMEOUT_NS))
                .isTrue();
        assertThat(clients).map(ScriptedPeer::getReceivedBytes).containsExactlyInAnyOrderElementsOf(payloads);
    }

    @Test
    void readsMoreThanOneRecordBufferInOneCall() {
        Simulator simulator = createSimulator(2 * PAYLOAD_BYTES, 0);
        SSLContext context = TestCertificates.createTrustedContext("TLSv1.3");
        ScriptedPeer server = new ScriptedPeer();
        server.sendBytes(new byte[PAYLOAD_BYTES]);
        List<Connection> connections = new ArrayList<>();
        ConnectionHandler idleHandler = new ScriptedPeer();
        startNode(simulator, "server", context, network -> network.listen(ADDRESS, server::attachConnection));
        startNode(simulator, "client", context, network -> {
            connections.add(network.connect(ADDRESS, idleHandler));
            connections.getFirst().setReadEnabled(false);
        });
        simulator.runFor(TIMEOUT_NS);

        assertThat(connections.getFirst().read(new UnsafeBuffer(new byte[PAYLOAD_BYTES]), 0, PAYLOAD_BYTES))
                .isEqualTo(PAYLOAD_BYTES);
    }

    @Test
    void completesAWriteOnlyOnceTheSocketHasItsWholeRecord() {
        Simulator simulator = createSimulator(100, 0);
        SSLContext context = TestCertificates.createTrustedContext("TLSv1.3");
        ScriptedPeer server = new ScriptedPeer();
        List<Connection> connections = new ArrayList<>();
        ScriptedPeer client = new ScriptedPeer();
        startNode(simulator, "server", context, network -> network.listen(ADDRESS, server::attachConnection));
        startNode(simulator, "client", context, network -> {
            connections.add(network.connect(ADDRESS, client));
            client.attachConnection(connections.getFirst());
        });
        simulator.runFor(TIMEOUT_NS);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[1000]);

        int byteCount = connections.getFirst().write(payload, 0, payload.capacity());

        assertThat(byteCount).isLessThan(payload.capacity());
        simulator.runFor(TIMEOUT_NS);
        int restLength = payload.capacity() - byteCount;
        assertThat(connections.getFirst().write(payload, byteCount, restLength)).isEqualTo(restLength);
        simulator.runFor(TIMEOUT_NS);
        assertThat(server.getReceivedBytes()).isEqualTo(payload.byteArray());
    }

    @Test
    void closesTheSocketOfAPeerThatDoesNotRead() {
        Simulator simulator = createSimulator(PAYLOAD_BYTES / 2, 0);
        SSLContext context = TestCertificates.createTrustedContext("TLSv1.3");
        ScriptedPeer server = new ScriptedPeer();
        server.sendBytes(new byte[PAYLOAD_BYTES]);
        ScriptedPeer client = new ScriptedPeer();
        List<Connection> connections = new ArrayList<>();
        startNode(
                simulator,
                "server",
                context,
                network -> network.listen(ADDRESS, connection -> {
                    connections.add(connection);
                    return server.attachConnection(connection);
                }));
        startNode(simulator, "client", context, network -> {
            connections.add(network.connect(ADDRESS, client));
            client.attachConnection(connections.getFirst());
            connections.getFirst().setReadEnabled(false);
        });
        simulator.runFor(TIMEOUT_NS);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[1]);

        connections.getLast().close();
        connections.getFirst().write(payload, 0, 1);
        simulator.runFor(TIMEOUT_NS);

        assertThat(connections.getFirst().write(payload, 0, 1)).isNegative();
    }

    /** A socket buffer of 10 bytes cannot take the closing alert at once. */
    @ParameterizedTest
    @CsvSource({"TLSv1.3, 10", "TLSv1.3, 65536", "TLSv1.2, 10", "TLSv1.2, 65536"})
    void readsAfterAHalfClose(String protocol, int socketBufferBytes) {
        Simulator simulator = createSimulator(socketBufferBytes, 0);
        SSLContext context = TestCertificates.createTrustedContext(protocol);
        ScriptedPeer server = new ScriptedPeer();
        ScriptedPeer client = new ScriptedPeer();
        List<Connection> connections = connectPeers(simulator, context, client, server);
        connections.getFirst().setReadEnabled(false);

        connections.getLast().sendEndOfStream();
        client.sendBytes(new byte[1000]);
        simulator.runFor(TIMEOUT_NS);
        assertThat(server.getReceivedByteCount()).isEqualTo(1000);
        assertThat(server.hasReachedEnd()).isFalse();

        connections.getFirst().setReadEnabled(true);
        assertThat(simulator.runUntil(server::hasReachedEnd, TIMEOUT_NS)).isTrue();
    }

    /** Returns the established connections of {@code client} and {@code server}, in that order. */
    private static List<Connection> connectPeers(
            Simulator simulator, SSLContext context, ScriptedPeer client, ScriptedPeer server) {
        List<Connection> connections = new ArrayList<>();
        startNode(
                simulator,
                "server",
                context,
                network -> network.listen(ADDRESS, connection -> {
                    connections.add(connection);
                    return server.attachConnection(connection);
                }));
        startNode(simulator, "client", context, network -> {
            connections.add(network.connect(ADDRESS, client));
            client.attachConnection(connections.getFirst());
        });
        simulator.runFor(TIMEOUT_NS);
        return connections;
    }

    private static Simulator createSimulator(int socketBufferBytes, double shortTransferProbability) {
        Options base = Options.DEFAULT;
        return new Simulator(
                1,
                new Options(
                        base.networkDelay(),
                        base.taskDelay(),
                        base.iterationDelay(),
                        socketBufferBytes,
                        shortTransferProbability));
    }

    private static void startNode(Simulator simulator, String name, SSLContext context, Consumer<Network> setup) {
        simulator
                .addNode(name, environment -> {
                    setup.accept(new TlsNetwork(environment, context, false));
                    return _ -> 0;
                })
                .start();
    }
}
