package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** The response timeout of an outage, under the faults of a gateway for which the checker of the seeds suspends it. */
class ResponseTimeoutScenarioTest {
    private static final String DESCRIPTION = "responses within 2 s";

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void respondsInTimeWithADiskLatencyOf100Ms() {
        venue.primary.getDisk().setExtraLatencyNs(100 * MILLISECOND_NS);

        assertRespondsInTime();
    }

    @Test
    void respondsInTimeWithADiskLatencyOf1000Ms() {
        venue.primary.getDisk().setExtraLatencyNs(1000 * MILLISECOND_NS);

        KnownIssue.expectFailure(DESCRIPTION, this::assertRespondsInTime);
    }

    @Test
    void respondsInTimeWhileTheDiskHangs() {
        venue.primary.getDisk().getFaults().hangOperations("");

        KnownIssue.expectFailure(DESCRIPTION, this::assertRespondsInTime);
    }

    @Test
    void respondsInTimeAfterAPauseOf1500Ms() {
        venue.primary.pause();
        venue.simulator.schedule(1500 * MILLISECOND_NS, venue.primary::resume);

        KnownIssue.expectFailure(DESCRIPTION, this::assertRespondsInTime);
    }

    private void assertRespondsInTime() {
        venue.pauseMatchers();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(2000);
        int responseCount = venue.broker.listMessages("11=C").size();

        venue.endFaults();

        assertThat(venue.waitForMessage("150=4")).contains("|11=C|");
        assertThat(responseCount).as(DESCRIPTION).isOne();
    }
}
