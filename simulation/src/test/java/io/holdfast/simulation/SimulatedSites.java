package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Sites;
import io.holdfast.config.file.SitePlan;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The sites of a simulated cluster, and the network between them. */
record SimulatedSites(Simulator simulator, SimulatedCluster cluster, Sites sites) {
    /** Returns {@code config} with the sites of {@code plan}. */
    static ClusterConfig addSites(ClusterConfig config, SitePlan plan) {
        return config.withNodes(
                IntStream.range(0, config.matchers().size())
                        .mapToObj(index ->
                                config.matchers().get(index).withSite(plan.selectSite(NodeId.ofMatcher(index))))
                        .toList(),
                IntStream.range(0, config.gateways().size())
                        .mapToObj(index ->
                                config.gateways().get(index).withSite(plan.selectSite(NodeId.ofGateway(index))))
                        .toList(),
                config.learners());
    }

    List<ClusterMember> listMembers(String site) {
        return cluster.members.stream()
                .filter(member -> site.equals(sites.findName(member.id)))
                .toList();
    }

    List<ClusterMember> listOtherMembers(String site) {
        return cluster.members.stream()
                .filter(member -> !site.equals(sites.findName(member.id)))
                .toList();
    }

    Optional<String> findLeaderSite() {
        return cluster.findLeader().map(leader -> sites.findName(leader.id));
    }

    void setRoundTrip(long roundTripNs) {
        for (ClusterMember member : cluster.members) {
            for (ClusterMember other : listOtherMembers(sites.findName(member.id))) {
                simulator
                        .getNetwork()
                        .setLinkConditions(member.node, other.node, LinkConditions.IDEAL.withDelayNs(roundTripNs / 2));
            }
        }
    }
}
