package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.NodeId;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code holdfast retire-site}. cluster.toml is written last, so an interrupted command can be repeated. */
@Command(
        name = "retire-site",
        description =
                "State that a site is gone: fence its matchers and retire its gateways, so that nothing waits for them.")
public final class RetireSiteCommand extends AdminCommand {
    @Parameters(paramLabel = "SITE", description = "Its matchers and gateways must be stopped or unreachable.")
    private String siteName = "";

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        List<NodeId> nodes = NodeNames.parseSite(file.config().createSites(), siteName);
        client.refuseReadOnlyRole("retiring site " + siteName);
        List<NodeId> matchers = selectNodes(nodes, NodeId.Kind.MATCHER);
        GatewayRetirement gateways = new GatewayRetirement(file, selectNodes(nodes, NodeId.Kind.GATEWAY));
        client.findLeader();
        ClusterStatus status = client.getStatus(OperatorClient.STOPPED_NODE_TIMEOUT);
        status.listReachableNodes().stream().filter(nodes::contains).findFirst().ifPresent(node -> {
            throw new CommandException(
                    CommandException.REFUSED, node + " of site " + siteName + " is still running; stop it first");
        });
        MatcherFencing fencing = new MatcherFencing(client, file.config().getMembership(), status);
        long generation = fencing.createGeneration();
        file.retireNodes(nodes, generation + 1, () -> {
            fencing.retireMatchers(matchers, generation);
            gateways.commitRetirement(client);
        });
        List<String> names = nodes.stream().map(NodeId::toString).toList();
        output.printResult(
                nodes.isEmpty()
                        ? "Site " + siteName + " has no matcher or gateway that is not retired."
                        : "Retired " + String.join(", ", names) + "."
                                + (matchers.isEmpty()
                                        ? ""
                                        : " The quorum is unchanged, so replace each matcher with 'holdfast replace-matcher'.")
                                + " " + gateways.describeNextSteps(),
                new Row()
                        .addValue("site", siteName)
                        .addValue("nodes", names)
                        .addValue("changed_sessions", gateways.listChangedSessions()));
    }

    private static List<NodeId> selectNodes(List<NodeId> nodes, NodeId.Kind kind) {
        return nodes.stream().filter(node -> node.kind() == kind).toList();
    }
}
