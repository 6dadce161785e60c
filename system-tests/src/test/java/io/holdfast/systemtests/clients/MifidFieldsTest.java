package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The MiFID II fields, as validating QuickFIX/J engines see them through a leader kill. */
class MifidFieldsTest {
    private static final String MIFID_FIELDS = "448=70001|447=P|452=122|2376=22|1724=5|2594=2|2595=Y";
    private static final String VENUE_DICTIONARY =
            "DataDictionary=" + Path.of("../deploy/broker/holdfast-FIX44.xml").toAbsolutePath();

    @Test
    void reachRecordsAndOnlyTheSessionsThatAcceptThem() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "")) {
            String symbol = cluster.allocateSymbol();
            TestSession buyerSession = cluster.addSession("mifid_fields=true");
            TestSession sellerSession = cluster.addSession("begin_string=FIXT.1.1");
            TestSession copySession = cluster.addSession("drop_copy=venue", "mifid_fields=true");
            InetSocketAddress address = cluster.getFixAddress(0);
            try (StockEngine buyer = new QuickFixJavaEngine(buyerSession, address, VENUE_DICTIONARY);
                    StockEngine seller = new QuickFixJavaEngine(sellerSession, address, "");
                    StockEngine copy = new QuickFixJavaEngine(copySession, address, VENUE_DICTIONARY)) {
                List<StockEngine> engines = List.of(buyer, seller, copy);
                engines.forEach(engine -> engine.waitUntilLoggedOn(1));
                buyer.expectResponse(formatBuy("B", symbol, 5, "5") + "|" + MIFID_FIELDS, "150=0|" + MIFID_FIELDS);

                cluster.getNodes().killNode(cluster.findLeader());
                seller.expectResponse(formatSell("S", symbol, 5, "5") + "|" + MIFID_FIELDS, "150=0|448=70001");

                assertThat(seller.expectMessage("150=F").getContent()).doesNotContainKeys(447, 452, 1724, 2376, 2593);
                buyer.expectMessage("150=F|" + MIFID_FIELDS);
                for (String execType : List.of("0", "0", "F", "F")) {
                    copy.expectMessage("150=" + execType + "|" + MIFID_FIELDS);
                }
                engines.forEach(engine -> engine.assertNoSessionMessage("3", "5"));
            }

            assertThat(runCommand(cluster, "audit", buyerSession.senderCompId()).assertExitCode(0))
                    .contains("|1724=5|2593=1|2594=2|2595=Y|453=1|448=70001|447=P|452=122|2376=22|");
            assertThat(runCommand(cluster, "audit", sellerSession.senderCompId())
                            .assertExitCode(0))
                    .contains("|453=1|448=70001|60=");
            assertThat(runCommand(cluster, "audit", sellerSession.senderCompId(), "--json")
                            .assertExitCode(0))
                    .contains("1724=5|453=1|448=70001|447=P|452=122|2376=22|2593=1|2594=2|2595=Y");
        }
    }
}
