package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.control.Polling;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * QuickFIX/J trades from the opening auction to the next morning, and the leader is killed in every phase. The matchers' clocks skip the
 * idle hours. The brokers, the clearing house's drop copy, the feed and the export must all have the same trades.
 */
class CompressedDayTest {
    private static final LocalDate DATE = LocalDate.of(2027, 3, 24);
    private static final String SYMBOL = "EQNR";
    private static final String DELISTED_SYMBOL = "OLD";

    // Values of SecurityTradingStatus(326).
    private static final int HALTED = 2;
    private static final int AUCTION = 5;
    private static final int TRADING = 17;
    private static final int CLOSED = 18;

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithLearners(
            3, 1, "[trading_day]\nclose_time = \"17:00\"\ntime_zone = \"UTC\"", CompressedDayTest::prepareCluster);

    @AutoClose
    private final StockEngine buyer = logOn(cluster.addSession("begin_string=FIXT.1.1"));

    @AutoClose
    private final StockEngine seller = logOn(cluster.addSession());

    @AutoClose
    private final StockEngine clearing = logOn(cluster.addSession("drop_copy=venue", "trades_only=true"));

    private final List<Long> tradeIds = new ArrayList<>();
    private int statusRequestCount;

    CompressedDayTest() throws Exception {}

    @Test
    void runsFromTheOpeningAuctionToTheNextMorningWithALeaderKillInEveryPhase() throws Exception {
        FeedEntry feed = cluster.getNodes().getClusterFile().readFeeds().getFirst();
        try (QuickFixFeedReader levels = new QuickFixFeedReader(feed, cluster.addSession(), SYMBOL)) {
            levels.waitForMessage("|35=W|");
            killLeaderIn(CLOSED);
            buyer.expectResponse(formatBuy("EARLY", SYMBOL, 1, "100"), "150=8|103=2");
            runOpeningAuction(levels);
            runContinuousTrading();
            runHaltAndReopening();
            runVolatilityAuction();
            runClosingAuction();
            runEvening();
            runNextMorning();

            levels.waitForMessage("|278=" + tradeIds.getLast() + "|");
            assertThat(levels.listTradeIds().stream().distinct()).containsExactlyElementsOf(tradeIds);
            assertThat(levels.getLogonCount()).isEqualTo(1);
        }
        assertThat(runCommand(cluster, "export", "trades", "--format=jsonl", "--date=" + DATE).parseJsonLines().stream()
                        .map(row -> row.get("trade_id").asLong())
                        .distinct())
                .containsExactlyElementsOf(tradeIds.subList(0, tradeIds.size() - 1));
        for (StockEngine broker : List.of(buyer, seller, clearing)) {
            broker.assertNeverLoggedOut();
            broker.assertNoSessionMessage("2", "3", "4", "5");
        }
    }

    private void runOpeningAuction(QuickFixFeedReader levels) throws InterruptedException {
        setClocks(cluster, DATE.atTime(7, 51));
        waitForStatus(AUCTION);
        buyer.expectResponse(formatOrder("OPEN", SYMBOL, "54=1|38=100|40=1|59=2"), "150=0|59=2");
        buyer.expectResponse(
                formatBuy("DATED", SYMBOL, 50, "95") + "|59=6|432=" + DATE.format(DateTimeFormatter.BASIC_ISO_DATE),
                "150=0|59=6");
        buyer.expectResponse(formatBuy("KEPT", SYMBOL, 10, "92") + GOOD_TILL_CANCEL, "150=0");
        buyer.expectResponse(formatBuy("STALE", DELISTED_SYMBOL, 10, "1") + GOOD_TILL_CANCEL, "150=0");
        seller.expectResponse(formatSell("ICEBERG", SYMBOL, 300, "100") + "|111=100", "150=0");
        seller.expectResponse(formatOrder("CLOSE", SYMBOL, "54=2|38=20|40=1|59=7"), "150=0|59=7");
        killLeaderIn(AUCTION);
        levels.waitForMessage("|269=4|55=" + SYMBOL + "|270=100|271=100|");

        setClocks(cluster, DATE.atTime(8, 0));
        expectTrade("11=OPEN|851=4", "11=ICEBERG", "32=100|31=100");
    }

    private void runContinuousTrading() throws InterruptedException {
        killLeaderIn(TRADING);
        buyer.expectResponse(formatBuy("POST", SYMBOL, 1, "100") + "|18=6", "150=8");
        buyer.expectResponse(
                formatBuy("MINIMUM", "[N/A]", 150, "100") + "|48=NO0010096985|22=4|59=3|110=150", "150=0|55=" + SYMBOL);
        expectTrade("11=MINIMUM|851=2", "11=ICEBERG|851=1", "32=100|31=100");
        expectTrade("11=MINIMUM|39=2", "11=ICEBERG|151=50", "32=50|31=100");

        runCommand(cluster, "trades", "cancel", tradeIds.getLast().toString(), "--reason", "error")
                .assertExitCode(0);
        for (StockEngine broker : List.of(buyer, seller, clearing, clearing)) {
            broker.expectMessage("150=H|527=" + tradeIds.getLast());
        }
    }

    private void runHaltAndReopening() throws InterruptedException {
        runCommand(cluster, "instruments", "phase", "halted", "--all", "--reason", "news")
                .assertExitCode(0);
        killLeaderIn(HALTED);
        buyer.expectResponse(formatBuy("HALTED", SYMBOL, 1, "100"), "150=8|103=2");

        runCommand(cluster, "instruments", "phase", "auction", "--all").assertExitCode(0);
        buyer.expectResponse(formatBuy("REOPEN", SYMBOL, 50, "101"), "150=0");
        killLeaderIn(AUCTION);
        runCommand(cluster, "instruments", "phase", "continuous", "--all").assertExitCode(0);
        expectTrade("11=REOPEN|851=4", "11=ICEBERG|39=2", "32=50|31=100");
    }

