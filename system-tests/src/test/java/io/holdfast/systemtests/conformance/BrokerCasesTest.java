package io.holdfast.systemtests.conformance;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases in which release 0.1.0 gave a broker a wrong answer. Two pause the matcher or close the day. */
@Execution(ExecutionMode.SAME_THREAD)
class BrokerCasesTest {
    private static final String ROUTING = "50=TRADER|57=BOOK|142=LDN|143=FRA|115=CLIENT|116=DESK";
    private static final String REVERSED_ROUTING = "57=TRADER|50=BOOK|143=LDN|142=FRA|128=CLIENT|129=DESK|115=|116=";
    private static final long MAX_SEQ_NUM = 1L << 48;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final FixClient buyer = cluster.logOnNewSession(0);

    @AutoClose
    private final FixClient seller = cluster.logOnNewSession(0);

    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(1, 2, "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"59=4|18=G", "59=1", "59=3", "18=G", "111=10"})
    void refusesReplaceWithOtherTimeInForceOrInstruction(String fields) {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        seller.expectResponse(formatSell("S", symbol, 30, "11"), "150=0");

        buyer.expectResponse(formatReplace("Y", "X", symbol, 100, "11") + "|" + fields, "35=9|434=2|39=0");

        buyer.expectResponse(formatStatus("X", symbol), "39=0|44=10|14=0");
    }

    @Test
    void keepsTimeInForceThatReplaceOmits() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10") + "|59=1", "150=0");
        buyer.expectResponse(formatReplace("Y", "X", symbol, 100, "11"), "150=5|59=1");
    }

    @ParameterizedTest
    @CsvSource({
        "FIXT.1.1, 1100=4|1102=50, 11",
        "FIXT.1.1, 1138=10, 11",
        "FIX.4.4, 65=WI, 11",
        "FIX.4.2, 65=PRA, 0",
        "FIX.4.2, 168=20990101-00:00:00, 0"
    })
    void refusesFieldThatWouldChangeOrder(String beginString, String fields, int expectedReason) {
        try (FixClient client = new FixClient(cluster.addSession("begin_string=" + beginString))) {
            client.sendLogon(cluster.getFixAddress(0), beginString.equals("FIXT.1.1") ? "108=120|1137=9" : "108=120");
            client.expectMessage("35=A");

            client.expectResponse(
                    formatBuy("X", symbol, 100, "10") + "|" + fields,
                    "150=8|103=" + expectedReason + "|58=Unsupported field or value: tag "
                            + fields.replaceAll("=.*", ""));
        }
    }

