package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.testbed.ActiveLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows "Give sites to a running cluster" in docs/sites.md. */
class SiteAssignmentTest {
    /** Of the three matchers and the three gateways. The first session's two addresses end up at site a. */
    private static final List<String> SITES = List.of("a", "b", "c", "a", "a", "b");

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 6, "");

    private final LocalCluster nodes = cluster.getNodes();

    @Test
    void givesSitesByRollingRestartUnderLoad() throws IOException {
        try (ActiveLoad load = cluster.startLoad(200)) {
            Iterator<String> sites = SITES.iterator();
            cluster.writeFile(
                    ClusterFile.FILE_NAME,
                    Pattern.compile("(?m)^\\[\\[(matcher|gateway)]]$")
                            .matcher(Files.readString(nodes.getClusterFile().path()))
                            .replaceAll(table ->
                                    Matcher.quoteReplacement(table.group() + "\nsite = \"" + sites.next() + "\"")));

            for (NodeId node : nodes.getConfig().listNodes()) {
                restartNode(node);
                load.waitUntilSynchronized();
            }

            assertThat(runInProcess(cluster, "status", "--json")
                            .parseJsonLines()
                            .getFirst()
                            .findValuesAsText("site"))
                    .isEqualTo(SITES);
            assertThat(runInProcess(cluster, "can-stop", "a").assertExitCode(CommandException.REFUSED))
                    .contains("assign-backups");
            assertThat(runInProcess(cluster, "sessions", "assign-backups").assertExitCode(0))
                    .contains("F001S01");
            waitUntil(
                    "site a can be stopped",
                    () -> runInProcess(cluster, "can-stop", "a").exitCode() == 0);
            assertThat(load.finish().check().examples()).isEmpty();
        }
    }

    private void restartNode(NodeId node) {
        boolean isGateway = node.kind() == NodeId.Kind.GATEWAY;
        waitUntil(
                node + " can be stopped",
                () -> runInProcess(cluster, "can-stop", node.toString()).exitCode() == 0);
        if (isGateway) {
            runInProcess(cluster, "drain-gateway", node.toString()).assertExitCode(0);
        }
        nodes.stopNode(node);
        cluster.startAllNodes();
        if (isGateway) {
            runInProcess(cluster, "sessions", "rebalance").assertExitCode(0);
        }
    }
}
