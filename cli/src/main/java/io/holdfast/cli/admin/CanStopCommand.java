package io.holdfast.cli.admin;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.NodeNames;
import io.holdfast.cli.Output.Row;
import io.holdfast.cli.Polling;
import io.holdfast.cli.operator.ClusterStatus;
import io.holdfast.cli.operator.NodeStatus;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.consensus.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.GatewaySet;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code holdfast can-stop}. */
@Command(
        name = "can-stop",
        description = "Exit with 0 if a node can be stopped now without an outage, and otherwise with 4.")
public final class CanStopCommand extends AdminCommand {
    /** Outlasts a leader change, which is normal and no reason to refuse. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE", description = "For example matcher-2 or gateway-0.")
    private String nodeName = "";

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        NodeId node = NodeNames.parseNode(file.config(), nodeName);
        Optional<String> obstacle = Polling.pollUntil(
                () -> findObstacle(file.config(), client.getStatus(OperatorClient.STATUS_TIMEOUT), node),
                Optional::isEmpty,
                SETTLE_TIMEOUT);
        if (obstacle.isPresent()) {
            throw new CommandException(
                    CommandException.REFUSED, node + " cannot be stopped now: " + obstacle.orElseThrow());
        }
        output.printResult(
                node + (node.kind() == NodeId.Kind.GATEWAY ? " can be drained and stopped." : " can be stopped."),
                new Row().addValue("node", node.toString()).addValue("can_stop", true));
    }

    private static Optional<String> findObstacle(ClusterConfig config, ClusterStatus status, NodeId node) {
        Optional<NodeStatus> leader = status.findLeader();
        if (leader.isEmpty()) {
            return Optional.of("there is no leader");
        }
        return node.kind() == NodeId.Kind.MATCHER
                ? checkMatcher(new Membership(config.matchers().size()), status, leader.orElseThrow(), node)
                : checkGateway(config.getGatewaySet(), status, node);
    }

    private static Optional<String> checkMatcher(
            Membership membership, ClusterStatus status, NodeStatus leader, NodeId matcher) {
        int servingSet = status.nodes().stream()
                .filter(node -> node.isMatcher() && node.isServing())
                .mapToInt(node -> Membership.toSet(node.node().index()))
                .sum();
        int healthySet = servingSet & leader.healthyMatcherSet();
        if (membership.isQuorum(healthySet & ~Membership.toSet(matcher.index()))) {
            return Optional.empty();
        }
        int unhealthySet = membership.getComplement(healthySet);
        return Optional.of("the other matchers would be no majority"
                + (unhealthySet == 0 ? "" : " without " + Membership.formatSet(unhealthySet)));
    }

    /** The other address of each session at a gateway is that of the next or the previous one. */
    private static Optional<String> checkGateway(GatewaySet gateways, ClusterStatus status, NodeId gateway) {
        if (gateways.countMembers() == 1) {
            return Optional.of("it is the only gateway");
        }
        NodeStatus own = status.getNode(gateway);
        if (own.state() == null || (own.isDraining() && own.sessionCount() == 0)) {
            return Optional.empty();
        }
        return IntStream.of(gateways.findNextMember(gateway.index()), gateways.findPreviousMember(gateway.index()))
                .mapToObj(NodeId::ofGateway)
                .filter(neighbor -> !status.getNode(neighbor).acceptsLogons())
                .findFirst()
                .map(neighbor -> neighbor + ", the other address of some of its sessions, accepts no Logon");
    }
}
