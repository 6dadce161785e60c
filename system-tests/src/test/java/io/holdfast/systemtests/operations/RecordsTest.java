package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import io.holdfast.testbed.ActiveLoad;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Follows docs/records.md with QuickFIX/J, beside simulated brokers on the other symbols. */
@Execution(ExecutionMode.SAME_THREAD)
class RecordsTest {
    private static final String SYMBOL = "OWN";
    private static final String FORMULA = "=1+1";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, 8, "[storage]\nreport_retention_hours = 0\n");

    @TempDir
    private Path movedDirectory;

    @Test
    void exportsAndAuditsReclaimedDayFromReplacedDiskAndFromDirectory() throws Exception {
        TestSession session = cluster.addSession("firm=OWNER");
        List<ReceivedMessage> reports = new ArrayList<>();
        List<ReceivedMessage> copies = new ArrayList<>();
        try (ActiveLoad load = cluster.startLoad(1000);
                FixClient dropCopy = cluster.logOnNewSession(0, "sender_comp_id=COPY", "firm=OWNER", "drop_copy=true");
                StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "HeartBtInt=5\n")) {
            runCommand(cluster, "instruments", "add", SYMBOL).assertExitCode(0);
            broker.waitUntilLoggedOn(1);
            reports.add(broker.expectResponse(formatBuy(FORMULA, SYMBOL, 10, "5"), "150=0"));
            reports.add(broker.expectResponse(formatReplace("B", FORMULA, SYMBOL, 20, "5"), "150=5"));
            reports.add(broker.expectResponse(formatSell("S", SYMBOL, 4, "5"), "150=0"));
            reports.add(broker.expectMessage("150=F"));
            reports.add(broker.expectMessage("150=F"));
            runCommand(cluster, "close-day").assertExitCode(0);
            reports.add(broker.expectMessage("11=B|39=C"));
            reports.forEach(report -> copies.add(dropCopy.expectMessage("17=" + report.getValue(17))));
            broker.waitUntilConfirmed(reports.getLast());
            cluster.getNodes().killNode(cluster.findLeader());
            waitForCopies(2);
            runCommand(cluster, "close-day").assertExitCode(0);
            assertThat(load.isTimed()).isTrue();
        }
        String date = listDays().get(0).get("date").asText();

        NodeId replacement = NodeId.ofMatcher(0);
        cluster.startAllNodes();
        cluster.getNodes().killNode(replacement);
        cluster.getNodes().wipeNode(replacement);
        cluster.startAllNodes();
        waitForCopies(3);
        TestCluster.waitUntil(
                "the day is reclaimed",
                () -> !runCommand(cluster, "audit", session.senderCompId())
                        .assertExitCode(0)
                        .contains("150=0"));
        cluster.getNodes().killNode(NodeId.ofMatcher(1));
        cluster.getNodes().killNode(NodeId.ofMatcher(2));
        TestCluster.waitUntil(
                "there is no leader",
                () -> cluster.getNodes().getStatus().findLeader().isEmpty());

        checkTrades(date, session, reports);
        checkAudit(runWithoutLeader("audit", session.senderCompId(), "--date", date), reports);
        checkAudit(runWithoutLeader("audit", "COPY", "--date", date), copies);
        String orders = runWithoutLeader("export", "orders", "--date", date).assertExitCode(0);
        assertThat(orders.lines().filter(line -> line.contains("OWNER")))
                .hasSameSizeAs(reports)
                .first()
                .asString()
                .contains("'" + FORMULA);
        runCommand(cluster, "export", "trades", "--date", "2001-01-01").assertExitCode(CommandException.REFUSED);

        cluster.startAllNodes();
        String directory = movedDirectory.toString();
        runCommand(cluster, "archive", "move", "--through", date, "--to", directory)
                .assertExitCode(0);
        runCommand(cluster, "export", "orders", "--date", date).assertExitCode(CommandException.REFUSED);
        assertThat(runCommand(cluster, "export", "orders", "--date", date, "--archive", directory)
                        .assertExitCode(0))
                .isEqualTo(orders);
    }

    @Test
    void copiesEveryReportInMatchOrderThroughFailures() throws Exception {
        TestSession session = cluster.addSession("drop_copy=venue");
        try (StockEngine dropCopy = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "");
                ActiveLoad load = cluster.startLoad(500)) {
            dropCopy.waitUntilLoggedOn(1);
            cluster.getNodes().killNode(cluster.findLeader());
            cluster.getNodes().killNode(NodeId.ofGateway(0));
            cluster.startAllNodes();
            dropCopy.waitUntilLoggedOn(2);
            load.finish();
            runCommand(cluster, "close-day").assertExitCode(0);

            String date = listDays().get(0).get("date").asText();
            List<JsonNode> rows = runCommand(cluster, "export", "orders", "--date", date, "--format", "jsonl")
                    .parseJsonLines();
            assertThat(rows.stream().map(row -> row.get("firm")).distinct()).hasSize(2);
            for (JsonNode row : rows) {
                ReceivedMessage copy =
                        dropCopy.expectMessage("115=" + row.get("session").asText() + "|11="
                                + row.get("cl_ord_id").asText());
                assertThat(copy.getValue(17)).isIn("", row.get("exec_id").asText());
            }
            dropCopy.assertNoSessionMessage("3");
        }
    }

    @Test
    void explainsDelayedAndRefusedRequestsAfterResetAndWithoutLeader() throws Exception {
        TestSession session = cluster.addSession();
        List<NodeId> matchers = cluster.getNodes().getConfig().listNodes(NodeId.Kind.MATCHER);
        List<ReceivedMessage> messages = new ArrayList<>();
        Instant startTime = Instant.now();
        try (ActiveLoad load = cluster.startLoad(500);
                StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "HeartBtInt=5\n")) {
            runCommand(cluster, "instruments", "add", SYMBOL).assertExitCode(0);
            broker.waitUntilLoggedOn(1);
            messages.add(broker.expectResponse(formatBuy("A", SYMBOL, 10, "5"), "150=0"));
            broker.expectResponse(formatBuy("OTHER", SYMBOL, 10, "5"), "150=0");
            matchers.forEach(cluster.getNodes()::pauseNode);
            messages.add(broker.expectResponse(formatReplace("B", "A", SYMBOL, 20, "5"), "150=E"));
            matchers.forEach(cluster.getNodes()::killNode);
            TestCluster.waitUntil(
                    "the gateway has no leader",
                    () -> cluster.getNodes()
                                    .getStatus()
                                    .listGateways()
                                    .getFirst()
                                    .state()
                            == NodeState.NO_LEADER);
            messages.add(broker.expectResponse(formatReplace("C", "A", SYMBOL, 30, "6"), "35=j|380=4"));
            cluster.startAllNodes();
            messages.add(broker.expectMessage("11=B"));
            assertThat(load.isTimed()).isTrue();
            broker.waitUntilConfirmed(messages.getLast());
        }
        cluster.waitUntilLoggedOut(session);
        try (FixClient broker = new FixClient(session)) {
            broker.logOnWithReset(cluster.getFixAddress(0));
        }
        matchers.forEach(cluster.getNodes()::stopNode);
        cluster.getNodes().startNode(matchers.getFirst());

        String[] arguments = {"audit", session.senderCompId(), "--cl-ord-id", "C", "--explain"};
        // The output changes until the matcher has replayed its log.
        CommandRun audit = Polling.pollUntil(
                () -> runCommand(cluster, arguments),
                run -> run.output().contains("|35=9|") && run.equals(runCommand(cluster, arguments)),
                TestCluster.TIMEOUT);
        List<String> lines = audit.assertExitCode(0).lines().toList();
        assertThat(lines.getFirst()).contains("there is no leader");
        checkAudit(new CommandRun(0, String.join("\n", lines.subList(1, lines.size()))), messages);
        assertThat(lines.get(1)).contains("|gateway=gateway-0|");
        assertThat(Instant.parse(lines.get(1).replaceAll(".*received_time=([^|]*).*", "$1")))
                .isBetween(startTime, Instant.now());
        assertThat(lines.get(3)).contains("|orig_cl_ord_id=A|symbol=OWN|side=1|price=6|order_quantity=30|");
        assertThat(lines.get(4)).contains("|resubmitted=true|failover_term=");
    }

    @Test
    void exportsTheTermsThatARefusedOrderWasSentWith() {
        List<String> sentTerms = List.of(
                "38=5|40=2|44=99|59=5",
                "38=5|40=4|44=7|99=8|59=1",
                "38=5|40=3|99=8",
                "38=2.5|40=2|44=-1",
                "38=0|40=2|44=3",
                "38=99999999999999999999|40=2|44=0.0000000001");
        String symbol = cluster.allocateSymbol();
        try (FixClient broker = cluster.logOnNewSession(0)) {
            for (String terms : sentTerms) {
                broker.expectResponse(
                        "35=D|11=%s|55=%s|54=1|60=20270101-00:00:00|526=S|%s"
                                .formatted(UUID.randomUUID(), symbol, terms),
                        "150=8");
            }
        }
        runCommand(cluster, "close-day").assertExitCode(0);

        String date = listDays().get(0).get("date").asText();
        assertThat(runCommand(cluster, "export", "orders", "--date", date, "--format", "jsonl")
                        .parseJsonLines())
                .map(row -> Stream.of("order_type", "time_in_force", "price", "order_quantity", "regulatory_fields")
                        .map(column -> row.get(column).asText())
                        .collect(Collectors.joining(" ")))
                .containsExactly(
                        "40=2 59=5 99 5 526=S",
                        "40=4 good_till_cancel 7 5 526=S",
                        "40=3 day null 5 526=S",
                        "limit day -1 2.5 526=S",
                        "limit day 3 0 526=S",
                        "limit day 0.0000000001 99999999999999999999 526=S");
        assertThat(runCommand(cluster, "export", "orders", "--date", date)
                        .assertExitCode(0)
                        .replace("\"", ""))
                .contains(",40=2,59=5,99,5,", ",40=3,day,,5,");
    }

    @Test
    void exportsEitherTheOrdersTermsOrTheRequestsForADuplicateAndARefusedReplace() {
        String symbol = cluster.allocateSymbol();
        String order = "|55=%s|54=1|60=20270101-00:00:00|".formatted(symbol);
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("A", symbol, 100, "10"), "150=0");
            broker.expectResponse("35=D|11=A" + order + "38=0|40=2|44=99.005|59=6", "150=8|103=6|38=100");
            broker.expectResponse("35=G|11=B|41=A" + order + "38=2.5|40=3", "35=9|39=0");
            broker.expectResponse("35=G|11=C|41=UNKNOWN" + order + "38=2.5|40=2|44=-1|59=6", "35=9|37=NONE");
        }
        runCommand(cluster, "close-day").assertExitCode(0);

        String date = listDays().get(0).get("date").asText();
        assertThat(runCommand(cluster, "export", "orders", "--date", date, "--format", "jsonl")
                        .parseJsonLines())
                .filteredOn(row -> row.get("exec_type").asText().equals("8"))
                .map(row -> Stream.of("cl_ord_id", "order_type", "time_in_force", "price", "order_quantity")
                        .map(column -> row.get(column).asText())
                        .collect(Collectors.joining(" ")))
                .containsExactly("A limit day 10 100", "B limit day 10 100", "C 40=2 59=6 -1 2.5");
    }

    @Test
    void explainsTheWaitForACommitAlsoFromTheArchive() {
        TestSession session = cluster.addSession();
        String symbol = cluster.allocateSymbol();
        List<NodeId> matchers = cluster.getNodes().getConfig().listNodes(NodeId.Kind.MATCHER);
        Instant resumeTime;
        try (FixClient broker = new FixClient(session)) {
            broker.logOn(cluster.getFixAddress(0));
            matchers.forEach(cluster.getNodes()::pauseNode);
            broker.sendMessage(formatBuy("SLOW", symbol, 1, "1"));
            Polling.sleepFor(Duration.ofMillis(200));
            resumeTime = Instant.now();
            matchers.forEach(cluster.getNodes()::resumeNode);
            TestCluster.waitUntil(
                    "the delay is recorded",
                    () -> runCommand(cluster, "audit", session.senderCompId(), "--explain")
                            .output()
                            .contains("|latest_commit_time="));
        }
        runCommand(cluster, "close-day").assertExitCode(0);

        String date = listDays().get(0).get("date").asText();
        assertThat(runCommand(cluster, "audit", session.senderCompId(), "--date", date, "--json")
                        .parseJsonLines())
                .filteredOn(row -> row.has("received_time"))
                .map(row -> Instant.parse(row.get("latest_commit_time").asText()))
                .isNotEmpty()
                .allSatisfy(time -> assertThat(time).isBetween(resumeTime, Instant.now()));
    }

    @Test
    void auditsRetiredDropCopy() {
        ReceivedMessage copy;
        try (FixClient dropCopy = cluster.logOnNewSession(0, "sender_comp_id=COPY", "firm=OWNER", "drop_copy=true");
                FixClient broker = cluster.logOnNewSession(0, "firm=OWNER")) {
            broker.expectResponse(formatBuy("A", cluster.allocateSymbol(), 1, "1") + "|59=1", "150=0");
            copy = dropCopy.expectMessage("11=A");
            dropCopy.logOut();
            cluster.waitUntilLoggedOut(dropCopy.getSession());
        }
        cluster.addSession("sender_comp_id=COPY", "firm=OWNER");

        checkAudit(runCommand(cluster, "audit", "COPY"), List.of(copy));
        runCommand(cluster, "close-day").assertExitCode(0);
        checkAudit(
                runCommand(
                        cluster,
                        "audit",
                        "COPY",
                        "--date",
                        listDays().get(0).get("date").asText()),
                List.of(copy));
    }

    /** A lone matcher cannot rule out another close today. Asserts that failure, and returns the output before it. */
    private CommandRun runWithoutLeader(String... arguments) {
        List<String> lines = runCommand(cluster, arguments)
                .assertExitCode(CommandException.UNAVAILABLE)
                .lines()
                .toList();
        assertThat(lines.getLast()).contains("may have missed a close");
        return new CommandRun(0, String.join("\n", lines.subList(0, lines.size() - 1)) + "\n");
    }

    private void checkTrades(String date, TestSession session, List<ReceivedMessage> reports) {
        List<JsonNode> rows = runWithoutLeader("export", "trades", "--date", date, "--format", "jsonl")
                .parseJsonLines();
        assertThat(rows.stream()
                        .collect(Collectors.groupingBy(row -> row.get("trade_id"), Collectors.counting()))
                        .values())
                .hasSizeGreaterThan(1)
                .containsOnly(2L);
        assertThat(rows.stream()
                        .filter(row -> row.get("session").asText().equals(session.senderCompId()))
                        .map(row -> Stream.of("exec_id", "trade_id", "cl_ord_id", "last_price", "last_quantity")
                                .map(name -> row.get(name).asText())
                                .toList()))
                .isEqualTo(reports.stream()
                        .filter(report -> report.hasFields("150=F"))
                        .map(report -> Stream.of(17, 527, 11, 31, 32)
                                .map(report::getValue)
                                .toList())
                        .toList());
    }

    private static void checkAudit(CommandRun audit, List<ReceivedMessage> expected) {
        assertThat(audit.assertExitCode(0)
                        .lines()
                        .map(line -> ReceivedMessage.parseMessage(line.replaceFirst("(\\|10=\\d+\\|).*", "$1"))))
                .zipSatisfy(expected, (actual, received) -> {
                    assertThat(actual.getContent()).isEqualTo(received.getContent());
                    assertThat(actual.getSeqNum()).as(actual.text()).isEqualTo(received.getSeqNum());
                });
    }

    private void waitForCopies(int copyCount) {
        TestCluster.waitUntil(
                copyCount + " copies of each day",
                () -> listDays().findValues("copies").stream().allMatch(copies -> copies.asInt() == copyCount));
    }

    private JsonNode listDays() {
        return runCommand(cluster, "archive", "list", "--json").parseJsonLines().getFirst();
    }
}
