package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.DefinitionChanges;
import io.holdfast.control.operator.DefinitionChanges.ReferencePriceScope;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Changes of the CSV files, on a cluster whose sessions fill many log entries. */
@Execution(ExecutionMode.SAME_THREAD)
class ApplyConfigTest {
    private static final int SESSION_COUNT = 4000;

    @AutoClose
    private static TestCluster cluster;

    private final ClusterFile file = cluster.getNodes().getClusterFile();
    private final OperatorClient operator = cluster.getNodes().getClient();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(3, 1, SESSION_COUNT, "");
    }

    @Test
    void appliesNoRowUntilEveryConflictOfDryRunHasEnded() {
        BrokerEntry broker = BrokersFile.readBrokers(file.getBrokersPath()).getLast();
        try (FixClient client = new FixClient(TestSession.ofBroker(broker))) {
            client.logOn(cluster.getFixAddress(0));
            client.expectResponse(formatBuy("X", "SYM0199", 1, "10"), "150=0");
            editSessions(row -> row.put("drop_copy", String.valueOf(row.containsValue(broker.senderCompId()))));
            InstrumentsFile.writeInstruments(
                    file.instrumentsPath(),
                    operator.listInstruments().stream()
                            .map(old -> new InstrumentDefinition(
                                    old.symbol(),
                                    old.tickSize() / 2,
                                    1,
                                    old.tickSize() / 2,
                                    old.maxPrice(),
                                    old.maxQuantity(),
                                    true,
                                    PriceBand.NONE))
                            .toList());
            String sessionConflict = "session " + broker.senderCompId() + ": drop_copy cannot become true";
            String instrumentConflict = "instrument SYM0199: tick_size cannot change while it has open orders";

            assertThat(CommandRun.runCommand(cluster, "apply-config", "--dry-run")
                            .assertExitCode(CommandException.REFUSED))
                    .contains("session " + broker.senderCompId() + ": drop_copy default -> true\n")
                    .contains("instrument SYM0000: halted default -> true, tick_size 0.01 -> 0.005\n")
                    .contains("conflict: " + sessionConflict, "conflict: " + instrumentConflict);
            assertThat(CommandRun.runCommand(cluster, "apply-config").assertExitCode(CommandException.REFUSED))
                    .contains("no row was applied", sessionConflict, instrumentConflict);
            assertThat(operator.listInstruments()).noneMatch(InstrumentDefinition::halted);

            client.expectResponse(formatCancel("C", "X", "SYM0199"), "150=4");
            assertThat(CommandRun.runCommand(cluster, "apply-config").assertExitCode(CommandException.REFUSED))
                    .contains("until the close")
                    .doesNotContain(instrumentConflict);
            CommandRun.runCommand(cluster, "close-day").assertExitCode(0);
            assertThat(CommandRun.runCommand(cluster, "apply-config").assertExitCode(0))
                    .contains("1 of sessions, 200 of instruments");
            assertThat(operator.listInstruments()).allMatch(InstrumentDefinition::halted);
        }
    }

    @Test
    void appliesEveryRowThroughLeaderKill() {
        editSessions(row -> row.put("max_open_orders", "7"));
        DefinitionChanges changes = DefinitionChanges.findChanges(operator, file, ReferencePriceScope.UNTRADED);
        NodeStatus leader = operator.queryMatchers().findLeader().orElseThrow();
        ProcessHandle process = cluster.getNodes().findProcess(leader.node()).orElseThrow();

        CompletableFuture<Void> command = CompletableFuture.runAsync(() -> changes.applyChanges(operator));
        while (!command.isDone() && !hasCommitted(leader.commitIndex() + 3)) {
            Thread.onSpinWait();
        }
        process.destroyForcibly();
        command.join();
        process.onExit().join();
        cluster.startAllNodes();

        assertThat(changes.rows()).hasSize(SESSION_COUNT);
        assertThat(operator.listSessions())
                .allMatch(session -> session.definition().limits().maxOpenOrders() == 7);
    }

    private boolean hasCommitted(long logIndex) {
        return operator.queryMatchers().nodes().stream().anyMatch(node -> node.commitIndex() >= logIndex);
    }

    private void editSessions(Consumer<Map<String, String>> edit) {
        List<Map<String, String>> rows = new ArrayList<>();
        SessionsFile.readSessions(file.sessionsPath())
                .forEach(session -> rows.add(new HashMap<>(SessionsFile.toRow(session))));
        rows.forEach(edit);
        SessionsFile.writeSessions(
                file.sessionsPath(), rows.stream().map(SessionsFile::parseRow).toList());
    }
}
