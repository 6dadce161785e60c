package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.FeedsFile;
import io.holdfast.control.TlsFiles;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quickfix.ConfigError;

/** Stock clients and Holdfast's own tools follow the feeds of two learners. */
@Execution(ExecutionMode.SAME_THREAD)
class MarketDataTest {
    @AutoClose
    private static TestCluster cluster;

    private static List<FeedEntry> feeds;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startWithLearners(3, 2, "", _ -> {});
        feeds = cluster.getNodes().getClusterFile().readFeeds();
    }

    @AfterEach
    void startStoppedNodes() {
        cluster.startAllNodes();
    }

    @Test
    void bothFeedsContinueThroughLeaderKill() throws IOException, ConfigError {
        String symbol = cluster.allocateSymbol();
        try (FixClient broker = cluster.logOnNewSession(0);
                QuickFixFeedReader levels = new QuickFixFeedReader(feeds.getFirst(), broker.getSession(), symbol);
                NassauFeedReader first = new NassauFeedReader(feeds.getFirst(), 0);
                NassauFeedReader second = new NassauFeedReader(feeds.getLast(), first.getNextSequenceNumber())) {
            levels.waitForMessage("|35=W|");
            String orderId = broker.expectResponse(formatBuy("B", symbol, 100, "10.5"), "150=0")
                    .getValue(37);
            List<Long> tradeIds = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                if (index == 10) {
                    cluster.getNodes().killNode(cluster.findLeader());
                }
                tradeIds.add(sellOneShare(broker, symbol));
            }
            levels.waitForMessage("|279=1|269=0|55=" + symbol + "|270=10.5|271=80|");
            broker.expectResponse(formatMassCancel("M", "530=7"), "35=r");
            levels.waitForMessage("|279=2|269=0|55=" + symbol + "|270=10.5|");
            List<DirectBuffer> messages = first.readMessages(22);

            assertThat(second.readMessages(22)).isEqualTo(messages);
            assertThat(new OrderAddedDecoder()
                            .wrapAndApplyHeader(messages.getFirst(), 0, new MessageHeaderDecoder())
                            .orderId())
                    .hasToString(orderId);
            assertThat(messages.subList(1, 21)).map(MarketDataTest::getTradeId).isEqualTo(tradeIds);
            assertThat(FeedMessages.getTemplateId(messages.getLast(), 0)).isEqualTo(OrderRemovedDecoder.TEMPLATE_ID);
            assertThat(levels.listTradeIds()).isEqualTo(tradeIds);
            assertThat(levels.getLogonCount()).isEqualTo(1);
        }
    }

    @Test
    void auctionSurvivesLeaderKillAndTheFeedShowsEachTradeOnce() throws Exception {
        String symbol = cluster.allocateSymbol();
        TestSession session = cluster.addSession();
        try (StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "");
                QuickFixFeedReader levels = new QuickFixFeedReader(feeds.getFirst(), session, symbol)) {
            broker.waitUntilLoggedOn(1);
            levels.waitForMessage("|35=W|");
            runCommand(cluster, "instruments", "phase", "auction", symbol).assertExitCode(0);
            broker.expectResponse("35=e|324=S|263=0|55=" + symbol, "326=5");
            broker.expectResponse(Orders.formatOrder("MB", symbol, "54=1|38=100|40=1"), "150=0");
            broker.expectResponse(Orders.formatOrder("MS", symbol, "54=2|38=50|40=1"), "150=0");
            broker.expectResponse(formatBuy("B", symbol, 200, "10.1"), "150=0");
            broker.expectResponse(formatSell("S1", symbol, 200, "10"), "150=0");
            broker.expectResponse(formatSell("S2", symbol, 300, "10.1"), "150=0");
            broker.expectResponse(formatBuy("I", symbol, 1, "11") + "|59=3", "150=8|103=11");
            levels.waitForMessage("|269=4|55=" + symbol + "|270=10.1|271=300|");
            assertThat(runCommand(cluster, "book", symbol, "--json").assertExitCode(0))
                    .contains("\"market_buy_quantity\":100");

            runCommand(cluster, "snapshot").assertExitCode(0);
            cluster.getNodes().wipeNode(NodeId.ofLearner(1));
            cluster.startAllNodes();
            cluster.getNodes().killNode(cluster.findLeader());
            runCommand(cluster, "instruments", "phase", "continuous", symbol).assertExitCode(0);
            broker.sendMessage(formatBuy("C", symbol, 1, "10.1"));
            Set<Long> tradeIds = new LinkedHashSet<>();
            for (String fill : List.of(
                    "MB|32=50", "MS|32=50", "MB|32=50", "S1|32=50", "B|32=150", "S1|32=150", "B|32=50", "S2|32=50")) {
                tradeIds.add(Long.parseLong(
                        broker.expectMessage("150=F|31=10.1|11=" + fill).getValue(527)));
            }
            broker.expectMessage("150=0|11=C");
            tradeIds.add(Long.parseLong(broker.expectMessage("150=F|11=C").getValue(527)));

            levels.waitForMessage("|269=1|55=" + symbol + "|270=10.1|271=249|");
            assertThat(levels.listTradeIds()).containsExactlyElementsOf(tradeIds);
            assertThat(String.join("", levels.listMessages()))
                    .containsSubsequence("|326=5|", "|279=2|269=0|", "|326=17|");
            assertThat(runCommand(cluster, "watch", "--once", symbol).assertExitCode(0))
                    .contains(symbol + " is continuous");
            broker.assertNeverLoggedOut();
        }
    }

    @Test
    void learnerThatRestartsFromSnapshotGivesTheSameNumbers() throws IOException {
        String symbol = cluster.allocateSymbol();
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponses(100, index -> formatBuy("B" + index, symbol, 5, "10"), "150=0");
            runCommand(cluster, "snapshot").assertExitCode(0);
            cluster.getNodes().wipeNode(NodeId.ofLearner(0));
            cluster.startAllNodes();
            try (NassauFeedReader survivor = new NassauFeedReader(feeds.getLast(), 0);
                    NassauFeedReader restarted =
                            new NassauFeedReader(feeds.getFirst(), survivor.getNextSequenceNumber())) {
                long tradeId = sellOneShare(broker, symbol);

                assertThat(restarted.readMessages(1))
                        .isEqualTo(survivor.readMessages(1))
                        .map(MarketDataTest::getTradeId)
                        .containsExactly(tradeId);
            }
        }
    }

    @Test
    void watchAndExampleSubscriberContinueAtAnotherLearner(@TempDir Path directory) throws IOException {
        String symbol = cluster.allocateSymbol();
        Path watchOutput = directory.resolve("watch.txt");
        Path exampleOutput = directory.resolve("example.txt");
        List<Process> processes = List.of(
                startProcess(
                        Launcher.createProcess(List.of(
                                "watch",
                                symbol,
                                "--config",
                                cluster.getNodes().getClusterFile().path().toString())),
                        watchOutput),
                startProcess(
                        new ProcessBuilder(
                                System.getProperty("java.home") + "/bin/java",
                                "../examples/FeedSubscriber.java",
                                cluster.getDirectory()
                                        .resolve(FeedsFile.FILE_NAME)
                                        .toString()),
                        exampleOutput));
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("B", symbol, 300, "10.5"), "150=0");
            waitForOutput(watchOutput, "from learner-0\\s+BID_QUANTITY.*\\s300 +10.5 ");
            waitForOutput(exampleOutput, "logged in at \\w{10} ");
            cluster.getNodes().killNode(NodeId.ofLearner(0));
            long tradeId = sellOneShare(broker, symbol);

            waitForOutput(watchOutput, "(?s)from learner-1.*299 +10.5 .*10.5 +1 +" + tradeId);
            waitForOutput(exampleOutput, symbol + ": 1 at 10.5, trade " + tradeId);

            // No message shows a market order, so this trade is a HiddenTradeExecuted.
            runCommand(cluster, "instruments", "phase", "auction", symbol).assertExitCode(0);
            broker.expectResponse(Orders.formatOrder("MB", symbol, "54=1|38=777|40=1"), "150=0");
            broker.expectResponse(Orders.formatOrder("MS", symbol, "54=2|38=777|40=1"), "150=0");
            runCommand(cluster, "instruments", "phase", "continuous", symbol).assertExitCode(0);
            waitForOutput(
                    exampleOutput,
                    symbol + ": 777 at 10.5, trade "
                            + broker.expectMessage("150=F").getValue(527));
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
        assertThat(runCommand(cluster, "watch", "--once", "UNKNOWN").assertExitCode(2))
                .contains("no instrument 'UNKNOWN'");
    }

    @Test
    void addedSubscriberIsServedUntilRevoked(@TempDir Path directory) throws IOException {
        Path feedsFile = directory.resolve("acme.csv");
        runCommand(cluster, "subscribers", "add", "acme", "--output", feedsFile.toString())
                .assertExitCode(0);
        assertThat(runCommand(cluster, "subscribers", "list").assertExitCode(0)).contains("ACME", "FEED01");
        waitForOutput(cluster.getNodes().getLogFile(NodeId.ofLearner(0)), "subscribers=2");
        try (NassauFeedReader reader =
                new NassauFeedReader(FeedsFile.readFeeds(feedsFile).getFirst(), 0)) {
            runCommand(cluster, "subscribers", "revoke", "ACME").assertExitCode(0);
            reader.waitForDisconnect();
        }
    }

    @Test
    void bothPortsUseTheCertificateOfTheFixPorts(@TempDir Path storeDirectory) {
        TlsFiles.writeKeyStore(storeDirectory);
        String settings = TlsFiles.SETTINGS.replace("\"tls.", "\"" + storeDirectory + "/tls.");
        try (TestCluster tlsCluster = TestCluster.startWithLearners(1, 1, settings, _ -> {})) {
            ClusterFile file = tlsCluster.getNodes().getClusterFile();
            String symbol = tlsCluster.allocateSymbol();
            try (FixClient subscriber = new FixClient(
                    TestSession.ofBroker(file.readBrokers().getFirst()),
                    file.config().fixTls().createContext().getSocketFactory())) {
                FeedEntry feed = file.readFeeds().getFirst();
                subscriber.logOnWithReset(new InetSocketAddress(feed.host(), feed.fixPort()));
                subscriber.expectResponse("35=V|262=id|263=0|264=0|267=1|269=0|146=1|55=" + symbol, "35=W|268=0");
            }
            assertThat(runCommand(tlsCluster, "watch", "--once", symbol).assertExitCode(0))
                    .contains(symbol + " is continuous");
            assertThat(LocalCluster.stopAll(tlsCluster.getDirectory())).isEqualTo(3);
        }
    }

    /** Returns the trade's ID. */
    private static long sellOneShare(FixClient broker, String symbol) {
        broker.expectResponse(formatSell(UUID.randomUUID().toString(), symbol, 1, "10"), "150=0");
        broker.expectMessage("150=F");
        return Long.parseLong(broker.expectMessage("150=F").getValue(527));
    }

    private static long getTradeId(DirectBuffer message) {
        return new OrderExecutedDecoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                .tradeId();
    }

    private static Process startProcess(ProcessBuilder builder, Path outputFile) throws IOException {
        return builder.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }

    private static void waitForOutput(Path file, String pattern) {
        waitUntil(
                file + " has " + pattern,
                () -> Pattern.compile(pattern).matcher(contentOf(file.toFile())).find());
    }
}
