package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Post-only, MinQty and icebergs, as stock QuickFIX/J and the feed see them through a leader kill. */
@Execution(ExecutionMode.SAME_THREAD)
class OrderTermsTest {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startWithLearners(3, 1, "", _ -> {});
    }

    @AfterEach
    void startStoppedNodes() {
        cluster.startAllNodes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"FIX.4.2", "FIX.4.4", "FIXT.1.1"})
    void areHonouredAndEchoedAndTheFeedOmitsHiddenQuantity(String beginString) throws Exception {
        String symbol = cluster.allocateSymbol();
        TestSession sellerSession = cluster.addSession("begin_string=" + beginString);
        TestSession buyerSession = cluster.addSession();
        FeedEntry feed = cluster.getNodes().getClusterFile().readFeeds().getFirst();
        try (StockEngine seller = new QuickFixJavaEngine(sellerSession, cluster.getFixAddress(0), "");
                StockEngine buyer = new QuickFixJavaEngine(buyerSession, cluster.getFixAddress(0), "");
                QuickFixFeedReader levels = new QuickFixFeedReader(feed, buyerSession, symbol)) {
            seller.waitUntilLoggedOn(1);
            buyer.waitUntilLoggedOn(1);
            levels.waitForMessage("|35=W|");
            String level = "|269=1|55=" + symbol + "|270=10|271=";
            seller.expectResponse(formatSell("I", symbol, 1000, "10") + "|111=100|18=6", "150=0|111=100|18=6");
            seller.expectResponse(formatSell("P", symbol, 30, "10"), "150=0");
            levels.waitForMessage(level + "130|");
            buyer.expectResponse(
                    formatBuy("A", symbol, 5, "10") + "|18=6", "150=8|58=A post-only order would trade at once");
            buyer.expectResponse(formatBuy("B", symbol, 5, "9") + "|18=6", "150=0|18=6");
            buyer.expectResponse(formatReplace("B2", "B", symbol, 5, "10"), "35=9|39=0");
            buyer.expectResponse(formatBuy("C", symbol, 2000, "10") + "|59=3|110=1031", "150=0|110=1031");
            buyer.expectMessage("150=4|14=0");

            cluster.getNodes().killNode(cluster.findLeader());
            buyer.expectResponse(formatBuy("D", symbol, 150, "10") + "|59=3|110=150", "150=0");

            seller.expectMessage("11=I|32=100|151=900|111=100");
            seller.expectMessage("11=P|32=30");
            seller.expectMessage("11=I|32=20|151=880");
            levels.waitForMessage(level + "80|");
            for (int quantity : List.of(100, 30, 20)) {
                buyer.expectMessage("11=D|150=F|32=" + quantity);
            }

            runCommand(cluster, "instruments", "phase", "auction", symbol).assertExitCode(0);
            buyer.expectResponse(formatBuy("E", symbol, 850, "10"), "150=0");
            runCommand(cluster, "instruments", "phase", "continuous", symbol).assertExitCode(0);
            seller.expectMessage("11=I|32=850|151=30");
            levels.waitForMessage(level + "30|");
            assertThat(levels.listTradeIds()).hasSize(4);
            seller.assertNoSessionMessage("3", "5");
            buyer.assertNoSessionMessage("3", "5");
        }
    }
}
