package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that reaches the matchers late must not contradict what its broker was told meanwhile. */
class LateRequestScenarioTest extends RestingOrderScenario {
    @BeforeEach
    void startVenue() {
        startVenue(ClusterVersion.LATEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2500})
    void holdsNoCancelThatIsReadAfterItsBrokerHasLeft(int laterOrderCount) {
        cutOffPrimary();
        primary.pause();
        broker.sendMessage("F", "11=C|41=X" + BUY);
        for (int index = 0; index < laterOrderCount; index++) {
            broker.sendMessage("D", "11=O" + index + TERMS);
        }
        broker.closeConnection();
        simulator.runFor(12 * SECOND_NS);
        logOn(true, true);

        primary.resume();
        simulator.runFor(SECOND_NS);
        endOutage();

        assertResponse("H", "11=X" + BUY, "150=I|" + OPEN_STATE);
    }

    @Test
    void sparesAnOrderWhoseReplaceHasOvertakenAMassCancel() {
        for (int index = 0; index < 600; index++) {
            broker.sendMessage("D", "11=O" + index + TERMS);
        }
        assertResponse("D", "11=OFFER|55=SYM0|54=2|38=30|40=2|44=9", "150=0");
        cutOffPrimary();
        assertResponse("q", "11=ALL|530=1" + BUY, "150=6");
        logOn(true, true);
        assertResponse("G", "11=Y|41=X" + TERMS, "150=5");
        assertResponse("D", "11=LATER" + TERMS, "150=0");

        endOutage();

        assertResponse("H", "11=Y" + BUY, "150=I|" + OPEN_STATE);
        assertThat(broker.listMessages("150=4")).hasSize(600).allMatch(report -> report.matches(".*\\|11=O\\d+\\|.*"));
    }

    @Test
    void usesUpTheClOrdIdOfACancelThatIsHeldAfterAMissedClose() {
        cutOffPrimary();
        closeDay();
        assertResponse("F", "11=C|41=X" + BUY, "150=6");
        logOn(true, true);
        endOutage();
        simulator.runFor(SECOND_NS);
        assertLastMessage("11=C", "150=4");

        assertResponse("D", "11=C" + TERMS, "150=8|103=6");
    }

    @Test
    void saysThatATransmittedUnsubscriptionMayStillTakeEffect() {
        cluster.matchers.forEach(matcher -> simulator.getNetwork().blockDirection(matcher.node, primary));
        broker.sendMessage("e", "324=SEEN|55=SYM0|263=2");
        simulator.runFor(2 * SECOND_NS);
        broker.sendMessage("e", "324=UNSEEN|55=SYM0|263=2");
        simulator.runFor(2 * SECOND_NS);

        assertLastMessage("379=SEEN", "380=0|58=Matching engine unavailable; the request may still take effect");
        assertLastMessage("379=UNSEEN", "380=4");
    }
}
