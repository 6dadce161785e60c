package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.marketdata.sbe.InstrumentDefinedDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.sbe.TradeCancelledDecoder;
import io.holdfast.protocol.TickTable;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quickfix.ConfigError;

/** Trades and their cancels, as QuickFIX/J, the feeds and the records show them. */
@Execution(ExecutionMode.SAME_THREAD)
class TradesTest {
    @AutoClose
    private static TestCluster cluster;

    private final List<StockEngine> engines = new ArrayList<>();
    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startWithLearners(3, 1, "", _ -> {});
    }

    @AfterEach
    void closeEngines() {
        engines.forEach(engine -> engine.assertNoSessionMessage("3"));
        engines.forEach(StockEngine::close);
        cluster.startAllNodes();
    }

    @Test
    void cancelReachesBothSidesTheDropCopyTheFeedsAndTheRecordsAfterLeaderKill() throws Exception {
        TestSession buyerSession = cluster.addSession();
        StockEngine buyer = startEngine(buyerSession);
        StockEngine seller = startEngine(cluster.addSession("begin_string=FIX.4.2"));
        StockEngine copy = startEngine(
                cluster.addSession("begin_string=FIXT.1.1", "drop_copy=true", "firm=" + buyerSession.firm()));
        FeedEntry feed = cluster.getNodes().getClusterFile().readFeeds().getFirst();
        try (QuickFixFeedReader levels = new QuickFixFeedReader(feed, buyerSession, symbol);
                NassauFeedReader orders = new NassauFeedReader(feed, 0)) {
            levels.waitForMessage("|35=W|");
            seller.expectResponse(formatSell("S1", symbol, 10, "10"), "150=0");
            seller.expectResponse(formatSell("S2", symbol, 30, "12"), "150=0");
            buyer.expectResponse(formatBuy("B", symbol, 100, "12"), "150=0");
            buyer.expectMessage("150=F|31=10");
            ReceivedMessage fill = buyer.expectMessage("150=F|31=12|14=40|6=11.5");
            seller.expectMessage("11=S1|150=2");
            String sellExecId = seller.expectMessage("11=S2|150=2").getValue(17);
            String tradeId = fill.getValue(527);

            cluster.getNodes().killNode(cluster.findLeader());
            assertThat(runCommand(cluster, "trades", "cancel", tradeId, "--reason", "wrong price")
                            .assertExitCode(0))
                    .contains("30 " + symbol + " at 12");
            runCommand(cluster, "trades", "cancel", tradeId, "--reason", "again")
                    .assertExitCode(4);

            String expectedFields =
                    "150=H|11=B|39=1|38=70|14=10|151=60|6=10|31=12|32=30|527=" + tradeId + "|19=" + fill.getValue(17);
            buyer.expectMessage(expectedFields);
            for (String earlierFields : List.of("150=0", "150=F", "150=F")) {
                copy.expectMessage(earlierFields);
            }
            copy.expectMessage(expectedFields);
            seller.expectMessage("20=1|150=2|11=S2|39=2|38=0|14=0|151=0|6=0|32=30|19=" + sellExecId);
            buyer.expectResponse(formatStatus("B", symbol), "150=I|38=70|14=10|151=60");
            levels.waitForMessage("|279=2|269=2|278=" + tradeId + "|55=" + symbol + "|270=12|271=30|");
            assertThat(new TradeCancelledDecoder()
                            .wrapAndApplyHeader(
                                    orders.expectMessages(
                                            OrderAddedDecoder.TEMPLATE_ID,
                                            OrderAddedDecoder.TEMPLATE_ID,
                                            OrderExecutedDecoder.TEMPLATE_ID,
                                            OrderExecutedDecoder.TEMPLATE_ID,
                                            OrderAddedDecoder.TEMPLATE_ID,
                                            TradeCancelledDecoder.TEMPLATE_ID),
                                    0,
                                    new io.holdfast.marketdata.sbe.MessageHeaderDecoder())
                            .tradeId())
                    .hasToString(tradeId);
            assertThat(runCommand(cluster, "audit", buyerSession.senderCompId(), "--cl-ord-id", "B")
                            .assertExitCode(0))
                    .contains("|150=H|", "|19=" + fill.getValue(17) + "|");
            assertThat(runCommand(cluster, "history", "commands").assertExitCode(0))
                    .contains("wrong price");

            String date = LocalDate.now(ZoneOffset.UTC).toString();
            runCommand(cluster, "close-day").assertExitCode(0);
            runCommand(cluster, "trades", "cancel", String.valueOf(Long.parseLong(tradeId) - 1), "--reason", "late")
                    .assertExitCode(4);
            assertThat(runCommand(cluster, "export", "trades", "--date", date, "--format", "jsonl")
                            .parseJsonLines())
                    .filteredOn(row -> row.get("exec_type").asText().equals("H")
                            && row.get("symbol").asText().equals(symbol))
                    .map(row -> row.get("trade_id") + " " + row.get("exec_ref_id"))
                    .containsExactly(tradeId + " " + fill.getValue(17), tradeId + " " + sellExecId);
            runCommand(cluster, "export", "orders", "--date", date).assertExitCode(0);
        }
    }

    @Test
    void fillsHaveLiquidityFlagAndTradeDateAndAreExportedDuringTheDayAfterLeaderKill() throws Exception {
        StockEngine seller = startEngine(cluster.addSession());
        StockEngine buyer = startEngine(cluster.addSession("begin_string=FIXT.1.1"));
        StockEngine oldBuyer = startEngine(cluster.addSession("begin_string=FIX.4.2"));
        TestSession clearingSession = cluster.addSession("drop_copy=venue", "trades_only=true");
        StockEngine clearing = startEngine(clearingSession);
        seller.expectResponse(formatSell("S", symbol, 10, "10"), "150=0");
        buyer.expectResponse(formatBuy("B", symbol, 4, "10"), "150=0");
        ReceivedMessage fill = buyer.expectMessage("150=F|851=2");
        String tradeDate = fill.getValue(75);
        seller.expectMessage("150=F|851=1|75=" + tradeDate);
        cluster.getNodes().killNode(cluster.findLeader());
        oldBuyer.expectResponse(formatBuy("O", symbol, 6, "10"), "150=0");
        oldBuyer.expectMessage("150=2|851=|75=" + tradeDate);
        runCommand(cluster, "trades", "cancel", fill.getValue(527), "--reason", "test")
                .assertExitCode(0);

        assertThat(fill.getValue(60)).startsWith(tradeDate);
        for (String fields : List.of("F|11=B|851=2", "F|11=S|851=1", "F|11=O", "F|11=S", "H|11=B|851=", "H|11=S")) {
            clearing.expectMessage("150=" + fields);
        }
        CommandRun export = runCommand(cluster, "export", "trades", "--format", "jsonl");
        export.assertExitCode(0);
        assertThat(export.parseJsonLines())
                .filteredOn(row -> row.get("symbol").asText().equals(symbol))
                .allMatch(row -> row.get("trade_date").asText().replace("-", "").equals(tradeDate))
                .map(row -> row.get("exec_type").asText() + " "
                        + row.get("cl_ord_id").asText() + " "
                        + row.get("aggressor").asText())
                .containsExactly("F B buy", "F S buy", "F O buy", "F S buy", "H B null", "H S null");
        runCommand(cluster, "close-day").assertExitCode(0);
        assertThat(runCommand(cluster, "export", "trades", "--format", "jsonl").assertExitCode(0))
                .isEmpty();
        String date =
                LocalDate.parse(tradeDate, DateTimeFormatter.BASIC_ISO_DATE).toString();
        assertThat(runCommand(cluster, "audit", clearingSession.senderCompId(), "--date", date)
                        .assertExitCode(0)
                        .lines())
                .map(line -> line.replaceAll(".*\\|34=(\\d+)\\|.*\\|150=(.)\\|.*", "$1$2"))
                .containsExactly("2F", "3F", "4F", "5F", "6H", "7H");
    }

    @Test
    void dailyLimitOnExecutedNotionalOutlastsLeaderKill() throws Exception {
        TestSession session = TestSession.ofBroker(
                cluster.getNodes().getClusterFile().readBrokers().getFirst());
        cluster.writeFile("firms.csv", "firm,max_executed_notional\n" + session.firm() + ",100\n");
        runCommand(cluster, "apply-config").assertExitCode(0);
        StockEngine buyer = startEngine(session);
        startEngine(cluster.addSession()).expectResponse(formatSell("S", symbol, 100, "10"), "150=0");
        buyer.expectResponse(formatBuy("A", symbol, 8, "10") + "|59=3", "150=0");
        buyer.expectMessage("150=F");

        cluster.getNodes().killNode(cluster.findLeader());

        buyer.expectResponse(formatBuy("B", symbol, 3, "10") + "|59=3", "150=8|103=3");
        assertThat(runCommand(cluster, "firms", "list", "--json").assertExitCode(0))
                .contains("\"max_executed_notional\":100,\"executed_notional\":80");
    }

    @Test
    void goodTillDateOrderExpiresAtTheCloseOfItsDateAfterLeaderKill() throws Exception {
        StockEngine buyer = startEngine(cluster.addSession());
        StockEngine seller = startEngine(cluster.addSession("begin_string=FIX.4.2"));
        LocalDate date = LocalDate.now(ZoneOffset.UTC);
        String today = "|59=6|432=" + date.format(DateTimeFormatter.BASIC_ISO_DATE);
        String later = "|59=6|432=" + date.plusDays(3).format(DateTimeFormatter.BASIC_ISO_DATE);
        try (QuickFixFeedReader levels = new QuickFixFeedReader(
                cluster.getNodes().getClusterFile().readFeeds().getFirst(), cluster.addSession(), symbol)) {
            levels.waitForMessage("|35=W|");
            buyer.expectResponse(formatBuy("P", symbol, 1, "9") + "|59=6|432=20200101", "150=8|59=6|432=20200101");
            buyer.expectResponse(formatBuy("I", symbol, 1, "9") + "|59=6|432=20990230", "150=8|103=11");
            buyer.expectResponse(formatBuy("T", symbol, 10, "10") + today, "150=0" + today);
            buyer.expectResponse(formatBuy("L", symbol, 10, "9") + later, "150=0" + later);

            buyer.expectResponse(formatReplace("L1", "L", symbol, 5, "9") + today, "35=9");
            buyer.expectResponse(formatReplace("L2", "L", symbol, 5, "9") + "|59=1", "35=9");
            buyer.expectResponse(formatReplace("L3", "L", symbol, 5, "9"), "150=5" + later);
            cluster.getNodes().killNode(cluster.findLeader());
            assertThat(runCommand(cluster, "orders", "list", "--symbol", symbol).assertExitCode(0))
                    .contains("good_till_date " + date);

            runCommand(cluster, "close-day").assertExitCode(0);

            buyer.expectMessage("11=T|150=C" + today);
            levels.waitForMessage("|279=2|269=0|");
            seller.expectResponse(formatSell("S", symbol, 5, "9") + later, "150=0" + later);
            buyer.expectMessage("11=L3|150=F|31=9|39=2" + later);
            assertThat(runCommand(cluster, "export", "orders", "--date", date.toString())
                            .assertExitCode(0)
                            .lines())
                    .anyMatch(line -> line.matches(".*end_of_day.,.T.,.*good_till_date.*432=.*"));
        }
    }

    @Test
    void splitAndNewTickTableCancelRestingOrdersAcrossLeaderKill() throws Exception {
        StockEngine broker = startEngine(cluster.addSession());
        FeedEntry feed = cluster.getNodes().getClusterFile().readFeeds().getFirst();
        try (NassauFeedReader orders = new NassauFeedReader(feed, 0)) {
            broker.expectResponse(formatBuy("A", symbol, 1, "52") + "|59=1", "150=0");
            cluster.getNodes().killNode(cluster.findLeader());

            assertThat(runCommand(
                                    cluster,
                                    "instruments",
                                    "adjust",
                                    symbol,
                                    "--set",
                                    "reference_price=50",
                                    "--set",
                                    "tick_table=10:0.05 50:0.1",
                                    "--reason",
                                    "2:1 split")
                            .assertExitCode(0))
                    .contains("Cancelled orders: 1");

            broker.expectMessage("11=A|150=4|58=Cancelled for a corporate action or a change of the tick size");
            broker.expectResponse(formatBuy("B", symbol, 1, "50.05"), "150=8");
            broker.expectResponse(formatBuy("C", symbol, 1, "49.95"), "150=0");
            InstrumentDefinedDecoder definition = new InstrumentDefinedDecoder()
                    .wrapAndApplyHeader(
                            orders.expectMessages(
                                    OrderAddedDecoder.TEMPLATE_ID,
                                    OrderRemovedDecoder.TEMPLATE_ID,
                                    InstrumentDefinedDecoder.TEMPLATE_ID),
                            0,
                            new io.holdfast.marketdata.sbe.MessageHeaderDecoder());
            assertThat(definition.symbol()).isEqualTo(symbol);
            assertThat(definition.tickTableLength()).isEqualTo(2 * TickTable.ROW_LENGTH);
            assertThat(runCommand(cluster, "history", "commands").assertExitCode(0))
                    .contains("2:1 split", "reference_price=0 -> tick_size=0.01 10:0.05 50:0.1");
        }
        Path instrumentsFile = cluster.getNodes().getClusterFile().instrumentsPath();
        Files.writeString(instrumentsFile, Files.readString(instrumentsFile).replace("10:0.05", "10:0.1"));
        assertThat(runCommand(cluster, "apply-config").assertExitCode(4)).contains("--cancel-orders");
        runCommand(cluster, "apply-config", "--cancel-orders").assertExitCode(0);
        broker.expectMessage("11=C|150=4");
    }

    @Test
    void cancelNeedsAnExistingTradeAndAReason() {
        assertThat(runCommand(cluster, "trades", "cancel", "999999", "--reason", "unknown")
                        .assertExitCode(4))
                .contains("no trade with the ID 999999");
        runCommand(cluster, "trades", "cancel", "1").assertExitCode(2);
    }

    private StockEngine startEngine(TestSession session) throws ConfigError {
        engines.add(new QuickFixJavaEngine(session, cluster.getFixAddress(0), "ValidateUserDefinedFields=Y"));
        engines.getLast().waitUntilLoggedOn(1);
        return engines.getLast();
    }
}
