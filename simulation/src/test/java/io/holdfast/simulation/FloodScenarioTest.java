package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionDefinition;
import io.holdfast.loadgen.flood.Answer;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import java.time.Duration;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The floods of {@code holdfast bench}, scaled down. All times are simulated. */
class FloodScenarioTest {
    private static final long FLOOD_NS = 400 * MILLISECOND_NS;

    @ParameterizedTest
    @CsvSource({
        "NEW_ORDERS, ACCEPTED",
        "FOK_ORDERS, CANCELED",
        "MASS_CANCELS, CANCELED",
        "REFUSED_CANCELS, REFUSAL",
    })
    void slowsAFastSessionWithoutRefusingIt(Flood flood, Answer expectedAnswer) {
        FloodRun run = runUndisturbed(flood, FLOOD_NS);

        assertThat(run.firm.getAnswerCount(expectedAnswer)).isGreaterThan(2 * FloodRun.BOOK_DEPTH);
        assertThat(run.firm.getAnswerCount(Answer.BUSINESS_REJECT)).isZero();
        assertThat(run.firm.getAnswerCount(Answer.LOGOUT)).isZero();
    }

    @Test
    void endsMassStatusRequestsWhenTheirSessionIsDisabled() {
        FloodRun run = new FloodRun(Flood.MASS_STATUS, FLOOD_NS);
        run.runFlood(() -> disableFlooder(run.simulation));

        assertUsualLatency(run);
        assertThat(run.firm.getLogoutText()).contains("disabled");
        long ownReportCount = run.simulation.cluster.matchers.getFirst().getCounter("reports")
                - run.simulation.report.getCount("brokers REPORTS");
        assertThat(ownReportCount).isLessThan(FloodRun.REPORTS_PER_SECOND * FLOOD_NS / 2 / SECOND_NS);
    }

    @ParameterizedTest
    @CsvSource({"SWEEP, FILL, 2", "SELF_TRADE_SWEEP, CANCELED, 1"})
    void delaysOthersOnlyForTheReportsOfOneSweep(Flood flood, Answer expectedAnswer, int reportsPerMaker) {
        FloodRun run = new FloodRun(flood, FLOOD_NS);
        run.runFlood(() -> {});

        assertNoReject(run.simulation);
        long reportCount = (long) reportsPerMaker * FloodRun.BOOK_DEPTH;
        assertThat(run.firm.getAnswerCount(expectedAnswer)).isBetween(reportCount, reportCount + 1);
        assertThat(run.floodedLatency.maxUs())
                .isLessThan(reportCount * 1_000_000 / FloodRun.REPORTS_PER_SECOND + 2 * run.usualLatency.maxUs());
    }

    @Test
    void answersASessionThatIgnoresItsRateLimitWithinItsShare() {
        FloodRun run = runUndisturbed(Flood.THROTTLED_ORDERS, 2500 * MILLISECOND_NS);

        assertThat(run.firm.getAnswerCount(Answer.LOGOUT)).isZero();
        assertThat(run.firm.getAnswerCount(Answer.REFUSAL))
                .isBetween(100_000L, FloodRun.REPORTS_PER_SECOND * 2500L / 1000 * 3 / 4);
    }

    @Test
    void refusesOnlyTheHeaviestSessionWhenTheGatewaysHeapIsNearlyFull() {
        FloodRun run = new FloodRun(Flood.NEW_ORDERS, FLOOD_NS);
        GatewayMember gateway = run.simulation.cluster.gateways.getFirst();
        gateway.node.setMaxHeapBytes(4 << 20);
        run.runFlood(() -> assertThat(gateway.getGauge("gateway_open_orders"))
                .isLessThan(gateway.getGauge("gateway_open_order_budget")));

        assertUsualLatency(run);
        assertThat(run.firm.getAnswerCount(Answer.ACCEPTED)).isLessThan(gateway.getGauge("gateway_open_order_budget"));
        assertThat(run.firm.getAnswerCount(Answer.REFUSAL)).isPositive();
    }

    @Test
    void refusesNothingWhenTheLeaderFailsDuringAFlood() {
        FloodRun run = new FloodRun(Flood.NEW_ORDERS, 2 * FLOOD_NS);
        run.runFlood(() -> Scenarios.forceSlowElection(run.simulation));

        assertNoReject(run.simulation);
        for (Answer answer : List.of(Answer.REFUSAL, Answer.BUSINESS_REJECT, Answer.PENDING_NOTICE, Answer.LOGOUT)) {
            assertThat(run.firm.getAnswerCount(answer)).as("%s", answer).isZero();
        }
    }

    @Test
    void carriesHalfOfThePeakFlowOnOneSession() {
        Simulation simulation = FloodRun.createPeakSimulation(0.3, Duration.ofMillis(300));
        simulation.runWithFaults(() -> {});

        assertNoReject(simulation);
        List<SessionHistory> sessions = simulation.getRecording().listSessionsByActivity();
        LatencyWindow window = LatencyWindow.ofTimedPhase(simulation.getRecording());
        LatencySummary own = window.summarizeLatency(sessions.subList(0, 1));
        LatencySummary all = window.summarizeLatency(sessions);
        Simulation usual = FloodRun.createPeakSimulation(0, Duration.ofMillis(100));
        usual.runWithFaults(() -> {});
        LatencySummary usualLatency = LatencyWindow.ofTimedPhase(usual.getRecording())
                .summarizeLatency(usual.getRecording().sessions());
        assertThat(own.count()).isGreaterThan(all.count() / 2);
        assertThat(own.p99Us()).isLessThan(2 * usualLatency.p99Us());
        assertThat(all.p99Us()).isLessThan(2 * usualLatency.p99Us());
    }

    private static FloodRun runUndisturbed(Flood flood, long floodNs) {
        FloodRun run = new FloodRun(flood, floodNs);
        run.runFlood(() -> {});
        assertUsualLatency(run);
        return run;
    }

    static void assertUsualLatency(FloodRun run) {
        assertNoReject(run.simulation);
        assertThat(run.floodedLatency.p99Us()).isBetween(1L, 2 * run.usualLatency.p99Us());
    }

    /** A lost session is a failure of the run. */
    static void assertNoReject(Simulation simulation) {
        assertThat(simulation.report.getFailures()).isEmpty();
        for (String counter : List.of("BUSINESS_REJECTS", "ORDER_REJECTS", "PENDING_NOTICES")) {
            assertThat(simulation.report.getCount("brokers " + counter))
                    .as(counter)
                    .isZero();
        }
    }

    private static void disableFlooder(Simulation simulation) {
        SessionDefinition session = simulation.plan.config().sessions().getFirst();
        UnsafeBuffer command = new UnsafeBuffer(new byte[SessionDefinition.MAX_ENCODED_LENGTH]);
        int length = session.withAccess(false, session.passwordHash()).encodeCommand(command, 0);
        SimulatedOperator.commitCommand(
                simulation.simulator,
                simulation.cluster.findLeader().orElseThrow(),
                new UnsafeBuffer(command, 0, length));
    }
}
