package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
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

    @Test
    void cancelsAtTheTimeoutIfARestartedMatcherIsTheFirstToLeadAfterAClockStep() {
        MatcherMember witness = matchers.stream()
                .filter(matcher -> matcher != getLeader())
                .findFirst()
                .orElseThrow();
        List<MatcherMember> others =
                matchers.stream().filter(matcher -> matcher != witness).toList();
        long startNs = venue.simulator.getNowNs();
        // The only matcher that sees the step lacks a committed entry, so it cannot lead.
        venue.simulator.getNetwork().isolate(witness.node);
        venue.getSeller().tryLogOn(SessionVenue.BACKUP, 1, "141=Y");
        venue.runForMs(2500);
        others.forEach(matcher -> matcher.node.powerOff());
        setClockOffsets(matchers, 40);
        venue.runForMs(1000);
        venue.simulator.getNetwork().healAll();
        others.forEach(matcher -> matcher.node.start());
        venue.cluster.waitUntil("a leader", () -> venue.cluster.findLeader().isPresent());

        assertThat(others).contains(getLeader());
        assertCancelsAfterMs(8500 - (venue.simulator.getNowNs() - startNs) / Durations.MILLISECOND_NS);
    }

    /** The step comes while no process runs, or one process sees it and cannot log it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAtTheTimeoutIfEveryMatcherRestartsAroundAClockStep(boolean isStepSeen) {
        long startNs = venue.simulator.getNowNs();
        matchers.forEach(matcher -> matcher.node.enableBootId());
        restartMatchers(SimulatedNode::kill, () -> {});
        if (isStepSeen) {
            venue.simulator.getNetwork().isolate(matchers.get(0).node);
            venue.simulator.getNetwork().isolate(matchers.get(1).node);
            setClockOffsets(matchers, 40);
            venue.runForMs(100);
        }
        restartMatchers(SimulatedNode::kill, () -> setClockOffsets(matchers, 40));

        assertCancelsAfterMs(8500 - (venue.simulator.getNowNs() - startNs) / Durations.MILLISECOND_NS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAnOutageOfEveryMatcherTowardsTheTimeout(boolean isReboot) {
        long startNs = venue.simulator.getNowNs();
        matchers.forEach(matcher -> matcher.node.enableBootId());
        restartMatchers(SimulatedNode::kill, () -> {});
        restartMatchers(isReboot ? SimulatedNode::powerOff : SimulatedNode::kill, () -> venue.runForMs(3000));

        assertCancelsAfterMs(8500 - (venue.simulator.getNowNs() - startNs) / Durations.MILLISECOND_NS);
    }

    private void restartMatchers(Consumer<SimulatedNode> stopNode, Runnable whileStopped) {
        matchers.forEach(matcher -> stopNode.accept(matcher.node));
        whileStopped.run();
        venue.simulator.getNetwork().healAll();
        matchers.forEach(matcher -> matcher.node.start());
        venue.cluster.waitUntil("a leader", () -> venue.cluster.findLeader().isPresent());
        venue.runForMs(100);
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
