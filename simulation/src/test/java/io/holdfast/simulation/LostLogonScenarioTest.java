package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

/** A forced recovery loses the Logon of a connection whose held cancel survives as a copy. */
class LostLogonScenarioTest extends RestingOrderScenario {
    @Test
    void appliesTheSurvivingCopyOnce() {
        startVenue(ClusterVersion.LATEST);
        MatcherMember survivor = cluster.matchers.getFirst();
        survivor.node.kill();
        simulator.runFor(SECOND_NS);
        logOn(false, false);
        cluster.matchers.subList(1, 3).forEach(LostLogonScenarioTest::loseDisk);
        survivor.node.start();
        simulator.runFor(SECOND_NS);
        assertNotices(OPEN_STATE, "X");
        broker.disconnect();
        cluster.gateways.forEach(LostLogonScenarioTest::loseDisk);

        cluster.forgetAppliedEntries();
        cluster.allowForcedRecovery(_ -> {});
        endOutage();
        logOn(false, true);

        assertResponse("H", "11=X" + BUY, "150=I|39=4");
        assertThat(broker.listMessages("11=CANCEL-X"))
                .singleElement()
                .asString()
                .contains("|150=4|");
    }

    private static void loseDisk(ClusterMember member) {
        member.node.powerOff();
        member.node.getDisk().wipe();
    }
}
