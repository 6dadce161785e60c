package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import io.holdfast.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The live and the archived {@code audit} of what a gateway sent in an outage, before it died and the broker went to the backup. */
class AuditAfterTakeoverTest {
    private static final NodeId PRIMARY = NodeId.ofGateway(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 2, "");

    private final TestSession session = cluster.addSession();
    private final List<String> receivedMessages = new ArrayList<>();

    @AutoClose
    private final FixClient broker = new FixClient(session);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void printsResponsesFromJournalOfReturningGateway(boolean isReset) {
        moveToBackupInOutage(isReset);
        assertThat(runAudit().assertExitCode(1)).contains("that only its journal has");
        cluster.startAllNodes();

        assertThat(readUncertainAudit()).isEqualTo(receivedMessages);
        runCommand(cluster, "close-day").assertExitCode(0);
        ClusterArchive archive = new ClusterArchive(cluster.getNodes().getClient());
        archive.waitForFiles(days -> days);
        assertThat(readUncertainAudit(
                        "--date=" + archive.listDays().getLast().file().date()))
                .isEqualTo(receivedMessages);
    }

    @Test
    void takesResponsesFromFileOfNextDate(@TempDir Path directory) throws IOException {
        moveToBackupInOutage(/* isReset= */ false);
        closeDaysAroundReturnOfGateway(directory);

        assertThat(readUncertainAudit("--date=2020-01-01", "--archive=" + directory))
                .isEqualTo(receivedMessages);
    }

    @Test
    void printsResponsesOfGatewayThatKeptTheSessionAcrossTheSeal(@TempDir Path directory) throws IOException {
        killPrimaryInOutage();
        TestCluster.waitUntil("the gateway counts as lost", () -> runAudit().exitCode() != 0);
        closeDaysAroundReturnOfGateway(directory);

        List<String> nextDateMessages = readAudit("--date=2020-01-02", "--archive=" + directory);
        String output = runAudit("--date=2020-01-01", "--archive=" + directory).assertExitCode(1);
        assertThat(output).contains("that only its journal or a later date has");
        assertThat(parseMessages(output))
                .containsSubsequence(receivedMessages.stream()
                        .filter(message -> message.contains("|380=4|") || message.contains("|17=P"))
                        .toList());
        KnownIssue.expectFailure(
                "the next date",
                () -> assertThat(nextDateMessages).as("the next date").doesNotContain(receivedMessages.getLast()));
    }

    /** Copies the two days to {@code directory}, as 2020-01-01 and 2020-01-02. */
    private void closeDaysAroundReturnOfGateway(Path directory) throws IOException {
        ClusterArchive archive = new ClusterArchive(cluster.getNodes().getClient());
        runCommand(cluster, "close-day").assertExitCode(0);
        archive.waitForFiles(days -> days);
        cluster.startAllNodes();
        TestCluster.waitUntil("the journal is committed", () -> {
            CommandRun audit = runAudit();
            return audit.exitCode() == 0 || audit.output().contains("in doubt: the broker may not have got");
        });
        runCommand(cluster, "close-day").assertExitCode(0);

        // Only a file's name has its date.
        for (ArchiveFile file : archive.waitForFiles(days -> days)) {
            ArchiveFile copy = new ArchiveFile(
                    file.day(), LocalDate.of(2020, 1, 1 + file.day().dayNumber()), file.size());
            Files.copy(
                    cluster.getNodes().getDataDirectory(NodeId.ofMatcher(0)).resolve(file.getPath()),
                    directory.resolve(copy.getName()));
        }
    }

    @Test
    void printsResponsesOfGatewayThatLostItsDisk() {
        moveToBackupInOutage(/* isReset= */ false);
        cluster.getNodes().wipeNode(PRIMARY);
        cluster.startAllNodes();

        String output = runAudit().assertExitCode(1);
        assertThat(output).containsPattern("gateway-0 may have sent messages from 34=\\d+ on without a record");
        List<String> messages = parseMessages(output);
        KnownIssue.expectFailure(
                "audit trail", () -> assertThat(messages).as("audit trail").isEqualTo(receivedMessages));
    }

