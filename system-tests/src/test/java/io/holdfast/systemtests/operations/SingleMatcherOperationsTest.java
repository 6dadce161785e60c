package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Monitoring, the audit trail, identity checks and the day's close, on the smallest cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class SingleMatcherOperationsTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);
    private static final NodeId GATEWAY = NodeId.ofGateway(0);

    @AutoClose
    private static TestCluster cluster;

    private final LocalCluster nodes = cluster.getNodes();
    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(1, 1, "");
    }

    @Test
    void auditListsWhatTheBrokerReceivedUnderItsSequenceNumbers() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            List<ReceivedMessage> received = new ArrayList<>();
            received.add(broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0"));
            nodes.killNode(MATCHER);
            received.add(broker.expectResponse(formatCancel("C", "A", symbol), "150=6"));
            received.add(broker.expectResponse(formatBuy("B", symbol, 10, "5"), "35=j"));
            cluster.startAllNodes();
            received.add(broker.expectMessage("11=C|150=4"));
            broker.logOut();
            String sessionName = broker.getSession().senderCompId();

            List<ReceivedMessage> trail = runCommand(cluster, "audit", sessionName)
                    .assertExitCode(0)
                    .lines()
                    .map(ReceivedMessage::parseMessage)
                    .toList();

            assertThat(trail).zipSatisfy(received, (actual, expected) -> {
                assertThat(actual.getSeqNum()).isEqualTo(expected.getSeqNum());
                assertThat(actual.getContent()).isEqualTo(expected.getContent());
            });
            assertThat(auditOrder(sessionName, "A")).hasLineCount(3).contains("\"kind\":\"pending_notice\"");
            assertThat(auditOrder(sessionName, "B")).hasLineCount(1).contains("\"kind\":\"business_reject\"");
            String trailBeforeReset = auditOrder(sessionName, "A");
            broker.logOnWithReset(cluster.getFixAddress(0));
            assertThat(auditOrder(sessionName, "A")).startsWith(trailBeforeReset);
        }
    }

    @Test
    void gatewayWithoutLinkAtTheCloseStillLogsOutForTheReset() {
        try (FixClient broker = cluster.logOnNewSession(0, "reset_at_end_of_day=true")) {
            broker.expectNoOtherMessage();
            nodes.pauseNode(GATEWAY);
            try {
                nodes.killNode(MATCHER);
                nodes.startNode(MATCHER);
                TestCluster.waitUntil(
                        "a leader", () -> nodes.getStatus().findLeader().isPresent());
                runCommand(cluster, "close-day").assertExitCode(0);
            } finally {
                nodes.resumeNode(GATEWAY);
            }

            broker.expectMessage("35=1");
            broker.expectMessage("35=5");
        }
    }

    @Test
    void newScheduleIgnoresTheCloseBeforeIt() throws IOException {
        try (TestCluster scheduled = TestCluster.startCluster(1, 1, "");
                FixClient broker = scheduled.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");
            LocalTime closeTime = LocalTime.now(ZoneOffset.UTC).plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
            Polling.sleepFor(Duration.ofSeconds(1));
            scheduled.getNodes().killNode(MATCHER);
            Files.writeString(
                    scheduled.getNodes().getClusterFile().path(),
                    "[trading_day]\nclose_time = '" + closeTime + "'\ntime_zone = 'UTC'\n",
                    StandardOpenOption.APPEND);

            scheduled.startAllNodes();

            // Outlasts several of the leader's checks of the schedule.
            Polling.sleepFor(Duration.ofSeconds(1));
            broker.expectResponse(formatStatus("DAY", symbol), "150=I|39=0");
        }
    }

    @Test
    void alertRulesNameOnlyExportedMetrics() throws IOException {
        String exportedText = cluster.readMetrics(MATCHER) + cluster.readMetrics(GATEWAY);
        try (TestCluster learnerCluster = TestCluster.startWithLearners(1, 1, "", _ -> {})) {
            exportedText += learnerCluster.readMetrics(NodeId.ofLearner(0));
        }

        assertThat(listMetricNames(exportedText))
                .containsAll(listMetricNames(Files.readString(Path.of("../deploy/prometheus/alerts.yml"))))
                .containsAll(listMetricNames(Files.readString(Path.of("../docs/operations.md"))));
    }

    @Test
    void logsHoldNoSecret() throws IOException {
        TestSession session = cluster.addSession();
        String wrongPassword = "a-mistyped-password";
        try (FixClient broker = new FixClient(session)) {
            broker.connectTo(cluster.getFixAddress(0));
            broker.sendMessage("35=A|98=0|108=30|553=" + session.senderCompId() + "|554=" + wrongPassword);
            broker.expectDisconnect();
            broker.sendLogon(cluster.getFixAddress(0), "108=text");
            broker.receiveMessage();
            broker.logOnWithReset(cluster.getFixAddress(0));
            broker.logOut();
        }
        nodes.stopAll();
        cluster.startAllNodes();

        assertThat(Files.readString(nodes.getLogFile(GATEWAY)) + Files.readString(nodes.getLogFile(MATCHER)))
                .contains(session.senderCompId())
                .doesNotContain(wrongPassword, session.password(), "sha256:")
                .doesNotContain(Files.readString(cluster.getDirectory().resolve("private-gateway-0.key"))
                        .strip());
    }

    @Test
    void nodeRefusesForeignDataDirectory(@TempDir Path directory) throws IOException {
        try (TestCluster stopped = TestCluster.startCluster(1, 1, "")) {
            stopped.getNodes().killAll();
            String ownIdentity = readIdentity(stopped, MATCHER);

            assertThat(startMatcher(stopped, directory, readIdentity(cluster, MATCHER)))
                    .contains("belongs to cluster " + nodes.getConfig().clusterId());
            assertThat(startMatcher(stopped, directory, readIdentity(stopped, GATEWAY)))
                    .contains("belongs to node gateway-0, expected matcher-0");
            assertThat(startMatcher(stopped, directory, ownIdentity.replace("format_version=3", "format_version=99")))
                    .contains("has format version 99, expected 1");
        }
    }

    @Test
    void nodeRefusesPeerOfAnotherCluster() throws IOException {
        Path configPath = nodes.getClusterFile().path();
        String originalText = Files.readString(configPath);
        try {
            Files.writeString(configPath, originalText.replace(nodes.getConfig().clusterId(), "another-venue"));

            assertThat(runCommand(cluster, "status").assertExitCode(0))
                    .containsPattern("matcher-0 +unreachable .*cluster.*another-venue");
        } finally {
            Files.writeString(configPath, originalText);
        }
    }

    private static String auditOrder(String sessionName, String clOrdId) {
        return runCommand(cluster, "audit", sessionName, "--json", "--cl-ord-id", clOrdId)
                .assertExitCode(0);
    }

    private static String startMatcher(TestCluster owner, Path directory, String identity) throws IOException {
        Files.writeString(directory.resolve(DataDirectory.IDENTITY_FILE), identity);
        return runCommand(owner, "matcher", "--id", "0", "--data-dir", directory.toString())
                .assertExitCode(CommandException.INVALID_INPUT);
    }

    private static String readIdentity(TestCluster owner, NodeId node) throws IOException {
        return Files.readString(owner.getNodes().getDataDirectory(node).resolve(DataDirectory.IDENTITY_FILE));
    }

    private static List<String> listMetricNames(String text) {
        return Pattern.compile("holdfast_[a-z_]+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
