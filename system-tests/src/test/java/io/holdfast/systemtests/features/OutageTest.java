package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a broker sees, message by message, when the leader, its gateway or the majority is lost. */
@Execution(ExecutionMode.SAME_THREAD)
class OutageTest {
    /** The promised 2 s, and slack for a busy machine. */
    private static final Duration RESPONSE_BOUND = Duration.ofSeconds(3);

    private static final NodeId PRIMARY = NodeId.ofGateway(0);
    private static final List<NodeId> MATCHERS =
            IntStream.range(0, 3).mapToObj(NodeId::ofMatcher).toList();

    @AutoClose
    private static TestCluster cluster;

    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(MATCHERS.size(), 2, "");
    }

    @AfterEach
    void restoreCluster() {
        cluster.getNodes().getConfig().listNodes().forEach(cluster.getNodes()::resumeNode);
        cluster.startAllNodes();
    }

    @Test
    void leaderFailureCausesNoRejectAndNoCancelOnDisconnect() {
        try (FixClient broker = cluster.logOnNewSession(0, "cancel_on_disconnect=true")) {
            broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");

            cluster.getNodes().killNode(cluster.findLeader());

            broker.expectResponses(100, index -> formatBuy("B" + index, symbol, 10, "5"), "150=0");
            // Outlasts the 3 s after which a new leader takes a silent gateway for lost.
            Polling.sleepFor(Duration.ofSeconds(4));
            broker.expectResponse(formatStatus("A", symbol), "150=I|39=0");
        }
    }

    @Test
    void lostGatewayFiresCancelOnDisconnectAndSessionMovesToBackupAndBack() {
        try (FixClient broker = cluster.logOnNewSession(0, "firm=LOST", "cancel_on_disconnect=true");
                FixClient dropCopy = cluster.logOnNewSession(1, "firm=LOST", "drop_copy=true")) {
            broker.expectResponse(formatBuy("GTC", symbol, 10, "5") + GOOD_TILL_CANCEL, "150=0");
            broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");
            dropCopy.expectMessage("150=0");
            dropCopy.expectMessage("150=0");
            TestCluster.waitUntil(
                    "the watermark",
                    () -> cluster.findSession(broker.getSession()).backlogCount() == 0);

            cluster.getNodes().killNode(PRIMARY);

            String execId = dropCopy.expectMessage("11=DAY|150=4").getValue(17);
            assertThat(broker.logOn(cluster.getFixAddress(1)).getSeqNum()).isGreaterThan(3);
            broker.expectMessage("11=DAY|150=4|97=Y|17=" + execId);
            broker.expectResponse("35=2|7=4|16=0", "35=4|34=4|36=" + broker.getLastReceivedSeqNum());
            broker.expectMessage("43=Y|97=Y|17=" + execId);
            broker.logOut();

            cluster.startAllNodes();
            long nextSeqNum = broker.getLastReceivedSeqNum() + 1;
            broker.logOn(cluster.getFixAddress(0)).assertFields("34=" + nextSeqNum);
            broker.expectResponse(formatStatus("GTC", symbol), "150=I|39=0");
        }
    }

    @Test
    void pausedGatewayCannotExecuteOrdersOfSessionThatMoved() {
        try (FixClient oldConnection = cluster.logOnNewSession(0);
                FixClient broker = new FixClient(oldConnection.getSession())) {
            cluster.getNodes().pauseNode(PRIMARY);
            oldConnection.sendMessage(formatBuy("A", symbol, 10, "5"));

            broker.setNextSeqNum(oldConnection.getNextSeqNum());
            broker.logOn(cluster.getFixAddress(1));
            broker.sendGapFill(Long.parseLong(broker.expectMessage("35=2").getValue(7)), broker.getNextSeqNum());
            cluster.getNodes().resumeNode(PRIMARY);

            oldConnection.expectDisconnect();
            broker.expectResponse(formatStatus("A", symbol), "150=I|39=8|103=5");
        }
    }

    @Test
    void answersTruthfullyWithoutMajorityAndSettlesAfterwards() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
            broker.expectResponse(formatBuy("B", symbol, 10, "5"), "150=0");
            MATCHERS.forEach(cluster.getNodes()::killNode);
            TestCluster.waitUntil(
                    "the gateway has no leader",
                    () -> !cluster.getNodes()
                            .getStatus()
                            .listGateways()
                            .getFirst()
                            .isServing());

            expectInTime(broker, formatBuy("C", symbol, 10, "5"), "35=j|380=4|45=4|372=D|379=C");
            expectInTime(broker, formatReplace("B2", "B", symbol, 5, "5"), "35=j|380=4|45=5|372=G|379=B2");
            expectInTime(broker, formatStatus("B", symbol), "35=j|380=4|45=6|372=H|379=B");
            ReceivedMessage notice = expectInTime(broker, formatCancel("A2", "A", symbol), "150=6|11=A2|41=A|151=10");
            expectInTime(broker, "35=1|112=alive", "35=0|112=alive");

            cluster.startAllNodes();
            assertThat(broker.expectMessage("150=4|11=A2").getValue(17)).isNotEqualTo(notice.getValue(17));
            broker.expectResponse(formatStatus("B", symbol), "150=I|39=0|38=10");
            broker.expectResponse(formatStatus("C", symbol), "150=I|39=8");
            ReceivedMessage resent =
                    broker.expectResponse("35=2|7=" + notice.getSeqNum() + "|16=" + notice.getSeqNum(), "43=Y");
            assertThat(resent.getContent()).isEqualTo(notice.getContent());

            // Every node is up, so the refused ClOrdID must lead to its order at the backup too.
            broker.logOut();
            broker.logOn(cluster.getFixAddress(1));
            broker.expectResponse(formatCancel("B3", "B2", symbol), "150=4|11=B3|41=B");
        }
    }

    @Test
    void requestsThatLeaderMayHaveSeenGetPendingNoticeAndThenTheirOutcome() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
            MATCHERS.forEach(cluster.getNodes()::pauseNode);

            // With 97=Y a matcher may have seen the request, whether or not the gateway still transmits it.
            broker.sendPossResend(formatBuy("B", symbol, 10, "5"));
            broker.sendPossResend(formatReplace("A2", "A", symbol, 5, "5"));
            broker.expectMessage("150=A|39=A|11=B");
            broker.expectMessage("150=E|11=A2|41=A");

            MATCHERS.forEach(cluster.getNodes()::resumeNode);
            boolean isAccepted = broker.expectMessage("35=8|11=B").hasFields("150=0");
            boolean isReplaced = broker.expectMessage("11=A2").hasFields("150=5");
            broker.expectResponse(formatStatus("B", symbol), isAccepted ? "39=0" : "39=8");
            broker.expectResponse(formatStatus("A", symbol), isReplaced ? "38=5" : "38=10");
        }
    }

    @Test
    void keepsHeartbeatsFlowingAndClosesNewLogonWithoutMajority() {
        try (FixClient broker = new FixClient(cluster.addSession());
                FixClient lateBroker = new FixClient(cluster.addSession())) {
            broker.sendLogon(cluster.getFixAddress(0), "108=2");
            broker.expectMessage("35=A");
            MATCHERS.stream().skip(1).forEach(cluster.getNodes()::pauseNode);

            long startNs = System.nanoTime();
            lateBroker.sendLogon(cluster.getFixAddress(0), "108=30");
            lateBroker.expectDisconnect();
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .isBetween(Duration.ofMillis(1900), RESPONSE_BOUND);
            for (int count = 0; count < 2; count++) {
                broker.sendMessage("35=0");
                assertThat(broker.receiveMessage().orElseThrow().getValue(35)).isIn("0", "1");
            }
        }
    }

    private static ReceivedMessage expectInTime(FixClient broker, String request, String responseFields) {
        long startNs = System.nanoTime();
        ReceivedMessage response = broker.expectResponse(request, responseFields);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(RESPONSE_BOUND);
        return response;
    }
}
