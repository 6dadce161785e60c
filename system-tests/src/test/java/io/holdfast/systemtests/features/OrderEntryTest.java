package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
class OrderEntryTest {
    private final TestCluster cluster;
    private final String symbol;

    @AutoClose
    private final FixClient buyer;

    @AutoClose
    private final FixClient seller;

    OrderEntryTest(TestCluster cluster) {
        this.cluster = cluster;
        symbol = cluster.allocateSymbol();
        buyer = cluster.logOnNewSession(0);
        seller = cluster.logOnNewSession(1);
    }

    @Test
    void matchesByPriceThenTimeAtRestingPrice() {
        buyer.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0|39=0|14=0|151=10");
        buyer.expectResponse(formatBuy("B", symbol, 10, "5"), "150=0");
        buyer.expectResponse(formatBuy("C", symbol, 10, "5.5"), "150=0");

        seller.expectResponse(formatSell("S", symbol, 25, "4"), "150=0");

        List<String> execIds = new ArrayList<>();
        for (String fill : List.of("11=C|39=2|31=5.5|32=10", "11=A|39=2|31=5|32=10", "11=B|39=1|32=5|14=5|151=5")) {
            ReceivedMessage buy = buyer.expectMessage("150=F|" + fill);
            ReceivedMessage sell = seller.expectMessage("150=F|31=" + buy.getValue(31));
            assertThat(buy.getValue(527)).isNotEmpty().isEqualTo(sell.getValue(527));
            execIds.addAll(List.of(buy.getValue(17), sell.getValue(17)));
        }
        ReceivedMessage status = buyer.expectResponse(formatStatus("B", symbol), "150=I|39=1|6=5");
        execIds.add(status.getValue(17));
        assertThat(execIds).doesNotHaveDuplicates();
        assertThat(status.fields()).containsKeys(37, 11, 17, 150, 39, 55, 54, 38, 14, 151, 6, 60);
    }

    @ParameterizedTest
    @CsvSource({"40=2|44=5|59=3, 4", "40=1, 4", "40=2|44=5|59=4, 0"})
    void cancelsUnfilledRemainder(String terms, int filledQuantity) {
        seller.expectResponse(formatSell("S", symbol, 4, "5"), "150=0");

        buyer.expectResponse(formatOrder("A", symbol, "54=1|38=10|" + terms), "150=0");

        if (filledQuantity > 0) {
            buyer.expectMessage("150=F|32=" + filledQuantity);
        }
        buyer.expectMessage("150=4|39=4|151=0|14=" + filledQuantity);
    }

    @ParameterizedTest
    @CsvSource({"9, A2", "11, B"})
    void keepsTimePriorityOnlyWhenQuantityIsLowered(int newQuantity, String firstClOrdId) {
        buyer.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        buyer.expectResponse(formatBuy("B", symbol, 10, "5"), "150=0");
        buyer.expectResponse(formatReplace("A2", "A", symbol, newQuantity, "5"), "150=5|11=A2|41=A");

        seller.sendMessage(formatSell("S", symbol, 1, "5"));

        buyer.expectMessage("150=F|11=" + firstClOrdId);
    }

    @Test
    void reportsReplaceBeforeItsFillsAndEndsOrderAtReplaceToCumQty() {
        seller.expectResponse(formatSell("S", symbol, 4, "6"), "150=0");
        buyer.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");

        buyer.expectResponse(formatReplace("A2", "A", symbol, 10, "6"), "150=5");
        buyer.expectMessage("150=F|11=A2|14=4");

        ReceivedMessage reject = buyer.expectResponse(formatReplace("A3", "A2", symbol, 9, "6.001"), "35=9|434=2|39=1");
        assertThat(reject.fields()).containsKeys(37, 11, 41, 102);
        buyer.expectResponse(formatReplace("A4", "A2", symbol, 4, "6"), "150=5|39=2|38=4|151=0");
    }

    @Test
    void appliesPipelinedRequestsInOrder() {
        buyer.getSocket()
                .writeText(buyer.encodeMessage(formatBuy("A", symbol, 10, "5"))
                        + buyer.encodeMessage(formatReplace("A2", "A", symbol, 7, "5"))
                        + buyer.encodeMessage(formatStatus("A", symbol) + "|790=Q1")
                        + buyer.encodeMessage(formatCancel("A3", "A2", symbol) + "|38=7")
                        + buyer.encodeMessage(formatCancel("A4", "A3", symbol))
                        + buyer.encodeMessage(formatStatus("A2", symbol))
                        + buyer.encodeMessage("35=5"));

        buyer.expectMessage("150=0");
        buyer.expectMessage("150=5");
        buyer.expectMessage("150=I|39=0|151=7|790=Q1");
        buyer.expectMessage("150=4|11=A3|41=A2");
        buyer.expectMessage("35=9|102=0|39=4|434=1");
        buyer.expectMessage("150=I|39=4");
        buyer.expectMessage("35=5");
    }

