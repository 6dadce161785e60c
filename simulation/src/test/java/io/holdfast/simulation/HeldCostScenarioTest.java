package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five matchers that cannot reach each other, and two gateways, have a copy of each held cancel. */
class HeldCostScenarioTest {
    private static final int CANCEL_COUNT = 12_000;

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(5, 3, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logsEachCancelOnce(boolean isGatewayLost) {
        holdCancels();
        if (isGatewayLost) {
            cluster.gateways.getFirst().node.kill();
            broker.disconnect();
        }

        simulator.getNetwork().healAll();
        cluster.waitUntil(
                "all cancels are applied",
                () -> cluster.findLeader()
                        .filter(leader -> leader.getCounter("order_requests") == CANCEL_COUNT)
                        .isPresent());
        simulator.runFor(SECOND_NS);

        assertThat(countLoggedCancels()).isEqualTo(CANCEL_COUNT);
    }

    private void holdCancels() {
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        simulator.runFor(SECOND_NS);
        for (MatcherMember first : cluster.matchers) {
            cluster.matchers.forEach(second -> simulator.getNetwork().partition(first.node, second.node));
        }
        simulator.runFor(2 * SECOND_NS);
        for (int index = 0; index < CANCEL_COUNT; index++) {
            broker.sendMessage("F", "11=CANCEL-" + index + "|41=X|55=SYM0|54=1");
            simulator.runFor(MILLISECOND_NS / 3);
        }
        simulator.runFor(2 * SECOND_NS);
        assertThat(broker.listMessages("150=6")).hasSize(CANCEL_COUNT);
    }

    private long countLoggedCancels() {
        SimulatedDisk disk = cluster.findLeader().orElseThrow().node.getDisk();
        StringBuilder content = new StringBuilder();
        for (String path : disk.listAllFiles()) {
            if (path.endsWith(".log")) {
                try (DiskFile file = disk.openFile(path)) {
                    ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize());
                    file.read(bytes, 0);
                    content.append(new String(bytes.array(), StandardCharsets.ISO_8859_1));
                }
            }
        }
        UnsafeBuffer header = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + HeldRequestEncoder.BLOCK_LENGTH]);
        new HeldRequestEncoder().wrapAndApplyHeader(header, 0, new MessageHeaderEncoder());
        String heldRequestStart =
                new String(header.byteArray(), 0, Messages.HEADER_LENGTH, StandardCharsets.ISO_8859_1);
        return Pattern.compile(heldRequestStart, Pattern.LITERAL)
                .matcher(content)
                .results()
                .count();
    }
}
