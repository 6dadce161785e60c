package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After the Logout of a drain, the clocks of some matchers step. */
class ReconnectTimeoutScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
    private final List<MatcherMember> matchers = venue.cluster.matchers;

    @BeforeEach
    void drainWithATimeoutOfTenSeconds() {
        venue.drainPrimary(10);
        venue.broker.closeConnection();
        venue.runForMs(500);
    }

    @Test
    void cancelsAtTheTimeoutAfterAClockStepOfTheLeader() {
        setClockOffsets(List.of(getLeader()), 40);
        assertCancelsAfterMs(8500);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40, -40})
    void cancelsAtTheTimeoutAfterAClockStepOfTheMajority(int offsetS) {
        setClockOffsets(matchers.subList(0, 2), offsetS);
        assertCancelsAfterMs(8500);
    }

    @Test
    void cancelsAtTheTimeoutAfterAClockStepThatIsReverted() {
        setClockOffsets(matchers, 40);
        venue.runForMs(2000);
        setClockOffsets(matchers, 0);
        assertCancelsAfterMs(6500);
    }

    /** Without a delay, only the next leader can log the step. With one, both leaders do. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void cancelsAtTheTimeoutAfterAClockStepAndALeaderFailure(int failureDelayMs) {
        setClockOffsets(matchers, 40);
        venue.runForMs(failureDelayMs);
        getLeader().node.powerOff();
        assertCancelsAfterMs(8500 - failureDelayMs);
    }

    private static void setClockOffsets(List<MatcherMember> steppedMatchers, int offsetS) {
        steppedMatchers.forEach(matcher -> matcher.setClockOffset(offsetS * SECOND_NS));
    }

    private void assertCancelsAfterMs(long delayMs) {
        venue.runForMs(delayMs);
        assertThat(countRestingOrders())
                .as("orders before the reconnect timeout")
                .isOne();
        venue.runForMs(2000);
        assertThat(countRestingOrders()).isZero();
    }

    private MatcherMember getLeader() {
        return venue.cluster.findLeader().orElseThrow();
    }

    private long countRestingOrders() {
        return getLeader().getGauge("resting_orders");
    }
}
