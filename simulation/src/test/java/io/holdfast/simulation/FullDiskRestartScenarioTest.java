package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In an outage, gateway-0 holds a cancel and restarts on a full disk. Another broker stays logged on at gateway-1. */
class FullDiskRestartScenarioTest {
    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final ScriptedBroker otherBroker = venue.getSeller();

    @BeforeEach
    void logOnOtherBrokerAndStopMatchers() {
        otherBroker.logOn(true);
        venue.runForMs(1_000);
        venue.cluster.matchers.forEach(matcher -> matcher.node.kill());
        venue.runForMs(1_000);
    }

    @Test
    void acceptsOrdersAtTheOtherGatewayIfTheCancelIsInTheJournal() {
        holdCancel();
        venue.primary.getDisk().setFull(true);
        restartPrimaryAndMatchers();

        assertThat(submitOrder()).contains("|150=0|");
    }

    @Test
    void acceptsOrdersAtTheOtherGatewayIfTheCancelIsInTheReserveFile() {
        venue.primary.getDisk().setFull(true);
        holdCancel();
        restartPrimaryAndMatchers();

        assertThat(submitOrder()).contains("|150=0|");
    }

    private void holdCancel() {
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        venue.runForMs(1_000);
    }

    /** Returns 1 s after the election. */
    private void restartPrimaryAndMatchers() {
        venue.broker.disconnect();
        venue.primary.kill();
        venue.primary.start();
        venue.runForMs(5_000);
        venue.cluster.matchers.forEach(matcher -> matcher.node.start());
        venue.cluster.waitUntil(
                "a leader exists", () -> venue.cluster.findLeader().isPresent());
        venue.runForMs(1_000);
    }

    /** Returns the response to an order of {@code otherBroker}. */
    private String submitOrder() {
        otherBroker.sendMessage("D", "11=Y|55=SYM0|54=1|38=10|40=2|44=5");
        venue.runForMs(2_000);
        return otherBroker.listMessages("56=S1").stream()
                .filter(message -> message.contains("|11=Y|") || message.contains("|379=Y|"))
                .findFirst()
                .orElseThrow();
    }
}
