package io.holdfast.systemtests.conformance;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatMassCancel;
import static io.holdfast.systemtests.fixture.Orders.formatOrder;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every test ends by checking that another session of the same gateway is unaffected. */
@ExtendWith(SharedCluster.class)
class BadInputTest {
    private final TestCluster cluster;
    private final String symbol;

    @AutoClose
    private final FixClient broker;

    @AutoClose
    private final FixClient neighbour;

    private final String neighbourOrderId;

    BadInputTest(TestCluster cluster) {
        this.cluster = cluster;
        symbol = cluster.allocateSymbol();
        broker = cluster.logOnNewSession(0);
        neighbour = cluster.logOnNewSession(0);
        neighbourOrderId = neighbour
                .expectResponse(formatBuy("N", symbol, 10, "1"), "150=0")
                .getValue(37);
    }

    @AfterEach
    void checkNeighbour() {
        neighbour.expectResponse(formatStatus("N", symbol), "150=I|39=0|151=10");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            54=1|40=2|38=10|44=5.001;                       35=8|150=8|103=99
            54=1|40=2|38=10|44=-5;                          35=8|150=8|103=99
            54=1|40=2|38=10|44=1000000.01;                  35=8|150=8|103=99
            54=1|40=2|38=10|44=99999999999999999999999999;  35=8|150=8|103=99
            54=1|40=2|38=10;                                35=8|150=8|103=99
            54=1|40=2|38=18446744073709551626|44=5;         35=8|150=8|103=13
            54=1|40=2|38=4294967306|44=5;                   35=8|150=8|103=13
            54=1|40=2|38=1000001|44=5;                      35=8|150=8|103=13
            54=1|40=2|38=-10|44=5;                          35=8|150=8|103=13
            54=1|40=2|38=1.5|44=5;                          35=8|150=8|103=13
            54=1|40=2|44=5;                                 35=8|150=8|103=13|38=0|37=NONE
            54=8|40=2|38=10|44=5;                           35=8|150=8|103=11
            54=1|40=3|38=10|99=5;                           35=8|150=8|103=11
            54=1|40=2|38=10|44=5|59=6;                      35=8|150=8|103=11
            54=1|40=2|38=ten|44=5;                          35=3|45=2|371=38|373=6
            54=Z|40=2|38=10|44=5;                           35=3|45=2|371=54|373=5
            54=1|40=w|38=10|44=5;                           35=3|45=2|371=40|373=5
            40=2|38=10|44=5;                                35=3|45=2|371=54|373=1
            54=1|40=2|38=10|44=;                            35=3|45=2|371=44|373=4
            54=1|40=2|38=10|44=5|453=2|448=P|447=D|452=1;   35=3|45=2|371=453|373=16
            """)
    void rejectsInvalidOrder(String terms, String responseFields) {
        ReceivedMessage reject = broker.expectResponse(formatOrder("A", symbol, terms), responseFields);

        assertThat(reject.getValue(58)).isNotEmpty();
        broker.expectResponse(formatBuy("B", symbol, 1_000_000, "1000000"), "150=0");
    }

    @Test
    void rejectsUnknownSymbol() {
        broker.expectResponse(formatBuy("A", "UNKNOWN", 10, "5"), "150=8|39=8|103=1|37=NONE|55=UNKNOWN");
    }

    @Test
    void limitsClOrdIdToFortyCharacters() {
        broker.expectResponse(formatBuy("x".repeat(40), symbol, 10, "5"), "150=0|11=" + "x".repeat(40));
        broker.expectResponse(formatBuy("x".repeat(41), symbol, 10, "5"), "35=3|371=11|373=5");
    }

    @Test
    void logsOutOnOversizedMessage() {
        broker.sendMessage(formatBuy("A", symbol, 10, "5") + "|58=" + "x".repeat(9000));

        assertThat(broker.expectMessage("35=5").getValue(58)).contains("8192");
        broker.expectDisconnect();

        broker.logOn(cluster.getFixAddress(0));
        broker.expectMessage("35=2|7=2");
        broker.sendGapFill(2, broker.getNextSeqNum());
        broker.expectResponse(formatStatus("A", symbol), "150=I|103=5");
    }

    @Test
    void resynchronisesAfterStrayBytes() {
        for (String strayBytes : List.of("\r\n", "\0\u00ff|||", "8=FI", "8=FIX.4.4|", "8=FIX.4.4|9=x|", "10=000|")) {
            broker.getSocket().writeText(strayBytes);
            long seqNum = broker.sendMessage("35=1|112=" + broker.getNextSeqNum());
            broker.expectMessage("35=0|112=" + seqNum);
        }
    }

    @Test
    void handlesMessageSplitAtEveryByteOnce() {
        for (int splitIndex = 1; ; splitIndex++) {
            String message = broker.encodeMessage(formatBuy("A" + splitIndex, symbol, 10, "5"));
            broker.getSocket().writeText(message.substring(0, splitIndex));
            // The round trip makes the gateway read the first part by itself.
            neighbour.expectNoOtherMessage();
            broker.getSocket().writeText(message.substring(splitIndex));
            broker.expectMessage("150=0|11=A" + splitIndex);
            if (splitIndex == message.length()) {
                break;
            }
        }
        broker.expectNoOtherMessage();
    }

    @Test
    void countsRawBytesOfUtf8AndLatin1Text() {
        String latin1Text = "caf\u00e9";
        String utf8Text = new String("caf\u00e9 \u20ac".getBytes(UTF_8), ISO_8859_1);
        for (String text : List.of(latin1Text, utf8Text)) {
            broker.expectResponse(formatBuy("A" + text.length(), symbol, 10, "5") + "|58=" + text, "150=0");
            broker.expectResponse("35=1|112=" + text, "35=0|112=" + text);
        }
    }

    @Test
    void hidesOrdersOfAnotherFirm() {
        String orderId = "|37=" + neighbourOrderId;

        broker.expectResponse(formatStatus("N", symbol) + orderId, "150=I|39=8|103=5|37=NONE");
        broker.expectResponse(formatCancel("C", "N", symbol) + orderId, "35=9|102=1|37=NONE");
        broker.expectResponse(formatReplace("R", "N", symbol, 5, "1") + orderId, "35=9|102=1|37=NONE");
        broker.expectResponse("35=AF|584=Q|585=7", "150=I|37=NONE");
        broker.expectResponse(formatMassCancel("M", "530=7"), "35=r|531=7");
        broker.expectNoOtherMessage();
    }

    @Test
    void logsOutBrokerThatUsesCompIdOfAnotherSession() {
        FixClient impostor = new FixClient(neighbour.getSession());
        impostor.setNextSeqNum(broker.getNextSeqNum());

        broker.getSocket().writeText(impostor.encodeMessage(formatCancel("C", "N", symbol)));

        broker.expectMessage("35=3|373=9");
        broker.expectMessage("35=5");
    }

    @Test
    void refusesLogonWithCredentialsOfAnotherSession() {
        try (FixClient impostor = new FixClient(neighbour.getSession())) {
            impostor.connectTo(cluster.getFixAddress(1));
            impostor.sendMessage("35=A|98=0|108=30|141=Y|" + broker.getSession().formatCredentials());
            impostor.expectDisconnect();
        }
    }
}
