package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Adds and retires the last of three gateways. No other node gets the new cluster.toml. */
class GatewayMembershipScenarioTest {
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 3, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final GatewayMember gateway = cluster.gateways.getLast();

    @Test
    void bareMajorityResumesWithoutRetiredGateway() {
        startCluster();
        gateway.node.kill();
        setMembership(/* isRetired= */ true);

        restartBareMajority(_ -> {});

        assertThat(cluster.findLeader()).isPresent();
    }

    @Test
    void retiresGatewayThatKeepsTheLatestVersionFromActivating() {
        gateway.setMaxClusterVersion(ClusterVersion.V5);
        startCluster();
        gateway.node.kill();
        simulator.runFor(SECOND_NS);
        assertThat(cluster.matchers.getFirst().getGauge("cluster_version")).isEqualTo(ClusterVersion.V5);

        setMembership(/* isRetired= */ true);

        assertThat(cluster.matchers.getFirst().getGauge("cluster_version")).isEqualTo(ClusterVersion.LATEST);
    }

    @Test
    void bareMajorityWithoutGatewaysConfirmsOnlyAnAddition() {
        cluster.omitLastGateway();
        startCluster();
        cluster.gateways.forEach(member -> member.node.kill());
        cluster.findLeader().orElseThrow().node.kill();
        simulator.runFor(SECOND_NS);
        MatcherMember leader = cluster.findLeader().orElseThrow();
        List<String> confirmedCommands = new ArrayList<>();

        SimulatedOperator.setMembership(
                simulator,
                leader,
                cluster.gateways.getFirst(),
                /* isRetired= */ true,
                () -> confirmedCommands.add("retire"));
        simulator.runFor(SECOND_NS / 10);
        SimulatedOperator.setMembership(
                simulator, leader, gateway, /* isRetired= */ false, () -> confirmedCommands.add("add"));
        simulator.runFor(SECOND_NS);

        assertThat(confirmedCommands).containsExactly("add");
    }

    @Test
    void retiredGatewayStopsWhenItReturns() {
        startCluster();
        gateway.node.pause();
        setMembership(/* isRetired= */ true);

        gateway.node.resume();
        simulator.runFor(SECOND_NS);
        assertThat(gateway.node.getStopReason()).contains("gateway-2 has been retired");
        gateway.node.start();
        simulator.runFor(SECOND_NS);
        assertThat(gateway.node.isRunning()).isFalse();
    }

    @Test
    void matcherWhoseDiskPredatesTheAdditionWaitsForTheAddedGateway() {
        cluster.omitLastGateway();
        startCluster();
        Map<MatcherMember, SimulatedDisk.Image> images = new HashMap<>();
        cluster.matchers.forEach(
                matcher -> images.put(matcher, matcher.node.getDisk().captureImage()));
        gateway.node.start();
        simulator.runFor(SECOND_NS);
        assertThat(gateway.hasState(NodeState.NO_LEADER)).isTrue();
        setMembership(/* isRetired= */ false);
        assertThat(gateway.hasState(NodeState.READY)).isTrue();
        gateway.node.pause();

        MatcherMember restarted =
                restartBareMajority(matcher -> matcher.node.getDisk().restoreImage(images.get(matcher)));

        assertThat(cluster.findLeader()).isEmpty();
        assertThat(restarted.toString()).contains("unreachable: gateway-2");
        gateway.node.resume();
        cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
    }

    private void startCluster() {
        cluster.repairAll();
        cluster.waitUntilLive();
    }

    private void setMembership(boolean isRetired) {
        SimulatedOperator.setMembership(simulator, cluster.findLeader().orElseThrow(), gateway, isRetired);
        simulator.runFor(SECOND_NS);
    }

    /** Kills the leader for good, and restarts a follower, which it returns. */
    private MatcherMember restartBareMajority(Consumer<MatcherMember> changeDisk) {
        MatcherMember leader = cluster.findLeader().orElseThrow();
        MatcherMember follower = cluster.matchers.get((leader.id.index() + 1) % cluster.matchers.size());
        leader.node.kill();
        follower.node.kill();
        changeDisk.accept(follower);
        follower.node.start();
        simulator.runFor(3 * SECOND_NS);
        return follower;
    }
}
