package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.node.local.Launcher;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.ConfigError;

/** The venue's controls, as QuickFIX/J sees them in each FIX version. */
@Execution(ExecutionMode.SAME_THREAD)
class VenueControlsTest {
    private static final List<String> BEGIN_STRINGS = List.of("FIX.4.2", "FIX.4.4", "FIXT.1.1");

    @AutoClose
    private static TestCluster cluster;

    private final List<StockEngine> engines = new ArrayList<>();
    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(1, 1, "[fix]\nregulatory_tags = \"376 5001\"");
    }

    @AfterEach
    void closeEngines() {
        engines.forEach(engine -> engine.assertNoSessionMessage("3"));
        engines.forEach(StockEngine::close);
    }

    static List<String> listBeginStrings() {
        return BEGIN_STRINGS;
    }

    @ParameterizedTest
    @MethodSource("listBeginStrings")
    void haltReachesOnlySubscribedAndConfiguredSessions(String beginString) throws Exception {
        StockEngine subscriber = startEngine(cluster.addSession("begin_string=" + beginString));
        StockEngine configured = startEngine(cluster.addSession("begin_string=" + beginString, "status_messages=true"));
        subscriber.expectResponse("35=e|324=U|55=UNKNOWN|263=1", "35=f|324=U|326=20");
        subscriber.expectResponse("35=e|324=S|263=1|55=" + symbol, "35=f|324=S|325=N|326=17");

        runCommand(cluster, "instruments", "halt", symbol).assertExitCode(0);
        subscriber.expectMessage("35=f|324=S|325=Y|326=2|55=" + symbol);
        configured.expectMessage("35=f|324=|325=Y|326=2|55=" + symbol);
        subscriber.expectResponse("35=e|324=S|263=2|55=" + symbol, "35=f|325=N|326=2");

        runCommand(cluster, "instruments", "resume", symbol).assertExitCode(0);
        configured.expectMessage("35=f|326=3|55=" + symbol);
        subscriber.expectResponse(formatBuy("A", symbol, 1, "5"), "150=0");
    }

    @ParameterizedTest
    @MethodSource("listBeginStrings")
    void securityListHasEveryInstrument(String beginString) throws Exception {
        boolean isFix42 = beginString.equals("FIX.4.2");
        StockEngine broker = startEngine(cluster.addSession("begin_string=" + beginString));
        List<InstrumentDefinition> instruments = cluster.getNodes().getClient().listInstruments();

        broker.sendMessage(isFix42 ? "35=c|320=L|321=3" : "35=x|320=L|559=4");
        for (InstrumentDefinition instrument : instruments) {
            String listFields = "35=y|560=0|561=1|893=" + (instrument.equals(instruments.getLast()) ? "Y" : "N");
            broker.expectMessage((isFix42 ? "35=d|323=4" : listFields) + "|320=L|393=" + instruments.size() + "|55="
                    + instrument.symbol());
        }
        broker.expectResponse(isFix42 ? "35=c|320=M|321=2" : "35=x|320=M|559=2", isFix42 ? "323=5" : "560=1");
    }

    @ParameterizedTest
    @MethodSource("listBeginStrings")
    void marketOrderStaysWithinThePriceBand(String beginString) throws Exception {
        String banded = "BAND-" + symbol;
        runCommand(cluster, "instruments", "add", banded, "--set", "band_percent=5", "--set", "reference_price=10")
                .assertExitCode(0);
        StockEngine broker = startEngine(cluster.addSession("begin_string=" + beginString));
        broker.expectResponse(formatSell("NEAR", banded, 1, "10.4"), "150=0");
        broker.expectResponse(formatSell("FAR", banded, 1, "999999"), "150=0");

        broker.expectResponse(formatOrder("M", banded, "54=1|40=1|38=2"), "150=0");
        broker.expectMessage("11=M|31=10.4");
        broker.expectMessage("11=NEAR|39=2");
        broker.expectMessage("11=M|150=4|14=1");
        broker.expectResponse("35=e|324=Q|263=0|55=" + banded, "333=9.88|332=10.92");
        broker.expectResponse(formatBuy("HIGH", banded, 1, "10.93"), "150=8|58=Price(44) is outside the price band");
        broker.expectResponse(formatBuy("EDGE", banded, 1, "10.92"), "150=0");
        broker.expectResponse(formatReplace("R", "EDGE", banded, 1, "10.93"), "35=9");
    }

    @ParameterizedTest
    @MethodSource("listBeginStrings")
    void regulatoryFieldsFollowShortSaleThroughKillSwitch(String beginString) throws Exception {
        TestSession session = cluster.addSession("begin_string=" + beginString);
        StockEngine broker = startEngine(session);
        Map<StockEngine, String> recipients = new LinkedHashMap<>(Map.of(broker, beginString));
        for (String copyBeginString : BEGIN_STRINGS) {
            recipients.put(
                    startEngine(cluster.addSession(
                            "begin_string=" + copyBeginString, "drop_copy=true", "firm=" + session.firm())),
                    copyBeginString);
        }
        String terms = "54=5|40=2|38=10|44=5|" + formatRegulatoryFields(beginString) + GOOD_TILL_CANCEL;

        broker.sendMessage(formatOrder("A", symbol, terms));
        expectReport(recipients, "11=A|150=0");
        try (FixClient buyer = cluster.logOnNewSession(0)) {
            buyer.expectResponse(formatBuy("B", symbol, 4, "5"), "150=0|376=");
        }
        expectReport(recipients, "11=A|32=4");
        runCommand(cluster, "firms", "block", session.firm()).assertExitCode(0);
        expectReport(recipients, "11=A|150=4");
        broker.sendMessage(formatOrder("C", symbol, terms));
        expectReport(recipients, "11=C|150=8|58=The firm is blocked by the venue operator");
        runCommand(cluster, "firms", "unblock", session.firm()).assertExitCode(0);
        broker.sendMessage(formatOrder("D", symbol, terms));
        expectReport(recipients, "11=D|150=0");

        assertThat(runCommand(cluster, "audit", session.senderCompId())
                        .assertExitCode(0)
                        .lines()
                        .filter(line -> line.contains("|35=8|")))
                .hasSize(5)
                .allMatch(line -> line.contains("|5001=ALGO|") && line.contains("=CLIENT7|"));
    }

    @ParameterizedTest
    @MethodSource("listBeginStrings")
    void orderIdAloneNamesOnlyTheSessionsOwnOrder(String beginString) throws Exception {
        StockEngine broker = startEngine(cluster.addSession("begin_string=" + beginString));
        String orderId = "37="
                + broker.expectResponse(formatBuy("A", symbol, 1, "5"), "150=0").getValue(37);
        try (FixClient other = cluster.logOnNewSession(0)) {
            other.expectResponse(formatCancel("X", "?", symbol).replace("41=?", orderId), "35=9|102=1|37=NONE");
            other.expectResponse(formatCancel("Y", "?", symbol).replace("41=?|", ""), "35=3|373=1|371=41");
        }

        broker.expectResponse(formatReplace("B", "?", symbol, 2, "5").replace("41=?", orderId), "150=5|41=A");
        broker.expectResponse(formatCancel("C", "?", symbol).replace("41=?", orderId), "150=4|41=B|" + orderId);
        broker.expectResponse(formatCancel("D", "?", symbol).replace("41=?", orderId), "35=9|102=0|41=C");
    }

    @Test
    void heldCancelByOrderIdGetsTrueNoticeAndItsOutcome() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            String orderId = "37="
                    + broker.expectResponse(formatBuy("A", symbol, 7, "5"), "150=0")
                            .getValue(37);

            cluster.getNodes().killNode(NodeId.ofMatcher(0));
            try {
                broker.expectResponse(
                        formatCancel("C", "?", symbol).replace("41=?", orderId), "150=6|151=7|" + orderId);
                broker.expectResponse("35=g|335=Q|263=0", "35=j|372=g|379=Q|380=4");
            } finally {
                cluster.startAllNodes();
            }

            broker.expectMessage("150=4|11=C|41=A");
        }
    }

    @Test
    void resendHasTheRegulatoryFieldsAndTheStatusMessages() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            ReceivedMessage report = broker.expectResponse(
                    formatBuy("A", symbol, 1, "5") + "|526=S|453=1|448=P|447=D|452=1", "526=S|448=P");
            ReceivedMessage status = broker.expectResponse("35=g|335=Q|263=0", "35=h");

            assertThat(broker.expectResponse("35=2|7=2|16=3", "43=Y").getContent())
                    .isEqualTo(report.getContent());
            assertThat(broker.expectMessage("43=Y").getContent()).isEqualTo(status.getContent());
        }
    }

    @Test
    void applyConfigSetsFirmLimitOrNamesTheInvalidLineAndChangesNothing() {
        TestSession session = TestSession.ofBroker(
                BrokersFile.readBrokers(cluster.getNodes().getClusterFile().getBrokersPath())
                        .getFirst());
        cluster.writeFile("firms.csv", "firm,max_open_notional\n" + session.firm() + ",100\nNOBODY,5\n");
        assertThat(runCommand(cluster, "apply-config").assertExitCode(2)).contains("firms.csv:3: firm is 'NOBODY'");
        try (FixClient broker = new FixClient(session)) {
            broker.logOn(cluster.getFixAddress(0));
            broker.expectResponse(formatBuy("A", symbol, 30, "5"), "150=0");

            cluster.writeFile("firms.csv", "firm,max_open_notional\n" + session.firm() + ",100\n");
            assertThat(CommandRun.runProcess(Launcher.createProcess(List.of("apply-config"))
                                    .directory(cluster.getDirectory().toFile()))
                            .assertExitCode(0))
                    .contains("max_open_notional default -> 100");

            assertThat(runCommand(cluster, "firms", "list").assertExitCode(0))
                    .containsPattern(session.firm() + " +false +100 +150");
            broker.expectResponse(formatBuy("B", symbol, 1, "5"), "150=8|103=3");
            broker.expectResponse(formatReplace("C", "A", symbol, 19, "5"), "150=5");
            broker.expectResponse(formatBuy("D", symbol, 1, "5"), "150=0");
        }
    }

    private static String formatRegulatoryFields(String beginString) {
        return "376=C1|5001=ALGO|" + (beginString.equals("FIX.4.2") ? "47=A|109=CLIENT7" : "528=A|448=CLIENT7|452=3");
    }

    private static void expectReport(Map<StockEngine, String> beginStrings, String fields) throws InterruptedException {
        for (Map.Entry<StockEngine, String> recipient : beginStrings.entrySet()) {
            recipient.getKey().expectMessage(fields + "|54=5|" + formatRegulatoryFields(recipient.getValue()));
        }
    }

    private StockEngine startEngine(TestSession session) throws ConfigError {
        engines.add(new QuickFixJavaEngine(session, cluster.getFixAddress(0), "ValidateUserDefinedFields=N"));
        engines.getLast().waitUntilLoggedOn(1);
        return engines.getLast();
    }
}
