package io.holdfast.systemtests.conformance;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logons, gaps and resends in both directions. */
@ExtendWith(SharedCluster.class)
class SequenceRecoveryTest {
    private final TestCluster cluster;
    private final InetSocketAddress gateway;
    private final String symbol;

    @AutoClose
    private final FixClient broker;

    SequenceRecoveryTest(TestCluster cluster) {
        this.cluster = cluster;
        gateway = cluster.getFixAddress(0);
        symbol = cluster.allocateSymbol();
        broker = cluster.logOnNewSession(0);
    }

    @Test
    void keepsNumbersAcrossConnections() {
        broker.logOut();

        broker.logOn(gateway).assertFields("34=3");

        broker.expectNoOtherMessage();
    }

    @Test
    void servesResendRequestsOfBothSidesRightAfterLogon() {
        fillOrderWhileLoggedOut();
        broker.setNextSeqNum(5);

        broker.sendLogon(gateway, "108=120");
        broker.sendMessage("35=2|7=4|16=0");

        broker.expectMessage("35=A|34=5");
        broker.expectMessage("35=2|34=6|7=4|16=0");
        broker.expectMessage("35=8|34=4|43=Y|150=F");
        broker.expectMessage("35=4|34=5|123=Y|36=7");
        broker.sendGapFill(4, 7);
        broker.expectNoOtherMessage();
    }

    @Test
    void servesResendRequestsThatAreNumberedTooHighAndAsksOnce() {
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "34=2|150=0");
        broker.setNextSeqNum(6);

        broker.sendMessage("35=2|7=2|16=2");
        broker.expectMessage("34=2|43=Y|150=0");
        broker.expectMessage("35=2|34=3|7=3|16=0");
        broker.expectResponse("35=2|7=2|16=2", "34=2|43=Y|150=0");

