package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mass status is committed, and its first report waits behind other reports or for its turn. */
class MassStatusTimeoutScenarioTest extends RestingOrderScenario {
    private static final int QUEUED_REQUEST_COUNT = 1000;

    @Test
    void respondsToCommittedMassStatusInTime() {
        sendMassStatusBehindBacklog();
        simulator.runFor(1500 * MILLISECOND_NS);

        startOutage();

        assertLastMessage("11=LAST", "150=A");
        int responseCount = broker.listMessages("584=M").size()
                + broker.listMessages("372=AF").size();
        endOutage();
        cluster.waitUntil(
                "the mass status is answered",
                () -> !broker.listMessages("584=M").isEmpty());
        assertThat(responseCount).as("responses in time").isPositive();
    }

    @Test
    void respondsInTimeBehindABacklogWithoutAnOutage() {
        sendMassStatusBehindBacklog();

        simulator.runFor(1900 * MILLISECOND_NS);

        assertLastMessage("372=AF", "380=4|379=M");
    }

    /** A later request's answer takes the mass status requests out of the gateway's queue before their deadline. */
    @ParameterizedTest
    @CsvSource({"true, 100", "false, 100", "true, 1500", "false, 1500"})
    void respondsToRequestsThatWaitForTheirTurnWhenAnOutageBegins(boolean hasLaterRequest, long outageDelayMs) {
        sendQueuedRequests(hasLaterRequest);
        simulator.runFor(outageDelayMs * MILLISECOND_NS);
        assertThat(broker.listMessages("35=j")).isEmpty();

        startOutage();
        simulator.runFor(600 * MILLISECOND_NS);

        int answerCount = broker.listMessages("912=Y").size();
        assertThat(broker.listMessages("372=AF")).isNotEmpty().hasSize(QUEUED_REQUEST_COUNT - answerCount);
    }

    @Test
    void refusesNoRequestThatWaitsForItsTurnAcrossALeaderFailure() {
        sendQueuedRequests(/* hasLaterRequest= */ true);
        simulator.runFor(1500 * MILLISECOND_NS);
        assertThat(broker.listMessages("912=Y")).hasSizeLessThan(QUEUED_REQUEST_COUNT);

        cluster.findLeader().orElseThrow().node.powerOff();
        simulator.runFor(10_000 * MILLISECOND_NS);

        assertThat(broker.listMessages("912=Y")).hasSize(QUEUED_REQUEST_COUNT);
        assertThat(broker.listMessages("35=j")).isEmpty();
    }

    @Test
    void takesNoAnswerFromBeforeAResetForThatOfALaterRequest() {
        sendQueuedRequests(/* hasLaterRequest= */ true);
        SimulatedOperator.setDraining(simulator, cluster.gateways.getFirst(), /* isDraining= */ true, 90);
        cluster.waitUntil("the Logout", () -> !broker.listMessages("35=5").isEmpty());
        broker.disconnect();
        logOn(/* isAtBackup= */ true, /* isReset= */ true);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(
                        cluster.gateways.getLast().node,
                        matcher.node,
                        LinkConditions.IDEAL.withDelayNs(200 * MILLISECOND_NS)));

        broker.sendMessage("F", "11=C|41=X" + BUY);
        simulator.runFor(100 * MILLISECOND_NS);
        startOutage();
        simulator.runFor(800 * MILLISECOND_NS);

        assertThat(broker.listMessages("11=C")).singleElement().asString().contains("|150=6|");
    }

    /** Each request takes a pass over 20,000 orders, and selects none. */
    private void sendQueuedRequests(boolean hasLaterRequest) {
        startVenue(ClusterVersion.LATEST);
        for (int batch = 0; batch < 40; batch++) {
            String prefix = "D|11=N" + batch + "-";
            LimitedVenue.sendRequests(broker, 500, index -> prefix + index + TERMS);
            simulator.runFor(50 * MILLISECOND_NS);
        }
        broker.takeMessages();
        LimitedVenue.sendRequests(broker, QUEUED_REQUEST_COUNT, index -> "AF|584=M" + index + "|585=7|54=2");
        if (hasLaterRequest) {
            broker.sendMessage("D", "11=LAST" + TERMS);
        }
    }

    private void sendMassStatusBehindBacklog() {
        startVenue(ClusterVersion.LATEST);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(matcher.node, primary, LinkConditions.IDEAL.withBitsPerSecond(500_000)));
        for (int index = 0; index < 2000; index++) {
            broker.sendMessage("D", "11=N" + index + TERMS);
        }
        broker.sendMessage("AF", "584=M|585=7");
        broker.sendMessage("D", "11=LAST" + TERMS);
    }
}
