package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every gateway loses the matchers, which keep their leader. That leader commits a ClientLost after 3 s. */
class GatewayPartitionScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final SimulatedNetwork network = venue.simulator.getNetwork();

    @ParameterizedTest
    @ValueSource(ints = {3200, 3400})
    void appliesAHeldCancelFirstAfterAnEntryOfTheLeader(int partitionMs) {
        venue.getSeller().logOn(true);
        venue.runForMs(1000);
        for (GatewayMember gateway : venue.cluster.gateways) {
            venue.cluster.members.forEach(member -> network.partition(member.node, gateway.node));
        }
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(partitionMs);
        assertThat(venue.broker.listMessages("150=6")).hasSize(1);

        network.healAll();
        venue.cluster.members.forEach(member -> network.setLinkConditions(
                venue.primary, member.node, LinkConditions.IDEAL.withDelayNs(30 * MILLISECOND_NS)));

        assertNoSellTrades();
    }

    /** The primary's links survive, and first deliver its statuses from before the cancel. */
    @Test
    void appliesAHeldCancelFirstBehindTheStatusesOfAShortPartition() {
        venue.getSeller().logOn(true);
        venue.runForMs(1000);
        for (ClusterMember member : venue.cluster.members) {
            network.partition(member.node, venue.backup);
            network.blockDirection(member.node, venue.primary);
            network.setLinkConditions(
                    venue.primary, member.node, LinkConditions.IDEAL.withDelayNs(1700 * MILLISECOND_NS));
        }
        venue.runForMs(300);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");

        network.healAll();
        venue.cluster.members.forEach(member -> network.resetLinkConditions(venue.primary, member.node));

        assertNoSellTrades();
    }

    /** The seller's gateway first receives the leader's statuses from the partition's start, which grant a window. */
    @Test
    void appliesAHeldCancelFirstAlthoughAnOutdatedStatusGrantsAWindow() {
        venue.getSeller().logOn(true);
        venue.runForMs(1000);
        for (ClusterMember member : venue.cluster.members) {
            network.partition(member.node, venue.primary);
            network.blockDirection(venue.backup, member.node);
            network.setLinkConditions(
                    member.node, venue.backup, LinkConditions.IDEAL.withDelayNs(1700 * MILLISECOND_NS));
        }
        venue.runForMs(300);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");

        for (ClusterMember matcher : venue.cluster.matchers) {
            network.heal(matcher.node, venue.backup);
            network.resetLinkConditions(matcher.node, venue.backup);
        }
        venue.simulator.schedule(100 * MILLISECOND_NS, network::healAll);

        assertNoSellTrades();
    }

    private void assertNoSellTrades() {
        ScriptedBroker seller = venue.getSeller();
        for (int index = 0; index < 300; index++) {
            seller.sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=5|59=3");
            venue.runForMs(10);
        }

        assertThat(seller.listMessages("150=0")).isNotEmpty();
        assertThat(seller.listMessages("150=F")).as("the fills").isEmpty();
    }
}