        broker.sendGapFill(3, 6);
        broker.expectNoOtherMessage();
    }

    @Test
    void staysInRecoveryAfterPartialResend() {
        logOnTooHigh(10, 2);

        broker.resendMessage(2, "35=1|112=resent");
        broker.expectMessage("35=0|112=resent");
        broker.sendMessage("35=1|112=queued");
        broker.resendMessage(3, "35=1|112=resent-later");
        broker.expectMessage("35=0|112=resent-later");

        broker.sendGapFill(4, 10);
        broker.expectMessage("35=0|112=queued");
        broker.expectNoOtherMessage();
    }

    @Test
    void asksAgainOnNextConnection() {
        logOnTooHigh(10, 2);

        logOnTooHigh(11, 2);

        broker.sendGapFill(2, 12);
        broker.expectNoOtherMessage();
    }

    @Test
    void refusesResetWithWrongPasswordAndKeepsHistory() {
        ReceivedMessage acknowledgement = broker.expectResponse(formatBuy("A", symbol, 10, "5"), "34=2|150=0");
        broker.logOut();

        try (FixClient other = new FixClient(broker.getSession())) {
            other.connectTo(gateway);
            other.sendMessage(
                    "35=A|98=0|108=30|141=Y|553=" + broker.getSession().senderCompId() + "|554=wrong");
            other.expectDisconnect();
        }

        broker.logOn(gateway).assertFields("34=4");
        ReceivedMessage resent = broker.expectResponse("35=2|7=2|16=2", "34=2|43=Y");
        assertThat(resent.getContent()).isEqualTo(acknowledgement.getContent());
    }

    @Test
    void namesBothNumbersWhenLogonIsTooLowAndDoesNotReset() {
        broker.sendMessage("35=4|36=444");
        broker.setNextSeqNum(444);
        broker.logOut();

        broker.setNextSeqNum(111);
        broker.sendLogon(gateway, "108=30");
        assertThat(broker.expectMessage("35=5|34=3").getValue(58)).contains("445", "111");
        broker.expectDisconnect();

        broker.setNextSeqNum(445);
        broker.logOn(gateway).assertFields("34=4");
        broker.expectNoOtherMessage();
    }

    @Test
    void endsGapFillAtEndOfRequestedRange() {
        broker.expectResponses(498, index -> "35=1|112=" + index, "35=0");

        broker.expectResponse("35=2|7=100|16=199", "35=4|34=100|43=Y|123=Y|36=200");

        broker.expectResponse("35=1|112=last", "35=0|34=500");
    }

    @Test
    void servesManySimultaneousResendRequestsInOrder() {
        int orderCount = 50;
        List<ReceivedMessage> originals =
                broker.expectResponses(orderCount, index -> formatBuy("A" + index, symbol, 1, "5"), "150=0");
        StringBuilder requests = new StringBuilder();
        for (ReceivedMessage original : originals.reversed()) {
            requests.append(broker.encodeMessage("35=2|7=" + original.getSeqNum() + "|16=" + original.getSeqNum()));
        }

        broker.getSocket().writeText(requests.toString());

        for (ReceivedMessage original : originals.reversed()) {
            ReceivedMessage resent = broker.expectMessage("43=Y|97=|34=" + original.getSeqNum());
            assertThat(resent.getContent()).isEqualTo(original.getContent());
        }
        broker.expectNoOtherMessage();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 7", "2, 0, 7", "1, -1, 16"})
    void rejectsResendRequestOutsideSentRange(long beginSeqNum, long endSeqNum, int refTag) {
        broker.expectResponse("35=2|7=" + beginSeqNum + "|16=" + endSeqNum, "35=3|45=2|371=" + refTag);

        broker.expectNoOtherMessage();
    }

    @Test
    void resendsBusinessRejectAndGapFillsSessionMessages() {
        ReceivedMessage reject = broker.expectResponse("35=R|131=Q|146=1|55=" + symbol, "35=j|34=2|380=3|372=R");
        broker.expectResponse("35=0|55=X", "35=3|34=3");

        broker.expectResponse("35=2|7=1|16=999999", "35=4|34=1|36=2");

        assertThat(broker.expectMessage("34=2|43=Y").getContent()).isEqualTo(reject.getContent());
        broker.expectMessage("35=4|34=3|36=4");
    }

    @Test
    void resendsFromNextExpectedMsgSeqNumUnasked() {
        fillOrderWhileLoggedOut();

        broker.sendLogon(gateway, "108=120|789=4");

        broker.expectMessage("35=A|34=5|789=5");
        broker.expectMessage("35=8|34=4|43=Y|150=F");
        broker.expectMessage("35=4|34=5|36=6");
        broker.expectNoOtherMessage();
    }

    @Test
    void asksForGapByNextExpectedMsgSeqNumAlone() {
        broker.logOut();
        broker.setNextSeqNum(7);

        broker.sendLogon(gateway, "108=120|789=3");

        broker.expectMessage("35=A|34=3|789=3");
        broker.sendGapFill(3, 8);
        broker.expectNoOtherMessage();
    }

    @Test
    void deliversUndeliveredReportsAfterReset() {
        fillOrderWhileLoggedOut();

        broker.logOnWithReset(gateway);

        broker.expectMessage("35=8|34=2|43=|97=Y|11=A|150=0");
        broker.expectMessage("35=8|34=3|43=|11=A|150=F");
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=8|103=6|39=2");
    }

    @Test
    void keepsUndeliveredReportsAcrossLogonThatAsksForNoResend() {
        fillOrderWhileLoggedOut();
        broker.logOn(gateway);
        broker.logOut();

        broker.logOnWithReset(gateway);

        broker.expectMessage("35=8|34=2|97=Y|11=A|150=0");
        broker.expectMessage("35=8|34=3|11=A|150=F");
    }

    @Test
    void refusesUnseenOrdersAndAppliesCancelThatFillGapAfterLogon() {
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        logOnTooHigh(7, 3);

        broker.resendMessage(3, formatBuy("B", symbol, 10, "5"));
        broker.resendMessage(4, formatReplace("A2", "A", symbol, 20, "5"));
        broker.resendMessage(5, formatCancel("A3", "A", symbol));
        broker.sendGapFill(6, 8);

        broker.expectMessage("35=8|11=B|150=8|103=8");
        broker.expectMessage("35=9|11=A2|41=A|434=2");
        broker.expectMessage("35=8|11=A3|41=A|150=4|38=10");
        broker.expectResponse(formatStatus("B", symbol), "150=I|39=8");
    }

    @Test
    void executesResentOrderThatFillsGapWithinConnection() {
        broker.setNextSeqNum(3);
        broker.expectResponse(formatCancel("A2", "A", symbol), "35=2|7=2");

        broker.resendMessage(2, formatBuy("A", symbol, 10, "5"));

        broker.expectMessage("11=A|150=0");
        broker.expectMessage("11=A2|150=4");
    }

    @Test
    void ignoresResendOfProcessedOrder() {
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");

        broker.resendMessage(2, formatBuy("A", symbol, 10, "5"));

        broker.expectNoOtherMessage();
    }

    @Test
    void refusesUnseenResendThatReusesClOrdId() {
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        logOnTooHigh(4, 3);

        broker.resendMessage(3, formatBuy("A", symbol, 20, "6"));

        broker.expectMessage("11=A|150=8|103=6|39=0");
    }

    /** Leaves the venue's fill at number 4 undelivered, and 4 as the next number that the venue expects. */
    private void fillOrderWhileLoggedOut() {
        broker.expectResponse(formatBuy("A", symbol, 10, "5"), "34=2|150=0");
        broker.logOut();
        try (FixClient seller = cluster.logOnNewSession(1)) {
            seller.expectResponse(formatSell("S", symbol, 10, "5"), "150=0");
            seller.expectMessage("150=F");
        }
    }

    private void logOnTooHigh(long seqNum, long expectedBeginSeqNum) {
        broker.setNextSeqNum(seqNum);
        broker.logOn(gateway);
        broker.expectMessage("35=2|16=0|7=" + expectedBeginSeqNum);
    }
}
