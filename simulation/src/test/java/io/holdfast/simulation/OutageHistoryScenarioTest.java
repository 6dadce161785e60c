package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.loadgen.report.OutageImpact;
import java.time.Duration;
import java.util.List;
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

        OutageImpact outage =
                Scenarios.runOutageWithSlowDisks(simulation, outageSeconds * SECOND_NS, 50 * MILLISECOND_NS);
        simulation.simulator.runFor(3 * SECOND_NS);

        List<HistoryEvent> events = readOutageEvents(simulation);
        assertThat(sumField(events, "recovery_us")).isGreaterThan(2_000_000);
        long expectedMs = Math.max(outage.rejectsEndMs(), outage.noticesEndMs()) - outage.startMs();
        assertThat((sumField(events, "duration_us") + sumField(events, "recovery_us")) / 1000)
                .isCloseTo(expectedMs, within(200L));
        assertThat(sumField(events, "late_responses")).isEqualTo(outage.rejectCount() + outage.noticeCount());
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
