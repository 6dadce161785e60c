package io.holdfast.node.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyNetworkTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final Simulator simulator = new Simulator(1);

    /** The client at index N has the faults, and is connected to the server at index N on port N + 1. */
    private final List<Peer> clients = List.of(new Peer(), new Peer());

    private final List<Peer> servers = List.of(new Peer(), new Peer());
    private NetworkFaults faults = NetworkFaults.NONE;
    private SimulatedNode clientNode;

    @BeforeEach
    void connectPeers() {
        simulator
                .addNode("server", environment -> {
                    servers.forEach(server -> environment
                            .getNetwork()
                            .listen(getAddress(servers.indexOf(server)), connection -> {
                                server.connection = connection;
                                return server;
                            }));
                    return _ -> 0;
                })
                .start();
        clientNode = simulator.addNode("client", environment -> {
            FaultyNetwork network = new FaultyNetwork(environment, () -> faults);
            clients.forEach(client -> client.connection = network.connect(getAddress(clients.indexOf(client)), client));
            return network;
        });
        clientNode.start();
        simulator.runFor(SECOND_NS);
    }

    @Test
    void delaysOutputOnlyDuringTheFault() {
        assertThat(measureTransferMs(0, 100)).isZero();
        faults = NetworkFaults.ofSendDelay(Duration.ofMillis(30));
        assertThat(measureTransferMs(0, 100)).isBetween(30L, 31L);
        faults = NetworkFaults.NONE;
        assertThat(measureTransferMs(0, 100)).isZero();
    }

    @Test
    void sharesTheBandwidthEquallyAmongBusyConnections() {
        faults = NetworkFaults.ofBandwidth(80_000_000);
        assertThat(measureTransferMs(0, 1_000_000)).isBetween(95L, 105L);
        clientNode.execute(() -> clients.get(1).sendBytes(new byte[3_000_000]));
        assertThat(measureTransferMs(0, 1_000_000)).isBetween(190L, 210L);
    }

    @Test
    void deliversMoreThanTheQueueHoldsInOrderAfterAOneWayPartition() {
        byte[] bytes = new byte[6 << 20];
        new Random(1).nextBytes(bytes);
        faults = NetworkFaults.SEND_BLOCKED;
        clients.getFirst().sendBytes(bytes);
        servers.getFirst().sendBytes(new byte[1]);
        simulator.runFor(SECOND_NS);
        assertThat(servers.getFirst().input.size()).isZero();
        assertThat(clients.getFirst().input.size()).isOne();

        faults = NetworkFaults.NONE;
        simulator.runFor(SECOND_NS);
        assertThat(servers.getFirst().input.toByteArray()).isEqualTo(bytes);
    }

    @Test
    void holdsInputOnlyOnTheSelectedPort() {
        faults = NetworkFaults.ofBlockedPort(getAddress(0).getPort());
        servers.forEach(server -> server.sendBytes(new byte[1]));
        simulator.runFor(SECOND_NS);
        assertThat(clients).map(client -> client.input.size()).containsExactly(0, 1);

        faults = NetworkFaults.NONE;
        simulator.runFor(SECOND_NS);
        assertThat(clients.getFirst().input.size()).isOne();
    }

    @Test
    void holdsTheCloseUntilThePartitionEnds() {
        faults = NetworkFaults.ISOLATED;
        clients.getFirst().connection.close();
        assertThat(simulator.runUntil(() -> servers.getFirst().hasReachedEnd, SECOND_NS))
                .isFalse();
        faults = NetworkFaults.NONE;
        assertThat(simulator.runUntil(() -> servers.getFirst().hasReachedEnd, SECOND_NS))
                .isTrue();
    }

    @Test
    void holdsAHalfCloseBehindTheDelayedOutput() {
        faults = NetworkFaults.ofSendDelay(Duration.ofMillis(30));
        clients.getFirst().sendBytes(new byte[100]);
        clients.getFirst().connection.sendEndOfStream();
        assertThat(simulator.runUntil(() -> clients.getFirst().hasReachedEnd, SECOND_NS))
                .isTrue();
        assertThat(servers.getFirst().input.size()).isEqualTo(100);
    }

    /** A default method that is not forwarded would make a measured node differ from a production node. */
    @Test
    void forwardsEveryDefaultMethod() {
        for (Class<?> decorator : List.of(FaultyConnection.class, FaultyNetwork.class, FaultyEnvironment.class)) {
            assertThat(decorator.getMethods()).noneMatch(Method::isDefault);
        }
    }

    @Test
    void readsTheFaultsThatWereWritten(@TempDir Path directory) {
        MachineFaults expected = new MachineFaults(
                MachineFaults.DeviceState.HUNG, 1, 2, 3, 10, 8, new NetworkFaults(List.of(4, 9), true, false, 5, 6), 7);
        expected.writeFile(directory.resolve("faults"));
        assertThat(MachineFaults.readFile(directory.resolve("faults"))).isEqualTo(expected);
    }

    private static InetSocketAddress getAddress(int index) {
        return InetSocketAddress.createUnresolved("server", index + 1);
    }

    private long measureTransferMs(int index, int byteCount) {
        long startNs = simulator.getNowNs();
        servers.get(index).input.reset();
        clientNode.execute(() -> clients.get(index).sendBytes(new byte[byteCount]));
        assertThat(simulator.runUntil(() -> servers.get(index).input.size() == byteCount, SECOND_NS))
                .isTrue();
        return Duration.ofNanos(simulator.getNowNs() - startNs).toMillis();
    }

    private static final class Peer implements ConnectionHandler {
        private final ByteArrayOutputStream input = new ByteArrayOutputStream();
        private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[64 * 1024]);
        private final UnsafeBuffer output = new UnsafeBuffer(new byte[0]);
        private Connection connection;
        private int sentBytes;
        private boolean hasReachedEnd;

        void sendBytes(byte[] bytes) {
            output.wrap(bytes);
            sentBytes = 0;
            onWritable();
        }

        @Override
        public void onReadable() {
            int byteCount = connection.read(chunk, 0, chunk.capacity());
            hasReachedEnd = byteCount < 0;
            if (hasReachedEnd) {
                connection.close();
            } else {
                input.write(chunk.byteArray(), 0, byteCount);
            }
        }

        @Override
        public void onWritable() {
            sentBytes += connection.write(output, sentBytes, output.capacity() - sentBytes);
        }
    }
}
