package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that gets a matcher's reports also has its start of the trading day, by which a notice dates a finished order. */
class DayStartScenarioTest {
    private static final long CLOCK_STEP_NS = -42 * SECOND_NS;
    private static final String BUY = "|55=SYM0|54=1";

    private final SessionDefinition cancelOnDisconnectSession = ClusterPlan.createSession(
            1,
            FixVersion.FIX_4_4,
            /* dropCopy= */ false,
            /* cancelOnDisconnect= */ true,
            /* resetAtEndOfDay= */ false,
            SelfTradePolicy.ALLOW,
            SessionLimits.NONE);
    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 2, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(
                            List.of(ClusterPlan.createSession(0), cancelOnDisconnectSession),
                            ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    @BeforeEach
    void enterOrder() {
        cluster.repairAll();
        cluster.waitUntilLive();
        for (ScriptedBroker client : List.of(broker, new ScriptedBroker(simulator, plan.createBroker(1)))) {
            client.logOn(true);
            cluster.waitUntil("the Logon", () -> !client.listMessages("35=A").isEmpty());
        }
        broker.sendMessage("D", "11=X" + BUY + "|38=200|40=2|44=5|59=1");
        simulator.runFor(SECOND_NS);
    }

    @Test
    void describesAnOrderThatEndsAfterAClockStepWhileTheLeaderGrantsNoWindow() {
        restartMatchersWithoutSecondGateway(CLOCK_STEP_NS);

        cancelFirmOrders();
        simulator.runFor(100 * MILLISECOND_NS);

        assertThat(cluster.gateways.getFirst().hasState(NodeState.NO_LEADER)).isTrue();
        assertNoticeInOutage("37=1", "39=4");
    }

    @Test
    void describesNoOrderOfADayThatClosesWhileTheLeaderGrantsNoWindow() {
        cancelFirmOrders();
        restartMatchersWithoutSecondGateway(0);

        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(100 * MILLISECOND_NS);

        assertThat(cluster.gateways.getFirst().hasState(NodeState.NO_LEADER)).isTrue();
        assertNoticeInOutage("37=NONE", "39=6");
    }

    @Test
    void describesAnOrderThatEndsInTheFirstEntryAfterAClockStep() {
        // Without a gateway's input, the operator's command is the first entry with the earlier time.
        cluster.matchers.forEach(matcher -> {
            cluster.gateways.forEach(gateway -> simulator.getNetwork().blockDirection(gateway.node, matcher.node));
            matcher.setClockOffset(CLOCK_STEP_NS);
        });
        simulator.runFor(500 * MILLISECOND_NS);

        cancelFirmOrders();

        assertNoticeInOutage("37=1", "39=4");
    }

    @Test
    void describesNoOrderOfThePreviousDayAfterAClockStepAcrossTheClose() {
        cancelFirmOrders();
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);

        cluster.matchers.forEach(matcher -> matcher.setClockOffset(CLOCK_STEP_NS));
        simulator.runFor(2 * SECOND_NS);

        assertNoticeInOutage("37=NONE", "39=6");
    }

    @Test
    void describesNoOrderOfThePreviousDayWhoseReportArrivesAfterAClockStep() {
        receiveReportAfterCloseAndClockStep();

        assertNoticeInOutage("37=NONE", "39=6");
    }

    @Test
    void describesTheOrderThatHasTakenTheClOrdIdOfAMisdatedOne() {
        receiveReportAfterCloseAndClockStep();
        broker.sendMessage("D", "11=Y" + BUY + "|38=77|40=2|44=5");
        simulator.runFor(SECOND_NS);
        cluster.matchers.forEach(matcher -> matcher.node.pause());
        simulator.runFor(SECOND_NS);
        broker.sendMessage("G", "11=X|41=Y" + BUY + "|38=50|40=2|44=5");
        cluster.waitUntil("the reject", () -> !broker.listMessages("380=4").isEmpty());
        cluster.matchers.forEach(matcher -> matcher.node.resume());
        simulator.runFor(5 * SECOND_NS);

        assertNoticeInOutage("151=77");
    }

    @Test
    void describesNoOrderOfThePreviousDayAfterAClockStepBeforeTheClose() {
        simulator.runFor(-CLOCK_STEP_NS);
        cancelFirmOrders();
        cluster.matchers.forEach(matcher -> matcher.setClockOffset(CLOCK_STEP_NS));
        simulator.runFor(2 * SECOND_NS);

        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);

        assertNoticeInOutage("37=NONE", "39=6");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void describesNoOrderOfThePreviousDayThatAMatcherWithAFastClockHasListed(int matcherIndex) {
        cancelFirmOrders();
        cluster.matchers.get(matcherIndex).setClockOffset(-CLOCK_STEP_NS);
        broker.tryLogOn(SessionVenue.BACKUP, broker.getNextSeqNum(), "141=N");
        simulator.runFor(2 * SECOND_NS);

        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);

        assertNoticeInOutage("37=NONE", "39=6");
    }

    @Test
    void describesAnOrderThatEndsRightAfterACloseThatFollowsAClockStep() {
        simulator.runFor(-CLOCK_STEP_NS);
        broker.sendMessage("D", "11=IOC" + BUY + "|38=200|40=2|44=5|59=3");
        simulator.runFor(SECOND_NS);
        broker.takeMessages();
        cluster.matchers.forEach(matcher -> matcher.setClockOffset(CLOCK_STEP_NS));
        simulator.runFor(2 * SECOND_NS);

        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(2 * MILLISECOND_NS);
        cancelFirmOrders();
        simulator.runFor(SECOND_NS);

        assertNoticeInOutage("37=1", "39=4");
    }

    private void receiveReportAfterCloseAndClockStep() {
        cluster.matchers.forEach(
                matcher -> simulator.getNetwork().blockDirection(matcher.node, cluster.gateways.getFirst().node));
        broker.sendMessage("F", "11=FIRST|41=X" + BUY);
        simulator.runFor(2 * SECOND_NS);
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);
        restartMatchersWithoutSecondGateway(CLOCK_STEP_NS);
        simulator.getNetwork().healAll();
        cluster.waitUntil("the report", () -> !broker.listMessages("150=4").isEmpty());
        simulator.runFor(10 * SECOND_NS);
    }

    /** The leader grants no window until the cancel-on-disconnect of that gateway's session has fired. */
    private void restartMatchersWithoutSecondGateway(long clockOffsetNs) {
        cluster.gateways.getLast().node.powerOff();
        for (MatcherMember matcher : cluster.matchers) {
            matcher.node.kill();
            matcher.setClockOffset(clockOffsetNs);
            matcher.node.start();
        }
        cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
        simulator.runFor(1500 * MILLISECOND_NS);
    }

    /** Returns in the instant in which the broker has the report. */
    private void cancelFirmOrders() {
        CancelFirmOrdersEncoder command = new CancelFirmOrdersEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .firm("F0");
        SimulatedOperator.commitCommand(
                simulator, cluster.findLeader().orElseThrow(), new UnsafeBuffer(command.buffer(), 0, command.limit()));
        assertThat(simulator.runUntil(() -> !broker.listMessages("150=4").isEmpty(), SECOND_NS))
                .isTrue();
    }

    private void assertNoticeInOutage(String... expectedFields) {
        cluster.matchers.forEach(matcher -> matcher.node.powerOff());
        broker.sendMessage("F", "11=C|41=X" + BUY);
        simulator.runFor(2 * SECOND_NS);

        assertThat(broker.listMessages("11=C").getFirst().split("\\|", -1))
                .contains("150=6")
                .contains(expectedFields);
    }
}
