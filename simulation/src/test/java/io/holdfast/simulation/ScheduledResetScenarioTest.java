package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.platform.simulation.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The day closes under load, half of the sessions have a scheduled reset, and the leader fails around that time. */
class ScheduledResetScenarioTest {
    private static final long CLOSE_NS = SECOND_NS;
    private static final int SESSION_COUNT = 6;
    private static final int RESET_SESSION_COUNT = SESSION_COUNT / 2;

    /** Covers the close, the Logouts, the expiries, and the Logons that follow about 50 ms later. */
    static IntStream listFailureOffsetsMs() {
        return IntStream.iterate(-10, offsetMs -> offsetMs <= 90, offsetMs -> offsetMs + 2);
    }

    /** A venue that had not reset would refuse the brokers' Logons, which have MsgSeqNum 1 and no 141=Y. */
    @ParameterizedTest
    @MethodSource("listFailureOffsetsMs")
    void resetsOnceAndLosesNoReport(int failureOffsetMs) {
        Simulation simulation = Scenarios.createSimulation(
                failureOffsetMs,
                new Scenarios.Scale(3, 2, SESSION_COUNT, 1000, Duration.ofMillis(1300)),
                createMatcherSettings(),
                index -> ClusterPlan.createSession(index, /* resetAtEndOfDay= */ index < RESET_SESSION_COUNT),
                1000);

        simulation.runWithFaults(() -> {
            simulation.simulator.runFor(CLOSE_NS + failureOffsetMs * MILLISECOND_NS - simulation.simulator.getNowNs());
            simulation.cluster.findLeader().orElseThrow().node.powerOff();
            simulation.simulator.runFor(300 * MILLISECOND_NS);
        });

        RunReport report = simulation.report;
        assertThat(report.getFailures()).isEmpty();
        assertThat(report.getCount("brokers LOGOUTS")).isEqualTo(RESET_SESSION_COUNT);
        assertThat(report.getCount("brokers LOGONS")).isEqualTo(SESSION_COUNT + RESET_SESSION_COUNT);
        assertThat(report.getCount("brokers FAILED_LOGONS")).isZero();
        assertThat(report.getCount("brokers DISCONNECTS")).isZero();
        simulation.getRecording().sessions().forEach(ScheduledResetScenarioTest::assertExpiriesPrecedeLogout);
    }

    private static void assertExpiriesPrecedeLogout(SessionHistory history) {
        Event logout = Scenarios.listEvents(history, event -> event.getType() == EventType.LOGOUT)
                .getFirst();
        assertThat(Scenarios.listEvents(
                        history, event -> event.getExecType() == Codes.EXPIRED && !event.hasFlag(Event.POSS_DUP)))
                .isNotEmpty()
                .allMatch(expiry -> expiry.getIndex() < logout.getIndex());
    }

    private static MatcherSettings createMatcherSettings() {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        Instant closeTime = Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS + CLOSE_NS);
        return new MatcherSettings(
                defaults.sequenceLease(),
                defaults.gatewayLostTimeout(),
                defaults.minFailureTimeout(),
                defaults.snapshotThresholdBytes(),
                new TradingDay(LocalTime.ofInstant(closeTime, ZoneOffset.UTC), ZoneOffset.UTC));
    }
}
