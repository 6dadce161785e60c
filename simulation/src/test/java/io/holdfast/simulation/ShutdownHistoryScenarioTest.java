package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A gateway gets SIGTERM directly after its drain, and never returns. */
class ShutdownHistoryScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final AtomicBoolean hasExited = new AtomicBoolean();

    @Test
    void copiesTheDrainToAMatcherBeforeExit() {
        drainAndShutDown();

        venue.runForMs(300);

        assertThat(hasExited).isTrue();
        assertThat(venue.cluster.matchers)
                .map(matcher -> ScriptedVenue.readFiles(matcher).getOrDefault("history/commands.copies.v1", ""))
                .anyMatch(text -> text.contains("DrainGateway"));
    }

    @Test
    void exitsAtTheCopyTimeoutIfNoMatcherCanStoreTheDrain() {
        venue.cluster.matchers.forEach(
                matcher -> matcher.node.getDisk().getFaults().hangOperations("history/"));
        drainAndShutDown();

        venue.runForMs(1200);

        assertThat(hasExited).isTrue();
    }

    private void drainAndShutDown() {
        GatewayMember gateway = venue.cluster.gateways.getLast();
        venue.runForMs(1000);
        SimulatedOperator.setDraining(venue.simulator, gateway, true, 90);
        venue.runForMs(30);
        gateway.node.execute(() -> gateway.requestShutdown(() -> {
            hasExited.set(true);
            venue.simulator.schedule(0, gateway.node::kill);
        }));
    }
}
