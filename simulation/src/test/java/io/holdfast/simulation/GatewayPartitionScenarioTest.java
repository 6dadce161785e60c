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

    /** The statuses from before the outage wait in the socket of the seller's gateway, and grant a window. */
    @Test
    void appliesAHeldCancelFirstAlthoughTheSellersGatewayWasPaused() {
        venue.getSeller().logOn(true);
        venue.runForMs(1000);
        venue.backup.pause();
        venue.runForMs(100);
        venue.cluster.members.forEach(member -> network.partition(member.node, venue.primary));
        venue.cluster.matchers.forEach(matcher -> network.blockDirection(matcher.node, venue.backup));
        venue.runForMs(300);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");

        venue.backup.resume();
        venue.simulator.schedule(130 * MILLISECOND_NS, network::healAll);

        assertNoSellTrades();
    }

    /** The gateway runs for less than a round trip at a time, so each echo is from before its latest pause. */
    @Test
    void acceptsOrdersBetweenShortPausesOfTheGateway() {
        assertAcceptsOrdersBetweenStalls(venue.backup::pause, venue.backup::resume);
    }

    /** Each burst echoes only statuses from before the latest silence. */
    @Test
    void acceptsOrdersOnLinksThatDeliverInBursts() {
        assertAcceptsOrdersBetweenStalls(this::stallSellerLinks, () -> setSellerLinkDelay(40));
    }

    private void assertAcceptsOrdersBetweenStalls(Runnable startStall, Runnable endStall) {
        ScriptedBroker seller = venue.getSeller();
        seller.logOn(true);
        setSellerLinkDelay(40);
        venue.runForMs(2000);

        for (int index = 0; index < 16; index++) {
            startStall.run();
            seller.sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=6");
            venue.runForMs(320);
            endStall.run();
            venue.runForMs(30);
        }
        venue.runForMs(2000);

        assertThat(seller.listMessages("150=0")).hasSize(16);
    }

    /** Everything that is sent in the next 320 ms arrives 360 ms from now. */
    private void stallSellerLinks() {
        for (int elapsedMs = 0; elapsedMs < 320; elapsedMs += 10) {
            int delayMs = 360 - elapsedMs;
            venue.simulator.schedule(elapsedMs * MILLISECOND_NS, () -> setSellerLinkDelay(delayMs));
        }
    }

    private void setSellerLinkDelay(int delayMs) {
        LinkConditions conditions = LinkConditions.IDEAL.withDelayNs(delayMs * MILLISECOND_NS);
        for (ClusterMember matcher : venue.cluster.matchers) {
            network.setLinkConditions(matcher.node, venue.backup, conditions);
            network.setLinkConditions(venue.backup, matcher.node, conditions);
        }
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
