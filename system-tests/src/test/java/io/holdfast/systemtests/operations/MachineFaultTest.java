package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.fault.MachineFaults.DeviceState;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real matchers with a wrong clock and a hung fsync, which are injected as {@code holdfast chaos} does. */
class MachineFaultTest {
    private static final NodeId FAULTY = NodeId.ofMatcher(0);
    private static final NodeId HEALTHY = NodeId.ofMatcher(1);
    private static final Duration SKEW = Duration.ofDays(3);
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    @Test
    void tradesThroughWrongClockHungDiskAndBareMajority() {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            LocalCluster nodes = cluster.getNodes();
            Path faultFile = cluster.getDirectory().resolve("faults");
            writeFaults(faultFile, DeviceState.HEALTHY);
            nodes.setExtraOptions(
                    node -> node.equals(FAULTY) ? List.of("--chaos-fault-file", faultFile.toString()) : List.of());
            nodes.killNode(FAULTY);
            cluster.startAllNodes();

            transferLeadership(cluster, FAULTY);
            assertOrderHasTrueTime(broker, "WRONG-CLOCK");
            assertThat(nodes.getStatus().nodes().getFirst().clockSkewNs())
                    .isCloseTo(SKEW.toNanos(), within(TestCluster.TIMEOUT.toNanos()));

            transferLeadership(cluster, HEALTHY);
            writeFaults(faultFile, DeviceState.HUNG_SYNC);
            assertOrderHasTrueTime(broker, "HUNG-DISK");
            restartHealthyMatcher(nodes);
            assertOrderHasTrueTime(broker, "RESTARTED-LEADER");

            nodes.killNode(FAULTY);
            restartHealthyMatcher(nodes);
            assertOrderHasTrueTime(broker, "BARE-MAJORITY");
        }
    }

    private static void transferLeadership(TestCluster cluster, NodeId target) {
        runCommand(cluster, "transfer-leader", target.toString()).assertExitCode(0);
    }

    private static void restartHealthyMatcher(LocalCluster nodes) {
        nodes.killNode(HEALTHY);
        nodes.startNode(HEALTHY);
        TestCluster.waitUntil(
                "the matcher has recovered",
                () -> nodes.getStatus().nodes().stream()
                        .anyMatch(node -> node.node().equals(HEALTHY)
                                && (node.state() == NodeState.FOLLOWER || node.state() == NodeState.LEADER)));
        TestCluster.waitUntil(
                "the gateway is ready",
                () -> nodes.getStatus().listGateways().getFirst().state() == NodeState.READY);
    }

    private static void assertOrderHasTrueTime(FixClient broker, String clOrdId) {
        String transactTime = broker.expectResponse(formatBuy(clOrdId, "SYM0000", 10, "5"), "150=0")
                .getValue(60);
        assertThat(TIMESTAMP_FORMAT.parse(transactTime, Instant::from))
                .isCloseTo(Instant.now(), within(TestCluster.TIMEOUT));
    }

    private static void writeFaults(Path faultFile, DeviceState deviceState) {
        MachineFaults.NONE.withClockOffset(SKEW).withDeviceState(deviceState).writeFile(faultFile);
    }
}
