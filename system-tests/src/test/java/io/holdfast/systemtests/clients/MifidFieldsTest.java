package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.operator.Requests;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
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

            assertResendsKeepTheirBody(cluster);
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

    /** Sends an order under each of three settings, and asks for all reports again under each later one. */
    private static void assertResendsKeepTheirBody(TestCluster cluster) {
        TestSession session = cluster.addSession();
        String symbol = cluster.allocateSymbol();
        List<ReceivedMessage> reports = new ArrayList<>();
        try (FixClient broker = new FixClient(session)) {
            for (boolean hasFields : List.of(false, true, false)) {
                SessionDefinition definition = SessionsFile.replaceColumn(
                        cluster.findSession(session).definition(), "mifid_fields", Boolean.toString(hasFields));
                cluster.commitCommand(Requests.encodeDefinition(definition::encodeCommand));
                broker.logOn(cluster.getFixAddress(0));
                broker.getSocket().disableStockDictionary();
                for (ReceivedMessage report : reports) {
                    assertThat(broker.expectResponse(
                                            "35=2|7=" + report.getSeqNum() + "|16=" + report.getSeqNum(), "43=Y")
                                    .getContent())
                            .isEqualTo(report.getContent());
                }
                reports.add(
                        broker.expectResponse(formatBuy("R" + reports.size(), symbol, 1, "1") + "|1724=5", "150=0"));
                assertThat(reports.getLast().getContent().containsKey(1724)).isEqualTo(hasFields);
                broker.logOut();
                cluster.waitUntilLoggedOut(session);
            }
        }
        assertThat(runCommand(cluster, "audit", session.senderCompId()).assertExitCode(0))
                .containsOnlyOnce("|1724=5|");
    }
}
