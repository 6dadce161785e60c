package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.simulation.Simulator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In an outage, a cancel names a replace that was refused on an earlier connection. */
class RefusedClOrdIdScenarioTest {
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    /** With 300 orders, the ring of refused ClOrdIDs wraps, and its listing spans pages. */
    @ParameterizedTest
    @CsvSource({"1, 0", "300, 46", "300, 254", "300, 299"})
    void repeatsQuantitiesOfTheOrderInThePendingNotice(int orderCount, int cancelledIndex) {
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        for (int index = 0; index < orderCount; index++) {
            broker.sendMessage("D", "11=X%d|55=SYM0|54=1|38=%d|40=2|44=5".formatted(index, 10 + index));
            broker.sendMessage("G", "11=Y%d|41=X%d|55=SYM0|54=2|38=7|40=2|44=5".formatted(index, index));
        }
        cluster.waitUntil("the rejects", () -> broker.listMessages("35=9").size() == orderCount);
        broker.logOn(false);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
        cluster.matchers.forEach(matcher -> matcher.node.kill());

        broker.sendMessage("F", "11=C|41=Y" + cancelledIndex + "|55=SYM0|54=1|38=7");
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("150=6"))
                .singleElement()
                .asString()
                .contains("|151=" + (10 + cancelledIndex) + "|")
                .doesNotContain("|37=NONE|");
    }
}
