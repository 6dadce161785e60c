package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.OverloadRun.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.OverloadSummary;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An overload of many sessions whose cancels and replaces at first exceed the capacity, so that the gateways gather records. All times are simulated. */
class OverloadOnsetScenarioTest {
    private final OverloadRun run = new OverloadRun(
            Duration.ofSeconds(60),
            DeliveryLimits.DEFAULT,
            /* sessionCount= */ 600,
            index -> index / 3,
            /* hotSessionShare= */ 0,
            /* restingOrderCount= */ 2 * CAPACITY);
    private final List<LatencyWindow> windows = new ArrayList<>();

    /** {@link OverloadRun#runSteps} also requires each first response within 2 s. */
    @Test
    void commitsEveryGatewaysRecordsWhileTheOverloadGoesOn() {
        run.runSteps(() -> {
            windows.add(run.offerLoad(3, 5 * SECOND_NS));
            run.simulation.cluster.findLeader().orElseThrow().node.pause();
            run.offerLoad(3, 5 * SECOND_NS);
            windows.add(run.offerLoad(3, SECOND_NS));
            windows.add(run.offerLoad(0.6, 3 * SECOND_NS));
        });

        OverloadSummary lastSecond = run.summarizeAll(windows.get(1));
        assertThat(lastSecond.getMaxWaitUs()).isBetween(1L, 2_000_000L);
        assertThat(run.summarizeAll(windows.getLast()).getLastRefusalNs())
                .isLessThan(windows.get(1).endNs() + 2 * SECOND_NS);
        OverloadSummary lightFirms = OverloadSummary.of(
                windows.getFirst(), OverloadSummary.selectLightFirms(run.listSessions(), /* firmCount= */ 50));
        KnownIssue.expectFailure(
                "the light firms' longest wait",
                () -> assertThat(lightFirms.getMaxWaitUs())
                        .as("the light firms' longest wait")
                        .isLessThan(2_000_000L));
    }
}
