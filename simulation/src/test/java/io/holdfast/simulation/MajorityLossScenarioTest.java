package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MajorityLossScenarioTest {
    private static final long MINUTE_NS = 60 * SECOND_NS;
    private static final int SESSION_COUNT = 8;

    /** The checker holds each request to a truthful response within 2 s, and to exactly one outcome. */
    @Test
    void answersEveryRequestForTenMinutesInBoundedMemory() {
        Simulation simulation =
                Scenarios.createSimulation(4, new Scenarios.Scale(3, 1, SESSION_COUNT, 200, Duration.ofSeconds(610)));
        GatewayMember gateway = simulation.cluster.gateways.getFirst();

        simulation.runWithFaults(() -> {
            simulation.simulator.runFor(3 * SECOND_NS);
            simulation.cluster.matchers.subList(0, 2).forEach(matcher -> matcher.node.powerOff());
            simulation.simulator.runFor(2 * MINUTE_NS);
            long earlyHeapBytes = HeapSize.measureArrayBytes(gateway.getGateway());
            long earlyRecordBytes = gateway.getGauge("gateway_uncommitted_record_bytes");
            simulation.simulator.runFor(8 * MINUTE_NS);

            assertThat(gateway.getGauge("gateway_uncommitted_record_bytes") - earlyRecordBytes)
                    .isGreaterThan(5_000_000);
            assertThat(HeapSize.measureArrayBytes(gateway.getGateway()) - earlyHeapBytes)
                    .isLessThan(100_000);
        });

        RunReport report = simulation.report;
        assertThat(report.getFailures()).isEmpty();
        assertThat(report.getCount("brokers LOGONS")).isEqualTo(SESSION_COUNT);
        assertThat(report.getCount("brokers PENDING_NOTICES")).isGreaterThan(1000);
        assertThat(report.getCount("brokers BUSINESS_REJECTS")).isGreaterThan(50_000);
        assertThat(gateway.getGauge("gateway_uncommitted_record_bytes")).isLessThan(1000);
    }
}
