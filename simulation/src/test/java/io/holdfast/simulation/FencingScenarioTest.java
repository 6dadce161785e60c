package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Generations;
import io.holdfast.protocol.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of fencing that the random replacements do not reach. */
class FencingScenarioTest {
    private static final Generations REPLACEMENT = Generations.ofMatcher(2, 2);

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final List<MatcherMember> matchers = venue.cluster.matchers;

    @Test
    void stopsLinkedMatcherWithoutElection() {
        MatcherMember leader = venue.cluster.findLeader().orElseThrow();
        long term = leader.getLog().getTerm();
        int oldIndex = (leader.id.index() + 1) % 3;

        SimulatedOperator.raiseGenerations(
                venue.simulator,
                matchers.get((oldIndex + 1) % 3),
                oldIndex,
                Generations.ofMatcher(oldIndex, 2),
                () -> {});
        venue.simulator.getNetwork().partition(matchers.get((oldIndex + 1) % 3).node, matchers.get(oldIndex).node);
        venue.runForMs(3000);

        assertThat(matchers.get(oldIndex).node.getStopReason().orElseThrow()).contains("has fenced");
        assertThat(leader.getLog().getTerm()).isEqualTo(term);
    }

    @Test
    void stopsReplacedMatcherOfPreviousRelease() {
        matchers.get(2).node.kill();
        SimulatedOperator.raiseGenerations(venue.simulator, matchers.getFirst(), 2, REPLACEMENT, () -> {});
        venue.runForMs(1000);

        matchers.get(2).node.getDisk().wipe();
        matchers.get(2).setMaxClusterVersion(ClusterVersion.V5);
        matchers.get(2).node.start();
        venue.runForMs(1000);

        assertThat(matchers.get(2).node.getStopReason().orElseThrow()).contains("has fenced");
    }

    @Test
    void takesNoGenerationFromGateway() {
        SimulatedOperator.raiseGenerations(venue.simulator, venue.cluster.gateways.getLast(), 2, REPLACEMENT, () -> {});
        venue.runForMs(3000);

        assertThat(matchers).allMatch(MatcherMember::isServing);
    }

    @Test
    void takesNoGenerationFromClusterOfEarlierFormat() {
        SimulatedOperator.raiseGenerations(venue.simulator, matchers.getFirst(), 2, REPLACEMENT, () -> {});
        venue.runForMs(1000);
        venue.cluster.members.forEach(member -> member.node.kill());

        venue.cluster.members.stream().skip(1).forEach(ClusterMember::formatDisk);
        venue.cluster.members.forEach(member -> member.node.start());
        venue.runForMs(3000);

        assertThat(matchers.getFirst().node.getStopReason().orElseThrow()).contains("another `holdfast format`");
        assertThat(matchers.get(2).node.getStopReason()).isEmpty();
    }
}
