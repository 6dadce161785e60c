package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Across the end of an outage, a broker of gateway 0 disconnects with an unanswered order every 250 ms. */
class DisconnectSequenceScenarioTest {
    private static final int SESSION_COUNT = 40;
    private static final int REPAIR_INDEX = 8;
    private static final long INTERVAL_NS = 250 * MILLISECOND_NS;
    private static final String TERMS = "|55=SYM0|54=1|38=1|40=2|44=5";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(
                            IntStream.rangeClosed(0, SESSION_COUNT)
                                    .mapToObj(ClusterPlan::createSession)
                                    .toList(),
                            ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));

    @Test
    void resumesTradingAlthoughBrokersKeepDisconnecting() {
        cluster.repairAll();
        cluster.waitUntilLive();
        ScriptedBroker healthy = logOn(SESSION_COUNT, 1);
        List<ScriptedBroker> leavingBrokers = IntStream.range(0, SESSION_COUNT)
                .mapToObj(index -> logOn(index, 0))
                .toList();
        cluster.matchers.forEach(matcher -> matcher.node.pause());

        for (int index = 0; index < SESSION_COUNT; index++) {
            leavingBrokers.get(index).sendMessage("D", "11=LAST" + TERMS);
            simulator.runFor(MILLISECOND_NS);
            leavingBrokers.get(index).closeConnection();
            if (index == REPAIR_INDEX) {
                cluster.repairAll();
            } else if (index == REPAIR_INDEX + 2 * SECOND_NS / INTERVAL_NS) {
                healthy.sendMessage("D", "11=RESUMED" + TERMS);
            }
            simulator.runFor(INTERVAL_NS);
        }

        assertThat(healthy.listMessages("11=RESUMED"))
                .singleElement()
                .asString()
                .contains("|150=0|");
    }

    private ScriptedBroker logOn(int sessionIndex, int gatewayIndex) {
        ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(sessionIndex, gatewayIndex));
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
        return broker;
    }
}
