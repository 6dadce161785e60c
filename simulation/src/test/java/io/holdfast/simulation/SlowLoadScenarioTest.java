package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway needs more than 3 s to load a session's open orders. */
class SlowLoadScenarioTest extends RestingOrderScenario {
    private static final int ORDER_COUNT = 40_000;

    @BeforeEach
    void openOrders() {
        startVenue(ClusterVersion.LATEST);
        for (int index = 1; index <= ORDER_COUNT; index++) {
            broker.sendMessage("D", "11=O" + index + TERMS);
        }
        simulator.runFor(3 * SECOND_NS);
        cluster.matchers.forEach(matcher -> simulator
                .getNetwork()
                .setLinkConditions(matcher.node, primary, LinkConditions.IDEAL.withDelayNs(40 * MILLISECOND_NS)));
    }

    @Test
    void sendsANoticeForTheLastOrderRightAfterTheLogonReply() {
        logOn(false, false);
        cutOffPrimary();

        assertNotices("14=0|151=200", "O" + ORDER_COUNT);
    }

    @Test
    void answersTheSecondLogonOfABrokerWithAShortTimeout() {
        broker.tryLogOn(false, broker.getNextSeqNum(), "141=N");
        simulator.runFor(3 * SECOND_NS);
        assertThat(broker.listMessages("35=A")).isEmpty();

        broker.tryLogOn(false, broker.getNextSeqNum(), "141=N");
        simulator.runFor(3 * SECOND_NS);

        assertThat(broker.listMessages("35=A")).hasSize(1);
    }
}
