package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A delisting and its reversal, as stock QuickFIX/J sees them through a leader kill. */
class DelistingTest {
    @Test
    void cancelsOrdersAndEndsTradingUntilTheInstrumentIsListedAgain() throws Exception {
        try (TestCluster cluster = TestCluster.startWithLearners(3, 1, "", _ -> {})) {
            String symbol = "OLD";
            runCommand(cluster, "instruments", "add", symbol).assertExitCode(0);
            TestSession session = cluster.addSession();
            FeedEntry feed = cluster.getNodes().getClusterFile().readFeeds().getFirst();
            try (StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "");
                    QuickFixFeedReader levels = new QuickFixFeedReader(feed, session, symbol)) {
                broker.waitUntilLoggedOn(1);
                levels.waitForMessage("|35=W|");
                broker.expectResponse("35=e|324=Q|263=1|55=" + symbol, "326=17");
                broker.expectResponse(formatBuy("A", symbol, 5, "10") + GOOD_TILL_CANCEL, "150=0");

                assertThat(runCommand(cluster, "instruments", "delist", symbol, "--reason", "merger")
                                .assertExitCode(0))
                        .contains("Cancelled orders: 1");
                cluster.getNodes().killNode(cluster.findLeader());

                broker.expectMessage("11=A|150=4|58=Instrument is delisted");
                broker.expectMessage("35=f|326=4");
                levels.waitForMessage("|326=4|");
                runCommand(cluster, "instruments", "resume", symbol).assertExitCode(4);
                runCommand(cluster, "instruments", "phase", "continuous", "--all")
                        .assertExitCode(0);
                broker.expectResponse(formatBuy("B", symbol, 5, "10"), "150=8|103=1");
                broker.expectResponse(formatStatus("A", symbol), "150=I|39=4");
                expectListWithoutLastInstrument(cluster, broker);
                assertThat(runCommand(cluster, "history", "commands").assertExitCode(0))
                        .contains("merger", "delisted=true")
                        .doesNotContain(symbol + ": halted -> continuous");
                assertThat(runCommand(cluster, "apply-config", "--dry-run").assertExitCode(0))
                        .doesNotContain(symbol);

                runCommand(cluster, "instruments", "adjust", symbol, "--set", "delisted=false")
                        .assertExitCode(0);
                broker.expectMessage("35=f|326=2");
                assertThat(runCommand(cluster, "apply-config", "--dry-run").assertExitCode(0))
                        .doesNotContain(symbol);
                runCommand(cluster, "instruments", "resume", symbol).assertExitCode(0);
                broker.expectMessage("35=f|326=3");
                broker.expectResponse(formatBuy("C", symbol, 5, "10"), "150=0");
                broker.assertNoSessionMessage("3", "5");
            }

            Path file = cluster.getNodes().getClusterFile().instrumentsPath();
            Files.write(
                    file,
                    Files.readAllLines(file).stream()
                            .filter(line -> !line.startsWith(symbol))
                            .toList());
            assertThat(runCommand(cluster, "apply-config", "--dry-run").assertExitCode(0))
                    .contains("Not in the file and still listed", symbol);
        }
    }

    private static void expectListWithoutLastInstrument(TestCluster cluster, StockEngine broker)
            throws InterruptedException {
        List<InstrumentDefinition> instruments = cluster.getNodes().getClient().listInstruments();
        int listedCount = instruments.size() - 1;
        broker.sendMessage("35=x|320=L|559=4");
        for (int index = 0; index < listedCount; index++) {
            broker.expectMessage("35=y|393=%d|893=%s|55=%s"
                    .formatted(
                            listedCount,
                            index == listedCount - 1 ? "Y" : "N",
                            instruments.get(index).symbol()));
        }
    }
}
