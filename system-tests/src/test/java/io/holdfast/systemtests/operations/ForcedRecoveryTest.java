package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that has lost the disks of a majority. */
class ForcedRecoveryTest {
    @Test
    void servesTheSurvivingDiskOnlyAfterConfirmation() {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            LocalCluster nodes = cluster.getNodes();
            List<NodeId> matchers = nodes.getConfig().listNodes(NodeId.Kind.MATCHER);
            broker.expectResponse(formatBuy("A", "SYM0000", 10, "5"), "150=0");
            broker.logOut();
            cluster.waitUntilLoggedOut(broker.getSession());
            NodeId survivor = cluster.findLeader();
            nodes.killAll();
            matchers.stream().filter(node -> !node.equals(survivor)).forEach(nodes::wipeNode);
            nodes.startAll();
            TestCluster.waitUntil(
                    "every matcher is recovering",
                    () -> nodes.getClient().queryMatchers().nodes().stream()
                            .allMatch(node -> node.state() == NodeState.RECOVERING));

            runCommand(cluster, "force-recovery").assertExitCode(CommandException.INVALID_INPUT);
            assertThat(Polling.waitUntil(() -> nodes.getStatus().findLeader().isPresent(), Duration.ofSeconds(2)))
                    .as("a leader without confirmation")
                    .isFalse();
            assertThat(runCommand(cluster, "force-recovery", survivor.toString(), "--accept-data-loss")
                            .assertExitCode(CommandException.UNAVAILABLE))
                    .contains("no leader yet");
            runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);

            cluster.startAllNodes();
            broker.logOn(cluster.getFixAddress(0));
            broker.expectResponse(formatStatus("A", "SYM0000"), "150=I|39=0|151=10");
            broker.expectResponse(formatBuy("B", "SYM0000", 10, "5"), "150=8|103=2");
            runCommand(cluster, "resume").assertExitCode(0);
            broker.expectResponse(formatBuy("C", "SYM0000", 10, "5"), "150=0");
            runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(CommandException.REFUSED);
        }
    }

    @Test
    void recordsTheLossThroughALeaderOnlyWhileEveryGatewayIsStopped() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "")) {
            runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(CommandException.REFUSED);
            cluster.getNodes().stopNode(NodeId.ofGateway(0));

            runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);

            cluster.startAllNodes();
            try (FixClient broker = cluster.logOnNewSession(0)) {
                broker.expectResponse(formatBuy("A", "SYM0000", 10, "5"), "150=8|103=2");
            }
        }
    }

    @Test
    void failsLocalUpWhileOrdersAreSuspended() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "")) {
            cluster.getNodes().stopNode(NodeId.ofGateway(0));
            runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);
            cluster.startAllNodes();
            String directoryOption =
                    "--dir=" + cluster.getNodes().getClusterFile().path().getParent();

            CommandRun run =
                    CommandRun.runProcess(Launcher.createDetachedProcess(List.of("local", "up", directoryOption)));

            assertThat(run.output())
                    .contains("Trading is suspended", "`holdfast resume`")
                    .doesNotContain("Ready");
            run.assertExitCode(CommandException.REFUSED);
        }
    }
}
