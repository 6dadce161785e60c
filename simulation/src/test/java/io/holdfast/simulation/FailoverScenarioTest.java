package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.platform.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The three failures of a leader change that appear only at scale. */
class FailoverScenarioTest {
    /** S1: an election of 400 ms at 150,000 requests/s leaves 60,000 requests waiting or in doubt. */
    @Test
    void settlesEveryOrderAfterSlowElectionAtPeak() {
        Simulation simulation =
                Scenarios.createSimulation(1, new Scenarios.Scale(5, 12, 400, 150_000, Duration.ofMillis(700)));

        simulation.runWithFaults(
                () -> assertThat(Scenarios.forceSlowElection(simulation)).isGreaterThan(59_000));

        assertFailoverIsInvisible(simulation);
    }

    /** S2: all gateways re-point at once into a leader that has 600 ms of committed entries left to apply. */
    @Test
    void keepsSessionsQuietWhileNewLeaderCatchesUp() {
        Simulation simulation =
                Scenarios.createSimulation(2, new Scenarios.Scale(3, 12, 400, 30_000, Duration.ofMillis(2500)));
        SimulatedCluster cluster = simulation.cluster;

        simulation.runWithFaults(() -> {
            MatcherMember leader = cluster.findLeader().orElseThrow();
            List<MatcherMember> followers = cluster.matchers.stream()
                    .filter(matcher -> !matcher.equals(leader))
                    .toList();
            followers.forEach(follower -> follower.getStateMachine().setStalled(true));
            simulation.simulator.runFor(600 * MILLISECOND_NS);
            leader.node.powerOff();
            simulation.simulator.runFor(600 * MILLISECOND_NS);
            assertThat(followers)
                    .allMatch(follower -> follower.getLog().getCommitIndex()
                                    - follower.getLog().getAppliedIndex()
                            > 500);
            followers.forEach(follower -> follower.getStateMachine().setStalled(false));
            // A slow disk stretches the time in which the new leader works off the gateways' queues.
            followers.forEach(follower -> follower.node.getDisk().setExtraLatencyNs(3 * MILLISECOND_NS));
            simulation.simulator.runFor(SECOND_NS);
        });

        assertFailoverIsInvisible(simulation);
        assertThat(simulation.report.getCount("metric gateway_failovers")).isGreaterThanOrEqualTo(12);
    }

    /** S3: what a deposed leader sent before each election arrives among the reports of its successor. */
    @Test
    void matchesReportsToOrdersWhenLeadersInterleave() {
        Simulation simulation =
                Scenarios.createSimulation(3, new Scenarios.Scale(3, 4, 40, 20_000, Duration.ofMillis(2500)));
        SimulatedCluster cluster = simulation.cluster;
        SimulatedNetwork network = simulation.simulator.getNetwork();

        simulation.runWithFaults(() -> {
            for (int round = 0; round < 5; round++) {
                MatcherMember leader = cluster.findLeader().orElseThrow();
                cluster.gateways.forEach(gateway -> network.blockDirection(leader.node, gateway.node));
                simulation.simulator.runFor(20 * MILLISECOND_NS);
                leader.node.execute(() -> leader.getLog().transferLeadership(ReplicatedLog.NO_NODE));
                cluster.waitUntil(
                        "the leader changes",
                        () -> !cluster.findLeader().orElse(leader).equals(leader));
                network.healAll();
                simulation.simulator.runFor(400 * MILLISECOND_NS);
            }
        });

        assertFailoverIsInvisible(simulation);
        assertThat(simulation.report.getCount("metric gateway_in_doubt_orders")).isGreaterThan(1000);
    }

    private static void assertFailoverIsInvisible(Simulation simulation) {
        RunReport report = simulation.report;
        assertThat(report.getFailures()).isEmpty();
        assertThat(report.getCount("metric gateway_in_doubt_orders")).isPositive();
        assertThat(report.getCount("brokers LOGONS"))
                .isEqualTo(simulation.plan.config().sessions().size());
        assertThat(List.of(
                        Counter.LOGOUTS,
                        Counter.DISCONNECTS,
                        Counter.BROKER_RESEND_REQUESTS,
                        Counter.VENUE_RESEND_REQUESTS,
                        Counter.PENDING_NOTICES,
                        Counter.BUSINESS_REJECTS,
                        Counter.ORDER_REJECTS,
                        Counter.REPEATED_REPORTS))
                .allSatisfy(counter -> assertThat(report.getCount("brokers " + counter))
                        .as(counter.name())
                        .isZero());
    }
}
