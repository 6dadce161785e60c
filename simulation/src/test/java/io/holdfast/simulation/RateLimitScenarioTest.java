package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateLimitScenarioTest {
    private static final int ORDERS_PER_SECOND = 100;

    private final LimitedVenue venue = new LimitedVenue(0, 0, new SessionLimits(ORDERS_PER_SECOND, 1, 0, 0, 0));
    private final ScriptedBroker broker = venue.logOn(0);

    @Test
    void cancelsALiveOrderThroughTheClOrdIdOfAnUnansweredCancel() {
        venue.exchangeMessage(broker, formatOrder("A"));
        List<String> requests = List.of(
                formatCancel("C1", "A").replace("54=1", "54=2"),
                formatCancel("C2", "UNKNOWN"),
                formatCancel("C3", "C1"));

        List<String> responses = venue.exchangeMessages(broker, 3, requests::get);

        assertThat(responses.get(0)).contains("|35=9|", "|39=0|");
        assertThat(responses.get(1)).contains("|35=9|", "rate limit");
        assertThat(responses.get(2)).contains("|11=C3|", "|150=4|");
    }

    @Test
    void refusesNoOrderThatAPausedGatewayHasDelayed() {
        venue.cluster.gateways.getFirst().node.pause();
        int orderCount = 3 * ORDERS_PER_SECOND;
        for (int index = 0; index < orderCount; index++) {
            String order = formatOrder("A" + index);
            sendRequests(broker, 1, _ -> order);
            venue.simulator.runFor(SECOND_NS / ORDERS_PER_SECOND);
        }
        venue.cluster.gateways.getFirst().node.resume();

        assertThat(venue.receiveMessages(broker, orderCount)).allMatch(response -> response.contains("|150=0|"));
        venue.simulator.runFor(5 * SECOND_NS);
        assertThat(countAcceptedOrders(broker, "B", orderCount)).isEqualTo(ORDERS_PER_SECOND);
    }

    @Test
    void carriesTheRateLimitToAnotherGateway() {
        assertThat(countAcceptedOrders(broker, "A", 60)).isEqualTo(60);
        long startNs = venue.simulator.getNowNs();
        venue.logOut(broker);

        long acceptedCount = countAcceptedOrders(venue.logOn(0, 1), "B", ORDERS_PER_SECOND);

        long refillCount = 2 + (venue.simulator.getNowNs() - startNs) * ORDERS_PER_SECOND / SECOND_NS;
        assertThat(acceptedCount).isBetween(40L, 40 + refillCount).isLessThan(ORDERS_PER_SECOND);
    }

    @Test
    void answersACancelInTimeBehindOrdersAboveTheRateLimit() {
        int orderCount = 12_000;
        long startNs = venue.simulator.getNowNs();
        sendRequests(broker, orderCount, index -> formatOrder("A" + index));
        sendRequests(broker, 1, _ -> formatCancel("C", "A0"));

        assertThat(venue.receiveMessages(broker, orderCount + 1).getLast()).contains("|11=C|", "|150=4|");
        assertThat(venue.simulator.getNowNs() - startNs).isLessThan(2 * SECOND_NS);
    }

    private long countAcceptedOrders(ScriptedBroker sender, String prefix, int orderCount) {
        return venue.exchangeMessages(sender, orderCount, index -> formatOrder(prefix + index)).stream()
                .filter(response -> response.contains("|150=0|"))
                .count();
    }
}
