package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** QuickFIX/J trades in a volatility auction and in the calendar's closing auction, with a leader kill in each. */
class ScheduledAuctionTest {
    private static final String SYMBOL = "DE0007164600";

    /** It is about noon there, far from midnight and from the close. */
    private final ZoneOffset timeZone =
            ZoneOffset.ofHours(12 - LocalTime.now(ZoneOffset.UTC).getHour());

    @AutoClose
    private final TestCluster cluster =
            TestCluster.startCluster(3, 1, "[trading_day]\nclose_time = \"20:00\"\ntime_zone = \"" + timeZone + "\"");

    @Test
    void closingPriceIsTheNextReferenceDespiteTheMorningsFile() throws Exception {
        runCommand(
                        cluster,
                        "instruments",
                        "add",
                        SYMBOL,
                        "--set",
                        "static_band_percent=10",
                        "--set",
                        "reference_price=100",
                        "--set",
                        "volatility_auction_seconds=3600")
                .assertExitCode(0);
        try (StockEngine broker =
                new QuickFixJavaEngine(cluster.addSession("begin_string=FIXT.1.1"), cluster.getFixAddress(0), "")) {
            broker.waitUntilLoggedOn(1);
            enterCrossingOrders(broker, "120");
            broker.expectResponse("35=e|324=A|263=0|55=" + SYMBOL, "35=f|326=5");
            cluster.getNodes().killNode(cluster.findLeader());
            runCommand(cluster, "instruments", "phase", "continuous", SYMBOL).assertExitCode(0);
            expectAuctionFills(broker, "120");
            cluster.startAllNodes();

            applyClosingAuction(3600, 0);
            TestCluster.waitUntil(
                    "the closing auction has started",
                    () -> cluster.getNodes()
                                    .getClient()
                                    .listInstrumentStates()
                                    .getLast()
                                    .auctionKind()
                            == AuctionKind.CLOSING);
            enterCrossingOrders(broker, "150");
            applyClosingAuction(15, 10);
            cluster.getNodes().killNode(cluster.findLeader());
            expectAuctionFills(broker, "150");
            broker.expectResponse(formatBuy("LATE", SYMBOL, 1, "150"), "150=8|103=2");

            runCommand(cluster, "close-day").assertExitCode(0);
            runCommand(cluster, "apply-config").assertExitCode(0);
            assertThat(runCommand(cluster, "instruments", "list", "--json").assertExitCode(0))
                    .contains("\"reference_price\":\"150\"", "\"static_reference_price\":\"150\"");
        }
    }

    private void applyClosingAuction(int remainingSeconds, int randomSeconds) {
        String end = LocalTime.now(timeZone)
                .plusSeconds(remainingSeconds)
                .truncatedTo(ChronoUnit.SECONDS)
                .toString();
        cluster.writeFile(
                "calendar.csv",
                "days,hours,auctions,random_end_seconds\nMon-Sun,08:00-%s,09:00-%s,%d\n"
                        .formatted(end, end, randomSeconds));
        runCommand(cluster, "apply-config").assertExitCode(0);
    }

    private static void enterCrossingOrders(StockEngine broker, String price) throws InterruptedException {
        broker.expectResponse(formatSell("S" + price, SYMBOL, 1, price), "150=0");
        broker.expectResponse(formatBuy("B" + price, SYMBOL, 1, price), "150=0");
    }

    private void expectAuctionFills(StockEngine broker, String price) throws InterruptedException {
        String fields =
                "150=F|851=4|31=" + price + "|75=" + LocalDate.now(timeZone).format(DateTimeFormatter.BASIC_ISO_DATE);
        broker.expectMessage(fields + "|11=B" + price);
        broker.expectMessage(fields + "|11=S" + price);
    }
}
