package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Site a has lost power, and the broker has moved to site b. */
class SiteRetirementScenarioTest {
    private final SiteVenue venue = new SiteVenue(2);

    @Test
    void restartOfSurvivorNeedsOperatorBeforeRetirement() {
        loseSite();
        assertThat(getLeader().getGauge("unreachable_sites")).isOne();
        restartMembers(venue.cluster.matchers.subList(4, 5));

        assertThat(venue.cluster.findLeader()).isEmpty();
        assertThat(venue.cluster.matchers.getLast().toString()).contains("confirm-disks");
    }

    @Test
    void everySurvivorRestartsAtOnceAfterRetirement() {
        loseSite();
        retireSite();
        restartMembers(venue.sites.listOtherMembers("a"));

        assertThat(getLeader().getGauge("unreachable_sites")).isZero();
        assertOrderRests();
    }

    /** Only site a and the restored matcher had stored the order. */
    @Test
    void staleDiskBesideRetiredSiteLosesNoOrder() {
        MatcherMember stale = venue.cluster.matchers.getLast();
        SimulatedDisk.Image image = stale.node.getDisk().captureImage();
        venue.partitionMembers(venue.sites.listMembers("b"), venue.sites.listOtherMembers("b"));
        loseSite();
        venue.simulator.getNetwork().healAll();
        venue.runForMs(3000);
        retireSite();
        stale.node.powerOff();
        stale.node.getDisk().restoreImage(image);
        restartMembers(venue.sites.listOtherMembers("a"));

        assertOrderRests();
    }

    @Test
    void versionIsActivatedWithoutRetiredSite() {
        loseSite();
        venue.sites.listOtherMembers("a").forEach(member -> member.setMaxClusterVersion(ClusterVersion.LATEST + 1));
        retireSite();
        restartMembers(venue.sites.listOtherMembers("a"));

        assertThat(getLeader().getGauge("cluster_version")).isEqualTo(ClusterVersion.LATEST + 1);
    }

    /** After the gateway's crash in an outage, a Logon asks every node for held cancels. */
    @Test
    void logonPollsNoRetiredMatcher() {
        loseSite();
        retireSite();
        venue.logOn(SessionVenue.BACKUP);
        List<ClusterMember> survivors = venue.sites.listOtherMembers("a");
        venue.cluster.matchers.get(2).node.pause();
        venue.runForMs(2000);
        restartMembers(survivors);

        long startNs = venue.simulator.getNowNs();
        venue.logOn(SessionVenue.BACKUP);
        assertThat(venue.simulator.getNowNs() - startNs).isLessThan(200 * MILLISECOND_NS);
    }

    private void loseSite() {
        venue.broker.sendMessage("D", "11=GTC|55=SYM0|54=1|38=10|40=2|44=5|59=1");
        venue.waitForMessage("11=GTC");
        venue.sites.listMembers("a").forEach(member -> member.node.powerOff());
        venue.runForMs(4000);
    }

    private void retireSite() {
        List<ClusterMember> site = venue.sites.listMembers("a");
        new SimulatedFencing(venue.simulator, venue.cluster, member -> !site.contains(member)).retireMembers(site);
    }

    private void restartMembers(List<? extends ClusterMember> members) {
        members.forEach(member -> member.node.powerOff());
        members.forEach(ClusterMember::startIfStopped);
        venue.runForMs(8000);
    }

    private void assertOrderRests() {
        venue.logOn(SessionVenue.BACKUP);
        venue.broker.sendMessage("H", "11=GTC|55=SYM0|54=1");
        assertThat(venue.waitForMessage("150=I")).contains("|39=0|");
    }

    private MatcherMember getLeader() {
        return venue.cluster.findLeader().orElseThrow(() -> new AssertionError("no leader: " + venue.cluster.members));
    }
}