    @Test
    void acceptsOptionalFieldsAndEchoesAccount() {
        String order = "35=D|11=A|1=ACC-7|453=1|448=TRADER|447=D|452=11|21=1|55=" + symbol
                + "|54=1|60=20270107-10:00:00.123456789|38=10.0|40=2|44=5.10";

        buyer.expectResponse(order, "150=0|1=ACC-7|38=10|44=5.1");
    }

    @Test
    void refusesReusedClOrdIdAndLeavesFirstOrderUntouched() {
        buyer.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        buyer.expectResponse(formatBuy("B", symbol, 10, "4"), "150=0");
        seller.expectResponse(formatSell("A", symbol, 3, "5"), "150=0");
        buyer.expectMessage("150=F");

        buyer.expectResponse(formatBuy("A", symbol, 99, "6"), "150=8|103=6|39=1");
        buyer.expectResponse(formatCancel("A", "B", symbol), "35=9|102=6");
        buyer.expectResponse(formatReplace("A", "B", symbol, 5, "4"), "35=9|102=6");

        buyer.expectResponse(formatStatus("A", symbol), "150=I|39=1|38=10|14=3|151=7");
        buyer.expectResponse(formatStatus("B", symbol), "150=I|39=0|151=10");
    }

    @Test
    void executesPossResendOnceAndThenAnswersWithStatus() {
        buyer.sendPossResend(formatBuy("A", symbol, 10, "5"));
        String orderId = buyer.expectMessage("150=0").getValue(37);

        buyer.sendPossResend(formatBuy("A", symbol, 10, "5"));

        buyer.expectMessage("150=I|39=0|37=" + orderId);
    }

    @Test
    void massCancelsByScope() {
        String otherSymbol = cluster.allocateSymbol();
        buyer.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
        buyer.expectResponse(formatSell("B", symbol, 10, "6"), "150=0");
        buyer.expectResponse(formatBuy("C", otherSymbol, 10, "5") + GOOD_TILL_CANCEL, "150=0");

        buyer.expectResponse(formatMassCancel("M1", "530=1|55=" + symbol + "|54=2"), "35=r|11=M1|531=1");
        buyer.expectMessage("150=4|11=B");
        buyer.expectResponse(formatMassCancel("M2", "530=1|55=" + symbol), "35=r|531=1");
        buyer.expectMessage("150=4|11=A");
        buyer.expectResponse(formatMassCancel("M3", "530=1|55=UNKNOWN"), "35=r|531=0|532=1");
        buyer.expectResponse(formatMassCancel("M4", "530=3"), "35=r|530=3|531=0|532=0");
        buyer.expectResponse(formatMassCancel("M5", "530=7"), "35=r|531=7");
        buyer.expectMessage("150=4|11=C");
        buyer.expectNoOtherMessage();
    }

    @Test
    void reportsAndCancelsManyOpenOrders() {
        int orderCount = 2000;
        buyer.expectResponse("35=AF|584=Q0|585=7", "150=I|584=Q0|37=NONE|912=Y");
        buyer.expectResponses(orderCount, index -> formatBuy("A" + index, symbol, 10, "5"), "150=0");

        buyer.sendMessage("35=AF|584=Q1|585=1|55=" + symbol);
        List<ReceivedMessage> statuses = expectMessages(orderCount, "150=I|39=0|584=Q1");
        assertThat(statuses).filteredOn(status -> status.hasFields("912=Y")).containsExactly(statuses.getLast());

        buyer.expectResponse(formatMassCancel("M", "530=7"), "35=r|531=7");
        expectMessages(orderCount, "150=4");
        buyer.expectResponse("35=AF|584=Q2|585=7", "150=I|584=Q2|37=NONE");
    }

    private List<ReceivedMessage> expectMessages(int count, String fields) {
        List<ReceivedMessage> messages =
                Stream.generate(() -> buyer.expectMessage(fields)).limit(count).toList();
        assertThat(messages.stream().map(message -> message.getValue(11))).doesNotHaveDuplicates();
        return messages;
    }
}
