package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A drop copy requests the status of its firm's open order X. S0 belongs to another firm, and S5 is a venue-wide drop copy. */
class DropCopyStatusScenarioTest {
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(
                            List.of(
                                    ClusterPlan.createSession(1),
                                    createDropCopy(3),
                                    ClusterPlan.createSession(7),
                                    ClusterPlan.createSession(0),
                                    createDropCopy(5)),
                            ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));
    private ScriptedBroker dropCopy = new ScriptedBroker(simulator, plan.createBroker(1));

    @BeforeEach
    void startVenue() {
        cluster.repairAll();
        cluster.waitUntilLive();
        dropCopy.logOn(true);
        waitForMessage("35=A");
        broker.logOn(true);
        cluster.waitUntil("the Logon reply", () -> !broker.listMessages("35=A").isEmpty());
        broker.sendMessage("D", "50=TRADER|11=X|55=SYM0|54=1|38=1|40=2|44=5");
        waitForMessage("11=X");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "|37=1"})
    void answersAStatusRequestOnceAndResendsTheAnswer(String orderIdField) {
        String answer = exchangeRequest("H", "50=DESK|11=X|790=Q|55=SYM0|54=1" + orderIdField);
        String seqNum = SessionVenue.getField(answer, 34);

        assertThat(List.of(answer, exchangeRequest("2", "7=" + seqNum + "|16=" + seqNum)))
                .allSatisfy(message -> assertThat(message)
                        .contains("|150=I|", "|37=1|", "|39=0|", "|151=1|", "|790=Q|", "|115=S1|", "|57=DESK|"));
        assertThat(broker.listMessages("150=I")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "11=X|37=2|54=1, 115=S7|37=2|39=0",
        "11=X|54=1, 35=j|372=H|379=X|380=0",
        "11=X|37=99|54=1, 35=j",
        "11=UNUSED|37=1|54=1, 35=j",
        "11=UNUSED|54=1, 39=8|103=5",
        "11=Y|54=2, 115=S7|37=4",
        "11=OTHER|37=5|54=1, 37=NONE|103=5"
    })
    void identifiesTheOrderAmongTheSessionsOfItsFirm(String requestFields, String expectedFields) {
        ScriptedBroker sibling = logOn(2);
        enterOrder(sibling, "11=X|54=1|44=5");
        enterOrder(broker, "11=Y|54=1|44=5");
        enterOrder(sibling, "11=Y|54=2|44=6");
        enterOrder(logOn(3), "11=OTHER|54=1|44=5");

        String answer = exchangeRequest("H", requestFields + "|55=SYM0");

        assertThat(answer.split("\\|", -1)).contains(expectedFields.split("\\|", -1));
        cluster.compareReplicas();
    }

    @Test
    void answersAVenueWideDropCopyWithAnOrderOfAnotherFirmAndAnEarlierDay() {
        enterOrder(logOn(3), "11=OTHER|54=1|44=5|59=1");
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow(), () -> {});
        dropCopy = logOn(4);

        assertThat(exchangeRequest("H", "11=OTHER|37=2|55=SYM0|54=1")).contains("|115=S0|", "|39=0|");
    }

    @Test
    void reversesTheRoutingFieldsOfAMassStatusRequest() {
        assertThat(exchangeRequest("AF", "50=DESK|115=CLIENT|584=M|585=7"))
                .contains("|11=X|", "|39=0|", "|57=DESK|", "|128=CLIENT|", "|115=S1|");
    }

    @ParameterizedTest
    @CsvSource({"AF, 584=M|585=7", "H, 11=X|55=SYM0|54=1"})
    void omitsTheRoutingFieldsOfTheOrder(String msgType, String fields) {
        assertThat(exchangeRequest(msgType, fields)).contains("|39=0|").doesNotContain("|57=");
    }

    private static SessionDefinition createDropCopy(int index) {
        return ClusterPlan.createSession(
                index,
                FixVersion.FIX_4_4,
                /* dropCopy= */ true,
                false,
                false,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE);
    }

    private ScriptedBroker logOn(int planIndex) {
        ScriptedBroker session = new ScriptedBroker(simulator, plan.createBroker(planIndex));
        session.logOn(/* isReset= */ true);
        simulator.runFor(Durations.SECOND_NS);
        return session;
    }

    private void enterOrder(ScriptedBroker session, String fields) {
        session.takeMessages();
        session.sendMessage("D", fields + "|55=SYM0|38=1|40=2");
        cluster.waitUntil(
                "the acknowledgement", () -> !session.listMessages("150=0").isEmpty());
    }

    /** Waits beyond the response deadline, after which the gateway would reject a request that it takes for unanswered. */
    private String exchangeRequest(String msgType, String fields) {
        simulator.runFor(Durations.SECOND_NS);
        dropCopy.takeMessages();
        dropCopy.sendMessage(msgType, fields);
        simulator.runFor(3 * Durations.SECOND_NS);
        List<String> responses = dropCopy.takeMessages();
        assertThat(responses).hasSize(1);
        return responses.getFirst();
    }

    private String waitForMessage(String field) {
        cluster.waitUntil(
                "a message with " + field, () -> !dropCopy.listMessages(field).isEmpty());
        return dropCopy.listMessages(field).getFirst();
    }
}
