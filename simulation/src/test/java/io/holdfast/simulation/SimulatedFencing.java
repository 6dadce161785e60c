package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.config.MatcherConfig;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** The steps of {@code holdfast replace-matcher} and {@code retire-site}, by an operator who reaches only some of the nodes. */
final class SimulatedFencing {
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final List<MatcherConfig> listedMatchers;
    private final List<MatcherMember> oldMatchers = new ArrayList<>();
    private final Predicate<ClusterMember> isReachable;
    private long generation;

    SimulatedFencing(Simulator simulator, SimulatedCluster cluster, Predicate<ClusterMember> isReachable) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.isReachable = isReachable;
        listedMatchers =
                new ArrayList<>(cluster.matchers.getFirst().plan.config().matchers());
    }

    /** Returns the matchers that have been replaced. */
    List<MatcherMember> listOldMatchers() {
        return oldMatchers;
    }

    /** Returns the replacement, which has not started. Its address is not yet published. */
    MatcherMember replaceMatcher(MatcherMember old) {
        int index = old.id.index();
        oldMatchers.add(old);
        generation += 2;
        fenceMatcher(old, generation);
        MatcherConfig listed = listedMatchers.get(index);
        listedMatchers.set(
                index,
                new MatcherConfig(
                        listed.host(), listed.host(), 110 + oldMatchers.size(), 0, generation, listed.site()));
        return cluster.replaceMatcher(old);
    }

    /** Nobody copies the new cluster.toml, so the nodes know the retirement only from their disks and from each other. */
    void retireMembers(List<ClusterMember> members) {
        List<MatcherMember> matchers =
                cluster.matchers.stream().filter(members::contains).toList();
        generation += 2;
        matchers.forEach(matcher -> fenceMatcher(matcher, generation));
        waitUntilQuorumHasCommits();
        matchers.forEach(matcher -> fenceMatcher(matcher, generation + 1));
        for (GatewayMember gateway :
                cluster.gateways.stream().filter(members::contains).toList()) {
            gateway.allowStop(StopCause.RETIREMENT);
            gateway.faults.recordNodeFault(Long.MAX_VALUE / 2);
            gateway.faults.recordDiskLoss();
            AtomicBoolean isCommitted = new AtomicBoolean();
            cluster.waitUntil("the retirement of " + gateway.id, () -> {
                findLeader()
                        .ifPresent(leader -> SimulatedOperator.setMembership(
                                simulator, leader, gateway, /* isRetired= */ true, () -> isCommitted.set(true)));
                simulator.runFor(100 * MILLISECOND_NS);
                return isCommitted.get();
            });
        }
        members.forEach(member -> member.isInService = false);
    }

    void publishAddresses() {
        for (ClusterMember member : listReachable(cluster.members)) {
            member.setListedMatchers(listedMatchers);
            for (MatcherMember old : oldMatchers) {
                SimulatedOperator.setMatcherAddress(
                        simulator, member, old.id.index(), listedMatchers.get(old.id.index()));
            }
        }
    }

    private void waitUntilQuorumHasCommits() {
        cluster.waitUntil("a leader", () -> findLeader().isPresent());
        long commitIndex = findLeader().orElseThrow().getLog().getCommitIndex();
        cluster.waitUntil(
                "a quorum has entry " + commitIndex,
                () -> cluster.matchers.stream()
                                .filter(matcher -> isReachable.test(matcher)
                                        && matcher.isServing()
                                        && Math.min(
                                                        matcher.getLog().getCommitIndex(),
                                                        matcher.getLog().getDurableIndex())
                                                >= commitIndex)
                                .count()
                        >= Membership.getQuorumSize(cluster.matchers.size()));
    }

    private Optional<MatcherMember> findLeader() {
        return cluster.findLeader().filter(isReachable);
    }

    private void fenceMatcher(MatcherMember matcher, long newGeneration) {
        matcher.allowStop(StopCause.FENCED);
        int index = matcher.id.index();
        Generations generations = Generations.ofMatcher(index, newGeneration);
        for (List<ClusterMember> targets : List.of(
                listReachable(cluster.matchers).subList(0, 1),
                listReachable(cluster.gateways),
                listReachable(cluster.matchers))) {
            List<ClusterMember> pending = new ArrayList<>(targets);
            targets.forEach(target -> SimulatedOperator.raiseGenerations(
                    simulator, target, index, generations, () -> pending.remove(target)));
            cluster.waitUntil("the generation is stored", pending::isEmpty);
        }
    }

    private List<ClusterMember> listReachable(List<? extends ClusterMember> members) {
        return members.stream()
                .filter(isReachable)
                .map(ClusterMember.class::cast)
                .toList();
    }
}
