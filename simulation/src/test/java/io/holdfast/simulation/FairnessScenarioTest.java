package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.LimitedVenue.formatCancel;
import static io.holdfast.simulation.LimitedVenue.formatOrder;
import static io.holdfast.simulation.LimitedVenue.sendRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.SimulatedCpu;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairnessScenarioTest {
    @Test
    void refusesNoMassStatusRequestThatWaitsForItsTurn() {
        LimitedVenue venue = new LimitedVenue(0, 0, SessionLimits.NONE);
        ScriptedBroker broker = venue.logOn(0);
        venue.exchangeMessages(broker, 20_000, index -> formatOrder("A" + index));
        long startNs = venue.simulator.getNowNs();

        assertThat(venue.exchangeMessages(broker, 80, index -> "AF|584=R" + index + "|585=1|55=SYM1"))
                .allMatch(response -> response.contains("|912=Y|"));
        assertThat(venue.simulator.getNowNs() - startNs).isGreaterThan(1200 * MILLISECOND_NS);
    }

    @Test
    void refusesNoOrderThatWaitedForItsFirmsShare() {
        int ordersPerSecond = 5000;
        LimitedVenue venue = new LimitedVenue(0, 0, new SessionLimits(ordersPerSecond, 0, 0, 0, 0));
        ScriptedBroker steady = venue.logOn(2);
        startSlowPeriod(venue, /* sweepCount= */ 1);

        // Each costs three reports, so the firm's share during the slow period is a third of their rate.
        int batchCount = 400;
        for (int batch = 0; batch < batchCount; batch++) {
            String prefix = "B" + batch + "-";
            sendRequests(steady, 40, index -> formatOrder(prefix + index) + "|58=" + "t".repeat(400));
            venue.simulator.runFor(10 * MILLISECOND_NS);
        }

        assertThat(venue.receiveMessages(steady, 40 * batchCount).stream()
                        .filter(response -> !response.contains("|150=0|"))
                        .limit(1))
                .isEmpty();
    }

    @Test
    void answersACancelInTimeDuringASlowPeriod() {
        assertThat(measureCancelWaitNs(/* sweepCount= */ 1))
                .as("the cancel's wait")
                .isLessThan(2 * SECOND_NS);
    }

    @Test
    void answersACancelInTimeAfterRepeatedSweeps() {
        assertThat(measureCancelWaitNs(/* sweepCount= */ 2))
                .as("the cancel's wait")
                .isLessThan(2 * SECOND_NS);
    }

    /** The cost stands for code that the JIT has not compiled yet: about 0.3 ms for an order and its report. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 8000})
    void acceptsABurstAtAColdGateway(int orderCount) {
        LimitedVenue venue = new LimitedVenue(0, 0, SessionLimits.NONE);
        List<ScriptedBroker> brokers =
                IntStream.range(0, 6).mapToObj(venue::logOn).toList();
        venue.cluster.gateways.getFirst().node.getCpu().setCost(new SimulatedCpu.Cost(0, 0, 1000));

        brokers.forEach(broker -> sendRequests(broker, orderCount, index -> formatOrder("A" + index)));

        long lateCount = brokers.stream()
                .flatMap(broker -> venue.receiveMessages(broker, orderCount).stream())
                .filter(response -> !response.contains("|150=0|"))
                .count();
        assertThat(lateCount).as("notices and rejects").isZero();
    }

    @Test
    void leavesRoomInTheOrderTableWhenAFirmsSessionsLogOnAgain() {
        LimitedVenue venue = new LimitedVenue(0, 0, SessionLimits.NONE);
        GatewayMember gateway = venue.cluster.gateways.getFirst();
        gateway.node.kill();
        gateway.node.setMaxHeapBytes(4 << 20);
        gateway.node.start();
        venue.cluster.waitUntilLive();
        int capacity = (int) gateway.getGauge("gateway_open_order_budget");
        for (int sessionIndex : List.of(0, 2, 4)) {
            ScriptedBroker broker = venue.logOn(sessionIndex);
            venue.exchangeMessages(broker, capacity * 7 / 10, index -> formatOrder("A" + index));
            venue.logOut(broker);
        }

        List.of(0, 2, 4).forEach(venue::logOn);

        assertThat(venue.exchangeMessage(venue.logOn(1), formatOrder("B"))).contains("|150=0|");
        assertThat(gateway.getGauge("gateway_open_orders")).isBetween(capacity * 7L / 10, capacity * 8L / 10);
    }

    private static long measureCancelWaitNs(int sweepCount) {
        int precedingOrderCount = 12_000;
        LimitedVenue venue = new LimitedVenue(0, 0, SessionLimits.NONE);
        ScriptedBroker broker = venue.logOn(2);
        startSlowPeriod(venue, sweepCount);
        long startNs = venue.simulator.getNowNs();
        sendRequests(broker, precedingOrderCount, index -> formatOrder("A" + index));
        sendRequests(broker, 1, _ -> formatCancel("C", "A0"));
        assertThat(venue.receiveMessages(broker, precedingOrderCount + 1).getLast())
                .contains("|150=4|");
        return venue.simulator.getNowNs() - startNs;
    }

    /** Session 0 sweeps a book of another firm, which slows its own for about 3 s. */
    private static void startSlowPeriod(LimitedVenue venue, int sweepCount) {
        ScriptedBroker maker = venue.logOn(1);
        for (String prefix : List.of("M", "N")) {
            venue.exchangeMessages(maker, 4000, index -> formatOrder(prefix + index));
            venue.simulator.runFor(SECOND_NS);
        }
        ScriptedBroker taker = venue.logOn(0);
        sendRequests(
                taker,
                sweepCount,
                index -> "D|11=SWEEP" + index + "|55=SYM0|54=2|38=" + 80_000 / sweepCount + "|40=2|44=5");
        venue.receiveMessages(taker, 8000 + sweepCount);
    }
}
