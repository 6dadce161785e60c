package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** A gateway goes on sending statuses, but receives nothing from the matchers, so it cannot commit a disconnect. */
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

        KnownIssue.expectFailure("resting orders", this::assertCancelsAfterOutage);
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
