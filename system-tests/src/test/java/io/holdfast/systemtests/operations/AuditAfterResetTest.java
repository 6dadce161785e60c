package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The live and the archived {@code audit} of a fill that a Logon has numbered without sending it, and a reset numbers again. */
class AuditAfterResetTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, "");

    private final TestSession session = cluster.addSession();

    @BeforeEach
    void numberFillWithoutSendingIt() {
        String symbol = cluster.allocateSymbol();
        try (FixClient buyer = new FixClient(session);
                FixClient seller = new FixClient(cluster.addSession())) {
            buyer.logOn(cluster.getFixAddress(0));
            buyer.expectResponse(Orders.formatBuy("B", symbol, 1, "5"), "150=0");
            buyer.logOutWithConfirmation(cluster.getFixAddress(0));
            cluster.waitUntilLoggedOut(session);
            seller.logOn(cluster.getFixAddress(0));
            seller.expectResponse(Orders.formatSell("S", symbol, 1, "5"), "150=0");
            seller.expectMessage("150=F");
            buyer.logOn(cluster.getFixAddress(0));
            buyer.logOut();
            cluster.waitUntilLoggedOut(session);
        }
    }

    @Test
    void printsRepeatedReportInNewFixVersion() {
        String fill = receiveFillAfterReset(cluster.addSession(
                "sender_comp_id=" + session.senderCompId(), "firm=" + session.firm(), "begin_string=FIX.4.2"));

        assertThat(fill).startsWith("8=FIX.4.2|").contains("|97=Y|", "|150=2|");
        assertThat(readAudits()).allSatisfy(messages -> {
            assertThat(messages.getFirst()).startsWith("8=FIX.4.4|");
            assertThat(messages.getLast()).isEqualTo(fill);
        });
    }

    @Test
    void omitsSeqNumThatWasNeverSent() {
        assertThat(listFillSeqNums(runCommand(cluster, "audit", session.senderCompId())
                        .assertExitCode(0)
                        .lines()
                        .toList()))
                .containsExactly("0");

        String fill = receiveFillAfterReset(session);

        for (List<String> messages : readAudits()) {
            assertThat(messages)
                    .filteredOn(message -> message.contains("|150=F|"))
                    .containsExactly(fill);
        }
    }

    @Test
    void omitsSeqNumThatConnectedBrokerDidNotRequest() {
        try (FixClient buyer = logOnWithOldNumbers()) {
            buyer.logOut();
        }
        cluster.waitUntilLoggedOut(session);
        receiveFillAfterReset(session);

        assertThat(readAudits())
                .allSatisfy(messages -> assertThat(listFillSeqNums(messages)).containsExactly("2"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void printsSeqNumThatWasResent(boolean isGatewayKilled) {
        try (FixClient buyer = logOnWithOldNumbers()) {
            buyer.expectResponse("35=2|7=6|16=6", "34=6|150=F");
            if (isGatewayKilled) {
                restartGateway();
            }
        }
        cluster.waitUntilLoggedOut(session);
        boolean isWriteRecorded =
                !isGatewayKilled || cluster.findSession(session).backlogCount() == 0;
        try (FixClient buyer = new FixClient(session)) {
            buyer.logOnWithReset(cluster.getFixAddress(0));
        }
        cluster.waitUntilLoggedOut(session);

        for (CommandRun audit : List.of(runAudit(), runAudit(closeDay()))) {
            List<String> seqNums = listFillSeqNums(audit.output().lines().toList());
            assertThat(seqNums).startsWith("6");
            // The reset repeats the unconfirmed fill, which is a doubt unless its first write was recorded.
            audit.assertExitCode(isWriteRecorded || seqNums.size() == 1 ? 0 : 1);
        }
    }

    @Test
    void omitsSeqNumThatCrashedGatewayDidNotResend() {
        try (FixClient _ = logOnWithOldNumbers()) {
            restartGateway();
        }
        receiveFillAfterReset(session);

        for (CommandRun audit : List.of(runAudit(), runAudit(closeDay()))) {
            assertThat(audit.assertExitCode(1)).contains("may not have got 34=2 under the first number");
            KnownIssue.expectFailure(
                    "numbers of the fill",
                    () -> assertThat(listFillSeqNums(audit.output().lines().toList()))
                            .as("numbers of the fill")
                            .containsExactly("2"));
        }
    }

    @Test
    void namesSeqNumThatWasUnsentAtTheSeal() {
        assertThat(runAudit(closeDay()).assertExitCode(1)).contains("may not have got 34=6 under");
    }

    private FixClient logOnWithOldNumbers() {
        FixClient buyer = new FixClient(session);
        buyer.setNextSeqNum(9);
        buyer.logOn(cluster.getFixAddress(0));
        return buyer;
    }

    private void restartGateway() {
        cluster.getNodes().killNode(NodeId.ofGateway(0));
        cluster.startAllNodes();
    }

    private static List<String> listFillSeqNums(List<String> messages) {
        return messages.stream()
                .filter(message -> message.contains("|150=F|"))
                .map(message -> message.replaceAll(".*\\|34=(\\d+).*", "$1"))
                .toList();
    }

    private String receiveFillAfterReset(TestSession currentSession) {
        try (FixClient buyer = new FixClient(currentSession)) {
            buyer.logOnWithReset(cluster.getFixAddress(0));
            ReceivedMessage fill = buyer.expectMessage("11=B|39=2");
            buyer.logOut();
            cluster.waitUntilLoggedOut(currentSession);
            return removeSendingTime(fill.text());
        }
    }

    /** Returns the messages of the live audit, and those of the archived one. */
    private List<List<String>> readAudits() {
        String dateOption = closeDay();
        return Stream.of(runAudit(), runAudit(dateOption))
                .map(audit -> audit.assertExitCode(0)
                        .lines()
                        .map(AuditAfterResetTest::removeSendingTime)
                        .toList())
                .toList();
    }

    /** Returns the option that selects the archived day. */
    private String closeDay() {
        runCommand(cluster, "close-day").assertExitCode(0);
        return "--date="
                + new ClusterArchive(cluster.getNodes().getClient())
                        .waitForFiles(days -> days)
                        .getLast()
                        .date();
    }

    private CommandRun runAudit(String... options) {
        return runCommand(
                cluster,
                Stream.concat(Stream.of("audit", session.senderCompId()), Stream.of(options))
                        .toArray(String[]::new));
    }

    /** Also removes CheckSum(10), which covers SendingTime(52). */
    static String removeSendingTime(String message) {
        return message.replaceAll("\\|(52|10)=[^|]*", "");
    }
}
