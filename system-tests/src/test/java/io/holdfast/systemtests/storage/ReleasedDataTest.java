package io.holdfast.systemtests.storage;

import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens data directories that earlier releases wrote. releases/record_release.py describes and makes the archives. */
@Execution(ExecutionMode.SAME_THREAD)
class ReleasedDataTest {
    private static final Pattern PORT_PATTERN = Pattern.compile("(?<=port = )\\d+");
    private static final List<Integer> ORDER_STATE_TAGS = List.of(37, 39, 38, 44, 14, 151, 6);

    @AutoClose
    private static final PortReservation PORTS = PortReservation.reservePorts(3);

    private final Map<String, FixClient> brokers = new TreeMap<>();
    private final Set<String> execIds = new HashSet<>();
    private final Set<String> fillExecIds = new HashSet<>();
    private Path directory;
    private LocalCluster nodes;

    @AfterEach
    void deleteCluster() {
        brokers.values().forEach(FixClient::close);
        nodes.killAll();
        nodes.getConfig().listNodes().forEach(nodes::wipeNode);
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "e4be452-clean.zip",
                "e4be452-crash.zip",
                "fbf729a-clean.zip",
                "fbf729a-crash.zip",
                "fbf729a-limits.zip",
                "0fc5799f-clean.zip",
                "0fc5799f-crash.zip",
                "11ad1b87-clean.zip",
                "11ad1b87-crash.zip",
                "28ecaef4-clean.zip",
                "28ecaef4-crash.zip"
            })
    void resendsSameBodiesKeepsOrdersAndContinuesTrading(String archiveName) throws IOException {
        extractArchive(archiveName);
        nodes = new LocalCluster(directory);
        nodes.startAll();
        nodes.waitUntilReady(TestCluster.TIMEOUT);

        for (var entry : BrokersFile.readBrokers(directory.resolve("brokers.csv"))) {
            FixClient broker = new FixClient(TestSession.ofBroker(entry));
            brokers.put(entry.senderCompId(), broker);
            broker.setNextSeqNum(
                    Long.parseLong(readExpectedLines(broker, "next").getFirst()));
            broker.logOn(nodes.getConfig().gateways().getFirst().getFixAddress());
            checkResend(broker, hasVersion4OrLater(archiveName));
            checkOrderStates(broker);
        }

        // The resting order is from before the snapshot, and five closes of the day old.
        ReceivedMessage accepted = brokers.get("F002S01").expectResponse(formatSell("NEW", "SYM0000", 1, "8"), "150=0");
        ReceivedMessage fill = brokers.get("F001S01").expectMessage("150=F|11=GTC-LOWER0|31=8|32=1");
        assertThat(execIds).hasSizeGreaterThan(300).doesNotContain(accepted.getValue(17), fill.getValue(17));
        TestCluster.waitUntil("every node serves", () -> nodes.getStatus().isEveryNodeServing());
        TestCluster.waitUntil(
                "the latest cluster version",
                () -> nodes.getStatus()
                        .findLeader()
                        .filter(leader -> leader.activeVersion() == ClusterVersion.LATEST)
                        .isPresent());
        checkEachSymbolHasOneBook(brokers.get("F001S01"), brokers.get("F002S01"));
        checkExport(archiveName);
        checkAudit(archiveName);
        for (NodeId node : nodes.getConfig().listNodes()) {
            assertThat(nodes.getLogFile(node)).content().doesNotContain("ERROR", "Downloading the snapshot");
        }
    }

    @Test
    void appliesCopiesOfFormatVersion1WhoseGatewayHasLostItsDisk() throws IOException {
        extractArchive("fbf729a-crash.zip");
        assertThat(directory.resolve("gateway-1/held/gateway-0.v1")).isNotEmptyFile();
        nodes = new LocalCluster(directory);
        nodes.wipeNode(NodeId.ofGateway(0));
        nodes.startAll();
        nodes.waitUntilReady(TestCluster.TIMEOUT);

        FixClient broker = new FixClient(TestSession.ofBroker(
                BrokersFile.readBrokers(directory.resolve("brokers.csv")).getFirst()));
        brokers.put("F001S01", broker);
        broker.logOnWithReset(nodes.getConfig().gateways().getLast().getFixAddress());

        Stream.generate(() -> broker.receiveMessage().orElseThrow())
                .filter(message -> message.hasFields("11=HELD") || message.hasFields("35=0"))
                .findFirst()
                .orElseThrow()
                .assertFields("150=4|41=GTC-LOWER5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0fc5799f-clean.zip", "11ad1b87-clean.zip", "28ecaef4-clean.zip"})
    void restoresBackupAndExportsArchive(String archiveName) throws IOException {
        extractArchive(archiveName);
        nodes = new LocalCluster(directory);
        String backup = directory.resolve("backup").toString();
        CommandRun.runProcess(Launcher.createProcess(List.of("verify-backup", backup)))
                .assertExitCode(0);

        nodes.getConfig().listNodes().forEach(nodes::wipeNode);
        CommandRun.runCommand(
                        nodes,
                        "restore",
                        "--from",
                        backup,
                        "--node=matcher-0",
                        "--data-dir=" + nodes.getDataDirectory(NodeId.ofMatcher(0)))
                .assertExitCode(0);
        nodes.startAll();
        TestCluster.waitForRecoveringMatchers(nodes);
        CommandRun.runCommand(nodes, "force-recovery", "--accept-data-loss").assertExitCode(0);
        nodes.waitUntilReady(TestCluster.TIMEOUT);

        FixClient broker = new FixClient(TestSession.ofBroker(
                BrokersFile.readBrokers(directory.resolve("brokers.csv")).getFirst()));
        brokers.put("F001S01", broker);
        broker.logOnWithReset(nodes.getConfig().gateways().getFirst().getFixAddress());
        checkOrderStates(broker);
        checkRecordedExports(archiveName);
        checkRecordedExports(archiveName, "--archive", backup + "/archive");
    }

    private static boolean hasVersion4OrLater(String archiveName) {
        return archiveName.startsWith("11ad1b87") || archiveName.startsWith("28ecaef4");
    }

    private void checkRecordedExports(String archiveName, String... options) throws IOException {
        String date = Files.readString(directory.resolve("expected/export.date"));
        for (String kind : List.of("trades", "orders")) {
            String[] arguments = Stream.concat(
                            Stream.of("export", kind, "--date", date, "--format", "jsonl"), Stream.of(options))
                    .toArray(String[]::new);
            CommandRun recorded = new CommandRun(0, Files.readString(directory.resolve("expected/" + kind + ".jsonl")));
            // The backup is of the close's date, so the restore may have lost a further close.
            String output = CommandRun.runCommand(nodes, arguments).assertExitCode(CommandException.FAILED);
            String rows = output.replaceFirst("(?m)^holdfast: .*the cluster has lost what happened .*\\n", "");
            assertThat(new CommandRun(0, rows).parseJsonLines())
                    .isNotEmpty()
                    .containsExactlyElementsOf(recorded.parseJsonLines().stream()
                            .map(row -> archiveName.startsWith("28ecaef4")
                                    ? row
                                    : addLaterColumns(clearUnsentTerms((ObjectNode) row)))
                            .toList());
        }
    }

    /** Those releases had no trade cancels, and stored neither the aggressor nor the trade date. */
    private static JsonNode addLaterColumns(ObjectNode row) {
        return row.put("exec_ref_id", 0).putNull("aggressor").putNull("trade_date");
    }

    /** Those releases exported the zero value of a term that a report does not have. */
    private static ObjectNode clearUnsentTerms(ObjectNode row) {
        if (row.get("order_type").asText().equals("none")) {
            row.putNull(row.get("reason").asText().equals("unsupported_order_type") ? "price" : "time_in_force");
        }
        return row;
    }

    /** The orders at the limits include those of instruments that 0fc5799f has lost or duplicated. */
    private void checkEachSymbolHasOneBook(FixClient buyer, FixClient seller) throws IOException {
        CommandRun.runCommand(nodes, "apply-config", "--dry-run").assertExitCode(0);
        Set<String> orderIds = new HashSet<>();
        for (String line : readExpectedLines(buyer, "status")) {
            ReceivedMessage order = ReceivedMessage.parseMessage(line);
            if (order.getValue(11).startsWith("MAX-") && orderIds.add(order.getValue(37))) {
                skipReports(seller);
                seller.expectResponse(
                        formatSell(
                                "SELL-" + order.getValue(37),
                                order.getValue(55),
                                Long.parseLong(order.getValue(151)),
                                "10"),
                        "150=0");
                skipReports(buyer);
                buyer.expectResponse(formatStatus(order.getValue(11), order.getValue(55)), "150=I|39=2");
            }
        }
    }

    private static void skipReports(FixClient broker) {
        broker.sendMessage(formatStatus("FLUSH", "SYM0000") + "|790=SKIP");
        Stream.generate(() -> broker.receiveMessage().orElseThrow())
                .filter(message -> message.hasFields("790=SKIP"))
                .findFirst()
                .orElseThrow()
                .assertFields("150=I");
    }

    /**
     * An extracted journal is a copy, so its gateway counts as having lost its disk. A session that has not logged on since a crash of
     * that gateway is then taken over, and its reports without a committed number follow the Logon.
     */
    private void checkResend(FixClient broker, boolean hasOrphanedSessions) throws IOException {
        long logonSeqNum = broker.getLastReceivedSeqNum();
        boolean isTakenOver = hasOrphanedSessions && logonSeqNum > MatcherSettings.DEFAULT.sequenceLease();
        List<Map<Integer, String>> laterContents = new ArrayList<>();
        broker.sendMessage("35=2|7=1|16=" + logonSeqNum);
        Map<Long, Map<Integer, String>> contentBySeqNum = new TreeMap<>();
        for (long seqNum = 1; seqNum <= logonSeqNum; ) {
            ReceivedMessage message = broker.receiveMessage().orElseThrow();
            if (isTakenOver && message.getSeqNum() > logonSeqNum) {
                laterContents.add(message.assertFields("97=Y").getContent());
                continue;
            }
            message.assertFields("43=Y|34=" + seqNum);
            contentBySeqNum.put(seqNum, message.getContent());
            execIds.add(message.getValue(17));
            if (!message.getValue(32).isEmpty()) {
                fillExecIds.add(message.getValue(17));
            }
            seqNum = message.hasFields("35=4") ? Long.parseLong(message.getValue(36)) : seqNum + 1;
        }
        assertThat(laterContents).doesNotHaveDuplicates().noneMatch(contentBySeqNum::containsValue);
        for (String line : readExpectedLines(broker, "resend")) {
            ReceivedMessage expected = ReceivedMessage.parseMessage(line);
            assertThat(contentBySeqNum.get(expected.getSeqNum()))
                    .as("the resend of %s", expected)
                    .containsExactlyEntriesOf(expected.getContent());
        }
    }

    /** Every fill of the days that the earlier release has retained is in the export of one date. */
    private void checkExport(String archiveName) throws IOException {
        String firstRetainedExecId = ReceivedMessage.parseMessage(
                        readExpectedLines(brokers.get("F001S01"), "resend").getFirst())
                .getValue(17);

        CommandRun.runCommand(nodes, "close-day").assertExitCode(0);
        boolean isImported = archiveName.startsWith("e4be452") || archiveName.startsWith("fbf729a");
        List<String> exportedExecIds = listDates().stream()
                .flatMap(date -> exportTrades(date, isImported).stream())
                .map(row -> row.get("exec_id").asText())
                .toList();

        // One session's undelivered reports have outlived days that the earlier release reclaimed.
        fillExecIds.removeIf(execId -> Long.parseLong(execId) < Long.parseLong(firstRetainedExecId));
        assertThat(fillExecIds).isNotEmpty();
        assertThat(exportedExecIds).doesNotHaveDuplicates().containsAll(fillExecIds);
    }

    /** The command must fail, after its rows, if they include one of a cluster version below 3. */
    private List<JsonNode> exportTrades(String date, boolean isImported) {
        CommandRun export = CommandRun.runCommand(nodes, "export", "trades", "--date", date, "--format", "jsonl");
        List<JsonNode> rows =
                new CommandRun(0, export.output().replaceAll("(?m)^holdfast: .*\\n", "")).parseJsonLines();
        if (isImported
                && rows.stream()
                        .anyMatch(row -> fillExecIds.contains(row.get("exec_id").asText()))) {
            assertThat(export.assertExitCode(CommandException.FAILED)).contains("before cluster version 3");
        } else {
            export.assertExitCode(0);
        }
        return rows;
    }

    private void checkAudit(String archiveName) {
        for (CommandRun audit : List.of(
                CommandRun.runCommand(nodes, "audit", "F002S02"),
                CommandRun.runCommand(
                        nodes, "audit", "F002S02", "--date", listDates().getFirst()))) {
            assertThat(audit.output()).contains("|150=0|");
            if (hasVersion4OrLater(archiveName)) {
                assertThat(audit.output()).doesNotContain("before cluster version");
            } else {
                assertThat(audit.assertExitCode(CommandException.FAILED)).contains("before cluster version 4");
            }
        }
    }

    private List<String> listDates() {
        return CommandRun.runCommand(nodes, "archive", "list", "--json")
                .parseJsonLines()
                .getFirst()
                .findValuesAsText("date")
                .stream()
                .distinct()
                .toList();
    }

    private void checkOrderStates(FixClient broker) throws IOException {
        List<String> expectedLines = readExpectedLines(broker, "status");
        if (!expectedLines.isEmpty()) {
            skipReports(broker);
        }
        for (String line : expectedLines) {
            ReceivedMessage expected = ReceivedMessage.parseMessage(line);
            String request = "35=H|11=%s|55=%s|54=%s"
                    .formatted(expected.getValue(11), expected.getValue(55), expected.getValue(54));
            // One session has a rate limit, above which it gets a BusinessMessageReject.
            ReceivedMessage actual = Polling.pollUntil(
                    () -> broker.expectResponse(request, "43="),
                    answer -> answer.hasFields("35=8"),
                    TestCluster.TIMEOUT);
            for (int tag : ORDER_STATE_TAGS) {
                actual.assertFields("150=I|" + tag + "=" + expected.getValue(tag));
            }
        }
    }

    private List<String> readExpectedLines(FixClient broker, String suffix) throws IOException {
        return Files.readAllLines(
                directory.resolve("expected", broker.getSession().senderCompId() + "." + suffix));
    }

    private void extractArchive(String archiveName) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "release-");
        try (ZipInputStream archive = new ZipInputStream(getClass().getResourceAsStream("/releases/" + archiveName))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
        }
        Path configPath = directory.resolve("cluster.toml");
        String config = Files.readString(configPath);
        int recordedBasePort = PORT_PATTERN
                .matcher(config)
                .results()
                .mapToInt(port -> Integer.parseInt(port.group()))
                .min()
                .orElseThrow();
        int portShift = PORTS.getBasePort() - recordedBasePort;
        Files.writeString(
                configPath,
                PORT_PATTERN
                        .matcher(config)
                        .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portShift)));
    }
}
