package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.Secret;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CanStopCommandTest {
    private static final int SEED_COUNT = 5000;
    private static final int HEALTHY_SET = 0b111;
    private static final long COMMIT_INDEX = 200;

    @Test
    void countsOnlyFollowersThatTheLeaderReportsAsHealthy() {
        NodeStatus follower = createStatus(NodeId.ofMatcher(2), NodeState.FOLLOWER, null, HEALTHY_SET);

        assertThat(checkFollower(follower, HEALTHY_SET)).isEmpty();
        assertThat(checkFollower(follower, /* healthySet= */ 0b011))
                .contains("the other matchers would be no majority without matcher-2");
    }

    @Test
    void countsNoMatcherWithAnInvalidCertificate() {
        String note = "the link_tls certificate has expired";

        assertThat(checkFollower(createStatus(NodeId.ofMatcher(2), NodeState.FOLLOWER, note, HEALTHY_SET), HEALTHY_SET))
                .contains("the other matchers would be no majority without matcher-2");
    }

    /** A gateway's FIX port equals its ID. Any may be a session's backup, be down, or serve without answering the command. */
    @Test
    void approvedStopOfGatewayStrandsNoSession() {
        int approvalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            int gatewayCount = 2 + random.nextInt(5);
            List<GatewayConfig> gateways = IntStream.range(0, gatewayCount)
                    .mapToObj(id -> new GatewayConfig("host", id, 0, 0))
                    .toList();
            List<Integer> servingIds = IntStream.range(0, gatewayCount)
                    .filter(id -> id == 0 || random.nextInt(5) > 0)
                    .boxed()
                    .toList();
            ClusterStatus status = new ClusterStatus(IntStream.range(0, gatewayCount)
                    .mapToObj(id -> createStatus(
                            NodeId.ofGateway(id),
                            servingIds.contains(id) && random.nextInt(5) > 0 ? NodeState.READY : null,
                            null,
                            0))
                    .toList());
            List<String> names = List.of("A", "B");
            List<Integer> otherIds = new ArrayList<>();
            List<BrokerEntry> brokers = new ArrayList<>();
            for (String name : names) {
                int otherId = 1 + random.nextInt(gatewayCount - 1);
                otherIds.add(otherId);
                if (random.nextInt(10) > 0) {
                    brokers.add(random.nextBoolean() ? createBroker(name, 0, otherId) : createBroker(name, otherId, 0));
                }
            }

            Optional<String> obstacle = CanStopCommand.checkGateway(
                    gateways, status, NodeId.ofGateway(0), List.of(NodeId.ofGateway(0)), names, brokers);

            if (obstacle.isEmpty()) {
                approvalCount++;
                assertThat(servingIds).as("serving gateways of seed %d", seed).containsAll(otherIds);
            } else {
                assertThat(status.nodes()).as("gateways of seed %d", seed).anyMatch(node -> !node.acceptsLogons());
            }
        }
        assertThat(approvalCount).isGreaterThan(SEED_COUNT / 5);
    }

    @Test
    void refusesGatewayThatIsBothAddressesOfLoggedOnSession() {
        List<GatewayConfig> gateways = List.of(new GatewayConfig("host", 0, 0, 0), new GatewayConfig("host", 1, 0, 0));
        ClusterStatus status = new ClusterStatus(IntStream.range(0, gateways.size())
                .mapToObj(id -> createStatus(NodeId.ofGateway(id), NodeState.READY, null, 0))
                .toList());
        List<BrokerEntry> brokers = List.of(createBroker("A", 0, 1), createBroker("B", 0, 0));

        assertThat(CanStopCommand.checkGateway(
                        gateways,
                        status,
                        NodeId.ofGateway(0),
                        List.of(NodeId.ofGateway(0)),
                        List.of("A", "B"),
                        brokers))
                .hasValueSatisfying(obstacle -> assertThat(obstacle).contains("sessions move B gateway-0"));
        assertThat(CanStopCommand.checkGateway(
                        gateways, status, NodeId.ofGateway(0), List.of(NodeId.ofGateway(0)), List.of("A"), brokers))
                .isEmpty();
    }

    @Test
    void refusesSiteThatHasBothAddressesOfLoggedOnSession() {
        List<GatewayConfig> gateways = IntStream.range(0, 4)
                .mapToObj(id -> new GatewayConfig("host", id, 0, 0).withSite(id < 2 ? "a" : "b"))
                .toList();
        ClusterStatus status = new ClusterStatus(IntStream.range(0, gateways.size())
                .mapToObj(id -> createStatus(NodeId.ofGateway(id), NodeState.READY, null, 0))
                .toList());
        List<NodeId> site = List.of(NodeId.ofGateway(0), NodeId.ofGateway(1));
        List<BrokerEntry> brokers = List.of(createBroker("A", 0, 3), createBroker("B", 0, 1));

        assertThat(CanStopCommand.checkGateway(gateways, status, site.getFirst(), site, List.of("A", "B"), brokers))
                .hasValueSatisfying(obstacle -> assertThat(obstacle).contains("both addresses of B", "assign-backups"));
        assertThat(CanStopCommand.checkGateway(gateways, status, site.getFirst(), site, List.of("A"), brokers))
                .isEmpty();
    }

    private static Optional<String> checkFollower(NodeStatus follower, int healthySet) {
        NodeStatus leader = createStatus(NodeId.ofMatcher(0), NodeState.LEADER, null, healthySet);
        NodeStatus stopped = createStatus(NodeId.ofMatcher(1), NodeState.FOLLOWER, null, HEALTHY_SET);
        return CanStopCommand.checkMatchers(
                new Membership(3), new ClusterStatus(List.of(leader, stopped, follower)), leader, Membership.toSet(1));
    }

    private static BrokerEntry createBroker(String name, int primaryId, int backupId) {
        return new BrokerEntry(
                name,
                "VENUE",
                "FIRM",
                "gateway-" + primaryId,
                "host",
                primaryId,
                "host",
                backupId,
                name,
                new Secret("password"));
    }

    private static NodeStatus createStatus(
            NodeId node, @Nullable NodeState state, @Nullable String note, int healthySet) {
        return new NodeStatus(
                node,
                state,
                note,
                1,
                COMMIT_INDEX,
                COMMIT_INDEX,
                0,
                0,
                0,
                0,
                0,
                healthySet,
                false,
                ClusterVersion.LATEST,
                ClusterVersion.LATEST,
                COMMIT_INDEX,
                0,
                0,
                0,
                false);
    }
}
