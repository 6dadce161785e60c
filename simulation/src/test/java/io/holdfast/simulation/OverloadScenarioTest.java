package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** Every node is healthy, and a broker sends a burst of status requests through links that carry a few thousand a second. */
class OverloadScenarioTest {
    private static final String DESCRIPTION = "rejects with 380=4";

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);

    @Test
    void answersABurstThatTakesLessThanASecond() {
        assertAnswersBurst(1000);
    }

    @Test
    void answersABurstThatTakesMoreThanASecond() {
        KnownIssue.expectFailure(DESCRIPTION, () -> assertAnswersBurst(20_000));
    }

    private void assertAnswersBurst(int requestCount) {
        LinkConditions conditions = LinkConditions.IDEAL.withBitsPerSecond(10_000_000);
        venue.simulator.getNetwork().setAllLinkConditions(conditions);
        for (int index = 0; index < requestCount; index++) {
            venue.broker.queueMessage("H", "11=X|55=SYM0|54=1");
        }

        venue.broker.flushOutput();
        venue.runForMs(10_000);

        assertThat(venue.broker.listMessages("150=I")).hasSize(requestCount);
        assertThat(venue.broker.listMessages("380=4").size()).as(DESCRIPTION).isZero();
    }
}
