package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

/** A gateway is cut off and holds a cancel. The broker moves, gets the outcome, and uses the cancel's ClOrdID again. */
class MissedCloseScenarioTest extends RestingOrderScenario {
    @Test
    void refusesClOrdIdOfHeldCancelAfterCloseThatItsGatewayHasSeen() {
        startVenue(ClusterVersion.LATEST);
        closeDay();
        assertResponse("D", "11=Y" + TERMS, "150=0");
        cutOffPrimary();

        reuseClOrdIdOfHeldCancel();

        assertReuseIsRefused();
    }

    @Test
    void refusesClOrdIdOfHeldCancelAfterCloseThatItsGatewayHasMissed() {
        startVenue(ClusterVersion.LATEST);
        cutOffPrimary();
        closeDay();

        reuseClOrdIdOfHeldCancel();

        assertReuseIsRefused();
    }

    private void reuseClOrdIdOfHeldCancel() {
        assertResponse("F", "11=C|41=X" + BUY, "150=6");
        broker.disconnect();
        primary.kill();
        simulator.runFor(20 * SECOND_NS);
        logOn(/* isAtBackup= */ true, /* isReset= */ true);
        endOutage();
        simulator.runFor(2 * SECOND_NS);
        assertLastMessage("11=C", "150=4|37=1");
        broker.sendMessage("D", "11=C" + TERMS);
        simulator.runFor(SECOND_NS);
    }

    private void assertReuseIsRefused() {
        assertThat(broker.listMessages("11=C").getLast())
                .as("the answer to the reuse")
                .contains("|150=8|", "|103=6|");
    }
}