    @Test
    void refusesMassCancelWithFilterThatItCannotApply() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        buyer.expectResponse(formatMassCancel("M", "530=1|55=" + symbol + "|65=WI"), "35=r|531=0");
        buyer.expectResponse(formatStatus("X", symbol), "39=0");
    }

    @Test
    void endsOrderThatIsReplacedBelowItsFills() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        seller.expectResponse(formatSell("S", symbol, 80, "10"), "150=0");
        buyer.expectMessage("150=F|14=80");

        buyer.expectResponse(formatReplace("Y", "X", symbol, 70, "10"), "150=5|39=2|38=80|151=0");
    }

    @Test
    void findsOrderThroughRefusedReplace() {
        String orderId =
                buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0").getValue(37);
        buyer.expectResponse(formatReplace("Y", "X", symbol, 100, "10.001"), "35=9");

        buyer.expectResponse(formatReplace("Z1", "Y", symbol, 100, "10.001"), "35=9|39=0|41=X|37=" + orderId);
        buyer.expectResponse(formatCancel("Z2", "Y", symbol), "150=4|37=" + orderId);
    }

    @Test
    void refusesRequestWhoseOrderIdNamesAnotherOrder() {
        String orderId =
                buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0").getValue(37);
        String otherId =
                buyer.expectResponse(formatBuy("W", symbol, 100, "10"), "150=0").getValue(37);

        buyer.expectResponse(formatCancel("C1", "X", symbol) + "|37=" + otherId, "35=9|434=1");
        buyer.expectResponse(formatReplace("C2", "X", symbol, 50, "10") + "|37=text", "35=9|434=2");
        buyer.expectResponse(formatCancel("C3", "X", symbol) + "|37=" + orderId, "150=4|37=" + orderId);
    }

    @Test
    void marksFillAsPendingCancelAndReversesRoutingFieldsInOutage() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        cluster.getNodes().pauseNode(NodeId.ofMatcher(0));
        try {
            // One write, so that both requests reach the paused matcher's socket in one batch.
            buyer.getSocket()
                    .writeText(buyer.encodeMessage(formatSell("S", symbol, 30, "10"))
                            + buyer.encodeMessage(addRoutingFields(formatCancel("C", "X", symbol))));
            buyer.expectMessage("150=A|11=S");
            buyer.expectMessage("150=6|11=C|" + REVERSED_ROUTING);
            buyer.expectResponse(addRoutingFields(formatBuy("N", symbol, 1, "1")), "35=j|380=4|" + REVERSED_ROUTING);
        } finally {
            cluster.getNodes().resumeNode(NodeId.ofMatcher(0));
        }
        buyer.expectMessage("150=0|11=S");
        assertThat(List.of(buyer.expectMessage("150=F"), buyer.expectMessage("150=F")))
                .anyMatch(fill -> fill.hasFields("11=X|39=6|14=30"));
        buyer.expectMessage("150=4|39=4|11=C|" + REVERSED_ROUTING);
    }

    @Test
    void answersMassStatusOfDropCopyWithFirmsOrders() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        try (FixClient copy = cluster.logOnNewSession(
                1, "drop_copy=true", "firm=" + buyer.getSession().firm())) {
            copy.expectResponse(
                    "35=AF|584=Q|585=7",
                    "150=I|11=X|39=0|115=" + buyer.getSession().senderCompId());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"108=120", "108=120|1137=99"})
    void refusesFixtLogonWithoutItsApplicationVersion(String fields) {
        try (FixClient client = new FixClient(cluster.addSession("begin_string=FIXT.1.1"))) {
            client.sendLogon(cluster.getFixAddress(0), fields);
            client.expectMessage("35=5|58=DefaultApplVerID(1137) must be 9");
            client.expectDisconnect();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 141=Y|789=4", "4, 141=Y"})
    void keepsHistoryAfterContradictoryLogon(long seqNum, String fields) {
        ReceivedMessage report = buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0|34=2");
        buyer.logOut();

        buyer.setNextSeqNum(seqNum);
        buyer.sendLogon(cluster.getFixAddress(0), "108=120|" + fields);
        buyer.expectMessage("35=5");
        buyer.expectDisconnect();

        buyer.setNextSeqNum(4);
        buyer.logOn(cluster.getFixAddress(0)).assertFields("34=4");
        assertThat(buyer.expectResponse("35=2|7=2|16=2", "43=Y").getContent()).isEqualTo(report.getContent());
    }

    @Test
    void rejectsUndefinedEnumeratedValue() {
        buyer.expectResponse(
                addRoutingFields(formatBuy("X", symbol, 100, "10").replace("|21=1", "|21=4")),
                "35=3|371=21|373=5|" + REVERSED_ROUTING);
    }

    @Test
    void answersUserDefinedMessageTypeAsUnsupported() {
        buyer.expectResponse(addRoutingFields("35=U1|58=text"), "35=j|372=U1|380=3|" + REVERSED_ROUTING);
    }

    @Test
    void reversesRoutingFieldsInReportsAndTheirResends() {
        List<ReceivedMessage> reports = new ArrayList<>();
        reports.add(buyer.expectResponse(addRoutingFields(formatBuy("X", symbol, 100, "10")), "150=0"));
        seller.expectResponse(formatSell("S", symbol, 30, "10"), "150=0|128=");
        seller.expectMessage("150=F|128=");
        reports.add(buyer.expectMessage("150=F"));
        reports.add(buyer.expectResponse(addRoutingFields(formatBuy("R", "UNKNOWN", 1, "1")), "150=8"));
        reports.add(buyer.expectResponse(addRoutingFields(formatCancel("C", "unknown", symbol)), "35=9"));
        reports.add(buyer.expectResponse(addRoutingFields(formatStatus("unknown", symbol)), "150=I"));
        reports.add(buyer.expectResponse(addRoutingFields("35=U1|58=text"), "35=j"));
        reports.add(buyer.expectResponse(addRoutingFields("35=AF|584=Q|585=7"), "150=I|912=Y"));
        reports.add(buyer.expectResponse(addRoutingFields(formatMassCancel("M", "530=7")), "35=r"));
        reports.add(buyer.expectMessage("150=4"));

        buyer.sendMessage("35=2|7=2|16=0");
        for (ReceivedMessage report : reports) {
            report.assertFields(REVERSED_ROUTING);
            assertThat(buyer.expectMessage("43=Y").getContent()).isEqualTo(report.getContent());
        }
    }

    @Test
    void repeatsResendRequestThatIsLostInBrokersGap() {
        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0|34=2");
        buyer.close();
        cluster.waitUntilLoggedOut(buyer.getSession());
        buyer.setNextSeqNum(4);
        buyer.logOn(cluster.getFixAddress(1));
        buyer.expectMessage("35=2|34=4|7=3");

        buyer.expectResponse("35=2|7=2|16=0", "150=0|43=Y");
        buyer.expectMessage("35=4|36=5");

        buyer.expectMessage("35=2|34=5|7=3");
        buyer.sendGapFill(3, buyer.getNextSeqNum());
        buyer.expectResponse(formatBuy("Y", symbol, 100, "10"), "150=0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"38=1|44=10|18=G", "38=1|44=10.001", "38=0|44=10"})
    void keepsTextWithinLimit(String terms) {
        assertThat(buyer.expectResponse(formatOrder("X", symbol, "54=1|40=2|" + terms), "150=8")
                        .getValue(58))
                .hasSizeBetween(1, 63);
    }

    @Test
    void logsOutAboveHighestSeqNum() {
        buyer.sendGapFill(2, MAX_SEQ_NUM);
        buyer.setNextSeqNum(MAX_SEQ_NUM);

        buyer.expectResponse(formatBuy("X", symbol, 100, "10"), "150=0");
        buyer.expectResponse(formatBuy("Y", symbol, 100, "10"), "35=5|58=MsgSeqNum must be from 1 to " + MAX_SEQ_NUM);
    }

    @Test
    void skipsNoLeaseInMovesBetweenLiveGateways() {
        try (FixClient backup = new FixClient(buyer.getSession())) {
            for (int seqNum = 2; seqNum < 10; seqNum++) {
                FixClient client = seqNum % 2 == 0 ? backup : buyer;
                client.setNextSeqNum(seqNum);
                assertThat(client.logOn(cluster.getFixAddress(1 - seqNum % 2)).getSeqNum())
                        .isLessThan(100);
            }
        }
    }

    @Test
    void sendsExpiriesBeforeLogoutOfScheduledReset() {
        try (FixClient client = cluster.logOnNewSession(0, "reset_at_end_of_day=true")) {
            client.expectResponses(600, index -> formatBuy("X" + index, symbol, 1, "10"), "150=0");

            cluster.commitCommand(Requests.encodeCloseDay());

            for (int count = 0; count < 600; count++) {
                client.expectMessage("150=C");
            }
            client.expectMessage("35=1");
            client.expectMessage("35=5");
        }
    }

    private static String addRoutingFields(String fields) {
        return fields.replaceFirst("\\|", "|" + ROUTING + "|");
    }
}
