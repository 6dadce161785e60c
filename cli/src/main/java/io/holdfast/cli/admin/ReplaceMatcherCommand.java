package io.holdfast.cli.admin;

import io.holdfast.config.MatcherConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast replace-matcher}. cluster.toml is written last, so an interrupted command can be repeated. */
@Command(
        name = "replace-matcher",
        description = "Fence a matcher's process and disk for good, and give its ID to a new host.")
public final class ReplaceMatcherCommand extends AdminCommand {

    @Parameters(paramLabel = "MATCHER", description = "For example matcher-2. It must be stopped or unreachable.")
    private String matcherName = "";

    @Option(names = "--host", required = true, paramLabel = "HOST", description = "The new host, or the same one.")
    private String host = "";

    @Option(
            names = "--announce",
            description = "Fence nothing, and only tell the nodes the address of a replacement that already runs.")
    private boolean isAnnouncement;

    @Mixin
    private final SiteOption site = new SiteOption();

    @Override
    boolean needsConfigLock() {
        return true;
    }

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        NodeId matcher = NodeNames.parseNode(file.config(), NodeId.Kind.MATCHER, matcherName);
        requireResolvableHost();
        Membership membership = file.config().getMembership();
        ClusterStatus status = client.getStatus(OperatorClient.STOPPED_NODE_TIMEOUT);
        MatcherFencing fencing = new MatcherFencing(client, membership, status);
        MatcherConfig current = file.config().matchers().get(matcher.index());
        OptionalLong runningGeneration = isAnnouncement && current.host().equals(host)
                ? fencing.findRunningGeneration(matcher)
                : OptionalLong.empty();
        if (isAnnouncement && runningGeneration.isEmpty()) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "--announce needs the latest replacement of " + matcher + " to run on " + host
                            + ", and that host in " + file.path() + ". Nothing was changed");
        }
        if (runningGeneration.isEmpty() && status.getNode(matcher).state() != null) {
            throw new CommandException(CommandException.REFUSED, matcher + " is still running; stop it first");
        }
        List<NodeId> otherNodes = status.listReachableNodes().stream()
                .filter(node -> !node.equals(matcher))
                .toList();
        long generation = runningGeneration.orElseGet(fencing::createGeneration);
        Broadcast broadcast = file.replaceMatcher(matcher.index(), host, site.findName(), generation, () -> {
            if (runningGeneration.isEmpty()) {
                fencing.fenceMatcher(matcher, generation, fencing.findLeaderWithout(Membership.toSet(matcher.index())));
            }
            Broadcast result = Broadcast.sendToNodes(
                    client, otherNodes, Requests.createSetMatcherAddress(matcher.index(), host, current.port()));
            result.checkFailures();
            return result;
        });
        List<String> absentNames = status.nodes().stream()
                .filter(node -> node.state() == null
                        && !node.node().equals(matcher)
                        && !file.config().isRetiredMatcher(node.node()))
                .map(node -> node.node().toString())
                .toList();
        output.printResult(
                (isAnnouncement
                                ? "Told " + broadcast.describeNodes() + " the address of " + matcher
                                        + ". The replacement is already running."
                                : "Fenced the old " + matcher + ", rewrote " + file.path() + " and told "
                                        + broadcast.describeNodes()
                                        + ". Copy the file to every host, then start " + matcher + " on " + host
                                        + " with that file and an empty data directory.")
                        + (absentNames.isEmpty()
                                ? ""
                                : " Start these unreachable nodes with the new file, or repeat this command with --announce while the replacement runs, once they answer: "
                                        + String.join(", ", absentNames)),
                broadcast
                        .toRow()
                        .addValue("host", host)
                        .addValue("generation", generation)
                        .addValue("unreachable", absentNames));
    }

    private void requireResolvableHost() {
        try {
            var _ = InetAddress.getByName(NodeAdminCommands.checkHost("--host", host));
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("--host cannot be resolved: " + e.getMessage(), e);
        }
    }
}
