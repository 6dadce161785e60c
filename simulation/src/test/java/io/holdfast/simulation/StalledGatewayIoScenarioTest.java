package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Every matcher's gateway I/O loop stalls for longer than the gateway-lost timeout, while its other loops run. */
class StalledGatewayIoScenarioTest {
    private static final int GATEWAY_IO_LOOP_INDEX = 1;

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);

    @Test
    void keepsTheOrdersOfAConnectedBroker() {
        pauseGatewayIo();

        venue.runForMs(6000);

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void cancelsTheOrdersOfAGatewayThatWasLostMeanwhile() {
        pauseGatewayIo();
        venue.primary.powerOff();

        venue.runForMs(8000);

        assertThat(venue.cluster.matchers).allMatch(matcher -> matcher.getGauge("resting_orders") == 0);
    }

    private void pauseGatewayIo() {
        venue.cluster.matchers.forEach(matcher -> matcher.node.pauseLoop(GATEWAY_IO_LOOP_INDEX, 4 * SECOND_NS));
    }
}
