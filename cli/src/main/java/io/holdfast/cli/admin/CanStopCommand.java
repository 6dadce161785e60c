package io.holdfast.cli.admin;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewayBackups;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.Sites;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.SessionInfo;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code holdfast can-stop}. */
@Command(
        name = "can-stop",
        description = "Exit with 0 if a node or a site can be stopped now without an outage, and otherwise with 4.")
public final class CanStopCommand extends AdminCommand {
    /** Outlasts a leader change, which is normal and no reason to refuse. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE|SITE", description = "For example matcher-2, gateway-0 or the name of a site.")
    private String name = "";

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        Sites sites = file.config().createSites();
        boolean isSite = !sites.listNames().isEmpty() && Sites.isValidName(name);
        List<NodeId> nodes =
                isSite ? NodeNames.parseSite(sites, name) : List.of(NodeNames.parseNode(file.config(), name));
        String subject = isSite ? name : nodes.getFirst().toString();
        Optional<String> obstacle =
                Polling.pollUntil(() -> findObstacle(file, client, nodes), Optional::isEmpty, SETTLE_TIMEOUT);
        if (obstacle.isPresent()) {
            ClusterStatus status = client.getStatus(OperatorClient.STATUS_TIMEOUT);
            if (status.listReachableNodes().isEmpty()) {
                throw new CommandException(
                        CommandException.UNAVAILABLE, "no node answers: " + status.describeProblems());
            }
            throw new CommandException(
                    CommandException.REFUSED,
                    (isSite ? "site " : "") + subject + " cannot be stopped now: " + obstacle.orElseThrow());
        }
        output.printResult(
                (isSite ? "Site " : "")
                        + subject
                        + (listGateways(nodes).isEmpty() ? " can be stopped." : " can be drained and stopped."),
                new Row().addValue(isSite ? "site" : "node", subject).addValue("can_stop", true));
    }

    private static Optional<String> findObstacle(ClusterFile file, OperatorClient client, List<NodeId> nodes) {
        int matcherSet = Membership.toSet(nodes);
        List<NodeId> gateways = listGateways(nodes);
        if (matcherSet == 0 && gateways.isEmpty()) {
            return Optional.empty();
        }
        ClusterStatus status = client.getStatus(OperatorClient.STATUS_TIMEOUT);
        NodeStatus leader = status.findLeader().orElse(null);
        if (leader == null) {
            return Optional.of("there is no leader");
        }
        Membership membership = file.config().getMembership();
        // The followers are compared with the leader's earlier status, which a healthy one has reached by now.
        Optional<String> obstacle = matcherSet == 0
                ? Optional.empty()
                : checkMatchers(membership, client.queryMatchers(), leader, matcherSet)
                        .or(() -> new ClusterArchive(client).findStopObstacle(membership, matcherSet));
        if (obstacle.isPresent() || gateways.isEmpty()) {
            return obstacle;
        }
        List<SessionInfo> sessions = client.listSessions();
        List<BrokerEntry> brokers = readBrokersIfPossible(file);
        return gateways.stream()
                .flatMap(gateway -> checkGateway(
                        file.config().gateways(),
                        status,
                        gateway,
                        gateways,
                        listSessionNames(sessions, gateway),
                        brokers)
                        .stream())
                .findFirst();
    }

    private static List<NodeId> listGateways(List<NodeId> nodes) {
        return nodes.stream().filter(node -> node.kind() == NodeId.Kind.GATEWAY).toList();
    }

    private static List<String> listSessionNames(List<SessionInfo> sessions, NodeId gateway) {
        return sessions.stream()
                .filter(session -> session.isLoggedOn() && gateway.equals(session.owner()))
                .map(session -> session.definition().senderCompId())
                .toList();
    }

    /** The file holds passwords, so an operator may lack it or the right to read it. Without rows the check is stricter. */
    private static List<BrokerEntry> readBrokersIfPossible(ClusterFile file) {
        try {
            return file.readBrokers();
        } catch (ConfigException e) {
            return List.of();
        }
    }

    static Optional<String> checkMatchers(
            Membership membership, ClusterStatus status, NodeStatus leader, int stoppedSet) {
        int servingSet = status.nodes().stream()
                .filter(node -> node.isMatcher() && node.isServing() && !node.hasInvalidCertificate())
                .mapToInt(node -> Membership.toSet(node.node().index()))
                .sum();
        int healthySet = servingSet & leader.healthyMatcherSet();
        if (membership.isQuorum(healthySet & ~stoppedSet)) {
            return Optional.empty();
        }
        int unhealthySet = membership.getComplement(healthySet);
        return Optional.of("the other matchers would be no majority"
                + (unhealthySet == 0 ? "" : " without " + Membership.formatSet(unhealthySet)));
    }

    /** {@code sessionNames} are those that are logged on at {@code gateway}. An unreachable gateway may still serve them. {@code stoppedGateways} include it. */
    static Optional<String> checkGateway(
            List<GatewayConfig> gateways,
            ClusterStatus status,
            NodeId gateway,
            List<NodeId> stoppedGateways,
            List<String> sessionNames,
            List<BrokerEntry> brokers) {
        if (GatewayConfig.toGatewaySet(gateways).countMembers() == stoppedGateways.size()) {
            return Optional.of(stoppedGateways.size() == 1 ? "it is the only gateway" : "it has every gateway");
        }
        NodeStatus own = status.getNode(gateway);
        if (own.isDraining() && own.sessionCount() == 0) {
            return Optional.empty();
        }
        Set<NodeId> requiredGateways = new GatewayBackups(gateways)
                .streamPartners(gateway.index())
                .mapToObj(NodeId::ofGateway)
                .collect(Collectors.toCollection(HashSet::new));
        Set<String> unknownNames = new TreeSet<>(sessionNames);
        for (BrokerEntry broker : brokers) {
            boolean isLoggedOn = unknownNames.contains(broker.senderCompId());
            boolean isPrimary = broker.gateway().equalsIgnoreCase(gateway.toString());
            if (isLoggedOn && isPrimary && broker.findBackupIndex(gateways).equals(OptionalInt.of(gateway.index()))) {
                return Optional.of("it is both addresses of " + broker.senderCompId() + " in " + BrokersFile.FILE_NAME
                        + "; run 'holdfast sessions move " + broker.senderCompId() + " " + gateway
                        + "', and send the broker its new backup address");
            }
            Optional<NodeId> otherGateway = broker.findOtherGateway(gateways, gateway);
            if (isLoggedOn && otherGateway.filter(stoppedGateways::contains).isPresent()) {
                return Optional.of("it has both addresses of " + broker.senderCompId() + " in " + BrokersFile.FILE_NAME
                        + "; run 'holdfast sessions assign-backups', and send the brokers their new backup addresses");
            }
            if (isLoggedOn || isPrimary) {
                otherGateway.ifPresent(other -> {
                    requiredGateways.add(other);
                    unknownNames.remove(broker.senderCompId());
                });
            }
        }
        return status.listGateways().stream()
                .filter(other -> !stoppedGateways.contains(other.node()) && !other.acceptsLogons())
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
