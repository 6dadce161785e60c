package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.SAME_THREAD)
class StockEngineTest {
    private static final List<String> BEGIN_STRINGS = List.of("FIX.4.2", "FIX.4.4", "FIXT.1.1");
    private static final int BURST_SIZE = 50;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final FixClient seller = cluster.logOnNewSession(1);

    private final List<TestSession> sessions = new ArrayList<>();
    private final List<Broker> brokers = new ArrayList<>();

    private interface EngineFactory {
        StockEngine startEngine(TestSession session, InetSocketAddress address) throws Exception;
    }

    /** FIX 4.2 has no ExecType for a trade or a status, and no OrderMassCancelReport. */
    private record Broker(StockEngine engine, String symbol, boolean isFix42) {
        String getPartialFillFields() {
            return isFix42 ? "150=1|39=1" : "150=F|39=1";
        }

        String getStatusFields() {
            return isFix42 ? "20=3" : "150=I";
        }
    }

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(3, 2, "");
    }

    @AfterEach
    void restoreCluster() {
        brokers.forEach(broker -> broker.engine().close());
        cluster.startAllNodes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"EnableNextExpectedMsgSeqNum=N", "EnableNextExpectedMsgSeqNum=Y"})
    void quickFixJavaTradesThroughFailures(String setting) throws Exception {
        tradeThroughFailures((session, address) -> new QuickFixJavaEngine(session, address, setting));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EnableNextExpectedMsgSeqNum=N", "EnableNextExpectedMsgSeqNum=Y"})
    void quickFixJavaMovesToBackupAddressWithoutReset(String setting) throws Exception {
        String settings = formatBackupSettings() + setting;
        TestSession session = cluster.addSession();
        StockEngine engine = new QuickFixJavaEngine(session, cluster.getFixAddress(0), settings);
        Broker broker = new Broker(engine, cluster.allocateSymbol(), false);
        brokers.add(broker);
        engine.waitUntilLoggedOn(1);
        engine.expectResponse(formatBuy("A", broker.symbol(), 100, "5"), "150=0");
        TestCluster.waitUntil(
                "the watermark", () -> cluster.findSession(session).backlogCount() == 0);

        cluster.getNodes().killNode(NodeId.ofGateway(0));
        sellToBroker(broker, "S");

        engine.waitUntilLoggedOn(2);
        engine.expectMessage("150=F|11=A|14=10");
        engine.expectResponse(formatCancel("A2", "A", broker.symbol()), "150=4|14=10");
        engine.assertNoSessionMessage("3", "5");
    }

    @Test
    void quickFixJavaLeavesADrainedGatewayAndReturnsAfterTheUndo() throws Exception {
        StockEngine engine =
                new QuickFixJavaEngine(cluster.addSession(), cluster.getFixAddress(0), formatBackupSettings());
        String symbol = cluster.allocateSymbol();
        brokers.add(new Broker(engine, symbol, false));
        engine.waitUntilLoggedOn(1);
        engine.expectResponse(formatBuy("A", symbol, 100, "5"), "150=0");

        try {
            CommandRun.runCommand(cluster, "drain-gateway", "gateway-0").assertExitCode(0);
            engine.waitUntilLoggedOn(2);
            engine.expectResponse(formatReplace("A2", "A", symbol, 50, "5"), "150=5");

            undoDrain("gateway-0");
            CommandRun.runCommand(cluster, "drain-gateway", "gateway-1").assertExitCode(0);
            engine.waitUntilLoggedOn(3);
            engine.expectResponse(formatCancel("A3", "A2", symbol), "150=4");
            engine.assertNoSessionMessage("3");
        } finally {
            undoDrain("gateway-0");
            undoDrain("gateway-1");
        }
    }

    @Test
    void quickFixCppTradesThroughFailures(@TempDir Path directory) throws Exception {
        assumeTrue(QuickFixCppEngine.isLibraryInstalled(), "needs g++ and QuickFIX C++ (Debian: libquickfix-dev)");
        QuickFixCppEngine.compileClient(directory);

        tradeThroughFailures((session, address) -> new QuickFixCppEngine(directory, session, address));
    }

    @Test
    void philadelphiaTradesThroughLeaderKillAndTakeoverWithGapsOnBothSides() throws Exception {
        List<PhiladelphiaEngine> engines = new ArrayList<>();
        startBrokers((session, address) -> {
            engines.add(new PhiladelphiaEngine(session, address, cluster.getFixAddress(1)));
            return engines.getLast();
        });
        tradeThroughLeaderKill();
        TestCluster.waitUntil(
                "the watermarks",
                () -> sessions.stream()
                        .allMatch(session -> cluster.findSession(session).backlogCount() == 0));

        engines.forEach(PhiladelphiaEngine::loseMessage);
        cluster.getNodes().pauseNode(NodeId.ofGateway(0));
        brokers.forEach(broker -> sellToBroker(broker, "S2"));
        cluster.getNodes().killNode(NodeId.ofGateway(0));

        for (Broker broker : brokers) {
            broker.engine().waitUntilLoggedOn(2);
            broker.engine().expectMessage(broker.getPartialFillFields() + "|11=A2|14=20");
            broker.engine().expectResponse(formatStatus("A2", broker.symbol()), broker.getStatusFields() + "|14=20");
            broker.engine().expectResponse(formatReplace("A4", "A2", broker.symbol(), 40, "5.5"), "150=5");
        }
        finishTrading();
    }

    private static String formatBackupSettings() {
        InetSocketAddress backup = cluster.getFixAddress(1);
        return "SocketConnectHost1=%s\nSocketConnectPort1=%d\n".formatted(backup.getHostString(), backup.getPort());
    }

    private static void undoDrain(String gatewayName) {
        CommandRun.runCommand(cluster, "drain-gateway", gatewayName, "--undo").assertExitCode(0);
    }

    private void tradeThroughFailures(EngineFactory factory) throws Exception {
        startBrokers(factory);
        tradeThroughLeaderKill();
        tradeThroughGatewayRestart();
        finishTrading();
    }

    private void startBrokers(EngineFactory factory) throws Exception {
        for (String beginString : BEGIN_STRINGS) {
            TestSession session = cluster.addSession("begin_string=" + beginString);
            sessions.add(session);
            StockEngine engine = factory.startEngine(session, cluster.getFixAddress(0));
            brokers.add(new Broker(engine, cluster.allocateSymbol(), beginString.equals("FIX.4.2")));
        }
        for (Broker broker : brokers) {
            broker.engine().waitUntilLoggedOn(1);
            sendEveryRequestType(broker);
        }
    }

    private void finishTrading() throws InterruptedException {
        for (Broker broker : brokers) {
            cancelAllOrders(broker);
            broker.engine().assertNoSessionMessage("3", "5");
        }
    }

    private void sendEveryRequestType(Broker broker) throws InterruptedException {
        StockEngine engine = broker.engine();
        String symbol = broker.symbol();
        engine.expectResponse(formatBuy("A", symbol, 100, "5.25") + "|1=ACC", "150=0|1=ACC");
        sellToBroker(broker, "S1");
        engine.expectMessage(broker.getPartialFillFields() + "|11=A|32=10|31=5.25");
        engine.expectResponse(formatReplace("A2", "A", symbol, 50, "5.5"), "150=5|11=A2|41=A|151=40");
        engine.expectResponse(formatStatus("A", symbol), broker.getStatusFields() + "|39=1|14=10");
        engine.expectResponse("35=AF|584=Q|585=7", broker.getStatusFields() + "|11=A2");
        engine.expectResponse(formatOrder("B", symbol, "54=1|40=1|38=5"), "150=0");
        engine.expectMessage("150=4|11=B");
        engine.expectResponse(formatBuy("C", symbol, 10, "1"), "150=0");
        engine.expectResponse(formatCancel("C2", "C", symbol), "150=4|11=C2|41=C");

        engine.expectResponse(formatBuy("A", symbol, 10, "5"), "150=8|103=6");
        engine.expectResponse(formatBuy("D", "UNKNOWN", 10, "5"), "150=8|103=1");
        engine.expectResponse(formatBuy("E", symbol, 10, "5.001"), "150=8");
        engine.expectResponse(formatBuy("E2", symbol, 10, "5") + "|18=G", "150=8");
        engine.expectResponse(formatCancel("F", "unknown", symbol), "35=9|102=1");
        engine.expectResponse(formatReplace("A3", "A2", symbol, 50, "5.501"), "35=9|434=2");
        engine.expectResponse(formatStatus("unknown", symbol), broker.getStatusFields() + "|39=8");
        engine.expectResponse(formatMassCancel("G", "530=1|55=UNKNOWN"), broker.isFix42() ? "150=8" : "35=r|531=0");
        engine.expectResponse("35=e|324=Q|55=" + symbol + "|263=0", "35=f|324=Q|326=17");
        engine.expectResponse("35=g|335=Q|263=0", "35=h|335=Q|340=2");
        engine.expectResponse((broker.isFix42() ? "35=c|321=3" : "35=x|559=0") + "|320=Q|55=" + symbol, "320=Q|393=1");
        engine.expectResponse("35=M|66=Q", "35=j|380=3");
    }

    private void tradeThroughLeaderKill() throws InterruptedException {
        ProcessHandle leader =
                cluster.getNodes().findProcess(cluster.findLeader()).orElseThrow();
        for (int index = 0; index < BURST_SIZE; index++) {
            if (index == BURST_SIZE / 2) {
                leader.destroyForcibly();
            }
            for (Broker broker : brokers) {
                broker.engine().sendMessage(formatBuy("K" + index, broker.symbol(), 1, "1"));
            }
        }
        for (Broker broker : brokers) {
            for (int index = 0; index < BURST_SIZE; index++) {
                broker.engine().expectMessage("150=0|43=|97=|11=K" + index);
            }
            broker.engine().assertNeverLoggedOut();
            broker.engine().assertNoSessionMessage("2", "3", "4", "5");
        }
    }

    private void tradeThroughGatewayRestart() throws InterruptedException {
        cluster.getNodes().killNode(NodeId.ofGateway(0));
        brokers.forEach(broker -> sellToBroker(broker, "S2"));
        cluster.startAllNodes();
        for (Broker broker : brokers) {
            broker.engine().waitUntilLoggedOn(2);
            broker.engine().expectMessage(broker.getPartialFillFields() + "|11=A2|14=20|43=Y|97=");
        }
    }

    private static void cancelAllOrders(Broker broker) throws InterruptedException {
        broker.engine().expectResponse(formatMassCancel("M", "530=7"), broker.isFix42() ? "150=4|11=M" : "35=r|531=7");
        for (int count = 0; count < BURST_SIZE + 1; count++) {
            broker.engine().expectMessage("150=4");
        }
        broker.engine().expectResponse("35=AF|584=Q2|585=7", "37=NONE");
    }

    private void sellToBroker(Broker broker, String clOrdIdPrefix) {
        seller.expectResponse(formatSell(clOrdIdPrefix + broker.symbol(), broker.symbol(), 10, "5"), "150=0");
        seller.expectMessage("150=F");
    }
}
