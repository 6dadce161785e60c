package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.WorkLimits;
import org.junit.jupiter.api.Test;

/** The matchers' disks make each commit slow, as an overload does. All times are simulated. */
class SweepRateScenarioTest {
    private static final int COMMIT_MS = 60;
    private static final int STEP_COUNT = 24;

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void reportsAMassCancelInSeveralStepsForEachCommit() {
        int orderCount = STEP_COUNT * WorkLimits.PRODUCTION.quantum();
        for (int index = 1; index < orderCount; index++) {
            venue.broker.sendMessage("D", "11=A" + index + "|55=SYM0|54=1|38=1|40=2|44=5");
        }
        venue.runForMs(1000);
        venue.cluster.matchers.forEach(matcher -> matcher.node.getDisk().setExtraLatencyNs(COMMIT_MS * MILLISECOND_NS));
        venue.runForMs(1000);

        venue.broker.sendMessage("q", "11=ALL|530=7");
        venue.runForMs(STEP_COUNT * COMMIT_MS * 3 / 4);

        assertThat(venue.broker.listMessages("150=4").size()).isEqualTo(orderCount);
    }
}
