package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of three matchers return after all nodes have stopped. */
class BareMajorityTest {
    private static final List<NodeId> RETURNING_NODES =
            List.of(NodeId.ofMatcher(0), NodeId.ofMatcher(1), NodeId.ofGateway(0));

    @Test
    void resumesByItselfAfterCleanStopAndAfterConfirmationOtherwise() {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            LocalCluster nodes = cluster.getNodes();
            broker.expectResponse(formatBuy("A", "SYM0000", 10, "5"), "150=0");
            broker.logOut();
            cluster.waitUntilLoggedOut(broker.getSession());

            nodes.stopAll();
            RETURNING_NODES.forEach(nodes::startNode);
            TestCluster.waitUntil("orders are accepted", () -> nodes.getStatus().canAcceptOrders());

            nodes.killAll();
            RETURNING_NODES.forEach(nodes::startNode);
            TestCluster.waitUntil(
                    "the status names the command",
                    () -> nodes.getStatus().describeProblems().contains("confirm-disks"));
            assertThat(Polling.waitUntil(() -> nodes.getStatus().findLeader().isPresent(), Duration.ofSeconds(2)))
                    .as("a leader without confirmation")
                    .isFalse();
            runCommand(cluster, "confirm-disks").assertExitCode(0);

            TestCluster.waitUntil("orders are accepted", () -> nodes.getStatus().canAcceptOrders());
            broker.logOn(cluster.getFixAddress(0));
            broker.expectResponse(formatStatus("A", "SYM0000"), "150=I|39=0|151=10");
            runCommand(cluster, "confirm-disks").assertExitCode(CommandException.REFUSED);
        }
    }
}
