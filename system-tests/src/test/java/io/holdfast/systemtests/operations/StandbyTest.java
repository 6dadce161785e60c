package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/standby.md, and the backup and the export from a learner. */
class StandbyTest {
    private static final NodeId LEARNER = NodeId.ofLearner(0);
    private static final String SYMBOL = "SYM0000";

    @AutoClose
    private final TestCluster cluster =
            TestCluster.startWithLearners(1, 1, "[storage]\nreport_retention_hours = 0\n", _ -> {});

    @AutoClose
    private final PortReservation sparePorts = PortReservation.reservePorts(1);

    private final LocalCluster nodes = cluster.getNodes();
    private final Path standbyDirectory = cluster.getDirectory().resolve("standby");

    @AfterEach
    void removeSpareNodes() {
        if (Files.exists(standbyDirectory)) {
            try (LocalCluster spare = new LocalCluster(standbyDirectory)) {
                spare.getConfig().listNodes().forEach(spare::wipeNode);
            }
        }
    }

    @Test
    void promotesLearnerAfterDrillAndRepeatsNoIdOrMsgSeqNum() throws IOException {
        assertThat(promoteLearner("--accept-data-loss").assertExitCode(CommandException.INVALID_INPUT))
                .contains("init-standby");
        runInProcess(cluster, "init-standby", "--base-port=" + sparePorts.getBasePort())
                .assertExitCode(0);
        TestSession idleSession = cluster.addSession();
        try (FixClient broker = cluster.logOnNewSession(0);
                FixClient refusedBroker = cluster.logOnNewSession(0);
                FixClient idleBroker = new FixClient(idleSession)) {
            broker.expectResponse(formatBuy("CLOSED", SYMBOL, 10, "4"), "150=0");
            runInProcess(cluster, "close-day").assertExitCode(0);
            broker.expectMessage("150=C");
            String expectedExport = exportOrders(nodes);
            waitUntil(
                    "the learner's export",
                    () -> exportOrders(nodes, "--learner=learner-0").equals(expectedExport));

            assertThat(promoteLearner("--drill").assertExitCode(0)).contains("The venue is unchanged");
            assertThat(standbyDirectory.resolve("matcher-0")).doesNotExist();
            promoteLearner("--accept-data-loss").assertExitCode(CommandException.REFUSED);
            Path unfinishedFile = Files.createFile(standbyDirectory.resolve("last-reports.csv.unfinished"));
            Files.writeString(standbyDirectory.resolve("promotion.index"), "1");
            assertThat(promoteLearner("--accept-data-loss").assertExitCode(CommandException.REFUSED))
                    .contains("has a leader");

            ReceivedMessage lastReport =
                    broker.expectResponse(formatBuy("KEPT", SYMBOL, 10, "5") + GOOD_TILL_CANCEL, "150=0");
            refusedBroker.expectResponse(formatCancel("REFUSED", "UNKNOWN", SYMBOL), "35=9");
            String feedSession = fetchFeedSession(nodes);
            long commitIndex = nodes.getClient().queryLeader().commitIndex();
            waitUntil(
                    "the learner's copy",
                    () -> nodes.getClient().queryNode(LEARNER).durableIndex() >= commitIndex);
            nodes.killNode(LEARNER);
            ReceivedMessage lostReport = broker.expectResponse(formatBuy("LOST", SYMBOL, 10, "3"), "150=0");
            idleBroker.logOn(cluster.getFixAddress(0));
            idleBroker.expectResponse(formatBuy("LOST", SYMBOL, 10, "3"), "150=0");
            nodes.killAll();
            nodes.startNode(LEARNER);
            waitUntil(
                    "the learner's start",
                    () -> nodes.getClient().queryNode(LEARNER).state() != null);

            assertThat(promoteLearner("--accept-data-loss").assertExitCode(CommandException.REFUSED))
                    .contains("has copied the state until entry 1, but learner-0 has entry");
            Files.delete(unfinishedFile);

            promoteLearner("--accept-data-loss").assertExitCode(0);

            assertThat(standbyDirectory.resolve("learner-0/promoted-subscribers.csv"))
                    .hasSameTextualContentAs(nodes.getClusterFile().getSubscribersPath());

            assertThat(Files.readAllLines(standbyDirectory.resolve("last-reports.csv")))
                    .filteredOn(line -> line.contains('"' + broker.getSession().senderCompId() + '"'))
                    .singleElement()
                    .asString()
                    .contains("\"KEPT\"", "\"%s\",\"%s\"".formatted(lastReport.getValue(37), lastReport.getValue(17)));
            assertThat(Files.readAllLines(standbyDirectory.resolve("last-reports.csv")))
                    .as("a row with an empty exec_id between order_id and trade_id")
                    .filteredOn(line -> line.contains("\"cancel_reject\""))
                    .singleElement()
                    .asString()
                    .contains("\"REFUSED\",\"UNKNOWN\",\"%s\",\"\",\"0\",\"\",\"0\"".formatted(SYMBOL));
            try (LocalCluster spare = new LocalCluster(standbyDirectory)) {
                assertThat(spare.getConfig().clusterId())
                        .isNotEqualTo(nodes.getConfig().clusterId());
                assertTradesOnStandby(spare, broker.getSession(), lostReport);
                assertNumbersAreNewWithoutReset(spare, idleBroker);
                assertThat(fetchFeedSession(spare)).isNotEqualTo(feedSession);
                // The promotion may have lost a further close of that date, unless midnight has passed.
                assertThat(exportOrders(spare))
                        .matches(Pattern.quote(expectedExport) + "(holdfast: .* has lost what happened .*\\n)?");
            }
            promoteLearner("--drill").assertExitCode(CommandException.REFUSED);
        }
    }

