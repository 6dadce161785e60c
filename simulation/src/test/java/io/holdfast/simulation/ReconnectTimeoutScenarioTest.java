package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After the Logout of a drain, the clocks of some matchers step forward by more than the reconnect timeout. */
class ReconnectTimeoutScenarioTest {
    private static final String DESCRIPTION = "orders before the reconnect timeout";

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);

    @Test
    void cancelsAtTheTimeoutAfterAClockStepOfTheLeader() {
        assertCancelsAtTheTimeout(List.of(venue.cluster.findLeader().orElseThrow()));
    }

    @Test
    void cancelsAtTheTimeoutAfterAClockStepOfTheMajority() {
        KnownIssue.expectFailure(DESCRIPTION, () -> assertCancelsAtTheTimeout(venue.cluster.matchers.subList(0, 2)));
    }

    private void assertCancelsAtTheTimeout(List<MatcherMember> steppedMatchers) {
        venue.drainPrimary(10);
        venue.broker.closeConnection();
        venue.runForMs(500);

        steppedMatchers.forEach(matcher -> matcher.setClockOffset(40 * SECOND_NS));

        venue.runForMs(8500);
        assertThat(countRestingOrders()).as(DESCRIPTION).isOne();
        venue.runForMs(2000);
        assertThat(countRestingOrders()).isZero();
    }

    private long countRestingOrders() {
        return venue.cluster.findLeader().orElseThrow().getGauge("resting_orders");
    }
}
