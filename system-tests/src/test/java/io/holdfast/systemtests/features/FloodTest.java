package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.SharedCluster;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Brokers that keep sending what the venue refuses. */
@ExtendWith(SharedCluster.class)
class FloodTest {
    private static final int ALLOWANCE = 10_000;
    private static final int BATCH_SIZE = 500;

    private final TestCluster cluster;
    private final String symbol;

    FloodTest(TestCluster cluster) {
        this.cluster = cluster;
        symbol = cluster.allocateSymbol();
    }

    @Test
    void answersEveryOrderOfASessionThatIgnoresItsRateLimitAndThenItsCancel() {
        try (FixClient broker = cluster.logOnNewSession(0, "max_orders_per_second=100")) {
            floodBeyondAllowance(broker, index -> formatBuy("A" + index, symbol, 1, "5"), "35=8");
            broker.expectResponse(formatCancel("C", "A0", symbol), "150=4");
        }
    }

    @Test
    void answersEveryTestRequestOfAFlood() {
        try (FixClient broker = cluster.logOnNewSession(1)) {
            floodBeyondAllowance(broker, _ -> "35=1|112=ping", "35=0");
        }
    }

    @Test
    void cancelsLiveOrdersBeyondTheRateLimit() {
        try (FixClient broker = cluster.logOnNewSession(0, "max_cancels_per_second=5000")) {
            broker.expectResponses(50_000, index -> formatBuy("A" + index, symbol, 1, "5"), "150=0");
            broker.expectResponses(50_000, index -> formatCancel("C" + index, "A" + index, symbol), "150=4");
        }
    }

    @Test
    void fillsAGapOfAWholeLeaseInSmallParts() {
        try (FixClient broker = new FixClient(cluster.addSession())) {
            cluster.setSequenceNumbers(broker.getSession(), 0, 4_200_000);
            broker.logOn(cluster.getFixAddress(0));

            broker.expectResponses(
                    16_777, index -> "35=2|7=%d|16=%d".formatted(250 * index + 1, 250 * index + 250), "35=4");
        }
    }

    @Test
    void logsOutASessionThatFloodsWithInvalidMessagesAndGivesItNoNewAllowance() {
        try (FixClient broker = cluster.logOnNewSession(1)) {
            IntFunction<String> orders = _ -> "35=D|11=incomplete";
            assertThat(floodUntilLogout(broker, orders, "invalid input")).isGreaterThan(ALLOWANCE - BATCH_SIZE);

            broker.logOnWithReset(cluster.getFixAddress(1));
            assertThat(floodUntilLogout(broker, orders, "Flooding")).isLessThan(ALLOWANCE / 2);
        }
    }

    private static void floodBeyondAllowance(FixClient broker, IntFunction<String> requests, String expectedFields) {
        for (int index = 0; index < ALLOWANCE + 2 * BATCH_SIZE; index += BATCH_SIZE) {
            IntStream.range(index, index + BATCH_SIZE).mapToObj(requests).forEach(broker::sendMessage);
            IntStream.range(0, BATCH_SIZE).forEach(_ -> broker.expectMessage(expectedFields));
        }
    }

    /** Returns the number of answers before the Logout. */
    private static int floodUntilLogout(FixClient broker, IntFunction<String> requests, String expectedText) {
        for (int index = 0; index < 3 * ALLOWANCE; index++) {
            if (index % BATCH_SIZE == 0) {
                IntStream.range(index, index + BATCH_SIZE).mapToObj(requests).forEach(broker::sendMessage);
            }
            ReceivedMessage answer = broker.expectMessage("49=VENUE");
            if (answer.hasFields("35=5")) {
                assertThat(answer.getValue(58)).contains(expectedText);
                return index;
            }
        }
        throw new AssertionError("the session is still logged on after " + 3 * ALLOWANCE + " requests");
    }
}