    private void runVolatilityAuction() throws InterruptedException {
        seller.expectResponse(formatSell("HIGH", SYMBOL, 10, "120"), "150=0");
        buyer.expectResponse(formatBuy("JUMP", SYMBOL, 10, "120"), "150=0");
        killLeaderIn(AUCTION);

        setClocks(cluster, DATE.atTime(12, 0));
        expectTrade("11=JUMP|851=4", "11=HIGH", "32=10|31=120");
    }

    private void runClosingAuction() throws InterruptedException {
        setClocks(cluster, DATE.atTime(16, 1));
        waitForStatus(AUCTION);
        buyer.expectResponse(formatBuy("LAST", SYMBOL, 30, "122"), "150=0");
        killLeaderIn(AUCTION);

        setClocks(cluster, DATE.atTime(16, 35));
        expectTrade("11=LAST|851=4", "11=CLOSE|39=2", "32=20|31=122");
    }

    private void runEvening() throws InterruptedException {
        killLeaderIn(CLOSED);
        seller.expectResponse(formatSell("LATE", SYMBOL, 1, "122"), "150=8|103=2");

        setClocks(cluster, DATE.atTime(17, 0));
        assertThat(List.of(buyer.expectMessage("150=C"), buyer.expectMessage("150=C")))
                .map(report -> report.getValue(11))
                .containsExactlyInAnyOrder("DATED", "LAST");
    }

    private void runNextMorning() throws InterruptedException {
        setClocks(cluster, DATE.plusDays(1).atTime(7, 0));
        runCommand(cluster, "apply-config").assertExitCode(0);
        assertThat(runCommand(cluster, "instruments", "list", "--json").assertExitCode(0))
                .contains("\"reference_price\":\"122\"");
        runCommand(
                        cluster,
                        "instruments",
                        "adjust",
                        SYMBOL,
                        "--set",
                        "reference_price=61",
                        "--set",
                        "tick_table=50:0.05",
                        "--reason",
                        "2:1 split")
                .assertExitCode(0);
        buyer.expectMessage("150=4|11=KEPT");
        runCommand(cluster, "instruments", "delist", DELISTED_SYMBOL).assertExitCode(0);
        buyer.expectMessage("150=4|11=STALE");
        killLeaderIn(CLOSED);

        setClocks(cluster, DATE.plusDays(1).atTime(7, 51));
        waitForStatus(AUCTION);
        buyer.expectResponse(formatBuy("GONE", DELISTED_SYMBOL, 1, "1"), "150=8|103=1");
        buyer.expectResponse(formatBuy("TICK", SYMBOL, 1, "61.01"), "150=8");
        buyer.expectResponse(formatBuy("OPEN", SYMBOL, 5, "64"), "150=0");
        seller.expectResponse(formatSell("OPEN", SYMBOL, 5, "60.05"), "150=0");
        setClocks(cluster, DATE.plusDays(1).atTime(8, 0));
        expectTrade("11=OPEN|75=20270325", "11=OPEN", "32=5|31=60.05");
    }

    private void expectTrade(String buyerFields, String sellerFields, String tradeFields) throws InterruptedException {
        String tradeId =
                buyer.expectMessage("150=F|" + tradeFields + "|" + buyerFields).getValue(527);
        String fillFields = "150=F|527=" + tradeId + "|" + tradeFields;
        seller.expectMessage(fillFields + "|" + sellerFields);
        clearing.expectMessage(fillFields + "|54=1");
        clearing.expectMessage(fillFields + "|54=2");
        tradeIds.add(Long.valueOf(tradeId));
    }

    /** Restarts the previous victim first. The phase must be the same under both leaders. */
    private void killLeaderIn(int status) throws InterruptedException {
        cluster.startAllNodes();
        waitForStatus(status);
        cluster.getNodes().killNode(cluster.findLeader());
        cluster.findLeader();
        assertThat(requestStatus()).isEqualTo(status);
    }

    private void waitForStatus(int status) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (requestStatus() != status) {
            assertThat(System.nanoTime())
                    .as("the time at which SecurityTradingStatus is %d", status)
                    .isLessThan(deadlineNs);
            Polling.sleepFor(Duration.ofMillis(50));
        }
    }

    private int requestStatus() throws InterruptedException {
        return Integer.parseInt(
                seller.expectResponse("35=e|324=" + ++statusRequestCount + "|263=0|55=" + SYMBOL, "35=f")
                        .getValue(326));
    }

    private StockEngine logOn(TestSession session) throws Exception {
        StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "");
        broker.waitUntilLoggedOn(1);
        return broker;
    }

    private static void prepareCluster(TestCluster cluster) {
        cluster.writeFile(
                "calendar.csv",
                "days,hours,auctions,random_end_seconds\nMon-Fri,07:50-16:35,07:50-08:00 16:00-16:35,30\n");
        cluster.writeFile("instruments.csv", """
                symbol,tick_size,lot_size,isin,currency,mic,reference_price,static_band_percent,volatility_auction_seconds
                EQNR,0.01,1,NO0010096985,NOK,XOSL,100,10,3600
                OLD,0.01,1,,,,,,
                """);
        setClocks(cluster, DATE.atTime(7, 0));
        cluster.useFaultFileOnMatchers();
    }

    private static void setClocks(TestCluster cluster, LocalDateTime time) {
        cluster.setMatcherClocks(time.toInstant(ZoneOffset.UTC));
    }
}
