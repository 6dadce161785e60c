package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A drop copy requests the status of its firm's open order X. */
class DropCopyStatusScenarioTest {
    private final SessionDefinition definition = ClusterPlan.createSession(
            3, FixVersion.FIX_4_4, /* dropCopy= */ true, false, false, SelfTradePolicy.ALLOW, SessionLimits.NONE);
    private final ClusterPlan plan = Scenarios.createPlan(ClusterPlan.createConfig(
                    3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
            .withDefinitions(List.of(ClusterPlan.createSession(1), definition), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));
    private final ScriptedBroker dropCopy = new ScriptedBroker(simulator, plan.createBroker(1));

    @BeforeEach
    void enterOrder() {
        cluster.repairAll();
        cluster.waitUntilLive();
        dropCopy.logOn(true);
        waitForMessage("35=A");
        broker.logOn(true);
        cluster.waitUntil("the Logon reply", () -> !broker.listMessages("35=A").isEmpty());
        broker.sendMessage("D", "11=X|55=SYM0|54=1|38=1|40=2|44=5");
        waitForMessage("11=X");
    }

    @Test
    void rejectsAnOrderStatusRequest() {
        String orderId = SessionVenue.getField(waitForMessage("11=X"), 37);
        dropCopy.takeMessages();

        dropCopy.sendMessage("H", "11=X|37=" + orderId + "|55=SYM0|54=1");

        String answer = waitForMessage("56=S3");
        KnownIssue.expectFailure(
                "|103=5|", () -> assertThat(answer).contains("|35=j|", "|45=2|", "|372=H|", "|380=3|"));
    }

    @Test
    void reversesTheRoutingFieldsOfAMassStatusRequest() {
        dropCopy.sendMessage("AF", "50=DESK|584=M|585=7");

        String answer = waitForMessage("584=M");
        assertThat(answer).contains("|11=X|", "|39=0|");
        KnownIssue.expectFailure("|57=DESK|", () -> assertThat(answer).contains("|57=DESK|"));
    }

    private String waitForMessage(String field) {
        cluster.waitUntil(
                "a message with " + field, () -> !dropCopy.listMessages(field).isEmpty());
        return dropCopy.listMessages(field).getFirst();
    }
}
