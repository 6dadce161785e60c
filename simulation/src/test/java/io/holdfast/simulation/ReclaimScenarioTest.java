package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a retention of 1 ms, the second close reclaims a BusinessMessageReject or a report only if it was confirmed. */
class ReclaimScenarioTest {
    private static final MatcherSettings SETTINGS = new MatcherSettings(
            MatcherSettings.DEFAULT.sequenceLease(),
            MatcherSettings.DEFAULT.gatewayLostTimeout(),
            MatcherSettings.DEFAULT.minFailureTimeout(),
            MatcherSettings.DEFAULT.snapshotThresholdBytes(),
            MatcherSettings.DEFAULT.tradingDay(),
            new StorageSettings(Duration.ofMillis(1), /* stopsOnLostReport= */ true, 0, 0));

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 1, SETTINGS, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    /** The reject takes MsgSeqNum 2, and neither a commit nor the journal releases it before the disconnection. */
    @BeforeEach
    void commitUndeliveredReject() {
        cluster.repairAll();
        cluster.waitUntilLive();
        logOn(true);
        cluster.matchers.forEach(matcher -> matcher.node.pause());
        DiskFaults faults = cluster.gateways.getFirst().node.getDisk().getFaults();
        faults.hangOperations("journal");
        broker.sendMessage("H", "11=X|55=SYM0|54=1");
        simulator.runFor(1500 * MILLISECOND_NS);
        assertThat(broker.listMessages("35=j")).isEmpty();
        broker.closeConnection();
        simulator.runFor(100 * MILLISECOND_NS);
        faults.releaseOperations();
        cluster.repairAll();
        cluster.waitUntilLive();
        simulator.runFor(SECOND_NS);
    }

    @Test
    void resendsAnUndeliveredRejectAfterTwoCloses() {
        closeDayTwice();
        logOn(false);

        assertThat(countResentRejects()).isOne();
    }

    @Test
    void keepsTheRejectIfTheNextConnectionEndsBeforeItsResend() {
        logOn(false);
        broker.sendMessage("1", "112=alive");
        simulator.runFor(2 * SECOND_NS);
        broker.disconnect();

        closeDayTwice();
        logOn(false);

        assertThat(countResentRejects()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reclaimsTheRejectOnlyAfterItsConfirmation(boolean isConfirmed) {
        logOn(false);
        assertThat(countResentRejects()).isOne();
        simulator.runFor(31 * SECOND_NS);
        if (isConfirmed) {
            broker.sendMessage(
                    "0",
                    "112=" + SessionVenue.getField(broker.listMessages("35=1").getLast(), 112));
        }
        simulator.runFor(SECOND_NS);

        closeDayTwice();
        logOn(false);

        assertThat(countResentRejects()).isEqualTo(isConfirmed ? 0 : 1);
    }

    @Test
    void resendsAReportThatWasWrittenButNeverReadAfterTwoCloses() {
        logOn(false);
        assertThat(countResentRejects()).isOne();
        simulator.runFor(8 * SECOND_NS);
        simulator.getNetwork().blockDirection(cluster.gateways.getFirst().node, broker.getNode());
        broker.sendMessage("D", "11=A|55=SYM0|54=1|38=1|40=2|44=5|59=1");
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("150=0")).isEmpty();
        broker.closeConnection();
        simulator.runFor(SECOND_NS);
        simulator.getNetwork().healAll();

        closeDayTwice();
        logOn(false);
        broker.sendMessage("2", "7=2|16=0");
        simulator.runFor(SECOND_NS);

        assertThat(broker.listMessages("150=0")).hasSize(1);
    }

    private void logOn(boolean isReset) {
        broker.logOn(isReset);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    private void closeDayTwice() {
        for (int count = 0; count < 2; count++) {
            SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
            simulator.runFor(SECOND_NS);
        }
    }

    private int countResentRejects() {
        broker.sendMessage("2", "7=2|16=0");
        simulator.runFor(SECOND_NS);
        assertThat(broker.listMessages("123=Y")).isNotEmpty();
        return broker.listMessages("35=j").size();
    }
}
