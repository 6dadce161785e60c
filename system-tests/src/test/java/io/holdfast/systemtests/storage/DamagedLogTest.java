package io.holdfast.systemtests.storage;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damage to the log files of real matchers, which are killed together with their gateway. */
class DamagedLogTest {
    private static final String SYMBOL = "SYM0000";
    private static final String SEGMENT_PATH = "raft/000000000000.log";
    private static final int LOG_ID_OFFSET = 8;
    private static final NodeId INTACT = NodeId.ofMatcher(0);
    private static final NodeId DAMAGED = NodeId.ofMatcher(1);
    private static final NodeId LAGGING = NodeId.ofMatcher(2);

    private enum TailDamage {
        FLIPPED_BIT,
        SHORT_SEGMENT,
        MISSING_DIRECTORY
    }

    @Test
    void keepsOrderWhoseSecondCopyIsDamaged() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            LocalCluster nodes = cluster.getNodes();
            for (TailDamage damage : TailDamage.values()) {
                nodes.killNode(LAGGING);
                broker.expectResponse(formatBuy(damage.name(), SYMBOL, 10, "5"), "150=0");
                // INTACT must store the entries behind the order too, or the damage takes the only copy of one.
                nodes.killNode(DAMAGED);
                TestCluster.waitUntil("the last matcher has no leader", () -> {
                    ClusterStatus status = nodes.getStatus();
                    return status.nodes().getFirst().state() != null
                            && status.listGateways().getFirst().state() == NodeState.NO_LEADER;
                });
                nodes.killAll();
                damageTail(nodes.getDataDirectory(DAMAGED), damage, damage.name());

                List.of(DAMAGED, LAGGING).forEach(nodes::startNode);
                TestCluster.waitUntil("two matchers answer", () -> countReachableMatchers(nodes) == 2);

                assertThat(Polling.waitUntil(
                                () -> nodes.getStatus().findLeader().isPresent(), Duration.ofMillis(1500)))
                        .as("a leader without the order, after %s", damage)
                        .isFalse();
                if (damage != TailDamage.FLIPPED_BIT) {
                    // The end of one log is unknown, so nothing shows whether another disk was restored.
                    nodes.startNode(INTACT);
                    TestCluster.waitUntil("three matchers answer", () -> countReachableMatchers(nodes) == 3);
                    CommandRun.runCommand(cluster, "confirm-disks").assertExitCode(0);
                }
                restartAndExpectOrders(cluster, broker, List.of(damage.name()));
            }
            assertThat(nodes.getLogFile(DAMAGED)).content().contains(SEGMENT_PATH, "raft/checkpoint");
        }
    }

    @Test
    void repairsDifferentOrderOnEveryMatcher() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            List<String> clOrdIds = List.of("FIRST-ORDER", "SECOND-ORDER", "THIRD-ORDER");
            for (String clOrdId : clOrdIds) {
                broker.expectResponse(formatBuy(clOrdId, SYMBOL, 10, "5"), "150=0");
                for (NodeId matcher : List.of(INTACT, DAMAGED, LAGGING)) {
                    Path segment = cluster.getNodes().getDataDirectory(matcher).resolve(SEGMENT_PATH);
                    TestCluster.waitUntil("the order in " + segment, () -> findText(segment, clOrdId) >= 0);
                }
            }
            cluster.getNodes().killAll();

            for (int index = 0; index < clOrdIds.size(); index++) {
                Path directory = cluster.getNodes().getDataDirectory(NodeId.ofMatcher(index));
                Path segment = directory.resolve(SEGMENT_PATH);
                flipBit(segment, findText(segment, clOrdIds.get(index)));
                flipBit(directory.resolve("raft/checkpoint"), 20);
            }

            restartAndExpectOrders(cluster, broker, clOrdIds);
        }
    }

    @Test
    void stopsOnlyMatcherUntilLossIsAccepted() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            LocalCluster nodes = cluster.getNodes();
            NodeId matcher = NodeId.ofMatcher(0);
            Path directory = nodes.getDataDirectory(matcher);
            broker.expectResponse(formatBuy("KEPT-ORDER", SYMBOL, 10, "5"), "150=0");
            broker.logOut();
            cluster.waitUntilLoggedOut(broker.getSession());
            cluster.addSession("sender_comp_id=LOST-SESSION");
            nodes.killAll();

            damageTail(directory, TailDamage.MISSING_DIRECTORY, "LOST-SESSION");
            assertRefusedStart(nodes, matcher, "raft/checkpoint");
            Files.move(directory.resolve("removed"), directory.resolve("raft"));
            damageTail(directory, TailDamage.SHORT_SEGMENT, "LOST-SESSION");
            assertRefusedStart(nodes, matcher, SEGMENT_PATH);

            Files.createFile(directory.resolve("raft/accept-data-loss"));
            nodes.startNode(matcher);
            TestCluster.waitUntil("the matcher answers", () -> countReachableMatchers(nodes) == 1);
            CommandRun.runCommand(cluster, "force-recovery", "--accept-data-loss")
                    .assertExitCode(0);
            restartAndExpectOrders(cluster, broker, List.of("KEPT-ORDER"));
        }
    }

    private static void restartAndExpectOrders(TestCluster cluster, FixClient broker, List<String> clOrdIds) {
        cluster.startAllNodes();
        broker.close();
        broker.logOn(cluster.getFixAddress(0));
        clOrdIds.forEach(clOrdId -> broker.expectResponse(formatStatus(clOrdId, SYMBOL), "150=I|39=0|151=10"));
    }

    private static void assertRefusedStart(LocalCluster nodes, NodeId matcher, String expectedPath) {
        nodes.startNode(matcher);
        TestCluster.waitUntil(
                "the matcher stops", () -> nodes.findProcess(matcher).isEmpty());
        assertThat(nodes.getLogFile(matcher)).content().contains(expectedPath, "no other replica");
    }

    private static long countReachableMatchers(LocalCluster nodes) {
        return nodes.getClient().queryMatchers().nodes().stream()
                .filter(node -> node.state() != null)
                .count();
    }

    /** Damages the batch that holds {@code text} and all later ones. */
    private static void damageTail(Path directory, TailDamage damage, String text) throws IOException {
        if (damage == TailDamage.MISSING_DIRECTORY) {
            Files.move(directory.resolve("raft"), directory.resolve("removed"));
            return;
        }
        Path segment = directory.resolve(SEGMENT_PATH);
        int textPosition = findText(segment, text);
        int blockPosition = textPosition - textPosition % DiskFile.BLOCK_SIZE;
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
        if (damage == TailDamage.SHORT_SEGMENT) {
            Files.write(segment, Arrays.copyOf(bytes.array(), blockPosition));
            return;
        }
        flipBit(segment, textPosition);
        for (int position = blockPosition + DiskFile.BLOCK_SIZE;
                position < bytes.limit();
                position += DiskFile.BLOCK_SIZE) {
            if (bytes.getLong(position + LOG_ID_OFFSET) == bytes.getLong(LOG_ID_OFFSET)) {
                flipBit(segment, position);
            }
        }
    }

    private static int findText(Path file, String text) {
        return contentOf(file.toFile(), ISO_8859_1).indexOf(text);
    }

    private static void flipBit(Path path, long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(value ^ 1);
        }
    }
}