    @Test
    void promotesLearnerWithDamagedOldDayInsideItsDataDirectory() throws IOException {
        runInProcess(cluster, "init-standby", "--matchers=1", "--learners=0", "--base-port=" + sparePorts.getBasePort())
                .assertExitCode(0);
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("CLOSED", SYMBOL, 10, "4"), "150=0");
            broker.logOut();
        }
        waitUntil("a reclaimed day", () -> {
            runInProcess(cluster, "close-day").assertExitCode(0);
            return new ClusterArchive(nodes.getClient()).listDays().getFirst().reclaimedSet() != 0;
        });
        long commitIndex = nodes.getClient().queryLeader().commitIndex();
        ClusterArchive archive = new ClusterArchive(nodes.getClient(), LEARNER);
        waitUntil(
                "the learner's copy",
                () -> nodes.getClient().queryNode(LEARNER).appliedIndex() >= commitIndex
                        && !archive.listDaysOf(LEARNER).getFirst().holders().isEmpty());
        String dayPath = archive.listDaysOf(LEARNER).getFirst().file().getPath();
        nodes.killNode(NodeId.ofMatcher(0));
        nodes.killNode(NodeId.ofGateway(0));
        try (FileChannel file =
                FileChannel.open(nodes.getDataDirectory(LEARNER).resolve(dayPath), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, -1), /* position= */ 40);
        }
        Path siblingFile = Files.writeString(standbyDirectory.resolve("promotion-backup"), "not the promotion's");

        promoteLearner("--accept-data-loss").assertExitCode(0);

        assertThat(siblingFile).exists();
        assertThat(standbyDirectory.resolve("matcher-0/promotion-backup")).doesNotExist();
        assertInterruptedPromotionStartsGateway();
        assertRepeatKeepsTheServedCluster();
    }

    @Test
    void drillWipesNoSpareMatcherThatHasData(@TempDir Path otherDirectory) {
        runInProcess(cluster, "init-standby", "--matchers=1", "--base-port=" + sparePorts.getBasePort())
                .assertExitCode(0);
        try (LocalCluster spare = new LocalCluster(standbyDirectory)) {
            spare.startNodes(List.of(NodeId.ofMatcher(0)));
            waitUntil(
                    "a spare leader",
                    () -> spare.getClient().queryMatchers().findLeader().isPresent());

            CommandRun run = runCommand(
                    cluster,
                    "promote-standby",
                    "learner-0",
                    "--drill",
                    "--node-script=/bin/false",
                    "--data-dir=" + otherDirectory.resolve("matcher-0"));

            assertThat(run.assertExitCode(CommandException.REFUSED)).contains("matcher-0 is formatted or has data");
            assertThat(otherDirectory).isEmptyDirectory();
        }
    }

    @Test
    void newLearnerCopiesTheArchiveAndServesBackup(@TempDir Path backup) {
        nodes.wipeNode(LEARNER);
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("CLOSED", SYMBOL, 10, "4"), "150=0");
            broker.logOut();
        }
        waitUntil("a reclaimed day", () -> {
            runInProcess(cluster, "close-day").assertExitCode(0);
            return new ClusterArchive(nodes.getClient()).listDays().getFirst().reclaimedSet() != 0;
        });
        String expectedExport = exportOrders(nodes);
        runInProcess(cluster, "snapshot").assertExitCode(0);
        nodes.startNode(LEARNER);
        waitUntil(
                "the learner's export",
                () -> exportOrders(nodes, "--learner=learner-0").equals(expectedExport));

        waitUntil("the backup", () -> {
            IoUtil.delete(backup.toFile(), /* ignoreFailures= */ false);
            return runInProcess(cluster, "backup", "learner-0", "--to=" + backup)
                            .exitCode()
                    == 0;
        });

        CommandRun.runProcess(Launcher.createProcess(List.of("verify-backup", backup.toString())))
                .assertExitCode(0);
        assertThat(exportOrders(nodes, "--archive=" + backup.resolve("archive")))
                .contains("\"CLOSED\"")
                .isEqualTo(expectedExport);
    }

    /** Restores the files and processes of a promotion that was ended just before the start of its gateway. */
    private void assertInterruptedPromotionStartsGateway() throws IOException {
        Path unfinishedFile = standbyDirectory.resolve("last-reports.csv.unfinished");
        Files.copy(standbyDirectory.resolve("last-reports.csv"), unfinishedFile);
        try (LocalCluster spare = new LocalCluster(standbyDirectory)) {
            spare.killNode(NodeId.ofGateway(0));
            assertPromotionNamesOutdatedGateway(spare);
            spare.killNode(NodeId.ofGateway(0));
            long seqNum = spare.getClient().listSessions().getFirst().nextOutboundSeqNum();

            promoteLearner("--accept-data-loss").assertExitCode(0);

            assertThat(spare.getClient().queryNode(NodeId.ofGateway(0)).acceptsLogons())
                    .isTrue();
            assertThat(spare.getClient().listSessions().getFirst().nextOutboundSeqNum())
                    .isEqualTo(seqNum);
        }
        assertThat(unfinishedFile).doesNotExist();
        promoteLearner("--accept-data-loss").assertExitCode(CommandException.REFUSED);
    }

    /** The learner has another entry than the copy, as if the old cluster had run since. */
    private void assertRepeatKeepsTheServedCluster() throws IOException {
        Path unfinishedFile = standbyDirectory.resolve("last-reports.csv.unfinished");
        Files.writeString(standbyDirectory.resolve("promotion.index"), "1");
        Files.copy(standbyDirectory.resolve("last-reports.csv"), unfinishedFile);
        promoteLearner("--accept-data-loss").assertExitCode(0);

        Files.copy(standbyDirectory.resolve("last-reports.csv"), unfinishedFile);
        try (LocalCluster spare = new LocalCluster(standbyDirectory)) {
            spare.killNode(NodeId.ofGateway(0));
        }
        assertThat(promoteLearner("--accept-data-loss").assertExitCode(CommandException.REFUSED))
                .contains("may have served brokers")
                .doesNotContain("aside");
    }

    private void assertPromotionNamesOutdatedGateway(LocalCluster spare) throws IOException {
        Path configPath = spare.getClusterFile().path();
        String text = Files.readString(configPath);
        String outdatedText = text.replace("report_retention_hours = 0", "report_retention_hours = 1");
        assertThat(outdatedText).isNotEqualTo(text);
        Files.writeString(configPath, outdatedText);
        spare.startNode(NodeId.ofGateway(0));
        waitUntil(
                "the gateway's start",
                () -> spare.getClient().queryNode(NodeId.ofGateway(0)).state() != null);
        Files.writeString(configPath, text);

        assertThat(promoteLearner("--accept-data-loss").assertExitCode(CommandException.FAILED))
                .contains("on gateway-0, report_retention_hours is 1, expected 0");
    }

    private void assertTradesOnStandby(LocalCluster spare, TestSession session, ReceivedMessage lostReport) {
        try (FixClient broker = new FixClient(session)) {
            broker.logOnWithReset(spare.getConfig().gateways().getFirst().getFixAddress());
            sendAndExpect(broker, formatStatus("LOST", SYMBOL), "150=I|103=5");
            broker.expectResponse(formatSell("EARLY", SYMBOL, 10, "6"), "150=8|103=2");
            broker.expectResponse(formatCancel("C", "KEPT", SYMBOL), "150=4");
            runCommand(spare, "resume").assertExitCode(0);
            ReceivedMessage report = broker.expectResponse(formatSell("NEW", SYMBOL, 10, "6"), "150=0");
            for (int tag : List.of(17, 37)) {
                assertThat(Long.parseLong(report.getValue(tag)))
                        .isGreaterThan(Long.parseLong(lostReport.getValue(tag)));
            }
        }
    }

    /** The learner has never seen this session log on. */
    private static void assertNumbersAreNewWithoutReset(LocalCluster spare, FixClient previousBroker) {
        try (FixClient broker = new FixClient(previousBroker.getSession())) {
            broker.setNextSeqNum(previousBroker.getNextSeqNum());
            broker.sendLogon(spare.getConfig().gateways().getFirst().getFixAddress(), "108=30");
            assertThat(Long.parseLong(broker.getSocket()
                            .readMessage()
                            .orElseThrow()
                            .assertFields("35=A")
                            .getValue(34)))
                    .isGreaterThan(previousBroker.getLastReceivedSeqNum());
        }
    }

    /** Skips the surviving reports, which repeat with 97=Y. */
    private static void sendAndExpect(FixClient broker, String request, String responseFields) {
        broker.sendMessage(request);
        ReceivedMessage message = broker.receiveMessage().orElseThrow();
        while (message.hasFields("97=Y")) {
            message = broker.receiveMessage().orElseThrow();
        }
        assertThat(message.hasFields(responseFields))
                .as("%s has %s", message, responseFields)
                .isTrue();
    }

    private static String fetchFeedSession(LocalCluster source) {
        List<String> sessions = new ArrayList<>();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            FeedClient client =
                    new FeedClient(loop, null, source.getClusterFile().readFeeds(), new FeedClient.Listener() {
                        @Override
                        public void onSnapshotMessage(DirectBuffer buffer, int offset, int length) {
                            if (FeedMessages.getTemplateId(buffer, offset) == SnapshotStartedDecoder.TEMPLATE_ID) {
                                sessions.add(new SnapshotStartedDecoder()
                                        .wrapAndApplyHeader(
                                                buffer, offset, new io.holdfast.marketdata.sbe.MessageHeaderDecoder())
                                        .session());
                                loop.stop();
                            }
                        }
                    });
            long deadlineNs = loop.getClock().getNanoTime() + TestCluster.TIMEOUT.toNanos();
            loop.run(nowNs -> {
                assertThat(nowNs).as("the time of the first snapshot").isLessThan(deadlineNs);
                return client.doWork(nowNs);
            });
        }
        return sessions.getFirst();
    }

    private static String exportOrders(LocalCluster source, String... options) {
        String date = new ClusterArchive(source.getClient())
                .listDays()
                .getFirst()
                .file()
                .date()
                .toString();
        return runCommand(
                        source,
                        Stream.concat(Stream.of("export", "orders", "--date", date), Stream.of(options))
                                .toArray(String[]::new))
                .output();
    }

    private CommandRun promoteLearner(String option) {
        return runCommand(cluster, "promote-standby", "learner-0", option);
    }
}
