package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A broker that sends very many valid requests at once gets every answer, and no Logout. */
@Execution(ExecutionMode.SAME_THREAD)
class BulkRequestTest {
    private static final int REQUEST_COUNT = 280_000;
    private static final int BATCH_SIZE = 1000;
    private static final String SYMBOL = "SYM0000";

    @Test
    void answersCancelsThatWereRetriedThroughAnOutage() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "");
                FixClient broker = cluster.logOnNewSession(0, "cancel_on_disconnect=true")) {
            broker.expectResponse(formatBuy("CANCELLED", SYMBOL, 1, "1"), "150=0");
            broker.expectResponse(formatBuy("RESTING", SYMBOL, 1, "1"), "150=0");

            cluster.getNodes().pauseNode(NodeId.ofMatcher(0));
            sendWhileReading(
                    broker,
                    REQUEST_COUNT,
                    index -> formatCancel("C" + index, "CANCELLED", SYMBOL),
                    () -> expectMessages(broker, REQUEST_COUNT, "150=6"));
            cluster.getNodes().resumeNode(NodeId.ofMatcher(0));

            broker.expectMessage("150=4|11=C0");
            expectMessages(broker, REQUEST_COUNT - 1, "35=9|102=0");
            broker.expectResponse(formatStatus("RESTING", SYMBOL), "150=I|39=0");
        }
    }

    @Test
    void appliesEveryCancelOfARestrictedBrokerThatReadsSlowly() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "[storage]\nmemory_budget_mib = 48\n");
                FixClient broker = cluster.logOnNewSession(0)) {
            int orderCount = placeOrdersUntilRefused(broker);
            assertThat(orderCount).isGreaterThanOrEqualTo(100_000);

            sendWhileReading(broker, orderCount, index -> formatCancel("C" + index, "A" + index, SYMBOL), () -> {
                Polling.sleepFor(Duration.ofSeconds(4));
                expectMessages(broker, orderCount, "150=4");
            });
            broker.expectNoOtherMessage();
        }
    }

    @Test
    void answersTheStatusOfEveryFinishedOrder() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "");
                FixClient broker = cluster.logOnNewSession(0)) {
            placeExpiringOrders(broker);

            BitSet answeredIndexes = new BitSet();
            sendWhileReading(
                    broker,
                    REQUEST_COUNT,
                    index -> formatStatus("A" + index, SYMBOL),
                    () -> readStatusResponses(broker, answeredIndexes));
            int[] refusedIndexes = IntStream.range(0, REQUEST_COUNT)
                    .filter(index -> !answeredIndexes.get(index))
                    .toArray();

            assertThat(answeredIndexes.isEmpty()).isFalse();
            broker.expectResponses(
                    refusedIndexes.length, index -> formatStatus("A" + refusedIndexes[index], SYMBOL), "150=I|39=4");
            broker.expectNoOtherMessage();
        }
    }

    /** Returns the count of orders in the batches that were accepted whole. */
    private static int placeOrdersUntilRefused(FixClient broker) {
        return IntStream.iterate(0, firstIndex -> firstIndex < 2 * REQUEST_COUNT, firstIndex -> firstIndex + BATCH_SIZE)
                .filter(firstIndex -> broker
                        .expectResponses(
                                BATCH_SIZE, index -> formatBuy("A" + (firstIndex + index), SYMBOL, 1, "1"), "43=")
                        .stream()
                        .anyMatch(response -> !response.hasFields("150=0")))
                .findFirst()
                .orElseThrow();
    }

    /** A sender that outran the matcher for a second would get 380=4. */
    private static void placeExpiringOrders(FixClient broker) {
        for (int firstIndex = 0; firstIndex < REQUEST_COUNT; firstIndex += BATCH_SIZE) {
            IntStream.range(firstIndex, firstIndex + BATCH_SIZE)
                    .forEach(index -> broker.sendMessage(formatBuy("A" + index, SYMBOL, 1, "1") + "|59=3"));
            expectMessages(broker, 2 * BATCH_SIZE, "35=8");
        }
    }

    /** Reads until each status request has its answer or 380=4. */
    private static void readStatusResponses(FixClient broker, BitSet answeredIndexes) {
        BitSet respondedIndexes = new BitSet();
        for (int pendingIndex = 0;
                pendingIndex < REQUEST_COUNT;
                pendingIndex = respondedIndexes.nextClearBit(pendingIndex)) {
            ReceivedMessage response = broker.receiveMessage().orElseThrow();
            boolean isAnswer = response.getValue(35).equals("8");
            response.assertFields(isAnswer ? "150=I|39=4" : "35=j|380=4");
            int index = Integer.parseInt(response.getValue(isAnswer ? 11 : 379).substring(1));
            answeredIndexes.set(index, isAnswer);
            respondedIndexes.set(index);
        }
    }

    private static void sendWhileReading(
            FixClient broker, int requestCount, IntFunction<String> requests, Runnable reader) {
        CompletableFuture<Void> sender = CompletableFuture.runAsync(
                () -> IntStream.range(0, requestCount).mapToObj(requests).forEach(broker::sendMessage),
                Thread.ofPlatform().daemon()::start);
        reader.run();
        sender.join();
    }

    private static void expectMessages(FixClient broker, int messageCount, String fields) {
        IntStream.range(0, messageCount).forEach(_ -> broker.expectMessage(fields));
    }
}
