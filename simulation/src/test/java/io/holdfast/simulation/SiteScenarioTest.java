package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SiteScenarioTest {
    private final SiteVenue venue = new SiteVenue(4);
    private final SimulatedCluster cluster = venue.cluster;

    @Test
    void leadershipReturnsToSiteWithGatewaysAndStays() {
        venue.runForMs(2000);
        MatcherMember leader = cluster.findLeader().orElseThrow();
        leader.node.execute(() -> leader.getLog().transferLeadership(4));
        cluster.waitUntil("site c leads", () -> venue.sites.findLeaderSite().equals(Optional.of("c")));
        long term = cluster.findLeader().orElseThrow().getLog().getTerm();
        venue.runForMs(1000);
        assertThat(venue.sites.findLeaderSite().orElseThrow()).isIn("a", "b");

        venue.runForMs(20_000);
        assertThat(cluster.findLeader().orElseThrow().getLog().getTerm()).isEqualTo(term + 1);
    }

    @Test
    void siteWithoutGatewaysLeadsWhileOnlyItReachesAllOfThem() {
        venue.partitionMembers(venue.sites.listMembers("a"), venue.sites.listMembers("b"));
        venue.runForMs(3000);
        assertThat(venue.sites.findLeaderSite()).contains("c");
        long term = cluster.findLeader().orElseThrow().getLog().getTerm();

        venue.runForMs(20_000);
        assertThat(cluster.findLeader().orElseThrow().getLog().getTerm()).isEqualTo(term);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
    }

    /** Of the other sites, gateway-0 reaches only a gateway that is neither its backup nor has it as its backup. */
    @Test
    void heldCancelHasCopyAtAnotherSite() {
        SiteVenue large = new SiteVenue(6);
        List<ClusterMember> site = large.sites.listMembers("a");
        GatewayMember holder = large.cluster.gateways.get(3);
        large.partitionMembers(
                site,
                large.sites.listOtherMembers("a").stream()
                        .filter(member -> !member.equals(holder))
                        .toList());
        large.runForMs(2500);
        large.broker.sendMessage("F", "11=HELD-CANCEL|41=X|55=SYM0|54=1");

        // The holder commits its copy and then deletes it, which can precede the notice.
        while (ScriptedVenue.readFiles(holder).values().stream()
                .noneMatch(content -> content.contains("HELD-CANCEL"))) {
            assertThat(large.broker.listMessages("150=6"))
                    .as("a notice before the copy")
                    .isEmpty();
            assertThat(large.broker.isClosed()).isFalse();
            large.runForMs(1);
        }
        large.waitForMessage("150=6");
    }
}
