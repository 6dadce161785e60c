package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.testsupport.KnownIssue;
import org.junit.jupiter.api.Test;

/** A mass status is committed behind reports that a slow link delays, and then the majority is lost. */
class MassStatusTimeoutScenarioTest extends RestingOrderScenario {
    @Test
    void respondsToCommittedMassStatusInTime() {
        startVenue(ClusterVersion.LATEST);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(matcher.node, primary, LinkConditions.IDEAL.withBitsPerSecond(500_000)));
        for (int index = 0; index < 2000; index++) {
            broker.sendMessage("D", "11=N" + index + TERMS);
        }
        broker.sendMessage("AF", "584=M|585=7");
        broker.sendMessage("D", "11=LAST" + TERMS);
        simulator.runFor(1500 * MILLISECOND_NS);

        startOutage();

        assertLastMessage("11=LAST", "150=A");
        int responseCount = broker.listMessages("584=M").size()
                + broker.listMessages("372=AF").size();
        endOutage();
        cluster.waitUntil(
                "the mass status is answered",
                () -> !broker.listMessages("584=M").isEmpty());
        KnownIssue.expectFailure(
                "responses in time",
                () -> assertThat(responseCount).as("responses in time").isPositive());
    }
}
