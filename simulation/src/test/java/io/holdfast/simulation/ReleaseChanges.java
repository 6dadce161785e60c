package io.holdfast.simulation;

import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.ClusterVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Upgrades nodes to a release that supports the next cluster version, and rolls them back. */
final class ReleaseChanges {
    /** Changes no rule, so the checker's model holds on both sides of its activation. */
    static final int NEXT_VERSION = ClusterVersion.LATEST + 1;

    private final Simulation simulation;
    private final List<ClusterMember> members;
    private final FaultTimeline timeline;
    private final RandomGenerator random;
    private final Set<ClusterMember> everUpgradedMembers = new HashSet<>();

    ReleaseChanges(Simulation simulation, FaultTimeline timeline, RandomGenerator random) {
        this.simulation = simulation;
        this.timeline = timeline;
        this.random = random;
        members = simulation.cluster.members;
    }

    /** Restarts one or all of the nodes that have the current release, {@code intervalNs} apart. */
    void upgradeNodes(long intervalNs) {
        List<ClusterMember> remaining = listMembers(ClusterVersion.LATEST);
        long delayNs = 0;
        int count = random.nextBoolean() ? remaining.size() : Math.min(1, remaining.size());
        for (ClusterMember member : Draws.drawSubset(random, remaining, count)) {
            simulation.simulator.schedule(delayNs, () -> upgradeNode(member, intervalNs / 2));
            delayNs += intervalNs;
        }
    }

    /** A node that is rolled back after the activation must stop. The operator then upgrades it again. */
    void rollBackNode(long durationNs) {
        List<ClusterMember> upgraded = listMembers(NEXT_VERSION);
        if (!upgraded.isEmpty()) {
            restartMember(Draws.drawValue(random, upgraded), ClusterVersion.LATEST, durationNs);
        }
    }

    private void upgradeNode(ClusterMember member, long durationNs) {
        if (timeline.hasEnded()) {
            return;
        }
        restartMember(member, NEXT_VERSION, durationNs);
        if (everUpgradedMembers.add(member) && everUpgradedMembers.size() == members.size()) {
            // Until now an activation, and thus a stop of a node with the current release, was a failure.
            members.forEach(other -> other.allowStop(StopCause.OLD_RELEASE));
            timeline.scheduleRepair(Long.MAX_VALUE, this::completeUpgrade);
        }
    }

    private void completeUpgrade() {
        listMembers(ClusterVersion.LATEST).forEach(member -> restartMember(member, NEXT_VERSION, 0));
        simulation.cluster.expectVersion(NEXT_VERSION);
    }

    private void restartMember(ClusterMember member, int maxClusterVersion, long durationNs) {
        member.setMaxClusterVersion(maxClusterVersion);
        timeline.stopMember(member, SimulatedNode::kill, durationNs);
    }

    private List<ClusterMember> listMembers(int maxClusterVersion) {
        return members.stream()
                .filter(member -> member.getConfig().maxClusterVersion() == maxClusterVersion)
                .toList();
    }
}
