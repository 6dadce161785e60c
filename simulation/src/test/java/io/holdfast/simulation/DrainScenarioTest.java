package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionLimits;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains and moves sessions that have cancel-on-disconnect, under a load at which requests cross each Logout. */
class DrainScenarioTest {
    private static final int SESSION_COUNT = 6;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void costsOnlyReconnects(boolean killsLeader) {
        Simulation simulation = createSimulation(3, 6000);

        simulation.runWithFaults(() -> {
            for (GatewayMember gateway : simulation.cluster.gateways) {
                simulation.markGatewayFault(gateway.id.toString(), 0);
                SimulatedOperator.setDraining(simulation.simulator, gateway, true, 90);
                simulation.simulator.runFor(2 * MILLISECOND_NS);
                if (killsLeader) {
                    simulation.cluster.findLeader().orElseThrow().node.kill();
                }
                simulation.simulator.runFor(400 * MILLISECOND_NS);
                assertThat(gateway.getGauge("gateway_sessions")).isZero();
                assertThat(simulation.getLoggedOnCount()).isEqualTo(SESSION_COUNT);
                gateway.node.kill();
                simulation.cluster.repairAll();
                simulation.cluster.waitUntilLive();
            }
            assertThat(simulation.cluster.findLeader().orElseThrow().getGauge("absent_sessions"))
                    .isZero();
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(getCount(simulation, Counter.LOGOUTS)).isGreaterThanOrEqualTo(SESSION_COUNT);
        assertThat(getCount(simulation, Counter.BROKER_RESEND_REQUESTS)).isPositive();
        assertThat(List.of(
                        Counter.ORDER_REJECTS,
                        Counter.OTHER_CANCEL_REJECTS,
                        Counter.BUSINESS_REJECTS,
                        Counter.UNSOLICITED_CANCELS,
                        Counter.ABANDONED_REQUESTS,
                        Counter.VENUE_RESEND_REQUESTS,
                        Counter.REPEATED_REPORTS,
                        Counter.DISCONNECTS))
                .allSatisfy(counter -> assertThat(getCount(simulation, counter))
                        .as(counter.name())
                        .isZero());
        for (SessionHistory history : simulation.getRecording().sessions()) {
            assertThat(Scenarios.listEvents(history, event -> event.getType() == EventType.LOGON))
                    .allMatch(logon -> logon.getSeqNum() < simulation.plan.getSequenceLease());
        }
    }

    @Test
    void writesTruePendingNoticesFromPreloadedOrders() {
        Simulation simulation = Scenarios.createSimulation(
                1,
                new Scenarios.Scale(3, 2, SESSION_COUNT, 3000, Duration.ofSeconds(3)),
                MatcherSettings.DEFAULT,
                ClusterPlan::createSession,
                3000);

        simulation.runWithFaults(() -> {
            GatewayMember gateway = simulation.cluster.gateways.getFirst();
            simulation.markGatewayFault(gateway.id.toString(), 0);
            simulation.simulator.runFor(300 * MILLISECOND_NS);
            SimulatedOperator.preloadAllSessions(simulation);
            simulation.simulator.runFor(200 * MILLISECOND_NS);
            SimulatedOperator.setDraining(simulation.simulator, gateway, true, 90);
            simulation.simulator.runFor(200 * MILLISECOND_NS);
            assertThat(simulation.cluster.gateways.getLast().getCounter("gateway_preloaded_logons"))
                    .isEqualTo(SESSION_COUNT / 2);
            simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
            simulation.simulator.runFor(2 * SECOND_NS);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(getCount(simulation, Counter.PENDING_NOTICES)).isGreaterThan(100);
    }

    @Test
    void knowsReplaceThatWasRefusedDuringThePreload() {
        ClusterPlan plan =
                Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                        .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
        Simulator simulator = new Simulator(1, plan.machines());
        SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        broker.sendMessage("D", "11=A|55=SYM0|54=1|38=10|40=2|44=5");
        simulator.runFor(SECOND_NS);
        SimulatedOperator.preloadSession(simulator, cluster.gateways.getLast(), 0);
        simulator.runFor(SECOND_NS);
        cluster.matchers.forEach(matcher -> matcher.node.pause());
        simulator.runFor(SECOND_NS);
        broker.sendMessage("G", "11=B|41=A|55=SYM0|54=1|38=20|40=2|44=5");
        cluster.waitUntil("the refusal", () -> !broker.listMessages("380=4").isEmpty());
        cluster.repairAll();
        cluster.waitUntilLive();

        SimulatedOperator.setDraining(simulator, cluster.gateways.getFirst(), true, 90);
        cluster.waitUntil("the Logout", () -> !broker.listMessages("35=5").isEmpty());
        broker.logOnAtBackup(false);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
        cluster.matchers.forEach(matcher -> matcher.node.pause());
        broker.sendMessage("F", "11=C|41=B|55=SYM0|54=1");
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("150=6"))
                .singleElement()
                .asString()
                .contains("|151=10|")
                .doesNotContain("|37=NONE|");
    }

    @Test
    void cancelsOrdersOfSessionsThatMissTheTimeoutAlsoAfterRestart() {
        Simulation simulation = createSimulation(1, 200);

        simulation.runWithFaults(() -> {
            GatewayMember gateway = simulation.cluster.gateways.getFirst();
            MatcherMember matcher = simulation.cluster.matchers.getFirst();
            simulation.markGatewayFault(gateway.id.toString(), 0);
            SimulatedOperator.setDraining(simulation.simulator, gateway, true, 2);
            simulation.simulator.runFor(300 * MILLISECOND_NS);
            long restingCount = matcher.getGauge("resting_orders");
            assertThat(restingCount).isGreaterThan(200);
            simulation.cluster.matchers.forEach(member -> member.node.kill());
            simulation.cluster.repairAll();
            simulation.simulator.runFor(1500 * MILLISECOND_NS);
            assertThat(matcher.getGauge("resting_orders")).isEqualTo(restingCount);

            simulation.simulator.runFor(SECOND_NS);

            assertThat(matcher.getGauge("resting_orders")).isLessThan(restingCount / 2);
            assertThat(matcher.getGauge("absent_sessions")).isEqualTo(SESSION_COUNT);
            SimulatedOperator.setDraining(simulation.simulator, gateway, false, 0);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }

    private static Simulation createSimulation(int gatewayCount, int rate) {
        return Scenarios.createSimulation(
                1,
                new Scenarios.Scale(3, gatewayCount, SESSION_COUNT, rate, Duration.ofSeconds(4)),
                MatcherSettings.DEFAULT,
                index -> ClusterPlan.createSession(
                        index,
                        FixVersion.FIX_4_4,
                        /* dropCopy= */ false,
                        /* cancelOnDisconnect= */ true,
                        /* resetAtEndOfDay= */ false,
                        SelfTradePolicy.ALLOW,
                        SessionLimits.NONE),
                300);
    }

    private static long getCount(Simulation simulation, Counter counter) {
        return simulation.report.getCount("brokers " + counter);
    }
}
