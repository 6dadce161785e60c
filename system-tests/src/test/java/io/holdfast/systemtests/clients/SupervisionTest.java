package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator inspects and cancels QuickFIX/J's orders and halts the market, while leaders are killed. */
class SupervisionTest {
    private static final String SYMBOL = "NO0010096985";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, "");

    @Test
    void operatorSeesAndCancelsOrdersAndHaltsTheMarket() throws Exception {
        runCommand(cluster, "instruments", "add", SYMBOL).assertExitCode(0);
        TestSession session = cluster.addSession();
        try (StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "")) {
            broker.waitUntilLoggedOn(1);
            String orderId = broker.expectResponse(formatBuy("B1", SYMBOL, 100, "10.5"), "150=0")
                    .getValue(37);
            broker.expectResponse(formatBuy("B2", SYMBOL, 200, "10.5"), "150=0");
            broker.expectResponse(formatSell("S1", SYMBOL, 50, "11"), "150=0");
            broker.expectResponse(formatBuy("B3", "SYM0000", 1, "1"), "150=0");
            assertThat(runCommand(cluster, "book", SYMBOL, "--json")
                            .assertExitCode(0)
                            .strip())
                    .isEqualTo(
                            "{\"bids\":[{\"price\":\"10.5\",\"quantity\":300}],\"asks\":[{\"price\":\"11\",\"quantity\":50}]}");
            assertThat(listClOrdIds("--firm", session.firm(), "--symbol", SYMBOL))
                    .containsExactly("B1", "B2", "S1");
            runCommand(cluster, "orders", "cancel").assertExitCode(2);
            runCommand(cluster, "orders", "cancel", "--firm", "", "--symbol", SYMBOL)
                    .assertExitCode(2);
            runCommand(cluster, "orders", "cancel", "--symbol", "UNKNOWN").assertExitCode(4);
            runCommand(cluster, "book", "UNKNOWN").assertExitCode(4);

            runCommand(cluster, "orders", "cancel", "--order-id", orderId, "--reason", "call from the member")
                    .assertExitCode(0);
            broker.expectMessage("150=4|11=B1");
            cluster.getNodes().killNode(cluster.findLeader());
            assertThat(runCommand(cluster, "orders", "cancel", "--symbol", SYMBOL)
                            .assertExitCode(0))
                    .contains("Cancelled 2 orders");
            broker.expectMessage("150=4|11=B2");
            broker.expectMessage("150=4|11=S1");
            assertThat(listClOrdIds("--session", session.senderCompId())).containsExactly("B3");

            runCommand(cluster, "instruments", "phase", "halted", "--all", "--reason", "market-wide halt")
                    .assertExitCode(0);
            cluster.startAllNodes();
            cluster.getNodes().killNode(cluster.findLeader());
            broker.expectResponse(formatBuy("B4", SYMBOL, 1, "1"), "150=8");
            runCommand(cluster, "apply-config").assertExitCode(0);
            runCommand(cluster, "instruments", "phase", "continuous", SYMBOL).assertExitCode(0);
            broker.expectResponse(formatBuy("B5", SYMBOL, 1, "1"), "150=0");
            broker.expectResponse(formatBuy("B6", "SYM0000", 1, "1"), "150=8");
            broker.assertNeverLoggedOut();
        }
        TestCluster.waitUntil(
                "the history has the last command", () -> readHistory().contains(SYMBOL + ": halted -> continuous"));
        assertThat(readHistory()).contains("call from the member", "2 orders: open -> cancelled", "market-wide halt");
    }

    /** Several commands are in flight at any time, so a kill loses replies. */
    @Test
    void commandsTakeEffectOnceThroughALeaderKill() {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        List<String> confirmedReasons = new CopyOnWriteArrayList<>();
        OperatorClient client = cluster.getNodes().getClient();
        List<CompletableFuture<Void>> operators = IntStream.range(0, 4)
                .mapToObj(_ -> CompletableFuture.runAsync(
                        () -> {
                            while (isRunning.get()) {
                                String reason = UUID.randomUUID().toString();
                                client.commitCommand(
                                        MarketClient.encodeSetPhase(
                                                InstrumentPhase.HALTED, Duration.ZERO, List.of("SYM0000"), reason),
                                        "the halt");
                                confirmedReasons.add(reason);
                                Polling.sleepFor(Duration.ofMillis(5));
                            }
                        },
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();

        TestCluster.waitUntil("the commands run", () -> confirmedReasons.size() > 20);
        cluster.getNodes().killNode(cluster.findLeader());
        int killCount = confirmedReasons.size();
        TestCluster.waitUntil("the commands run again", () -> confirmedReasons.size() > killCount + 20);
        isRunning.set(false);
        operators.forEach(CompletableFuture::join);

        TestCluster.waitUntil(
                "the history has every command", () -> listRecordedReasons().containsAll(confirmedReasons));
        assertThat(listRecordedReasons()).containsExactlyInAnyOrderElementsOf(confirmedReasons);
    }

    private List<String> listRecordedReasons() {
        return Pattern.compile("reason='([-0-9a-f]{36})")
                .matcher(readHistory())
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private String readHistory() {
        return runCommand(cluster, "history", "commands", "--limit", "100000").assertExitCode(0);
    }

    private List<String> listClOrdIds(String... options) {
        String[] arguments = Stream.concat(Stream.of("orders", "list", "--json"), Stream.of(options))
                .toArray(String[]::new);
        return runCommand(cluster, arguments).parseJsonLines().getFirst().findValuesAsText("cl_ord_id");
    }
}
