package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.FloodScenarioTest.assertNoReject;
import static io.holdfast.simulation.FloodScenarioTest.assertUsualLatency;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.StorageSettings;
import io.holdfast.loadgen.flood.Answer;
import io.holdfast.loadgen.flood.Flood;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Floods of a firm with several sessions, which share its costs. All times are simulated. */
class FirmFloodScenarioTest {
    private static final long FLOOD_NS = 400 * MILLISECOND_NS;
    private static final long MEMORY_BUDGET_BYTES = 8 << 20;
    private static final StorageSettings SMALL_MEMORY =
            new StorageSettings(StorageSettings.DEFAULT.reportRetention(), true, MEMORY_BUDGET_BYTES, 0);

    @ParameterizedTest
    @CsvSource({
        "NEW_ORDERS, 10, ACCEPTED",
        "STATUS_REQUESTS, 10, STATUS",
        "DROP_COPIES, 1, ACCEPTED",
        "HALTED_ORDERS, 1, REFUSAL",
        "TEST_REQUESTS, 10, HEARTBEAT",
        "RESENT_ORDERS, 1, REFUSAL",
        "RESEND_REQUESTS, 1, RESENT"
    })
    void slowsACostlyFirmWithoutALogout(Flood flood, int sessionCount, Answer expectedAnswer) {
        FloodRun run = runFlood(flood, sessionCount, 0, StorageSettings.DEFAULT);

        assertUsualLatency(run);
        assertThat(run.firm.getAnswerCount(expectedAnswer)).isGreaterThan(3000);
        assertThat(run.firm.getAnswerCount(Answer.BUSINESS_REJECT)).isZero();
    }

    @Test
    void cancelsLiveOrdersBeyondTheSessionsRateLimit() {
        FloodRun run = runFlood(Flood.THROTTLED_CANCELS, 1, 0, StorageSettings.DEFAULT);

        assertThat(run.firm.getAnswerCount(Answer.CANCELED)).isGreaterThan(20_000);
        assertThat(run.firm.getAnswerCount(Answer.REFUSAL)).isZero();
    }

    @Test
    void refusesOnlyTheFirmWhoseClOrdIdsFillTheMemory() {
        FloodRun run = runFlood(Flood.REPLACES, 10, 0, SMALL_MEMORY);

        assertThat(run.firm.getAnswerCount(Answer.REFUSAL)).isGreaterThan(10_000);
        assertThat(run.firm.getAnswerCount(Answer.BUSINESS_REJECT)).isZero();
        assertThat(run.simulation.cluster.findLeader().orElseThrow().getGauge("restricted_sessions"))
                .isEqualTo(10);
    }

    @Test
    void refusesOnlyTheFirmWhoseSessionsFillAGatewaysOrderTable() {
        FloodRun run = new FloodRun(Flood.ORDER_TABLE, FLOOD_NS, 9, 0, StorageSettings.DEFAULT);
        run.simulation.cluster.gateways.getFirst().node.setMaxHeapBytes(4 << 20);

        run.runFlood(() -> {});

        assertUsualLatency(run);
        assertThat(run.firm.getAnswerCount(Answer.REFUSAL)).isPositive();
    }

    @Test
    void refusesNothingWhenTheLeaderFailsDuringRepeatedSweeps() {
        FloodRun run = new FloodRun(Flood.REPEATED_SWEEPS, 5 * FLOOD_NS, 10, 0, StorageSettings.DEFAULT);

        run.runFlood(() -> Scenarios.forceSlowElection(run.simulation));

        assertNoReject(run.simulation);
        assertThat(run.firm.getLogoutText()).isEmpty();
        assertThat(run.firm.getAnswerCount(Answer.FILL)).isBetween(2L * FloodRun.BOOK_DEPTH, 20L * FloodRun.BOOK_DEPTH);
    }

    /** Each seed draws a loop of costly requests. {@code -Dholdfast.floodSeeds=N} runs more of them. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void keepsOtherFirmsUndisturbedByARandomLoop(long seed) {
        FloodRun run = runFlood(
                Flood.RANDOM_REQUESTS,
                seed % 2 == 0 ? 1 : 10,
                seed,
                seed % 3 == 0 ? SMALL_MEMORY : StorageSettings.DEFAULT);

        assertThat(run.floodedLatency.p99Us())
                .as(run.firm.brokers().getFirst().describeSteps())
                .isLessThanOrEqualTo(2 * run.usualLatency.p99Us());
    }

    static LongStream streamSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("holdfast.floodSeeds", 6));
    }

    private static FloodRun runFlood(Flood flood, int sessionCount, long seed, StorageSettings storage) {
        FloodRun run = new FloodRun(
                flood, storage.equals(SMALL_MEMORY) ? 3 * FLOOD_NS : FLOOD_NS, sessionCount, seed, storage);
        run.runFlood(() -> {});
        assertNoReject(run.simulation);
        assertThat(run.firm.getLogoutText()).isEmpty();
        assertThat(run.firm.getAnswerCount(Answer.SESSION_REJECT)).isZero();
        return run;
    }
}
