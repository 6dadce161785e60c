package io.holdfast.cli;

import static io.holdfast.cli.CommandResult.runCommand;
import static io.holdfast.control.CommandException.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on real node processes. The tests share one cluster, and each starts by bringing all of it up. */
class RunningClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @AutoClose
    private static final PortReservation PORTS = PortReservation.reservePorts(1);

    /** More than one page of a listing holds. */
    private static final int SESSION_COUNT = 1000;

    @TempDir
    private static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void createCluster() throws IOException {
        cluster =
                LocalCluster.createCluster(directory, new ClusterPlan(3, 1, SESSION_COUNT, 10, 2, PORTS.getBasePort()));
        // Some tests name the leader, so a busy machine must not cause an election.
        Files.writeString(
                directory.resolve("cluster.toml"),
                "[replication]\nmin_failure_timeout_ms = 1000\n",
                StandardOpenOption.APPEND);
    }

    @BeforeEach
    void startCluster() {
        runCommand("local", "up", "--dir", directory).assertSuccess();
    }

    @AfterAll
    static void killCluster() {
        cluster.killAll();
        cluster.close();
    }

    @Test
    void reportsNewLeaderWhileOldOneIsPaused() {
        NodeId oldLeader = cluster.getClient().findLeader();
        long oldTerm = cluster.getStatus().getTerm();
        cluster.pauseNode(oldLeader);
        try {
            JsonNode status = Polling.pollUntil(
                    () -> runAdminCommand("status").parseJson(),
                    sample -> !sample.get("leader").isNull(),
                    TIMEOUT);
            assertThat(status.get("leader").asText()).startsWith("matcher-").isNotEqualTo(oldLeader.toString());
            assertThat(status.get("term").asLong()).isGreaterThan(oldTerm);
            assertThat(status.get("nodes").get(oldLeader.index()).get("state").asText())
                    .isEqualTo("unreachable");
        } finally {
            cluster.resumeNode(oldLeader);
        }
    }

    @Test
    void stopsPausedNodeAndKeepsDataWithoutFormattingAgain() {
        runAdminCommand("instruments", "add", "KEPT").assertSuccess();
        Path instrumentsFile = directory.resolve("instruments.csv");
        assertThat(instrumentsFile).content().contains("KEPT,0.01,1");
        cluster.pauseNode(NodeId.ofGateway(0));

        assertThat(runCommand("local", "down", "--dir", directory)
                        .assertSuccess()
                        .output())
                .contains("Stopped 4");
        assertThat(cluster.getStatus().nodes()).allMatch(node -> node.state() == null);
        cluster.wipeNode(NodeId.ofGateway(0));
        cluster.startAll();
        cluster.waitUntilReady(TIMEOUT);

        assertThat(cluster.getClient().listInstruments()).extracting("symbol").contains("KEPT");
        assertThat(cluster.getDataDirectory(NodeId.ofGateway(0)).resolve("identity"))
                .content()
                .contains("REPLACEMENT");
    }

    @Test
    void changesSessionInClusterAndInFiles() {
        runAdminCommand("sessions", "add", "NEW1", "--firm", "NEW", "--set", "max_open_orders=7")
                .assertSuccess();
        runAdminCommand("sessions", "add", "NEW1", "--firm", "NEW").assertFailure(REFUSED, "already exists");
        String password = runAdminCommand("sessions", "rekey", "NEW1")
                .parseJson()
                .get("password")
                .asText();
        runAdminCommand("sessions", "set-sequence", "NEW1", "--inbound", 40, "--outbound", 50)
                .assertSuccess();
        runAdminCommand("sessions", "disable", "NEW1").assertSuccess();

        JsonNode sessions = runAdminCommand("sessions", "list").parseJson();
        assertThat(sessions).hasSize(SESSION_COUNT + 1);
        assertThat(sessions.get(SESSION_COUNT).toString())
                .contains("\"enabled\":false", "\"next_inbound\":40", "\"next_outbound\":50");
        SessionDefinition session = cluster.getClient().findSession("NEW1").definition();
        assertThat(session.limits().maxOpenOrders()).isEqualTo(7);
        assertThat(session.passwordHash().verifyPassword(password)).isTrue();
        assertThat(BrokersFile.readBrokers(directory.resolve("brokers.csv"))
                        .getLast()
                        .password()
                        .text())
                .isEqualTo(password);
        assertThat(runAdminCommand("apply-config").parseJson().get("changed")).isEmpty();
    }

    @Test
    void appliesEditedRowsOnce() throws IOException {
        Files.writeString(directory.resolve("instruments.csv"), "EDITED,0.5,10\r\n", StandardOpenOption.APPEND);
        assertThat(runAdminCommand("apply-config").parseJson().get("changed").toString())
                .isEqualTo("[\"EDITED\"]");
        runAdminCommand("instruments", "halt", "EDITED").assertSuccess();

        assertThat(runAdminCommand("apply-config").parseJson().get("changed")).isEmpty();
        assertThat(runAdminCommand("instruments", "list").output())
                .containsPattern("\"EDITED\",\"tick_size\":\"0.5\",\"lot_size\":10[^}]*\"halted\":true");
    }

    @Test
    void transfersLeadershipToMatcherThatIsBrieflyUnresponsive() {
        NodeId target = NodeId.ofMatcher((cluster.getClient().findLeader().index() + 1) % 3);
        cluster.pauseNode(target);
        CompletableFuture<Void> resumption = CompletableFuture.runAsync(
                () -> cluster.resumeNode(target), CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS));
        try {
            assertThat(cluster.getClient().transferLeadership(target).node()).isEqualTo(target);
        } finally {
            resumption.join();
        }
    }

    @Test
    void statedMinPriceThatEqualsTheTickSizeDoesNotFollowIt() {
        runAdminCommand("instruments", "add", "STATED1", "--set", "min_price=0.01")
                .assertSuccess();
        runAdminCommand("instruments", "add", "STATED2").assertSuccess();
        runAdminCommand("instruments", "adjust", "STATED2", "--set", "min_price=0.01")
                .assertSuccess();
        for (String symbol : List.of("STATED1", "STATED2")) {
            runAdminCommand("instruments", "adjust", symbol, "--set", "tick_size=0.005")
                    .assertSuccess();
        }

        assertThat(cluster.getClient().listInstruments())
                .filteredOn(instrument -> instrument.symbol().startsWith("STATED"))
                .extracting(instrument -> InstrumentsFile.formatPrice(instrument.minPrice()))
                .containsExactly("0.01", "0.01");
    }

    @Test
    void adjustmentKeepsTheFilesMinPriceAndSaysThatItWasAppliedIfTheFileIsInvalid() throws IOException {
        Path instrumentsFile = directory.resolve("instruments.csv");
        runAdminCommand("instruments", "add", "ADJUSTED").assertSuccess();
        runAdminCommand("instruments", "adjust", "ADJUSTED", "--set", "min_price=0.02", "--set", "max_quantity=7")
                .assertSuccess();
        runAdminCommand("instruments", "adjust", "ADJUSTED", "--set", "tick_size=0.02")
                .assertSuccess();
        runAdminCommand("instruments", "adjust", "ADJUSTED", "--set", "tick_size=0.001")
                .assertSuccess();
        assertThat(cluster.getClient().listInstruments())
                .filteredOn(instrument -> instrument.symbol().equals("ADJUSTED"))
                .extracting(instrument -> InstrumentsFile.formatPrice(instrument.minPrice()))
                .containsExactly("0.02");

        String validText = Files.readString(instrumentsFile);
        Files.writeString(
                instrumentsFile, validText + validText.lines().toList().getLast() + "\n");
        try {
            runAdminCommand("instruments", "adjust", "ADJUSTED", "--set", "max_quantity=7")
                    .assertFailure(CommandException.FAILED, "was applied");
        } finally {
            Files.writeString(instrumentsFile, validText);
            runAdminCommand("instruments", "adjust", "ADJUSTED", "--set", "max_quantity=7")
                    .assertSuccess();
        }
    }

    @Test
    void transfersLeadershipToNamedMatcher() {
        NodeId target = NodeId.ofMatcher((cluster.getClient().findLeader().index() + 1) % 3);
        assertThat(runAdminCommand("transfer-leader", target)
                        .parseJson()
                        .get("leader")
                        .asText())
                .isEqualTo(target.toString());
    }

    /** Two operators that hand over without pause also interrupt each other's transfers. */
    @Test
    void repeatsCommandsThatLeaderChangeHasDropped() {
        OperatorClient client = cluster.getClient();
        DirectBuffer command =
                Requests.encodeDefinition(client.listInstruments().getFirst()::encodeCommand);
        Runnable transfers = () -> IntStream.range(0, 20).forEach(_ -> client.transferLeadership(null));

        try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
            CompletableFuture<Void> firstOperator = CompletableFuture.runAsync(transfers, threads);
            CompletableFuture<Void> completion =
                    CompletableFuture.allOf(firstOperator, CompletableFuture.runAsync(transfers, threads));
            while (!completion.isDone()) {
                assertThatNoException().isThrownBy(() -> client.commitCommand(command, "the definition"));
            }
            assertThat(completion).isCompleted();
        }
    }

    @Test
    void plansEditAgainAfterLeaderHasDied() {
        OperatorClient client = cluster.getClient();
        List<NodeId> leaders = new ArrayList<>();
        assertThat(Polling.waitUntil(() -> cluster.getStatus().isEveryNodeServing(), TIMEOUT))
                .isTrue();
        RowEditor.commitEdit(cluster.getClusterFile(), client, "the edit", leader -> {
            if (leaders.isEmpty()) {
                cluster.killNode(leader);
            }
            leaders.add(leader);
            return new RowEditor.Edit(
                    Requests.encodeDefinition(client.listInstruments(leader).getFirst()::encodeCommand), () -> {});
        });
        assertThat(leaders.getLast()).isNotEqualTo(leaders.getFirst());
    }

    @Test
    void drainsGatewayUntilUndone() throws IOException {
        runAdminCommand("drain-gateway", "gateway-0").assertSuccess();
        assertThat(cluster.getStatus().listGateways().getFirst().isDraining()).isTrue();
        try (ServerSocket _ = new ServerSocket(
                cluster.getConfig().gateways().getFirst().fixPort(), 1, InetAddress.getLoopbackAddress())) {
            runAdminCommand("drain-gateway", "gateway-0", "--undo").assertFailure(REFUSED, "FIX port of gateway-0");
        }
        assertThat(cluster.getStatus().listGateways().getFirst().isDraining()).isTrue();
        runAdminCommand("drain-gateway", "gateway-0", "--undo").assertSuccess();
        assertThat(cluster.getStatus().listGateways().getFirst().isDraining()).isFalse();
    }

    @Test
    void failsLocalUpWhileEveryGatewayIsDrained() {
        runAdminCommand("drain-gateway", "gateway-0").assertSuccess();
        try {
            runCommand("local", "up", "--dir", directory).assertFailure(REFUSED, "every gateway is drained");
        } finally {
            runAdminCommand("drain-gateway", "gateway-0", "--undo").assertSuccess();
        }
    }

    @Test
    void answersCanStopWithoutUsableBrokersFile() throws IOException {
        Path brokersFile = directory.resolve("brokers.csv");
        String content = Files.readString(brokersFile);
        Files.writeString(brokersFile, "");
        try {
            runAdminCommand("can-stop", "gateway-0").assertFailure(REFUSED, "it is the only gateway");
        } finally {
            Files.writeString(brokersFile, content);
        }
    }

    @Test
    void refusesUnknownSubjectsAndRunningMatcher() {
        runAdminCommand("cancel-firm", "F001").assertSuccess();
        runAdminCommand("cancel-firm", "ABSENT").assertFailure(REFUSED, "does not exist");
        runAdminCommand("audit", "ABSENT").assertFailure(REFUSED, "no session 'ABSENT'");
        runAdminCommand("audit", "F001S01", "--cl-ord-id", "X").assertFailure(REFUSED, "no stored report");
        runAdminCommand("replace-matcher", "matcher-0", "--host", "localhost").assertFailure(REFUSED, "still running");
    }

    @Test
    void refusesForcedRecoveryOfLeader() {
        runAdminCommand("force-recovery", cluster.getClient().findLeader(), "--accept-data-loss")
                .assertFailure(REFUSED, "the cluster has a leader");
    }

    private static CommandResult runAdminCommand(Object... arguments) {
        List<Object> options = List.of("--json", "--config", directory.resolve("cluster.toml"));
        return runCommand(Stream.concat(Stream.of(arguments), options.stream()).toArray());
    }
}
