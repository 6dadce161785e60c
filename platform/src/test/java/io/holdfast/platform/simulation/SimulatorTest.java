package io.holdfast.platform.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SimulatorTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int SECTOR_BYTES = 512;
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);

    private final Simulator simulator = new Simulator(1);
    private final ScriptedPeer server = new ScriptedPeer();
    private Environment environment;

    @Test
    void powerLossDuringATaskLeavesEveryCombinationOfSectors() {
        assertThat(collectSectorsAfter(SimulatedNode::powerOff)).containsExactlyInAnyOrder("11", "12", "21", "22");
    }

    @Test
    void killKeepsUnsyncedWritesWhole() {
        assertThat(collectSectorsAfter(SimulatedNode::kill)).containsExactlyInAnyOrder("11", "22");
    }

    @Test
    void powerLossMayDropAnUnsyncedRenameButNeverSplitsIt() {
        Set<List<String>> outcomes = new HashSet<>();
        for (long seed = 0; seed < 50; seed++) {
            SimulatedDisk disk = new SimulatedDisk(seed);
            writeSectors(disk, 1);
            disk.syncDirectory("");
            disk.renameFile("file", "renamed");
            disk.losePower();
            outcomes.add(disk.listAllFiles());
        }
        assertThat(outcomes).containsExactlyInAnyOrder(List.of("file"), List.of("renamed"));
    }

    @Test
    void restoresAnImageThatLaterWritesDidNotChange() {
        SimulatedDisk disk = new SimulatedDisk(1);
        writeSectors(disk, 1);
        SimulatedDisk.Image image = disk.captureImage();
        writeSectors(disk, 2);
        disk.restoreImage(image);
        assertThat(readSectors(disk)).isEqualTo("11");
    }

    @Test
    void aFullDiskStopsTheNode() {
        SimulatedNode node = startNode(simulator);
        node.getDisk().setFull(true);
        environment.createWorker("disk").submit(new CallbackTask(() -> writeSectors(node.getDisk(), 1), () -> {}));
        simulator.runFor(SECOND_NS);
        assertThat(node.isRunning()).isFalse();
        assertThat(node.getStopReason().orElseThrow()).contains("No space left on device");
    }

    @Test
    void aSlowDiskAndAPauseDelayTasks() {
        SimulatedNode node = startNode(simulator);
        AtomicBoolean hasRun = new AtomicBoolean();
        node.getDisk().setExtraLatencyNs(SECOND_NS);
        environment.createWorker("disk").submit(new CallbackTask(() -> hasRun.set(true), () -> {}));
        assertThat(simulator.runUntil(hasRun::get, SECOND_NS)).isFalse();
        node.pause();
        assertThat(simulator.runUntil(hasRun::get, 5 * SECOND_NS)).isFalse();
        node.resume();
        assertThat(simulator.runUntil(hasRun::get, 2 * SECOND_NS)).isTrue();
    }

    @Test
    void aWallClockJumpLeavesMonotonicTimeAlone() {
        SimulatedNode node = startNode(simulator);
        long startNs = environment.getClock().getNanoTime();
        node.shiftWallClock(-5 * SECOND_NS);
        simulator.runFor(SECOND_NS);
        assertThat(environment.getClock().getNanoTime()).isEqualTo(startNs + SECOND_NS);
        assertThat(environment.getClock().getEpochNanos()).isEqualTo(SimulatedNode.START_EPOCH_NS - 4 * SECOND_NS);
    }

    @Test
    void aOneWayPartitionDelaysOneDirection() {
        ScriptedPeer client = connectPeers();
        simulator
                .getNetwork()
                .blockDirection(
                        simulator.getNodes().get(1), simulator.getNodes().get(0));
        client.sendBytes(new byte[] {1});
        server.sendBytes(new byte[] {2});
        simulator.runFor(SECOND_NS);
        assertThat(client.getReceivedBytes()).containsExactly(2);
        assertThat(server.getReceivedBytes()).isEmpty();
        simulator.getNetwork().healAll();
        simulator.runFor(SECOND_NS);
        assertThat(server.getReceivedBytes()).containsExactly(1);
    }

    @Test
    void aPowerLossIsSilentUntilTheRestartedHostGetsData() {
        ScriptedPeer client = connectPeers();
        SimulatedNode node = simulator.getNodes().getFirst();
        node.powerOff();
        client.sendBytes(new byte[] {1});
        assertThat(simulator.runUntil(client::hasReachedEnd, SECOND_NS)).isFalse();
        node.start();
        client.sendBytes(new byte[] {1});
        assertThat(simulator.runUntil(client::hasReachedEnd, SECOND_NS)).isTrue();
    }

    @Test
    void retransmitsToARestartedHost() {
        ScriptedPeer client = connectPeers();
        SimulatedNode node = simulator.getNodes().getFirst();
        node.powerOff();
        client.sendBytes(new byte[] {1});
        simulator.runFor(3 * SECOND_NS);
        node.start();
        assertThat(simulator.runUntil(client::hasReachedEnd, SECOND_NS)).isTrue();
    }

    @Test
    void flipsOneBitInOneDirection() {
        ScriptedPeer client = connectPeers();
        SimulatedNode serverNode = simulator.getNodes().get(0);
        SimulatedNode clientNode = simulator.getNodes().get(1);
        simulator.getNetwork().flipBit(clientNode, serverNode, 10);
        simulator.getNetwork().corruptNextWrite(serverNode, clientNode);
        client.sendBytes(new byte[3]);
        server.sendBytes(new byte[100]);
        server.sendBytes(new byte[100]);
        simulator.runFor(SECOND_NS);
        assertThat(server.getReceivedBytes()).containsExactly(0, 4, 0);
        assertThat(BitSet.valueOf(client.getReceivedBytes()).cardinality()).isEqualTo(1);
    }

    private ScriptedPeer connectPeers() {
        startNode(simulator);
        environment.getNetwork().listen(ADDRESS, server::attachConnection);
        ScriptedPeer client = ScriptedPeer.connect(simulator, ADDRESS);
        simulator.runFor(SECOND_NS);
        return client;
    }

    private SimulatedNode startNode(Simulator owner) {
        SimulatedNode node = owner.addNode("server", newEnvironment -> {
            environment = newEnvironment;
            return _ -> 0;
        });
        node.start();
        return node;
    }

    /** Injects {@code fault} while a task overwrites two synced sectors, and returns the outcomes of many seeds. */
    private Set<String> collectSectorsAfter(Consumer<SimulatedNode> fault) {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 500; seed++) {
            SimulatedNode node = startNode(new Simulator(seed));
            writeSectors(node.getDisk(), 1);
            node.getDisk().syncDirectory("");
            environment.createWorker("disk").submit(new CallbackTask(() -> writeSectors(node.getDisk(), 2), () -> {}));
            fault.accept(node);
            outcomes.add(readSectors(node.getDisk()));
        }
        return outcomes;
    }

    private static void writeSectors(Disk disk, int value) {
        byte[] bytes = new byte[2 * SECTOR_BYTES];
        Arrays.fill(bytes, (byte) value);
        try (DiskFile file = disk.openFile("file")) {
            file.write(ByteBuffer.wrap(bytes), 0);
            file.sync();
        }
    }

    private static String readSectors(Disk disk) {
        ByteBuffer buffer = ByteBuffer.allocate(2 * SECTOR_BYTES);
        disk.openFile("file").read(buffer, 0);
        return "" + buffer.get(0) + buffer.get(SECTOR_BYTES);
    }
}
