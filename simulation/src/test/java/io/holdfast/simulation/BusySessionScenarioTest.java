package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.report.OutageImpact;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One session's pending notices of a single commit exceed the backlog at which a slow reader's reports resume. */
class BusySessionScenarioTest {
    @ParameterizedTest
    @CsvSource({"7000, 20", "20000, 20"})
    void getsOutcomesAgainSoonAfterAnOutage(int rate, long diskLatencyMs) {
        Simulation simulation =
                Scenarios.createSimulation(1, new Scenarios.Scale(3, 1, 1, rate, Duration.ofSeconds(7)));

        OutageImpact outage =
                Scenarios.runOutageWithSlowDisks(simulation, 2 * SECOND_NS, diskLatencyMs * MILLISECOND_NS);

        assertThat(outage.endMs()).isLessThan(3000);
        assertThat(outage.noticeCount()).isPositive();
        assertThat(outage.noticesEndMs()).isLessThan(5000);
    }
}
