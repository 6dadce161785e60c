package io.holdfast.platform.simulation;

import static io.holdfast.platform.simulation.LinkConditions.IDEAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.Simulator.Delay;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SlowSimulationTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long SECOND_NS = 1_000_000_000;
    private static final Delay MICROSECOND = new Delay(1_000, 1_000);
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);

    private final Simulator simulator =
            new Simulator(1, new Simulator.Options(MICROSECOND, MICROSECOND, MICROSECOND, 4 << 20, 0));
    private final SimulatedNetwork network = simulator.getNetwork();
    private final List<ScriptedPeer> acceptedPeers = new ArrayList<>();
    private Environment serverEnvironment;
    private SimulatedNode serverNode;
    private SimulatedNode clientNode;
    private ScriptedPeer server;
    private ScriptedPeer client;

    @BeforeEach
    void connectPeers() {
        serverNode = simulator.addNode("server", environment -> {
            serverEnvironment = environment;
            environment.getNetwork().listen(ADDRESS, connection -> {
                acceptedPeers.add(new ScriptedPeer());
                return acceptedPeers.getLast().attachConnection(connection);
            });
            return _ -> 0;
        });
        serverNode.start();
        client = ScriptedPeer.connect(simulator, ADDRESS);
        clientNode = simulator.getNodes().getLast();
        simulator.runFor(SECOND_NS);
        server = acceptedPeers.getFirst();
    }

    @Test
    void delaysOneDirectionByTheSumOfItsHops() {
        network.setLinkConditions(clientNode, serverNode, IDEAL.withDelayNs(30 * MILLISECOND_NS));
        network.setEgressConditions(clientNode, IDEAL.withDelayNs(5 * MILLISECOND_NS));
        network.setIngressConditions(serverNode, IDEAL.withDelayNs(2 * MILLISECOND_NS));
        assertThat(measureTransferMs(client, server, 1)).isEqualTo(37);
        assertThat(measureTransferMs(server, client, 1)).isZero();
    }

    @Test
    void delaysTheHandshakeOfALaterNode() {
        network.setAllLinkConditions(IDEAL.withDelayNs(10 * MILLISECOND_NS));
        ScriptedPeer.connect(simulator, ADDRESS).sendBytes(new byte[1]);
        assertThat(measureMsUntil(() -> acceptedPeers.getLast().getReceivedByteCount() == 1))
                .isEqualTo(30);
    }

    @Test
    void keepsTheOrderWhenADelayEnds() {
        network.setEgressConditions(clientNode, IDEAL.withDelayNs(30 * MILLISECOND_NS));
        client.sendBytes(new byte[1]);
        network.setEgressConditions(clientNode, IDEAL);
        client.sendBytes(new byte[1]);
        assertThat(measureMsUntil(() -> server.getReceivedByteCount() > 0)).isEqualTo(30);
        assertThat(measureTransferMs(client, server, 1)).isZero();
    }

    @Test
    void sharesANodesBandwidthAmongItsLinks() {
        ScriptedPeer secondClient = ScriptedPeer.connect(simulator, ADDRESS);
        simulator.runFor(SECOND_NS);
        network.setEgressConditions(serverNode, IDEAL.withBitsPerSecond(8_000_000));
        assertThat(measureTransferMs(server, client, 100_000)).isEqualTo(100);
        server.sendBytes(new byte[100_000]);
        assertThat(measureTransferMs(acceptedPeers.getLast(), secondClient, 100_000))
                .isEqualTo(200);
    }

    @Test
    void opensTheWindowByRoundTripsAndClosesItWhileOnlyHeartbeatsFlow() {
        network.setAllLinkConditions(IDEAL.withDelayNs(5 * MILLISECOND_NS).withSlowStart());
        int byteCount = (10 + 20 + 40 + 80) * TcpSender.SEGMENT_BYTES;
        assertThat(measureTransferMs(client, server, byteCount)).isEqualTo(35);
        simulator.runFor(10 * MILLISECOND_NS);
        assertThat(measureTransferMs(client, server, byteCount)).isEqualTo(5);
        simulator.runFor(3 * SECOND_NS);
        assertThat(measureTransferMs(client, server, byteCount)).isEqualTo(35);
        for (int i = 0; i < 600; i++) {
            measureTransferMs(client, server, 30);
        }
        simulator.runFor(10 * MILLISECOND_NS);
        assertThat(measureTransferMs(client, server, byteCount)).isEqualTo(35);
    }

    @Test
    void retransmitsTheLastSegmentAfterATimeout() {
        network.setAllLinkConditions(IDEAL.withDelayNs(5 * MILLISECOND_NS));
        sendLostByte();
        assertThat(measureMsUntil(() -> server.getReceivedByteCount() > 0)).isEqualTo(215);
    }

    @Test
    void retransmitsARoundTripAfterTheNextSegment() {
        network.setAllLinkConditions(IDEAL.withDelayNs(5 * MILLISECOND_NS));
        sendLostByte();
        client.sendBytes(new byte[1]);
        assertThat(measureMsUntil(() -> server.getReceivedByteCount() > 0)).isEqualTo(15);
    }

    @Test
    void deliversAWholeStreamBeforeItsEndUnderAllConditions() {
        network.setAllLinkConditions(new LinkConditions(MILLISECOND_NS, 100_000_000, 0.1, true));
        byte[] bytes = new byte[500_000];
        new Random(1).nextBytes(bytes);
        client.sendBytes(Arrays.copyOf(bytes, 1_000));
        client.sendBytesAndClose(Arrays.copyOfRange(bytes, 1_000, bytes.length));
        assertThat(measureMsUntil(server::hasReachedEnd)).isGreaterThan(40);
        assertThat(server.getReceivedBytes()).isEqualTo(bytes);
    }

    @Test
    void losesTheBytesBeyondTheWindowAtAPowerLoss() {
        network.setAllLinkConditions(IDEAL.withSlowStart());
        client.sendBytes(new byte[100_000]);
        clientNode.powerOff();
        simulator.runFor(SECOND_NS);
        assertThat(server.getReceivedByteCount()).isEqualTo(10 * TcpSender.SEGMENT_BYTES);
    }

    @Test
    void limitsThroughputByTheCostOfReading() {
        serverNode.getCpu().setCost(new SimulatedCpu.Cost(0, 0, 100));
        assertThat(measureTransferMs(client, server, 1_000_000)).isBetween(99L, 100L);
        assertThat(measureTransferMs(server, client, 1_000_000)).isZero();
    }

    @Test
    void stretchesWorkOverTimeSlicesAndDelaysLaterWrites() {
        serverNode.getCpu().setContention(MILLISECOND_NS, 9 * MILLISECOND_NS);
        serverNode.getCpu().chargeWork(3 * MILLISECOND_NS);
        assertThat(measureTransferMs(server, client, 1)).isEqualTo(30);
    }

    @Test
    void delaysTheLoopAndTheWorkersUnderContention() {
        serverNode.getCpu().setContention(MILLISECOND_NS, 20 * MILLISECOND_NS);
        assertThat(measureTransferMs(client, server, 1)).isEqualTo(20);
        assertThat(measureTransferMs(client, server, 1)).isZero();
        simulator.runFor(MILLISECOND_NS);
        AtomicBoolean hasRun = new AtomicBoolean();
        serverEnvironment.createWorker("disk").submit(new CallbackTask(() -> hasRun.set(true), () -> {}));
        assertThat(measureMsUntil(hasRun::get)).isBetween(19L, 20L);
        simulator.runFor(2 * MILLISECOND_NS);
        serverNode.getCpu().clearContention();
        assertThat(measureTransferMs(client, server, 1)).isZero();
    }

    private void sendLostByte() {
        network.setEgressConditions(clientNode, IDEAL.withLossProbability(0.999_999));
        client.sendBytes(new byte[1]);
        network.setEgressConditions(clientNode, IDEAL);
    }

    private long measureTransferMs(ScriptedPeer source, ScriptedPeer target, int byteCount) {
        int expectedByteCount = target.getReceivedByteCount() + byteCount;
        source.sendBytes(new byte[byteCount]);
        return measureMsUntil(() -> target.getReceivedByteCount() == expectedByteCount);
    }

    private long measureMsUntil(BooleanSupplier condition) {
        long startNs = simulator.getNowNs();
        assertThat(simulator.runUntil(condition, 60 * SECOND_NS)).isTrue();
        return (simulator.getNowNs() - startNs) / MILLISECOND_NS;
    }
}
