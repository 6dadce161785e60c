package io.holdfast.cli.admin;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.records.ClusterArchive;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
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
        Optional<String> obstacle =
                Polling.pollUntil(() -> findObstacle(file, client, node), Optional::isEmpty, SETTLE_TIMEOUT);
        if (obstacle.isPresent()) {
            throw new CommandException(
                    CommandException.REFUSED, node + " cannot be stopped now: " + obstacle.orElseThrow());
        }
        output.printResult(
                node + (node.kind() == NodeId.Kind.GATEWAY ? " can be drained and stopped." : " can be stopped."),
                new Row().addValue("node", node.toString()).addValue("can_stop", true));
    }

    private static Optional<String> findObstacle(ClusterFile file, OperatorClient client, NodeId node) {
        if (node.kind() == NodeId.Kind.LEARNER) {
            return Optional.empty();
        }
        ClusterStatus status = client.getStatus(OperatorClient.STATUS_TIMEOUT);
        NodeStatus leader = status.findLeader().orElse(null);
        if (leader == null) {
            return Optional.of("there is no leader");
        }
        if (node.kind() == NodeId.Kind.MATCHER) {
            Membership membership = new Membership(file.config().matchers().size());
            // The followers are compared with the leader's earlier status, which a healthy one has reached by now.
            return checkMatcher(membership, client.queryMatchers(), leader, node)
                    .or(() -> new ClusterArchive(client).findStopObstacle(membership, node));
        }
        List<String> sessionNames = client.listSessions().stream()
                .filter(session -> session.isLoggedOn() && node.equals(session.owner()))
                .map(session -> session.definition().senderCompId())
                .toList();
        return checkGateway(file.config().gateways(), status, node, sessionNames, readBrokersIfPossible(file));
    }

    /** The file holds passwords, so an operator may lack it or the right to read it. Without rows the check is stricter. */
    private static List<BrokerEntry> readBrokersIfPossible(ClusterFile file) {
        try {
            return file.readBrokers();
        } catch (ConfigException e) {
            return List.of();
        }
    }

    static Optional<String> checkMatcher(
            Membership membership, ClusterStatus status, NodeStatus leader, NodeId matcher) {
        int currentSet = status.nodes().stream()
                .filter(node -> node.isMatcher()
                        && node.isServing()
                        && !node.hasInvalidCertificate()
                        && isCurrent(node, leader))
                .mapToInt(node -> Membership.toSet(node.node().index()))
                .sum();
        int healthySet = currentSet & leader.healthyMatcherSet();
        if (membership.isQuorum(healthySet & ~Membership.toSet(matcher.index()))) {
            return Optional.empty();
        }
        int unhealthySet = membership.getComplement(healthySet);
        return Optional.of("the other matchers would be no majority"
                + (unhealthySet == 0 ? "" : " without " + Membership.formatSet(unhealthySet)));
    }

    /** A leader of release 0.3.0 counts followers that are seconds behind, so their own statuses must show that they are not. */
    private static boolean isCurrent(NodeStatus matcher, NodeStatus leader) {
        return leader.maxVersion() >= ClusterVersion.V5
                || (matcher.term() == leader.term()
                        && matcher.durableIndex() >= leader.commitIndex()
                        && matcher.appliedIndex() >= leader.appliedIndex());
    }

    /** {@code sessionNames} are those that are logged on at {@code gateway}. An unreachable gateway may still serve them. */
    static Optional<String> checkGateway(
            List<GatewayConfig> gateways,
            ClusterStatus status,
            NodeId gateway,
            List<String> sessionNames,
            List<BrokerEntry> brokers) {
        GatewaySet members = GatewayConfig.toGatewaySet(gateways);
        if (members.countMembers() == 1) {
            return Optional.of("it is the only gateway");
        }
        NodeStatus own = status.getNode(gateway);
        if (own.isDraining() && own.sessionCount() == 0) {
            return Optional.empty();
        }
        Set<NodeId> requiredGateways = new HashSet<>(List.of(
                NodeId.ofGateway(members.findNextMember(gateway.index())),
                NodeId.ofGateway(members.findPreviousMember(gateway.index()))));
        Set<String> unknownNames = new TreeSet<>(sessionNames);
        for (BrokerEntry broker : brokers) {
            boolean isLoggedOn = unknownNames.contains(broker.senderCompId());
            boolean isPrimary = broker.gateway().equalsIgnoreCase(gateway.toString());
            if (isLoggedOn && isPrimary && broker.findBackupIndex(gateways).equals(OptionalInt.of(gateway.index()))) {
                return Optional.of("it is both addresses of " + broker.senderCompId() + " in " + BrokersFile.FILE_NAME
                        + "; run 'holdfast sessions move " + broker.senderCompId() + " " + gateway
                        + "', and send the broker its new backup address");
            }
            if (isLoggedOn || isPrimary) {
                broker.findOtherGateway(gateways, gateway).ifPresent(other -> {
                    requiredGateways.add(other);
                    unknownNames.remove(broker.senderCompId());
                });
            }
        }
        return status.listGateways().stream()
                .filter(other -> !other.node().equals(gateway) && !other.acceptsLogons())
                .filter(other -> requiredGateways.contains(other.node()) || !unknownNames.isEmpty())
                .findFirst()
                .map(other -> (requiredGateways.contains(other.node())
                                ? other.node() + ", the other address of some of its sessions, accepts no Logon"
                                : other.node() + " accepts no Logon, and " + BrokersFile.FILE_NAME
                                        + " does not give the other address of "
                                        + unknownNames.iterator().next())
                        + (other.note() == null ? "" : " (" + other.note() + ")"));
    }
}
