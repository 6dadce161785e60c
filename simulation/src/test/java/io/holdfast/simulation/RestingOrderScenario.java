package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;

/** Three matchers, two gateways and a scripted broker, whose GTC order X rests with 30 of 200 filled. */
abstract class RestingOrderScenario {
    static final String BUY = "|55=SYM0|54=1";
    static final String TERMS = BUY + "|38=200|40=2|44=5|59=1";
    static final String OPEN_STATE = "37=1|14=30|151=170";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, ClusterPlan.WITHOUT_ISOLATION)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    final Simulator simulator = new Simulator(1, plan.machines());
    final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    final SimulatedNode primary = cluster.gateways.getFirst().node;
    final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    final void startVenue(int clusterVersion) {
        cluster.members.forEach(member -> member.setMaxClusterVersion(clusterVersion));
        endOutage();
        logOn(false, true);
        assertResponse("D", "11=X" + TERMS, "150=0|37=1");
        assertResponse("D", "11=SELL|55=SYM0|54=2|38=30|40=2|44=5", "150=F|39=2");
    }

    final void logOn(boolean isAtBackup, boolean isReset) {
        if (isAtBackup) {
            broker.logOnAtBackup(isReset);
        } else {
            broker.logOn(isReset);
        }
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    /** Ends an outage of the matchers, while the primary stays down with its journal. */
    final void moveToBackup(boolean isReset) {
        broker.disconnect();
        primary.powerOff();
        cluster.matchers.forEach(matcher -> matcher.node.start());
        simulator.runFor(20 * SECOND_NS);
        logOn(true, isReset);
    }

    final void closeDay() {
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);
    }

    final void startOutage() {
        cluster.matchers.forEach(matcher -> matcher.node.kill());
        simulator.runFor(SECOND_NS);
    }

    /** The primary keeps its broker, and the other nodes keep serving. */
    final void cutOffPrimary() {
        cluster.members.forEach(member -> simulator.getNetwork().partition(member.node, primary));
        simulator.runFor(SECOND_NS);
    }

    final void endOutage() {
        cluster.repairAll();
        cluster.waitUntilLive();
    }

    final void refuseReplace(String clOrdId, String origClOrdId) {
        broker.sendMessage("G", "11=" + clOrdId + "|41=" + origClOrdId + TERMS);
        simulator.runFor(2 * SECOND_NS);
        assertLastMessage("35=j", "380=4|379=" + clOrdId);
    }

    final void assertNotices(String expectedFields, String... origClOrdIds) {
        for (String origClOrdId : origClOrdIds) {
            assertResponse("F", "11=CANCEL-%s|41=%<s".formatted(origClOrdId) + BUY, "150=6|" + expectedFields);
        }
    }

    /** Cancels each ClOrdID, whose order depends on a close that the gateway may have missed. */
    final void assertNoNotices(String... origClOrdIds) {
        for (String origClOrdId : origClOrdIds) {
            broker.sendMessage("F", "11=CANCEL-%s|41=%<s".formatted(origClOrdId) + BUY);
            simulator.runFor(2 * SECOND_NS);
            assertThat(broker.listMessages("11=CANCEL-" + origClOrdId)).isEmpty();
        }
    }

    /** {@code fields} starts with the ClOrdID. */
    final void assertResponse(String msgType, String fields, String expectedFields) {
        broker.sendMessage(msgType, fields);
        simulator.runFor(2 * SECOND_NS);
        assertLastMessage(fields.substring(0, fields.indexOf('|')), expectedFields);
    }

    final void assertLastMessage(String selectedField, String expectedFields) {
        assertThat(broker.listMessages(selectedField).getLast().split("\\|", -1))
                .contains(expectedFields.split("\\|", -1));
    }

    final void addFinishedOrders(int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            broker.sendMessage("D", "11=IOC" + index + TERMS.replace("59=1", "59=3"));
        }
        simulator.runFor(2 * SECOND_NS);
    }
}
