package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a broker does, {@code audit} and {@code export} equal what it has received, live and from the archive. */
class RecordsPropertyTest {
    private static final String PARTIES = "|453=6"
            + IntStream.of(1, 3, 4, 7, 11, 12)
                    .mapToObj(role -> "|448=5493001KJTIIGC8Y1R%02d|447=D|452=%d".formatted(role, role))
                    .collect(Collectors.joining());

    /** More than one page of the trail holds. */
    private static final int LARGE_ORDER_COUNT = 250;

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, "");

    private final TestSession session = cluster.addSession();
    private final String symbol = cluster.allocateSymbol();

    @AutoClose
    private final FixClient broker = new FixClient(session);

    private final List<ReceivedMessage> receivedMessages = new ArrayList<>();
    private final List<String> delayedClOrdIds = new ArrayList<>();
    private int requestCount;

    @TempDir
    private Path movedDirectory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void printsWhatTheBrokerReceived(long seed) {
        Random random = new Random(seed);
        List<Runnable> actions = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            Collections.addAll(
                    actions,
                    () -> sendRandomRequests(random),
                    () -> sendRandomRequests(random),
                    this::sendLargeOrders,
                    this::tradeDuringOutage,
                    this::resetSession,
                    () -> closeDay(random));
        }
        Collections.shuffle(actions, random);
        broker.logOn(cluster.getFixAddress(0));
        for (Runnable action : actions) {
            action.run();
            receiveAnswers();
        }
        runCommand(cluster, "close-day").assertExitCode(0);
        waitUntilSealed();
        receiveAnswers();
        broker.logOut();
        cluster.waitUntilLoggedOut(session);
        // The numbers of the last expiries are certain to precede this seal.
        runCommand(cluster, "close-day").assertExitCode(0);

        cluster.addSession(
                "sender_comp_id=" + session.senderCompId(), "firm=" + session.firm(), "begin_string=FIX.4.2");
        checkAudit(runCommand(cluster, "audit", session.senderCompId()), receivedMessages);
        checkArchive();
        delayedClOrdIds.forEach(this::checkOrderTrail);
        runCommand(cluster, "archive", "move", "--through=" + listDates().getLast(), "--to=" + movedDirectory)
                .assertExitCode(0);
        checkArchive("--archive=" + movedDirectory);
    }

    private void sendRandomRequests(Random random) {
        for (int index = 0; index < 30; index++) {
            String target = "R" + Math.max(0, requestCount - random.nextInt(8));
            String price = Integer.toString(4 + random.nextInt(3));
            int quantity = 1 + random.nextInt(20);
            broker.sendMessage(
                    switch (random.nextInt(6)) {
                        case 0 -> Orders.formatCancel(allocateClOrdId(), target, symbol);
                        case 1 -> Orders.formatReplace(allocateClOrdId(), target, symbol, quantity, price);
                        case 2 -> "35=1|112=" + allocateClOrdId();
                        case 3 -> Orders.formatSell(allocateClOrdId(), symbol, quantity, price) + "|59=3";
                        default -> Orders.formatBuy(allocateClOrdId(), symbol, quantity, price) + "|1=\u00c3\u0084";
                    });
        }
    }

    private void sendLargeOrders() {
        for (int index = 0; index < LARGE_ORDER_COUNT; index++) {
            String clOrdId = allocateClOrdId() + "-".repeat(32);
            broker.sendMessage(Orders.formatBuy(clOrdId, symbol, 1, "1") + PARTIES);
            receiveUntil("11=" + clOrdId);
        }
    }

    /** The buy gets a notice without an OrderID, and a fill while its cancel is pending. */
    private void tradeDuringOutage() {
        String clOrdId = allocateClOrdId();
        String cancelClOrdId = allocateClOrdId();
        delayedClOrdIds.add(clOrdId);
        String requests = broker.encodeMessage(Orders.formatBuy(clOrdId, symbol, 10, "9"))
                + broker.encodeMessage(Orders.formatSell(allocateClOrdId(), symbol, 4, "9"))
                + broker.encodeMessage(Orders.formatCancel(cancelClOrdId, clOrdId, symbol));
        cluster.getNodes().pauseNode(NodeId.ofMatcher(0));
        broker.getSocket().writeText(requests);
        receiveUntil("11=" + cancelClOrdId);
        cluster.getNodes().resumeNode(NodeId.ofMatcher(0));
    }

    private void resetSession() {
        // With over 256 unconfirmed MsgSeqNums, a TestRequest precedes the Logout, so the reset repeats nothing.
        IntStream.range(0, 256).forEach(index -> broker.sendMessage("35=1|112=" + index));
        receiveAnswers();
        broker.sendMessage("35=5");
        receiveUntil("35=5");
        cluster.waitUntilLoggedOut(session);
        broker.logOnWithReset(cluster.getFixAddress(0));
    }

    /** The requests lie between the close and its seal. */
    private void closeDay(Random random) {
        cluster.commitCommand(Requests.encodeCloseDay());
        sendRandomRequests(random);
    }

    /** A status answer follows the answers to all earlier requests. After an outage, the request may be refused at first. */
    private void receiveAnswers() {
        TestCluster.waitUntil("a status request is answered", () -> {
            String clOrdId = allocateClOrdId();
            broker.sendMessage(Orders.formatStatus(clOrdId, symbol));
            return receiveUntil("11=" + clOrdId).hasFields("150=I");
        });
    }

    /** A BusinessMessageReject of the ClOrdID in {@code fields} also ends the wait. */
    private ReceivedMessage receiveUntil(String fields) {
        while (true) {
            ReceivedMessage message = broker.receiveMessage().orElseThrow();
            if (Set.of("8", "9", "j").contains(message.getValue(35))) {
                receivedMessages.add(message);
            } else if (message.hasFields("35=1")) {
                broker.sendMessage("35=0|112=" + message.getValue(112));
            }
            if (message.hasFields(fields) || message.hasFields(fields.replace("11=", "379="))) {
                return message;
            }
        }
    }

    private void checkArchive(String... sourceOptions) {
        checkAudit(runForEachDate(List.of("audit", session.senderCompId()), sourceOptions), receivedMessages);
        assertThat(
                        runForEachDate(List.of("export", "orders", "--format=jsonl"), sourceOptions)
                                .parseJsonLines()
                                .stream()
                                .filter(row -> row.get("kind").asText().equals("execution"))
                                .map(row -> Stream.of(
                                                "exec_id", "exec_type", "cl_ord_id", "cumulative_quantity", "account")
                                        .map(name -> row.get(name).asText())
                                        .toList()))
                .containsExactlyElementsOf(receivedMessages.stream()
                        .filter(message -> message.getValue(150).matches("[0458CF]"))
                        .map(message -> Stream.of(17, 150, 11, 14, 1)
                                .map(message::getValue)
                                .toList())
                        .distinct()
                        .toList());
    }

    private void checkOrderTrail(String clOrdId) {
        receivedMessages.stream()
                .filter(message -> message.hasFields("150=0|11=" + clOrdId))
                .findFirst()
                .ifPresent(acknowledgement -> assertThat(parseAudit(runCommand(
                                cluster,
                                "audit",
                                session.senderCompId(),
                                "--order-id=" + acknowledgement.getValue(37))))
                        .containsSubsequence(receivedMessages.stream()
                                .filter(message ->
                                        message.hasFields("11=" + clOrdId) || message.hasFields("150=6|41=" + clOrdId))
                                .map(RecordsPropertyTest::describeMessage)
                                .toList()));
    }

    private static void checkAudit(CommandRun audit, List<ReceivedMessage> expected) {
        assertThat(parseAudit(audit))
                .containsExactlyElementsOf(expected.stream()
                        .map(RecordsPropertyTest::describeMessage)
                        .toList());
    }

    private static List<String> parseAudit(CommandRun audit) {
        Pattern escapePattern = Pattern.compile("\\\\x(..)");
        return audit.assertExitCode(0)
                .lines()
                .map(line -> escapePattern
                        .matcher(line)
                        .replaceAll(match -> Character.toString(Integer.parseInt(match.group(1), 16))))
                .map(line -> describeMessage(ReceivedMessage.parseMessage(line)))
                .toList();
    }

    /** Omits SendingTime, which is not stored, and the checksum that covers it. */
    private static String describeMessage(ReceivedMessage message) {
        return message.text().replaceAll("\\|(52|10)=[^|]*", "");
    }

    private CommandRun runForEachDate(List<String> arguments, String... sourceOptions) {
        StringBuilder output = new StringBuilder();
        for (String date : listDates()) {
            output.append(runCommand(
                            cluster,
                            Stream.of(arguments, List.of("--date=" + date), List.of(sourceOptions))
                                    .flatMap(List::stream)
                                    .toArray(String[]::new))
                    .assertExitCode(0));
        }
        return new CommandRun(0, output.toString());
    }

    private void waitUntilSealed() {
        new ClusterArchive(cluster.getNodes().getClient()).waitForFiles(days -> days);
    }

    private List<String> listDates() {
        return new ClusterArchive(cluster.getNodes().getClient())
                .listDays().stream()
                        .map(day -> day.file().date().toString())
                        .distinct()
                        .toList();
    }

    private String allocateClOrdId() {
        return "R" + ++requestCount;
    }
}
