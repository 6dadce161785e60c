package io.holdfast.systemtests.operations;

import static io.holdfast.control.CommandException.REFUSED;
import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the operations guide through patching, adding, retiring and replacing nodes, and through an outage. */
@Execution(ExecutionMode.SAME_THREAD)
class MaintenanceTest {
    private static final int SESSION_COUNT = 8;

    @AutoClose
    private static TestCluster cluster;

    private final LocalCluster nodes = cluster.getNodes();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(3, 2, SESSION_COUNT, "");
    }

    @AfterEach
    void startStoppedNodes() {
        cluster.startAllNodes();
    }

    @Test
    void patchesGatewayAndMovesItsSessionsBack() throws Exception {
        try (VenueTraffic traffic = new VenueTraffic(cluster);
                FixClient absentBroker = cluster.logOnNewSession(0)) {
            runInProcess(cluster, "can-stop", "gateway-0").assertExitCode(0);
            runInProcess(cluster, "drain-gateway", "gateway-0").assertExitCode(0);
            assertThat(runInProcess(cluster, "can-stop", "gateway-1").assertExitCode(REFUSED))
                    .contains("gateway-0, the other address");
            nodes.stopNode(NodeId.ofGateway(0));
            traffic.broker.waitUntilLoggedOn(2);
            cluster.startAllNodes();
            assertThat(cluster.readMetrics(NodeId.ofGateway(1))).containsPattern("preloaded_logons_total [1-9]");
            assertThat(cluster.readMetrics(cluster.findLeader())).contains("holdfast_absent_sessions 1.0");
            assertThat(runInProcess(cluster, "status").output())
                    .contains("since a drain or move (1): "
                            + absentBroker.getSession().senderCompId());

            assertThat(runInProcess(cluster, "sessions", "rebalance").assertExitCode(0))
                    .contains(traffic.sessionName);

            waitForSessionCounts(SESSION_COUNT / 2 + 1, SESSION_COUNT / 2);
            traffic.assertUndisturbed(3);
            assertThat(nodes.getLogFile(NodeId.ofGateway(1)))
                    .content()
                    .contains(traffic.sessionName + " logged on from 127.0.0.1");
        }
    }

    @Test
    void addsGatewayMovesSessionThereAndRetiresIt() throws Exception {
        try (PortReservation ports = PortReservation.reservePorts(1)) {
            GatewayConfig addresses = new ClusterPlan(1, 1, 1, 1, 1, ports.getBasePort())
                    .listGateways()
                    .getFirst();
            try (VenueTraffic traffic =
                    new VenueTraffic(cluster, addresses.getFixAddress(), cluster.getFixAddress(0))) {
                assertThat(runInProcess(
                                        cluster,
                                        "add-gateway",
                                        "--host=127.0.0.1",
                                        "--fix-port=" + cluster.getFixAddress(0).getPort())
                                .assertExitCode(CommandException.INVALID_INPUT))
                        .containsPattern("cluster.toml:\\d+: the address .* is already on line");
                runInProcess(
                                cluster,
                                "add-gateway",
                                "--host=127.0.0.1",
                                "--fix-port=" + addresses.fixPort(),
                                "--admin-port=" + addresses.adminPort(),
                                "--metrics-port=0")
                        .assertExitCode(0);
                runAddedGateway(traffic);

                assertThat(runInProcess(cluster, "retire-gateway", "gateway-2").assertExitCode(0))
                        .contains(traffic.sessionName);

                traffic.assertUndisturbed(3);
            }
        }
        assertThat(runInProcess(cluster, "status").output()).doesNotContain("gateway-2");
        assertThat(nodes.getClusterFile().getBrokersPath()).content().doesNotContain("gateway-2");
        nodes.killNode(NodeId.ofMatcher(0));
        nodes.killNode(NodeId.ofMatcher(1));
        nodes.startNode(NodeId.ofMatcher(1));
        waitUntil(
                "the recovery of a bare majority",
                () -> nodes.getStatus().getNode(NodeId.ofMatcher(1)).isServing());
    }

    @Test
    void knowsWhatIsSafeAndReplacesMatcherBesideDeadGateway() throws Exception {
        NodeId matcher = NodeId.ofMatcher(2);
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            runInProcess(cluster, "drain-gateway", "gateway-0").assertExitCode(0);
            nodes.stopNode(NodeId.ofGateway(0));
            runInProcess(cluster, "can-stop", "matcher-2").assertExitCode(0);
            waitUntil(
                    "one tolerated failure",
                    () -> cluster.readMetrics(cluster.findLeader()).contains("holdfast_tolerated_failures 1.0"));
            nodes.stopNode(matcher);
            nodes.wipeNode(matcher);

            assertThat(runInProcess(cluster, "can-stop", "matcher-0").assertExitCode(REFUSED))
                    .contains("no majority without matcher-2");
            assertThat(cluster.readMetrics(cluster.findLeader())).contains("holdfast_tolerated_failures 0.0");
            assertThat(runInProcess(cluster, "replace-matcher", "matcher-2", "--host", "localhost")
                            .assertExitCode(0))
                    .contains("once they answer: gateway-0");
            nodes.startNode(matcher);

            waitUntil(
                    "a safe stop",
                    () -> runInProcess(cluster, "can-stop", "matcher-0").exitCode() == 0);
            traffic.assertUndisturbed(2);
        }
    }

    /** Matcher 2 dials the others, and matcher 0 is dialed by them. */
    @Test
    void stopsClonedMatchers(@TempDir Path directory) throws Exception {
        try (PortReservation ports = PortReservation.reservePorts(1);
                VenueTraffic traffic = new VenueTraffic(cluster)) {
            for (int index : List.of(0, 2)) {
                MatcherConfig original = nodes.getConfig().matchers().get(index);
                cluster.writeFile(
                        "clone.toml",
                        Files.readString(nodes.getClusterFile().path())
                                .replace("port = " + original.port(), "port = " + ports.getBasePort())
                                .replace("port = " + original.metricsPort(), "port = 0"));

                CommandRun clone = CommandRun.runProcess(Launcher.createProcess(List.of(
                        "matcher",
                        "--id=" + index,
                        "--config=" + cluster.getDirectory().resolve("clone.toml"),
                        "--data-dir=" + directory.resolve("clone-" + index))));

                assertThat(clone.assertExitCode(CommandException.NEEDS_OPERATOR))
                        .contains("another process already runs as matcher-" + index);
                assertThat(nodes.findProcess(NodeId.ofMatcher(index))).isPresent();
            }
            traffic.assertUndisturbed(1);
        }
    }

    @Test
    void explainsASlowOrderByTheMatchersPause() throws Exception {
        List<NodeId> matchers = nodes.getConfig().listNodes(NodeId.Kind.MATCHER);
        Pattern stall = Pattern.compile("(?s)A request spent [\\d.]+ ms in gateway-.*Likely cause: .*"
                + "matcher-. +[a-z, ]+ \\w+_loop +([4-9]\\d\\d|\\d{4,})\\.");
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            matchers.forEach(nodes::pauseNode);
            Polling.sleepFor(Duration.ofMillis(250));
            String timeOption = "--at=" + Instant.now();
            Polling.sleepFor(Duration.ofMillis(250));
            matchers.forEach(nodes::resumeNode);
            waitUntil(
                    "the stall of a matcher's loop",
                    () -> stall.matcher(
                                    runInProcess(cluster, "explain", timeOption).output())
                            .find());
            assertThat(traffic.load.finish().check().examples()).isEmpty();
        }
        assertThat(runInProcess(cluster, "explain", "--at=2020-01-01T00:00:00Z").assertExitCode(0))
                .contains("No gateway has saved a slow request");
    }

    @Test
    void keepsOutagesAndFailoversAcrossRestart() throws Exception {
        List<NodeId> matchers = nodes.getConfig().listNodes(NodeId.Kind.MATCHER);
        Pattern completedTransfer =
                Pattern.compile("( +[\\d.]+){6} +matcher-. +the leader handed over: it was asked to");
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            // A request joins a transfer that is in progress, which the history lists with its own reason. A transfer
            // that another election overtakes is listed without a leader.
            waitUntil(
                    "a requested transfer",
                    () -> completedTransfer.matcher(transferLeader()).find());
            matchers.forEach(nodes::pauseNode);
            Polling.sleepFor(Duration.ofSeconds(2));
            matchers.forEach(nodes::resumeNode);
            Pattern outage = Pattern.compile("Z +\\d{4,}\\.\\d+ +[\\d.]+ +[1-9]\\d* .*matcher-. was paused");
            waitUntil(
                    "the outage with its phases",
                    () -> outage.matcher(runInProcess(cluster, "status").output())
                            .find());
            assertThat(traffic.load.finish().check().examples()).isEmpty();
        }

        nodes.killAll();
        Polling.sleepFor(Duration.ofSeconds(1));
        cluster.startAllNodes();

        List<String> outages = runInProcess(cluster, "history", "outages")
                .assertExitCode(0)
                .lines()
                .toList();
        assertThat(outages).anyMatch(line -> line.contains("was paused") && line.contains("the leader matcher-"));
        assertThat(outages.getLast()).contains("was down");
        assertThat(runInProcess(cluster, "history", "failovers", "--limit=10000")
                        .assertExitCode(0))
                .containsPattern(completedTransfer);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFileDescriptorsForItsOwnFiles(boolean isLimitLoweredLater) throws Exception {
        NodeId matcher = NodeId.ofMatcher(1);
        NodeId gateway = NodeId.ofGateway(0);
        for (NodeId node : List.of(matcher, gateway)) {
            nodes.stopNode(node);
            ProcessBuilder builder = Launcher.createProcess(
                    List.of("local", "start", "--dir=" + cluster.getDirectory(), node.toString()));
            if (!isLimitLoweredLater) {
                builder.command().addAll(0, List.of("bash", "-c", "ulimit -n 1024 && exec \"$@\"", "bash"));
            }
            CommandRun.runProcess(builder).assertExitCode(0);
        }
        cluster.startAllNodes();
        for (NodeId node : List.of(matcher, gateway)) {
            CommandRun.runProcess(new ProcessBuilder(
                            "prlimit",
                            "--nofile=1024",
                            "--pid=" + nodes.findProcess(node).orElseThrow().pid()))
                    .assertExitCode(0);
        }
        ClusterConfig config = nodes.getConfig();
        List<SocketChannel> idleConnections = new ArrayList<>();
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            for (int port : List.of(
                    config.getMetricsPort(matcher),
                    config.getMetricsPort(gateway),
                    config.getOperatorAddress(gateway).getPort(),
                    cluster.getFixAddress(0).getPort())) {
                for (int count = 0; count < 1100; count++) {
                    idleConnections.add(openIdleConnection(port));
                }
            }

            runInProcess(cluster, "snapshot", matcher.toString()).assertExitCode(0);
            try (FixClient broker = cluster.logOnNewSession(0)) {
                broker.expectNoOtherMessage();
            }

            assertThat(runInProcess(cluster, "history", "commands").assertExitCode(0))
                    .containsPattern("matcher-1 .*TakeSnapshot")
                    .doesNotContain("incomplete");
            traffic.assertUndisturbed(1);
            assertThat(List.of(matcher, gateway))
                    .allSatisfy(
                            node -> assertThat(nodes.getLogFile(node)).content().doesNotContain("Too many open files"));
        } finally {
            CloseHelper.quietCloseAll(idleConnections);
        }
    }

    private static void runAddedGateway(VenueTraffic traffic) {
        NodeId gateway = NodeId.ofGateway(2);
        try (LocalCluster extended = new LocalCluster(cluster.getDirectory())) {
            extended.startNode(gateway);
            waitUntil("the added gateway", () -> extended.getStatus().canAcceptOrders());
            runInProcess(cluster, "sessions", "move", traffic.sessionName, "gateway-2")
                    .assertExitCode(0);
            traffic.broker.waitUntilLoggedOn(2);
            assertThat(extended.getStatus().getNode(gateway).sessionCount()).isEqualTo(1);
            assertThat(runInProcess(cluster, "retire-gateway", "gateway-2").assertExitCode(REFUSED))
                    .contains("still running");
            runInProcess(cluster, "drain-gateway", "gateway-2").assertExitCode(0);
        } finally {
            cluster.getNodes().wipeNode(gateway);
        }
    }

    /** The metrics port has a short backlog, so a blocking connect could wait seconds for a retransmission. */
    private static SocketChannel openIdleConnection(int port) throws IOException {
        SocketChannel channel = SocketChannel.open();
        channel.configureBlocking(false);
        channel.connect(new InetSocketAddress(InetAddress.ofLiteral(ClusterConfig.LOOPBACK_HOST), port));
        Polling.sleepFor(Duration.ofNanos(200_000));
        return channel;
    }

    private void waitForSessionCounts(Integer... expectedCounts) {
        waitUntil(
                "the session counts " + List.of(expectedCounts),
                () -> nodes.getStatus().listGateways().stream()
                        .map(NodeStatus::sessionCount)
                        .toList()
                        .equals(List.of(expectedCounts)));
    }

    /** Runs {@code transfer-leader}, and returns the failovers once they include the one that it has waited for. */
    private static String transferLeader() {
        Matcher result = Pattern.compile("in term (\\d+)")
                .matcher(runInProcess(cluster, "transfer-leader").assertExitCode(0));
        assertThat(result.find()).isTrue();
        long term = Long.parseLong(result.group(1));
        Pattern row = Pattern.compile("Z +(\\d+) ");
        waitUntil(
                "the failover to term " + term,
                () -> row.matcher(readFailovers())
                        .results()
                        .anyMatch(failover -> Long.parseLong(failover.group(1)) >= term));
        return readFailovers();
    }

    private static String readFailovers() {
        return runInProcess(cluster, "history", "failovers", "--limit=10000").output();
    }
}