    @Test
    void namesDoubtWhileLostGatewayStillHasTheSession() {
        killPrimaryInOutage();

        TestCluster.waitUntil("the gateway counts as lost", () -> runAudit().exitCode() != 0);
        assertThat(runAudit().assertExitCode(1)).containsPattern("gateway-0 may have sent .* only its journal has");
        runAudit("--cl-ord-id=ABSENT").assertExitCode(1);

        cluster.startAllNodes();
        TestCluster.waitUntil("the journal is committed", () -> runAudit().exitCode() == 0);
        assertThat(readAudit()).startsWith(receivedMessages.toArray(String[]::new));
    }

    private void moveToBackupInOutage(boolean isReset) {
        killPrimaryInOutage();
        TestCluster.waitUntil(
                "the backup has committed its copy of the cancel",
                () -> runAudit().output().contains("|150=4|"));
        if (isReset) {
            broker.logOnWithReset(cluster.getFixAddress(1));
        } else {
            broker.logOn(cluster.getFixAddress(1));
        }
        receiveUntil("150=4");
        broker.close();
        cluster.waitUntilLoggedOut(session);
    }

    private void killPrimaryInOutage() {
        String symbol = cluster.allocateSymbol();
        broker.logOn(cluster.getFixAddress(0));
        broker.sendMessage(Orders.formatBuy("X", symbol, 1, "5"));
        receiveUntil("150=0");
        cluster.getNodes().pauseNode(NodeId.ofMatcher(0));
        TestCluster.waitUntil("an order gets 380=4 in place of a notice", () -> {
            broker.sendMessage(Orders.formatBuy("LATE" + broker.getNextSeqNum(), symbol, 1, "5"));
            return receiveResponse().hasFields("35=j|380=4");
        });
        broker.sendMessage(Orders.formatCancel("C", "X", symbol));
        receiveUntil("150=6");
        // A resumed matcher would still read the gateway's records from its socket.
        cluster.getNodes().killNode(NodeId.ofMatcher(0));
        cluster.getNodes().killNode(PRIMARY);
        cluster.getNodes().startNode(NodeId.ofMatcher(0));
        TestCluster.waitUntil(
                "the matcher leads",
                () -> cluster.getNodes().getStatus().findLeader().isPresent());
    }

    private void receiveUntil(String fields) {
        TestCluster.waitUntil(
                "a message with " + fields, () -> receiveResponse().hasFields(fields));
    }

    private ReceivedMessage receiveResponse() {
        ReceivedMessage message;
        do {
            message = broker.receiveMessage().orElseThrow();
        } while (!message.getValue(35).matches("[89j]"));
        receivedMessages.add(AuditAfterResetTest.removeSendingTime(message.text()));
        return message;
    }

    private CommandRun runAudit(String... options) {
        String[] arguments = Stream.concat(Stream.of("audit", session.senderCompId()), Stream.of(options))
                .toArray(String[]::new);
        return runCommand(cluster, arguments);
    }

    /** No record says whether the killed gateway wrote the responses in its journal. */
    private List<String> readUncertainAudit(String... options) {
        String output = runAudit(options).assertExitCode(1);
        assertThat(output.lines().filter(line -> !line.startsWith("8=")))
                .singleElement()
                .asString()
                .matches(".*in doubt: the broker may not have got 34=[^;]*");
        return parseMessages(output);
    }

    private static List<String> parseMessages(String output) {
        return output.lines()
                .filter(line -> line.startsWith("8="))
                .map(AuditAfterResetTest::removeSendingTime)
                .toList();
    }

    private List<String> readAudit(String... options) {
        return runAudit(options)
                .assertExitCode(0)
                .lines()
                .map(AuditAfterResetTest::removeSendingTime)
                .toList();
    }
}
