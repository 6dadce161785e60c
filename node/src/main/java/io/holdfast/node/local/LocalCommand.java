package io.holdfast.node.local;

import io.holdfast.control.CommandException;
import io.holdfast.control.ConfigLock;
import io.holdfast.control.NodeNames;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.DefinitionChanges;
import io.holdfast.control.operator.DefinitionChanges.ReferencePriceScope;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast local}. */
@Command(name = "local", description = "Run a cluster's nodes as background processes on this machine.")
public final class LocalCommand {
    @Command(name = "up", description = "Start every node that is not running, and wait until orders are accepted.")
    void startCluster(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--timeout",
                            defaultValue = "180",
                            paramLabel = "SECONDS",
                            description = "How long to wait.")
                    int timeoutSeconds) {
        try (LocalCluster cluster = new LocalCluster(directory.getPath())) {
            // An invalid file ends the command before any node starts.
            cluster.getClusterFile().readDefinitions();
            cluster.startAll();
            ClusterStatus status = cluster.waitUntilReady(Duration.ofSeconds(timeoutSeconds));
            ConfigLock.runLocked(cluster.getClusterFile().path(), () -> applyEditedRows(cluster));
            requireOpenFixPort(status.listGateways());
            NodeStatus leader = status.findLeader().orElseThrow();
            if (leader.hasSuspensionNote()) {
                throw new CommandException(
                        CommandException.REFUSED, "the nodes are running. Trading is suspended: " + leader.note());
            }
            System.out.println("Ready. The leader is " + leader.node()
                    + (status.isEveryNodeServing() ? "" : "; " + status.describeProblems()) + ".");
        }
    }

    @Command(name = "start", description = "Start one node on whatever its data directory holds.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NODE", description = "For example matcher-2.") String nodeName) {
        try (LocalCluster cluster = new LocalCluster(directory.getPath())) {
            NodeId node = NodeNames.parseNode(cluster.getClusterFile().readDefinitions(), nodeName);
            System.out.println(cluster.startNode(node) ? "Started " + node + "." : node + " is already running.");
        }
    }

    @Command(name = "down", description = "Stop the nodes. Data stays.")
    void stopCluster(@Mixin DirectoryOption directory) {
        System.out.println("Stopped " + LocalCluster.stopAll(directory.getPath()) + " nodes.");
    }

    private static void requireOpenFixPort(List<NodeStatus> gateways) {
        if (!gateways.isEmpty() && gateways.stream().allMatch(NodeStatus::isDraining)) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "every gateway is drained, so no order is accepted; run 'holdfast drain-gateway "
                            + gateways.getFirst().node() + " --undo'");
        }
    }

    private static void applyEditedRows(LocalCluster cluster) {
        DefinitionChanges changes = DefinitionChanges.findChanges(
                cluster.getClient(), cluster.getClusterFile(), ReferencePriceScope.CHANGED);
        List<String> reversals = changes.findReversals();
        if (!reversals.isEmpty()) {
            System.out.println("No row of the CSV files was applied: " + reversals.getFirst() + ".");
            return;
        }
        changes.applyChanges(cluster.getClient());
        if (!changes.listNames().isEmpty() || !changes.unlistedSessions().isEmpty()) {
            System.out.println(changes.describeChanges());
        }
    }
}
