package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Membership;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of five matchers return from a pause under load, and lack the entries of several seconds. */
class LaggingFollowerScenarioTest {
    private static final long PAUSE_NS = 3 * SECOND_NS;
    private static final long MAX_JITTER_NS = 20 * MILLISECOND_NS;

    private final Simulation simulation =
            Scenarios.createSimulation(1, new Scenarios.Scale(5, 1, 20, 10_000, Duration.ofSeconds(6)));
    private final SimulatedCluster cluster = simulation.cluster;

    @Test
    void failsOverWithoutLateResponsesIfTheQuorumNeedsALaggingFollower() {
        simulation.runWithFaults(() -> {
            addDiskJitter();
            createLaggingFollowers();
            getLeader().node.kill();

            cluster.waitUntil("a new leader commits", () -> cluster.findLeader().isPresent(), 10 * MAX_JITTER_NS);
            simulation.simulator.runFor(2 * SECOND_NS);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(simulation.report.getCount("brokers PENDING_NOTICES")).isZero();
        assertThat(simulation.report.getCount("brokers BUSINESS_REJECTS")).isZero();
    }

    @Test
    void countsFollowersAsHealthyOnlyAfterTheirCatchUp() {
        simulation.runWithFaults(() -> {
            addDiskJitter();
            List<MatcherMember> followers = createLaggingFollowers();
            long commitIndex = getLeader().getLog().getCommitIndex();

            for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs++) {
                simulation.simulator.runFor(MILLISECOND_NS);
                assertThat(followers)
                        .filteredOn(this::isHealthy)
                        .allMatch(follower -> follower.getLog().getDurableIndex() > commitIndex * 3 / 4);
            }
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }

    @Test
    void catchesUpFasterThanItFellBehindDespiteDiskJitter() {
        simulation.runWithFaults(() -> {
            addDiskJitter();
            List<MatcherMember> followers = createLaggingFollowers();

            simulation.simulator.runFor(PAUSE_NS / 2);
            long commitIndex = getLeader().getLog().getCommitIndex();
            simulation.simulator.runFor(3 * MAX_JITTER_NS);

            assertThat(followers)
                    .allMatch(follower -> follower.getLog().getDurableIndex() >= commitIndex)
                    .allMatch(this::isHealthy);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }

    @Test
    void keepsTheLeaderWhoseLinksAreSaturatedByTheCatchUp() {
        simulation.runWithFaults(() -> {
            LinkConditions conditions = LinkConditions.IDEAL.withBitsPerSecond(40_000_000);
            SimulatedNetwork network = simulation.simulator.getNetwork();
            for (MatcherMember follower : createLaggingFollowers()) {
                cluster.matchers.forEach(source -> network.setLinkConditions(source.node, follower.node, conditions));
            }
            getLeader().node.kill();
            cluster.waitUntil("a new leader commits", () -> cluster.findLeader().isPresent());
            long term = getLeader().getLog().getTerm();

            simulation.simulator.runFor(1500 * MILLISECOND_NS);

            assertThat(getLeader().getLog().getTerm()).isEqualTo(term);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }

    private void addDiskJitter() {
        cluster.matchers.forEach(matcher -> matcher.node.getDisk().setMaxJitterNs(MAX_JITTER_NS));
    }

    private List<MatcherMember> createLaggingFollowers() {
        MatcherMember leader = getLeader();
        List<MatcherMember> followers = cluster.matchers.stream()
                .filter(matcher -> !matcher.equals(leader))
                .limit(2)
                .toList();
        followers.forEach(follower -> follower.node.pause());
        simulation.simulator.runFor(PAUSE_NS);
        followers.forEach(follower -> follower.node.resume());
        simulation.simulator.runFor(20 * MILLISECOND_NS);
        return followers;
    }

    private boolean isHealthy(MatcherMember matcher) {
        return cluster.findLeader()
                .filter(leader -> (leader.getLog().getHealthySet() & Membership.toSet(matcher.id.index())) != 0)
                .isPresent();
    }

    private MatcherMember getLeader() {
        return cluster.findLeader().orElseThrow();
    }
}
