package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.platform.simulation.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's history of an outage agrees with what its brokers saw. */
class OutageHistoryScenarioTest {
    /** After 10 s no request waits for a leader, so the late responses stop for a response deadline when one returns. */
    @ParameterizedTest
    @ValueSource(ints = {4, 12})
    void recordsTheWholeRecovery(int outageSeconds) {
        Simulation simulation = Scenarios.createSimulation(
                1, new Scenarios.Scale(3, 1, 50, 5000, Duration.ofSeconds(outageSeconds + 6)));

        Scenarios.runOutageWithSlowDisks(simulation, outageSeconds * SECOND_NS, 250 * MILLISECOND_NS);
        simulation.simulator.runFor(3 * SECOND_NS);

        List<HistoryEvent> events = readOutageEvents(simulation);
        assertThat(sumField(events, "recovery_us")).isGreaterThan(2_000_000);
        long startNs =
                Duration.between(Instant.EPOCH, events.getFirst().time()).toNanos() - SimulatedNode.START_EPOCH_NS;
        assertThat(startNs + 1000 * (sumField(events, "duration_us") + sumField(events, "recovery_us")))
                .isCloseTo(findLastLateResponseNs(simulation), within(200 * MILLISECOND_NS));
        assertThat(sumField(events, "late_responses"))
                .isEqualTo(simulation.report.getCount("brokers BUSINESS_REJECTS")
                        + simulation.report.getCount("brokers PENDING_NOTICES"));
    }

    @Test
    void recordsARecoveryThatTheNextOutageInterrupts() {
        Simulation simulation = Scenarios.createSimulation(1, new Scenarios.Scale(3, 1, 5, 200, Duration.ofSeconds(8)));

        simulation.runWithFaults(() -> {
            for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
                simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
                simulation.simulator.runFor(2 * SECOND_NS);
                simulation.cluster.matchers.forEach(matcher -> matcher.node.resume());
                simulation.simulator.runFor(300 * MILLISECOND_NS);
            }
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(readOutageEvents(simulation))
                .filteredOn(event -> event.findNumber("late_responses").orElse(0) > 0)
                .hasSize(2);
    }

    private static long findLastLateResponseNs(Simulation simulation) {
        Predicate<Event> isLateResponse = event -> !event.hasFlag(Event.POSS_DUP)
                && (event.isPendingNotice() || event.getType() == EventType.BUSINESS_REJECT);
        return simulation.getRecording().sessions().stream()
                .flatMap(history -> Scenarios.listEvents(history, isLateResponse).stream())
                .mapToLong(event -> event.getTimeNs() - simulation.getBrokerOriginNs())
                .max()
                .orElseThrow();
    }

    private static List<HistoryEvent> readOutageEvents(Simulation simulation) {
        return HistoryEvent.parseLines(
                ScriptedVenue.readFiles(simulation.cluster.gateways.getFirst()).get("history/outages.v1"));
    }

    private static long sumField(List<HistoryEvent> events, String name) {
        return events.stream()
                .flatMapToLong(event -> event.findNumber(name).stream())
                .sum();
    }
}
