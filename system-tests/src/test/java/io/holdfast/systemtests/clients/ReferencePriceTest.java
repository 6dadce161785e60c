package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The reference price that the operator lists and sets, and the band that QuickFIX/J then sees. */
class ReferencePriceTest {
    private static final String SYMBOL = "DE0007164600";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, "");

    @Test
    void unchangedPriceReplacesOnlyATradeOfAnEarlierDayByDefault() throws Exception {
        runCommand(cluster, "instruments", "add", SYMBOL, "--set", "band_percent=10", "--set", "reference_price=100")
                .assertExitCode(0);
        try (StockEngine broker = new QuickFixJavaEngine(cluster.addSession(), cluster.getFixAddress(0), "")) {
            broker.waitUntilLoggedOn(1);
            executeTrade(broker, "110");
            assertThat(runCommand(cluster, "apply-config").assertExitCode(0))
                    .contains("0 of instruments", "keep the reference price of their last trade");
            assertListedPrice("110");
            broker.expectResponse("35=e|324=A|263=0|55=" + SYMBOL, "333=99|332=121");

            runCommand(cluster, "close-day").assertExitCode(0);
            runCommand(cluster, "apply-config", "--reference-prices", "changed").assertExitCode(0);
            runCommand(cluster, "instruments", "halt", SYMBOL).assertExitCode(0);
            runCommand(cluster, "instruments", "resume", SYMBOL).assertExitCode(0);
            assertListedPrice("110");
            assertThat(runCommand(cluster, "apply-config").assertExitCode(0)).contains("reference_price 110 -> 100");
            assertListedPrice("100");
            broker.expectResponse("35=e|324=B|263=0|55=" + SYMBOL, "333=90|332=110");

            runCommand(cluster, "close-day").assertExitCode(0);
            executeTrade(broker, "90");
            runCommand(cluster, "apply-config").assertExitCode(0);
            assertListedPrice("90");
            runCommand(cluster, "apply-config", "--reference-prices", "all").assertExitCode(0);
            broker.expectResponse("35=e|324=C|263=0|55=" + SYMBOL, "333=90|332=110");
        }
    }

    private static void executeTrade(StockEngine broker, String price) throws Exception {
        broker.expectResponse(formatSell("S" + price, SYMBOL, 1, price), "150=0");
        broker.expectResponse(formatBuy("B" + price, SYMBOL, 1, price), "150=0");
        broker.expectMessage("39=2|11=B" + price);
        broker.expectMessage("39=2|11=S" + price);
    }

    private void assertListedPrice(String expectedPrice) {
        assertThat(runCommand(cluster, "instruments", "list", "--json").assertExitCode(0))
                .contains("\"reference_price\":\"" + expectedPrice + "\",\"configured_reference_price\":\"100\"");
    }
}
