package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The optional columns of sessions.csv. */
@ExtendWith(SharedCluster.class)
class SessionPolicyTest {
    private final TestCluster cluster;
    private final String symbol;

    SessionPolicyTest(TestCluster cluster) {
        this.cluster = cluster;
        symbol = cluster.allocateSymbol();
    }

    @Test
    void cancelsDayOrdersOnLostConnectionAndSparesGtc() {
        try (FixClient broker = cluster.logOnNewSession(0, "cancel_on_disconnect=true")) {
            broker.expectResponse(formatBuy("GTC", symbol, 10, "5") + GOOD_TILL_CANCEL, "150=0");
            broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");

            broker.close();
            cluster.waitUntilLoggedOut(broker.getSession());

            broker.logOnWithReset(cluster.getFixAddress(0));
            broker.expectMessage("150=0|11=GTC|97=Y");
            broker.expectMessage("150=0|11=DAY|97=Y");
            assertThat(broker.expectMessage("150=4|11=DAY").getValue(58)).contains("disconnect");
            broker.expectResponse(formatStatus("GTC", symbol), "150=I|39=0");
        }
    }

    @Test
    void keepsOrdersOnLostConnectionByDefault() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");

            broker.logOn(cluster.getFixAddress(0));

            broker.expectResponse(formatStatus("DAY", symbol), "150=I|39=0");
        }
    }

    @Test
    void copiesReportsOfFirmAcrossGatewaysAndResendsThem() {
        try (FixClient dropCopy = cluster.logOnNewSession(0, "firm=COPIED", "drop_copy=true");
                FixClient local = cluster.logOnNewSession(0, "firm=COPIED");
                FixClient remote = cluster.logOnNewSession(1, "firm=COPIED");
                FixClient otherFirm = cluster.logOnNewSession(1)) {
            expectCopy(dropCopy, local.expectResponse(formatBuy("A", symbol, 10, "4"), "150=0"), "43=");
            expectCopy(dropCopy, remote.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0"), "43=");
            dropCopy.expectResponse(formatBuy("D", symbol, 10, "5"), "150=8|115=");
            dropCopy.logOut();
            cluster.waitUntilLoggedOut(dropCopy.getSession());
            long missedSeqNum = dropCopy.getLastReceivedSeqNum() + 1;

            otherFirm.expectResponse(formatSell("S", symbol, 10, "5"), "150=0");
            ReceivedMessage fill = remote.expectMessage("150=F");

            dropCopy.logOn(cluster.getFixAddress(1)).assertFields("34=" + (missedSeqNum + 1));
            dropCopy.sendMessage("35=2|7=" + missedSeqNum + "|16=0");
            expectCopy(dropCopy, fill, "43=Y");
            dropCopy.expectMessage("35=4");
            dropCopy.expectNoOtherMessage();
        }
    }

    @Test
    void throttlesOrdersAndAllowsMoreCancels() {
        int burstSize = 100;
        try (FixClient broker = cluster.logOnNewSession(0, "max_orders_per_second=5", "max_cancels_per_second=500")) {
            List<ReceivedMessage> responses =
                    broker.expectResponses(burstSize, index -> formatBuy("A" + index, symbol, 1, "5"), "35=8");

            assertThat(responses.subList(0, 5)).allMatch(response -> response.hasFields("150=0"));
            assertThat(responses)
                    .filteredOn(response -> !response.hasFields("150=0"))
                    .isNotEmpty()
                    .allMatch(reject -> reject.hasFields("150=8|103=99|58=Session has exceeded its rate limit"));
            broker.expectResponses(burstSize, index -> formatCancel("C" + index, "none", symbol), "35=9|102=1");
            Polling.sleepFor(Duration.ofSeconds(1));
            broker.expectResponse(formatBuy("B", symbol, 1, "5"), "150=0");
        }
    }

    @Test
    void rejectsThrottledStatusRequests() {
        try (FixClient broker = cluster.logOnNewSession(0, "max_orders_per_second=5")) {
            List<ReceivedMessage> responses =
                    broker.expectResponses(100, _ -> "35=H|11=A|54=1|55=" + symbol, "49=VENUE");

            assertThat(responses).anyMatch(response -> response.hasFields("35=8|150=I"));
            assertThat(responses)
                    .filteredOn(response -> !response.hasFields("35=8|150=I"))
                    .isNotEmpty()
                    .allMatch(reject ->
                            reject.hasFields("35=j|372=H|379=A|380=0|58=Session has exceeded its rate limit"));
        }
    }

    @Test
    void limitsQuantityAndNotional() {
        try (FixClient broker = cluster.logOnNewSession(0, "max_order_quantity=100", "max_order_notional=1000")) {
            broker.expectResponse(formatBuy("A", symbol, 101, "1"), "150=8|103=3");
            broker.expectResponse(formatBuy("B", symbol, 100, "10.01"), "150=8|103=3");
            broker.expectResponse(formatBuy("C", symbol, 100, "10"), "150=0");

            broker.expectResponse(formatReplace("C2", "C", symbol, 101, "1"), "35=9|102=99");
            broker.expectResponse(formatReplace("C3", "C", symbol, 100, "11"), "35=9|102=99");
        }
    }

    @Test
    void limitsOpenOrders() {
        try (FixClient broker = cluster.logOnNewSession(0, "max_open_orders=2")) {
            broker.expectResponses(2, index -> formatBuy("A" + index, symbol, 10, "5"), "150=0");

            broker.expectResponse(formatBuy("B", symbol, 10, "5"), "150=8|103=3");

            broker.expectResponse(formatCancel("C", "A0", symbol), "150=4");
            broker.expectResponse(formatBuy("D", symbol, 10, "5"), "150=0");
        }
    }

    @ParameterizedTest
    @CsvSource({"none, F, F", "cancel_incoming, '', 4", "cancel_resting, 4, ''", "cancel_both, 4, 4"})
    void preventsSelfTradeWithinFirm(String policy, String restingExecType, String incomingExecType) {
        String[] columns = {"firm=SELF-" + policy, "self_trade_prevention=" + policy};
        try (FixClient resting = cluster.logOnNewSession(0, columns);
                FixClient incoming = cluster.logOnNewSession(1, columns)) {
            resting.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");

            incoming.expectResponse(formatSell("S", symbol, 10, "5"), "150=0");

            expectOnlyReport(resting, restingExecType);
            expectOnlyReport(incoming, incomingExecType);
        }
    }

    private static void expectOnlyReport(FixClient client, String execType) {
        if (!execType.isEmpty()) {
            client.expectMessage("150=" + execType);
        }
        client.expectNoOtherMessage();
    }

    private static void expectCopy(FixClient dropCopy, ReceivedMessage original, String headerFields) {
        Map<Integer, String> expected = original.getContent();
        expected.put(56, dropCopy.getSession().senderCompId());
        expected.put(115, original.getValue(56));
        assertThat(dropCopy.expectMessage(headerFields).getContent()).isEqualTo(expected);
    }
}
