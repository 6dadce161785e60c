package io.holdfast.systemtests.conformance;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Brokers that ask for, send or leave unread more than the gateway may buffer. */
@ExtendWith(SharedCluster.class)
class BackPressureTest {
    /** About 5 MB of reports, which is many times the socket buffers and the gateway's own. */
    private static final int ORDER_COUNT = 20_000;

    private final TestCluster cluster;
    private final String symbol;

    @AutoClose
    private final FixClient broker;

    @AutoClose
    private final FixClient neighbour;

    BackPressureTest(TestCluster cluster) {
        this.cluster = cluster;
        symbol = cluster.allocateSymbol();
        broker = cluster.logOnNewSession(0);
        neighbour = cluster.logOnNewSession(0);
    }

    @Test
    void streamsFullResendAtSocketPaceAndStopsOnDisconnect() {
        List<ReceivedMessage> originals =
                broker.expectResponses(ORDER_COUNT, index -> formatBuy("A" + index, symbol, 1, "5"), "150=0");
        broker.expectResponse("35=2|7=1|16=0", "35=4|34=1|36=2");
        neighbour.expectResponses(100, index -> formatSell("S" + index, symbol, 1, "6"), "150=0");

        broker.logOn(cluster.getFixAddress(0));
        broker.expectNoOtherMessage();

        broker.sendMessage("35=2|7=2|16=" + (ORDER_COUNT + 1));
        for (ReceivedMessage original : originals) {
            ReceivedMessage resent = broker.expectMessage("43=Y|34=" + original.getSeqNum());
            assertThat(resent.getContent()).isEqualTo(original.getContent());
        }
        broker.expectResponse(formatStatus("A0", symbol), "150=I|39=0");
    }

    @Test
    void timesOutRecoveryOfBrokerThatIgnoresResendRequest() {
        broker.setNextSeqNum(3);
        for (int index = 0; index < ORDER_COUNT; index++) {
            broker.sendMessage(formatBuy("A" + index, symbol, 1, "5"));
        }

        broker.expectMessage("35=2|7=2");
        neighbour.expectResponse(formatSell("S", symbol, 1, "5"), "150=0");
        assertThat(broker.expectMessage("35=5").getValue(58)).contains("Timed out", "MsgSeqNum 2");
        broker.expectDisconnect();
        neighbour.expectResponse("35=1|112=no-fill", "35=0");
    }

    @Test
    void disconnectsBrokerThatStopsReadingAndResendsEverything() {
        broker.expectResponse(formatBuy("A", symbol, ORDER_COUNT, "5"), "34=2|150=0");

        for (int index = 0; index < ORDER_COUNT; index++) {
            neighbour.sendMessage(formatSell("S" + index, symbol, 1, "5"));
            if (index % 100 == 99) {
                expectFills(neighbour, 100);
            }
        }
        cluster.waitUntilLoggedOut(broker.getSession());

        broker.logOn(cluster.getFixAddress(0)).assertFields("34=" + (ORDER_COUNT + 3));
        broker.sendMessage("35=2|7=3|16=" + (ORDER_COUNT + 2));
        for (int cumQty = 1; cumQty <= ORDER_COUNT; cumQty++) {
            broker.expectMessage("43=Y|150=F|34=" + (cumQty + 2) + "|14=" + cumQty);
        }
        neighbour.expectNoOtherMessage();
    }

    /** The fills exceed the broker's receive buffer, so the last ones are still in the gateway's kernel at the Logout. */
    @Test
    void deliversAllOutputToLaggingBrokerThatSendsAfterTheLogout() {
        int fillCount = 1000;
        broker.expectResponse(formatBuy("A", symbol, fillCount, "5"), "150=0");
        for (int index = 0; index < fillCount; index++) {
            neighbour.sendMessage(formatSell("S" + index, symbol, 1, "5"));
            expectFills(neighbour, 1);
        }
        broker.sendMessage("35=5");
        cluster.waitUntilLoggedOut(broker.getSession());

        broker.sendMessage("35=0");

        for (int cumQty = 1; cumQty <= fillCount; cumQty++) {
            broker.expectMessage("150=F|14=" + cumQty);
        }
        broker.expectMessage("35=5");
        broker.expectDisconnect();
    }

    private static void expectFills(FixClient client, int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            client.expectMessage("150=0");
            client.expectMessage("150=F");
        }
    }
}
