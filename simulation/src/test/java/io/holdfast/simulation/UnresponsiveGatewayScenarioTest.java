package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskOperation;
import org.junit.jupiter.api.Test;

/** A gateway goes on sending statuses, but cannot read from the matchers or its journal, so it cannot commit a disconnect. */
class UnresponsiveGatewayScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);

    @Test
    void cancelsOrdersIfDeletionOfWitnessFileHangs() {
        venue.primary.getDisk().getFaults().hangOperations("");
        venue.pauseMatchers();
        venue.runForMs(1300);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());

        assertCancelsAtGatewayLostTimeout();
    }

    @Test
    void cancelsOrdersInOneWayPartition() {
        venue.cluster.matchers.forEach(
                matcher -> venue.simulator.getNetwork().blockDirection(matcher.node, venue.primary));

        assertCancelsAtGatewayLostTimeout();
    }

    @Test
    void keepsOrdersWhileNoGatewayCommits() {
        venue.cluster.gateways.forEach(
                gateway -> gateway.node.getDisk().getFaults().hangOperations(""));
        venue.pauseMatchers();
        venue.runForMs(1300);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());

        venue.runForMs(5000);

        assertThat(countRestingOrders()).isOne();
    }

    @Test
    void cancelsOrdersAfterTheJournalIsReadBack() {
        fillJournalInOutage();

        assertCancelsAfterOutage();
    }

    @Test
    void cancelsOrdersIfReadingTheJournalHangs() {
        fillJournalInOutage();
        venue.primary.getDisk().getFaults().hangOperations("", DiskOperation.READ);

        assertCancelsAfterOutage();
    }

    @Test
    void keepsOrdersIfReadingTheJournalStallsForLessThanTheTimeout() {
        fillJournalInOutage();
        venue.primary.getDisk().getFaults().hangOperations("", DiskOperation.READ);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        venue.runForMs(2500);

        venue.primary.getDisk().getFaults().releaseOperations();
        venue.runForMs(5000);

        assertThat(countRestingOrders()).isOne();
    }

    @Test
    void cancelsOrdersBeforeTradingResumesIfALaterReadOfTheJournalHangs() {
        venue.getSeller().logOn(true);
        venue.runForMs(100);
        fillJournalInOutage();
        venue.broker.disconnect();
        GatewayMember gateway = venue.cluster.gateways.getFirst();
        long backlogBytes = gateway.getGauge("gateway_uncommitted_record_bytes");
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        venue.cluster.waitUntil("a commit", () -> gateway.getGauge("gateway_uncommitted_record_bytes") < backlogBytes);

        venue.primary.getDisk().getFaults().hangOperations("", DiskOperation.READ);

        ScriptedBroker seller = venue.getSeller();
        for (int index = 0; index < 550; index++) {
            seller.sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=5|59=3");
            venue.runForMs(10);
        }

        assertThat(seller.listMessages("150=0")).as("the accepted sells").isNotEmpty();
        assertThat(seller.listMessages("150=F")).as("the fills").isEmpty();
    }

    private void fillJournalInOutage() {
        venue.pauseMatchers();
        for (int index = 0; index < 40_000; index++) {
            venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
        }
        venue.runForMs(4000);
    }

    private void assertCancelsAfterOutage() {
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        venue.broker.disconnect();
        venue.runForMs(15_000);
        assertThat(countRestingOrders()).as("resting orders").isZero();
    }

    private void assertCancelsAtGatewayLostTimeout() {
        venue.runForMs(2500);
        venue.broker.disconnect();
        assertThat(countRestingOrders()).isOne();
        venue.runForMs(1500);
        assertThat(countRestingOrders()).isZero();
    }

    private long countRestingOrders() {
        return venue.cluster.findLeader().orElseThrow().getGauge("resting_orders");
    }
}
